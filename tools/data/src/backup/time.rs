//! Moments, as the commands take and show them.

use std::fmt;
use std::ops::RangeInclusive;
use std::str::FromStr;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use chrono::{DateTime, SecondsFormat};
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

/// Unix microseconds. Its text is RFC 3339.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Time(pub u64);

/// How long ago something was. It grows by the steady clock.
#[derive(Clone, Copy)]
pub struct Age(Duration, Instant);

/// A reading of a machine's monotonic clock, which all of its processes share until it restarts. It is stored.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Uptime {
    boot: u64,
    millis: u64,
}

impl Uptime {
    /// Returns `None` on a system that does not identify its boots.
    pub fn now() -> Option<Uptime> {
        let millis = Duration::try_from(clock_gettime(ClockId::Monotonic)).ok()?.as_millis() as u64;
        Some(Uptime { boot: xxh3_64(&std::fs::read("/proc/sys/kernel/random/boot_id").ok()?), millis })
    }

    pub fn millis_since(self, earlier: Uptime) -> Option<u64> {
        self.millis.checked_sub(earlier.millis).filter(|_| self.boot == earlier.boot)
    }
}

impl Age {
    pub fn new(at_present: Duration) -> Age {
        Age(at_present, Instant::now())
    }

    pub fn get(self) -> Duration {
        self.0 + self.1.elapsed()
    }
}

impl Default for Age {
    fn default() -> Age {
        Age::new(Duration::ZERO)
    }
}

/// Joins the ranges that overlap, and drops those that are empty.
pub fn merged(mut ranges: Vec<RangeInclusive<Time>>) -> Vec<RangeInclusive<Time>> {
    ranges.retain(|range| !range.is_empty());
    ranges.sort_by_key(|range| *range.start());
    ranges.dedup_by(|next, kept| {
        let overlaps = next.start() <= kept.end();
        if overlaps {
            *kept = *kept.start()..=*kept.end().max(next.end());
        }
        overlaps
    });
    ranges
}

impl Time {
    pub const END: Time = Time(u64::MAX);

    pub fn now() -> Time {
        SystemTime::now().into()
    }

    /// Is zero if `earlier` is later.
    pub fn since(self, earlier: Time) -> Duration {
        Duration::from_micros(self.0.saturating_sub(earlier.0))
    }

    pub fn plus_millis(self, millis: u64) -> Time {
        Time(self.0.saturating_add(millis.saturating_mul(1000)))
    }
}

impl From<SystemTime> for Time {
    fn from(time: SystemTime) -> Time {
        Time(time.duration_since(UNIX_EPOCH).unwrap_or_default().as_micros() as u64)
    }
}

impl FromStr for Time {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Time, &'static str> {
        let micros =
            DateTime::parse_from_rfc3339(text).ok().and_then(|it| it.timestamp_micros().try_into().ok());
        micros
            .map(Time)
            .ok_or("give a time after 1970 in RFC 3339, with its zone, such as 2027-01-08T14:30:00Z")
    }
}

impl fmt::Display for Time {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let time = i64::try_from(self.0).ok().and_then(DateTime::from_timestamp_micros);
        formatter.write_str(
            &time.unwrap_or(DateTime::<chrono::Utc>::MAX_UTC).to_rfc3339_opts(SecondsFormat::Micros, true),
        )
    }
}
