//! The clock that all clients and the nemesis (the fault injector) share.

use std::time::{Instant, SystemTime};

use super::Micros;

/// A monotonic clock. Every time in a history comes from one such clock, so any two times can be compared.
#[derive(Clone, Copy)]
pub struct Clock {
    started_at: Instant,
    /// The time at which the clock was started, in Unix microseconds.
    pub unix: u64,
}

impl Clock {
    /// Starts a clock whose time is zero now.
    pub fn start() -> Self {
        let unix = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64;
        Self { started_at: Instant::now(), unix }
    }

    /// The time since the clock was started.
    pub fn now(&self) -> Micros {
        self.started_at.elapsed().as_micros() as Micros
    }
}
