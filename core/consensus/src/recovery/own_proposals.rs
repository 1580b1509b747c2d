//! Keeps a former primary from taking an entry of its own for another one of the same term and index.
//!
//! Raft compares entries by term and index, because a primary proposes only one entry at each. One that is resumed from a
//! snapshot of its memory proposes a second. Nothing on its disk shows that, and a peer that had the first from a third replica
//! has no mark by which to notice. But the resumed process must connect again, whether or not it restarts.
//!
//! So after a start or a new connection, a replica *doubts* its own uncommitted proposals. It takes no message that matches one
//! of them with a peer's entry until that peer has compared their hashes, and no vote from a peer that has not answered. If the
//! peer has another entry, that is the one which left the primary, and the proposals are dropped.

use liana_engine::WriteBatch;
use liana_model::NodeId;
use liana_model::cluster::LogPosition;
use liana_protocol::peer::Connections;
use liana_protocol::peer::raft::{Comparison, GroupMessage, ProposalHashes, RaftMessage, RaftMessageKind};
use xxhash_rust::xxh3::xxh3_64;

use super::doubt::OwnProposals;
use crate::Consensus;
use crate::EntryHeader;

impl Consensus {
    /// Must be called when the replica has been opened. A sole voter has no peer that could have had other entries committed.
    pub(crate) fn doubt_own_proposals(&mut self) {
        let last = self.raft.last_position();
        if self.raft.log().led_term() == Some(last.term) && self.members().all_voters().count() > 1 {
            let earlier = self.own_proposals.take().filter(|own| own.term == last.term).unwrap_or_default();
            self.own_proposals = Some(OwnProposals { term: last.term, doubted_at: last.index, ..earlier });
        }
    }

    /// Must be called when a connection to a member has come up.
    pub(crate) fn compare_proposals_afresh(&mut self, peer: NodeId, connections: &mut Connections) {
        self.doubt_own_proposals();
        if let Some(own) = &mut self.own_proposals {
            own.same_through.remove(&peer);
        }
        if !self.is_primary() {
            self.ask_to_compare_proposals(peer, connections);
        }
    }

    /// The proposals, while the log still ends with them and they are not known to be committed.
    fn doubted_proposals(&self) -> Option<&OwnProposals> {
        fail::fail_point!("own-proposals-not-compared", |_| None);
        self.own_proposals.as_ref().filter(|own| {
            let (last, committed) = (self.raft.last_position(), self.raft.commit_index());
            last.term == own.term && committed < last.index && committed <= own.doubted_at
        })
    }

    pub fn ask_to_compare_proposals(&self, peer: NodeId, connections: &mut Connections) {
        let Some(&OwnProposals { term, .. }) = self.doubted_proposals() else { return };
        let uncommitted = self.raft.log().unapplied_after(self.raft.commit_index());
        let mut entries = uncommitted.filter(|entry| entry.term == term).peekable();
        if let Some(first) = entries.peek().map(|entry| entry.index) {
            let hashes = entries.map(|entry| xxh3_64(&entry.data)).collect();
            let proposals = ProposalHashes { history: self.history(), term, first, hashes };
            self.send(peer, GroupMessage::CompareProposals(proposals), connections);
        }
    }

    /// Whether Raft would take the peer's entry at that position for a doubted proposal, which the peer has not compared.
    pub fn is_uncompared_proposal(&self, peer: NodeId, entry: LogPosition) -> bool {
        self.doubted_proposals().is_some_and(|own| {
            let known = self.raft.commit_index().max(own.same_through.get(&peer).copied().unwrap_or(0));
            entry.term == own.term && (known + 1..=self.raft.last_index()).contains(&entry.index)
        })
    }

