//! Which rows of a shard's [outbox](super::outbox) each destination has yet to confirm.

use std::collections::BTreeMap;

use liana_engine::{CopyPrefix, Read, Result, Space, keys};
use liana_model::ShardId;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// The rows that a source's outbox holds for one destination. They have the numbers `settled + 1..=issued`.
#[derive(Clone, Copy, Debug)]
pub struct OutboxBacklog {
    /// The inverse writes up to this number have been applied at the destination, and trimmed from the outbox.
    pub settled: u64,
    /// The number of the newest inverse write.
    pub issued: u64,
}

impl OutboxBacklog {
    pub(super) fn empty_at(sequence: u64) -> OutboxBacklog {
        OutboxBacklog { settled: sequence, issued: sequence }
    }

    /// How many inverse writes the outbox holds for the destination.
    pub fn count(&self) -> u64 {
        self.issued - self.settled
    }

    /// What the backlog adds to the [`checksum`].
    pub(super) fn hash_of_end(&self, to: ShardId) -> u64 {
        if self.count() == 0 { 0 } else { xxh3_64_with_seed(&self.issued.to_le_bytes(), to.into()) }
    }
}

/// Finds the backlogs by scanning the outbox, which is normally almost empty.
pub fn read_backlogs(engine: &dyn Read, prefix: CopyPrefix) -> Result<BTreeMap<ShardId, OutboxBacklog>> {
    let range = prefix.outbox();
    let mut backlogs = BTreeMap::new();
    engine.scan(Space::Graph, keys::borrow(&range), &mut |key, _| {
        let (to, sequence) = keys::parse_outbox_key(key);
        backlogs.entry(to).or_insert(OutboxBacklog::empty_at(sequence.saturating_sub(1))).issued = sequence;
        true
    })?;
    Ok(backlogs)
}

/// A checksum of where the backlogs end, which is all that the next rows' numbers depend on. It is 0 for an empty outbox.
pub fn checksum(backlogs: &BTreeMap<ShardId, OutboxBacklog>) -> u64 {
    backlogs.iter().map(|(&to, backlog)| backlog.hash_of_end(to)).fold(0, u64::wrapping_add)
}
