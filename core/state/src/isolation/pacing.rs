//! Bounds the work that steps of a few bytes set off in one entry, from format 14 on.
//!
//! A primary limits an entry by its commands. But a commit makes a whole block, and a release frees every write that has waited. So
//! the deliveries of an entry stop at the first such step after a fixed amount of work, and their sources send the rest again. The
//! queue gets the same amount, and the primary logs a further entry for the waiters that are left.

use liana_model::format::Format;
use liana_model::isolation::Step;
use liana_model::limit::Limit;

use crate::StateMachine;
use crate::applier::Applier;

/// In bytes that are written, or read and parsed. One block can go beyond it, since it must take one step.
const MAX_WORK: Limit = Limit::new("an entry's work on blocks", 16 << 20, 1024);

impl Applier<'_> {
    /// Counts what `task` takes towards the limit.
    pub fn metered<T>(&mut self, task: impl FnOnce(&mut Self) -> T) -> T {
        let before = self.rows.written() + *self.cost;
        let result = task(self);
        self.isolation.work += (self.rows.written() + *self.cost).saturating_sub(before);
        result
    }

    pub(super) fn has_worked_enough(&self) -> bool {
        self.applied.format >= Format::BOUNDED && MAX_WORK.is_passed_by(self.isolation.work)
    }

    /// Whether a delivery must stop before this step, which may commit a block.
    pub fn must_put_off(&self, step: &Step) -> bool {
        self.has_worked_enough()
            && matches!(
                step,
                Step::Vote { .. } | Step::InverseVote { .. } | Step::Judgment(..) | Step::Commit { .. }
            )
    }

    /// Leaves the rest of the queue to the next entry, which looks at every waiter. So a restart in between changes nothing.
    pub(super) fn put_off_queue(&mut self) {
        self.isolation.locks.drop_candidates();
        self.isolation.put_off.insert((), ());
    }

    pub(super) fn take_up_queue(&mut self) {
        if self.isolation.put_off.remove(()).is_some() {
            self.isolation.locks.reconsider_all();
            self.isolation.note_outbox_trimmed();
        }
    }
}

impl StateMachine {
    /// Whether some waiters need nothing but another entry.
    pub fn has_put_off_work(&self) -> bool {
        !self.isolation.put_off.is_empty()
    }
}
