//! The priority below which commands are refused. A proportional-integral controller moves it until waits are short.

use liana_model::{Millis, Now};
use liana_protocol::resp::{PRIORITIES, Priority};

/// A wait that is this much too long would raise the bar all the way at once. It also creeps, by as much in this
/// many milliseconds, so that it comes to rest where the wait is short. The excess counts for that only up to a
/// limit, or an old backlog would leave the bar far too high.
const FULL_EXCESS: f32 = 100.0;
const CREEP: f32 = 200.0;
const MAX_CREEPING_EXCESS: f32 = 30.0;
/// Shedding ends when the bar has rested this low for this long.
const DOWN: f32 = 0.02;
pub const CALM: Millis = 500;

/// Shedding starts once waits have been `long` for as long as `sustained`, with no dip longer than `dip`. It then keeps
/// them `short`.
pub struct Patience {
    pub long: Millis,
    pub sustained: Millis,
    pub dip: Millis,
    pub short: Millis,
}

#[derive(Default)]
pub struct Bar {
    /// The longest wait since the last step.
    wait: Millis,
    /// When waits were first and last seen to be long.
    long: Option<(Millis, Millis)>,
    pub is_on: bool,
    /// As shares of all priorities: where it is, and where it would be if waits were just short.
    height: f32,
    resting: f32,
    raised_at: Millis,
}

impl Bar {
    pub fn note(&mut self, wait: Millis) {
        self.wait = self.wait.max(wait);
    }

    #[inline]
    pub fn is_above(&self, priority: Priority) -> bool {
        self.is_on && f32::from(priority) + 0.5 < self.height * f32::from(PRIORITIES)
    }

    pub fn step(&mut self, patience: &Patience, elapsed: Millis, now: Now) {
        let wait = std::mem::take(&mut self.wait);
        if wait >= patience.long {
            let unbroken = self.long.filter(|&(_, last)| now.since(last) < patience.dip + wait);
            let since = unbroken.map_or(now.steady, |(first, _)| first);
            self.long = Some((since, now.steady));
            self.is_on |= now.since(since) >= patience.sustained;
        }
        if self.is_on {
            self.follow(wait as f32 - patience.short as f32, elapsed);
        }
        if !self.is_on || self.resting > DOWN || self.height == 1.0 {
            self.raised_at = now.steady;
        } else if now.since(self.raised_at) > CALM {
            *self = Bar::default();
        }
    }

    fn follow(&mut self, excess: f32, elapsed: Millis) {
        let creep = excess.min(MAX_CREEPING_EXCESS) / FULL_EXCESS * elapsed as f32 / CREEP;
        // While the excess alone keeps everything out, nothing is learnt about where the bar should rest.
        if self.height < 1.0 || creep < 0.0 {
            self.resting = (self.resting + creep).clamp(0.0, 1.0);
        }
        self.height = (self.resting + excess / FULL_EXCESS).clamp(0.0, 1.0);
    }
}
