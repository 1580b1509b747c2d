//! Limits a worker's expiries in flight to about half a second's work.
//!
//! An expiry reads its object. The entry that raises a shard's age waits behind those reads, and followers hide objects by that
//! age. So only as many may be on their way as have just been applied. As in TCP's slow start, that doubles with each round trip,
//! until the disk sets the pace.

use std::collections::VecDeque;

use liana_model::{Millis, Now, ShardId};
use liana_store::Store;

use crate::timeouts::PURGE_STEP_TIMEOUT;

/// How many small objects one read may find at most, and so one command may name.
pub const MAX_BUDGET: usize = 2048;
/// So many may be on their way before anything is known of the pace.
const FIRST_WINDOW: usize = 256;
const RECENT: Millis = 500;

#[derive(Default)]
pub struct ExpiryBudget {
    in_flight: Vec<Proposed>,
    /// When each recent command was seen to have been applied, and its cost.
    applied: VecDeque<(Millis, usize)>,
}

pub struct Proposed {
    pub shard: ShardId,
    /// The shard's count of applied commands, once it has applied this one.
    pub number: u64,
    /// How much of its read's budget it has used.
    pub cost: usize,
    pub at: Millis,
}

impl ExpiryBudget {
    pub fn note(&mut self, command: Proposed) {
        self.in_flight.push(command);
    }

    pub fn of_next_read(&mut self, store: &Store, now: Now) -> usize {
        self.in_flight.retain(|command| {
            let count = store.replica(command.shard).map_or(0, |it| it.purges().expiry_commands_applied);
            self.applied.extend((count >= command.number).then_some((now.steady, command.cost)));
            count < command.number && now.since(command.at) < PURGE_STEP_TIMEOUT
        });
        self.applied.drain(..self.applied.partition_point(|&(at, _)| now.since(at) > RECENT));
        let window = FIRST_WINDOW + self.applied.iter().map(|&(_, cost)| cost).sum::<usize>();
        window.saturating_sub(self.in_flight.iter().map(|command| command.cost).sum()).min(MAX_BUDGET)
    }
}
