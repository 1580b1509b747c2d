//! Lets only one of a node's workers apply *large* entries at a time.
//!
//! A command of a few bytes can move much stored data: a block of 64 KB retypes 64 MiB of links. Its rows must reach the
//! engine in one batch, and no replica may refuse it, since it is committed. So the workers take turns, and a turn lasts
//! until the engine has the batch. A worker that waits for its turn goes on with its other shards.

use std::collections::{BTreeSet, VecDeque};
use std::sync::{Arc, Mutex, MutexGuard};

use liana_model::ShardId;
use liana_model::access::Cost;
use liana_model::command::Command;
use liana_model::list::Link;
use liana_model::object::MAX_DATA;

/// An entry is large if it may write more data than this.
const LARGE_BYTES: usize = 2 << 20;
/// Outside a block, a merge into a larger object than this is refused once its entry has cost half a megabyte.
const SINGLE_MERGE_BYTES: usize = 16 << 10;

/// Whether the commands may write much data. How much they really write depends on the rows that they find.
pub fn are_large(commands: &[Command]) -> bool {
    let most_bytes = |command: &Command| {
        let Cost { bytes, retypes, merges, new_ids: _ } = command.cost();
        let is_single = command.as_write().is_some_and(|write| write.operation.access().single().is_some());
        bytes + retypes * Link::MAX_DATA + merges * if is_single { SINGLE_MERGE_BYTES } else { MAX_DATA }
    };
    commands.iter().map(most_bytes).sum::<usize>() > LARGE_BYTES
}

/// The workers that have a large entry to apply, in the order of their arrival. It is the first one's turn. A clone
/// is the same queue.
#[derive(Clone, Default)]
pub struct LargeEntryQueue(Arc<Mutex<VecDeque<usize>>>);

impl LargeEntryQueue {
    fn workers(&self) -> MutexGuard<'_, VecDeque<usize>> {
        self.0.lock().expect("no holder panics")
    }
}

/// One worker's place in the [`LargeEntryQueue`].
#[derive(Default)]
pub struct LargeEntryTurn {
    queue: LargeEntryQueue,
    worker: usize,
    is_queued: bool,
    /// The worker has applied a large entry, which the engine may not have yet.
    is_used: bool,
    /// The replicas whose next entry waits for the turn.
    pub waiting: BTreeSet<ShardId>,
}

impl LargeEntryTurn {
    pub fn new(queue: LargeEntryQueue, worker: usize) -> LargeEntryTurn {
        LargeEntryTurn { queue, worker, ..LargeEntryTurn::default() }
    }

    /// Returns whether the shard's replica may apply a large entry now.
    pub fn try_use(&mut self, shard: ShardId) -> bool {
        let mut workers = self.queue.workers();
        if !std::mem::replace(&mut self.is_queued, true) {
            workers.push_back(self.worker);
        }
        let may_use = workers.front() == Some(&self.worker);
        if may_use {
            self.is_used = true;
        } else {
            self.waiting.insert(shard);
        }
        may_use
    }

    /// Leaves the queue, unless a replica still waits for an unused turn. The engine must not be behind.
    pub fn pass_on(&mut self) {
        if self.is_queued && (self.is_used || self.waiting.is_empty()) {
            self.queue.workers().retain(|&worker| worker != self.worker);
            self.is_queued = false;
            self.is_used = false;
        }
    }

    pub fn is_queued(&self) -> bool {
        self.is_queued
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_worker_that_has_had_its_turn_goes_behind_those_that_wait() {
        let queue = LargeEntryQueue::default();
        let [mut busy, mut other] = [0, 1].map(|worker| LargeEntryTurn::new(queue.clone(), worker));
        assert!(busy.try_use(0) && !other.try_use(1));
        other.pass_on();
        busy.pass_on();
        assert!(!busy.try_use(0) && other.try_use(1));

        // A replica may go away while it waits.
        busy.waiting.clear();
        busy.pass_on();
        other.pass_on();
        assert!(other.try_use(1));
    }
}
