//! How long leaders have lately taken to answer misses, beyond the round trip.
//!
//! The mean is taken over the answers, not over the misses that are still waiting. So a leader that has died
//! is no reason to refuse what the other leaders could serve.

use liana_model::{Millis, Now};

/// Each answer moves the mean by this fraction of the difference.
const SMOOTHING: f32 = 32.0;

/// An exponentially weighted mean, which expires when answers stop.
#[derive(Clone, Copy, Default)]
pub struct MissWait {
    mean: f32,
    noted_at: Millis,
}

impl MissWait {
    /// With fewer misses waiting than this, a slow answer is due to a slow disk and not to a queue, so it
    /// counts as zero.
    const FEW: usize = 64;
    /// The same limit for an answer from another region. A busy follower has that many misses in transit, and
    /// with fewer, a slow answer is more likely due to the WAN, which shedding would not fix.
    const FEW_REMOTE: usize = 4096;
    pub(super) const VALID_FOR: Millis = 100;

    pub fn note(&mut self, wait: Millis, is_local: bool, still_waiting: usize, now: Now) {
        let few = if is_local { MissWait::FEW } else { MissWait::FEW_REMOTE };
        let wait = if still_waiting < few { 0.0 } else { wait as f32 };
        // Shedding stops the misses that would bring an old mean down, so a mean that has expired must not be
        // used again.
        let mean = self.current(now);
        *self = MissWait { mean: mean + (wait - mean) / SMOOTHING, noted_at: now.steady };
    }

    /// Returns `None` if no miss has been answered lately.
    pub fn get(self, now: Now) -> Option<Millis> {
        if now.since(self.noted_at) < MissWait::VALID_FOR { Some(self.mean as Millis) } else { None }
    }

    fn current(self, now: Now) -> f32 {
        if now.since(self.noted_at) < MissWait::VALID_FOR { self.mean } else { 0.0 }
    }
}
