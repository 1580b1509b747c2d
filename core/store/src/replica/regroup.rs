//! Moves a group towards the shape's target, one entry at a time:
//!
//! 1. every new holder becomes a learner, and catches up from the log or a snapshot;
//! 2. the new voters join the old ones, so that each decision takes a majority of both;
//! 3. the lead passes to a new voter, if need be, and the old ones become learners;
//! 4. the group records that it has arrived.
//!
//! So it never has fewer sound voters than before, and can lose at each step what it could lose at either end. The
//! old holders go on feeding their followers until a later shape lets them go.

use liana_model::cluster::LogPosition;
use liana_model::{NodeId, Now};
use raft::ProgressState;

use super::envelope::raft_id;
use super::membership;
use super::state::Replica;
use crate::engine::{DiskError, Result, decode};
use crate::state::{EntryPayload, Members};

impl Replica {
    /// To be called on each beat.
    pub(super) fn regroup(&mut self, now: Now) {
        let Some(office) = &mut self.office else { return };
        // A peer keeps up if it has now what was committed a second ago.
        office.commits.rotate_left(1);
        office.commits[3] = self.raft.raft.raft_log.committed;
        let (applied, term) = self.machine.applied();
        let free = term == office.term && applied >= office.regrouped_at && office.handover.is_none();
        if !free || self.host.topology.epoch() < self.members().epoch {
            return;
        }
        if !self.members().voters.contains(&self.host.me) {
            return self.abdicate(now);
        }
        let next = self.next_members().filter(|next| next != self.members());
        if let Some(office) = self.office.as_mut().filter(|_| next.is_some()) {
            (office.regroup, office.tick_due) = (next, true);
        }
    }

    fn next_members(&self) -> Option<Members> {
        let (members, placement) = (self.members(), self.host.topology.placement(self.shard));
        let stamped = Members { epoch: self.host.topology.epoch(), arrived: false, ..members.clone() };
        if !members.outgoing.is_empty() {
            let learners = members.learners.iter().copied().chain(members.retiring()).collect();
            // The new voters must have answered since they were promoted. They may have lost their disks just then.
            let applied = self.machine.applied().0;
            let has_committed_jointly =
                self.office.as_ref().is_some_and(|office| applied > office.regrouped_at);
            let ready = has_committed_jointly && members.is_quorum(|node| self.keeps_up(node));
            return ready.then_some(Members { outgoing: Vec::new(), learners, ..stamped });
        }
        let learners: Vec<_> = placement.holders().filter(|&node| !members.is_voter(node)).collect();
        if !are_same(&learners, &members.learners) {
            return Some(Members { learners, ..stamped });
        }
        let voters = &placement.target.voters;
        if !are_same(voters, &members.voters) {
            let learners = learners.into_iter().filter(|node| !voters.contains(node)).collect();
            let (voters, outgoing) = (voters.clone(), members.voters.clone());
            // After a recovery any majority is better than one voter, and a voter may be gone for good.
            let ready = members.awaits_voters
                || voters.iter().all(|&node| members.is_voter(node) || self.keeps_up(node));
            let joint = Members { voters, outgoing, learners, awaits_voters: false, ..stamped };
            return (ready && joint.is_quorum(|node| self.keeps_up(node))).then_some(joint);
        }
        if members.awaits_voters {
            return Some(Members { awaits_voters: false, ..stamped });
        }
        let whole =
            placement.target.replicas().all(|node| placement.from.contains(&node) || self.keeps_up(node));
        (placement.is_moving() && whole).then_some(Members { arrived: true, ..stamped })
    }

    /// Whether the peer's word counts, and it has nearly all of this leader's log.
    pub(super) fn keeps_up(&self, node: NodeId) -> bool {
        let is_trusted = self.office.as_ref().is_some_and(|office| !office.recovering_peers.has(node));
        is_trusted && (node == self.host.me || self.is_level(node))
    }

    pub(super) fn is_level(&self, node: NodeId) -> bool {
        let known = self.office.as_ref().zip(self.raft.raft.prs().get(raft_id(node)));
        known.is_some_and(|(office, peer)| {
            peer.state == ProgressState::Replicate && peer.matched >= office.commits[0]
        })
    }

    /// The machine has applied a change of the group, which was `old`.
    pub(super) fn regrouped(&mut self, old: &Members) -> Result<()> {
        let members = self.machine.members();
        for change in membership::changes(old, members) {
            let damage =
                |error| DiskError::Invalid(format!("shard {} has an impossible group: {error}", self.shard));
            self.raft.apply_conf_change(&change).map_err(damage)?;
        }
        self.transfers.retain(|&to, _| members.has(to));
        if let Some(office) = &mut self.office {
            tracing::info!(self.shard, ?members, "regrouped");
            for gone in old.all().filter(|&node| !members.has(node)) {
                office.recovering_peers.forget(gone);
                office.snapshot_orders.remove(&gone);
            }
            if !members.is_voter(self.host.me) {
                let term = self.raft.raft.term;
                self.raft.raft.become_follower(term, raft::INVALID_ID);
            }
        }
        self.note_role();
        Ok(())
    }

    /// Whether a log that ends so could lead. One that lacks the shard's last arrival is from before a move, and may
    /// have a group in mind whose other members have deleted their replicas, and so would vote for anything.
    pub(super) fn is_recent(&self, term: u64, index: u64) -> bool {
        LogPosition { term, index } >= self.host.topology.placement(self.shard).arrived
    }

    /// A shape that is older than the log cannot let the replica go: a later one may have made it a voter. No shape
    /// can let a copy go that is set aside, because the same damage may have taken the node back to an old shape.
    /// Nor can one let go of the only voter of a recovery, whose copy may be the last.
    pub(crate) fn is_unwanted(&self) -> bool {
        let topology = &self.host.topology;
        let logged = self
            .raft
            .store()
            .regroupings()
            .filter_map(|entry| decode::<EntryPayload>(&entry.data).ok()?.members);
        !topology.placement(self.shard).holders().any(|node| node == self.host.me)
            && self.inventory.set_aside().is_empty()
            && !(self.members().awaits_voters && self.members().is_voter(self.host.me))
            && logged.map(|members| members.epoch).fold(self.members().epoch, u64::max) <= topology.epoch()
    }
}

fn are_same(some: &[NodeId], others: &[NodeId]) -> bool {
    some.len() == others.len() && some.iter().all(|node| others.contains(node))
}
