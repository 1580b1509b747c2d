//! Keeps a voter that may have forgotten its votes and entries from breaking Raft's safety.
//!
//! # The problem
//!
//! 1. Of the voters A, B and C, the primary A commits a write with B's acknowledgment. C has not received the write.
//! 2. B comes back with a disk from yesterday, and A is cut off.
//! 3. C campaigns. B sees nothing wrong with C's log and votes for it, so C is elected without the write.
//!
//! B can do the same harm with an acknowledgment: if it has forgotten that it voted in a later term, it helps a deposed
//! primary to commit. And nothing on B's disk shows that the disk is old.
//!
//! # The rules
//!
//! Every replica that starts is therefore *recovering*. It follows the log like any other, but each of its messages
//! carries, in the field `recovery_nonce`, its *boot nonce*, a random number that it drew at the start.
//!
//! 1. **A recovering voter's vote or acknowledgment does not count towards a majority.**
//! 2. **Unanimity counts anyway.** If *every* voter agrees, then so do the voters that forgot nothing, and they are a
//!    majority. This is how a cluster comes back from a power cut, after which all of its voters are recovering.
//! 3. **Unanimity does not count if a majority is known to have lost data.** The second rule assumes that only a
//!    minority has forgotten anything. A replica that is empty, damaged or rolled back knows that it has, and says that
//!    it is *rebuilding*. The other voters are *intact*, and they must be a majority.
//! 4. **A replica stops recovering when it applies an entry with its boot nonce.** The primary puts the nonces of
//!    its recovering peers into each entry. Such an entry was proposed after the replica started, and was committed
//!    without relying on it, so the replica now holds all that it ever acknowledged.
//!
//! During joint consensus, "every voter" means those of both sets. It leaves out an [excused](super::excused) voter.
//!
//! raft-rs knows nothing of these rules. A [`VoteTally`] stands between a candidate and its votes, and
//! [`RecoveringPeers`] stands between a primary and its acknowledgments. Each passes on only what counts.
//! `testing/model-check` checks a model of the same rules exhaustively.

use std::collections::BTreeMap;

use liana_model::NodeId;
use liana_model::cluster::Members;
use liana_protocol::peer::raft::{RaftMessage, RaftMessageKind};

/// The state of the candidate itself, whose own vote is not in its tally.
#[derive(Clone, Copy)]
pub struct Candidate {
    pub recovering: bool,
    pub rebuilding: bool,
}

/// The grants that a candidate has received from other voters, in one round of votes or of pre-votes.
#[derive(Default)]
pub struct VoteTally {
    /// The kind and the term of the grants.
    round: Option<(RaftMessageKind, u64)>,
    grants: BTreeMap<NodeId, RaftMessage>,
}

impl VoteTally {
    /// A grant of another round replaces all the earlier grants.
    pub fn add(&mut self, from: NodeId, grant: RaftMessage) {
        let round = Some((grant.kind, grant.term));
        if self.round != round {
            self.round = round;
            self.grants.clear();
        }
        self.grants.insert(from, grant);
    }

    /// Whether the voter has said, in a grant of this term, that it is recovering.
    pub fn is_recovering(&self, voter: NodeId, term: u64) -> bool {
        self.grants.get(&voter).is_some_and(|grant| grant.term == term && grant.recovery_nonce.is_some())
    }

    /// The grants that Raft may be shown. A majority of `must_be_intact` must be intact for unanimity to count.
    pub fn grants_that_count(
        &self,
        candidate: Candidate,
        members: &Members,
        must_be_intact: &Members,
    ) -> Vec<(NodeId, RaftMessage)> {
        let is_unanimous = self.grants.len() + 1 == members.all_voters().count();
        // In a unanimous vote, the only voter without a grant is the candidate.
        let is_intact = |voter| {
            members.is_voter(voter)
                && !self.grants.get(&voter).map_or(candidate.rebuilding, |grant| grant.rebuilding)
        };
        let all_count = is_unanimous && unanimity_counts(must_be_intact, is_intact);
        let counted =
            self.grants.iter().filter(|(_, grant)| all_count || counts_towards_majority(candidate, grant));
        counted.map(|(&from, grant)| (from, grant.clone())).collect()
    }
}

