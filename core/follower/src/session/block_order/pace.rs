//! Estimates how long a write will take, once it has waited for its turn.
//!
//! Such a write must not be refused if it could finish, and must not be sent if it would end in `UNKNOWN`. The cluster
//! config gives its round trips. What disks and load add to them shows in the turns that have just ended.

use liana_model::Millis;

use crate::job::cautious_time_needed;
use crate::timeouts::COMMIT_SLACK;

#[derive(Clone, Copy, Default)]
pub(super) struct Pace {
    /// By how much each of the last turns took longer than its round trips. A chain usually alternates two kinds of write.
    overruns: [Millis; 2],
}

impl Pace {
    pub fn note_turn(&mut self, overrun: Millis) {
        self.overruns = [overrun, self.overruns[0]];
    }

    /// One slow turn, as in a failover, does not make a write need more than it would with no measurement.
    pub fn time_needed(&self, round_trips: Millis) -> Millis {
        let overrun = self.overruns[0].max(self.overruns[1]);
        (round_trips + overrun + overrun / 2 + COMMIT_SLACK).min(cautious_time_needed(round_trips))
    }
}
