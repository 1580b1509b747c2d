//! Moves a group to the *target* that the cluster config names, one log entry at a time.
//!
//! 1. Every node that is to gain a replica becomes a learner, and catches up from the log or from a snapshot.
//! 2. The new voters join the old ones in *joint consensus*, in which each decision takes a majority of both sets.
//! 3. The primary hands over to a new voter, if need be, and is elected again in a new
//!    [era](liana_model::cluster::VoterChanges). The old voters then become learners.
//! 4. The group records that it has *arrived* at its target.
//!
//! So at each step the group survives the failures that it would survive at either end. Only a leader that is away may
//! become a voter without having caught up. The old replicas go on serving their followers until a later cluster config removes them. A
//! deleted replica can no longer refuse a candidate with a stale log, so that config records the log position of the
//! arrival, and every voter refuses a candidate whose log ends before it.
//!
//! The primary keeps no plan. On each heartbeat tick it compares the members with the target and works out the next
//! step, so a new primary simply carries on.

use liana_engine::Result;
use liana_model::cluster::{LogPosition, Members, TERMS_PER_ERA};
use liana_model::{NodeId, Now};

use crate::Consensus;
use crate::EntryHeader;

impl Consensus {
    /// On a primary, schedules the next membership change, if one is due. Must be called on each heartbeat tick.
    pub(crate) fn advance_membership(&mut self, now: Now) {
        let Some(primary) = &mut self.as_primary else { return };
        primary.note_commit_index(self.raft.commit_index());
        // Having applied an entry of its own term, the primary has applied every change that earlier primaries made.
        let applied = self.applied;
        let has_applied_last_change =
            applied.term == primary.term && applied.index >= primary.membership_change_index;
        let is_settled = primary.is_settled(now);
        if !has_applied_last_change || primary.handover.is_some() || self.config_is_older_than_members() {
            return;
        }
        if !self.members().voters.contains(&self.node.id) {
            self.begin_handover_to_successor(now);
            return;
        }
        let Some(next) = self.next_members().filter(|next| next != self.members()) else { return };
        if self.era_to_begin().is_some() {
            if is_settled {
                self.begin_handover_to(self.node.id, now);
            }
        } else if let Some(primary) = &mut self.as_primary {
            primary.next_members = Some(next);
            primary.is_entry_due = true;
        }
    }

    /// A primary that has not heard of the latest cluster config would move the group back.
    fn config_is_older_than_members(&self) -> bool {
        fail::fail_point!("move-towards-old-config", |_| self.node.topology.epoch() < 1);
        self.node.topology.epoch() < self.members().epoch
    }

    /// The members after the next step, or `None` if the group is not ready for that step.
    fn next_members(&self) -> Option<Members> {
        let members = self.members();
        let placement = self.node.topology.placement(self.shard);
        let base = Members { epoch: self.node.topology.epoch(), arrived: false, ..members.clone() };
        if !members.outgoing.is_empty() {
            return self.leave_joint_consensus(base);
        }
        let learners: Vec<_> = placement.holders().filter(|&node| !members.is_voter(node)).collect();
        if !are_same_nodes(&learners, &members.learners) {
            return Some(Members { learners, ..base });
        }
        if !are_same_nodes(&placement.target.voters, &members.voters) {
            let next = Members { learners, ..base };
            return self
                .enter_joint_consensus(&placement.target.voters, next.clone())
                .or_else(|| self.enter_joint_consensus(&self.with_lapsed_vote_restored()?, next));
        }
        if members.awaits_voters {
            return Some(Members { awaits_voters: false, ..base });
        }
        let has_shard = |node| placement.from.contains(&node) || self.is_healthy_member(node);
        if placement.is_moving() && placement.target.replicas().all(has_shard) {
            return Some(Members { arrived: true, ..base });
        }
        None
    }

    /// The voters and one more of the target's, if a vote has lapsed. The group would otherwise survive no failure until the
    /// target's last copy has been built.
    fn with_lapsed_vote_restored(&self) -> Option<Vec<NodeId>> {
        fail::fail_point!("lapsed-vote-awaits-copy", |_| None);
        let (topology, voters) = (&self.node.topology, &self.members().voters);
        let ready = topology.group(self.shard).voters.iter().copied();
        let mut ready = ready.filter(|&node| !voters.contains(&node) && self.is_healthy_member(node));
        ready.find_map(|node| topology.with_vote_restored_to(node, voters))
    }

    fn enter_joint_consensus(&self, new_voters: &[NodeId], mut next: Members) -> Option<Members> {
        let members = self.members();
        // After `liana recover`, any majority is better than one voter, and some voter may be gone for good.
        let are_ready = members.awaits_voters
            || new_voters.iter().all(|&node| members.is_voter(node) || self.is_healthy_member(node))
            || self.may_promote_absent(new_voters);
        next.outgoing = std::mem::replace(&mut next.voters, new_voters.to_vec());
        next.learners.retain(|node| !new_voters.contains(node));
        next.awaits_voters = false;
        if are_ready && next.is_quorum(|node| self.is_healthy_member(node)) { Some(next) } else { None }
    }

