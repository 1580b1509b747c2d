//! Keeps a voter that may have lost its memory from doing harm.
//!
//! A replica that starts is *in doubt*: its disk may be old or empty, so it may have forgotten a vote or
//! an acknowledgment, and it cannot tell. It follows the log like any other, but says in each message
//! that it is in doubt. Its word then counts only when **every** voter says the same, for then the
//! voters that forgot nothing, a majority, have said so too. That is also how a new cluster starts, and
//! how one comes back from a power cut.
//!
//! Doubt ends when the replica applies an entry that carries its boot nonce. That entry was proposed
//! after it started, and committed without relying on it, so it now holds all that it ever promised.
//!
//! While the voters are being changed, "every voter" means those of both sets.
//!
//! Raft knows nothing of this. The filters here stand between it and its peers' responses.

use std::collections::BTreeMap;

use liana_graph::NodeId;
use liana_wire::peer::raft::{Kind, RaftMessage};

/// A candidate's count of one round of votes or pre-votes.
#[derive(Default)]
pub struct Ballot {
    round: Option<(Kind, u64)>,
    grants: BTreeMap<NodeId, RaftMessage>,
}

impl Ballot {
    /// Takes a grant from one of the other `voters - 1`, and returns those that Raft may now count.
    pub fn cast(
        &mut self,
        from: NodeId,
        grant: RaftMessage,
        voters: usize,
        in_doubt: bool,
    ) -> Vec<(NodeId, RaftMessage)> {
        if self.round.replace((grant.kind, grant.term)) != self.round {
            self.grants.clear();
        }
        self.grants.insert(from, grant.clone());
        if self.grants.len() + 1 == voters {
            return self.grants.clone().into_iter().collect();
        }
        // Raft always counts the candidate's own vote, so one in doubt may be shown no other.
        (!in_doubt && grant.doubt.is_none()).then_some((from, grant)).into_iter().collect()
    }
}

/// What a leader knows, in this term, of the peers that are in doubt.
#[derive(Default)]
pub struct Doubted {
    peers: BTreeMap<NodeId, Claim>,
}

#[derive(Clone, Copy)]
struct Claim {
    nonce: u64,
    /// The highest index that the peer says it has. Raft is told of it only up to a ceiling.
    acknowledged: u64,
}

impl Doubted {
    /// Returns whether the peer's doubt is news.
    pub fn hear(&mut self, from: NodeId, message: &RaftMessage) -> bool {
        let Some(nonce) = message.doubt else {
            self.forget(from);
            return false;
        };
        let news = self.is_news(from, nonce);
        let known = if news { 0 } else { self.peers[&from].acknowledged };
        let acknowledges = message.kind == Kind::AppendResponse && message.reject.is_none();
        let acknowledged = if acknowledges { known.max(message.index) } else { known };
        self.peers.insert(from, Claim { nonce, acknowledged });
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

    /// How far Raft may take each peer in doubt to have acknowledged: no further than what is committed
    /// already, or what every voter has. `voters` gives the index that Raft holds for each.
    pub fn credits(&self, committed: u64, voters: impl Iterator<Item = (NodeId, u64)>) -> Vec<(NodeId, u64)> {
        let has = |(voter, matched): (NodeId, u64)| {
            self.peers.get(&voter).map_or(matched, |c| c.acknowledged.max(matched))
        };
        let ceiling = committed.max(voters.map(has).min().unwrap_or(0));
        self.peers.iter().map(|(&peer, claim)| (peer, claim.acknowledged.min(ceiling))).collect()
    }
}
