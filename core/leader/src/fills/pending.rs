//! A fill whose item is being read from the store.

use bytes::Bytes;
use liana_model::change::{Change, Effect};
use liana_model::limit::Limit;
use liana_model::list::{Capacity, List};
use liana_model::{NodeId, ShardId, Version};
use smallvec::SmallVec;

/// Beyond either limit a fill drops its list's changes, and is shed unless its read has seen them.
const MAX_CONCURRENT_CHANGES: Limit = Limit::new("a pending fill's changes", 8192, 2);
const MAX_CONCURRENT_BYTES: Limit = Limit::new("a pending fill's bytes", 8 << 20, 256);

/// The followers that wait for one read of the store, and the changes that the read may not have seen.
pub struct PendingFill {
    pub shard: ShardId,
    /// Tells this fill's read from that of an earlier, abandoned fill of the same item.
    pub number: u64,
    /// How many links are being read.
    pub depth: u64,
    /// Each follower that waits, with the number of links that it asked for.
    pub waiters: SmallVec<[(NodeId, u64); 2]>,
    /// Whether the leader itself needs the item in its cache.
    pub is_for_cache: bool,
    /// The item's changes since the read was queued, oldest first.
    concurrent_changes: Vec<Change>,
    concurrent_bytes: usize,
    /// The version of the last change that was dropped for lack of room, or 0. The changes of one write share a version
    /// and follow that version, so the kept ones do not show that others are missing.
    dropped_through: Version,
}

impl PendingFill {
    pub fn new(shard: ShardId, number: u64, depth: u64) -> PendingFill {
        PendingFill {
            shard,
            number,
            depth,
            waiters: SmallVec::new(),
            is_for_cache: false,
            concurrent_changes: Vec::new(),
            concurrent_bytes: 0,
            dropped_through: 0,
        }
    }

    /// A follower that repeats its fetch is listed only once.
    pub fn add_waiter(&mut self, follower: NodeId, depth: u64) {
        self.waiters.retain(|waiter| *waiter != (follower, depth));
        self.waiters.push((follower, depth));
    }

    pub fn record_change(&mut self, change: &Change) {
        // An object's change carries its whole state, so only the last change matters.
        if change.key.is_object() {
            self.concurrent_changes.clear();
            return self.concurrent_changes.push(change.clone());
        }
        fail::fail_point!("fill-drops-changes-silently", |_| {
            self.concurrent_changes.truncate(MAX_CONCURRENT_CHANGES.get());
            self.concurrent_changes.push(change.clone());
        });
        self.concurrent_changes.push(change.clone());
        self.concurrent_bytes += change.data_len();
        if MAX_CONCURRENT_CHANGES.is_passed_by(self.concurrent_changes.len())
            || MAX_CONCURRENT_BYTES.is_passed_by(self.concurrent_bytes)
        {
            (self.concurrent_changes, self.concurrent_bytes) = (Vec::new(), 0);
            self.dropped_through = change.version;
        }
    }

    /// Applies the concurrent changes to the state that the store returned. Returns `None` if some are missing.
    pub fn bring_up_to_date(&self, mut state: Bytes) -> Option<Bytes> {
        fail::fail_point!("fill-skips-concurrent-changes", |_| Some(state.clone()));
        // One write may make several changes, which share a version.
        let version_read = List::decode(&state).version;
        if version_read < self.dropped_through {
            return None;
        }
        for change in &self.concurrent_changes {
            // The read began some time after it was queued, so it may have seen the first few changes.
            let is_already_applied =
                matches!(change.effect, Effect::List { .. }) && change.version <= version_read;
            if !is_already_applied {
                state = change.patch(&state, Capacity::CACHE)?;
            }
        }
        Some(state)
    }
}
