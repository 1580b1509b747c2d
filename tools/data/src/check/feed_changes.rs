//! Finds the links that one shard's change feed shows to have changed, by writes that another shard has lost in a recovery.

use std::collections::{HashMap, HashSet};

use anyhow::Result;
use liana_admin::recover::Recoveries;
use liana_client::{Error, Id, Version};
use liana_model::Key;
use liana_model::feed::{FeedChange, FeedEntry, FeedId};
use liana_model::feed_row::{self, Mark, Trailer};
use liana_model::purge::PurgeTarget;

use crate::backup::tail::{page, settle};
use crate::cluster::{Cluster, Shard};

const FIRST_LOOK_BACK_US: u64 = 1_000_000;

/// One side of a link, by its list and its id2.
pub type Side = (Key, Id);

/// Covers all that `sender` has delivered above the version `kept`, and a little more. Each side has the receiver's version of its
/// last change. Returns `None` if the feed does not reach back so far.
///
/// A link that differs and is not among them shows a loss of the receiver, which has gone back to old disks with no witness.
/// Deliveries arrive in order, and the feed [marks](Mark::Inverse) them with the sender's versions. So the feed has all of the lost ones
/// from a mark that the sender has kept. The clocks only suggest where to look for that.
pub async fn delivered_since(
    cluster: &Cluster,
    [sender, receiver]: [Shard; 2],
    kept: Version,
    recoveries: &Recoveries,
) -> Result<Option<HashMap<Side, Version>>> {
    let Some(mut end) = end_of_feed(cluster, receiver).await? else { return Ok(None) };
    let (mut links, mut look_back, mut is_covered) = (HashMap::new(), FIRST_LOOK_BACK_US, false);
    while !is_covered {
        let start = end.min(kept).saturating_sub(look_back);
        let visit = |entries: Vec<FeedEntry>, trailer: Trailer| {
            is_covered |= trailer.marks.iter().any(
                |(_, mark)| matches!(*mark, Mark::Inverse(from, version) if from == sender && version <= kept),
            );
            for entry in entries {
                if let FeedChange::Link { list, id2, .. } | FeedChange::Unlink { list, id2 } = entry.change
                    && recoveries.shard_of(id2) == sender
                {
                    let last = links.entry((list, id2)).or_default();
                    *last = entry.id.version.max(*last);
                }
            }
        };
        if !read(cluster, receiver, [start, end], visit).await? {
            return Ok(None);
        }
        is_covered |= start == 0;
        (end, look_back) = (start, look_back.saturating_mul(2));
    }
    Ok(Some(links))
}

/// The sides that the shard has set or deleted in its present history. Returns `None` if the feed does not have all of that.
pub async fn changed_since_recovery(
    cluster: &Cluster,
    shard: Shard,
    recoveries: &Recoveries,
) -> Result<Option<HashSet<Side>>> {
    let Some(end) = end_of_feed(cluster, shard).await? else { return Ok(None) };
    // A recovery starts the feed again at the version that follows its clock. If the versions were ahead, the feed seems trimmed.
    let (start, mut links) = (recoveries.history(shard).began_us() + 1, HashSet::new());
    let visit = |entries: Vec<FeedEntry>, _| {
        links.extend(entries.into_iter().filter_map(|entry| match entry.change {
            FeedChange::Link { list, id2, .. } | FeedChange::Unlink { list, id2 } => Some((list, id2)),
            _ => None,
        }))
    };
    Ok((start <= end && read(cluster, shard, [start, end], visit).await?).then_some(links))
}

/// The purges, clears and expiries that a shard has begun in its present history.
#[derive(Default)]
pub struct Purges {
    /// Each has the [key](PurgeTarget::key) of its object, or of its only list.
    pub targets: HashSet<Key>,
    /// The feed has been trimmed, so there may have been others. A shard that keeps no feed has no gap, or no lost add could be restored.
    pub has_gap: bool,
    read_upto: Version,
}

impl Purges {
    /// Adds those that have begun since the last call.
    pub async fn catch_up(mut self, cluster: &Cluster, shard: Shard, now: &Recoveries) -> Result<Purges> {
        let Some(end) = end_of_feed(cluster, shard).await? else { return Ok(self) };
        let start = self.read_upto.max(now.history(shard).began_us() + 1);
        let visit = |_, trailer: Trailer| {
            self.targets.extend(trailer.marks.iter().filter_map(|(_, mark)| match mark {
                Mark::PurgeBegun(_, target) | Mark::Emptied(target) => Some(PurgeTarget::key(target)),
                _ => None,
            }))
        };
        self.has_gap |= !read(cluster, shard, [start, end], visit).await?;
        Ok(Purges { read_upto: end, ..self })
    }
}

/// Returns `None` if the shard keeps no change feed.
async fn end_of_feed(cluster: &Cluster, shard: Shard) -> Result<Option<Version>> {
    match settle(cluster, shard).await {
        Err(error) if matches!(error.downcast_ref(), Some(Error::Invalid(_))) => Ok(None),
        settled => Ok(Some(settled?.version)),
    }
}

/// Visits the rows after the version `start`, at least up to `end`. Returns false if some have been trimmed.
async fn read(
    cluster: &Cluster,
    shard: Shard,
    [start, end]: [Version; 2],
    mut visit: impl FnMut(Vec<FeedEntry>, Trailer),
) -> Result<bool> {
    let mut after = if start == 0 { FeedId::default() } else { FeedId::end_of(start) };
    while after < FeedId::end_of(end) {
        let page = page(cluster, shard, after, end).await?;
        if page.is_trimmed {
            return Ok(false);
        }
        for (version, row) in &page.rows {
            let (entries, trailer) = feed_row::decode_with_trailer(*version, row)?;
            visit(entries, trailer);
        }
        after = page.next;
    }
    Ok(true)
}
