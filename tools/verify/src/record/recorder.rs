//! What all clients of a recording share: the clock, the counters and the calls so far.

use std::collections::LinkedList;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Mutex, MutexGuard, PoisonError};

use crate::history::{Call, Change, Clock, Node, Setup, Write};

pub struct Recorder {
    pub setup: Setup,
    pub followers: Vec<Node>,
    pub clock: Clock,
    counter: AtomicU64,
    is_over: AtomicBool,
    /// A vector would hold every client up each time that it grew, for a second at three million calls, and their
    /// answers would seem late.
    calls: Mutex<LinkedList<Call>>,
}

impl Recorder {
    pub fn new(setup: Setup, clock: Clock) -> Self {
        let followers = setup.followers().cloned().collect();
        Self { setup, followers, clock, counter: 1.into(), is_over: false.into(), calls: Mutex::default() }
    }

    /// A rising number that nobody else gets: for a call, a connection or a mark.
    pub fn unique(&self) -> u64 {
        self.counter.fetch_add(1, Ordering::Relaxed)
    }

    pub fn new_write(&self, change: Change, once: bool) -> Write {
        Write { mark: self.unique(), change, if_version: None, once }
    }

    pub fn is_loading(&self) -> bool {
        !self.is_over.load(Ordering::Relaxed)
    }

    pub fn end_load(&self) {
        self.is_over.store(true, Ordering::Relaxed);
    }

    pub fn calls(&self) -> MutexGuard<'_, LinkedList<Call>> {
        self.calls.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
