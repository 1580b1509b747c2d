//! The priority below which commands are refused. A proportional-integral controller moves it until waits are short.

use liana_model::{Millis, Now};
use liana_protocol::resp::{PRIORITIES, Priority};

/// A wait that is this much too long would raise the bar all the way at once. It also creeps, by as much in this
/// many milliseconds, so that it comes to rest where the wait is short. The excess counts for that only up to a
/// limit, or an old backlog would leave the bar far too high.
const FULL_EXCESS: f32 = 100.0;
const INTEGRAL_TIME: f32 = 200.0;
const MAX_INTEGRATED_EXCESS: f32 = 30.0;
/// Shedding ends when the bar has rested this low for this long.
const OFF_LEVEL: f32 = 0.02;
pub const QUIET_PERIOD: Millis = 500;

/// Shedding starts once waits have been `long` for as long as `sustained`, with no dip longer than `dip`. It then keeps
/// them `short`.
pub struct SheddingPolicy {
    pub start_wait: Millis,
    pub start_after: Millis,
    pub max_dip: Millis,
    pub target_wait: Millis,
}

#[derive(Default)]
pub struct PriorityThreshold {
    /// The longest wait since the last step.
    wait: Millis,
    /// When waits were first and last seen to be long.
    start_wait: Option<(Millis, Millis)>,
    pub is_on: bool,
    /// As shares of all priorities: where it is, and where it would be if waits were just short.
    level: f32,
    integral: f32,
    raised_at: Millis,
}

impl PriorityThreshold {
    pub fn note(&mut self, wait: Millis) {
        self.wait = self.wait.max(wait);
    }

    #[inline]
    pub fn is_above(&self, priority: Priority) -> bool {
        self.is_on && f32::from(priority) + 0.5 < self.level * f32::from(PRIORITIES)
    }

    pub fn step(&mut self, policy: &SheddingPolicy, elapsed: Millis, now: Now) {
        let wait = std::mem::take(&mut self.wait);
        if wait >= policy.start_wait {
            let unbroken = self.start_wait.filter(|&(_, last)| now.since(last) < policy.max_dip + wait);
            let since = unbroken.map_or(now.steady, |(first, _)| first);
            self.start_wait = Some((since, now.steady));
            self.is_on |= now.since(since) >= policy.start_after;
        }
        if self.is_on {
            self.adjust(wait as f32 - policy.target_wait as f32, elapsed);
        }
        if !self.is_on || self.integral > OFF_LEVEL || self.level == 1.0 {
            self.raised_at = now.steady;
        } else if now.since(self.raised_at) > QUIET_PERIOD {
            *self = PriorityThreshold::default();
        }
    }

    fn adjust(&mut self, excess: f32, elapsed: Millis) {
        let increment = excess.min(MAX_INTEGRATED_EXCESS) / FULL_EXCESS * elapsed as f32 / INTEGRAL_TIME;
        // While the excess alone keeps everything out, nothing is learnt about where the bar should rest.
        if self.level < 1.0 || increment < 0.0 {
            self.integral = (self.integral + increment).clamp(0.0, 1.0);
        }
        self.level = (self.integral + excess / FULL_EXCESS).clamp(0.0, 1.0);
    }
}
