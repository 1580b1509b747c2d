//! The sender's state for one snapshot: a sliding window over the shard's rows. Only a few chunks are ever in memory.
//!
//! The chunks come from one view of the engine, so they are the same however often they are read. After an interruption
//! the sender goes back to the first chunk that was not acknowledged.

use std::collections::VecDeque;
use std::sync::Arc;

use liana_consensus::timeouts::{
    SNAPSHOT_ORDER_LEASE, SNAPSHOT_RECEIVER_TIMEOUT, SNAPSHOT_RESEND_AFTER, SNAPSHOT_RESUME_WITHIN,
};
use liana_engine::{CopyPrefix, Engine, RawKey, Read};
use liana_model::format::Format;
use liana_model::{Millis, NodeId, Now};
use liana_protocol::peer::raft::{PackedRows, SnapshotChunk, SnapshotOrder};

use super::chunk_read::{ChunkRead, ChunkRows, ReadId};

/// A snapshot that this replica is sending, has paused, or has just finished.
pub struct OutgoingSnapshot {
    pub id: u64,
    /// The latest order, and the primary that gave it.
    pub order: SnapshotOrder,
    pub primary: NodeId,
    ordered_at: Millis,
    is_paused: bool,
    /// It is taken when the first chunk is read, and dropped when the last is acknowledged.
    view: Option<EngineView>,
    /// The first key of each chunk that has been sent and not yet acknowledged.
    in_flight: VecDeque<RawKey>,
    /// The first key of the next chunk, or `None` after the last chunk.
    next_key: Option<RawKey>,
    chunks_acknowledged: u64,
    rewinds: u64,
    pub bytes_sent: usize,
    /// Since when the receiver has owed a response. Time spent waiting for the throttle does not count.
    waiting_since: Option<Millis>,
    /// How long a silence makes the sender repeat its chunks. It only grows, so a slow receiver gets few duplicates.
    resend_after: Millis,
}

struct EngineView {
    rows: Arc<dyn Read>,
    prefix: CopyPrefix,
    applied_index: u64,
}

impl OutgoingSnapshot {
    pub fn new(id: u64, primary: NodeId, order: SnapshotOrder, now: Now) -> OutgoingSnapshot {
        OutgoingSnapshot {
            id,
            order,
            primary,
            ordered_at: now.steady,
            is_paused: false,
            view: None,
            in_flight: VecDeque::new(),
            next_key: Some(RawKey::new()),
            chunks_acknowledged: 0,
            rewinds: 0,
            bytes_sent: 0,
            waiting_since: None,
            resend_after: SNAPSHOT_RESEND_AFTER,
        }
    }

    /// Goes on under an order, which may be a repeat of the last. Returns false if a new order needs a new snapshot,
    /// because this one is finished, or because that primary's log no longer has the entries that follow it.
    pub fn renew(&mut self, primary: NodeId, order: SnapshotOrder, now: Now) -> bool {
        let is_new_order = primary != self.primary || order != self.order;
        let is_too_old = self.view.as_ref().is_some_and(|view| view.applied_index < order.least_index);
        if is_new_order && (is_too_old || self.is_finished()) {
            return false;
        }
        if is_new_order || self.is_paused {
            // The receiver's timeout starts again with the next chunk, so the unacknowledged chunks must be sent again.
            self.rewind();
            self.waiting_since = None;
        }
        self.primary = primary;
        self.order = order;
        self.ordered_at = now.steady;
        self.is_paused = false;
        true
    }

    pub fn is_finished(&self) -> bool {
        self.next_key.is_none() && self.in_flight.is_empty()
    }

    pub fn is_active(&self) -> bool {
        !self.is_paused && !self.is_finished()
    }

    pub fn has_more_to_send(&self) -> bool {
        !self.is_paused && self.next_key.is_some()
    }

    pub fn chunks_in_flight(&self) -> u64 {
        self.in_flight.len() as u64
    }

    /// Prepares a read of up to `chunks` chunks. `prefix` and `applied_index` describe what the engine holds now.
    pub fn next_read(
        &mut self,
        engine: &dyn Engine,
        prefix: CopyPrefix,
        applied_index: u64,
        chunks: usize,
        chunk_bytes: usize,
    ) -> ChunkRead {
        let id = self.read_id();
        let start = self.next_key.clone().unwrap_or_default();
        let view =
            self.view.get_or_insert_with(|| EngineView { rows: engine.snapshot(), prefix, applied_index });
        ChunkRead { id, view: view.rows.clone(), prefix: view.prefix, start, chunks, chunk_bytes }
    }

    pub(super) fn read_id(&self) -> ReadId {
        ReadId { to: self.order.to, transfer: self.id, rewinds: self.rewinds }
    }

    /// Numbers a chunk, and counts it as sent. The rows must start at the transfer's next key.
    pub(super) fn next_chunk(&mut self, rows: ChunkRows, format: Format, now: Now) -> SnapshotChunk {
        let number = self.chunks_acknowledged + self.chunks_in_flight();
        let first_key = std::mem::replace(&mut self.next_key, rows.next_key);
        self.in_flight.push_back(first_key.expect("nothing is read after the last chunk"));
        self.waiting_since.get_or_insert(now.steady);
        self.bytes_sent += rows.bytes;
        SnapshotChunk {
            transfer: self.id,
            history: self.order.history,
            format,
            primary: self.primary,
            term: self.order.term,
            number,
            rows: PackedRows(rows.packed.into()),
            last: self.next_key.is_none(),
        }
    }

    /// The receiver has the first `chunks` chunks.
    pub fn acknowledge(&mut self, chunks: u64, now: Now) {
        let newly_acknowledged = chunks.saturating_sub(self.chunks_acknowledged).min(self.chunks_in_flight());
        self.in_flight.drain(..newly_acknowledged as usize);
        self.chunks_acknowledged += newly_acknowledged;
        self.waiting_since = if self.in_flight.is_empty() { None } else { Some(now.steady) };
        if self.is_finished() {
            self.view = None;
        }
    }

    /// Goes back to the first unacknowledged chunk, because the chunks in flight may have been lost.
    pub fn rewind(&mut self) {
        self.rewinds += 1;
        if let Some(first_key) = self.in_flight.pop_front() {
            self.next_key = Some(first_key);
            self.in_flight.clear();
        }
    }

    pub fn pause(&mut self) {
        self.rewind();
        self.is_paused = true;
    }

    /// Repeats unanswered chunks, and pauses the transfer if its order has lapsed. Returns whether it is still worth keeping.
    pub fn tick(&mut self, is_connected: bool, now: Now) -> bool {
        if !is_connected {
            self.waiting_since.get_or_insert(now.steady);
        } else if !self.in_flight.is_empty()
            && self.waiting_since.is_some_and(|since| now.since(since) > self.resend_after)
        {
            self.resend_after *= 2;
            self.rewind();
        }
        if now.since(self.ordered_at) > SNAPSHOT_ORDER_LEASE {
            self.pause();
        }
        now.since(self.ordered_at) < SNAPSHOT_RESUME_WITHIN
    }

    pub fn has_stalled(&self, now: Now) -> bool {
        self.is_active()
            && self.waiting_since.is_some_and(|since| now.since(since) > SNAPSHOT_RECEIVER_TIMEOUT)
    }
}
