//! How long leaders have lately taken to answer misses, beyond the round trip.
//!
//! It is taken from the answers, not from the misses that still wait, so a leader that has died is no reason
//! to refuse what the others could serve.

use liana_model::{Millis, Now};

#[derive(Clone, Copy, Default)]
pub struct MissWait {
    mean: f32,
    noted_at: Millis,
}

impl MissWait {
    /// So few misses are no queue, however slow the disk is that they wait for.
    const FEW: usize = 64;
    /// The same for an answer from another region, since a busy follower has that many on the wire. With fewer, a slow one
    /// is more likely the WAN's doing, which refusing hits would not fix.
    const FEW_REMOTE: usize = 4096;
    pub(super) const VALID_FOR: Millis = 100;

    pub fn note(&mut self, wait: Millis, is_local: bool, still_waiting: usize, now: Now) {
        let few = if is_local { MissWait::FEW } else { MissWait::FEW_REMOTE };
        let wait = if still_waiting < few { 0.0 } else { wait as f32 };
        // Shedding stops the misses that would wear an old mean down, so one that has lapsed must not come back.
        let mean = self.current(now);
        *self = MissWait { mean: mean + (wait - mean) / 32.0, noted_at: now.steady };
    }

    /// Returns `None` if no miss has been answered lately.
    pub fn get(self, now: Now) -> Option<Millis> {
        (now.since(self.noted_at) < MissWait::VALID_FOR).then_some(self.mean as Millis)
    }

    fn current(self, now: Now) -> f32 {
        if now.since(self.noted_at) < MissWait::VALID_FOR { self.mean } else { 0.0 }
    }
}
