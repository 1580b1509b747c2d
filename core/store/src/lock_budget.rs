//! Bounds the memory of isolated blocks, and of the writes that wait for their locks, over all of a node's replicas together.
//!
//! Only a primary consults the budget, before it logs a command. What the log has is always applied.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

/// The node takes nothing new that would bring it near this. Its shards may have a third as much again between them.
const LIMIT: usize = 48 << 20;
/// A command may take this fraction of what is left, so that large blocks leave room for small ones.
const PARTS_OF_REST: usize = 4;

/// The memory that a node's replicas hold for locks. A clone is the same budget.
///
/// The shards whose locks wait for an absent decider are counted apart. They give nothing back, and must not stop the other shards' blocks.
#[derive(Clone, Default)]
pub struct LockBudget(Arc<Usage>);

#[derive(Default)]
struct Usage {
    moving: AtomicUsize,
    stuck: AtomicUsize,
}

/// What one replica holds. Dropping it gives that back.
#[derive(Default)]
pub(crate) struct LockAccount {
    budget: Option<LockBudget>,
    bytes: usize,
    is_stuck: bool,
}

impl LockBudget {
    /// Whether a client's command of this size may be logged by one of the node's `replicas`.
    pub(crate) fn admits_write(&self, bytes: usize, account: &LockAccount, replicas: usize) -> bool {
        let used = self.counter(false).load(Relaxed);
        let has_room = used + PARTS_OF_REST * bytes <= LIMIT || used <= LIMIT / PARTS_OF_REST;
        (has_room && self.is_below_ceiling(true)) || account.is_within_share(bytes, replicas)
    }

    /// The same, for the pieces of blocks that other shards have opened. Those have cost work already, and were admitted there. So they
    /// fail only if the blocks of many nodes converge on this one, or grow here.
    pub(crate) fn admits_pieces(&self, bytes: usize, account: &LockAccount, replicas: usize) -> bool {
        (self.is_below_ceiling(false) && self.is_below_ceiling(true))
            || account.is_within_share(bytes, replicas)
    }

    fn is_below_ceiling(&self, of_stuck: bool) -> bool {
        self.counter(of_stuck).load(Relaxed) < 2 * LIMIT
    }

    fn counter(&self, of_stuck: bool) -> &AtomicUsize {
        if of_stuck { &self.0.stuck } else { &self.0.moving }
    }
}

impl LockAccount {
    /// No flood on other shards stops a shard's small blocks.
    fn is_within_share(&self, more: usize, replicas: usize) -> bool {
        self.bytes + more <= LIMIT / 3 / replicas.max(1)
    }

    #[inline]
    pub fn set(&mut self, bytes: usize, is_stuck: bool, budget: &LockBudget) {
        if (bytes, is_stuck) != (self.bytes, self.is_stuck) {
            let budget = self.budget.get_or_insert_with(|| budget.clone());
            budget.counter(is_stuck).fetch_add(bytes, Relaxed);
            budget.counter(self.is_stuck).fetch_sub(self.bytes, Relaxed);
            (self.bytes, self.is_stuck) = (bytes, is_stuck);
        }
    }
}

impl Drop for LockAccount {
    fn drop(&mut self) {
        self.budget
            .iter()
            .for_each(|budget| _ = budget.counter(self.is_stuck).fetch_sub(self.bytes, Relaxed));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_shard_that_has_used_the_budget_up_leaves_the_others_their_shares_and_gives_it_back_when_it_goes() {
        let (budget, mut flooded, other) =
            (LockBudget::default(), LockAccount::default(), LockAccount::default());
        assert!(budget.admits_write(LIMIT, &flooded, 255), "an idle node takes any block");
        while budget.admits_write(1 << 20, &flooded, 255) {
            flooded.set(flooded.bytes + (1 << 20), false, &budget);
        }
        assert!(flooded.bytes <= LIMIT && budget.admits_write(8 << 10, &flooded, 255));
        flooded.set(2 * LIMIT, false, &budget);
        assert!(
            !budget.admits_write(8 << 10, &flooded, 255) && !budget.admits_pieces(8 << 10, &flooded, 255)
        );
        assert!(budget.admits_write(8 << 10, &other, 1024) && budget.admits_pieces(8 << 10, &other, 1024));
        assert!(!budget.admits_write(1 << 20, &other, 255));
        drop(flooded);
        assert!(budget.admits_write(1 << 20, &other, 255));
    }

    #[test]
    fn the_locks_that_an_outage_has_left_stop_no_large_block_until_they_reach_a_ceiling_of_their_own() {
        let (budget, mut stuck, other) =
            (LockBudget::default(), LockAccount::default(), LockAccount::default());
        for (bytes, is_stuck, admits) in
            [(LIMIT, false, false), (LIMIT, true, true), (2 * LIMIT, true, false), (0, false, true)]
        {
            stuck.set(bytes, is_stuck, &budget);
            assert_eq!(budget.admits_write(12 << 20, &other, 255), admits);
        }
    }
}
