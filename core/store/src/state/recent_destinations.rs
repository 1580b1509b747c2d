//! For which shards a copy has numbered outbox rows since it was opened.
//!
//! Before [`Format::SAFEGUARDS`], a cursor has only a number, and the source stores only its highest number for any
//! destination. A source that has gone back to an old disk passes a cursor by writing to other shards. But until it is opened
//! again, it knows that those numbers were not for that cursor.

use liana_model::ShardId;
use liana_model::cluster::Topology;
use liana_model::format::Format;

use super::StateMachine;

#[derive(Default)]
pub(super) struct RecentDestinations {
    /// The highest number that had been used before the first of those rows.
    last_sequence_before: Option<u64>,
    /// One bit for each shard.
    bits: Vec<u8>,
}

impl RecentDestinations {
    /// Must be called before the row is numbered.
    pub fn add(&mut self, destination: ShardId, last_sequence: u64) {
        self.last_sequence_before.get_or_insert(last_sequence);
        let byte = usize::from(destination / 8);
        self.bits.resize(self.bits.len().max(byte + 1), 0);
        self.bits[byte] |= 1 << (destination % 8);
    }

    fn contains(&self, destination: ShardId) -> bool {
        self.bits.get(usize::from(destination / 8)).is_some_and(|byte| byte & 1 << (destination % 8) != 0)
    }
}

impl StateMachine {
    /// How far the entries that this copy has applied can have moved the destination's cursor.
    pub fn highest_possible_cursor(&self, destination: ShardId, topology: &Topology) -> u64 {
        let issued = self.outbox_backlog(destination).issued;
        // In the newer format, a probe may move a cursor too.
        let is_older_format = self.applied.format.max(topology.format()) < Format::SAFEGUARDS;
        let recent = &self.recent_destinations;
        match recent.last_sequence_before {
            Some(last) if is_older_format && !recent.contains(destination) => issued.min(last),
            _ => issued,
        }
    }
}
