//! Reads a snapshot's next chunks, away from the store's own thread.
//!
//! The keys in a chunk lack the copy's prefix, because the receiver keeps the rows under a prefix of its own.

use std::sync::Arc;

use liana_engine::{CopyPrefix, DiskError, RawKey, Read, Result, Space};
use liana_model::{NodeId, ShardId};
use liana_protocol::peer::raft::PackedRows;

/// A read of a snapshot's next chunks, which may run on any thread.
pub struct ChunkRead {
    pub(super) id: ReadId,
    pub(super) view: Arc<dyn Read>,
    pub(super) prefix: CopyPrefix,
    /// The first key to read, without the prefix.
    pub(super) start: RawKey,
    /// The most chunks to read.
    pub(super) chunks: usize,
    pub(super) chunk_bytes: usize,
}

/// Says what a read is for. Its result is dropped if the transfer has ended or gone back meanwhile.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct ReadId {
    pub to: NodeId,
    pub transfer: u64,
    pub rewinds: u64,
}

/// The chunks that a [`ChunkRead`] has read, for [`Store::finish_chunk_read`](crate::Store::finish_chunk_read) to send.
pub struct ChunkReadResult {
    pub(crate) shard: ShardId,
    pub(super) id: ReadId,
    /// It is `None` if the read met damage.
    pub(super) chunks: Option<Vec<ChunkRows>>,
}

/// The rows of one chunk.
#[derive(Default)]
pub(super) struct ChunkRows {
    /// In the format of [`PackedRows`].
    pub packed: Vec<u8>,
    /// The size of the keys and values in the engine.
    pub bytes: usize,
    /// Where the next chunk starts, or `None` if this is the last.
    pub next_key: Option<RawKey>,
}

impl ChunkRead {
    /// Reads from the engine, and may block. Damage is no error here: it only ends the transfer.
    pub fn run(self) -> Result<ChunkReadResult> {
        let chunks = match self.scan() {
            // The view is an old one, so the replica's present rows may be intact. If they are not, the engine reports
            // the damage, and the next tick quarantines the copy.
            Err(DiskError::Damaged(_)) => None,
            chunks => Some(chunks?),
        };
        Ok(ChunkReadResult { shard: self.prefix.shard, id: self.id, chunks })
    }

    fn scan(&self) -> Result<Vec<ChunkRows>> {
        let start = self.prefix.key(&self.start);
        let end = self.prefix.all().end;
        let mut chunks = Vec::new();
        let mut chunk = ChunkRows::default();
        let mut take = |full_key: &[u8], value: &[u8]| {
            let key = &full_key[CopyPrefix::LENGTH..];
            if chunk.bytes >= self.chunk_bytes {
                chunk.next_key = Some(key.into());
                if chunks.len() + 1 == self.chunks {
                    return false;
                }
                chunks.push(std::mem::take(&mut chunk));
            }
            chunk.bytes += full_key.len() + value.len();
            PackedRows::append(&mut chunk.packed, key, value);
            true
        };
        // A snapshot's rows are in one order, because the keys of the second space follow those of the first.
        let mut has_room = true;
        for space in Space::STATE.into_iter().filter(|&space| space >= Space::of_state_key(&start)) {
            if has_room {
                self.view.scan(space, &start[..]..&end[..], &mut |key, value| {
                    has_room = take(key, value);
                    has_room
                })?;
            }
        }
        chunks.push(chunk);
        Ok(chunks)
    }
}
