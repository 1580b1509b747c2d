//! What each side remembers of a [handover](super::handover).

use liana_model::{Millis, NodeId};

/// A handover that is under way.
#[derive(Clone, Copy)]
pub struct Handover {
    pub(super) successor: NodeId,
    pub(super) began: Millis,
    /// When the successor, which had the whole log, was first told to campaign.
    pub(super) told_at: Option<Millis>,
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
    /// Since when the voter has been healthy enough to ask for the primary's role.
    pub(super) healthy_since: Option<Millis>,
}
