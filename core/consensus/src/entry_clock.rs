//! Lets a successor count the time since its predecessor's last entry towards the shard's age, by which objects expire.
//!
//! The entry was proposed before it arrived here, so this clock can only count too little.

use liana_model::{Millis, Now};

/// When the log last changed, by this node's steady clock.
#[derive(Clone, Copy, Default)]
pub enum EntryClock {
    #[default]
    Unknown,
    /// In the iteration with this time. That was read first, and the process may have been paused before the entry came.
    ChangedAfter(Millis),
    ChangedBefore(Millis),
}

impl EntryClock {
    pub fn advance(&mut self, now: Now) {
        if matches!(*self, EntryClock::ChangedAfter(time) if time < now.steady) {
            *self = EntryClock::ChangedBefore(now.steady);
        }
    }

    pub fn elapsed(self, now: Now) -> Millis {
        if let EntryClock::ChangedBefore(time) = self { now.since(time) } else { 0 }
    }
}