    /// A target names a voter that is away only if no other replica can have its vote. To wait for it would also hold up every later
    /// repair. So the group goes on, if it then survives a further failure, and as many as now if an absent voter lacks the shard.
    fn may_promote_absent(&self, new_voters: &[NodeId]) -> bool {
        fail::fail_point!("move-awaits-absent-voter", |_| false);
        let (members, topology) = (self.members(), &self.node.topology);
        let spare = |voters: &[NodeId]| {
            let healthy = voters.iter().filter(|&&voter| self.is_healthy_member(voter)).count();
            healthy.saturating_sub(voters.len() / 2 + 1)
        };
        let mut unready =
            new_voters.iter().filter(|&&it| !members.is_voter(it) && !self.is_healthy_member(it));
        let may_be_empty =
            topology.placement(self.shard).awaited_copies().any(|it| unready.clone().any(|&node| node == it));
        let needed = if may_be_empty { spare(&members.voters).max(1) } else { 1 };
        unready.all(|&node| topology.upkeep().is_away(node)) && spare(new_voters) >= needed
    }

    fn leave_joint_consensus(&self, mut next: Members) -> Option<Members> {
        let members = self.members();
        // The new voters must have responded since they were promoted, because they may have lost their disks just
        // then.
        let has_committed_jointly = self
            .as_primary
            .as_ref()
            .is_some_and(|primary| self.applied().index > primary.membership_change_index);
        if !has_committed_jointly || !members.is_quorum(|node| self.is_healthy_member(node)) {
            return None;
        }
        if !self.old_disks_cannot_undo_change() {
            return None;
        }
        next.learners.extend(members.retiring());
        next.outgoing.clear();
        Some(next)
    }

    /// More of the outgoing voters must know of the change than the new group may lose, or they could all be without it,
    /// and elect a primary unanimously. From three voters to five, that takes all three. A voter that is gone for good
    /// is excused once the operator removes it, or the controller takes its vote. To replace it first and grow afterwards would
    /// leave it just as ignorant.
    fn old_disks_cannot_undo_change(&self) -> bool {
        fail::fail_point!("growth-without-every-old-voter", |_| true);
        let Members { voters, outgoing, .. } = self.members();
        let change_index = self.as_primary.as_ref().map_or(0, |primary| primary.membership_change_index);
        let knows = |&node: &NodeId| node == self.node.id || self.raft.matched(node) > change_index;
        let topology = &self.node.topology;
        let is_excused = |&node: &NodeId| {
            let has_lost_vote =
                topology.upkeep().is_away(node) && topology.group(self.shard).rank(node).is_none();
            fail::fail_point!("growth-awaits-replaced-voter", has_lost_vote, |_| false);
            !topology.changes().is_staying(node) || has_lost_vote
        };
        outgoing.iter().filter(|node| knows(node)).count() > (voters.len() - 1) / 2
            || outgoing.iter().all(|node| knows(node) || is_excused(node))
    }

    /// Acts on a membership change that the state machine has just applied.
    pub(crate) fn members_changed(&mut self, former: &Members) -> Result<()> {
        self.announcements.audience = None;
        let members = &self.members;
        self.raft.change_members(former, members)?;
        if let Some(primary) = &mut self.as_primary {
            tracing::info!(self.shard, ?members, "changed the group's members");
            for removed in former.all().filter(|&node| !members.has(node)) {
                primary.recovering_peers.forget(removed);
                primary.snapshots.cancel(removed);
            }
            if !members.is_voter(self.node.id) {
                self.raft.step_down();
            }
        }
        self.update_role();
        Ok(())
    }

    /// The first term of the era to which the primary must skip before the former voters retire, if it has yet to.
    pub(crate) fn era_to_begin(&self) -> Option<u64> {
        let (topology, members) = (&self.node.topology, self.members());
        let first_term = members.epoch.saturating_mul(TERMS_PER_ERA);
        let is_changing_voters = !members.outgoing.is_empty() && topology.placement(self.shard).is_moving();
        let is_due = is_changing_voters && self.raft.term() < first_term;
        is_due.then_some(first_term)
    }

    /// The members that the log's unapplied entries name, oldest first.
    pub fn logged_members(&self) -> impl Iterator<Item = Members> {
        let changes = self.raft.log().unapplied_membership_changes();
        changes.filter_map(|entry| EntryHeader::decode(&entry.data).ok()?.members)
    }

    /// Whether a log that ends at `log_end` includes the shard's last arrival, as a candidate's log must. An older log
    /// may name a group whose other members have since deleted their replicas, and so would vote for anyone.
    pub fn includes_last_move(&self, log_end: LogPosition) -> bool {
        log_end >= self.node.topology.placement(self.shard).arrived
    }
}

fn are_same_nodes(some: &[NodeId], others: &[NodeId]) -> bool {
    some.len() == others.len() && some.iter().all(|node| others.contains(node))
}
