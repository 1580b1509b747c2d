//! Remembers who waits for the commands whose results come in a later entry: parked writes, and
//! [isolated blocks](liana_model::isolation).
//!
//! Every replica computes those results. So a former primary still answers its clients, and a replica in the client's region answers
//! as soon as it has applied the entry. Only the reply depends on this table, which is in memory.

use std::collections::{BTreeMap, VecDeque};

use liana_model::command::Outcome;
use liana_model::isolation::Ticket;
use liana_model::{Millis, Now, ShardId};
use smallvec::SmallVec;

use crate::forwarding::Router;
use crate::outbox::Waiter;
use crate::recipient::Recipient;
use crate::timeouts::OUTBOX_REPLY_EXPIRY;

/// A block has several waiters if a retry has joined it.
pub type Waiters = SmallVec<[(Waiter, Millis); 1]>;

/// The deferred commands of one worker's shards, each waiter with the time when it came.
#[derive(Default)]
pub struct Deferred {
    waiters: BTreeMap<(ShardId, Ticket), Waiters>,
    arrivals: VecDeque<(Millis, ShardId, Ticket)>,
}

impl Deferred {
    pub fn wait(&mut self, shard: ShardId, ticket: Ticket, waiter: Waiter, now: Now) {
        self.waiters.entry((shard, ticket)).or_default().push((waiter, now.steady));
        self.arrivals.push_back((now.steady, shard, ticket));
    }

    pub fn take(&mut self, shard: ShardId, ticket: Ticket) -> Waiters {
        self.waiters.remove(&(shard, ticket)).unwrap_or_default()
    }

    /// Whether any client waits whom only this leader is sure to answer.
    pub fn owes_replies(&self) -> bool {
        self.waiters
            .values()
            .flatten()
            .any(|(waiter, _)| matches!(waiter, Waiter::Recipient(Recipient::Proposer(_))))
    }

    /// Gives up the waiters whose followers have stopped waiting. A snapshot may have skipped their results.
    pub fn tick(&mut self, router: &mut Router, now: Now) {
        let is_expired = |since: Millis| now.since(since) > OUTBOX_REPLY_EXPIRY;
        while let Some(&(_, shard, ticket)) = self.arrivals.front().filter(|(since, ..)| is_expired(*since)) {
            self.arrivals.pop_front();
            let (expired, later): (Waiters, Waiters) =
                self.take(shard, ticket).into_iter().partition(|&(_, since)| is_expired(since));
            expired.into_iter().for_each(|(waiter, _)| waiter.answer(shard, Outcome::Unknown, router));
            self.waiters.extend((!later.is_empty()).then_some(((shard, ticket), later)));
        }
    }

    /// Gives up the waiters of a replica that has been reset.
    pub fn abandon(&mut self, shard: ShardId, router: &mut Router) {
        let tickets = Vec::from_iter(
            self.waiters.range((shard, 0)..=(shard, Ticket::MAX)).map(|(&(_, ticket), _)| ticket),
        );
        for (waiter, _) in tickets.into_iter().flat_map(|ticket| self.take(shard, ticket)) {
            waiter.answer(shard, Outcome::Unknown, router);
        }
    }
}
