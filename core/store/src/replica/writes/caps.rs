//! Keeps a primary from logging more *caps*, which are the adds with `KEEP` in blocks, than it can apply in time.
//!
//! A cap usually deletes one link at most. On a list that is far too long it deletes 16 and searches for more, so a block can take
//! a second. Neither its size nor a follower's write window shows that.

use liana_engine::WriteBatch;
use liana_model::Key;
use liana_model::block::{BlockPart, BlockWrite};
use liana_model::command::{Command, LinkEdit, Operation, OutboxPayload, OutboxWrite};
use liana_model::isolation::{Share, Step};
use liana_model::list::List;

use crate::replica::Replica;

/// From this many undecided caps on, a primary turns the costly ones away.
const MAX_UNDECIDED: usize = 2000;
/// A list with this many links beyond its cap makes dozens of adds costly.
const FAR_TOO_LONG: u64 = 1000;
/// How many of a command's lists are looked at.
const SAMPLES: usize = 16;

pub(super) struct Cap {
    list: Key,
    keep: u64,
}

impl Replica {
    /// The command's caps on this shard.
    pub(super) fn caps_of(&self, command: &Command) -> Vec<Cap> {
        let cap = |write: &BlockWrite| match *write {
            BlockWrite::Link { id1, kind, edit: LinkEdit::AddWith { keep: Some(keep), .. }, .. }
                if self.node.topology.shard_of(id1) == self.shard =>
            {
                Some(Cap { list: Key::list(id1, kind.id), keep })
            }
            _ => None,
        };
        let of_row = |row: &OutboxWrite| match (&row.payload, row.step().and_then(Step::piece)) {
            (OutboxPayload::BlockPart(BlockPart { writes, .. }), _)
            | (_, Some((_, Share::Writes(writes)))) => {
                writes.iter().filter_map(|(_, write)| cap(write)).collect()
            }
            _ => Vec::new(),
        };
        match (command, command.as_write().map(|write| &write.operation)) {
            (Command::Delivery { writes, .. }, _) => writes.iter().flat_map(of_row).collect(),
            (_, Some(Operation::Block(block) | Operation::Isolated(block))) => {
                block.0.iter().filter_map(cap).collect()
            }
            _ => Vec::new(),
        }
    }

    /// Reads only the lists that recur among the samples, and one more if the caps are many. The worker waits for each read, and a
    /// fan-out's lists may all be cold.
    pub(super) fn has_room_for_caps(&self, caps: &[Cap], batch: &WriteBatch) -> bool {
        let samples = || caps.iter().step_by(1 + caps.len() / SAMPLES);
        let recurs = |cap: &&Cap| samples().filter(|other| other.list == cap.list).count() > 1;
        // A read that fails here fails again when the command is applied, which deals with the damage.
        let is_costly = |cap: &Cap| {
            let head = batch.get(self.state.prefix().item(cap.list)).ok().flatten().unwrap_or_default();
            List::decode(&head).count.saturating_sub(cap.keep) > FAR_TOO_LONG
        };
        let middle = caps.get(caps.len() / 2).filter(|_| caps.len() > SAMPLES);
        self.writes.proposals.caps() < MAX_UNDECIDED || !samples().filter(recurs).chain(middle).any(is_costly)
    }
}
