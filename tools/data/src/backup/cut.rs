//! Opens a read view of every shard, such that each block and each purge is in all of the views or in none.
//!
//! The views together are a *consistent cut*. It takes these steps, each of them on all shards at once:
//!
//! 1. Pause purges, and the blocks that reach other shards, and wait for the outboxes to drain.
//! 2. Open the views.
//! 3. End the pause, and check that no shard has made such a write since step 1.
//!
//! Blocks cannot wait that long between distant regions. So the first attempt opens the views while the outboxes drain, and
//! the shards say afterwards whether that was too early.
//!
//! A purge may go on for minutes, so it is not awaited. The cut lists the links that it has yet to delete instead.

use std::collections::HashMap;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use futures_util::future::{join_all, try_join, try_join_all};
use futures_util::{StreamExt, stream};
use liana_client::Id;

use crate::cluster::{Cluster, ReadView, ScannedList, Shard};

/// A pause is short, and is renewed, so that it ends soon if this command is killed.
const PAUSE: Duration = Duration::from_secs(3);
const RENEW_PAUSE_EVERY: Duration = Duration::from_secs(1);
/// An attempt fails if a pause has run out, and a write has then been made.
const ATTEMPTS: usize = 3;
/// The writes that an attempt has held back get this long to commit before the next.
const BETWEEN_ATTEMPTS: Duration = Duration::from_secs(2);
const KEEP_OPEN_EVERY: Duration = Duration::from_millis(liana_model::scan::KEEP_OPEN_INTERVAL);
const CONCURRENT_KEEP_OPENS: usize = 32;
/// The cursor of an empty last page.
const END_OF_SHARD: &str = "18446744073709551615:65535:0:0";

pub struct Cut {
    /// By shard.
    pub views: Vec<ReadView>,
    has_unfinished_purges: bool,
}

/// For each list that is being purged, by its type and its id1, the sorted id2 of the links that are yet to be deleted.
#[derive(Default)]
pub struct PurgedLinks(HashMap<String, HashMap<Id, Vec<Id>>>);

impl Cut {
    pub async fn open(cluster: &Cluster) -> Result<Cut> {
        let mut is_first_pause = true;
        // An older release does not know the command, and an older format refuses it.
        if cluster.multi_shard_writes(0).await.is_ok() {
            if let Some(cut) = open_early(cluster).await? {
                return Ok(cut);
            }
            is_first_pause = false;
        }
        for _ in 0..ATTEMPTS {
            if !std::mem::take(&mut is_first_pause) {
                tokio::time::sleep(BETWEEN_ATTEMPTS).await;
            }
            let opened = renewing_pause(cluster, open_when_drained(cluster)).await;
            let after = pause_all(cluster, Duration::ZERO).await;
            let (cut, writes_before) = opened?;
            if after?.into_iter().map(|(writes, _)| writes).eq(writes_before) {
                return Ok(cut);
            }
        }
        bail!("the shards answered too slowly to be copied at a moment when no block or purge was under way")
    }

    /// Opens the views at nearly the same moment, but pauses nothing. So they may hold parts of blocks and purges.
    pub async fn open_rough(cluster: &Cluster) -> Result<Cut> {
        let views = on_every_shard(cluster, async |shard| cluster.open_read_view(shard).await).await?;
        Ok(Cut { views, has_unfinished_purges: false })
    }

    pub async fn purged_links(&self, cluster: &Cluster) -> Result<PurgedLinks> {
        let mut purged = PurgedLinks::default();
        if !self.has_unfinished_purges {
            return Ok(purged);
        }
        let read_shard = async |shard| {
            let mut lists = Vec::new();
            let mut scan = cluster.scan_purged_links(self.views[usize::from(shard)]);
            while let Some(page) = scan.next_page().await? {
                lists.extend(page.lists.into_iter().map(|list| {
                    (
                        list.kind.name,
                        list.id,
                        list.links.iter().rev().map(|link| link.id2).collect::<Vec<_>>(),
                    )
                }));
            }
            Ok(lists)
        };
        for (kind, id1, ids) in
            cluster.for_each_shard(cluster.shards.clone(), read_shard).await?.into_iter().flatten()
        {
            purged.0.entry(kind).or_default().entry(id1).or_default().extend(ids);
        }
        Ok(purged)
    }

