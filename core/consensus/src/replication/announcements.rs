//! Lets every replica count the majority, so that it commits an entry half a round trip before the primary could tell it.
//!
//! ```text
//!   primary                 voter                  replica
//!      | ----- append -----> |                        |
//!      | ----- append -------|----------------------> |
//!      | ----- synced -------|----------------------> |
//!      | <-- acknowledgment  | ------- synced ------> |   commits
//! ```
//!
//! A voter *announces* an entry when it would acknowledge it, as a Paxos acceptor tells the learners. An entry is committed once
//! a majority has synced it in its own term, whoever knows that. These rules keep a replica's count as safe as the primary's, and
//! `testing/model-check` shows that each is needed:
//!
//! - A voter announces only an entry of its present term, and none while it is [recovering](crate::recovery::quorum).
//! - An announcement has a digest of the entry, since a [resumed primary](crate::recovery::own_proposals) may have proposed two.
//! - A replica does not count while its log has a change of members that it has not applied.
//!
//! A replica is told only by the fastest majority. Those messages take the place of the empty append with which a primary spreads
//! each commit, and of its response. The primary still does that on each tick, or at once if a voter is not healthy.

use liana_model::cluster::LogPosition;
use liana_model::{Millis, NodeId};
use liana_protocol::peer::Connections;
use liana_protocol::peer::raft::{EntryId, GroupMessage};

use crate::Consensus;

/// A voter's part.
impl Consensus {
    /// What must be announced once `last`, which is about to be written, has been synced.
    pub(crate) fn entry_to_announce(&self, last: &liana_log::LogEntry) -> Option<EntryId> {
        let counts = self.members.is_voter(self.node.id) && self.may_announce();
        let is_news = last.term == self.raft.term() && last.index > self.raft.commit_index();
        (counts && is_news && self.node.topology.regions_commit_locally())
            .then(|| EntryId::of(last.term, last.index, &last.data))
    }

    /// Names the entry at that index, unless it has been applied.
    pub fn entry_id(&self, index: u64) -> Option<EntryId> {
        self.raft.unapplied_entry(index).map(|entry| EntryId::of(entry.term, entry.index, &entry.data))
    }

    fn may_announce(&self) -> bool {
        fail::fail_point!("recovering-voter-announces", |_| true);
        !self.is_recovering()
    }

    pub(crate) fn announce(&mut self, entry: EntryId, connections: &mut Connections) {
        let Some(primary) = self.raft.primary().filter(|_| entry.term == self.raft.term()) else { return };
        if self.announcements.audience.as_ref().is_none_or(|(chosen_for, _)| *chosen_for != primary) {
            let is_told =
                |&peer: &NodeId| peer != primary && self.is_among_fastest(primary, peer, connections);
            self.announcements.audience = Some((primary, self.peers().filter(is_told).collect()));
        }
        for &peer in self.announcements.audience.iter().flat_map(|(_, peers)| peers) {
            self.send(peer, GroupMessage::Synced(entry), connections);
        }
        self.note_synced_by(self.node.id, entry);
    }

    /// Whether the replica needs this voter for a majority, when the entry goes from the primary by way of each voter. A voter that
    /// this one cannot reach is probably down, and is passed over.
    fn is_among_fastest(&self, primary: NodeId, replica: NodeId, connections: &Connections) -> bool {
        let topology = &self.node.topology;
        let distance = |from: NodeId, to: NodeId| match usize::from(from.max(to)) < topology.nodes().len() {
            true => topology.distance(from, to),
            false => Millis::from(u32::MAX),
        };
        let rank = |voter| {
            (voter != replica, voter != primary, distance(primary, voter) + distance(voter, replica), voter)
        };
        connections.is_up(replica)
            && !self.members.is_quorum(|voter| connections.is_up(voter) && rank(voter) < rank(self.node.id))
    }
}

/// Every secondary's part.
impl Consensus {
    /// An announcement can overtake its entry, and then waits for it.
    pub fn receive_announcement(&mut self, from: NodeId, entry: EntryId) {
        if entry.term != self.raft.term() || entry.index <= self.raft.commit_index() {
            return;
        }
        match self.raft.unapplied_entry(entry.index).filter(|own| own.term == entry.term) {
            Some(own) if entry == EntryId::of(own.term, own.index, &own.data) => {
                self.note_synced_by(from, entry)
            }
            Some(_) => {}
            None => self.announcements.keep_early(from, entry),
        }
    }

    /// Must be called after each append.
    pub(crate) fn count_early_announcements(&mut self) {
        for (from, entry) in std::mem::take(&mut self.announcements.early) {
            self.receive_announcement(from, entry);
        }
    }

    fn note_synced_by(&mut self, voter: NodeId, EntryId { term, index, .. }: EntryId) {
        if self.is_primary() {
            return;
        }
        self.announcements.note(voter, term, index);
        if let Some(index) = self.announcements.on_majority(&self.members)
            && !self.raft.has_unapplied_membership_change()
        {
            self.commit_if_in_log(LogPosition { term, index });
        }
    }
}

/// The primary's part.
impl Consensus {
    /// Must be called on each tick. It makes up for any announcement that was lost, or that a voter had to withhold.
    pub(crate) fn spread_commit(&mut self) {
        let others_count = self.node.topology.regions_commit_locally()
            && self.as_primary.as_ref().is_some_and(|primary| primary.recovering_peers.is_empty())
            && self.members.all_voters().all(|voter| self.is_healthy_member(voter));
        let was_deferred = self.raft.defer_spreading_commits(others_count);
        let commit = self.raft.commit_index();
        if let Some(primary) = &mut self.as_primary
            && std::mem::replace(&mut primary.spread_commit, commit) < commit
            && was_deferred
        {
            self.raft.spread_commit();
        }
    }
}
