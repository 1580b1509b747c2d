//! In formats 10 to 12, makes the numbers in the [outbox](super::outbox) depend on the log's commands alone, and not on their outcomes.
//!
//! A command that is refused, or finds nothing to do, puts an empty inverse write in the place of each row that it would
//! have made. Nobody waits for those, so they go with the next delivery or heartbeat.
//!
//! Format 10's first release needed that, since it decided a damaged copy's log again. No recovery does so now.

use std::collections::BTreeSet;

use liana_engine::Result;
use liana_model::ShardId;
use liana_model::command::{InverseWrite, Operation, OutboxPayload};
use liana_model::format::Format;
use liana_model::pipeline::Handling;
use smallvec::SmallVec;

use super::applier::Applier;
use super::entry::CommandResult;

/// The destination of each of a write's rows. Their order matters, since all backlogs begin from one counter.
pub(super) type Destinations = SmallVec<[ShardId; 4]>;

impl Applier<'_> {
    /// The rows that the write puts in the outbox if it is made, or is a retry.
    pub fn destinations_of(&self, operation: &Operation, handling: Handling) -> Destinations {
        let own = self.prefix.shard;
        let inverse_from_here =
            |(shard, inverse): (ShardId, Option<ShardId>)| inverse.filter(|_| shard == own);
        match (handling, operation) {
            _ if !self.pads_outbox() => Destinations::new(),
            (Handling::Relayed { to, .. }, _) => [to].into_iter().collect(),
            (_, Operation::Block(block)) => {
                let shards = block.0.iter().map(|write| write.shards(self.topology));
                let parts: BTreeSet<_> = shards.clone().map(|it| it.0).filter(|&it| it != own).collect();
                shards.filter_map(inverse_from_here).chain(parts).collect()
            }
            (_, Operation::Link { .. } | Operation::Fenced { .. } | Operation::Watched { .. }) => {
                self.topology.shards_for(operation).and_then(inverse_from_here).into_iter().collect()
            }
            _ => Destinations::new(),
        }
    }

    /// Executes a write that has these destinations. A final result waits for no row, so it has made none.
    pub fn with_padding(
        &mut self,
        destinations: Destinations,
        write: impl FnOnce(&mut Self) -> Result<CommandResult>,
    ) -> Result<CommandResult> {
        let result = write(self)?;
        if matches!(result, CommandResult::Final(_)) {
            destinations.into_iter().for_each(|to| self.pad_outbox(to));
        }
        Ok(result)
    }

    /// Takes a number for the shard `to`, with a row that changes nothing.
    pub fn pad_outbox(&mut self, to: ShardId) {
        // Only a faulty peer names a destination that fails these checks.
        let own = self.prefix.shard;
        if self.pads_outbox() && to != own && self.holds_ids(own) && self.holds_ids(to) {
            self.push_to_outbox(to, OutboxPayload::Inverse(InverseWrite::default()));
        }
    }

    fn pads_outbox(&self) -> bool {
        (Format::SAFEGUARDS..Format::EXACT).contains(&self.applied.format)
    }
}
