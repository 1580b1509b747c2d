//! Tells how far the other replicas have come, while the shard has no primary.
//!
//! A replica that is not current sends its position to its peers on each heartbeat tick. So a replica knows whether it is
//! behind. It can then catch up, and tell its followers, which would otherwise each have to connect to
//! all of those peers.

use liana_model::history::ShardPosition;
use liana_model::{Millis, NodeId, Now};

use crate::Consensus;
use crate::timeouts::LEASE_TICKS;

impl Consensus {
    /// Returns for how long the peer has been reporting its position.
    pub fn note_position_of(&mut self, peer: NodeId, position: ShardPosition, now: Now) -> Millis {
        self.peer_positions.note(peer, position, now)
    }

    /// The furthest position that a peer in another region has just reported. It is `None` if the shard may have a
    /// current replica, because those report nothing.
    pub fn furthest_in_other_regions(&self, now: Now) -> Option<ShardPosition> {
        let is_stuck = |primary: NodeId| {
            primary == self.node.id || self.peer_positions.0.get(&primary).is_some_and(|it| it.is_recent(now))
        };
        let may_commit = self.has_live_primary() && !self.raft.primary().is_some_and(is_stuck);
        if may_commit || self.freshness.is_current(now) {
            return None;
        }
        let is_remote = |peer| self.node.topology.distance(self.node.id, peer) > 0;
        let reports =
            self.peer_positions.0.iter().filter(|(peer, it)| is_remote(**peer) && it.is_recent(now));
        reports.map(|(_, report)| report.position).max_by_key(|position| (position.history, position.version))
    }

    pub fn has_live_primary(&self) -> bool {
        self.is_primary() || (self.primary().is_some() && self.raft.election_timer() < LEASE_TICKS)
    }
}
