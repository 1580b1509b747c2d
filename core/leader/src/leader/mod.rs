//! Joins the parts, and hands each input to the one that it concerns.

mod events;
mod inbound;

use std::sync::Arc;

use liana_health::ReplicaReport;
use liana_model::cluster::Topology;
use liana_model::{NodeId, Now, ShardId};
use liana_protocol::peer::{ConnectionEvent, Connections, Health, Message};
use liana_store::engine::{Engine, Result};
use liana_store::{ChunkReadResult, ChunkWriteResult, ShardSet, Store};

use crate::delivery::Delivery;
use crate::fills::Fills;
use crate::reads::{ReadBatch, ReadResults};
use crate::report::{self, Stats};
use crate::routing::Router;
use crate::scans::Scans;
use crate::settings::Settings;
use crate::shutdown::Shutdown;
use crate::streams::{Outlet, Streams};
use crate::workers::{Input, Output};

/// One [worker](crate::workers) of a leader node.
pub struct Leader {
    topology: Arc<Topology>,
    /// A shape that the catalog has committed here, and that the dispatcher may not have.
    committed_shape: Option<Arc<Topology>>,
    snapshots_installed: u64,
    /// The next flush handles these two, since it knows the time.
    chunks_found: Option<ChunkReadResult>,
    chunks_written: Vec<ChunkWriteResult>,
    /// Whether the next flush must delete a replica that the shape has let go.
    deletion_due: bool,
    router: Router,
    streams: Streams,
    fills: Fills,
    delivery: Delivery,
    scans: Scans,
    shutdown: Shutdown,
}

impl Leader {
    /// `nonce` must be random, and new at every start and for each worker. `settings` are the whole node's.
    pub fn open(
        engine: Arc<dyn Engine>,
        topology: Arc<Topology>,
        (me, shards): (NodeId, ShardSet),
        nonce: u64,
        settings: Settings,
    ) -> Result<Leader> {
        let settings = settings.divided(shards.workers());
        let store = Store::open(engine, topology, (me, shards), nonce, settings.store)?;
        let topology = store.topology().clone();
        Ok(Leader {
            committed_shape: None,
            snapshots_installed: 0,
            chunks_found: None,
            chunks_written: Vec::new(),
            deletion_due: false,
            streams: Streams::new(&store, &settings),
            fills: Fills::new(settings.cache_bytes, topology.shards().len(), settings.hot_threshold, nonce),
            delivery: Delivery::default(),
            scans: Scans::default(),
            shutdown: Shutdown::NotAsked,
            router: Router::new(me, topology.clone(), store),
            topology,
        })
    }

    pub fn connections(&mut self) -> &mut Connections {
        &mut self.router.links
    }

    pub fn set_cache_limit(&mut self, bytes: usize) {
        self.fills.cache.set_limit(bytes);
    }

    pub fn store(&self) -> &Store {
        &self.router.store
    }

    pub(crate) fn store_mut(&mut self) -> &mut Store {
        &mut self.router.store
    }

    pub fn topology(&self) -> &Arc<Topology> {
        &self.topology
    }

    /// See [`Store::take_deleted`].
    pub fn take_deleted(&mut self) -> Vec<ShardId> {
        self.router.store.take_deleted()
    }

    /// From now on it works towards [`Leader::has_parted`].
    pub fn begin_stopping(&mut self) {
        self.router.store.begin_stopping();
        self.part(Shutdown::HandingOver);
    }

    /// Whether the node can stop, with no election and no write left unanswered.
    pub fn is_ready_to_stop(&self) -> bool {
        self.shutdown == Shutdown::Done
    }

    /// A hint that the input will be handled soon. Given for a turn's inputs first, their waits for memory overlap.
    #[inline]
    pub fn prefetch(&self, input: &Input) {
        if let Input::Connection(_, ConnectionEvent::Message(Message::Fetch { key, .. })) = input {
            self.fills.cache.prefetch_bucket(*key);
        }
    }

