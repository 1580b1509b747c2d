//! Refuses the late writes of a tool that has since moved on, by a *fencing token*.
//!
//! Nothing bounds how long a network delays a write, and a `ONCE` key stops only a repeat of the same command, and only
//! for minutes. So `liana follow` numbers its batches, and each shard remembers the highest number that it has seen.

use liana_engine::Result;
use liana_model::Version;
use liana_model::command::{Fence, Outcome};

use super::applier::Applier;
use super::entry::CommandResult;

impl Applier<'_> {
    /// Executes [`AdminCommand::RaiseFence`](liana_model::command::AdminCommand::RaiseFence).
    pub fn raise_fence(&mut self, Fence { name, number }: Fence) -> Result<CommandResult> {
        let row = self.prefix.fence(name);
        if number == 0 {
            self.rows.delete(row);
            return Ok(self.receipt(0, 0).into());
        }
        let highest = self.rows.load(row.clone())?.unwrap_or(0).max(number);
        self.rows.save(row, &highest);
        Ok(self.after_outbox_has_drained(self.receipt(highest, self.applied.watermark.version)))
    }

    /// Returns the refusal, if a write with this fence is too late. Only an admin can set a fence up, so that other
    /// clients cannot fill the disk with them.
    pub fn pass_fence(&mut self, Fence { name, number }: Fence) -> Result<Option<Outcome>> {
        let row = self.prefix.fence(name);
        let Some(highest) = self.rows.load::<Version>(row.clone())? else { return Ok(None) };
        if number < highest {
            return Ok(Some(Outcome::Invalid(format!("{} {name} is at {highest}", Fence::REFUSAL))));
        }
        let raised = number.min(self.applied.watermark.version.saturating_add(Fence::MAX_LEAD));
        if raised > highest {
            self.rows.save(row, &raised);
        }
        Ok(None)
    }
}
