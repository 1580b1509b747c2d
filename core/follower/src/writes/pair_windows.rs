//! Holds back the writes that would join a long wait for a second shard.
//!
//! A link is answered only once its inverse has passed the other shard's queue too, which the barriers of its own shard's
//! [window](super::shard_window) do not see. So the writes that need the same second shard also have a window of their own, with no
//! barriers. Isolated blocks have a separate one, since they wait for locks where links do not.

use std::collections::BTreeMap;

use liana_model::command::Operation;
use liana_model::{Millis, ShardId};
use liana_protocol::peer::Primary;

use super::shard_window::ShardWindow;
use crate::job::PendingWrite;

/// One shard's windows, by [`pair_of`].
#[derive(Default)]
pub struct PairWindows(BTreeMap<(ShardId, bool), Pair>);

#[derive(Default)]
struct Pair {
    window: ShardWindow,
    in_flight: usize,
}

/// The write's second shard, and whether it is isolated.
fn pair_of(write: &PendingWrite) -> Option<(ShardId, bool)> {
    Some((write.other_shards().next()?, matches!(write.write.request.operation, Operation::Isolated(_))))
}

impl PairWindows {
    pub fn admits(&mut self, write: &PendingWrite, primary: Primary, now: Millis) -> bool {
        pair_of(write).is_none_or(|key| {
            let pair = self.0.entry(key).or_default();
            pair.window.admits(primary, pair.in_flight, now)
        })
    }

    pub fn is_too_late(&self, write: &PendingWrite, now: Millis) -> bool {
        let pair = pair_of(write).and_then(|key| self.0.get(&key));
        pair.is_some_and(|pair| pair.window.is_too_late(write.deadline(), now))
    }

    pub fn holds_back(&self, write: &PendingWrite, primary: Primary) -> bool {
        pair_of(write).and_then(|key| self.0.get(&key)).is_some_and(|it| it.window.holds_back_from(primary))
    }

    pub fn note_sent(
        &mut self,
        write: &PendingWrite,
        request: u64,
        round_trips: impl Fn() -> Millis,
        now: Millis,
    ) {
        let Some(pair) = pair_of(write).and_then(|key| self.0.get_mut(&key)) else { return };
        pair.in_flight += 1;
        pair.window.note_sent(request, pair.in_flight, round_trips, now);
    }

    pub fn note_ended(&mut self, write: &PendingWrite, request: u64, has_passed_queue: bool, now: Millis) {
        let Some(key) = pair_of(write) else { return };
        let Some(pair) = self.0.get_mut(&key) else { return };
        pair.in_flight -= 1;
        pair.window.note_ended(request, has_passed_queue, now);
        // A queue with no writes gets no ticks.
        if !pair.is_needed(now) {
            self.0.remove(&key);
        }
    }

    pub fn tick(&mut self, now: Millis) {
        self.0.retain(|_, pair| {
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
