//! When renders are due.

use std::fmt;
use std::time::Duration;

use rand::Rng;
use rand::rngs::SmallRng;
use rand_distr::Exp1;

#[derive(Clone, Copy, Debug)]
pub enum Pace {
    /// Renders a second, arriving at random whatever the server does.
    Open(f64),
    /// The same, at one rate until that time and at another afterwards.
    Changing { first: f64, until: Duration, then: f64 },
    /// So many renders in flight, each starting when another ends. For warming caches only.
    Closed(usize),
}

impl Pace {
    pub(super) fn split(self, lanes: usize) -> Pace {
        match self {
            Pace::Open(rate) => Pace::Open(rate / lanes as f64),
            Pace::Changing { first, until, then } => {
                Pace::Changing { first: first / lanes as f64, until, then: then / lanes as f64 }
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

    /// The time at which the next render was due, if that has come.
    pub fn due(&mut self, now: Duration, in_flight: usize, rng: &mut SmallRng) -> Option<Duration> {
        let rate = match self.pace {
            Pace::Closed(wanted) => return (in_flight < wanted && now < self.end).then_some(now),
            Pace::Open(rate) => rate,
            Pace::Changing { first, until, .. } if self.next_seconds < until.as_secs_f64() => first,
            Pace::Changing { then, .. } => then,
        };
        let due = Some(Duration::from_secs_f64(self.next_seconds));
        let due = due.filter(|&due| due <= now && due < self.end)?;
        self.next_seconds += rng.sample::<f64, _>(Exp1) / rate;
        Some(due)
    }
}
