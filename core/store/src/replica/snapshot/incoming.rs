//! How much of a snapshot its [receiver](super::receiver) has.

use liana_consensus::timeouts::SNAPSHOT_RESUME_WITHIN;
use liana_model::{Millis, NodeId, Now};
use liana_protocol::peer::raft::{GroupMessage, PackedRows};

/// A sender never has more chunks of one transfer unacknowledged than this, which bounds the receiver's memory.
pub const CHUNK_WINDOW: u64 = 32;

use super::chunk_write::OpenTable;

/// A snapshot that is arriving.
pub struct IncomingSnapshot {
    pub(super) sender: NodeId,
    /// The sender's id for the transfer.
    pub(super) transfer: u64,
    /// The receiver's own id for it, by which a `ChunkWrite` that outlived an earlier snapshot is recognized.
    pub(super) local_id: u64,
    /// The primary that gave the latest order, and its term. If the receiver gave the order itself, this is its own node,
    /// with the sender's term.
    pub(super) primary: NodeId,
    pub(super) term: u64,
    pub(super) last_heard: Millis,
    pub(super) chunks_received: u64,
    /// How many of the received chunks are in tables.
    pub(super) chunks_written: u64,
    pub(super) has_last_chunk: bool,
    /// The received chunks that no `ChunkWrite` has taken yet.
    pub(super) waiting: Vec<PackedRows>,
    /// It is `None` while a `ChunkWrite` has the table.
    pub(super) table: Option<OpenTable>,
}

impl IncomingSnapshot {
    /// Whether the sender has by now dropped the view from which it could resume.
    pub fn is_abandoned(&self, now: Now) -> bool {
        now.since(self.last_heard) > SNAPSHOT_RESUME_WITHIN
    }

    /// A chunk may be a repeat, or the next one within the window.
    pub(super) fn expects_chunk(&self, number: u64) -> bool {
        let is_next = number == self.chunks_received && !self.has_last_chunk;
        number < self.chunks_received || (is_next && number < self.chunks_written + CHUNK_WINDOW)
    }

    pub(super) fn is_all_written(&self) -> bool {
        self.has_last_chunk && self.chunks_written == self.chunks_received
    }

    /// The last chunk is left out, because it is acknowledged only when the snapshot is given to Raft.
    pub(super) fn acknowledgment(&self) -> GroupMessage {
        let chunks = if self.is_all_written() { self.chunks_written - 1 } else { self.chunks_written };
        GroupMessage::Received { transfer: self.transfer, chunks: Some(chunks) }
    }
}
