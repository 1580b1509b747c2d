//! What each side remembers of a [handover](super::handover).

use liana_model::{Millis, NodeId};
use liana_protocol::peer::Primary;

use crate::entry_clock::EntryClock;

/// A handover that is under way.
#[derive(Clone, Copy)]
pub struct Handover {
    pub(super) successor: NodeId,
    pub(super) began: Millis,
    /// The log closes on the next tick, so that no write waits for that.
    pub(crate) has_closed_log: bool,
    /// When the successor, which had been sent the whole log, was first told to campaign.
    pub(super) told_at: Option<Millis>,
}

impl Handover {
    pub(super) fn new(successor: NodeId, began: Millis) -> Handover {
        Handover { successor, began, has_closed_log: false, told_at: None }
    }
}

/// The successor that a primary has named, with that primary's term and the time.
#[derive(Clone, Copy)]
pub(super) struct ExpectedPrimary {
    pub(super) successor: Primary,
    pub(super) named_in: u64,
    pub(super) named_at: Millis,
}

/// The primary that last told this replica to campaign, and when.
#[derive(Clone, Copy)]
pub(super) struct Predecessor {
    pub(super) node: NodeId,
    pub(super) told_at: Millis,
}

/// A voter's side of a handover.
#[derive(Default)]
pub struct Takeover {
    pub(super) predecessor: Option<Predecessor>,
    pub(super) expected: Option<ExpectedPrimary>,
    pub(crate) entry_clock: EntryClock,
    /// Since when the voter has been healthy enough to ask for the primary's role.
    pub(super) healthy_since: Option<Millis>,
}
