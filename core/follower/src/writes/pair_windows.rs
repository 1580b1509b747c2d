//! Holds back the writes that would join a long wait for a second shard.
//!
//! A link is answered only once its inverse has passed the other shard's queue too, which the barriers of its own shard's
//! [window](super::shard_window) do not see. So the writes that need the same second shard also have a window of their own, with no
//! barriers. It cannot tell a queue from a wait for a lock, so the writes that are likely to wait for one are kept apart: isolated
//! blocks, and any write of an item that has many in flight already.

use std::collections::BTreeMap;
use std::collections::hash_map::Entry;

use liana_model::access::Subject;
use liana_model::command::Operation;
use liana_model::{Map, Millis, ShardId};
use liana_protocol::peer::Primary;

use super::shard_window::{FEW_WRITES, ShardWindow};
use crate::job::PendingWrite;

/// An object or link with this many writes in flight is contended. Those are too few to make their window hold anything back.
const CONTENDED_FROM: usize = FEW_WRITES / 4;

/// One shard's windows.
#[derive(Default)]
pub struct PairWindows {
    pairs: BTreeMap<PairKey, Pair>,
    /// How many writes in flight name each object or link.
    writers: Map<Subject, usize>,
}

/// Names the window of a write.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct PairKey {
    second_shard: ShardId,
    is_isolated: bool,
    is_contended: bool,
}

#[derive(Default)]
struct Pair {
    window: ShardWindow,
    in_flight: usize,
}

impl PairWindows {
    /// The window that the write would join now. A write to one shard has none.
    pub fn key_of(&self, write: &PendingWrite) -> Option<PairKey> {
        let is_contended = |subject| self.writers.get(subject).is_some_and(|&count| count >= CONTENDED_FROM);
        Some(PairKey {
            second_shard: write.other_shards().next()?,
            is_isolated: matches!(write.write.request.operation, Operation::Isolated(_)),
            is_contended: write.access().subjects().iter().any(is_contended),
        })
    }

    pub fn admits(&mut self, write: &PendingWrite, primary: Primary, now: Millis) -> bool {
        write.pair.is_none_or(|key| {
            let pair = self.pairs.entry(key).or_default();
            pair.window.admits(primary, pair.in_flight, now)
        })
    }

    pub fn is_too_late(&self, write: &PendingWrite, now: Millis) -> bool {
        self.window_of(write).is_some_and(|window| window.is_too_late(write.deadline(), now))
    }

    pub fn holds_back(&self, write: &PendingWrite, primary: Primary) -> bool {
        self.window_of(write).is_some_and(|window| window.holds_back_from(primary))
    }

    fn window_of(&self, write: &PendingWrite) -> Option<&ShardWindow> {
        Some(&self.pairs.get(&write.pair?)?.window)
    }

    pub fn note_sent(
        &mut self,
        write: &PendingWrite,
        request: u64,
        round_trips: impl Fn() -> Millis,
        now: Millis,
    ) {
        let Some(pair) = write.pair.and_then(|key| self.pairs.get_mut(&key)) else { return };
        pair.in_flight += 1;
        pair.window.note_sent(request, pair.in_flight, round_trips, now);
        for subject in write.access().subjects() {
            *self.writers.entry(subject).or_default() += 1;
        }
    }

    pub fn note_ended(&mut self, write: &PendingWrite, request: u64, has_passed_queue: bool, now: Millis) {
        let Some(key) = write.pair else { return };
        let Some(pair) = self.pairs.get_mut(&key) else { return };
        pair.in_flight -= 1;
        pair.window.note_ended(request, has_passed_queue, now);
        // A queue with no writes gets no ticks.
        if !pair.is_needed(now) {
            self.pairs.remove(&key);
        }
        for subject in write.access().subjects() {
            if let Entry::Occupied(count) = self.writers.entry(subject).and_modify(|count| *count -= 1)
                && *count.get() == 0
            {
                count.remove();
            }
        }
        if self.writers.is_empty() {
            // A follower has hundreds of shards, so each must give back what a burst has taken.
            self.writers.shrink_to(FEW_WRITES);
        }
    }

    pub fn tick(&mut self, now: Millis) {
        self.pairs.retain(|_, pair| {
            pair.window.tick(pair.in_flight, now);
            pair.is_needed(now)
        });
    }
}

impl Pair {
    fn is_needed(&self, now: Millis) -> bool {
        self.in_flight > 0 || !self.window.is_lifted(now)
    }
}