    /// Keeps the views open on every replica, so that a scan that starts late, or that loses its replica, can go on.
    pub async fn keep_open(&self, cluster: &Cluster) -> ! {
        let touch = async |&view: &ReadView| {
            let replicas = cluster.replicas(view.shard).await.unwrap_or_default();
            let touch_replica =
                async |node: &String| cluster.page(view, END_OF_SHARD, &["REPLICA", node]).await;
            join_all(replicas.iter().map(touch_replica)).await;
        };
        loop {
            tokio::time::sleep(KEEP_OPEN_EVERY).await;
            stream::iter(&self.views).for_each_concurrent(CONCURRENT_KEEP_OPENS, &touch).await;
        }
    }
}

impl PurgedLinks {
    /// Whether a purge of either of the link's two lists will delete it.
    pub fn contains(&self, list: &ScannedList, id2: Id) -> bool {
        let is_listed = |kind: &String, id1: Id, id2: Id| {
            self.0
                .get(kind)
                .and_then(|lists| lists.get(&id1))
                .is_some_and(|ids| ids.binary_search(&id2).is_ok())
        };
        is_listed(&list.kind.name, list.id, id2)
            || list.kind.inverse.as_ref().is_some_and(|inverse| is_listed(inverse, id2, list.id))
    }
}

/// Returns `None` if the views are no consistent cut.
async fn open_early(cluster: &Cluster) -> Result<Option<Cut>> {
    let open = async {
        // Once every shard has committed something, the parts that were issued before the pause are well on their way.
        let before = on_every_shard(cluster, async |shard| cluster.multi_shard_writes(shard).await).await?;
        Ok((before, on_every_shard(cluster, async |shard| cluster.open_cut(shard).await).await?))
    };
    let (paused, (before, views)) =
        renewing_pause(cluster, try_join(pause_all(cluster, PAUSE), open)).await?;
    let close = async |shard| cluster.close_cut(shard, views[usize::from(shard)].index).await;
    let counts = on_every_shard(cluster, close).await?;
    // A pause that had to be sent again may have begun after other shards' views, so its count alone proves nothing.
    let was_paused_in_time = paused.iter().map(|(writes, _)| writes).eq(&before);
    if !was_paused_in_time || !counts.into_iter().eq(before.into_iter().map(Some)) {
        pause_all(cluster, Duration::ZERO).await?;
        return Ok(None);
    }
    // The inverses of the blocks' links have all arrived by now.
    let is_sound = on_every_shard(cluster, close).await?.iter().all(Option::is_some);
    Ok(is_sound.then_some(Cut { views, has_unfinished_purges: paused.iter().any(|&(_, purges)| purges > 0) }))
}

/// Also returns how many writes of the paused kinds each shard had made.
async fn open_when_drained(cluster: &Cluster) -> Result<(Cut, Vec<u64>)> {
    let paused = pause_all(cluster, PAUSE).await?;
    let has_unfinished_purges = paused.iter().any(|&(_, purges)| purges > 0);
    if has_unfinished_purges {
        // A block's part may have added a link again, and a purged list must have had the inverse of that write.
        pause_all(cluster, PAUSE).await?;
    }
    let views = on_every_shard(cluster, async |shard| cluster.open_read_view(shard).await).await?;
    Ok((Cut { views, has_unfinished_purges }, paused.into_iter().map(|(writes, _)| writes).collect()))
}

async fn pause_all(cluster: &Cluster, time: Duration) -> Result<Vec<(u64, u64)>> {
    on_every_shard(cluster, async |shard| cluster.pause(shard, time).await).await
}

/// A renewal does not wait for the one before, which may be waiting for a slow outbox.
async fn renewing_pause<T>(cluster: &Cluster, work: impl Future<Output = T>) -> T {
    let periods = stream::repeat(RENEW_PAUSE_EVERY).then(tokio::time::sleep);
    let renew = periods.for_each_concurrent(None, async |()| _ = pause_all(cluster, PAUSE).await);
    tokio::select! {
        result = work => result,
        () = renew => unreachable!("the periods never end"),
    }
}

/// Runs `job` on all shards at once, since writes are waiting. The results are in the order of the shards.
async fn on_every_shard<T>(cluster: &Cluster, job: impl AsyncFn(Shard) -> Result<T>) -> Result<Vec<T>> {
    let job = async |shard| job(shard).await.with_context(|| format!("shard {shard}"));
    try_join_all(cluster.shards.clone().map(&job)).await
}
