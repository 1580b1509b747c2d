//! Finds the links that a recovered shard's lost deliveries have changed, in the change feed of the shard that received them.
//!
//! A link that differs and is not among them shows a loss of the receiver, which has gone back to old disks with no witness.
//! Deliveries arrive in order, and the feed [marks](Mark::Inverse) them with the sender's versions. So the feed has all of the lost ones
//! from a mark that the sender has kept. The clocks only suggest where to look for that.

use std::collections::HashSet;

use anyhow::Result;
use liana_admin::recover::Recoveries;
use liana_client::{Error, Id, Version};
use liana_model::Key;
use liana_model::feed::{FeedChange, FeedId};
use liana_model::feed_row::{self, Mark};

use crate::backup::tail::{page, settle};
use crate::cluster::{Cluster, Shard};

const FIRST_LOOK_BACK_US: u64 = 1_000_000;

/// One shard's sides of its links with another, each by its list and its id2.
pub type ChangedLinks = HashSet<(Key, Id)>;

/// Covers all that `sender` has delivered above the version `kept`. Returns `None` if the feed does not reach back so far.
pub async fn changed_links(
    cluster: &Cluster,
    [sender, receiver]: [Shard; 2],
    kept: Version,
    recoveries: &Recoveries,
) -> Result<Option<ChangedLinks>> {
    let mut end = match settle(cluster, receiver).await {
        // The shard keeps no change feed.
        Err(error) if matches!(error.downcast_ref(), Some(Error::Invalid(_))) => return Ok(None),
        settled => settled?.version,
    };
    let (mut links, mut look_back, mut is_covered) = (HashSet::new(), FIRST_LOOK_BACK_US, false);
    while !is_covered {
        let start = end.min(kept).saturating_sub(look_back);
        let mut after = if start == 0 { FeedId::default() } else { FeedId::end_of(start) };
        while after < FeedId::end_of(end) {
            let page = page(cluster, receiver, after, end).await?;
            if page.is_trimmed {
                return Ok(None);
            }
            for (version, row) in &page.rows {
                let (entries, trailer) = feed_row::decode_with_trailer(*version, row)?;
                is_covered |= trailer.marks.iter().any(
                        |(_, mark)| matches!(*mark, Mark::Inverse(from, version) if from == sender && version <= kept),
                    );
                links.extend(entries.into_iter().filter_map(|entry| match entry.change {
                    FeedChange::Link { list, id2, .. } | FeedChange::Unlink { list, id2 } => {
                        (recoveries.shard_of(id2) == sender).then_some((list, id2))
                    }
                    FeedChange::Put { .. } | FeedChange::Delete { .. } => None,
                }));
            }
            after = page.next;
        }
        is_covered |= start == 0;
        (end, look_back) = (start, look_back.saturating_mul(2));
    }
    Ok(Some(links))
}
