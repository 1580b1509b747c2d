//! Chooses how many bytes of its change feed a shard keeps.
//!
//! A feed is kept by time, as far as the disks of all its replicas allow. Each leader divides a share of its disk among its
//! feeds, which gives one number for all its shards, the *allowance*. It tells the other leaders, and a primary proposes the
//! lowest allowance among its members. So the log still decides what is trimmed.

use std::collections::BTreeMap;

use liana_consensus::replication::retention::fair_share;
use liana_model::NodeId;
use liana_model::feed::FeedRetention;

use crate::replica::Replica;

/// The last allowance of each leader. One that is away keeps its own, since it must have room for the feed when it returns.
pub type FeedAllowances = BTreeMap<NodeId, u64>;

/// What a leader's allowance depends on, in bytes.
#[derive(Clone, Copy, Debug)]
pub struct FeedSpace {
    /// The size of the disk.
    pub disk: u64,
    /// How much more the store may take before the disk is nearly full.
    pub room: u64,
    /// What the feeds take of the disk now, with the rows that are trimmed and not yet freed.
    pub used: u64,
}

impl FeedSpace {
    /// The allowance for feeds of these sizes. Together they get a quarter of the disk, but never more than they leave free.
    pub fn allowance(self, feeds: impl Iterator<Item = u64>) -> u64 {
        let budget = (self.disk / 4).min(self.used.midpoint(self.room));
        fair_share(feeds.map(|bytes| bytes as usize).collect(), budget as usize) as u64
    }
}

impl Replica {
    /// The size of the feed, as its retention counts it.
    pub fn feed_bytes(&self) -> u64 {
        self.state.feed_bytes()
    }

    /// The retention for the next entry. A member that has not reported limits nothing, so that a restart trims nothing.
    pub(super) fn feed_retention(&self, allowances: &FeedAllowances) -> FeedRetention {
        let (least, most) = (self.settings.feed, self.settings.max_feed_bytes);
        if most <= least.bytes {
            return least;
        }
        let reported = self.members().all().filter_map(|member| allowances.get(&member).copied());
        let bytes = self.state.retention_that_keeps(reported.fold(most, u64::min).max(least.bytes));
        FeedRetention { bytes, ..least }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn busy_feeds_divide_what_the_quiet_ones_leave_of_a_quarter_of_the_disk() {
        let space = FeedSpace { disk: 4000, room: 2000, used: 900 };
        assert_eq!(space.allowance([500, 10, 30, 600].into_iter()), 480);
    }

    #[test]
    fn a_feed_that_grows_to_its_allowance_leaves_as_much_room_as_it_takes() {
        let mut used = 0;
        for _ in 0..100 {
            used = FeedSpace { disk: 1 << 40, room: 1000 - used, used }.allowance([used].into_iter());
        }
        assert_eq!(used, 500);
    }
}
