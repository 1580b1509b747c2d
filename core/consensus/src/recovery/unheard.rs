//! The leaders for which an [inquiry](super::inquiry) is waiting.

use std::collections::{BTreeMap, BTreeSet};

use liana_model::{Millis, NodeId};

/// The leaders that have yet to answer a replica's present question.
pub type Inquiry = BTreeMap<NodeId, UnheardLeader>;

#[derive(Default)]
pub struct UnheardLeader {
    pub(super) contact: Contact,
    /// Those of its workers that have answered.
    pub(super) workers: BTreeSet<u32>,
    /// It has answered once already, so nothing waits for it.
    pub(super) is_asked_again: bool,
}

#[derive(Default, PartialEq)]
pub(super) enum Contact {
    #[default]
    Untried,
    OutOfReach,
    /// At this time, on the present connection, which loses no message.
    Asked(Millis),
}
