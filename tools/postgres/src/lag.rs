//! Measures how far Liana is behind PostgreSQL.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use bytesize::ByteSize;
use indicatif::HumanCount;

use crate::changes::Lsn;

pub const REPORT_INTERVAL: Duration = Duration::from_secs(5);
/// Beyond this, new samples are dropped. The lag is then many minutes, and is underestimated later.
const MAX_SAMPLES: usize = 10_000;

/// Times how long the saved position takes to reach samples of the end of PostgreSQL's log. Unlike commit times, this
/// needs no clock but the local one, and also works while nothing is written.
pub struct LagMeter {
    /// The samples that Liana has not reached yet, oldest first.
    samples: VecDeque<(Lsn, Instant)>,
    saved: Lsn,
    reported_at: Instant,
    /// The longest wait of a sample, and the number of changes saved, since the last report.
    worst_lag: Duration,
    changes: u64,
}

impl LagMeter {
    pub fn new(saved: Lsn, now: Instant) -> LagMeter {
        LagMeter { samples: VecDeque::new(), saved, reported_at: now, worst_lag: Duration::ZERO, changes: 0 }
    }

    pub fn note_end_of_log(&mut self, lsn: Lsn, now: Instant) {
        let newest = self.samples.back().map_or(self.saved, |sample| sample.0);
        if lsn > newest && self.samples.len() < MAX_SAMPLES {
            self.samples.push_back((lsn, now));
        }
    }

    pub fn note_saved(&mut self, lsn: Lsn, changes: u64, now: Instant) {
        self.note_waiting(now);
        self.samples.retain(|sample| sample.0 > lsn);
        self.saved = lsn;
        self.changes += changes;
    }

    /// Returns a line for the operator, once in each interval.
    pub fn report(&mut self, now: Instant) -> Option<String> {
        let elapsed = now - self.reported_at;
        if elapsed < REPORT_INTERVAL {
            return None;
        }
        self.note_waiting(now);
        self.reported_at = now;
        let lag = std::mem::take(&mut self.worst_lag).as_secs_f64();
        let rate = std::mem::take(&mut self.changes) as f64 / elapsed.as_secs_f64();
        let behind = ByteSize(self.samples.back().map_or(0, |sample| sample.0 - self.saved));
        Some(format!(
            "Lag: up to {lag:.2} s, now {behind} of log; {} changes a second",
            HumanCount(rate as u64)
        ))
    }

    fn note_waiting(&mut self, now: Instant) {
        if let Some(&(_, sampled_at)) = self.samples.front() {
            self.worst_lag = self.worst_lag.max(now - sampled_at);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_lag_grows_while_nothing_is_saved_and_is_zero_when_nothing_is_written() {
        let start = Instant::now();
        let after = |seconds| start + Duration::from_secs(seconds);
        let mut meter = LagMeter::new(100, start);
        meter.note_end_of_log(300, after(1));
        assert_eq!(meter.report(after(4)), None);
        assert_eq!(
            meter.report(after(5)).unwrap(),
            "Lag: up to 4.00 s, now 200 B of log; 0 changes a second"
        );
        meter.note_saved(300, 50, after(7));
        assert_eq!(
            meter.report(after(10)).unwrap(),
            "Lag: up to 6.00 s, now 0 B of log; 10 changes a second"
        );
        meter.note_end_of_log(300, after(11));
        assert_eq!(meter.report(after(15)).unwrap(), "Lag: up to 0.00 s, now 0 B of log; 0 changes a second");
    }
}
