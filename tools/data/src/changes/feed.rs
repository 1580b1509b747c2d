//! Sends the feed's commands, and parses their replies.

use std::collections::{BTreeMap, HashMap};
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result};
use liana_client::Error;
use liana_model::feed::{FeedId, StampedId};
use redis::{Value, cmd, from_redis_value};

use crate::cluster::{Cluster, Shard};

/// This is short, so that an idle command still saves its checkpoint soon after its last line.
const BLOCK_MS: u64 = 1000;
const PROBED_IDS: u64 = 8;
/// Long enough for a failover, or to give up on one follower and ask another.
const PROBE_FOR: Duration = Duration::from_secs(10);

/// One entry of a shard's stream.
pub struct Entry {
    pub shard: Shard,
    pub id: FeedId,
    pub stamp: Option<u32>,
    pub fields: HashMap<String, Vec<u8>>,
}

/// Returns the next entries of every shard that has any, or none after a short wait.
pub async fn read(cluster: &Cluster, positions: &[StampedId]) -> Result<Vec<Entry>> {
    let mut command = cmd("XREAD");
    command.arg("STAMPED").arg("BLOCK").arg(BLOCK_MS).arg("STREAMS");
    command.arg(cluster.shards.clone().map(stream_name).collect::<Vec<_>>());
    command.arg(positions.iter().map(StampedId::to_string).collect::<Vec<_>>());
    let streams: Option<BTreeMap<String, Vec<Value>>> = cluster.client.call(&command).await?;
    // Another cluster at the same address refuses every position but the start, and may have more shards.
    if positions.iter().all(|position| position.id == FeedId::START) {
        let info: String = cluster.client.call(&cmd("INFO")).await?;
        let is_same = info.lines().any(|line| line.strip_prefix("cluster_id:") == Some(&cluster.id));
        anyhow::ensure!(is_same, "the cluster has been replaced; start again from a snapshot");
    }
    let mut entries = Vec::new();
    for (name, stream) in streams.unwrap_or_default() {
        let shard = name.strip_prefix("changes:").and_then(|number| number.parse().ok());
        let shard =
            shard.filter(|shard| cluster.shards.contains(shard)).context("XREAD named an unknown stream")?;
        for entry in stream {
            let (id, fields): (String, _) = from_redis_value(entry)?;
            let StampedId { id, stamp } = parse_id(&id)?;
            entries.push(Entry { shard, id, stamp, fields });
        }
    }
    Ok(entries)
}

/// Fails with a transient error unless the follower can reach the primaries of some shards all over the cluster.
pub async fn check_in_touch(cluster: &Cluster) -> Result<()> {
    let mut command = cmd("READ");
    // The clock's digits give other ids each time, so that no shard is left out for long.
    let first = u64::from(UNIX_EPOCH.elapsed()?.subsec_nanos());
    (first..first + PROBED_IDS).for_each(|id| _ = command.arg("OBJ").arg(id));
    let answer = tokio::time::timeout(PROBE_FOR, cluster.client.call::<Value>(command.arg("FRESH"))).await;
    answer.unwrap_or_else(|_| Err(Error::Unavailable("the region seems to be cut off".into())))?;
    Ok(())
}

/// For each shard, the position after the last change that has reached the follower's region.
pub async fn current_ends(cluster: &Cluster) -> Result<Vec<StampedId>> {
    positions_from_info(cluster, "last-generated-id").await
}

/// For each shard, the oldest position that has not been trimmed.
pub async fn oldest_positions(cluster: &Cluster) -> Result<Vec<StampedId>> {
    positions_from_info(cluster, "max-deleted-entry-id").await
}

async fn positions_from_info(cluster: &Cluster, field: &str) -> Result<Vec<StampedId>> {
    let ask = async |shard| {
        let mut info: HashMap<String, Value> =
            cluster.client.call(cmd("XINFO").arg("STREAM").arg(stream_name(shard))).await?;
        let id: String = from_redis_value(info.remove(field).context("XINFO STREAM lacks a field")?)?;
        Ok((shard, stamped(cluster, shard, parse_id(&id)?.id).await?))
    };
    let positions = BTreeMap::from_iter(cluster.for_each_shard(cluster.shards.clone(), ask).await?);
    Ok(positions.into_values().collect())
}

/// Gives the position its stamp, if it has one.
pub async fn stamped(cluster: &Cluster, shard: Shard, id: FeedId) -> Result<StampedId> {
    let mut command = cmd("XINFO");
    command.arg("POSITION").arg(stream_name(shard)).arg(id.to_string());
    parse_id(&cluster.client.call::<String>(&command).await?)
}

fn stream_name(shard: Shard) -> String {
    format!("changes:{shard}")
}

fn parse_id(text: &str) -> Result<StampedId> {
    StampedId::parse(text.as_bytes()).with_context(|| format!("'{text}' is not the id of a feed entry"))
}
