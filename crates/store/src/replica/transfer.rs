//! The two ends of a snapshot on its way to a peer. Only a few chunks are ever in memory.

use std::sync::Arc;

use bytes::Bytes;
use liana_graph::history::HistoryId;
use liana_graph::{Millis, NodeId, Now};
use liana_wire::peer::raft::Chunk;

use crate::disk::keys::RawKey;
use crate::disk::{Area, Engine, Read, Result, Space};

/// How long a chunk may be unacknowledged.
const TIMEOUT: Millis = 10_000;

pub struct Outgoing {
    pub id: u64,
    /// Taken when the first chunk is sent. The snapshot says itself which entries it covers.
    view: Option<(Arc<dyn Read>, Area)>,
    /// The next key to send, or `None` after the last chunk.
    cursor: Option<RawKey>,
    sent: u64,
    received: u64,
    last_heard: Millis,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Incoming {
    pub from: NodeId,
    pub id: u64,
    pub next: u64,
}

impl Outgoing {
    pub fn new(id: u64, now: Now) -> Outgoing {
        Outgoing { id, view: None, cursor: Some(RawKey::new()), sent: 0, received: 0, last_heard: now.steady }
    }

    pub fn has_more(&self) -> bool {
        self.cursor.is_some()
    }

    pub fn unacknowledged(&self) -> u64 {
        self.sent - self.received
    }

    /// Returns the chunk, and its size.
    pub fn next_chunk(
        &mut self,
        engine: &dyn Engine,
        area: Area,
        (history, term): (HistoryId, u64),
        bytes: usize,
        now: Now,
    ) -> Result<(Chunk, usize)> {
        let (view, area) = self.view.get_or_insert_with(|| (engine.snapshot(), area));
        let start = area.key(&self.cursor.take().unwrap_or_default());
        let (mut rows, mut size) = (Vec::new(), 0);
        view.scan(Space::Graph, &start[..]..&area.all().end[..], &mut |key, value| {
            if size >= bytes {
                self.cursor = Some(RawKey::from_slice(&key[Area::PREFIX..]));
                return false;
            }
            size += key.len() + value.len();
            rows.push((Bytes::copy_from_slice(&key[Area::PREFIX..]), Bytes::copy_from_slice(value)));
            true
        })?;
        if self.sent == self.received {
            self.last_heard = now.steady;
        }
        self.sent += 1;
        Ok((
            Chunk {
                transfer: self.id,
                history,
                term,
                number: self.sent - 1,
                rows,
                last: self.cursor.is_none(),
            },
            size,
        ))
    }

    /// Returns whether the transfer is complete.
    pub fn acknowledge(&mut self, chunks: u64, now: Now) -> bool {
        (self.received, self.last_heard) = (chunks.min(self.sent), now.steady);
        self.cursor.is_none() && self.received == self.sent
    }

    /// Waiting for its share of the throttle does not count.
    pub fn has_stalled(&self, now: Now) -> bool {
        self.sent > self.received && now.since(self.last_heard) > TIMEOUT
    }
}
