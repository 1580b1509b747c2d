//! Paces all of a store's snapshots together, and hands their reads and writes to other threads, so that cache misses
//! do not wait behind them. [`crate::replica::snapshot`] explains the protocol.

use std::collections::BTreeMap;

use liana_engine::Result;
use liana_model::{NodeId, Now, ShardId};
use liana_protocol::peer::Connections;

use super::Store;
use crate::replica::Context;
use crate::replica::snapshot::chunk_read::{ChunkRead, ChunkReadResult};
use crate::replica::snapshot::chunk_write::{ChunkWrite, ChunkWriteResult};
use crate::replica::snapshot::incoming::CHUNK_WINDOW;
use crate::replica::snapshot::room::SnapshotRoom;

/// How many chunks a peer may have unacknowledged, over all of a node's workers and shards. Each worker's
/// last read may add to that. So a receiver sets its senders' pace, and its memory is bounded.
const NODE_WINDOW: u64 = 128;
/// A store has one read of chunks under way at a time, which reads at most this many.
const CHUNKS_PER_READ: usize = 8;

impl Store {
    /// Tells a replica what the disk can take, beside the chunks that are already on their way to it.
    pub(super) fn offer_snapshot_room(&mut self, shard: ShardId) {
        let chunks: u64 =
            self.receiving_snapshots.iter().map(|it| self.replicas[it].unwritten_chunks()).sum();
        let unwritten = chunks * self.settings.snapshot_chunk_bytes as u64;
        let room = SnapshotRoom {
            for_new_replica: self.room().unwrap_or(u64::MAX).saturating_sub(unwritten),
            for_old_replica: self.disk_space.usable.unwrap_or(u64::MAX).saturating_sub(unwritten),
        };
        self.replicas.entry(shard).and_modify(|replica| replica.set_snapshot_room(room));
    }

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
        if self.is_reading_chunks || (self.sending_snapshots.is_empty() && !self.has_chunks_in_flight) {
            return None;
        }
        let mut in_flight = BTreeMap::<NodeId, u64>::new();
        for (peer, chunks) in
            self.sending_snapshots.iter().flat_map(|shard| self.replicas[shard].chunks_in_flight())
        {
            *in_flight.entry(peer).or_default() += chunks;
        }
        self.has_chunks_in_flight = !in_flight.is_empty();
        let allowance = self.shards.snapshot_allowance();
        let on_node = allowance.note_in_flight(self.shards.worker(), in_flight.clone());
        let max_chunks =
            allowance.bytes_left().div_ceil(self.settings.snapshot_chunk_bytes).min(CHUNKS_PER_READ);
        if max_chunks == 0 {
            return None;
        }
        let room_for = |peer| {
            if !connections.is_up(peer) || connections.is_congested(peer) {
                return 0;
            }
            let room =
                CHUNK_WINDOW.saturating_sub(in_flight[&peer]).min(NODE_WINDOW.saturating_sub(on_node[&peer]));
            max_chunks.min(room as usize)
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
            self.shards.snapshot_allowance().spend(replica.finish_chunk_read(read, context) as isize);
        }
    }
}
