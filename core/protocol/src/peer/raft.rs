//! What the replicas of one shard say to each other.
//!
//! Raft's messages are restated here, so that no byte from the network meets a protobuf parser, and
//! so that the kinds we never use (read-index above all) cannot be sent at all.

use bytes::{Buf, Bytes};
use liana_model::history::{HistoryId, ShardPosition};
use liana_model::{Millis, NodeId, ShardId};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum GroupMessage {
    Raft(RaftMessage),
    /// A voter at home is fit to lead, and asks the leader to hand over.
    RequestHandover,
    Snapshot(SnapshotChunk),
    /// The receiver has the transfer's first `chunks` chunks; `None` means that it gave up.
    Received {
        transfer: u64,
        chunks: Option<u64>,
    },
    Status(ReplicaStatus),
    /// From the primary to the replica that is to send the snapshot.
    SendSnapshot(SnapshotOrder),
    SnapshotProgress(SnapshotOrder, SnapshotProgress),
    /// To the primary of that term: the sender's answer is waiting for its disk. `stamp` is the sender's steady time.
    Syncing {
        term: u64,
        stamp: u64,
    },
}

impl GroupMessage {
    /// The sender's history, if the message depends on it.
    pub fn history(&self) -> Option<HistoryId> {
        match self {
            GroupMessage::Raft(message) => Some(message.history),
            GroupMessage::Snapshot(chunk) => Some(chunk.history),
            GroupMessage::Status(status) => Some(status.position.history),
            GroupMessage::SendSnapshot(order) => Some(order.history),
            GroupMessage::RequestHandover
            | GroupMessage::Syncing { .. }
            | GroupMessage::Received { .. }
            | GroupMessage::SnapshotProgress(..) => None,
        }
    }
}

/// One step by which many idle shards show that they are current, with no entry in their logs.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SharedHeartbeat {
    pub step: HeartbeatStep,
    /// Each shard comes with its primary's term or, in a confirmation, with the index of its last entry.
    pub shards: Vec<(ShardId, u64)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum HeartbeatStep {
    Request(HeartbeatRound),
    /// The sender follows the receiver in those terms. `stamp` is the sender's steady time.
    Response {
        round: HeartbeatRound,
        stamp: Millis,
    },
    /// The sender needs an entry instead.
    Declined,
    /// Nothing more had been committed at that wall time. `stamp` is the last that the sender had from the receiver.
    Confirmation {
        wall_us: u64,
        stamp: Option<Millis>,
    },
}

/// The primary's two clocks when it sent a request.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct HeartbeatRound {
    pub began: Millis,
    pub wall_us: u64,
}

/// What a replica knows that may show a loss. It is sent on each new connection, and on each beat while the
/// replica is not current or has positions to pass on.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ReplicaStatus {
    pub position: ShardPosition,
    /// Positions that others have reported to the sender, and that it has not reached.
    pub unverified: Vec<ShardPosition>,
    pub rebuilding: bool,
    pub diverged: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RaftMessage {
    pub kind: RaftMessageKind,
    /// The sender's boot nonce, while it has not caught up since it started, and so may have forgotten
    /// a promise.
    pub recovery_nonce: Option<u64>,
    /// The sender knows that it has lost data, and has not caught up since.
    pub rebuilding: bool,
    pub history: HistoryId,
    /// On an append: the last stamp that the leader had from the receiver. Otherwise: the sender's steady time.
    pub stamp: Option<u64>,
    pub term: u64,
    pub log_term: u64,
    pub index: u64,
    pub commit: u64,
    /// In elections, the term of the entry at `commit`. So a candidate learns of a change of its own group.
    pub commit_term: u64,
    /// On an append: every member has acknowledged the log up to this index, so nobody needs it kept.
    pub replicated: u64,
    /// The term and data of the entries after `index`.
    pub entries: Vec<(u64, Bytes)>,
    /// For a refusal: a hint of where the logs may agree.
    pub reject: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RaftMessageKind {
    Append,
    AppendResponse,
    Heartbeat,
    HeartbeatResponse,
    PreVote,
    PreVoteResponse,
    Vote,
    /// A request for a vote that the present leader asked for.
    HandoverVote,
    VoteResponse,
    TimeoutNow,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct SnapshotOrder {
    pub history: HistoryId,
    /// The primary's term, and that term's nonce.
    pub term: u64,
    pub nonce: u32,
    /// Tells the orders of one term apart.
    pub number: u64,
    pub to: NodeId,
    /// The primary has the log after this index, so an older snapshot would be of no use.
    pub least_index: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum SnapshotProgress {
    Sent {
        bytes: u64,
    },
    Finished,
    /// The receiver turned a chunk down.
    Refused,
    /// The source is not up to date, or cannot reach the receiver.
    Unable,
}

/// A piece of a shard's state, for a replica that the log can no longer bring up to date.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SnapshotChunk {
    pub transfer: u64,
    pub history: HistoryId,
    /// The primary that ordered the snapshot, and its term.
    pub primary: NodeId,
    pub term: u64,
    pub number: u64,
    pub rows: PackedRows,
    pub last: bool,
}

/// Keys and values in one buffer, so that the threads that only pass a chunk on do no work for each row. A row is the
/// length of its key in one byte, the length of its value in four, the key and the value.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PackedRows(pub Bytes);

impl PackedRows {
    pub fn append(buffer: &mut Vec<u8>, key: &[u8], value: &[u8]) {
        buffer.push(key.len().try_into().expect("keys are short"));
        buffer.extend(u32::try_from(value.len()).expect("a value is a few MiB at most").to_le_bytes());
        buffer.extend_from_slice(key);
        buffer.extend_from_slice(value);
    }

    /// Ends with `None` if the buffer is malformed.
    pub fn iter(&self) -> impl Iterator<Item = Option<(Bytes, Bytes)>> {
        let mut rest = self.0.clone();
        std::iter::from_fn(move || {
            if rest.is_empty() {
                return None;
            }
            let row = take_row(&mut rest);
            if row.is_none() {
                rest.clear();
            }
            Some(row)
        })
    }
}

fn take_row(rest: &mut Bytes) -> Option<(Bytes, Bytes)> {
    let (key, value) = (usize::from(rest.try_get_u8().ok()?), rest.try_get_u32_le().ok()? as usize);
    (key + value <= rest.len()).then(|| (rest.split_to(key), rest.split_to(value)))
}
