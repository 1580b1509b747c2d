//! The state that a replica has only while it is the primary. All of it is dropped when the term ends.

use std::collections::BTreeMap;

use liana_model::cluster::Members;
use liana_model::{Millis, NodeId, Now};

use super::election::responses::QuorumCheck;
use super::election::succession::Handover;
use super::replication::active_orders::SnapshotOrders;
use super::replication::catch_up_window::CatchUpWindow;
use super::replication::relay::RelayPause;
use super::replication::rounds::HeartbeatRounds;
use crate::recovery::quorum::RecoveringPeers;
use crate::timeouts::MIN_TIME_AS_PRIMARY;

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
    /// How far every member had the log at that latest entry, which is as far as the others know that they may truncate it.
    pub replicated_at_last_entry: u64,
    /// The commit index that the peers have been sent, with an entry or on a tick.
    pub spread_commit: u64,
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
    /// For each peer whose relay has failed it.
    pub relay_pauses: BTreeMap<NodeId, RelayPause>,
    pub rounds: HeartbeatRounds,
    pub handover: Option<Handover>,
    /// The voters that did not take over when this node was stopping, probably because theirs are stopping too.
    pub unwilling_successors: Vec<NodeId>,
    pub snapshots: SnapshotOrders,
}

impl PrimaryState {
    pub fn new(term: u64, nonce: u32, last_index: u64) -> PrimaryState {
        let recent_commit_indexes = [last_index; COMMIT_INDEXES_KEPT];
        PrimaryState { term, nonce, is_entry_due: true, recent_commit_indexes, ..PrimaryState::default() }
    }

    /// What was committed about a second ago.
    pub fn earlier_commit_index(&self) -> u64 {
        self.recent_commit_indexes[0]
    }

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
