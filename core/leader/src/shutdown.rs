//! Graceful shutdown: how a leader stops without causing an election or leaving a write unanswered.
//!
//! The node hands over its primaries, and keeps forwarding writes and serving misses for a moment. It then closes its streams, so
//! that its followers write through other leaders, and stays until it has answered all that is in flight.
//!
//! A follower sends writes for as long as it has a stream, and a write that the node has not read when it exits is `UNKNOWN`
//! to its client. So the node closes its streams, and then waits for each follower to unsubscribe, which it does behind its last write.

use liana_model::{Millis, Now};
use liana_store::Replica;

use crate::forwarding::Router;
use crate::timeouts::{SHUTDOWN_CLOSE, SHUTDOWN_HANDOVER_GRACE};

/// The phases of a shutdown, in order.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Shutdown {
    NotRequested,
    /// Some replicas here are still primaries.
    HandingOver,
    /// The new primaries are being elected, and the node still forwards writes to them.
    HandedOver {
        since: Millis,
    },
    /// The node has closed its streams, refuses the writes that were already on their way, and finishes the earlier ones.
    Closing {
        since: Millis,
    },
    Done,
}

impl Shutdown {
    /// Returns the next phase if the present one is over, and otherwise the present one.
    pub fn next(self, router: &Router, is_awaited: impl Fn() -> bool, now: Now) -> Shutdown {
        match self {
            Shutdown::HandingOver if !router.store.has_primary_to_hand_over() => {
                Shutdown::HandedOver { since: now.steady }
            }
            Shutdown::HandedOver { since } if now.since(since) >= SHUTDOWN_HANDOVER_GRACE => {
                Shutdown::Closing { since: now.steady }
            }
            Shutdown::Closing { since } if !is_awaited() || now.since(since) >= SHUTDOWN_CLOSE => {
                Shutdown::Done
            }
            unchanged => unchanged,
        }
    }

    pub fn is_closing(self) -> bool {
        matches!(self, Shutdown::Closing { .. } | Shutdown::Done)
    }

    /// Whether the replica's followers should now move to another source. They should move at once if their
    /// region has another replica, and otherwise only at the end, when they have found a remote one.
    pub fn should_close_streams(self, replica: &Replica, router: &Router) -> bool {
        let mut reachable_members = replica.members().all().filter(|&node| router.connections.is_up(node));
        let region_of = |node| router.topology.region_of(node);
        match self {
            Shutdown::NotRequested => false,
            Shutdown::Closing { .. } | Shutdown::Done => reachable_members.next().is_some(),
            _ => reachable_members.any(|node| region_of(node) == region_of(router.me)),
        }
    }
}
