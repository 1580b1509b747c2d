//! Bounds how much of the log is on its way to a peer that is catching up.
//!
//! Raft counts messages in flight, not bytes, and there must be room for a thousand small ones. Left to itself, it would
//! answer one acknowledgment by reading all that the peer lacks. That makes a long turn, and a queue in front of every
//! other shard's entries, and what the link cannot take is dropped and read again.
//!
//! The peer keeps its unapplied entries in memory, and can save a long log faster than it applies it. So it withholds
//! the acknowledgment of entries that are committed anyway, until it has nearly applied them.

use liana_model::NodeId;
use liana_protocol::peer::Connections;
use liana_protocol::peer::raft::{RaftMessage, RaftMessageKind};
use raft::ProgressState;

use super::envelope::raft_id;
use super::state::{MAX_APPENDS_IN_FLIGHT, Replica};

/// How many full appends may be on their way to one peer, over all shards, though each may have one. It is more than TCP
/// keeps in flight.
const WINDOW: usize = 32;
/// How many full appends of committed entries a replica may acknowledge before it has applied them.
const MAX_UNAPPLIED: usize = 8;

impl Replica {
    /// Sends the messages whose sync is done. They keep their order, so one that is withheld holds up the rest.
    pub(super) fn send_synced(&mut self, messages: Vec<(NodeId, RaftMessage)>, links: &mut Connections) {
        self.withheld.extend(messages);
        let count = self.withheld.iter().take_while(|(_, message)| !self.is_premature(message)).count();
        let due = self.withheld.drain(..count).collect();
        self.send_all(due, links);
    }

    fn is_premature(&self, message: &RaftMessage) -> bool {
        if message.kind != RaftMessageKind::AppendResponse
            || message.reject.is_some()
            || self.inventory.diverged
        {
            return false;
        }
        let (log, through) = (self.raft.store(), message.index.min(self.raft.raft.raft_log.committed));
        let unapplied = log.bytes_from(self.applied().index + 1).saturating_sub(log.bytes_from(through + 1));
        unapplied > MAX_UNAPPLIED * self.host.settings.append_bytes
    }

    /// Whether this replica leads, and has more of the log to send the peer than one append holds.
    pub(crate) fn is_far_ahead_of(&self, peer: NodeId) -> bool {
        let progress = self.raft.raft.prs().get(raft_id(peer)).filter(|_| self.is_primary());
        let progress = progress.filter(|it| it.state != ProgressState::Snapshot);
        progress.is_some_and(|it| self.raft.store().bytes_from(it.next_idx) > self.host.settings.append_bytes)
    }

    /// `sharers` is how many of the node's replicas are far ahead of the peer, or `None` if this one is not.
    pub(crate) fn share_window(&mut self, peer: NodeId, sharers: Option<usize>) {
        let appends = sharers.map_or(MAX_APPENDS_IN_FLIGHT, |sharers| WINDOW.div_ceil(sharers));
        self.raft.raft.adjust_max_inflight_msgs(raft_id(peer), appends);
    }
}
