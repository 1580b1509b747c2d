//! A read of a snapshot's next chunks, packed up to be run away from the store's own thread.

use std::sync::Arc;

use liana_model::{NodeId, ShardId};
use liana_protocol::peer::raft::PackedRows;

use crate::engine::keys::RawKey;
use crate::engine::{CopyPrefix, DiskError, Read, Result, Space};

pub struct ChunkRead {
    pub(super) purpose: Purpose,
    pub(super) view: Arc<dyn Read>,
    pub(super) area: CopyPrefix,
    /// Without the area's prefix, as are all keys here.
    pub(super) start: RawKey,
    pub(super) chunks: usize,
    pub(super) chunk_bytes: usize,
}

/// Results are dropped if the transfer has ended or gone back meanwhile.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Purpose {
    pub to: NodeId,
    pub transfer: u64,
    pub rewinds: u64,
}

pub struct ChunkReadResult {
    pub(crate) shard: ShardId,
    pub(super) purpose: Purpose,
    /// `None` if the view is damaged.
    pub(super) chunks: Option<Vec<Rows>>,
}

#[derive(Default)]
pub(super) struct Rows {
    /// As [`PackedRows`] has them.
    pub rows: Vec<u8>,
    pub bytes: usize,
    /// Where the next chunk starts, or `None` if this is the last.
    pub next: Option<RawKey>,
}

impl ChunkRead {
    pub fn run(self) -> Result<ChunkReadResult> {
        let chunks = match self.scan() {
            // The view is an old one, whose damage need not be the replica's. If it is, the engine reports it, and the
            // next tick sets the replica aside.
            Err(DiskError::Damaged(_)) => None,
            chunks => Some(chunks?),
        };
        Ok(ChunkReadResult { shard: self.area.shard, purpose: self.purpose, chunks })
    }

    fn scan(&self) -> Result<Vec<Rows>> {
        let (start, end) = (self.area.key(&self.start), self.area.all().end);
        let (mut chunks, mut chunk) = (Vec::new(), Rows::default());
        self.view.scan(Space::Graph, &start[..]..&end[..], &mut |key, value| {
            let key = &key[CopyPrefix::PREFIX..];
            if chunk.bytes >= self.chunk_bytes {
                chunk.next = Some(key.into());
                if chunks.len() + 1 == self.chunks {
                    return false;
                }
                chunks.push(std::mem::take(&mut chunk));
            }
            chunk.bytes += CopyPrefix::PREFIX + key.len() + value.len();
            PackedRows::append(&mut chunk.rows, key, value);
            true
        })?;
        chunks.push(chunk);
        Ok(chunks)
    }
}