/// Raft always counts the candidate's own vote, even if the candidate is recovering. So the other voters' grants are
/// then withheld from raft-rs, until all of them have come.
fn counts_towards_majority(candidate: Candidate, grant: &RaftMessage) -> bool {
    fail::fail_point!("vote-from-old-disk", |_| true);
    !candidate.recovering && grant.recovery_nonce.is_none()
}

fn unanimity_counts(must_be_intact: &Members, is_intact: impl Fn(NodeId) -> bool) -> bool {
    fail::fail_point!("unanimity-of-empty-voters", |_| true);
    must_be_intact.is_quorum(is_intact)
}

/// What a primary knows, in this term, about the peers that are recovering.
#[derive(Default)]
pub struct RecoveringPeers {
    peers: BTreeMap<NodeId, RecoveringPeer>,
}

#[derive(Clone, Copy)]
struct RecoveringPeer {
    boot_nonce: u64,
    rebuilding: bool,
    /// The highest index that the peer has acknowledged. Raft may have been told of less.
    acknowledged: u64,
}

impl RecoveringPeers {
    /// Returns whether the response is the first to show that the peer has started again.
    pub fn note_response(&mut self, from: NodeId, response: &RaftMessage) -> bool {
        let Some(boot_nonce) = response.recovery_nonce else {
            self.forget(from);
            return false;
        };
        let is_new_start = self.is_new_start(from, boot_nonce);
        let mut acknowledged = if is_new_start { 0 } else { self.peers[&from].acknowledged };
        if response.kind == RaftMessageKind::AppendResponse && response.reject.is_none() {
            acknowledged = acknowledged.max(response.index);
        }
        self.peers.insert(from, RecoveringPeer { boot_nonce, rebuilding: response.rebuilding, acknowledged });
        is_new_start
    }

    pub fn forget(&mut self, peer: NodeId) {
        self.peers.remove(&peer);
    }

    /// Whether the primary has yet to hear from the peer under this boot nonce.
    pub fn is_new_start(&self, peer: NodeId, boot_nonce: u64) -> bool {
        self.peers.get(&peer).is_none_or(|known| known.boot_nonce != boot_nonce)
    }

    pub fn contains(&self, peer: NodeId) -> bool {
        self.peers.contains_key(&peer)
    }

    pub fn is_empty(&self) -> bool {
        self.peers.is_empty()
    }

    /// The boot nonces that the next entry must carry.
    pub fn nonces(&self) -> Vec<u64> {
        self.peers.values().map(|peer| peer.boot_nonce).collect()
    }

    /// For each recovering peer, the index that Raft may take it to have acknowledged. That is no more than what is
    /// committed already, or what every voter has. `matched` gives the index that Raft holds for a voter.
    pub fn acknowledgments_that_count(
        &self,
        commit_index: u64,
        members: &Members,
        must_be_intact: &Members,
        matched: impl Fn(NodeId) -> u64,
    ) -> Vec<(NodeId, u64)> {
        let acknowledged_by =
            |voter| self.peers.get(&voter).map_or(0, |peer| peer.acknowledged).max(matched(voter));
        let is_intact =
            |voter| members.is_voter(voter) && self.peers.get(&voter).is_none_or(|peer| !peer.rebuilding);
        let mut ceiling = commit_index;
        if unanimity_counts(must_be_intact, is_intact) {
            let on_every_voter = members.all_voters().map(acknowledged_by).min().unwrap_or(0);
            ceiling = ceiling.max(on_every_voter);
        }
        self.peers.iter().map(|(&node, peer)| (node, peer.acknowledged.min(ceiling))).collect()
    }
}

#[cfg(test)]
mod tests;
