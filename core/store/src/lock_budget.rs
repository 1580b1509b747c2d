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
#[derive(Clone, Default)]
pub struct LockBudget(Arc<AtomicUsize>);

/// What one replica holds. Dropping it gives that back.
#[derive(Default)]
pub(crate) struct LockAccount {
    budget: Option<LockBudget>,
    bytes: usize,
}

impl LockBudget {
    /// Whether a client's command of this size may be logged by one of the node's `replicas`.
    pub(crate) fn admits_write(&self, bytes: usize, account: &LockAccount, replicas: usize) -> bool {
        let used = self.0.load(Relaxed);
        used + PARTS_OF_REST * bytes <= LIMIT
            || used <= LIMIT / PARTS_OF_REST
            || account.is_within_share(bytes, replicas)
    }

    /// The same, for the pieces of blocks that other shards have opened. Those have cost work already, and were admitted there. So they
    /// fail only if the blocks of many nodes converge on this one.
    pub(crate) fn admits_pieces(&self, bytes: usize, account: &LockAccount, replicas: usize) -> bool {
        self.0.load(Relaxed) < 2 * LIMIT || account.is_within_share(bytes, replicas)
    }
}

impl LockAccount {
    /// The locks of a shard whose decider is away stay, and must not stop the other shards' blocks.
    fn is_within_share(&self, more: usize, replicas: usize) -> bool {
        self.bytes + more <= LIMIT / 3 / replicas.max(1)
    }

    #[inline]
    pub fn set(&mut self, bytes: usize, budget: &LockBudget) {
        if bytes != self.bytes {
            let change = bytes.wrapping_sub(std::mem::replace(&mut self.bytes, bytes));
            self.budget.get_or_insert_with(|| budget.clone()).0.fetch_add(change, Relaxed);
        }
    }
}

impl Drop for LockAccount {
    fn drop(&mut self) {
        self.budget.iter().for_each(|budget| _ = budget.0.fetch_sub(self.bytes, Relaxed));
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
            flooded.set(flooded.bytes + (1 << 20), &budget);
        }
        assert!(flooded.bytes <= LIMIT && budget.admits_write(8 << 10, &flooded, 255));
        flooded.set(2 * LIMIT, &budget);
        assert!(
            !budget.admits_write(8 << 10, &flooded, 255) && !budget.admits_pieces(8 << 10, &flooded, 255)
        );
        assert!(budget.admits_write(8 << 10, &other, 1024) && budget.admits_pieces(8 << 10, &other, 1024));
        assert!(!budget.admits_write(1 << 20, &other, 255));
        drop(flooded);
        assert!(budget.admits_write(1 << 20, &other, 255));
    }
}
