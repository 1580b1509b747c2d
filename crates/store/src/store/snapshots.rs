//! Paces snapshots. Misses are answered between turns, so a turn reads one small chunk at most, and writes one.

use std::collections::BTreeMap;

use liana_graph::{NodeId, Now, ShardId};
use liana_wire::peer::Links;
use liana_wire::peer::raft::{Chunk, GroupMessage};

use super::Store;
use crate::disk::Result;
use crate::replica::Context;

/// How many chunks a peer may have unacknowledged, over all shards. So a receiver sets its senders' pace.
const WINDOW: u64 = 64;
/// It takes very many senders, or a faulty one, to fill the queue.
const MAX_QUEUED: usize = 2048;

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

    /// Lower shards go first: a replica is of no use until it is whole, so sharing would only delay all.
    pub(super) fn send_snapshots(&mut self, links: &mut Links, now: Now) -> Result<()> {
        let mut context = Context { now, links, draft: &mut self.draft, events: &mut self.events };
        self.transferring.retain(|shard| self.replicas[shard].is_transferring());
        let mut in_flight = BTreeMap::<NodeId, u64>::new();
        for (peer, chunks) in
            self.transferring.iter().flat_map(|shard| self.replicas[shard].chunks_in_flight())
        {
            *in_flight.entry(peer).or_default() += chunks;
        }
        let has_room = |peer| in_flight[&peer] < WINDOW;
        for &shard in &self.transferring {
            let replica = self.replicas.get_mut(&shard).expect("only replicas transfer");
            let sent = if self.allowance > 0 { replica.send_chunks(has_room, &mut context)? } else { 0 };
            if sent > 0 {
                // The next turn comes at once.
                self.allowance -= sent as isize;
                self.touched.insert(shard);
                break;
            }
        }
        Ok(())
    }
}
