//! Virtual time: what will happen, and when.

use std::cmp::Ordering;
use std::collections::BinaryHeap;

use crate::time::Micros;

pub struct EventQueue<T> {
    now: Micros,
    heap: BinaryHeap<Scheduled<T>>,
    scheduled_count: u64,
}

struct Scheduled<T> {
    /// The time, and then the order in which they were made.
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

    /// Moves on to the next event, or to `limit` if that comes first.
    pub fn next(&mut self, limit: Micros) -> Option<T> {
        let due = self.heap.peek().map(|next| next.due.0).filter(|&due| due <= limit);
        self.now = self.now.max(due.unwrap_or(limit));
        due.and_then(|_| self.heap.pop()).map(|next| next.event)
    }
}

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
