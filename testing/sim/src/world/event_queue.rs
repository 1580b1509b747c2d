//! The queue of future events, which also keeps the virtual clock.

use std::cmp::Ordering;
use std::collections::BinaryHeap;

use crate::time::Micros;

/// Yields events in order of time. Events that are due together come in the order in which they were
/// scheduled.
pub struct EventQueue<T> {
    now: Micros,
    heap: BinaryHeap<Scheduled<T>>,
    scheduled_count: u64,
}

struct Scheduled<T> {
    /// The time, and then a serial number that breaks ties.
    due: (Micros, u64),
    event: T,
}

impl<T> EventQueue<T> {
    pub fn new() -> Self {
        EventQueue { now: 0, heap: BinaryHeap::new(), scheduled_count: 0 }
    }

    pub fn now(&self) -> Micros {
        self.now
    }

    pub fn at(&mut self, time: Micros, event: T) {
        self.scheduled_count += 1;
        self.heap.push(Scheduled { due: (time, self.scheduled_count), event });
    }

    pub fn after(&mut self, delay: Micros, event: T) {
        self.at(self.now + delay, event);
    }

    /// Advances the clock to the next event and returns that event. If none is due by `limit`, the clock
    /// advances to `limit` instead.
    pub fn next(&mut self, limit: Micros) -> Option<T> {
        if self.heap.peek().is_none_or(|next| next.due.0 > limit) {
            self.now = self.now.max(limit);
            return None;
        }
        let Scheduled { due: (time, _), event } = self.heap.pop()?;
        self.now = self.now.max(time);
        Some(event)
    }
}

/// The order is reversed, because a `BinaryHeap` yields its greatest element first.
impl<T> Ord for Scheduled<T> {
    fn cmp(&self, other: &Self) -> Ordering {
        other.due.cmp(&self.due)
    }
}

impl<T> PartialOrd for Scheduled<T> {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl<T> PartialEq for Scheduled<T> {
    fn eq(&self, other: &Self) -> bool {
        self.due == other.due
    }
}

impl<T> Eq for Scheduled<T> {}