    pub fn handle(&mut self, input: Input, now: Now) -> Result<()> {
        match input {
            Input::Connection(peer, ConnectionEvent::Message(message)) => {
                return self.receive(peer, message, now);
            }
            Input::Connection(peer, ConnectionEvent::Up) => self.link_changed(peer, true),
            Input::Connection(peer, ConnectionEvent::Down) => self.link_changed(peer, false),
            Input::Congested(peer, is_congested) => {
                self.connections().set_congested_downstream(peer, is_congested)
            }
            Input::ClusterConfig(shape) if shape.epoch() > self.topology.epoch() => return self.adopt(shape),
            Input::ClusterConfig(_) => {}
            Input::Local(message) => self.router.receive_local(message, now),
        }
        Ok(())
    }

    /// To be called after [`Leader::flush`].
    pub fn take_output(&mut self) -> Output {
        let Router { links, local, .. } = &mut self.router;
        Output {
            shape: self.committed_shape.take(),
            outgoing: links.take_outgoing(),
            wanted: links.take_wanted(),
            local: std::mem::take(local),
        }
    }

    /// To be called every [`liana_store::TICK`].
    pub fn tick(&mut self, now: Now) {
        let beat = self.router.store.tick(&mut self.router.links, now);
        self.deletion_due |= beat && self.router.store.has_replica_to_delete();
        self.delivery.tick(beat, &mut self.router, now);
        self.scans.tick(now);
        self.part(self.shutdown.next(&self.router, now));
        self.fills.list_filters.tick();
        // A replica can become ready to answer without advancing, as when its snapshot has been synced.
        for shard in self.streams.shards_with_applicants() {
            self.admit_subscribers(shard, now);
        }
        let (streams, mut out) = self.streams();
        for key in streams.tick(beat, &mut out) {
            self.fills.note_hot(self.topology.shard_of(key.id), key);
        }
    }

    /// Whether a hot shard's followers wait for a later turn. It should come within milliseconds.
    pub fn has_deferred_work(&self) -> bool {
        self.streams.is_pausing() || self.fills.reads.is_holding()
    }

    /// See [`Store::set_engine_is_behind`].
    pub fn set_engine_is_behind(&mut self, is_behind: bool) {
        self.router.store.set_engine_is_behind(is_behind);
    }

    /// See [`Store::sync_wanted`].
    pub fn synced(&mut self, sync: u64) {
        self.router.store.synced(sync, &mut self.router.links);
    }

    pub fn read_done(&mut self, results: ReadResults) {
        match results {
            ReadResults::Items(results) => {
                self.fills.finish(results, &self.router.store, &mut self.streams, &mut self.router.links)
            }
            ReadResults::Page(found) => self.scans.finish(found, &mut self.router.links),
            ReadResults::Prefetch(results) => self.router.store.finish_prefetch(results),
            ReadResults::Chunks(found) => self.chunks_found = Some(found),
            ReadResults::Table(written) => self.chunks_written.push(written),
        }
    }

    /// Ends a turn. Returns reads of the store, to be run on any thread, and in any order. If
    /// [`Store::is_busy`] afterwards, the next turn should not wait for input.
    pub fn flush(&mut self, now: Now) -> Result<Vec<ReadBatch>> {
        if let Some(found) = self.chunks_found.take() {
            self.router.store.finish_chunk_read(found, &mut self.router.links, now);
        }
        for written in std::mem::take(&mut self.chunks_written) {
            self.router.store.finish_chunk_write(written, &mut self.router.links, now)?;
        }
        for event in self.router.store.flush(&mut self.router.links, now)? {
            self.publish(event, now);
        }
        let (streams, mut out) = self.streams();
        streams.flush(&mut out, now);
        if let Some(shape) = self.router.store.committed_config()?.map(Arc::new) {
            self.adopt(shape.clone())?;
            self.committed_shape = Some(shape);
        }
        if std::mem::take(&mut self.deletion_due) {
            self.adopt(self.topology.clone())?;
        }
        self.delivery.deliver(&mut self.router, now)?;
        let items = self.fills.reads.start(&self.router.store, now).into_iter().map(ReadBatch::Items);
        let prefetches = self.router.store.start_prefetches().into_iter().map(ReadBatch::Prefetch);
        let chunks = self.router.store.start_chunk_read(&self.router.links).map(ReadBatch::Chunks);
        Ok(items
            .chain(prefetches)
            .chain(chunks)
            .chain(self.router.store.start_chunk_writes().into_iter().map(ReadBatch::Table))
            .chain(self.scans.queued.drain(..).map(ReadBatch::Page))
            .collect())
    }

