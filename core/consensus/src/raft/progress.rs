//! What a primary knows about each peer's log, which raft-rs keeps in its progress tracker.
//!
//! The tracker has each peer in one of three states. In *probe*, the primary sends one append at a time, to find where
//! the two logs agree. In *replicate*, it streams appends without waiting. In *snapshot*, it sends no entries until the
//! peer has received a snapshot.

use liana_model::NodeId;
use raft::eraftpb::{Message, MessageType};
use raft::{Progress, ProgressState, SnapshotStatus};

use super::messages::raft_id;
use super::node::{MAX_APPENDS_IN_FLIGHT, RaftNode};

/// A read-only view of one peer in the tracker. It is meaningful only on a primary.
#[derive(Clone, Copy)]
pub struct PeerProgress<'a>(&'a Progress);

impl PeerProgress<'_> {
    /// The peer has acknowledged the log up to this index.
    pub fn matched(self) -> u64 {
        self.0.matched
    }

    /// The index of the next entry to send to the peer.
    pub fn next_index(self) -> u64 {
        self.0.next_idx
    }

    /// Whether the primary knows where the logs agree, and streams entries from there.
    pub fn is_replicating(self) -> bool {
        self.0.state == ProgressState::Replicate
    }

    /// Whether a new entry would be sent to the peer at once.
    pub fn takes_appends(self) -> bool {
        self.is_replicating() && !self.0.ins.full()
    }

    pub fn awaits_snapshot(self) -> bool {
        self.0.state == ProgressState::Snapshot
    }
}

