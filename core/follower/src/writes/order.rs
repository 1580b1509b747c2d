//! Keeps one client's writes to one item in the order that they came. No other order is promised.
//!
//! A route loses some writes but never reorders them, so all of a *subject's* writes in flight are on one route.
//! A write that would take another, or that was refused, is *held* until those have ended, and so are the
//! subject's later writes. A held write that a later one has overtaken may not be sent at all.

use std::collections::BTreeMap;
use std::collections::hash_map::Entry;
use std::ops::Bound::{Excluded, Unbounded};
use std::ops::RangeInclusive;

use liana_model::Map;

use super::pending::Subject;
use crate::job::{ClientId, Hole, Pending};
use crate::source::Route;

/// A merge can cost a thousand times its size, so no more are in flight for one object than a log entry holds.
const MOST_MERGES: usize = 1024;

#[derive(Default)]
pub struct Order {
    /// The route of each subject that has writes in flight, and how many.
    in_flight: Map<Subject, (Route, usize)>,
    held: BTreeMap<(Subject, Hole), Pending>,
}

impl Order {
    pub fn held(&self) -> impl Iterator<Item = &Pending> {
        self.held.values()
    }

    pub fn hold(&mut self, write: Pending) {
        self.held.insert((write.subject(), write.turn()), write);
    }

    /// Returns whether the write may go by that route now. If so, it counts as in flight.
    pub fn depart(&mut self, write: &Pending, route: Route) -> bool {
        if self.held.range(up_to(write)).next().is_some() {
            return false;
        }
        let (taken, count) = self.in_flight.entry(write.subject()).or_insert((route, 0));
        let may_go = *taken == route && (*count < MOST_MERGES || !write.is_merge());
        *count += usize::from(may_go);
        may_go
    }

    pub fn arrive(&mut self, write: &Pending) {
        if let Entry::Occupied(mut flight) = self.in_flight.entry(write.subject()) {
            flight.get_mut().1 -= 1;
            if flight.get().1 == 0 {
                flight.remove();
            }
        }
    }

    /// A route keeps its order, so a write's refusal always comes before the outcome of a later one.
    pub fn take_overtaken(&mut self, later: &Pending) -> Vec<Pending> {
        let earlier: Vec<_> = self.held.range(up_to(later)).map(|(&key, _)| key).collect();
        earlier.iter().filter_map(|key| self.held.remove(key)).collect()
    }

    /// Takes the held writes that have nothing in flight to wait for, each subject's in their order. `limit` says how many writes a
    /// client could send now. To release more of a subject's writes would only cost the time to hold them again.
    pub fn release(&mut self, limit: impl Fn(ClientId) -> usize) -> Vec<Pending> {
        let mut keys = Vec::new();
        let mut next = self.held.first_key_value();
        while let Some((&(subject, _), first)) = next {
            let last = (subject, Hole::MAX);
            if !self.in_flight.contains_key(&subject) {
                let writes = self.held.range((subject, 0)..=last);
                keys.extend(writes.take(limit(first.client())).map(|(&key, _)| key));
            }
            next = self.held.range((Excluded(last), Unbounded)).next();
        }
        keys.iter().filter_map(|key| self.held.remove(key)).collect()
    }

    pub fn take_held(&mut self, wanted: impl Fn(&Pending) -> bool) -> Vec<Pending> {
        let keys: Vec<_> = self.held.iter().filter(|(_, write)| wanted(write)).map(|(&key, _)| key).collect();
        keys.iter().filter_map(|key| self.held.remove(key)).collect()
    }
}

fn up_to(write: &Pending) -> RangeInclusive<(Subject, Hole)> {
    (write.subject(), 0)..=(write.subject(), write.turn())
}
