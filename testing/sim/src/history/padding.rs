//! In format 12, a write that is not made takes the outbox's numbers all the same, with empty rows.

use std::collections::BTreeSet;

use liana_model::ShardId;
use liana_model::command::Operation;
use liana_model::format::Format;
use liana_model::pipeline::Handling;

use super::model::Model;
use super::outbox::Pending;

/// The destination of a row that a write owes, and the last number that had been issued for it before the write.
type OwedRow = (ShardId, u64);

impl Model {
    pub(super) fn rows_owed(
        &self,
        shard: ShardId,
        operation: &Operation,
        handling: Handling,
    ) -> Vec<OwedRow> {
        let routes: Vec<_> = match (handling, operation) {
            (Handling::Relayed { to, .. }, _) => vec![(to, None)],
            (_, Operation::Block(block)) => {
                block.0.iter().map(|write| write.shards(&self.topology)).collect()
            }
            (_, &Operation::Link { id1, kind, id2, .. }) => {
                vec![self.topology.shards_for_link(id1, kind, id2)]
            }
            _ => Vec::new(),
        };
        let (own, others): (Vec<_>, Vec<_>) = routes.into_iter().partition(|&(it, _)| it == shard);
        let parts: BTreeSet<_> = others.into_iter().map(|(to, _)| to).collect();
        let destinations = own.into_iter().filter_map(|(_, inverse)| inverse).chain(parts);
        destinations.map(|to| (to, self.last_issued(shard, to))).collect()
    }

    pub(super) fn pad_unless_issued(&mut self, shard: ShardId, owed: Vec<OwedRow>) {
        if owed.iter().all(|&(to, last)| self.last_issued(shard, to) == last) {
            owed.into_iter().for_each(|(to, _)| self.pad(shard, to));
        }
    }

    pub(super) fn pad(&mut self, shard: ShardId, to: ShardId) {
        if self.shards[usize::from(shard)].format < Some(Format::EXACT) {
            self.enqueue(shard, to, Pending::Retry);
        }
    }

    fn last_issued(&self, shard: ShardId, to: ShardId) -> u64 {
        self.outboxes.get(&(shard, to)).map_or(0, |outbox| outbox.last)
    }
}
