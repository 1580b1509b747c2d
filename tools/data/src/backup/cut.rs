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
//! A purge may go on for minutes, so it is not awaited. The cut lists the links that it has yet to delete instead. A
//! client's write can take a link off that list after the view of the shard that orders the link. So step 2 then opens two
//! views of every shard. Whatever the first ones no longer list has changed before any of the second ones, which are copied.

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
    /// By shard, if a purge is unfinished. They were all opened before any of `views`.
    earlier_views: Vec<ReadView>,
}

/// The links that purges have yet to delete, in the views that are copied and in the earlier ones.
#[derive(Default)]
pub struct PurgedLinks {
    present: PurgedLists,
    earlier: PurgedLists,
}

/// For each list that is being purged, by its type and its id1, its shard and the sorted id2 of its doomed links.
#[derive(Default)]
struct PurgedLists(HashMap<String, HashMap<Id, (Shard, Vec<Id>)>>);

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
        Ok(Cut { views: open_views(cluster).await?, earlier_views: Vec::new() })
    }

    /// `second_views` is empty unless a purge is unfinished.
    fn new(first_views: Vec<ReadView>, second_views: Vec<ReadView>) -> Cut {
        if second_views.is_empty() {
            Cut { views: first_views, earlier_views: Vec::new() }
        } else {
            Cut { views: second_views, earlier_views: first_views }
        }
    }

    pub async fn purged_links(&self, cluster: &Cluster) -> Result<PurgedLinks> {
        if self.earlier_views.is_empty() {
            return Ok(PurgedLinks::default());
        }
        let present = PurgedLists::read(cluster, &self.views).await?;
        Ok(PurgedLinks { present, earlier: PurgedLists::read(cluster, &self.earlier_views).await? })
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
            stream::iter(self.views.iter().chain(&self.earlier_views))
                .for_each_concurrent(CONCURRENT_KEEP_OPENS, &touch)
                .await;
        }
    }
}

impl PurgedLinks {
    /// Whether a purge of either of the link's two lists will delete it. The list lies on `shard`.
    pub fn contains(&self, shard: Shard, list: &ScannedList, id2: Id) -> bool {
        let find_inverse = |lists: &PurgedLists| lists.find(list.kind.inverse.as_ref()?, id2, list.id);
        self.present.find(&list.kind.name, list.id, id2).is_some()
            || find_inverse(&self.present).is_some()
            // A block that stays on one shard is not paused, and may have added the link again between the two views.
            || find_inverse(&self.earlier).is_some_and(|other| other != shard)
    }
}

impl PurgedLists {
    async fn read(cluster: &Cluster, views: &[ReadView]) -> Result<PurgedLists> {
        let read_shard = async |shard| {
            let mut lists = Vec::new();
            let mut scan = cluster.scan_purged_links(views[usize::from(shard)]);
            while let Some(page) = scan.next_page().await? {
                lists.extend(page.lists.into_iter().map(|list| {
                    let ids: Vec<_> = list.links.iter().rev().map(|link| link.id2).collect();
                    (shard, list.kind.name, list.id, ids)
                }));
            }
            Ok(lists)
        };
        let mut purged = PurgedLists::default();
        for (shard, kind, id1, ids) in
            cluster.for_each_shard(cluster.shards.clone(), read_shard).await?.into_iter().flatten()
        {
            purged.0.entry(kind).or_default().entry(id1).or_insert((shard, Vec::new())).1.extend(ids);
        }
        Ok(purged)
    }

    /// Returns the list's shard if the link is doomed.
    fn find(&self, kind: &str, id1: Id, id2: Id) -> Option<Shard> {
        let (shard, ids) = self.0.get(kind)?.get(&id1)?;
        ids.binary_search(&id2).is_ok().then_some(*shard)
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
    // The second views go just ahead of the end of the pause, and must not have been overtaken by it.
    let (second_views, closed) =
        try_join(open_second_views(cluster, &paused), on_every_shard(cluster, close)).await?;
    let are_in_time = second_views
        .iter()
        .zip(&closed)
        .all(|(view, closed)| closed.is_some_and(|(_, index)| view.index <= index));
    let counts = closed.into_iter().map(|closed| closed.map(|(writes, _)| writes));
    // A pause that had to be sent again may have begun after other shards' views, so its count alone proves nothing.
    let was_paused_in_time = paused.iter().map(|(writes, _)| writes).eq(&before);
    if !was_paused_in_time || !are_in_time || !counts.eq(before.into_iter().map(Some)) {
        pause_all(cluster, Duration::ZERO).await?;
        return Ok(None);
    }
    // The inverses of the blocks' links have all arrived by now.
    let is_sound = on_every_shard(cluster, close).await?.iter().all(Option::is_some);
    Ok(is_sound.then(|| Cut::new(views, second_views)))
}

/// Also returns how many writes of the paused kinds each shard had made.
async fn open_when_drained(cluster: &Cluster) -> Result<(Cut, Vec<u64>)> {
    let paused = pause_all(cluster, PAUSE).await?;
    if has_unfinished_purges(&paused) {
        // A block's part may have added a link again, and a purged list must have had the inverse of that write.
        pause_all(cluster, PAUSE).await?;
    }
    let cut = Cut::new(open_views(cluster).await?, open_second_views(cluster, &paused).await?);
    Ok((cut, paused.into_iter().map(|(writes, _)| writes).collect()))
}

fn has_unfinished_purges(paused: &[(u64, u64)]) -> bool {
    paused.iter().any(|&(_, purges)| purges > 0)
}

async fn open_second_views(cluster: &Cluster, paused: &[(u64, u64)]) -> Result<Vec<ReadView>> {
    if has_unfinished_purges(paused) { open_views(cluster).await } else { Ok(Vec::new()) }
}

async fn open_views(cluster: &Cluster) -> Result<Vec<ReadView>> {
    on_every_shard(cluster, async |shard| cluster.open_read_view(shard).await).await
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
