//! Measures replication lag: how long a write takes to reach a copy of its shard.
//!
//! The age of a copy's watermark is only an upper bound on that. Without writes, the watermark moves with the
//! heartbeats, so its age is several hundred milliseconds although the copy lacks nothing. The lag is therefore measured
//! on the changes that arrive. Only when the watermark is overdue, so that writes may be missing, is its age the lag.

use liana_model::change::Change;
use liana_model::{Millis, Now, Watermark};

/// A healthy shard's watermark is younger than this, since promise 4 allows a write one second to become visible.
const OVERDUE_AFTER: Millis = 1000;
/// A measurement counts for this long, so that it is in at least one report.
const VALID_FOR: Millis = 1000;

/// The lag of one copy of one shard.
#[derive(Clone, Copy, Debug, Default)]
pub struct LagMeter {
    /// The greatest age at which a change has lately arrived.
    delay: Millis,
    expires_at: Millis,
}

impl LagMeter {
    /// Notes the changes that have just brought the copy to `watermark`.
    #[inline]
    pub fn note_changes(&mut self, changes: &[Change], watermark: &Watermark, now: Now) {
        let Some(oldest) = changes.first() else { return };
        // A version is the time at which its write was proposed, unless a wrong clock has pushed it ahead.
        let delay = now.wall_us.saturating_sub(oldest.version.min(watermark.wall_us)) / 1000;
        if delay >= self.delay || now.steady >= self.expires_at {
            *self = LagMeter { delay, expires_at: now.steady + VALID_FOR };
        }
    }

    /// The copy's lag, give or take clock skew. It is zero if no write has arrived lately and none can be missing.
    pub fn lag(&self, watermark: &Watermark, now: Now) -> Millis {
        match watermark.staleness(now) {
            age @ OVERDUE_AFTER.. => age,
            age if now.steady < self.expires_at => age.min(self.delay),
            _ => 0,
        }
    }
}

#[cfg(test)]
mod tests {
    use liana_model::Key;
    use liana_model::change::Effect;

    use super::*;

    fn at(ms: Millis) -> Now {
        Now { steady: ms, wall_us: ms * 1000 }
    }

    fn confirmed_at(ms: Millis) -> Watermark {
        Watermark { version: 1, wall_us: ms * 1000, age: 0 }
    }

    fn written_at(ms: Millis) -> [Change; 1] {
        [Change { key: Key::object(1), version: ms * 1000, effect: Effect::State(Default::default()) }]
    }

    #[test]
    fn a_quiet_shard_has_no_lag_until_its_heartbeats_stop() {
        let meter = LagMeter::default();
        assert_eq!(meter.lag(&confirmed_at(5000), at(5600)), 0);
        assert_eq!(meter.lag(&confirmed_at(5000), at(8000)), 3000);
    }

    #[test]
    fn a_write_shows_how_long_it_took_to_arrive_and_is_then_forgotten() {
        let mut meter = LagMeter::default();
        meter.note_changes(&written_at(5000), &confirmed_at(5000), at(5120));
        assert_eq!(meter.lag(&confirmed_at(5000), at(5500)), 120);
        assert_eq!(meter.lag(&confirmed_at(6000), at(6500)), 0);
    }

    #[test]
    fn a_copy_that_has_caught_up_is_no_longer_said_to_be_far_behind() {
        let mut meter = LagMeter::default();
        meter.note_changes(&written_at(1000), &confirmed_at(9000), at(9100));
        assert_eq!(meter.lag(&confirmed_at(9000), at(9100)), 100);
    }
}
