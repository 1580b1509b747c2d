//! Estimates how long a write will take, once it has waited for its turn.
//!
//! Such a write must not be refused if it could finish, and should not be sent if it would end in `UNKNOWN`. The cluster
//! config gives its round trips. What disks and load add to them shows in the turns that have just ended, but counts only if
//! it has recurred. One slow turn, as in a handover, says nothing of the next.

use liana_model::Millis;

use crate::job::cautious_time_needed;
use crate::timeouts::COMMIT_SLACK;

#[derive(Clone, Copy, Default)]
pub(super) struct Pace {
    /// By how much each of the last turns took longer than its round trips. Turns usually alternate two kinds of write.
    overruns: [Millis; 4],
    last_ended_at: Millis,
}

impl Pace {
    /// Writes that were overdue together have probably had the same cause, so only the first counts.
    pub fn note_turn(&mut self, due_at: Millis, now: Millis) {
        if due_at >= self.last_ended_at {
            self.overruns.rotate_right(1);
            (self.overruns[0], self.last_ended_at) = (now.saturating_sub(due_at), now);
        }
    }

    pub fn time_needed(&self, round_trips: Millis) -> Millis {
        let mut overruns = self.overruns;
        overruns.sort_unstable();
        let [.., overrun, _] = overruns;
        (round_trips + overrun + overrun / 2 + COMMIT_SLACK).min(cautious_time_needed(round_trips))
    }
}
