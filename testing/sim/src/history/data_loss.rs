//! How the checks change for a shard that has suffered more than promise 1 covers.
//!
//! Every check stays in force through a loss of which the voters know, with one exception for each of two periods.
//!
//! - Voters that go back to old disks cannot know it. Until a learner or a follower tells them, they may commit
//!   other entries than the true ones. The shard has then *forked*, and no answer of it can be judged. A scenario
//!   must allow that beforehand, and must later demand that the shard refuses.
//! - After a recovery, a follower may show the former history until it hears of the new one.

use std::collections::{BTreeMap, BTreeSet};

use liana_model::ShardId;

#[derive(Default)]
pub struct DataLoss {
    /// Reads of these shards may be refused or stale, even while the other shards must serve.
    pub excused: BTreeSet<ShardId>,
    /// Every command on these shards must be refused.
    pub refusing: BTreeSet<ShardId>,
    /// So many of these shards' voters have old disks that the shards may fork.
    pub may_fork: BTreeSet<ShardId>,
    /// The shards that have forked, each with the index of an entry that it has lost.
    pub forked: BTreeMap<ShardId, u64>,
    /// Reads of these shards may still show a former history.
    pub recovering: BTreeSet<ShardId>,
    /// Those of them whose former histories include a fork.
    pub recovering_from_fork: BTreeSet<ShardId>,
}

impl DataLoss {
    /// Whether a read of the shard may show a state that the model has never had.
    pub fn may_show_fork(&self, shard: ShardId) -> bool {
        self.forked.contains_key(&shard) || self.recovering_from_fork.contains(&shard)
    }

    pub(super) fn begin_history(&mut self, shard: ShardId) {
        self.refusing.remove(&shard);
        self.may_fork.remove(&shard);
        self.recovering.insert(shard);
        if self.forked.remove(&shard).is_some() {
            self.recovering_from_fork.insert(shard);
        }
    }
}
