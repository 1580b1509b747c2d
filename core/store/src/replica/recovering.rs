//! Prevents a voter that may have lost saved state from breaking Raft's safety.
//!
//! A replica that starts is *recovering*: its disk may be old or empty, so it may have forgotten a vote or
//! an acknowledgment, and it cannot tell. It follows the log like any other, but says in each message
//! that it is recovering. Its votes and acknowledgments then count only when **every** voter agrees, because then the
//! voters that forgot nothing, a majority, have said so too. That is also how a cluster comes back from
//! a power cut.
//!
//! That argument assumes that only a minority has forgotten anything. A replica that is empty, damaged or rolled
//! back knows that it has, and says that it is *rebuilding*. Unless the voters that are not rebuilding form a
//! majority, the assumption is known to be false, and not even unanimity counts.
//!
//! The replica has recovered when it applies an entry that carries its boot nonce. That entry was proposed
//! after it started, and committed without relying on it, so it now holds all that it ever promised.
//!
//! While the voters are being changed, "every voter" means those of both sets.
//!
//! Raft knows nothing of this. The filters here stand between it and its peers' responses.

use std::collections::BTreeMap;

use liana_model::NodeId;
use liana_protocol::peer::raft::{RaftMessage, RaftMessageKind};

use crate::state::Members;

/// A candidate's count of one round of votes or pre-votes.
#[derive(Default)]
pub struct Ballot {
    round: Option<(RaftMessageKind, u64)>,
    grants: BTreeMap<NodeId, RaftMessage>,
}

impl Ballot {
    /// Takes a grant from another voter, and returns those that Raft may now count. `rebuilding` and `recovering`
    /// describe the candidate.
    pub fn cast(
        &mut self,
        (from, grant): (NodeId, RaftMessage),
        (members, must_be_intact): (&Members, &Members),
        rebuilding: bool,
        recovering: bool,
    ) -> Vec<(NodeId, RaftMessage)> {
        if self.round.replace((grant.kind, grant.term)) != self.round {
            self.grants.clear();
        }
        self.grants.insert(from, grant);
        let is_unanimous = self.grants.len() + 1 == members.all_voters().count();
        let is_intact = |voter| !self.grants.get(&voter).map_or(rebuilding, |grant| grant.rebuilding);
        if is_unanimous && must_be_intact.is_quorum(is_intact) {
            return self.grants.clone().into_iter().collect();
        }
        // Raft always counts the candidate's own vote, so one that is recovering may be shown no other.
        let counts = |(_, grant): &(NodeId, RaftMessage)| !recovering && grant.recovery_nonce.is_none();
        self.grants.clone().into_iter().filter(counts).collect()
    }
}

/// What a primary knows, in this term, of the peers that are recovering.
#[derive(Default)]
pub struct RecoveringPeers {
    peers: BTreeMap<NodeId, Claim>,
}

#[derive(Clone, Copy)]
struct Claim {
    nonce: u64,
    rebuilding: bool,
    /// The highest index that the peer says it has. Raft is told of it only up to a ceiling.
    acknowledged: u64,
}

impl RecoveringPeers {
    /// Returns whether the message is the first to say that this run of the peer is recovering.
    pub fn hear(&mut self, from: NodeId, message: &RaftMessage) -> bool {
        let Some(nonce) = message.recovery_nonce else {
            self.forget(from);
            return false;
        };
        let news = self.is_news(from, nonce);
        let known = if news { 0 } else { self.peers[&from].acknowledged };
        let acknowledges = message.kind == RaftMessageKind::AppendResponse && message.reject.is_none();
        let acknowledged = if acknowledges { known.max(message.index) } else { known };
        self.peers.insert(from, Claim { nonce, rebuilding: message.rebuilding, acknowledged });
        news
    }

    pub fn forget(&mut self, peer: NodeId) {
        self.peers.remove(&peer);
    }

    pub fn is_news(&self, peer: NodeId, nonce: u64) -> bool {
        self.peers.get(&peer).is_none_or(|claim| claim.nonce != nonce)
    }

    pub fn has(&self, peer: NodeId) -> bool {
        self.peers.contains_key(&peer)
    }

    pub fn is_empty(&self) -> bool {
        self.peers.is_empty()
    }

    pub fn nonces(&self) -> Vec<u64> {
        self.peers.values().map(|claim| claim.nonce).collect()
    }

    /// How far Raft may take each recovering peer to have acknowledged: no further than what is committed
    /// already, or what every voter has. `matched` gives the index that Raft holds for a voter.
    pub fn credits(
        &self,
        committed: u64,
        (members, must_be_intact): (&Members, &Members),
        matched: impl Fn(NodeId) -> u64,
    ) -> Vec<(NodeId, u64)> {
        let has = |voter| self.peers.get(&voter).map_or(0, |claim| claim.acknowledged).max(matched(voter));
        let is_intact = |voter| self.peers.get(&voter).is_none_or(|claim| !claim.rebuilding);
        let unanimous = members.all_voters().map(has).min().filter(|_| must_be_intact.is_quorum(is_intact));
        let ceiling = committed.max(unanimous.unwrap_or(0));
        self.peers.iter().map(|(&peer, claim)| (peer, claim.acknowledged.min(ceiling))).collect()
    }
}
