//! Pauses the writes that take effect on several shards at different moments, which are blocks and purges. All other writes
//! go on, and followers send the refused ones again. A pause ends by itself, in case its operator's tool dies.

use liana_model::Millis;
use liana_model::command::{AdminCommand, InverseWrite, Outcome, Receipt};
use serde::{Deserialize, Serialize};

use super::applier::Applier;
use super::entry::{CommandResult, PendingBlock};

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct Pause {
    /// The shard's age at which the pause ends.
    pub until: Millis,
    pub multi_shard_writes: u64,
}

impl Applier<'_> {
    /// Executes [`AdminCommand::Pause`].
    pub fn pause(&mut self, duration: Millis) -> CommandResult {
        if duration > AdminCommand::MAX_PAUSE {
            return Outcome::Invalid("a pause lasts 30,000 ms at most".into()).into();
        }
        self.applied.pause.until = self.applied.watermark.age.saturating_add(duration);
        let receipt =
            self.receipt(self.applied.pause.multi_shard_writes, self.purges.unfinished.len() as u64);
        if duration == 0 {
            return receipt.into();
        }
        self.after_outbox_has_drained(receipt)
    }

    /// Holds the receipt back until every other shard has applied what the outbox now has for it.
    pub fn after_outbox_has_drained(&mut self, receipt: Receipt) -> CommandResult {
        // An empty inverse write is confirmed only after all that lies before it in the outbox.
        let destinations: Vec<_> = self.backlogs.keys().copied().collect();
        let drains =
            destinations.into_iter().map(|to| (0, self.add_to_outbox(to, InverseWrite::default(), receipt)));
        let pending =
            PendingBlock { writes: drains.collect(), parts: Vec::new(), reply: Some(Outcome::Done(receipt)) };
        if pending.writes.is_empty() { receipt.into() } else { CommandResult::AwaitsBlock(pending) }
    }

    /// Returns false if a write that concerns several shards must be refused. Otherwise counts it.
    pub fn admit_multi_shard_write(&mut self) -> bool {
        let is_admitted =
            self.applied.watermark.age >= self.applied.pause.until && !self.load.status.phase.is_closed();
        self.applied.pause.multi_shard_writes += u64::from(is_admitted);
        is_admitted
    }
}