    pub fn stats(&self, now: Now) -> Stats {
        let mut stats = Stats {
            fills: self.fills.asked,
            store_reads: self.fills.reads.taken,
            blocking_reads: self.store().blocking_reads(),
            cache_bytes: self.fills.cache.bytes(),
            cache_entries: self.fills.cache.entries(),
            damage_found: self.store().damage().found,
            damage_repaired: self.store().damage().repaired,
            snapshots_installed: self.snapshots_installed,
            ..Stats::default()
        };
        for replica in self.store().replicas() {
            let health = replica.health(now);
            stats.replicas += 1;
            stats.replicas_current += usize::from(health == Health::Current);
            stats.replicas_primary += usize::from(replica.is_primary());
            stats.replicas_lost += usize::from(health == Health::Lost);
            stats.replicas_rebuilding += usize::from(replica.is_rebuilding());
            stats.copies_quarantined += replica.quarantined_copies();
            stats.snapshots_sending += usize::from(replica.is_transferring());
        }
        stats
    }

    pub fn report(&self, now: Now) -> Vec<ReplicaReport> {
        self.store().replicas().map(|replica| report::of_replica(replica, &self.topology, now)).collect()
    }

    fn part(&mut self, next: Shutdown) {
        if std::mem::replace(&mut self.shutdown, next) == next {
            return;
        }
        let router = &mut self.router;
        router.draining = next.refuses_writes();
        for replica in router.store.replicas() {
            if next.dismisses(replica, router) {
                self.streams.restart(replica, &mut router.links);
            }
        }
    }

    fn adopt(&mut self, topology: Arc<Topology>) -> Result<()> {
        self.topology = topology;
        self.router.topology = self.topology.clone();
        let Router { store, links, .. } = &mut self.router;
        store.adopt_config(self.topology.clone())?;
        links.grow(self.topology.nodes().len());
        self.streams.reshape(store, links).into_iter().for_each(|shard| self.fills.distrust(shard));
        Ok(())
    }

    /// Closes the shard's stream, and drops all that was read from its replica.
    pub(crate) fn stop_serving(&mut self, shard: ShardId) {
        let Router { store, links, .. } = &mut self.router;
        self.fills.distrust(shard);
        self.scans.release(shard);
        match store.replica(shard) {
            Some(replica) => self.streams.restart(replica, links),
            None => _ = self.streams.reshape(store, links),
        }
        self.announce_lead(shard);
    }

    fn admit_subscribers(&mut self, shard: ShardId, now: Now) {
        let lead = self.router.reachable_lead(shard);
        if let Some(replica) = self.router.store.replica(shard) {
            let out = &mut Outlet { links: &mut self.router.links, cache: &self.fills.cache };
            self.streams.admit(replica, lead, out, now);
        }
    }

    fn streams(&mut self) -> (&mut Streams, Outlet<'_>) {
        (&mut self.streams, Outlet { links: &mut self.router.links, cache: &self.fills.cache })
    }

    fn announce_lead(&mut self, shard: ShardId) {
        self.streams.announce(shard, self.router.reachable_lead(shard), &mut self.router.links);
    }
}
