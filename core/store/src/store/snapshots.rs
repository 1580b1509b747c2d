//! Paces snapshots. Misses are answered between turns, so chunks are read, and written to tables, on other threads.

use std::collections::BTreeMap;

use liana_model::{NodeId, Now};
use liana_protocol::peer::Connections;

use super::Store;
use crate::engine::Result;
use crate::replica::{ChunkRead, ChunkReadResult, ChunkWrite, ChunkWriteResult, Context, WINDOW};

/// How many chunks a peer may have unacknowledged, over all of a node's workers and shards. So a receiver sets its
/// senders' pace, and its memory is bounded.
const NODE_WINDOW: u64 = 128;
/// A store has one read of chunks under way at a time, of up to this many.
const CHUNKS_PER_READ: usize = 8;

impl Store {
    /// To be called after each flush. The work may run on any thread, and its results go to [`Store::finish_chunk_write`].
    pub fn start_chunk_writes(&mut self) -> Vec<ChunkWrite> {
        self.receiving.retain(|shard| self.replicas[shard].is_receiving());
        if self.engine_is_behind {
            return Vec::new();
        }
        let engine = self.draft.engine();
        self.receiving
            .iter()
            .filter_map(|shard| self.replicas.get_mut(shard)?.start_chunk_write(engine))
            .collect()
    }

    pub fn finish_chunk_write(
        &mut self,
        written: ChunkWriteResult,
        links: &mut Connections,
        now: Now,
    ) -> Result<()> {
        let shard = written.shard;
        let Some(replica) = self.replicas.get_mut(&shard) else { return Ok(()) };
        self.touched.insert(shard);
        let context = &mut Context { now, links, draft: &mut self.draft, events: &mut self.events };
        let result = replica.finish_chunk_write(written, context);
        self.confine(shard, result)
    }

    /// To be called after each flush. The read may run on any thread, and its results go to [`Store::finish_chunk_read`].
    ///
    /// Lower shards go first: a replica is of no use until it is whole, so sharing would only delay all.
    pub fn start_chunk_read(&mut self, links: &Connections) -> Option<ChunkRead> {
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
        let window = NODE_WINDOW.div_ceil(self.shards.workers() as u64).min(WINDOW);
        let room = |peer| match links.is_up(peer) && !links.is_congested(peer) {
            true => most.min(window.saturating_sub(in_flight[&peer]) as usize),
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

    pub fn finish_chunk_read(&mut self, found: ChunkReadResult, links: &mut Connections, now: Now) {
        self.is_reading_chunks = false;
        if let Some(replica) = self.replicas.get_mut(&found.shard) {
            self.touched.insert(found.shard);
            let context = &mut Context { now, links, draft: &mut self.draft, events: &mut self.events };
            self.allowance -= replica.finish_chunk_read(found, context) as isize;
        }
    }
}
