//! The one clock of a recording.

use std::time::{Instant, SystemTime};

use super::Micros;

#[derive(Clone, Copy)]
pub struct Clock {
    began: Instant,
    /// When it was started, in Unix microseconds.
    pub unix: u64,
}

impl Clock {
    pub fn start() -> Self {
        let unix = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64;
        Self { began: Instant::now(), unix }
    }

    pub fn now(&self) -> Micros {
        self.began.elapsed().as_micros() as Micros
    }
}