impl RaftNode {
    /// Returns `None` if the node is not a member of the group.
    pub fn peer(&self, node: NodeId) -> Option<PeerProgress<'_>> {
        self.raw.raft.prs().get(raft_id(node)).map(PeerProgress)
    }

    /// How far the node has acknowledged the log, or 0 if it is not a member.
    pub fn matched(&self, node: NodeId) -> u64 {
        self.peer(node).map_or(0, PeerProgress::matched)
    }

    pub fn all_peers_take_appends(&self) -> bool {
        self.raw.raft.prs().iter().all(|(_, progress)| PeerProgress(progress).takes_appends())
    }

    /// Counts the peer as alive in the library's check for a majority, although no Raft message came from it. Returns
    /// false if the peer is not a member.
    pub(crate) fn mark_active(&mut self, peer: NodeId) -> bool {
        let Some(progress) = self.progress_mut(peer) else { return false };
        progress.recent_active = true;
        true
    }

    /// Forgets what the peer has acknowledged, so that the primary probes its log afresh. The library never lowers a
    /// match index by itself. Returns false if the peer is not a member.
    pub(crate) fn reset_progress(&mut self, peer: NodeId) -> bool {
        let fresh = Progress::new(self.last_index() + 1, MAX_APPENDS_IN_FLIGHT);
        let Some(progress) = self.progress_mut(peer) else { return false };
        *progress = Progress { recent_active: progress.recent_active, ..fresh };
        true
    }

    /// Ends the probing of a peer, and streams the entries after `index`, without counting `index` as acknowledged.
    pub(crate) fn replicate_after(&mut self, peer: NodeId, index: u64) {
        if let Some(progress) = self.progress_mut(peer)
            && progress.state == ProgressState::Probe
        {
            progress.become_replicate();
            progress.next_idx = progress.next_idx.max(index + 1);
        }
    }

    /// Sends the entry that has just been proposed to a peer that has yet to answer the term's first append. The library
    /// would wait for that answer, so the first writes after an election would wait for two syncs of the peer in turn.
    ///
    /// The tracker stays as it was. If the logs do not agree, the peer rejects this append too, and the library ignores
    /// a rejection of anything but its probe.
    pub(crate) fn send_behind_first_probe(&mut self, peer: NodeId) {
        let (last, term, commit_index) = (self.last_index(), self.term(), self.commit_index());
        let Some(progress) = self.peer(peer).map(|peer| peer.0) else { return };
        let probe = progress.next_idx;
        let awaits_first_probe = progress.state == ProgressState::Probe
            && progress.paused
            && (commit_index + 1..last).contains(&probe)
            && self.raw.raft.raft_log.match_term(probe, term)
            && !self.raw.raft.raft_log.match_term(probe - 1, term);
        if awaits_first_probe {
            self.set_probe(peer, last, false);
            self.raw.raft.send_append(raft_id(peer));
            self.set_probe(peer, probe, true);
        }
    }

    fn set_probe(&mut self, peer: NodeId, next_index: u64, is_sent: bool) {
        let progress = self.progress_mut(peer).expect("the peer is a member");
        (progress.next_idx, progress.paused) = (next_index, is_sent);
    }

    /// Sends the entries after `index` that are in flight to the peer a second time, without probing its log first.
    pub(crate) fn send_again_after(&mut self, peer: NodeId, index: u64) {
        let Some(progress) = self.progress_mut(peer).filter(|it| it.state == ProgressState::Replicate) else {
            return;
        };
        let end = progress.next_idx;
        progress.ins.reset();
        progress.next_idx = end.min(index.max(progress.matched).saturating_add(1));
        let next = |raft: &RaftNode| raft.peer(peer).map_or(end, PeerProgress::next_index);
        let mut reached = 0;
        while (reached + 1..end).contains(&next(self)) {
            reached = next(self);
            self.raw.raft.send_append(raft_id(peer));
        }
    }

    /// Queues one append that reads up to `max_bytes` from the engine, or the entries in memory that follow such appends. Returns
    /// the size of the entries, if there were any.
    pub(crate) fn send_from_engine(&mut self, peer: NodeId, max_bytes: usize) -> Option<usize> {
        let queued = self.raw.raft.msgs.len();
        self.log().allow_send(Some(max_bytes as u64));
        self.raw.raft.send_append(raft_id(peer));
        self.log().allow_send(None);
        let entries = &self.raw.raft.msgs.get(queued)?.entries;
        (!entries.is_empty()).then(|| entries.iter().map(|entry| entry.data.len()).sum())
    }

    /// Whether the peer has room for an append, and lacks some entry that is not on its way.
    pub(crate) fn has_unsent_entries(&self, peer: NodeId) -> bool {
        self.peer(peer).is_some_and(|it| !it.0.is_paused() && it.next_index() <= self.last_index())
    }

    /// Acts as if the peer had acknowledged the log up to `index` in `term`.
    pub(crate) fn acknowledge_for(&mut self, peer: NodeId, term: u64, index: u64) {
        self.step(Message {
            msg_type: MessageType::MsgAppendResponse,
            from: raft_id(peer),
            to: self.raw.raft.id,
            term,
            index,
            ..Message::default()
        });
    }

    pub(crate) fn limit_appends_in_flight(&mut self, peer: NodeId, appends: usize) {
        self.raw.raft.adjust_max_inflight_msgs(raft_id(peer), appends);
    }

    /// A message to the peer was dropped, so the primary must go back to probing it.
    pub(crate) fn report_unreachable(&mut self, peer: NodeId) {
        self.raw.report_unreachable(raft_id(peer));
    }

    pub(crate) fn report_snapshot_finished(&mut self, peer: NodeId) {
        self.raw.report_snapshot(raft_id(peer), SnapshotStatus::Finish);
    }

    pub(crate) fn report_snapshot_failed(&mut self, peer: NodeId) {
        self.raw.report_snapshot(raft_id(peer), SnapshotStatus::Failure);
    }

    /// Whether a primary leaves a new commit index to its next append, instead of sending an empty one. Returns the former choice.
    pub(crate) fn defer_spreading_commits(&mut self, defers: bool) -> bool {
        self.raw.skip_bcast_commit(defers);
        std::mem::replace(&mut self.defers_commits, defers)
    }

    /// Queues an append, which may be empty, to every peer.
    pub(crate) fn spread_commit(&mut self) {
        self.raw.raft.bcast_append();
    }

    /// Queues Raft's own heartbeat to every peer. The response makes the primary try a stalled peer again.
    pub(crate) fn send_heartbeats(&mut self) {
        self.raw.ping();
    }

    /// Drops the queued heartbeats to the peers that have the whole log, and know that it is committed.
    pub(crate) fn drop_heartbeats_to_up_to_date_peers(&mut self) {
        let raft = &mut self.raw.raft;
        if raft.msgs.is_empty() {
            return;
        }
        let mut messages = std::mem::take(&mut raft.msgs);
        let last = raft.raft_log.last_index();
        let is_up_to_date =
            |id| raft.prs().get(id).is_some_and(|peer| peer.matched.min(peer.committed_index) == last);
        messages
            .retain(|message| message.msg_type != MessageType::MsgHeartbeat || !is_up_to_date(message.to));
        raft.msgs = messages;
    }

    fn progress_mut(&mut self, peer: NodeId) -> Option<&mut Progress> {
        self.raw.raft.mut_prs().get_mut(raft_id(peer))
    }
}
