//! Paces snapshots. Misses are answered between turns, so chunks are read on another thread, and a turn hands
//! the engine one chunk at most.

use std::collections::BTreeMap;

use liana_graph::{NodeId, Now, ShardId};
use liana_wire::peer::Links;
use liana_wire::peer::raft::{Chunk, GroupMessage};

use super::Store;
use crate::disk::Result;
use crate::replica::{ChunkRead, ChunksFound, Context};

/// How many chunks a peer may have unacknowledged, over all shards. So a receiver sets its senders' pace.
const WINDOW: u64 = 32;
/// A store has one read of chunks under way at a time, of up to this many.
const CHUNKS_PER_READ: usize = 4;
/// It takes very many senders, or a faulty one, to fill the queue.
const MAX_QUEUED: usize = 512;

impl Store {
    pub(super) fn queue_chunk(
        &mut self,
        from: NodeId,
        shard: ShardId,
        chunk: Chunk,
        links: &mut Links,
        now: Now,
    ) -> Result<()> {
        self.chunks.push_back((from, shard, chunk));
        if self.chunks.len() > MAX_QUEUED { self.write_chunk(links, now) } else { Ok(()) }
    }

    pub(super) fn write_chunk(&mut self, links: &mut Links, now: Now) -> Result<()> {
        let Some((from, shard, chunk)) = self.chunks.pop_front() else { return Ok(()) };
        self.deliver(from, shard, GroupMessage::Snapshot(chunk), links, now)
    }

    /// To be called after each flush. The read may run on any thread, and its results go to [`Store::finish_chunk_read`].
    ///
    /// Lower shards go first: a replica is of no use until it is whole, so sharing would only delay all.
    pub fn start_chunk_read(&mut self, links: &Links) -> Option<ChunkRead> {
        self.transferring.retain(|shard| self.replicas[shard].is_transferring());
        if self.is_reading_chunks || self.allowance <= 0 {
            return None;
        }
        let mut in_flight = BTreeMap::<NodeId, u64>::new();
        for (peer, chunks) in
            self.transferring.iter().flat_map(|shard| self.replicas[shard].chunks_in_flight())
        {
            *in_flight.entry(peer).or_default() += chunks;
        }
        let most =
            (self.allowance as usize).div_ceil(self.host.settings.snapshot_chunk_bytes).min(CHUNKS_PER_READ);
        let room = |peer| match links.is_up(peer) && !links.is_congested(peer) {
            true => most.min(WINDOW.saturating_sub(in_flight[&peer]) as usize),
            false => 0,
        };
        let engine = &**self.draft.engine();
        let read = self
            .transferring
            .iter()
            .find_map(|shard| self.replicas.get_mut(shard)?.start_chunk_read(room, engine));
        self.is_reading_chunks = read.is_some();
        read
    }

    pub fn finish_chunk_read(&mut self, found: ChunksFound, links: &mut Links, now: Now) {
        self.is_reading_chunks = false;
        if let Some(replica) = self.replicas.get_mut(&found.shard) {
            self.touched.insert(found.shard);
            let context = &mut Context { now, links, draft: &mut self.draft, events: &mut self.events };
            self.allowance -= replica.finish_chunk_read(found, context) as isize;
        }
    }
}
