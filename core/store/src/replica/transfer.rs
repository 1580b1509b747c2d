//! The sending end of a snapshot. Only a few chunks are ever in memory.
//!
//! The chunks come from one view of the engine, so they are the same however often they are read. After an
//! interruption the sender goes back to the first chunk that was not acknowledged.

use std::collections::VecDeque;
use std::sync::Arc;

use liana_model::{Millis, NodeId, Now};
use liana_protocol::peer::raft::{PackedRows, SnapshotChunk, SnapshotOrder};

use super::chunk_read::{ChunkRead, Purpose, Rows};
use crate::engine::keys::RawKey;
use crate::engine::{CopyPrefix, Engine, Read};

/// How long the receiver may be silent, or out of reach.
const TIMEOUT: Millis = 10_000;
/// The primary repeats its order on each beat. Without that, the transfer pauses after this long.
const LEASE: Millis = 3000;
/// A paused transfer keeps the engine from discarding old rows, so it is given up after this long.
pub const RESUME_WITHIN: Millis = 600_000;

pub struct Outgoing {
    pub id: u64,
    /// The latest order, and the primary that gave it.
    pub order: SnapshotOrder,
    pub primary: NodeId,
    ordered_at: Millis,
    pub is_paused: bool,
    /// Taken when the first chunk is sent. The snapshot says itself which entries it covers.
    view: Option<View>,
    /// The first key of each chunk that is not yet acknowledged.
    unacknowledged: VecDeque<RawKey>,
    /// The next key to send, or `None` after the last chunk.
    cursor: Option<RawKey>,
    received: u64,
    rewinds: u64,
    pub bytes_sent: usize,
    /// Since when the receiver has owed an answer. Waiting for a share of the throttle does not count.
    waiting_since: Option<Millis>,
}

struct View {
    rows: Arc<dyn Read>,
    area: CopyPrefix,
    applied: u64,
}

impl Outgoing {
    pub fn new(id: u64, primary: NodeId, order: SnapshotOrder, now: Now) -> Outgoing {
        Outgoing {
            id,
            order,
            primary,
            ordered_at: now.steady,
            is_paused: false,
            view: None,
            unacknowledged: VecDeque::new(),
            cursor: Some(RawKey::new()),
            received: 0,
            rewinds: 0,
            bytes_sent: 0,
            waiting_since: None,
        }
    }

    /// Goes on under this order, unless that primary's log no longer has the entries that follow the snapshot.
    pub fn renew(&mut self, primary: NodeId, order: SnapshotOrder, now: Now) -> bool {
        let is_new = (primary, order) != (self.primary, self.order);
        let is_too_old = self.view.as_ref().is_some_and(|view| view.applied < order.least_index);
        if is_new && (is_too_old || self.is_finished()) {
            return false;
        }
        if is_new || self.is_paused {
            // The wait starts again with the next chunk that is sent, so those still unanswered must be sent again.
            self.rewind();
            self.waiting_since = None;
        }
        (self.primary, self.order, self.ordered_at, self.is_paused) = (primary, order, now.steady, false);
        true
    }

    pub fn is_finished(&self) -> bool {
        self.cursor.is_none() && self.unacknowledged.is_empty()
    }

    pub fn is_active(&self) -> bool {
        !self.is_paused && !self.is_finished()
    }

    pub fn has_more(&self) -> bool {
        !self.is_paused && self.cursor.is_some()
    }

    pub fn unacknowledged(&self) -> u64 {
        self.unacknowledged.len() as u64
    }

    /// `area` and `applied` describe what the engine holds now.
    pub fn next_read(
        &mut self,
        engine: &dyn Engine,
        (area, applied): (CopyPrefix, u64),
        chunks: usize,
        chunk_bytes: usize,
    ) -> ChunkRead {
        let (purpose, start) = (self.purpose(), self.cursor.clone().unwrap_or_default());
        let view = self.view.get_or_insert_with(|| View { rows: engine.snapshot(), area, applied });
        ChunkRead { purpose, view: view.rows.clone(), area: view.area, start, chunks, chunk_bytes }
    }

    pub(super) fn purpose(&self) -> Purpose {
        Purpose { to: self.order.to, transfer: self.id, rewinds: self.rewinds }
    }

    /// The rows must start at the cursor.
    pub(super) fn next_chunk(&mut self, Rows { rows, bytes, next }: Rows, now: Now) -> SnapshotChunk {
        let (number, last) = (self.received + self.unacknowledged(), next.is_none());
        let first = std::mem::replace(&mut self.cursor, next).expect("nothing is read after the last chunk");
        self.unacknowledged.push_back(first);
        self.waiting_since.get_or_insert(now.steady);
        self.bytes_sent += bytes;
        let SnapshotOrder { history, term, .. } = self.order;
        SnapshotChunk {
            transfer: self.id,
            history,
            primary: self.primary,
            term,
            number,
            rows: PackedRows(rows.into()),
            last,
        }
    }

    pub fn acknowledge(&mut self, chunks: u64, now: Now) {
        let count = chunks.saturating_sub(self.received).min(self.unacknowledged());
        self.unacknowledged.drain(..count as usize);
        self.received += count;
        self.waiting_since = Some(now.steady).filter(|_| !self.unacknowledged.is_empty());
        if self.is_finished() {
            self.view = None;
        }
    }

    /// The chunks on their way may have been lost.
    pub fn rewind(&mut self) {
        self.rewinds += 1;
        if let Some(first) = self.unacknowledged.drain(..).next() {
            self.cursor = Some(first);
        }
    }

    pub fn pause(&mut self) {
        self.rewind();
        self.is_paused = true;
    }

    /// Returns whether the transfer is still worth keeping.
    pub fn tick(&mut self, is_linked: bool, now: Now) -> bool {
        if !is_linked {
            self.waiting_since.get_or_insert(now.steady);
        }
        if now.since(self.ordered_at) > LEASE {
            self.pause();
        }
        now.since(self.ordered_at) < RESUME_WITHIN
    }

    pub fn has_stalled(&self, now: Now) -> bool {
        self.is_active() && self.waiting_since.is_some_and(|since| now.since(since) > TIMEOUT)
    }
}
