//! How the checks change for a shard that has lost more data than promise 1 covers.
//!
//! If the voters know of the loss, every check stays in force. There are two exceptions.
//!
//! - Voters that go back to old disks cannot know it. Until a learner or a follower tells them, they may
//!   commit other entries than the true ones. The shard's log has then diverged, or *forked*, and none of its
//!   answers can be checked. A scenario must allow the fork beforehand, and must later demand that the shard
//!   refuses to serve.
//! - After a recovery, a follower may show the former history until it learns of the new one.

use std::collections::{BTreeMap, BTreeSet};

use liana_model::ShardId;

use crate::time::Micros;

/// The shards for which a check is relaxed or added. All of the sets are empty in a cluster that has lost
/// nothing.
#[derive(Default)]
pub struct DataLoss {
    /// Reads of these shards may be refused or stale, even while the other shards must serve.
    pub excused: BTreeSet<ShardId>,
    /// Every command on these shards must be refused.
    pub refusing: BTreeSet<ShardId>,
    /// These shards are allowed to fork, because too many of their voters have old disks.
    pub may_fork: BTreeSet<ShardId>,
    /// The shards that have forked, each with the index of an entry that it has lost.
    pub forked: BTreeMap<ShardId, u64>,
    /// When each shard in `forked` first made a delivery to a cursor that has seen what it lost.
    pub shown_by_cursor: BTreeMap<ShardId, Micros>,
    /// These shards have just been recovered, so their reads may still show a former history.
    pub recovering: BTreeSet<ShardId>,
    /// The shards in `recovering` that had forked before their recovery.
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
        self.shown_by_cursor.remove(&shard);
        self.recovering.insert(shard);
        if self.forked.remove(&shard).is_some() {
            self.recovering_from_fork.insert(shard);
        }
    }
}
