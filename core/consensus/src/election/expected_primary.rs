//! Lets commands go to a [handover](super::handover)'s successor while it is still being elected.
//!
//! The primary names its successor to every member as it closes its log. They send commands there at once, and the successor
//! queues them for its first entry. This is only a hint for routing. A command is appended by the elected primary of its term, or
//! else refused.

use liana_model::{NodeId, Now};
use liana_protocol::peer::raft::GroupMessage;
use liana_protocol::peer::{Connections, Primary};

use super::succession::ExpectedPrimary;
use crate::Consensus;
use crate::timeouts::{HANDOVER_TIMEOUT, LEASE_TICKS};

impl Consensus {
    /// Where commands should be sent: to the successor during a handover, and otherwise to the primary.
    pub fn primary_or_successor(&self) -> Option<Primary> {
        self.expected_primary().or(self.primary())
    }

    /// The term for which this replica may queue commands, since it is about to be elected in it.
    pub fn expected_term(&self) -> Option<u64> {
        self.expected_primary().filter(|it| it.node == self.node.id).map(|it| it.term)
    }

    fn expected_primary(&self) -> Option<Primary> {
        let ExpectedPrimary { successor, named_in, .. } = self.takeover.expected?;
        let is_being_elected = self.raft.term() == successor.term && self.primary().is_none();
        ((self.raft.term() == named_in || is_being_elected) && !self.standing.diverged).then_some(successor)
    }

    /// On a primary, tells the group who succeeds it, or that the handover has been given up.
    pub(super) fn name_successor(
        &mut self,
        successor: Option<Primary>,
        connections: &mut Connections,
        now: Now,
    ) {
        let (me, term) = (self.node.id, self.raft.term());
        if successor.is_some_and(|it| it.node != me && !connections.is_up(it.node)) {
            return;
        }
        self.receive_successor(me, term, successor, now);
        for member in self.members().all() {
            if member != me && connections.is_up(member) {
                self.send(member, GroupMessage::Successor { term, successor }, connections);
            }
        }
    }

    pub fn receive_successor(&mut self, from: NodeId, term: u64, successor: Option<Primary>, now: Now) {
        if self.primary() != Some(Primary { node: from, term }) {
            return;
        }
        let is_possible = |it: &Primary| {
            it.term > term
                && usize::from(it.node) < self.node.topology.nodes().len()
                && !(it.node == self.node.id && self.declines_handovers())
        };
        let expect = |successor| ExpectedPrimary { successor, named_in: term, named_at: now.steady };
        self.takeover.expected = successor.filter(is_possible).map(expect);
    }

    pub(crate) fn declines_handovers(&self) -> bool {
        self.is_recovering() || self.node.is_stopping
    }

    /// Must be called on each tick. The others give up on a silent successor sooner than on a silent primary, since their
    /// commands would be lost with it.
    pub(crate) fn give_up_on_late_successor(&mut self, now: Now) {
        let (me, is_silent) = (self.node.id, self.raft.election_timer() >= LEASE_TICKS);
        self.takeover.expected.take_if(|it| {
            now.since(it.named_at) >= HANDOVER_TIMEOUT || (is_silent && it.successor.node != me)
        });
    }
}
