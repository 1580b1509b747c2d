//! Asks the cluster, as a client would, which of a load's rows it has.

use std::collections::HashSet;
use std::sync::Arc;

use anyhow::{Context, Result};
use futures_util::{Stream, StreamExt, TryStreamExt, stream};
use liana_client::Id;
use liana_model::load::chunk::RecordKey;
use redis::{Value, cmd};
use tokio::sync::mpsc;

use super::coordinator::only_adds;
use super::runs::{Run, merge};
use super::sorter::Sorted;
use crate::cluster::{Cluster, Page, Shard};

const ITEMS_PER_READ: usize = 1000;
const BYTES_PER_READ: usize = 4 << 20;
const CONCURRENT_READS: usize = 8;

/// Takes a load that the cluster has finished by itself. Returns the id of a row that a client has deleted since, if there is one.
pub async fn find_missing(cluster: &Cluster, Sorted { types, runs, .. }: Sorted) -> Result<Option<Id>> {
    let mut batches = std::pin::pin!(batches(runs, cluster.shards.clone().collect(), Some));
    while let Some(keys) = batches.try_next().await? {
        let mut read = cmd("READ");
        for &(id, kind, id2) in &keys {
            match kind.checked_sub(1) {
                None => read.arg("OBJ").arg(id),
                Some(at) => read.arg("LINK").arg(id).arg(&types[usize::from(at)].0).arg(id2),
            };
        }
        // The third field is an object's data, which a dated absence lacks, or the links that were found.
        let answers: Vec<Option<(Value, Value, Value)>> = cluster.client.call(read.arg("FRESH")).await?;
        let is_missing = |answer: &Option<(_, _, Value)>| {
            answer.as_ref().is_none_or(|it| [Value::Nil, Value::Array(Vec::new())].contains(&it.2))
        };
        if let Some(at) = answers.iter().position(is_missing) {
            return Ok(Some(keys[at].0));
        }
    }
    Ok(None)
}

/// Fails if one of the load's objects or lists exists, so that the cluster is not closed for nothing. The shards' own check
/// has the last word, so this one passes over what it cannot read. An empty shard or a new link type costs no read.
pub async fn refuse_existing(cluster: &Cluster, sorted: &Sorted) -> Result<()> {
    let defined: HashSet<_> = cluster.link_types().await?.into_iter().map(|kind| kind.name).collect();
    let may_exist =
        Vec::from_iter([true].into_iter().chain(sorted.types.iter().map(|(name, _)| defined.contains(name))));
    let in_use = cluster.for_each_shard(cluster.shards.clone(), async |shard| {
        let first =
            async { cluster.page(cluster.open_read_view(shard).await?, Page::FIRST, &[]).await }.await;
        Ok(first.is_ok_and(|page| page.rows() > 0 || page.next.is_some()).then_some(shard))
    });
    let item = move |(id, kind, _): RecordKey| may_exist[usize::from(kind)].then_some((id, kind, 0));
    let check = async |keys: Vec<RecordKey>| {
        // A plain read spares the primaries, but may show what has just been deleted.
        let suspects = existing(cluster, sorted, &keys, None).await;
        match existing(cluster, sorted, &suspects, Some("FRESH")).await.first() {
            Some((id, 0, _)) => Err(only_adds(&format!("the object {id} already exists"))),
            Some((id, ..)) => {
                Err(only_adds(&format!("the id {id} already has links of a type that the load gives it")))
            }
            None => Ok(()),
        }
    };
    let shards = in_use.await?.into_iter().flatten().collect();
    batches(sorted.runs.clone(), shards, item).try_for_each_concurrent(CONCURRENT_READS, &check).await
}

/// Those of the objects and lists that the cluster is seen to have.
async fn existing(
    cluster: &Cluster,
    sorted: &Sorted,
    keys: &[RecordKey],
    option: Option<&str>,
) -> Vec<RecordKey> {
    if keys.is_empty() {
        return Vec::new();
    }
    let mut read = cmd("READ");
    for &(id, kind, _) in keys {
        match kind.checked_sub(1) {
            None => read.arg("OBJ").arg(id),
            Some(at) => read.arg("COUNT").arg(id).arg(&sorted.types[usize::from(at)].0),
        };
    }
    let answers: Vec<Value> = cluster.client.call(read.arg(option)).await.unwrap_or_default();
    let exists = |answer: &Value| {
        matches!(answer.as_sequence(), Some([_, Value::Int(1..)] | [_, _, Value::BulkString(_)]))
    };
    keys.iter().zip(&answers).filter(|(_, answer)| exists(answer)).map(|(&key, _)| key).collect()
}

/// What `item` makes of these shards' records, without repeats, in batches that one read can take.
fn batches(
    runs: Arc<[Run]>,
    shards: Vec<Shard>,
    item: impl Fn(RecordKey) -> Option<RecordKey> + Send + 'static,
) -> impl Stream<Item = Result<Vec<RecordKey>>> {
    let (sender, mut batches) = mpsc::channel(1);
    let merging = tokio::task::spawn_blocking(move || {
        let send = |keys| sender.blocking_send(keys).ok().context("the check has stopped");
        let (mut keys, mut bytes) = (Vec::new(), 0);
        for shard in shards {
            merge(&runs, shard, |record| {
                let Some(key) = item(record.key()).filter(|key| keys.last() != Some(key)) else {
                    return Ok(());
                };
                if keys.len() == ITEMS_PER_READ || bytes >= BYTES_PER_READ {
                    send(std::mem::take(&mut keys))?;
                    bytes = 0;
                }
                keys.push(key);
                bytes += record.data.len();
                Ok(())
            })?;
        }
        if keys.is_empty() { Ok(()) } else { send(keys) }
    });
    let failure =
        stream::once(merging).filter_map(async |ended| ended.map_err(anyhow::Error::from).flatten().err());
    stream::poll_fn(move |context| batches.poll_recv(context)).map(Ok).chain(failure.map(Err))
}
