//! Keeps a former primary from taking an entry of its own for another one of the same term and index.
//!
//! Raft compares entries by term and index, because a primary proposes only one entry at each. One that is resumed from a
//! snapshot of its memory proposes a second, and after a restart nothing on its disk shows that. So a replica that starts with
//! unapplied proposals of its own sends their hashes to each peer, and until that has answered, lets it neither commit them
//! nor elect this replica. If the peer has another entry, that is the one which left the primary, and the proposals are dropped.

use std::collections::BTreeSet;

use liana_model::NodeId;
use liana_model::format::Format;
use liana_model::history::ShardPosition;
use liana_protocol::peer::Connections;
use liana_protocol::peer::raft::{GroupMessage, ProposalHashes, RaftMessageKind};
use xxhash_rust::xxh3::xxh3_64;

use crate::engine::{WriteBatch, decode};
use crate::replica::Replica;
use crate::state::EntryPayload;

/// The unapplied entries that the replica had proposed before it was opened.
pub struct OwnProposals {
    hashes: ProposalHashes,
    compared_with: BTreeSet<NodeId>,
    are_refuted: bool,
}

impl Replica {
    /// Must be called when the replica has been opened. A sole voter has no peer that could have had other entries committed.
    pub(crate) fn find_own_proposals(&mut self) {
        let entries = self.raft.own_proposals();
        let Some(first) = entries.first().filter(|_| self.members().all_voters().count() > 1) else { return };
        let hashes = ProposalHashes {
            history: self.history(),
            term: first.term,
            first: first.index,
            hashes: entries.iter().map(|entry| xxh3_64(&entry.data)).collect(),
        };
        self.own_proposals =
            Some(OwnProposals { hashes, compared_with: BTreeSet::new(), are_refuted: false });
    }

    /// The proposals, while the log still ends with them and they are not known to be committed.
    fn doubted_proposals(&self) -> Option<&OwnProposals> {
        self.own_proposals.as_ref().filter(|own| {
            self.raft.last_position().term == own.hashes.term
                && self.raft.commit_index() < self.raft.last_index()
        })
    }

    /// Sends the hashes to a peer that has yet to compare them. Returns whether it is such a peer.
    pub(crate) fn ask_to_compare_proposals(&self, peer: NodeId, connections: &mut Connections) -> bool {
        fail::fail_point!("own-proposals-not-compared", |_| false);
        let own = self.doubted_proposals().filter(|own| !own.compared_with.contains(&peer));
        let Some(own) = own.filter(|_| self.node.topology.format() >= Format::SAFEGUARDS) else {
            return false;
        };
        self.send(peer, GroupMessage::CompareProposals(own.hashes.clone()), connections);
        true
    }

    /// Returns whether the message must be dropped. A request for a vote only loses its commit index, so that no election waits.
    pub(crate) fn may_rely_on_own_proposals(
        &self,
        from: NodeId,
        message: &mut GroupMessage,
        connections: &mut Connections,
    ) -> bool {
        use RaftMessageKind::{Append, PreVoteResponse, VoteResponse};

        match message {
            GroupMessage::Raft(message) if self.ask_to_compare_proposals(from, connections) => {
                (message.commit, message.commit_term) = (0, 0);
                matches!(message.kind, Append | PreVoteResponse | VoteResponse)
            }
            GroupMessage::Snapshot(_) => self.ask_to_compare_proposals(from, connections),
            _ => false,
        }
    }

    /// An entry's version is never below its time, so a later proposal is not the entry that a follower has seen there.
    pub(crate) fn has_later_proposal_at(&self, reported: &ShardPosition) -> bool {
        let entry = self.doubted_proposals().and_then(|_| self.raft.log().entry(reported.entry.index));
        let payload = entry.and_then(|entry| decode::<EntryPayload>(&entry.data).ok());
        payload.is_some_and(|payload| payload.wall_us > reported.version)
    }

    /// Compares the last of a peer's proposals that this log has a counterpart of. If two branches differ, they do there.
    pub(crate) fn compare_proposals(
        &self,
        from: NodeId,
        theirs: &ProposalHashes,
        connections: &mut Connections,
    ) {
        let log = self.raft.log();
        let places = theirs.hashes.iter().enumerate().rev();
        let common = places
            .map(|(place, &hash)| (theirs.first.saturating_add(place as u64), hash))
            .find(|&(index, _)| theirs.history == self.history() && log.term_at(index) == Some(theirs.term));
        let differ = common
            .is_some_and(|(index, hash)| log.entry(index).is_some_and(|own| xxh3_64(&own.data) != hash));
        self.send(from, GroupMessage::ProposalsCompared { term: theirs.term, differ }, connections);
    }

    pub(crate) fn note_proposals_compared(&mut self, from: NodeId, term: u64, differ: bool) {
        let is_doubted = self.doubted_proposals().is_some_and(|own| own.hashes.term == term);
        if let Some(own) = self.own_proposals.as_mut().filter(|_| is_doubted) {
            own.compared_with.insert(from);
            own.are_refuted |= differ;
        }
    }

    pub(crate) fn has_refuted_proposals(&self) -> bool {
        self.own_proposals.as_ref().is_some_and(|own| own.are_refuted)
    }

    /// Returns whether there were any, in which case the replica must be opened again. Another voter has each that was committed.
    pub(crate) fn drop_own_proposals(&mut self, batch: &mut WriteBatch) -> bool {
        let Some(own) = self.own_proposals.take() else { return false };
        self.raft.log_mut().drop_unapplied_of_term(own.hashes.term, batch);
        true
    }
}
