//! The messages between the replicas of one shard.
//!
//! A *stamp* is a timestamp from the sender's monotonic clock, which the receiver echoes as TCP does. Raft's messages
//! are defined again here, and not sent in raft-rs's own format. So no byte from the network meets a protobuf parser,
//! and the kinds of message that Liana does not use, such as read-index, cannot be sent at all.

use bytes::{Buf, Bytes};
use liana_model::format::Format;
use liana_model::history::{HistoryId, ShardPosition};
use liana_model::{Millis, NodeId, ShardId};
use serde::{Deserialize, Serialize};

use super::Primary;

/// A message from one member of a Raft group to another.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum GroupMessage {
    /// An ordinary Raft message.
    Raft(RaftMessage),
    /// A better-ranked voter is ready to be the primary, and asks the present primary to hand over.
    RequestHandover,
    /// The next piece of a snapshot.
    Snapshot(SnapshotChunk),
    /// Acknowledges the chunks of a snapshot.
    Received {
        /// The transfer that the chunks belong to.
        transfer: u64,
        /// How many chunks the receiver has, or `None` if it has given up the transfer.
        chunks: Option<u64>,
    },
    /// What the sender knows that may show that the shard has lost writes.
    Status(ReplicaStatus),
    /// The primary asks a replica to send its snapshot to another replica. A replica that has no primary asks for itself,
    /// and may be sent the log instead.
    SendSnapshot(SnapshotOrder),
    /// That replica reports back to the primary.
    SnapshotProgress(SnapshotOrder, SnapshotProgress),
    /// Tells the primary that the sender is alive, and that its acknowledgment is waiting for its disk.
    Syncing {
        /// The primary's term.
        term: u64,
        /// The sender's steady time.
        stamp: u64,
    },
    /// A former primary asks whether the receiver has other entries in the places of its own.
    CompareProposals(ProposalHashes),
    /// The answer.
    ProposalsCompared {
        /// The proposals' term.
        term: u64,
        /// What the sender has in their places.
        comparison: Comparison,
    },
    /// The sender does not follow this history, because its own is a [sibling](HistoryId::is_sibling_of) that may have
    /// acknowledged writes.
    HistoryRefused(HistoryId),
    /// A voter has synced its log up to this entry of its present term.
    Synced(EntryId),
    /// The primary says where it has put the commands that the receiver has forwarded.
    Forwarded(Forwarded),
    /// The primary says where commands should go during its handover.
    Successor {
        /// The primary's term.
        term: u64,
        /// The voter that is about to be elected, with its term, or `None` if the handover has been given up.
        successor: Option<Primary>,
    },
    /// Asks whether the receiver's history supersedes the sender's. Only a peer that knows [`Format::EXACT`] is sent this.
    AskSuperseded(HistoryPair),
    /// The answer.
    Superseded(HistoryPair, bool),
    /// An append whose entries come by way of another replica. This and the next three take [`Format::EXACT`].
    Outline(Outline),
    /// The primary asks a replica to pass on some of the entries that it has just been sent.
    RelayEntries {
        /// The replica that has been sent their outline.
        to: NodeId,
        /// The index before the first of them.
        after: u64,
        /// How many they are.
        count: u64,
    },
    /// The term and data of those entries.
    RelayedEntries(Vec<(u64, Bytes)>),
    /// The sender has had an outline without its entries, and asks the primary for them.
    RelayFailed {
        /// The outline's term.
        term: u64,
        /// The index before the first entry that is missing.
        after: u64,
    },
}

/// An append without its entries.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Outline {
    /// All of its other fields.
    pub append: RaftMessage,
    /// A hash of the entries' terms and data.
    pub digest: [u8; 8],
}

/// Two histories of one shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HistoryPair {
    /// The one with the lower id.
    pub earlier: HistoryId,
    /// A [marked](HistoryId::is_marked) one.
    pub later: HistoryId,
}

/// The commands of one entry that came through one replica.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Forwarded {
    /// The entry.
    pub entry: EntryId,
    /// In the entry's order.
    pub commands: Vec<ForwardedCommand>,
}

/// One such command.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ForwardedCommand {
    /// How many commands come before it in the entry.
    pub place: usize,
    /// The follower that awaits its outcome.
    pub origin: NodeId,
    /// That follower's number for it.
    pub request: u64,
}

/// Names an entry, even if its primary has proposed another one at the same term and index.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EntryId {
    /// The entry's term.
    pub term: u64,
    /// Its index.
    pub index: u64,
    /// A hash of its data, which has its primary's nonce and the time of the proposal.
    pub digest: [u8; 4],
}

