//! The state that all clients of a recording share: the clock, a counter, and the operations recorded so far.

use std::collections::LinkedList;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Mutex, MutexGuard, PoisonError};

use crate::history::{Change, Clock, Node, Operation, Setup, Write};

pub struct Recorder {
    pub setup: Setup,
    pub followers: Vec<Node>,
    pub clock: Clock,
    counter: AtomicU64,
    is_over: AtomicBool,
    /// This is a linked list because a vector blocks every client while it grows. At three million operations
    /// that took a second, which made answers look late.
    operations: Mutex<LinkedList<Operation>>,
}

impl Recorder {
    pub fn new(setup: Setup, clock: Clock) -> Self {
        let followers = setup.followers().cloned().collect();
        Self {
            setup,
            followers,
            clock,
            counter: 1.into(),
            is_over: false.into(),
            operations: Mutex::default(),
        }
    }

    /// Returns a unique, rising number, for use as the id of an operation, a connection or a write.
    pub fn unique(&self) -> u64 {
        self.counter.fetch_add(1, Ordering::Relaxed)
    }

    pub fn new_write(&self, change: Change, once: bool) -> Write {
        Write { write_id: self.unique(), change, if_version: None, once, block: None }
    }

    pub fn is_loading(&self) -> bool {
        !self.is_over.load(Ordering::Relaxed)
    }

    pub fn end_load(&self) {
        self.is_over.store(true, Ordering::Relaxed);
    }

    pub fn operations(&self) -> MutexGuard<'_, LinkedList<Operation>> {
        self.operations.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
