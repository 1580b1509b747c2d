//! When renders are due.

use std::fmt;
use std::time::Duration;

use rand::Rng;
use rand::rngs::SmallRng;
use rand_distr::Exp1;

#[derive(Clone, Copy, Debug)]
pub enum Pace {
    /// An open loop: Poisson arrivals at this many renders a second, whatever the server does.
    Open(f64),
    /// An open loop at the rate `first` until the time `until`, and at the rate `then` afterwards.
    Changing { first: f64, until: Duration, then: f64 },
    /// A closed loop with this many renders in flight. It is used only to warm the caches.
    Closed(usize),
}

impl Pace {
    pub(super) fn times(self, share: f64) -> Pace {
        match self {
            Pace::Open(rate) => Pace::Open(rate * share),
            Pace::Changing { first, until, then } => {
                Pace::Changing { first: first * share, until, then: then * share }
            }
            closed @ Pace::Closed(_) => closed,
        }
    }
}

impl fmt::Display for Pace {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Pace::Open(rate) => write!(out, "{rate:.0} renders/s"),
            Pace::Changing { first, then, .. } => write!(out, "{first:.0} and then {then:.0} renders/s"),
            Pace::Closed(_) => write!(out, "warming up"),
        }
    }
}

pub struct Schedule {
    pace: Pace,
    next_seconds: f64,
    pub end: Duration,
}

impl Schedule {
    pub fn new(pace: Pace, end: Duration) -> Schedule {
        Schedule { pace, next_seconds: 0.0, end }
    }

    /// How long a thread may wait before it must start another render.
    pub fn until_next(&self, now: Duration) -> Duration {
        let next = Duration::from_secs_f64(self.next_seconds);
        match self.pace {
            Pace::Open(_) | Pace::Changing { .. } if next < self.end => next.saturating_sub(now),
            _ => Duration::MAX,
        }
    }

    /// Takes the next render if it is due, and returns the time at which it was due.
    pub fn due(&mut self, now: Duration, in_flight: usize, rng: &mut SmallRng) -> Option<Duration> {
        let rate = match self.pace {
            Pace::Closed(wanted) => {
                return if in_flight < wanted && now < self.end { Some(now) } else { None };
            }
            Pace::Open(rate) => rate,
            Pace::Changing { first, until, .. } if self.next_seconds < until.as_secs_f64() => first,
            Pace::Changing { then, .. } => then,
        };
        let due = Duration::from_secs_f64(self.next_seconds);
        if due > now || due >= self.end {
            return None;
        }
        self.next_seconds += rng.sample::<f64, _>(Exp1) / rate;
        Some(due)
    }
}
