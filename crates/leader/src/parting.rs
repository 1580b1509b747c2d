//! How a leader that is told to stop takes its leave.
//!
//! A follower with no other replica in its region would have to send its misses to the next, so it is served until
//! the last moment. Only its writes wait, from when the lead has been passed on, so that none is left unanswered.

use liana_graph::{Millis, Now};
use liana_store::Replica;

use crate::routing::Router;

/// For the answers to the writes that it has passed on, which may have to cross the world twice.
const LINGER: Millis = 1000;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Parting {
    NotAsked,
    HandingOver,
    Draining { since: Millis },
    Done,
}

impl Parting {
    pub fn next(self, router: &Router, now: Now) -> Parting {
        let store = &router.store;
        let is_drained =
            || router.unanswered == 0 && store.replicas().all(|replica| replica.lead().is_some());
        match self {
            Parting::HandingOver if !store.has_lead_to_pass() => Parting::Draining { since: now.steady },
            Parting::Draining { since } if is_drained() || now.since(since) >= LINGER => Parting::Done,
            same => same,
        }
    }

    /// Whether the replica's followers should have another source by now.
    pub fn dismisses(self, replica: &Replica, router: &Router) -> bool {
        let mut others = replica.members().all().filter(|&node| router.links.is_up(node));
        let region = |node| router.topology.region_of(node);
        match self {
            Parting::NotAsked => false,
            Parting::HandingOver | Parting::Draining { .. } => {
                others.any(|node| region(node) == region(router.me))
            }
            Parting::Done => others.next().is_some(),
        }
    }
}
