//! Bounds how much of the log is on its way to a peer that is catching up. Each end has a part in that.
//!
//! **The primary limits its appends in flight.** raft-rs counts messages and not bytes, and a busy shard needs room for
//! a thousand small messages. Left to itself, the library would answer one acknowledgment by reading all that the peer
//! lacks. That makes a long event-loop iteration, and a queue in front of every other shard's entries. So the shards in
//! which a peer is far behind share a small window. It [grows](super::catch_up_window) if a distant peer would otherwise
//! stay behind.
//!
//! **The peer delays its acknowledgments.** It keeps its unapplied entries in memory, and can save a long log faster
//! than it applies it. So it withholds the acknowledgment of entries that are committed anyway, until it has nearly
//! applied them.

use liana_model::{NodeId, Now};
use liana_protocol::peer::Connections;
use liana_protocol::peer::raft::{RaftMessage, RaftMessageKind};

use super::catch_up_window::Progress;
use crate::Consensus;
use crate::raft::MAX_APPENDS_IN_FLIGHT;
use crate::ready::syncs::Messages;

/// How many full appends may be on their way to one peer, over all shards, although each shard may have at least one.
/// It is more than TCP keeps in flight by default.
const CATCH_UP_WINDOW: usize = 32;
/// How many full appends of committed entries a replica may acknowledge before it has applied them.
const MAX_UNAPPLIED_APPENDS: usize = 8;

impl Consensus {
    /// Sends messages whose sync is done. They keep their order, so a message that is withheld holds up the rest.
    pub(crate) fn send_synced(&mut self, messages: Messages, connections: &mut Connections) {
        self.withheld.extend(messages);
        let count = self.withheld.iter().take_while(|(_, message)| !self.must_withhold(message)).count();
        let due = self.withheld.drain(..count).collect();
        self.send_all(due, connections);
    }

    fn must_withhold(&self, message: &RaftMessage) -> bool {
        if message.kind != RaftMessageKind::AppendResponse
            || message.reject.is_some()
            || self.standing.diverged
        {
            return false;
        }
        let log = self.raft.log();
        let last_committed = message.index.min(self.raft.commit_index());
        let unapplied_bytes =
            log.bytes_from(self.applied().index + 1).saturating_sub(log.bytes_from(last_committed + 1));
        unapplied_bytes > MAX_UNAPPLIED_APPENDS * self.node.settings.append_bytes
    }

    /// Whether this replica is the primary, and has more of the log to send to the peer than one append holds.
    pub fn is_far_ahead_of(&self, peer: NodeId) -> bool {
        if !self.is_primary() {
            return false;
        }
        self.raft.peer(peer).is_some_and(|progress| {
            !progress.awaits_snapshot()
                && self.raft.log().bytes_from(progress.next_index()) > self.node.settings.append_bytes
        })
    }

    /// `sharers` is how many of the node's replicas are far ahead of the peer, or `None` if this replica is not.
    pub fn set_append_window(&mut self, peer: NodeId, sharers: Option<usize>, now: Now) {
        let mut appends = MAX_APPENDS_IN_FLIGHT;
        if let Some(primary) = &mut self.as_primary {
            if let Some((sharers, progress)) = sharers.zip(self.raft.peer(peer)) {
                let progress = Progress {
                    sent: progress.next_index() - 1,
                    acknowledged: progress.matched(),
                    unsent_appends: self.raft.log().bytes_from(progress.next_index())
                        / self.node.settings.append_bytes,
                };
                let round_trip = self.node.topology.distance(self.node.id, peer);
                let window = primary.catch_up_windows.entry(peer).or_default();
                appends = window.update(CATCH_UP_WINDOW.div_ceil(sharers), progress, round_trip, now.steady);
            } else {
                primary.catch_up_windows.remove(&peer);
            }
        }
        self.raft.limit_appends_in_flight(peer, appends);
    }
}
