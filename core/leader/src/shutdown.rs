//! Graceful shutdown: how a leader stops without causing an election or leaving a write unanswered.
//!
//! The node hands over its primaries, keeps forwarding writes for a moment, and then refuses new writes while it
//! waits for the outcomes of those in flight. It serves misses for as long as it is useful: a follower with no
//! other replica in its region would have to send them to another region, so its stream stays open to the end.
//!
//! A follower sends writes for as long as it has a stream, and a write that the node has not read when it exits is `UNKNOWN`
//! to its client. So the node closes its streams, and then waits for each follower to unsubscribe, which it does behind its last write.

use liana_model::{Millis, Now};
use liana_store::Replica;

use crate::forwarding::Router;
use crate::outbox::OutboxSender;
use crate::streams::Streams;
use crate::timeouts::{SHUTDOWN_CLOSE, SHUTDOWN_DRAIN, SHUTDOWN_HANDOVER_GRACE};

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
    /// The node refuses new writes, and waits for the outcomes of those that it has forwarded.
    Draining {
        since: Millis,
    },
    /// The node has closed its streams, and refuses the writes that were already on their way.
    Closing {
        since: Millis,
    },
    Done,
}

impl Shutdown {
    /// Returns the next phase if the present one is over, and otherwise the present one.
    pub fn next(self, router: &Router, streams: &Streams, outbox: &OutboxSender, now: Now) -> Shutdown {
        match self {
            Shutdown::HandingOver if !router.store.has_primary_to_hand_over() => {
                Shutdown::HandedOver { since: now.steady }
            }
            Shutdown::HandedOver { since } if now.since(since) >= SHUTDOWN_HANDOVER_GRACE => {
                Shutdown::Draining { since: now.steady }
            }
            Shutdown::Draining { since }
                if (router.unanswered == 0 && !outbox.owes_reports(now))
                    || now.since(since) >= SHUTDOWN_DRAIN =>
            {
                Shutdown::Closing { since: now.steady }
            }
            Shutdown::Closing { since }
                if !streams.awaits_followers() || now.since(since) >= SHUTDOWN_CLOSE =>
            {
                Shutdown::Done
            }
            unchanged => unchanged,
        }
    }

    pub fn refuses_writes(self) -> bool {
        matches!(self, Shutdown::Draining { .. }) || self.opens_no_streams()
    }

    pub fn opens_no_streams(self) -> bool {
        matches!(self, Shutdown::Closing { .. } | Shutdown::Done)
    }

    /// Whether the replica's followers should now move to another source. They should move at once if their
    /// region has another replica, and otherwise only at the end.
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
