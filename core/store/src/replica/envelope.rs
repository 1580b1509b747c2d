//! Converts between Raft's messages and the wire's.

use liana_model::NodeId;
use liana_model::history::HistoryId;
use liana_protocol::peer::raft::{RaftMessage, RaftMessageKind};
use raft::CAMPAIGN_TRANSFER;
use raft::eraftpb::{Entry, EntryType, Message, MessageType};

use crate::state;

/// No honest term or index comes near this, and below it Raft's sums cannot overflow.
pub const MAX_COUNTER: u64 = 1 << 62;

const KINDS: [(RaftMessageKind, MessageType); 10] = [
    (RaftMessageKind::Append, MessageType::MsgAppend),
    (RaftMessageKind::AppendResponse, MessageType::MsgAppendResponse),
    (RaftMessageKind::Heartbeat, MessageType::MsgHeartbeat),
    (RaftMessageKind::HeartbeatResponse, MessageType::MsgHeartbeatResponse),
    (RaftMessageKind::PreVote, MessageType::MsgRequestPreVote),
    (RaftMessageKind::PreVoteResponse, MessageType::MsgRequestPreVoteResponse),
    (RaftMessageKind::Vote, MessageType::MsgRequestVote),
    (RaftMessageKind::HandoverVote, MessageType::MsgRequestVote),
    (RaftMessageKind::VoteResponse, MessageType::MsgRequestVoteResponse),
    (RaftMessageKind::TimeoutNow, MessageType::MsgTimeoutNow),
];

/// Raft keeps 0 for "nobody".
pub fn raft_id(node: NodeId) -> u64 {
    u64::from(node) + 1
}

pub fn node_id(id: u64) -> Option<NodeId> {
    id.checked_sub(1).map(|node| node as NodeId)
}

/// Raft knows a change of the group by its entry's type, which is neither sent nor saved.
pub fn typed(mut entry: Entry) -> Entry {
    if state::EntryPayload::regroups(&entry.data) {
        entry.entry_type = EntryType::EntryConfChangeV2;
    }
    entry
}

/// What every Raft message says of its sender.
#[derive(Clone, Copy)]
pub struct Sender {
    pub history: HistoryId,
    pub rebuilding: bool,
    pub recovery_nonce: Option<u64>,
    pub replicated: u64,
}

/// Returns `None` for the kinds that never cross the wire.
pub fn wrap(message: Message, sender: Sender, stamp: Option<u64>) -> Option<RaftMessage> {
    let kind = match KINDS.iter().find(|(_, other)| *other == message.msg_type)?.0 {
        RaftMessageKind::Vote if message.context == CAMPAIGN_TRANSFER => RaftMessageKind::HandoverVote,
        kind => kind,
    };
    let Message { term, log_term, index, commit, commit_term, .. } = message;
    let reject = message.reject.then_some(message.reject_hint);
    let entries = message.entries.into_iter().map(|entry| (entry.term, entry.data)).collect();
    let Sender { history, rebuilding, recovery_nonce, replicated } = sender;
    Some(RaftMessage {
        kind,
        recovery_nonce,
        rebuilding,
        history,
        stamp,
        term,
        log_term,
        index,
        commit,
        commit_term,
        replicated: if kind == RaftMessageKind::Append { replicated } else { 0 },
        entries,
        reject,
    })
}

pub fn unwrap(message: RaftMessage, from: NodeId, to: NodeId) -> Message {
    let RaftMessage { kind, term, log_term, index, commit, commit_term, entries, reject, .. } = message;
    let entry = |(n, (term, data))| Entry { index: index + n, term, data, ..Entry::default() };
    Message {
        msg_type: KINDS.iter().find(|(other, _)| *other == kind).expect("every kind is listed").1,
        from: raft_id(from),
        to: raft_id(to),
        term,
        log_term,
        index,
        commit,
        commit_term,
        entries: (1..).zip(entries).map(entry).map(typed).collect(),
        reject: reject.is_some(),
        reject_hint: reject.unwrap_or_default(),
        context: if kind == RaftMessageKind::HandoverVote {
            CAMPAIGN_TRANSFER.into()
        } else {
            Default::default()
        },
        ..Message::default()
    }
}
