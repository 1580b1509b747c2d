//! Passes the primary's role to another voter, which Raft calls leadership transfer.
//!
//! A handover begins when a preferred voter asks for it, or when the primary's node is stopping or is to lose its vote.
//! Any voter may ask a primary whose [disk is slow](super::slow_disk).
//! The primary then closes its log, names its *successor* to the group, and tells that voter to campaign at once.
//! To begin a new [era](liana_model::cluster::VoterChanges), it is its own successor.

use liana_model::{Millis, NodeId, Now};
use liana_protocol::peer::raft::GroupMessage;
use liana_protocol::peer::{Connections, Primary};

use super::succession::{Handover, Predecessor};
use crate::Consensus;
use crate::timeouts::{
    HANDOVER_DRAIN_TIMEOUT, HANDOVER_TIMEOUT, HEALTHY_BEFORE_HANDOVER, PREDECESSOR_ANSWERS_FOR,
    SUCCESSOR_CAMPAIGNS_WITHIN, TICK,
};

/// What the owner has yet to finish, and a handover may wait for.
#[derive(Clone, Copy)]
pub struct Workload {
    pub has_undecided_commands: bool,
    /// The next committed entry could be applied without waiting for the disk.
    pub can_apply: bool,
}

impl Consensus {
    /// On a primary, the node that has just handed the shard over to it, and so may still have clients to answer.
    pub fn predecessor(&self, now: Now) -> Option<NodeId> {
        let predecessor =
            self.takeover.predecessor.filter(|it| now.since(it.told_at) < PREDECESSOR_ANSWERS_FOR)?;
        self.is_primary().then_some(predecessor.node)
    }

    pub(crate) fn note_predecessor(&mut self, node: NodeId, now: Now) {
        self.takeover.predecessor = Some(Predecessor { node, told_at: now.steady });
    }

    /// A peer on a new connection may have restarted from an old disk, and mean other writes by the same numbers.
    pub(crate) fn forget_if_predecessor(&mut self, peer: NodeId) {
        self.takeover.predecessor.take_if(|predecessor| predecessor.node == peer);
    }

    /// The voter asks, rather than the primary offering, because only the voter knows whether it can reach a majority.
    pub fn request_handover_if_preferred(
        &mut self,
        is_current: bool,
        connections: &mut Connections,
        now: Now,
    ) {
        let me = self.node.id;
        if !self.could_take_over(is_current, connections) || self.disk_waits.was_relieved() {
            self.takeover.healthy_since = None;
            return;
        }
        let healthy_since = *self.takeover.healthy_since.get_or_insert(now.steady);
        if now.since(healthy_since) >= HEALTHY_BEFORE_HANDOVER
            && let Some(primary) = self.primary()
            && self.is_preferred_to(me, primary.node)
        {
            self.send(primary.node, GroupMessage::RequestHandover, connections);
        }
    }

    pub(super) fn could_take_over(&self, is_current: bool, connections: &Connections) -> bool {
        let reaches_majority =
            self.members().is_quorum(|voter| voter == self.node.id || connections.is_up(voter));
        is_current && reaches_majority && !self.node.is_stopping
    }

    /// A handover pauses writes, so it is worth making only to the voter of the best rank, or into the home region.
    fn is_preferred_to(&self, voter: NodeId, primary: NodeId) -> bool {
        if !self.members().voters.contains(&voter) {
            return false;
        }
        let topology = &self.node.topology;
        let is_at_home = |node| topology.region_of(node) == topology.primary_region(self.shard);
        match topology.group(self.shard).rank(voter) {
            Some(0) => voter != primary,
            Some(_) => is_at_home(voter) && !is_at_home(primary),
            None => false,
        }
    }

    pub fn receive_handover_request(&mut self, from: NodeId, can_apply: bool, now: Now) {
        // A voter that no longer hears the primary goes on asking for a while, but could never take over.
        if !self.is_caught_up(from) || !self.members().voters.contains(&from) {
            return;
        }
        let needs_relief = self.needs_relief(can_apply);
        let is_preferred = self.is_preferred_to(from, self.node.id);
        let Some(primary) = &mut self.as_primary else { return };
        if needs_relief {
            self.disk_waits.note_relieved();
        }
        if needs_relief || (is_preferred && primary.is_settled(now)) {
            primary.handover.get_or_insert(Handover::new(from, now.steady));
        }
    }

