//! Finds a consistent cut by pausing writes, which works in every format. Each step is taken on all shards at once:
//!
//! 1. Pause purges, and the blocks that reach other shards, and wait for the outboxes to drain.
//! 2. Open the views.
//! 3. End the pause, and check that no shard has made such a write since step 1.
//!
//! A purge may go on for minutes, so it is not awaited. The cut lists the links that it has yet to delete instead. A
//! client's write can take a link off that list after the view of the shard that orders the link. So step 2 then opens two
//! views of every shard. Whatever the first ones no longer list has changed before any of the second ones, which are copied.

use std::time::Duration;

use anyhow::{Result, bail};
use futures_util::{StreamExt, stream};

use super::cut::Cut;
use crate::cluster::Cluster;

/// A pause is short, and is renewed, so that it ends soon if this command is killed.
const PAUSE: Duration = Duration::from_secs(3);
const RENEW_PAUSE_EVERY: Duration = Duration::from_secs(1);
/// An attempt fails if a pause has run out, and a write has then been made.
const ATTEMPTS: usize = 3;
/// The writes that an attempt has held back get this long to commit before the next.
const BETWEEN_ATTEMPTS: Duration = Duration::from_secs(2);

pub async fn open_cut(cluster: &Cluster) -> Result<Cut> {
    for attempt in 0..ATTEMPTS {
        if attempt > 0 {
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

/// Also returns how many writes of the paused kinds each shard had made.
async fn open_when_drained(cluster: &Cluster) -> Result<(Cut, Vec<u64>)> {
    let paused = pause_all(cluster, PAUSE).await?;
    let mut earlier_views = Vec::new();
    if paused.iter().any(|&(_, unfinished_purges)| unfinished_purges > 0) {
        // A block's part may have added a link again, and a purged list must have had the inverse of that write.
        pause_all(cluster, PAUSE).await?;
        earlier_views = Cut::open_rough(cluster).await?.views;
    }
    let cut = Cut { earlier_views, ..Cut::open_rough(cluster).await? };
    Ok((cut, paused.into_iter().map(|(writes, _)| writes).collect()))
}

async fn pause_all(cluster: &Cluster, time: Duration) -> Result<Vec<(u64, u64)>> {
    cluster.on_every_shard(async |shard| cluster.pause(shard, time).await).await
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
