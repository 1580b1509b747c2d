//! Bounds the memory of the proposals that await a result, over all of a worker's replicas together.
//!
//! Once the budget is used up, a replica takes a new write only while it holds less than an equal share of the budget.
//! So a shard that has lost its majority, or that is flooded, stops no other shard's writes. Hundreds of shards could each
//! overrun their shares with one large write, so beyond twice the budget the write itself must fit.

use liana_model::ShardId;
use liana_model::command::Command;

use super::Store;

impl Store {
    /// Returns whether the command may be proposed. Only new writes are turned away, since the other commands finish
    /// work that has already begun.
    pub(super) fn reserve_for_proposal(&mut self, shard: ShardId, command: &Command) -> bool {
        let budget = &mut self.proposal_budget;
        if budget.used >= budget.limit && !budget.is_counted {
            budget.is_counted = true;
            let held = self.replicas.values().map(|replica| replica.proposal_footprint());
            budget.used = held.clone().sum();
            budget.replicas_with_proposals = held.filter(|&bytes| bytes > 0).count();
        }
        let own = || self.replicas.get(&shard).map_or(0, |replica| replica.proposal_footprint());
        let next = if budget.used < 2 * budget.limit { 0 } else { command.footprint() };
        let has_room = budget.used < budget.limit
            || command.as_write().is_none()
            || own() + next < budget.limit / (budget.replicas_with_proposals + 1);
        if has_room {
            budget.used += command.footprint();
        }
        has_room
    }
}
