//! What the store knows of the probes with which a restarted primary [checks other shards' cursors](crate::replica::recovery::cursors).
//!
//! Before format 10 a delivery has no lineage, so a destination would drop the writes of a shard that has gone back in
//! time and uses its numbers again. Its cursor shows that only until the numbers have passed it. So in those formats a
//! restarted primary numbers nothing for a destination until that one has answered its probe.

use std::collections::BTreeSet;

use liana_model::ShardId;
use liana_model::cluster::Topology;
use liana_model::command::{Command, Operation, OutboxPayload};
use liana_model::format::Format;

use super::Store;

impl Store {
    /// The destination's cursor has shown no loss.
    pub fn note_cursor_probed(&mut self, shard: ShardId, destination: ShardId) {
        self.replicas.entry(shard).and_modify(|replica| replica.note_cursor_probed(destination));
    }

    /// Every shard has answered the probes that the primary of `term` began after so many `restarts`, and none has shown a loss.
    pub fn note_cursors_probed(&mut self, shard: ShardId, term: u64, restarts: u64) {
        self.replicas.entry(shard).and_modify(|replica| replica.note_cursors_probed(term, restarts));
    }

    /// The source and the destination of each probe for which a write has had to wait since the last call.
    pub fn take_awaited_probes(&mut self) -> BTreeSet<(ShardId, ShardId)> {
        std::mem::take(&mut self.awaited_probes)
    }

    /// Whether the command must wait, because it may number a write for a shard that has not answered its probe.
    pub fn awaits_probe(&mut self, shard: ShardId, command: &Command) -> bool {
        fail::fail_point!("numbers-used-before-probe", |_| false);
        let topology = &self.node.topology;
        let replica = self.replicas.get(&shard).filter(|it| it.must_probe_cursors() && it.is_primary());
        let Some(replica) = replica.filter(|_| topology.format() < Format::SAFEGUARDS) else { return false };
        let mut awaited = destinations(command, topology);
        awaited.retain(|&other| other != shard && !replica.has_probed(other));
        self.awaited_probes.extend(awaited.iter().map(|&other| (shard, other)));
        !awaited.is_empty()
    }
}

/// The shards for which the command may put a row in the outbox.
fn destinations(command: &Command, topology: &Topology) -> Vec<ShardId> {
    match command {
        Command::Write(write) => match &write.operation {
            Operation::Block(block) => block.shards(topology),
            operation => Vec::from_iter(topology.shards_for(operation).and_then(|(_, other)| other)),
        },
        Command::OutboxWrites { from, writes, .. } => {
            let of_payload = |payload: &OutboxPayload| match payload {
                OutboxPayload::BlockPart(part) => {
                    part.writes.iter().filter_map(|(_, write)| write.shards(topology).1).collect()
                }
                OutboxPayload::PurgeDelete(_) => vec![*from],
                _ => Vec::new(),
            };
            writes.iter().flat_map(|write| of_payload(&write.payload)).collect()
        }
        Command::PurgeSteps(steps) => {
            let lists = steps.iter().flat_map(|step| &step.links).filter(|(kind, _)| kind.inverse.is_some());
            lists.flat_map(|(_, ids)| ids).map(|&id2| topology.shard_of(id2)).collect()
        }
        _ => Vec::new(),
    }
}