impl EntryId {
    /// Names the entry that has this data.
    pub fn of(term: u64, index: u64, data: &[u8]) -> EntryId {
        EntryId { term, index, digest: (xxhash_rust::xxh3::xxh3_64(data) as u32).to_le_bytes() }
    }
}

/// How a log compares with a former primary's proposals, at the last index where both have an entry of their term.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Comparison {
    /// The entries are the same up to this index, which is 0 if there is none.
    SameThrough(u64),
    /// The log no longer has the entry, which is the last that the sender has applied.
    LastApplied {
        /// The entry's index.
        index: u64,
        /// When it was proposed.
        wall_us: u64,
    },
    /// The log has another entry there, or no longer has it and has committed later ones.
    Superseded,
}

/// Consecutive entries of one term.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ProposalHashes {
    /// The history that the log belongs to.
    pub history: HistoryId,
    /// The entries' term.
    pub term: u64,
    /// The index of the first.
    pub first: u64,
    /// A hash of each one's data.
    pub hashes: Vec<u64>,
}

impl GroupMessage {
    /// The log entries that the message carries, each with its term.
    pub fn entries(&self) -> &[(u64, Bytes)] {
        match self {
            GroupMessage::Raft(RaftMessage { entries, .. }) | GroupMessage::RelayedEntries(entries) => {
                entries
            }
            _ => &[],
        }
    }

    /// The sender's history, if the message depends on it.
    pub fn history(&self) -> Option<HistoryId> {
        self.history_and_term().map(|(history, _)| history)
    }

    /// That history, and a term that it has reached. The term is 0 in the status of an empty replica.
    pub fn history_and_term(&self) -> Option<(HistoryId, u64)> {
        match self {
            GroupMessage::Raft(message) | GroupMessage::Outline(Outline { append: message, .. }) => {
                Some((message.history, message.term))
            }
            GroupMessage::Snapshot(chunk) => Some((chunk.history, chunk.term)),
            GroupMessage::Status(status) => Some((status.position.history, status.position.entry.term)),
            GroupMessage::SendSnapshot(order) => Some((order.history, order.term)),
            GroupMessage::RequestHandover
            | GroupMessage::Syncing { .. }
            | GroupMessage::Synced(_)
            | GroupMessage::Successor { .. }
            | GroupMessage::Forwarded(_)
            | GroupMessage::CompareProposals(_)
            | GroupMessage::ProposalsCompared { .. }
            | GroupMessage::HistoryRefused(_)
            | GroupMessage::AskSuperseded(_)
            | GroupMessage::Superseded(..)
            | GroupMessage::RelayEntries { .. }
            | GroupMessage::RelayedEntries(_)
            | GroupMessage::RelayFailed { .. }
            | GroupMessage::Received { .. }
            | GroupMessage::SnapshotProgress(..) => None,
        }
    }
}

/// One step of a round of heartbeats, by which many idle shards show that they are current without writing to their
/// logs.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SharedHeartbeat {
    /// The step, which is the same for all of the shards.
    pub step: HeartbeatStep,
    /// Each shard comes with its primary's term or, in a confirmation, with the index of its last entry.
    pub shards: Vec<(ShardId, u64)>,
}

/// A round is a request from the primaries, a response from each secondary, and a confirmation once a majority has
/// responded.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum HeartbeatStep {
    /// The sender is the primary of the shards, and asks whether the receiver still agrees.
    Request(HeartbeatRound),
    /// The sender is still the receiver's secondary in those terms.
    Response {
        /// The round of the request.
        round: HeartbeatRound,
        /// The sender's steady time.
        stamp: Millis,
    },
    /// The sender cannot take part, and needs a log entry instead.
    Declined,
    /// A majority has responded, so the shards had committed nothing more when the round began.
    Confirmation {
        /// The primary's Unix time when the round began.
        wall_us: u64,
        /// The last stamp that the sender had from the receiver, which shows the receiver how recent the confirmation
        /// is.
        stamp: Option<Millis>,
    },
}

/// Identifies a round by the primary's two clocks when it sent the request.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct HeartbeatRound {
    /// The primary's steady time.
    pub began: Millis,
    /// The primary's Unix time.
    pub wall_us: u64,
}

/// What a replica knows that may show a loss of writes. It is sent on each new connection, and on each heartbeat tick
/// while the replica is not current or has positions to pass on.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ReplicaStatus {
    /// How far the sender has applied its log.
    pub position: ShardPosition,
    /// Positions that other nodes have reported to the sender, and that it has not reached and so cannot check.
    pub unreached: Vec<ShardPosition>,
    /// The sender knows that it has lost data, and has not caught up since.
    pub rebuilding: bool,
    /// The sender has proof that committed writes have been lost.
    pub diverged: bool,
}

