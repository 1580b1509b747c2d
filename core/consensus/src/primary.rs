//! The state that a replica has only while it is the primary. All of it is dropped when the term ends.

use std::collections::BTreeMap;

use liana_model::cluster::Members;
use liana_model::{Millis, NodeId, Now};

use super::election::handover::Handover;
use super::election::quorum_check::QuorumCheck;
use super::replication::catch_up_window::CatchUpWindow;
use super::replication::idle::HeartbeatRounds;
use super::replication::snapshot_orders::SnapshotOrders;
use crate::Consensus;
use crate::recovery::quorum::RecoveringPeers;
use crate::timeouts::{MIN_TIME_AS_PRIMARY, PREDECESSOR_ANSWERS_FOR};

/// A peer counts as caught up if it has what was committed this many heartbeat ticks ago, which is about a second.
const COMMIT_INDEXES_KEPT: usize = 4;

#[derive(Default)]
pub struct PrimaryState {
    pub term: u64,
    /// A random number that tells this term from one with the same number that the voters have forgotten.
    pub nonce: u32,
    /// The nonce in the last entry of the log, which the next entry must name.
    pub previous_nonce: u32,
    /// When this primary proposed its first entry, and its latest.
    pub first_entry_at: Option<Millis>,
    pub last_entry_at: Option<Millis>,
    /// The next flush must propose an entry, even if there is no command for it.
    pub is_entry_due: bool,
    /// The membership change that the next entry must carry.
    pub next_members: Option<Members>,
    /// The index of the last entry of this term that carried a membership change.
    pub membership_change_index: u64,
    /// The commit index at each of the last few heartbeat ticks, oldest first.
    recent_commit_indexes: [u64; COMMIT_INDEXES_KEPT],
    /// The latest reading of each peer's own clock. The primary sends it back, so that the peer can
    /// [date a commit index](super::replication::freshness).
    pub peer_timestamps: BTreeMap<NodeId, Millis>,
    pub recovering_peers: RecoveringPeers,
    pub quorum_check: QuorumCheck,
    /// For each peer that is far behind.
    pub catch_up_windows: BTreeMap<NodeId, CatchUpWindow>,
    pub rounds: HeartbeatRounds,
    pub handover: Option<Handover>,
    /// The voters that did not take over when this node was stopping, probably because theirs are stopping too.
    pub unwilling_successors: Vec<NodeId>,
    pub snapshots: SnapshotOrders,
}

impl PrimaryState {
    /// Records that a peer is alive, and the reading of its clock that came with its message.
    pub fn note_response(&mut self, from: NodeId, timestamp: Option<Millis>) {
        self.quorum_check.note_response(from);
        if let Some(timestamp) = timestamp {
            // A response that has waited for a sync has an older timestamp than the notice that overtook it.
            let latest = self.peer_timestamps.entry(from).or_default();
            *latest = timestamp.max(*latest);
        }
    }

    /// Whether the writes that waited for the election have had time to go through, so that a handover may follow.
    pub fn is_settled(&self, now: Now) -> bool {
        self.first_entry_at.is_some_and(|at| now.since(at) >= MIN_TIME_AS_PRIMARY)
    }

    /// Must be called on each heartbeat tick.
    pub fn note_commit_index(&mut self, index: u64) {
        self.recent_commit_indexes.rotate_left(1);
        self.recent_commit_indexes[COMMIT_INDEXES_KEPT - 1] = index;
    }
}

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
        self.as_primary = Some(PrimaryState {
            term,
            nonce: term_nonce(self.boot_nonce, term),
            is_entry_due: true,
            recent_commit_indexes: [self.raft.last_index(); COMMIT_INDEXES_KEPT],
            ..PrimaryState::default()
        });
        self.note_elected(term);
    }

    /// Whether this replica has been the primary for so long that no follower still waits for an earlier one to answer.
    pub fn has_outlasted_predecessors(&self, now: Now) -> bool {
        let began = self.as_primary.as_ref().and_then(|primary| primary.first_entry_at);
        began.is_some_and(|at| now.since(at) >= PREDECESSOR_ANSWERS_FOR)
    }

    /// Whether this replica is the primary, and streams its log to the peer, which is about a second behind at most.
    pub(super) fn is_caught_up(&self, peer: NodeId) -> bool {
        let Some(primary) = &self.as_primary else { return false };
        let Some(progress) = self.raft.peer(peer) else { return false };
        progress.is_replicating() && progress.matched() >= primary.recent_commit_indexes[0]
    }

    /// Whether this replica is the primary, and the member is caught up and not recovering. Such a member is fit to
    /// vote, to take over, or to send a snapshot.
    pub(super) fn is_healthy_member(&self, member: NodeId) -> bool {
        let Some(primary) = &self.as_primary else { return false };
        !primary.recovering_peers.contains(member) && (member == self.node.id || self.is_caught_up(member))
    }
}

/// The result differs from term to term, and from one start of a replica to the next. It is never 0, which stands for
/// "no entry yet".
fn term_nonce(boot_nonce: u64, term: u64) -> u32 {
    (xxhash_rust::xxh3::xxh3_64_with_seed(&term.to_le_bytes(), boot_nonce) as u32).max(1)
}
