//! The priority below which commands are refused. A proportional-integral controller moves it until waits are
//! short.

use liana_model::{Millis, Now};
use liana_protocol::resp::{PRIORITIES, Priority};

/// The proportional term: a wait that exceeds the target by this many milliseconds raises the threshold all
/// the way.
const FULL_EXCESS: f32 = 100.0;
/// In this many milliseconds, the integral term grows by as much as the proportional term.
const INTEGRAL_TIME: f32 = 200.0;
/// Only this much of the excess is integrated, or an old backlog would leave the threshold far too high.
const MAX_INTEGRATED_EXCESS: f32 = 30.0;
/// And at least this much, of either sign. A wait that is near the target, and is not due to a queue, would hold the threshold for ever.
const MIN_INTEGRATED_EXCESS: f32 = 10.0;
/// A [coarse](SheddingPolicy::is_coarse) threshold remembers a wait of up to this long, and forgets this part of a millisecond in each.
const MAX_PEAK: f32 = 120.0;
const PEAK_FALL: f32 = 0.25;
/// Shedding ends when the integral term has stayed this low for [`QUIET_PERIOD`].
const OFF_LEVEL: f32 = 0.02;
/// How long there must be no sign of overload before an overload counts as over.
pub const QUIET_PERIOD: Millis = 500;

/// Shedding starts once waits have been at least `start_wait` for as long as `start_after`, with no dip that
/// lasts longer than `max_dip`. The controller then keeps waits at `target_wait`.
pub struct SheddingPolicy {
    pub start_wait: Millis,
    pub start_after: Millis,
    pub max_dip: Millis,
    pub target_wait: Millis,
    /// The threshold refuses whole connections, of which one alone may be too much. Waits then swing between none and very long, and
    /// a threshold that followed them down would let every connection in at once. So it rises quickly, and falls slowly.
    pub is_coarse: bool,
}

/// One controller. It refuses nothing until it has been switched on by sustained long waits.
#[derive(Default)]
pub struct PriorityThreshold {
    /// The longest wait since the last step.
    wait: Millis,
    /// When waits were first and last seen to be long.
    long_waits: Option<(Millis, Millis)>,
    pub is_on: bool,
    /// The fraction of all priorities that is being refused.
    level: f32,
    /// The integral term, which is what `level` would be if waits were exactly on target.
    integral: f32,
    raised_at: Millis,
    /// What is remembered of the last long wait.
    peak: f32,
}

impl PriorityThreshold {
    pub fn note(&mut self, wait: Millis) {
        self.wait = self.wait.max(wait);
    }

    /// Whether a command with this priority is refused.
    #[inline]
    pub fn is_above(&self, priority: Priority) -> bool {
        self.is_on && f32::from(priority) + 0.5 < self.level * f32::from(PRIORITIES)
    }

    /// Adjusts the threshold for the longest wait since the last step, which was `elapsed` ago.
    ///
    /// Unless the bottleneck `is_full`, a long wait neither starts the shedding nor prolongs it. The proportional term still follows
    /// it, since a bottleneck that has been relieved too far fills again at once.
    pub fn step(&mut self, policy: &SheddingPolicy, is_full: bool, elapsed: Millis, now: Now) {
        let wait = std::mem::take(&mut self.wait);
        if is_full && wait >= policy.start_wait {
            let unbroken = self.long_waits.filter(|&(_, last)| now.since(last) < policy.max_dip + wait);
            let since = unbroken.map_or(now.steady, |(first, _)| first);
            self.long_waits = Some((since, now.steady));
            self.is_on |= now.since(since) >= policy.start_after;
        }
        if self.is_on {
            let wait = if policy.is_coarse { self.with_peak(wait, elapsed) } else { wait };
            let excess = |wait| wait as f32 - policy.target_wait as f32;
            self.integrate(policy, excess(if is_full { wait } else { 0 }), elapsed);
            self.level = (self.integral + excess(wait) / FULL_EXCESS).clamp(0.0, 1.0);
        }
        if !self.is_on || self.integral > OFF_LEVEL || (is_full && self.level == 1.0) {
            self.raised_at = now.steady;
        } else if now.since(self.raised_at) > QUIET_PERIOD {
            *self = PriorityThreshold::default();
        }
    }

    fn with_peak(&mut self, wait: Millis, elapsed: Millis) -> Millis {
        self.peak = (self.peak - elapsed as f32 * PEAK_FALL).max(MAX_PEAK.min(wait as f32));
        wait.max(self.peak as Millis)
    }

    fn integrate(&mut self, policy: &SheddingPolicy, excess: f32, elapsed: Millis) {
        let size = excess.abs().clamp(MIN_INTEGRATED_EXCESS, MAX_INTEGRATED_EXCESS);
        let increment =
            if excess > 0.0 { size } else { -size } / FULL_EXCESS * elapsed as f32 / INTEGRAL_TIME;
        // Anti-windup: while everything is being refused, a long wait says nothing about the right level. A coarse
        // threshold would then hardly ever rise, since each of its swings ends so.
        if policy.is_coarse || self.level < 1.0 || increment < 0.0 {
            self.integral = (self.integral + increment).clamp(0.0, 1.0);
        }
    }
}
