//! Bounds how much of the log is on its way to a peer that is catching up. Each end has a part in that.
//!
//! **The primary limits its appends in flight.** raft-rs counts messages and not bytes, and a busy shard needs room for
//! a thousand small messages. Left to itself, the library would answer one acknowledgment by reading all that the peer
//! lacks. That makes a long event-loop iteration, and a queue in front of every other shard's entries. So the shards in
//! which a peer is far behind share a small window. It [grows](super::catch_up_window) if a distant peer would otherwise
//! stay behind.
//!
//! **The primary reads only what it can send.** Entries that are not in memory are read in the flush that sends them, and only
//! while the connection's queue is short.
//!
//! **The peer delays its acknowledgments.** It can save a long log faster than it applies it. So it withholds the
//! acknowledgment of entries that are committed anyway, until it has nearly applied them, and has found room for them in memory.
//!
//! **The peer drops what it cannot save.** That takes a stalled disk, or many primaries at once. They send the entries again.

use liana_model::{NodeId, Now};
use liana_protocol::peer::Connections;
use liana_protocol::peer::raft::{RaftMessage, RaftMessageKind};

use super::catch_up_window::Progress;
use crate::Consensus;
use crate::raft::{MAX_APPENDS_IN_FLIGHT, PeerProgress};
use crate::ready::syncs::Messages;

/// How many full appends may be on their way to one peer, over all shards. Where more shards share them, each has
/// one smaller append. It is more than TCP keeps in flight by default.
const CATCH_UP_WINDOW: usize = 32;
/// How many full appends of committed entries a replica may acknowledge before it has applied them.
const MAX_UNAPPLIED_APPENDS: usize = 8;
/// A probe has this part of a full append, since all shards probe a peer at once when it returns.
const PARTS_PER_PROBE: usize = 16;
/// No more is read for a peer while this much waits for it. That leaves half of its queue to the other shards' new entries.
const MAX_QUEUED_BYTES: usize = 8 << 20;

impl Consensus {
    /// Must be called in each flush, before [`Consensus::take_work`]. Makes the appends whose entries Raft has not found in memory.
    pub fn send_from_engine(&mut self, connections: &Connections) {
        if !self.raft.log().has_deferred_send() {
            return;
        }
        let mut must_go_on = false;
        for peer in Vec::from_iter(self.peers().filter(|_| self.is_primary())) {
            let window = self.as_primary.as_ref().and_then(|primary| primary.catch_up_windows.get(&peer));
            let is_probed = !self.raft.peer(peer).is_some_and(PeerProgress::is_replicating);
            let parts = window.map_or(1, |window| window.sharers.div_ceil(CATCH_UP_WINDOW));
            let max_bytes =
                self.node.settings.append_bytes / parts.max(if is_probed { PARTS_PER_PROBE } else { 1 });
            let mut queued = connections.pending(peer).len();
            while self.raft.has_unsent_entries(peer) && connections.is_up(peer) {
                if queued >= MAX_QUEUED_BYTES || connections.is_congested(peer) {
                    must_go_on = true;
                    break;
                }
                let Some(bytes) = self.raft.send_from_engine(peer, max_bytes) else { break };
                queued += bytes;
            }
        }
        self.raft.log().set_deferred_send(must_go_on);
    }

    /// What is left is an append that the primary could have sent. It finds that the entries are missing as if they had been lost.
    pub(crate) fn drop_entries_without_room(&mut self, append: &mut RaftMessage) {
        if !self.raft.log_mut().admit(append.entries.iter().map(|(_, data)| data.len())) {
            append.entries.clear();
        }
    }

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
        last_committed > log.held_through()
            || log.bytes_between(self.applied().index, last_committed)
                > MAX_UNAPPLIED_APPENDS * self.node.settings.append_bytes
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
                window.sharers = sharers;
                appends = window.update(CATCH_UP_WINDOW.div_ceil(sharers), progress, round_trip, now.steady);
            } else {
                primary.catch_up_windows.remove(&peer);
            }
        }
        self.raft.limit_appends_in_flight(peer, appends);
    }
}
