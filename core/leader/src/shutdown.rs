//! How a leader that is told to stop takes its leave.
//!
//! A follower with no other replica in its region would have to send its misses to the next, so it is served until
//! the last moment. Only its writes wait, from when the lead has been passed on, so that none is left unanswered.

use liana_model::{Millis, Now};
use liana_store::Replica;

use crate::routing::Router;

/// For the heirs to be elected, and the writes that waited for them to be passed on, so that none waits twice.
const SETTLE: Millis = 500;
/// For the answers to the writes that it has passed on, which may have to cross the world twice.
const LINGER: Millis = 1500;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Shutdown {
    NotAsked,
    HandingOver,
    Settling { since: Millis },
    Draining { since: Millis },
    Done,
}

impl Shutdown {
    pub fn next(self, router: &Router, now: Now) -> Shutdown {
        match self {
            Shutdown::HandingOver if !router.store.has_primary_to_hand_over() => {
                Shutdown::Settling { since: now.steady }
            }
            Shutdown::Settling { since } if now.since(since) >= SETTLE => {
                Shutdown::Draining { since: now.steady }
            }
            Shutdown::Draining { since } if router.unanswered == 0 || now.since(since) >= LINGER => {
                Shutdown::Done
            }
            same => same,
        }
    }

    pub fn refuses_writes(self) -> bool {
        matches!(self, Shutdown::Draining { .. } | Shutdown::Done)
    }

    /// Whether the replica's followers should have another source by now.
    pub fn dismisses(self, replica: &Replica, router: &Router) -> bool {
        let mut others = replica.members().all().filter(|&node| router.links.is_up(node));
        let region = |node| router.topology.region_of(node);
        match self {
            Shutdown::NotAsked => false,
            Shutdown::Done => others.next().is_some(),
            _ => others.any(|node| region(node) == region(router.me)),
        }
    }
}
