//! Begins and ends a term as the primary, and tells how the other members are doing in it.

use liana_model::NodeId;

use crate::Consensus;
use crate::primary::PrimaryState;

impl Consensus {
    /// The present term, if this member is its primary.
    pub fn primary_term(&self) -> Option<u64> {
        self.as_primary.as_ref().map(|primary| primary.term)
    }

    /// Creates or drops the [`PrimaryState`]. Must be called after anything that can change Raft's role.
    pub(super) fn update_role(&mut self) {
        if !self.is_primary() {
            self.as_primary = None;
            return;
        }
        let term = self.raft.term();
        if self.as_primary.as_ref().is_some_and(|primary| primary.term == term) {
            return;
        }
        self.as_primary =
            Some(PrimaryState::new(term, term_nonce(self.boot_nonce, term), self.raft.last_index()));
        self.note_elected(term);
    }

    /// Whether this replica is the primary, and streams its log to the peer, which is about a second behind at most.
    pub(super) fn is_caught_up(&self, peer: NodeId) -> bool {
        let Some(primary) = &self.as_primary else { return false };
        let Some(progress) = self.raft.peer(peer) else { return false };
        progress.is_replicating() && progress.matched() >= primary.earlier_commit_index()
    }

    /// Whether this replica is the primary, and the member is caught up and not recovering. Such a member is fit to
    /// vote, to take over, or to send a snapshot.
    pub fn is_healthy_member(&self, member: NodeId) -> bool {
        let Some(primary) = &self.as_primary else { return false };
        !primary.recovering_peers.contains(member) && (member == self.node.id || self.is_caught_up(member))
    }
}

/// The result differs from term to term, and from one start of a replica to the next. It is never 0, which stands for
/// "no entry yet".
fn term_nonce(boot_nonce: u64, term: u64) -> u32 {
    (xxhash_rust::xxh3::xxh3_64_with_seed(&term.to_le_bytes(), boot_nonce) as u32).max(1)
}
