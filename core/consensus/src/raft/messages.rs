//! Converts between the messages of raft-rs and the [`RaftMessage`]s that nodes send to each other.

use liana_log::with_entry_type;
use liana_model::NodeId;
use liana_model::history::HistoryId;
use liana_protocol::peer::raft::{RaftMessage, RaftMessageKind};
use raft::CAMPAIGN_TRANSFER;
use raft::eraftpb::{Entry, Message, MessageType};

/// No correct term or index comes near this, and below it the library's sums cannot overflow.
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

/// The library reserves id 0 for "nobody", and our nodes are numbered from 0.
pub fn raft_id(node: NodeId) -> u64 {
    u64::from(node) + 1
}

pub fn node_id(raft_id: u64) -> Option<NodeId> {
    raft_id.checked_sub(1).map(|node| node as NodeId)
}

/// What a [`RaftMessage`] says about its sender, beyond Raft's own fields of the same message.
#[derive(Clone, Copy)]
pub struct SenderState {
    pub history: HistoryId,
    pub rebuilding: bool,
    pub recovery_nonce: Option<u64>,
    /// Every member has acknowledged the log up to this index.
    pub replicated: u64,
}

/// What Raft wants a peer to be sent.
pub enum Outbound {
    /// The caller has yet to fill in the message's `stamp`.
    Message(RaftMessage),
    /// The log cannot bring the peer up to date. The snapshot itself travels apart from Raft.
    Snapshot,
}

/// Returns the recipient and what to send, or `None` for the kinds of message that never cross the network.
pub fn outbound(message: Message, sender: SenderState) -> Option<(NodeId, Outbound)> {
    let to = node_id(message.to)?;
    if message.msg_type == MessageType::MsgSnapshot {
        return Some((to, Outbound::Snapshot));
    }
    let kind = match KINDS.iter().find(|(_, msg_type)| *msg_type == message.msg_type)?.0 {
        RaftMessageKind::Vote if message.context == CAMPAIGN_TRANSFER => RaftMessageKind::HandoverVote,
        kind => kind,
    };
    let converted = RaftMessage {
        kind,
        recovery_nonce: sender.recovery_nonce,
        rebuilding: sender.rebuilding,
        history: sender.history,
        stamp: None,
        term: message.term,
        log_term: message.log_term,
        index: message.index,
        commit: message.commit,
        commit_term: message.commit_term,
        replicated: if kind == RaftMessageKind::Append { sender.replicated } else { 0 },
        reject: message.reject.then_some(message.reject_hint),
        entries: message.entries.into_iter().map(|entry| (entry.term, entry.data)).collect(),
    };
    Some((to, Outbound::Message(converted)))
}

/// `own_id` is the library's id for the receiver.
pub fn inbound(message: RaftMessage, from: NodeId, own_id: u64) -> Message {
    let RaftMessage { kind, term, log_term, index, commit, commit_term, entries, reject, .. } = message;
    let entry = |(offset, (term, data))| Entry { index: index + offset, term, data, ..Entry::default() };
    Message {
        msg_type: KINDS.iter().find(|(other, _)| *other == kind).expect("every kind is listed").1,
        from: raft_id(from),
        to: own_id,
        term,
        log_term,
        index,
        commit,
        commit_term,
        entries: (1..).zip(entries).map(entry).map(with_entry_type).collect(),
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