/// A Raft message, with the fields that Liana adds to cope with old and empty disks.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RaftMessage {
    /// Which of Raft's messages this is.
    pub kind: RaftMessageKind,
    /// The sender's boot nonce, if the sender is recovering. It may then have forgotten a vote or an acknowledgment.
    pub recovery_nonce: Option<u64>,
    /// The sender knows that it has lost data, and has not caught up since.
    pub rebuilding: bool,
    /// The history that the sender's log belongs to.
    pub history: HistoryId,
    /// In an append, the last stamp that the primary had from the receiver. Otherwise, the sender's steady time.
    pub stamp: Option<u64>,
    /// The sender's term, or in a pre-vote the term that it would campaign for.
    pub term: u64,
    /// The term of the entry at `index`.
    pub log_term: u64,
    /// In an append, the entry before the new ones. In its response, the last entry that matches. In a request for a
    /// vote, the candidate's last entry.
    pub index: u64,
    /// The commit index.
    pub commit: u64,
    /// In an election, the term of the entry at `commit`. It lets a candidate learn that a membership change has been
    /// committed. An append has it only if it comes from a peer that is not acting as the primary.
    pub commit_term: u64,
    /// In an append, the index up to which every member has acknowledged the log, so that no replica need keep it.
    pub replicated: u64,
    /// The term and data of the entries after `index`.
    pub entries: Vec<(u64, Bytes)>,
    /// Set in a rejection, to a hint of the index at which the logs may agree.
    pub reject: Option<u64>,
}

/// The kinds of Raft message that Liana uses.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RaftMessageKind {
    /// AppendEntries.
    Append,
    /// Acknowledges or rejects an append.
    AppendResponse,
    /// Asserts the primary's term, and carries the commit index.
    Heartbeat,
    /// Shows the primary that a secondary is alive.
    HeartbeatResponse,
    /// Asks whether the receiver would vote for the sender, without raising any term.
    PreVote,
    /// Says whether the sender would grant that vote.
    PreVoteResponse,
    /// RequestVote.
    Vote,
    /// A request for a vote in an election that the present primary has asked for.
    HandoverVote,
    /// Grants or rejects a vote.
    VoteResponse,
    /// The primary tells its successor to campaign at once.
    TimeoutNow,
}

/// A primary's request that one replica send a snapshot to another, so that the snapshot can come from nearby.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct SnapshotOrder {
    /// The primary's history.
    pub history: HistoryId,
    /// The primary's term.
    pub term: u64,
    /// That term's nonce.
    pub nonce: u32,
    /// Distinguishes the orders of one term.
    pub number: u64,
    /// The node that needs the snapshot.
    pub to: NodeId,
    /// The primary has the log after this index, so an older snapshot would be of no use.
    pub least_index: u64,
}

/// How far the sender of a snapshot has come with an order.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum SnapshotProgress {
    /// The transfer is under way.
    Sent {
        /// How many bytes have been sent.
        bytes: u64,
    },
    /// The receiver has every chunk.
    Finished,
    /// The receiver has refused a chunk.
    Refused,
    /// The sender is not up to date, or cannot reach the receiver.
    Unable,
}

/// A piece of a shard's state, for a replica that the log can no longer bring up to date.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SnapshotChunk {
    /// Distinguishes this transfer from earlier ones.
    pub transfer: u64,
    /// The history that the snapshot belongs to.
    pub history: HistoryId,
    /// No row of the snapshot is in a newer format than this.
    pub format: Format,
    /// The primary that ordered the snapshot.
    pub primary: NodeId,
    /// That primary's term.
    pub term: u64,
    /// The chunk's place in the transfer.
    pub number: u64,
    /// The next rows of the shard.
    pub rows: PackedRows,
    /// Whether this chunk completes the snapshot.
    pub last: bool,
}

/// Keys and values in one buffer, so that the threads that only pass a chunk on do no work for each row. A row is the
/// length of its key in one byte, the length of its value in four, the key and the value.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PackedRows(pub Bytes);

impl PackedRows {
    /// Adds one row to a buffer that will become a `PackedRows`.
    pub fn append(buffer: &mut Vec<u8>, key: &[u8], value: &[u8]) {
        buffer.push(key.len().try_into().expect("keys are short"));
        buffer.extend(u32::try_from(value.len()).expect("a value is a few MiB at most").to_le_bytes());
        buffer.extend_from_slice(key);
        buffer.extend_from_slice(value);
    }

    /// Yields each key and value. If the buffer is malformed, the last item is `None`.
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
    let key_length = usize::from(rest.try_get_u8().ok()?);
    let value_length = rest.try_get_u32_le().ok()? as usize;
    if key_length + value_length > rest.len() {
        return None;
    }
    Some((rest.split_to(key_length), rest.split_to(value_length)))
}
