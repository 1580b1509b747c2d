//! Virtual time: what will happen, and when.

use std::cmp::Ordering;
use std::collections::BinaryHeap;

use crate::time::Micros;

pub struct Agenda<T> {
    now: Micros,
    appointments: BinaryHeap<Appointment<T>>,
    made: u64,
}

struct Appointment<T> {
    /// The time, and then the order in which they were made.
    due: (Micros, u64),
    event: T,
}

impl<T> Agenda<T> {
    pub fn new() -> Self {
        Agenda { now: 0, appointments: BinaryHeap::new(), made: 0 }
    }

    pub fn now(&self) -> Micros {
        self.now
    }

    pub fn at(&mut self, time: Micros, event: T) {
        self.made += 1;
        self.appointments.push(Appointment { due: (time, self.made), event });
    }

    pub fn after(&mut self, delay: Micros, event: T) {
        self.at(self.now + delay, event);
    }

    /// Moves on to the next event, or to `limit` if that comes first.
    pub fn next(&mut self, limit: Micros) -> Option<T> {
        let due = self.appointments.peek().map(|next| next.due.0).filter(|&due| due <= limit);
        self.now = self.now.max(due.unwrap_or(limit));
        due.and_then(|_| self.appointments.pop()).map(|next| next.event)
    }
}

impl<T> Ord for Appointment<T> {
    fn cmp(&self, other: &Self) -> Ordering {
        other.due.cmp(&self.due)
    }
}

impl<T> PartialOrd for Appointment<T> {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl<T> PartialEq for Appointment<T> {
    fn eq(&self, other: &Self) -> bool {
        self.due == other.due
    }
}

impl<T> Eq for Appointment<T> {}