    /// Does nothing unless this replica is the primary, and some voter could take over.
    pub(crate) fn begin_handover_to_successor(&mut self, now: Now) {
        if let Some(successor) = self.best_successor() {
            self.begin_handover_to(successor, now);
        }
    }

    pub(crate) fn begin_handover_to(&mut self, successor: NodeId, now: Now) {
        if let Some(primary) = &mut self.as_primary {
            primary.handover.get_or_insert(Handover::new(successor, now.steady));
        }
    }

    /// The primary first applies the commands that it has accepted, unless it is stalled or the successor is far away.
    pub(crate) fn continue_handover(&mut self, workload: Workload, connections: &mut Connections, now: Now) {
        let Some(mut handover) = self.as_primary.as_ref().and_then(|primary| primary.handover) else {
            return;
        };
        let Handover { successor, began, has_closed_log, told_at } = handover;
        let new_era = self.era_to_begin().filter(|_| successor == self.node.id);
        let has_fallen_behind =
            new_era.is_none() && (successor == self.node.id || !self.is_caught_up(successor));
        let patience = SUCCESSOR_CAMPAIGNS_WITHIN + self.round_trip_to(successor);
        let has_declined = self.node.is_stopping && told_at.is_some_and(|at| now.since(at) >= patience);
        if has_fallen_behind || has_declined || now.since(began) >= HANDOVER_TIMEOUT {
            return self.abandon_handover(has_declined, connections, now);
        }
        if !has_closed_log {
            let term = new_era.unwrap_or(self.raft.term() + 1);
            self.name_successor(Some(Primary { node: successor, term }), connections, now);
        }
        // A candidate that doubts an uncommitted entry would drop its votes.
        let must_commit_log = new_era.is_some() && self.raft.commit_index() < self.raft.last_index();
        let tells_early = self.may_tell_behind_log(successor);
        let is_due = tells_early
            || !(workload.has_undecided_commands || must_commit_log)
            || self.is_stalled_primary(workload.can_apply)
            || now.since(began) >= HANDOVER_DRAIN_TIMEOUT;
        let is_told = tells_early || (is_due && self.raft.matched(successor) == self.raft.last_index());
        (handover.has_closed_log, handover.told_at) = (true, told_at.or(is_told.then_some(now.steady)));
        self.as_primary.as_mut().expect("only a primary hands over").handover = Some(handover);
        if is_due {
            match new_era {
                Some(first_term) => self.raft.succeed_itself_in(first_term),
                None => self.raft.hand_over_to(successor, tells_early),
            }
            self.update_role();
        }
    }

    fn abandon_handover(&mut self, has_declined: bool, connections: &mut Connections, now: Now) {
        let Some(primary) = &mut self.as_primary else { return };
        let Some(handover) = primary.handover.take() else { return };
        primary.unwilling_successors.extend(has_declined.then_some(handover.successor));
        self.raft.abort_handover();
        if handover.has_closed_log {
            self.name_successor(None, connections, now);
        }
    }

    /// Whether the order to campaign may follow the last entry on its way, which saves a round trip. The entries that are still
    /// being synced then commit only in the next term, so that pays only if a round trip takes longer than the disk does.
    fn may_tell_behind_log(&self, successor: NodeId) -> bool {
        self.round_trip_to(successor) >= TICK * (1 + self.disk_waits.longest_recent())
            && self
                .raft
                .peer(successor)
                .is_some_and(|it| it.is_replicating() && it.next_index() > self.raft.last_index())
            && !self.raft.has_unapplied_membership_change()
    }

    /// The log may name a node that this node's cluster config lacks.
    fn round_trip_to(&self, node: NodeId) -> Millis {
        let topology = &self.node.topology;
        if usize::from(node) < topology.nodes().len() { topology.distance(self.node.id, node) } else { 0 }
    }

    /// The healthy voter of the best rank that could take over, if this replica is the primary.
    pub fn best_successor(&self) -> Option<NodeId> {
        let unwilling = &self.as_primary.as_ref()?.unwilling_successors;
        let voters = self.members().voters.iter().copied().filter(|node| !unwilling.contains(node));
        voters
            .filter(|&node| node != self.node.id && self.is_healthy_member(node))
            .min_by_key(|&node| self.rank_of(node))
    }
}
