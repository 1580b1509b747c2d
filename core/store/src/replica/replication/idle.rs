//! A replica takes part in [heartbeat rounds](liana_consensus::replication::idle) only while it has no evidence of a loss that
//! an entry must decide.

use liana_consensus::replication::rounds::Confirmation;
use liana_model::{Millis, NodeId, Now};
use liana_protocol::peer::raft::HeartbeatRound;

use crate::event::Event;
use crate::replica::Replica;

impl Replica {
    pub(crate) fn confirm_if_majority(&mut self, round: HeartbeatRound, now: Now) -> Option<Confirmation> {
        if self.has_undecided_evidence() { None } else { self.consensus.confirm_if_majority(round, now) }
    }

    pub(crate) fn receive_heartbeat_request(&mut self, from: NodeId, term: u64) -> bool {
        !self.has_undecided_evidence() && self.consensus.receive_heartbeat_request(from, term)
    }

    pub(crate) fn receive_confirmation(
        &mut self,
        from: NodeId,
        confirmation: Confirmation,
        timestamp: Option<Millis>,
    ) -> bool {
        !self.has_undecided_evidence() && self.consensus.receive_confirmation(from, confirmation, timestamp)
    }

    pub(crate) fn confirmed_event(&self) -> Event {
        Event::Confirmed { shard: self.shard, watermark: self.watermark() }
    }
}
