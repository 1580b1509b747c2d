//! Detects that a shard has lost more data than its voters can restore, so that it refuses to serve.
//!
//! There are two kinds of evidence.
//!
//! - **Too few intact voters.** A replica that is empty, damaged or rolled back knows it, and says that it is
//!   *rebuilding*. If the other voters are no majority, a committed entry may have been only on the disks that
//!   were lost. The rules for a returning voter then allow no election and no commit, and this module merely
//!   reports that. It is not latched, because the right disks may yet come back.
//! - **Divergence.** Voters that all return with old disks notice nothing. But a learner, a follower or a damaged
//!   copy has seen a later position, which is reported. A replica that passes that position without passing through
//!   it has proof of a loss, and so has a primary that commits a later entry without reaching it. That is latched on
//!   disk and spreads to the other replicas, and the group stops for good.
//!
//! Both end when an operator starts a new history.

use liana_model::history::{HistoryId, Relation, ShardPosition};
use liana_model::recovery::Loss;
use liana_model::{NodeId, Now};
use liana_protocol::peer::Connections;
use liana_protocol::peer::raft::{GroupMessage, ReplicaStatus};

use super::state::{LEASE_TICKS, Replica};
use crate::copies::SetAside;
use crate::engine::Draft;
use crate::state::Members;

impl Replica {
    pub fn history(&self) -> HistoryId {
        self.inventory.history
    }

    pub fn position(&self) -> ShardPosition {
        ShardPosition { history: self.history(), ..self.machine.position() }
    }

    pub fn relation(&self, other: &ShardPosition) -> Relation {
        self.machine.failover_log().relation(&self.position(), other)
    }

    pub fn is_rebuilding(&self) -> bool {
        self.inventory.rebuilding
    }

    pub fn loss(&self, now: Now) -> Option<Loss> {
        if self.inventory.diverged {
            return Some(Loss::Divergence);
        }
        // The peers' reports arrive at different times, and a recent commit outweighs them.
        (self.lacks_intact_majority() && !self.currency.is_current(now)).then_some(Loss::Majority)
    }

    /// The voters of which a majority must be intact, because they hold every committed entry between them.
    ///
    /// While the voters are being changed, the outgoing ones hold everything until an entry ends the change. So the
    /// incoming ones may lose their disks just as they are promoted, and still be rebuilt.
    pub(super) fn must_be_intact(&self) -> Members {
        let members = self.members();
        let is_ending = self.raft.store().regroupings().next().is_some()
            || self.office.as_ref().is_some_and(|office| office.regrouped_at > self.machine.applied().0);
        if members.outgoing.is_empty() || is_ending {
            return members.clone();
        }
        Members { voters: members.outgoing.clone(), ..Members::default() }
    }

    fn lacks_intact_majority(&self) -> bool {
        if !self.is_rebuilding() && self.evidence.rebuilding.is_empty() {
            return false;
        }
        let is_intact = |voter| match voter == self.host.me {
            true => !self.is_rebuilding(),
            false => !self.evidence.rebuilding.contains(&voter),
        };
        if self.machine.applied().0 > 0 {
            return !self.must_be_intact().is_quorum(is_intact);
        }
        // An empty replica does not know who votes now. It leaves the verdict to the primary, if it hears one.
        let hears_primary = self.primary().is_some() && self.raft.raft.election_elapsed < LEASE_TICKS;
        let lacks_majority =
            |nodes: &[NodeId]| 2 * nodes.iter().filter(|&&node| is_intact(node)).count() <= nodes.len();
        // While the shard moves, its new voters are all empty, and the old ones still have it.
        let placement = self.host.topology.placement(self.shard);
        !hears_primary && lacks_majority(&placement.target.voters) && lacks_majority(&placement.from)
    }

    /// To be called when the node starts. The sole voter of a recovery needs nobody's vote, so nothing would notice
    /// if its disk were a copy from before the other voters rejoined. The operator must give the order again.
    pub(crate) fn distrust_unfinished_recovery(&mut self) {
        let wants_others = self.host.topology.group(self.shard).voters != [self.host.me];
        if self.members().awaits_voters && self.members().is_voter(self.host.me) && wants_others {
            (self.inventory.rebuilding, self.recovering) = (true, true);
        }
    }

    /// Another node has seen the shard at this position.
    pub(crate) fn observe_position(&mut self, position: ShardPosition) {
        match self.relation(&position) {
            Relation::Diverged => self.diverge(),
            Relation::NotReached if position.history == self.history() => self.evidence.keep(position),
            _ => {}
        }
    }

    /// To be called after the state has advanced, and before anyone is told so.
    pub(super) fn review_evidence(&mut self) {
        // A peer that is still rebuilding says so again on its next beat.
        self.evidence.rebuilding.clear();
        let (failover_log, own) = (self.machine.failover_log(), self.position());
        if self.evidence.shows_divergence(own.entry, |other| failover_log.relation(&own, other)) {
            self.diverge();
        }
    }

    /// Deletes each damaged copy that the rebuilt replica is known to have passed. To finish rebuilding is not enough,
    /// since the peers that it was rebuilt from may all have had old disks.
    pub(super) fn delete_redundant_copies(&mut self, draft: &mut Draft) {
        if self.inventory.set_aside().is_empty() || self.is_rebuilding() || self.inventory.diverged {
            return;
        }
        for SetAside { number, position, .. } in self.inventory.set_aside().to_vec() {
            let is_redundant = match position.history {
                HistoryId::UNKNOWN => !self.machine.has_been_recovered(),
                history => {
                    history == self.history()
                        && matches!(self.relation(&position), Relation::Reached | Relation::Obsolete)
                }
            };
            if is_redundant {
                self.inventory_mut().delete_copy(number, draft);
            }
        }
    }

    pub(super) fn hear_status(&mut self, from: NodeId, status: ReplicaStatus) {
        if status.rebuilding {
            self.evidence.rebuilding.insert(from);
        } else {
            self.evidence.rebuilding.remove(&from);
        }
        if status.diverged && status.position.history == self.history() {
            self.diverge();
        }
        for position in status.unverified.into_iter().chain([status.position]) {
            self.observe_position(position);
        }
    }

    /// A peer that cannot be heard may have caught up. But a verdict of loss stands until something disproves it.
    pub(super) fn forget_status(&mut self, peer: NodeId) {
        if !self.lacks_intact_majority() {
            self.evidence.rebuilding.remove(&peer);
        }
    }

    /// Sends the status to each of the shard's other holders for which `is_wanted` is true.
    pub(super) fn send_status(&self, is_wanted: impl Fn(NodeId) -> bool, links: &mut Connections) {
        let (rebuilding, diverged) = (self.is_rebuilding(), self.inventory.diverged);
        // Evidence is passed on, so that the primary has it before it acknowledges a write.
        let unjudged = self.evidence.unjudged().collect();
        let status = ReplicaStatus { position: self.position(), unverified: unjudged, rebuilding, diverged };
        for peer in self.host.topology.placement(self.shard).holders() {
            if peer != self.host.me && links.is_up(peer) && is_wanted(peer) {
                self.send(peer, GroupMessage::Status(status.clone()), links);
            }
        }
    }

    /// Latches the divergence, and leaves the group.
    pub(super) fn diverge(&mut self) {
        if !self.inventory.diverged {
            tracing::error!(
                self.shard,
                "committed writes have been lost, so the shard refuses; run `liana recover`"
            );
            self.inventory_mut().diverged = true;
            let term = self.raft.raft.term;
            self.raft.raft.become_follower(term, raft::INVALID_ID);
            self.note_role();
        }
    }
}
