//! Whether a follower is worth asking.

use std::time::{Duration, Instant};

use liana_client::routing::{SLOW_START, is_back_for};

use crate::graph::Id;

#[derive(Clone, Copy)]
pub enum Standing {
    Sound,
    /// It has owed a reply for longer than the client's patience.
    Silent,
    Down,
    /// It was down until then, so its cache may be cold.
    Back(Instant),
}

impl Standing {
    pub fn next(self, is_up: bool, is_silent: bool, now: Instant) -> Standing {
        match self {
            _ if !is_up => Standing::Down,
            Standing::Down => Standing::Back(now),
            _ if is_silent => Standing::Silent,
            Standing::Back(at) if now - at < SLOW_START => self,
            _ => Standing::Sound,
        }
    }

    pub fn is_fit_for(self, id: Id, now: Instant) -> bool {
        match self {
            Standing::Sound => true,
            Standing::Silent | Standing::Down => false,
            Standing::Back(at) => is_back_for(id.0, now - at),
        }
    }
}

/// How a generator that routes treats its followers.
#[derive(Clone, Copy, Default)]
pub struct Habits {
    pub in_order: bool,
    pub patience: Option<Duration>,
}
