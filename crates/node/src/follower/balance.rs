//! Moves a client from a busy worker to an idle one. Clients are dealt in turn as they connect, but one that shares
//! a connection among many users may be a whole core's work, and the next none.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use liana_graph::{Millis, Now};
use slab::Slab;

use super::client::Client;
use crate::clock::Ticker;

/// Loads are the microseconds that a worker was busy in this time.
const PERIOD: Millis = 250;
const FULL: u64 = PERIOD * 1000;
/// Below this a worker keeps its clients, since fewer and fuller turns are cheaper.
const BUSY: u64 = FULL / 2;
/// A move must lower the higher of the two loads by this much.
const WORTHWHILE: u64 = FULL / 10;
/// A client's answers come to the worker that it has, so it moves only when it is owed none. It is given no
/// input for up to this long, to bring that about. Whether or not it does, it is then left alone for a while.
const SETTLE_WITHIN: Millis = 15;
const LEFT_ALONE: Millis = 3000;

pub struct Balance<'a> {
    /// Of every worker.
    loads: &'a [AtomicU64],
    me: usize,
    busy_us: u64,
    period: Ticker,
    plan: Option<Move>,
}

#[derive(Clone, Copy)]
pub struct Move {
    pub place: usize,
    pub to: usize,
    until: Millis,
}

impl<'a> Balance<'a> {
    pub fn new(loads: &'a [AtomicU64], me: usize) -> Self {
        Balance { loads, me, busy_us: 0, period: Ticker::new(PERIOD), plan: None }
    }

    /// To be called after each turn. Returns a move that is due, or that is given up if its client is not settled.
    #[inline]
    pub fn note_turn(&mut self, length_us: u64, clients: &mut Slab<Client>, now: Now) -> Option<Move> {
        self.busy_us += length_us.min(FULL);
        if self.loads.len() > 1 && self.plan.is_none() && self.period.fires(now) {
            self.plan = self.review(clients, now);
        }
        let is_due = |client: &Client, until| !client.is_held || client.is_settled() || now.steady > until;
        self.plan.take_if(|plan| clients.get(plan.place).is_none_or(|client| is_due(client, plan.until)))
    }

    #[cold]
    fn review(&mut self, clients: &mut Slab<Client>, now: Now) -> Option<Move> {
        let load = std::mem::take(&mut self.busy_us).min(FULL);
        self.loads[self.me].store(load, Relaxed);
        let heard: Vec<_> = clients.iter_mut().map(|(place, it)| (place, it.intake.take_count())).collect();
        let all = heard.iter().map(|(_, bytes)| bytes).sum::<u64>().max(1);
        let free = heard.iter().filter(|(place, _)| clients[*place].stays_until <= now.steady);
        let (to, least) =
            self.loads.iter().map(|load| load.load(Relaxed)).enumerate().min_by_key(|it| it.1)?;
        let (place, share) = choose(load, least, free.map(|&(place, bytes)| (place, load * bytes / all)))?;
        // Other busy workers must not all choose the same idle one.
        self.loads[to].fetch_add(share, Relaxed);
        (clients[place].is_held, clients[place].stays_until) = (true, now.steady + LEFT_ALONE);
        Some(Move { place, to, until: now.steady + SETTLE_WITHIN })
    }
}

/// Of the clients, each with its share of `load`, the one whose move would leave the two workers most even.
fn choose(load: u64, least: u64, shares: impl Iterator<Item = (usize, u64)>) -> Option<(usize, u64)> {
    let higher = |&(_, share): &(usize, u64)| (load - share).max(least + share);
    shares.min_by_key(higher).filter(|best| load >= BUSY && higher(best) + WORTHWHILE <= load)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn chosen(least: u64, percents: &[u64]) -> Option<usize> {
        let shares = || percents.iter().map(|percent| percent * FULL / 100);
        choose(shares().sum(), least * FULL / 100, shares().enumerate()).map(|(place, _)| place)
    }

    #[test]
    fn a_client_moves_only_from_a_busy_worker_and_only_if_that_helps() {
        assert_eq!(chosen(0, &[5, 45, 20, 20]), Some(1));
        assert_eq!(chosen(50, &[5, 45, 20, 20]), Some(2));
        assert_eq!(chosen(80, &[5, 45, 20, 20]), None);
        assert_eq!(chosen(0, &[90]), None);
        assert_eq!(chosen(0, &[20, 20]), None);
    }
}
