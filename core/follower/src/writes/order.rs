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

use super::pending::OrderingKey;
use crate::job::{ClientId, PendingWrite, ReplyId};
use crate::source::Route;

/// A merge can cost a thousand times its size, so no more are in flight for one object than a log entry holds.
const MAX_MERGES: usize = 1024;

#[derive(Default)]
pub struct WriteOrder {
    /// The route of each subject that has writes in flight, and how many.
    in_flight: Map<OrderingKey, (Route, usize)>,
    held: BTreeMap<(OrderingKey, ReplyId), PendingWrite>,
}

impl WriteOrder {
    pub fn held(&self) -> impl Iterator<Item = &PendingWrite> {
        self.held.values()
    }

    pub fn hold(&mut self, write: PendingWrite) {
        self.held.insert((write.ordering_key(), write.sequence()), write);
    }

    /// Returns whether the write may go by that route now. If so, it counts as in flight.
    pub fn try_start(&mut self, write: &PendingWrite, route: Route) -> bool {
        if self.held.range(up_to(write)).next().is_some() {
            return false;
        }
        let (taken, count) = self.in_flight.entry(write.ordering_key()).or_insert((route, 0));
        let may_go = *taken == route && (*count < MAX_MERGES || !write.is_merge());
        *count += usize::from(may_go);
        may_go
    }

    pub fn finish(&mut self, write: &PendingWrite) {
        if let Entry::Occupied(mut flight) = self.in_flight.entry(write.ordering_key()) {
            flight.get_mut().1 -= 1;
            if flight.get().1 == 0 {
                flight.remove();
            }
        }
    }

    /// A route keeps its order, so a write's refusal always comes before the outcome of a later one.
    pub fn take_overtaken(&mut self, later: &PendingWrite) -> Vec<PendingWrite> {
        let earlier: Vec<_> = self.held.range(up_to(later)).map(|(&key, _)| key).collect();
        earlier.iter().filter_map(|key| self.held.remove(key)).collect()
    }

    /// Takes the held writes that have nothing in flight to wait for, each subject's in their order. `limit` says how many writes a
    /// client could send now. To release more of a subject's writes would only cost the time to hold them again.
    pub fn release(&mut self, limit: impl Fn(ClientId) -> usize) -> Vec<PendingWrite> {
        let mut keys = Vec::new();
        let mut next = self.held.first_key_value();
        while let Some((&(ordering_key, _), first)) = next {
            let last = (ordering_key, ReplyId::MAX);
            if !self.in_flight.contains_key(&ordering_key) {
                let writes = self.held.range((ordering_key, 0)..=last);
                keys.extend(writes.take(limit(first.client())).map(|(&key, _)| key));
            }
            next = self.held.range((Excluded(last), Unbounded)).next();
        }
        keys.iter().filter_map(|key| self.held.remove(key)).collect()
    }

    pub fn take_held(&mut self, wanted: impl Fn(&PendingWrite) -> bool) -> Vec<PendingWrite> {
        let keys: Vec<_> = self.held.iter().filter(|(_, write)| wanted(write)).map(|(&key, _)| key).collect();
        keys.iter().filter_map(|key| self.held.remove(key)).collect()
    }
}

fn up_to(write: &PendingWrite) -> RangeInclusive<(OrderingKey, ReplyId)> {
    (write.ordering_key(), 0)..=(write.ordering_key(), write.sequence())
}
