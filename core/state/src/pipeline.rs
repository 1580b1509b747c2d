//! Keeps the writes of a run in order, and relays writes. [`liana_model::pipeline`] has the design.

use liana_engine::Result;
use liana_model::block::MAX_MERGED_BYTES;
use liana_model::command::{Operation, OutboxPayload, Outcome, Refusal, Write};
use liana_model::once::strong_digest;
use liana_model::pipeline::{Handling, Pipelining, Run};

use super::applier::Applier;
use super::entry::{CommandResult, PendingBlock};

impl Applier<'_> {
    /// Executes the write, unless an earlier write of its run has been turned away.
    pub fn write_in_turn(
        &mut self,
        write: Write,
        Pipelining { run, handling }: Pipelining,
    ) -> Result<CommandResult> {
        if self.is_broken(run)? {
            return Ok(Outcome::Refused(Refusal::OutOfTurn).into());
        }
        if !handling.fits(&write.operation, self.prefix.shard, self.topology) {
            return Ok(Outcome::Invalid("the write was sent to the wrong shard".into()).into());
        }
        let result = match handling {
            // Only this log can turn a write away together with the rest of its run.
            _ if write.lacks_key_hash(self.applied.format) => Outcome::Refused(Refusal::Overloaded).into(),
            Handling::Own => self.write(write)?,
            Handling::Delegated => self.write_passed_on(write)?,
            Handling::InLine | Handling::Relayed { .. } if self.has_expired(&write) => {
                Outcome::Refused(Refusal::Expired).into()
            }
            Handling::InLine => self.open_in_line(write)?,
            Handling::Relayed { to, expires } => {
                let payload = OutboxPayload::Relayed(Box::new(Write { expires, ..write }));
                let parts = vec![(to, self.push_to_outbox(to, payload))];
                CommandResult::AwaitsBlock(PendingBlock { parts, ..PendingBlock::default() })
            }
        };
        if let CommandResult::Final(Outcome::Refused(_) | Outcome::Placed(_) | Outcome::Delegated(_)) = result
        {
            self.save_once_key(Some(run.digest()), 0, 0);
        }
        Ok(result)
    }

    /// Executes a write from another shard's outbox, and describes it as a block's part.
    pub fn apply_relayed(&mut self, write: Write) -> Result<PendingBlock> {
        // The parts behind the write cannot be turned away with it, so what the entry has cost must not stop it. Only merges
        // could rewrite without bound, and they get the allowance of a block's.
        let is_limited = *self.cost > MAX_MERGED_BYTES && write.operation.access().cost().merges > 0;
        let cost_before = if is_limited { 0 } else { std::mem::take(self.cost) };
        let result = if write.operation.can_be_relayed() {
            let destinations = self.destinations_of(&write.operation, Handling::Own);
            self.with_padding(destinations, |applier| applier.write_passed_on(write))?
        } else {
            // Only a faulty peer sends such a write.
            Outcome::Unknown.into()
        };
        *self.cost += cost_before;
        Ok(match result {
            CommandResult::AwaitsBlock(pending) => pending,
            single => PendingBlock { writes: vec![(0, single)], ..PendingBlock::default() },
        })
    }

    /// A block that has been relayed here has also been delegated here.
    fn write_passed_on(&mut self, write: Write) -> Result<CommandResult> {
        if self.has_expired(&write) {
            return Ok(Outcome::Refused(Refusal::Expired).into());
        }
        let key = write.once.filter(|_| matches!(write.operation, Operation::Block(_)));
        let key = key.map(|once| strong_digest(once, &write.operation));
        match write.operation {
            Operation::Block(block) => self.decide_delegated_block(block, key),
            _ => self.write(write),
        }
    }

    fn is_broken(&self, run: Run) -> Result<bool> {
        fail::fail_point!("run-goes-on-after-refusal", |_| Ok(false));
        Ok(!run.is_first && self.find_once_key(run.digest())?.is_some())
    }

    fn has_expired(&self, write: &Write) -> bool {
        self.applied.watermark.age > write.expires
    }
}
