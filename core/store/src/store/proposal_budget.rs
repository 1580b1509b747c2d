//! Bounds the memory of the undecided proposals of all of a worker's replicas together.
//!
//! Once the budget is used up, a replica takes a new write only while it holds less than an equal part. So a shard that has
//! lost its majority, or that is flooded, stops no other shard's writes.

use liana_model::ShardId;
use liana_model::command::Command;

use super::Store;

/// Room for a few of the largest writes.
const LEAST_BYTES: usize = 4 << 20;

pub struct ProposalBudget {
    limit: usize,
    /// As of the last count, plus what has been proposed since. Counting visits every replica, so it waits until this says
    /// that the budget is used up, and is done once in a turn at most.
    used: usize,
    holders: usize,
    is_counted: bool,
}

impl ProposalBudget {
    pub fn new(bytes: usize, workers: usize) -> ProposalBudget {
        ProposalBudget { limit: (bytes / workers).max(LEAST_BYTES), used: 0, holders: 0, is_counted: false }
    }

    pub fn end_turn(&mut self) {
        self.is_counted = false;
    }
}

impl Store {
    /// Only new writes are turned away. The other commands finish work that has already begun.
    pub(super) fn reserve_for_proposal(&mut self, shard: ShardId, command: &Command) -> bool {
        let budget = &mut self.proposal_budget;
        if budget.used >= budget.limit && !std::mem::replace(&mut budget.is_counted, true) {
            let held = self.replicas.values().map(|replica| replica.proposal_footprint());
            (budget.used, budget.holders) = (held.clone().sum(), held.filter(|&bytes| bytes > 0).count());
        }
        let own = || self.replicas.get(&shard).map_or(0, |replica| replica.proposal_footprint());
        let has_room = budget.used < budget.limit
            || !matches!(command, Command::Write(_))
            || own() < budget.limit / (budget.holders + 1);
        if has_room {
            budget.used += command.footprint();
        }
        has_room
    }
}