    /// Returns whether the message must be dropped. A request for a vote only loses its commit index, so that no election waits.
    pub fn may_rely_on_own_proposals(
        &self,
        from: NodeId,
        message: &mut RaftMessage,
        connections: &mut Connections,
    ) -> bool {
        use RaftMessageKind::{Append, PreVoteResponse, VoteResponse};

        let Some(own) = self.doubted_proposals() else { return false };
        let is_unanswered = !own.same_through.contains_key(&from);
        let is_uncompared = |term, index| self.is_uncompared_proposal(from, LogPosition { term, index });
        let must_drop = match message.kind {
            Append => {
                let terms = [message.log_term].into_iter().chain(message.entries.iter().map(|entry| entry.0));
                terms.zip(0..).any(|(term, place)| is_uncompared(term, message.index.saturating_add(place)))
            }
            VoteResponse => is_unanswered,
            _ => false,
        };
        let hides_commit = message.kind != Append && is_uncompared(message.commit_term, message.commit);
        if hides_commit {
            (message.commit, message.commit_term) = (0, 0);
        }
        // A peer's log may have grown since its last answer. The new one arrives before its vote.
        let precedes_vote = message.kind == PreVoteResponse && message.reject.is_none();
        if must_drop || hides_commit || precedes_vote || (is_unanswered && message.term > own.term) {
            self.ask_to_compare_proposals(from, connections);
        }
        must_drop
    }

    /// Whether the log has another entry at that index than one that was proposed at `wall_us`. The time, in microseconds, is
    /// all that a state machine keeps of the last entry that it has applied.
    pub fn has_other_proposal_at(&self, index: u64, wall_us: u64) -> bool {
        let entry = self.doubted_proposals().and_then(|_| self.raft.log().entry(index));
        let header = entry.and_then(|entry| EntryHeader::decode(&entry.data).ok());
        header.is_some_and(|header| header.wall_us != wall_us)
    }

    /// Compares the last of a peer's proposals that this log has a counterpart of. If two branches differ, they do there.
    pub fn compare_proposals(
        &self,
        from: NodeId,
        theirs: &ProposalHashes,
        applied_wall_us: u64,
        connections: &mut Connections,
    ) {
        let log = self.raft.log();
        let places = theirs.hashes.iter().enumerate().rev();
        let common = places
            .map(|(place, &hash)| (theirs.first.saturating_add(place as u64), hash))
            .find(|&(index, _)| theirs.history == self.history() && log.term_at(index) == Some(theirs.term));
        let is_truncated = |index: u64| log.term_at(index.saturating_sub(1)).is_none();
        let comparison = match common {
            None => Comparison::SameThrough(0),
            Some((index, _)) if is_truncated(index) && index == self.applied().index => {
                Comparison::LastApplied { index, wall_us: applied_wall_us }
            }
            // A majority has committed an entry that the peer lacks, so none depends on the peer's copies of the earlier ones.
            Some((index, _)) if is_truncated(index) => Comparison::Superseded,
            Some((index, hash)) => match log.entry(index) {
                Some(own) if xxh3_64(&own.data) == hash => Comparison::SameThrough(index),
                Some(_) => Comparison::Superseded,
                None => return,
            },
        };
        self.send(from, GroupMessage::ProposalsCompared { term: theirs.term, comparison }, connections);
    }

    pub fn note_proposals_compared(&mut self, from: NodeId, term: u64, comparison: Comparison) {
        let same_through = match comparison {
            Comparison::SameThrough(index) => Some(index),
            Comparison::LastApplied { index, wall_us } => {
                Some(index).filter(|_| !self.has_other_proposal_at(index, wall_us))
            }
            Comparison::Superseded => None,
        };
        let is_doubted = self.doubted_proposals().is_some_and(|own| own.term == term);
        if let Some(own) = self.own_proposals.as_mut().filter(|_| is_doubted) {
            match same_through {
                Some(index) => _ = own.same_through.insert(from, index),
                None => own.are_refuted = true,
            }
        }
    }

    pub fn has_refuted_proposals(&self) -> bool {
        self.own_proposals.as_ref().is_some_and(|own| own.are_refuted)
    }

    /// Returns whether there were any, in which case the replica must be opened again. Another voter has each that was committed.
    pub fn drop_own_proposals(&mut self, batch: &mut WriteBatch) -> bool {
        let term = self.doubted_proposals().map(|own| own.term);
        self.own_proposals = None;
        term.inspect(|&term| self.raft.log_mut().drop_unapplied_of_term(term, batch)).is_some()
    }
}
