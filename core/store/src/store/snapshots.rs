//! Paces all of a store's snapshots together, and hands their reads and writes to other threads, so that cache misses
//! do not wait behind them. [`crate::replica::snapshot`] explains the protocol.

use std::collections::BTreeMap;

use liana_engine::Result;
use liana_model::{NodeId, Now};
use liana_protocol::peer::Connections;

use super::Store;
use crate::replica::Context;
use crate::replica::snapshot::chunk_read::{ChunkRead, ChunkReadResult};
use crate::replica::snapshot::chunk_write::{ChunkWrite, ChunkWriteResult};
use crate::replica::snapshot::incoming::CHUNK_WINDOW;

/// How many chunks a peer may have unacknowledged, over all of a node's workers and shards. So a receiver sets its
/// senders' pace, and its memory is bounded.
const NODE_WINDOW: u64 = 128;
/// A store has one read of chunks under way at a time, which reads at most this many.
const CHUNKS_PER_READ: usize = 8;

impl Store {
    /// Must be called after each flush. The work may run on any thread, and its results go to
    /// [`Store::finish_chunk_write`].
    pub fn start_chunk_writes(&mut self) -> Vec<ChunkWrite> {
        self.receiving_snapshots.retain(|shard| self.replicas[shard].is_receiving_snapshot());
        if self.engine_is_behind {
            return Vec::new();
        }
        let engine = self.batch.engine();
        self.receiving_snapshots
            .iter()
            .filter_map(|shard| self.replicas.get_mut(shard)?.start_chunk_write(engine))
            .collect()
    }

    /// Has the engine ingest the finished tables, and acknowledges their chunks to the sender.
    pub fn finish_chunk_write(
        &mut self,
        written: ChunkWriteResult,
        connections: &mut Connections,
        now: Now,
    ) -> Result<()> {
        let shard = written.shard;
        let Some(replica) = self.replicas.get_mut(&shard) else { return Ok(()) };
        self.needs_flush.insert(shard);
        let context = &mut Context { now, connections, batch: &mut self.batch, events: &mut self.events };
        let result = replica.finish_chunk_write(written, context);
        self.quarantine_if_damaged(shard, result)
    }

    /// Must be called after each flush. The read may run on any thread, and its result goes to
    /// [`Store::finish_chunk_read`].
    ///
    /// Lower shards go first: a replica is of no use until it is whole, so sharing the bandwidth would only delay all
    /// of them.
    pub fn start_chunk_read(&mut self, connections: &Connections) -> Option<ChunkRead> {
        self.sending_snapshots.retain(|shard| self.replicas[shard].is_transferring());
        if self.is_reading_chunks || self.snapshot_allowance <= 0 {
            return None;
        }
        let mut in_flight = BTreeMap::<NodeId, u64>::new();
        for (peer, chunks) in
            self.sending_snapshots.iter().flat_map(|shard| self.replicas[shard].chunks_in_flight())
        {
            *in_flight.entry(peer).or_default() += chunks;
        }
        let max_chunks = (self.snapshot_allowance as usize)
            .div_ceil(self.settings.snapshot_chunk_bytes)
            .min(CHUNKS_PER_READ);
        let window = NODE_WINDOW.div_ceil(self.shards.workers() as u64).min(CHUNK_WINDOW);
        let room_for = |peer| {
            if !connections.is_up(peer) || connections.is_congested(peer) {
                return 0;
            }
            max_chunks.min(window.saturating_sub(in_flight[&peer]) as usize)
        };
        let engine = &**self.batch.engine();
        let read = self
            .sending_snapshots
            .iter()
            .find_map(|shard| self.replicas.get_mut(shard)?.start_chunk_read(room_for, engine));
        self.is_reading_chunks = read.is_some();
        read
    }

    /// Sends the chunks, and charges them to the node's rate limit.
    pub fn finish_chunk_read(&mut self, read: ChunkReadResult, connections: &mut Connections, now: Now) {
        self.is_reading_chunks = false;
        if let Some(replica) = self.replicas.get_mut(&read.shard) {
            self.needs_flush.insert(read.shard);
            let context = &mut Context { now, connections, batch: &mut self.batch, events: &mut self.events };
            self.snapshot_allowance -= replica.finish_chunk_read(read, context) as isize;
        }
    }
}
