//! Keeps one connection's writes to one item in the order in which they arrived. No other order is promised.
//!
//! Waiting for each write before sending the next would cost a round trip per write, so writes are pipelined.
//! A route may lose or refuse a write, but it never reorders two. Four rules then keep the order of the
//! writes that share an [`OrderingKey`]:
//!
//! 1. All of a key's writes in flight are on one route. A write that would take another route is *held* until
//!    they have ended.
//! 2. While a write is held, for this reason or because it was refused, the key's later writes are held too.
//! 3. A held write fails if a later write of its key may have taken effect.
//! 4. Held writes return to the front of their connection's line only when those that returned before them have left it.
//!
//! *Later* means later in the shard's queue. The session may submit a write before an earlier one of the same chain, but only
//! if the two share no item.
//!
//! The third rule covers this interleaving:
//!
//! 1. The follower sends A and then B.
//! 2. The leader refuses A because it is overloaded, and the follower holds A for a retry.
//! 3. The leader accepts B, which was already on its way.
//! 4. Resending A would now overwrite B. So A fails, with an error which truthfully says that it was not written.
//!
//! That needs a leader that refuses A before its log. If the log turns A away, it turns B away too, since the two are of
//! one [run](liana_model::pipeline).

use std::collections::BTreeMap;
use std::collections::hash_map::Entry;
use std::ops::Bound::{Excluded, Unbounded};
use std::ops::RangeInclusive;

use liana_model::pipeline::Run;
use liana_model::{Map, Millis};
use liana_source::Route;

use super::pending::OrderingKey;
use crate::job::{ClientId, PendingWrite};

/// An `OBJ.MERGE` can cost a thousand times its size, so one object has no more merges in flight than fit in
/// one log entry.
const MAX_MERGES: usize = 1024;

/// The held writes of one shard, and the routes of its writes in flight.
#[derive(Default)]
pub struct WriteOrder {
    in_flight: Map<OrderingKey, Flight>,
    held: BTreeMap<(OrderingKey, u64), PendingWrite>,
}

/// One key's writes in flight.
struct Flight {
    route: Route,
    run: u64,
    count: usize,
    /// The log may turn one of the writes away, so every later one must name the run.
    needs_run: bool,
    /// One of the writes has been refused, so the key's held writes need not be later than those in flight.
    has_refusal: bool,
    /// When the flight began, or last had an outcome.
    progress_at: Millis,
    /// The arrival of the last write that has left the flight, and may have taken effect.
    last_effective: u64,
}

/// Leave to send a write, with the run that it must name, if any.
pub struct Start(pub Option<Run>);

impl WriteOrder {
    pub fn held(&self) -> impl Iterator<Item = &PendingWrite> {
        self.held.values()
    }

    pub fn hold(&mut self, write: PendingWrite) {
        self.held.insert((write.ordering_key(), write.arrival), write);
    }

    /// Returns `None` unless the write may be sent by `route` now. It then counts as in flight until
    /// [`WriteOrder::finish`]. A new run gets the id `new_run`.
    pub fn try_start(
        &mut self,
        write: &PendingWrite,
        route: Route,
        new_run: u64,
        now: Millis,
    ) -> Option<Start> {
        if self.held.range(up_to(write)).next().is_some() {
            return None;
        }
        let first = Flight {
            route,
            run: new_run,
            count: 0,
            needs_run: false,
            has_refusal: false,
            progress_at: now,
            last_effective: 0,
        };
        let flight = self.in_flight.entry(write.ordering_key()).or_insert(first);
        let is_first = flight.count == 0;
        let may_join = flight.route == route && (flight.count < MAX_MERGES || !write.is_merge());
        (is_first || may_join).then(|| {
            flight.count += 1;
            flight.needs_run |= write.needs_run();
            Start(flight.needs_run.then_some(Run { id: flight.run, is_first }))
        })
    }

    /// Notes that the write is no longer in flight. Returns whether a later write to its item may have taken effect already. The
    /// local replica can answer that one before the primary has refused this one. In a chain, the log would have refused both.
    pub fn finish(&mut self, write: &PendingWrite, may_have_effect: bool, now: Millis) -> bool {
        let key = write.ordering_key();
        let Entry::Occupied(mut entry) = self.in_flight.entry(key) else { return false };
        let flight = entry.get_mut();
        let is_overtaken = matches!(key, OrderingKey::Subject(..)) && flight.last_effective > write.arrival;
        if may_have_effect {
            flight.last_effective = flight.last_effective.max(write.arrival);
        }
        flight.has_refusal |= !may_have_effect;
        flight.progress_at = now;
        flight.count -= 1;
        if flight.count == 0 {
            entry.remove();
        }
        is_overtaken
    }

    /// Removes the held writes that precede `later`.
    pub fn take_overtaken(&mut self, later: &PendingWrite) -> Vec<PendingWrite> {
        let earlier: Vec<_> = self.held.range(up_to(later)).map(|(&key, _)| key).collect();
        earlier.iter().filter_map(|key| self.held.remove(key)).collect()
    }

    /// Removes, in order, the held writes that are later than all of their key's writes in flight. `limit` says how many writes a
    /// client could send now, given when the key's flight last made progress. Any more of one key would only be held again.
    pub fn release(&mut self, limit: impl Fn(ClientId, Option<Millis>) -> usize) -> Vec<PendingWrite> {
        let mut keys = Vec::new();
        let mut next = self.held.first_key_value();
        while let Some((&(ordering_key, _), first)) = next {
            let last = (ordering_key, u64::MAX);
            let flight = self.in_flight.get(&ordering_key);
            if flight.is_none_or(|flight| !flight.has_refusal) {
                let writes = self.held.range((ordering_key, 0)..=last);
                keys.extend(
                    writes
                        .take(limit(first.client(), flight.map(|flight| flight.progress_at)))
                        .map(|(&key, _)| key),
                );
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

/// The range of `held` that has the same key as `write`, and does not come after it.
fn up_to(write: &PendingWrite) -> RangeInclusive<(OrderingKey, u64)> {
    (write.ordering_key(), 0)..=(write.ordering_key(), write.arrival)
}
