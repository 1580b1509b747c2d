//! What an [idle](super::idle) shard remembers of its heartbeat rounds.

use std::collections::BTreeMap;

use liana_model::{Millis, NodeId, Now};

/// A primary's state for the heartbeat rounds of one term. A round is identified by the time at which it began.
#[derive(Default)]
pub struct HeartbeatRounds {
    /// The last heartbeat tick began a round, and no entry has been proposed since.
    pub is_idle: bool,
    /// When each member last responded to anything.
    pub(super) heard_at: BTreeMap<NodeId, Millis>,
    /// The latest round to which each member has responded.
    pub(super) responses: BTreeMap<NodeId, Millis>,
    /// The latest round that has been confirmed.
    pub(super) confirmed: Millis,
}

impl HeartbeatRounds {
    pub fn note_heard(&mut self, member: NodeId, now: Now) {
        self.heard_at.insert(member, now.steady);
    }
}

/// Says that at the wall time `wall_us`, nothing after `index` had been committed.
#[derive(Clone, Copy)]
pub struct Confirmation {
    pub index: u64,
    pub wall_us: u64,
}
