//! Holds the parts of one partition, and passes each input or job to the part that it concerns.
//!
//! The partition runs in iterations: any number of inputs and jobs, and then one [`PartitionState::flush`].
//! [`inbound`] handles messages from leaders, [`stream`] the events of a shard's stream, and [`read_path`]
//! the queues that a read passes through. [`bulk_loads`] keeps all shards on one side of a bulk load.

mod bulk_loads;
mod inbound;
mod ledgers;
mod read_path;
mod stream;
#[cfg(test)]
mod tests;

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use liana_model::{Key, NodeId, Now, ShardId, Watermark};
use liana_protocol::peer::{ConnectionEvent, Connections, Message, StreamEvent};

use self::bulk_loads::LoadBarriers;
use self::ledgers::AwaitingLedgers;
use crate::admission::LargeHits;
use crate::auditor::Auditor;
use crate::context::PartitionContext;
use crate::feed::FeedReads;
use crate::job::{Answer, HitCounts, JobKind, PartitionJob, ReadJob};
use crate::monitoring::{Activity, Status};
use crate::overload::MissWait;
use crate::partition::Input;
use crate::partition::report::status_of_shards;
use crate::reads::{DeepPipelines, FreshnessQueue, Misses, OldStates, RecentFloors, Scans, TypeScans};
use crate::shared::{Gauge, PartitionView, Shared, Usage};
use crate::subscriptions::Unsubscriber;
use crate::timeouts::READ_TIMEOUT;
use crate::writes::{Writes, fetch_if_remote};

/// Everything that a partition has apart from its view. Only the owning thread ever sees it.
pub struct PartitionState {
    context: PartitionContext,
    auditor: Auditor,
    /// Indexed by shard.
    freshness_queues: Vec<FreshnessQueue>,
    /// The shards whose freshness queues the next flush must check.
    shards_to_check: BTreeSet<ShardId>,
    /// The reads whose tokens' [witnesses](crate::gate::Witnesses) cannot be judged yet, and the shards whose streams
    /// have been requested for them since the last tick.
    awaiting_witnesses: Vec<Box<ReadJob>>,
    witness_shards: BTreeSet<ShardId>,
    awaiting_ledgers: AwaitingLedgers,
    old_states: OldStates,
    deep_pipelines: DeepPipelines,
    recent_floors: RecentFloors,
    load_barriers: LoadBarriers,
    misses: Misses,
    large_hits: LargeHits,
    /// Queued reads that have passed their deadline, and have not been failed yet.
    overdue: VecDeque<Box<ReadJob>>,
    miss_wait: MissWait,
    /// The fills whose readers have not been answered yet.
    fills: Vec<Fill>,
    writes: Writes,
    scans: Scans,
    type_scans: TypeScans,
    feed_reads: FeedReads,
    unsubscriber: Unsubscriber,
    /// This partition owns the catalog's shard, and must fetch the catalog: it has no copy yet, or may have
    /// missed a change.
    needs_catalog: bool,
}

/// A fill that has been cached, and whose readers are still to be answered.
struct Fill {
    from: NodeId,
    key: Key,
    depth: u64,
    state: Bytes,
    /// The shard's watermark when the fill arrived. The stream may have advanced by the time that the readers
    /// are answered.
    as_of: Watermark,
}

impl PartitionState {
    pub fn new(
        view: &PartitionView,
        shared: Arc<Shared>,
        partition: usize,
        nonce: u64,
        now: Now,
    ) -> PartitionState {
        let topology = &view.topology;
        let context = PartitionContext::new(topology, view.me, shared, partition, nonce, now);
        let needs_catalog = context.owns(topology.catalog_shard());
        let freshness_queues = topology.shards().map(|_| FreshnessQueue::default()).collect();
        let writes = Writes::new(view);
        PartitionState {
            context,
            auditor: Auditor::new(nonce, now),
            freshness_queues,
            shards_to_check: BTreeSet::new(),
            awaiting_witnesses: Vec::new(),
            witness_shards: BTreeSet::new(),
            awaiting_ledgers: AwaitingLedgers::new(),
            old_states: OldStates::default(),
            deep_pipelines: DeepPipelines::default(),
            recent_floors: RecentFloors::default(),
            load_barriers: LoadBarriers::new(),
            misses: Misses::default(),
            large_hits: LargeHits::default(),
            overdue: VecDeque::new(),
            miss_wait: MissWait::default(),
            fills: Vec::new(),
            writes,
            scans: Scans::default(),
            type_scans: TypeScans::default(),
            feed_reads: FeedReads::default(),
            unsubscriber: Unsubscriber::new(view.unsubscribe_policy, &view.topology, view.me),
            needs_catalog,
        }
    }

    pub fn context(&mut self) -> &mut PartitionContext {
        &mut self.context
    }

    pub fn connections(&mut self) -> &mut Connections {
        &mut self.context.connections
    }

    pub fn take_hit_counts(&mut self) -> HitCounts {
        std::mem::take(&mut self.context.hit_counts)
    }

    pub fn take_activity(&mut self) -> Activity {
        std::mem::take(&mut self.context.activity)
    }

    pub fn take_jobs(&mut self) -> std::vec::Drain<'_, PartitionJob> {
        self.context.jobs.drain(..)
    }

    pub fn usage(&mut self) -> &mut Usage {
        &mut self.context.usage
    }

    pub fn status(&self, view: &PartitionView, now: Now) -> Status {
        let mut status = status_of_shards(&self.context, view, now);
        status.is_ready &= !self.needs_catalog || self.context.is_catalog_at_rest();
        status.report.audit_mismatches = self.auditor.mismatches;
        status
    }

    pub fn submit(&mut self, job: PartitionJob, view: &PartitionView, now: Now) {
        self.context.now = now;
        match job.0 {
            JobKind::Read(read) => {
                self.context.need_stream(read.shard);
                self.context.sources[usize::from(read.shard)]
                    .note_read(read.deadline.saturating_sub(READ_TIMEOUT));
                self.read(read, view)
            }
            JobKind::Write(write) => self.writes.submit(write, view, &mut self.context),
            JobKind::Scan(scan) => {
                self.context.need_stream(scan.request.shard());
                self.scans.submit(*scan, &mut self.context)
            }
            JobKind::TypeScan(scan) => self.type_scans.submit(scan, &mut self.context),
            JobKind::ScanRefused(request, error) => {
                self.type_scans.refused(request, &error, &mut self.context)
            }
            JobKind::Feed(feed) => self.feed_reads.submit(*feed, &mut self.context),
            JobKind::Activate(shard) => self.context.need_stream(shard),
            JobKind::FetchWritten(_, key) => fetch_if_remote(key, view, &mut self.context),
            JobKind::AwaitWatermark(shard, version) if view.watermark(shard).version < version => {
                self.context.await_watermark(shard, version)
            }
            JobKind::AwaitWatermark(..) => {}
            JobKind::Acknowledge(_, committed) => self.writes.take_over(*committed),
            JobKind::AcknowledgeBlock(_, block) => self.writes.take_over_block(*block),
            JobKind::Retry { .. } => self.writes.retry_held(),
            JobKind::CatalogChecked(request, catalog) => {
                self.scans.catalog_checked(request, catalog.as_deref(), &mut self.context);
                self.feed_reads.catalog_checked(request, catalog);
            }
        }
    }

    /// Applies one input. [`PartitionState::answer_fills`] must follow the last input of an iteration.
    #[inline]
    pub fn handle(&mut self, input: Input, view: &mut PartitionView, now: Now) {
        self.context.now = now;
        if !may_precede_waiting_fills(&input) {
            self.answer_fills(view);
        }
        match input {
            Input::Connection(peer, ConnectionEvent::Up(format)) => self.on_connection_up(peer, format, view),
            Input::Connection(peer, ConnectionEvent::Down) => self.on_connection_down(peer, view),
            Input::Connection(peer, ConnectionEvent::Message(message)) => {
                self.receive(peer, message, view, now)
            }
            Input::Congested(peer, is_congested) => {
                self.context.connections.set_congested_downstream(peer, is_congested)
            }
            Input::ClusterConfig(topology) => self.adopt_config(topology, view),
            Input::ConfigConfirmed => view.confirm_config(),
            Input::AcceptsDials(leader, accepts) => self.context.contacts.note_dial(leader, accepts),
            Input::DialUnanswered(leader) => {
                self.context.contacts.note_unanswered_in(view.topology.region_of(leader), now)
            }
            Input::ReadThrough(_) => {}
        }
    }

    /// Runs the timers of every part.
    pub fn tick(&mut self, view: &PartitionView, now: Now) {
        self.context.now = now;
        self.auditor.tick(view, &mut self.context, now);
        self.context.tick();
        self.shards_to_check.extend(
            self.context
                .active_shards
                .shards()
                .filter(|&shard| self.freshness_queues[usize::from(shard)].len() > 0),
        );
        self.context.fallbacks.prune(|shard| view.shard(shard).stable);
        self.deep_pipelines.review(&mut self.freshness_queues, &self.shards_to_check, &mut self.context);
        for &shard in &self.shards_to_check {
            self.freshness_queues[usize::from(shard)].expire(&mut self.context, now);
        }
        self.fetch_catalog(view);
        self.recent_floors.tick(view, &mut self.context, now);
        self.review_loads();
        self.review_queued(view, now);
        let is_given_up = self.deep_pipelines.review_misses(&self.misses, &self.context);
        self.misses.tick(is_given_up, view, &mut self.context, now);
        self.writes.tick(view, &mut self.context, now);
        self.scans.tick(&mut self.context, now);
        self.type_scans.tick(&mut self.context);
        self.feed_reads.tick(&mut self.context);
    }

    pub fn note_stall(&mut self, view: &mut PartitionView, now: Now) {
        self.context.now = now;
        for (shard, source) in (0..).zip(&mut self.context.sources) {
            source.note_stall(now);
            view.sync_with_source(shard, source);
        }
    }

    /// Whether a poll has changed a hold that the view still shows as it was.
    pub fn has_unpublished_holds(&self) -> bool {
        !self.context.changed_holds.is_empty()
    }

    pub fn publish_holds(&mut self, view: &mut PartitionView) {
        for shard in std::mem::take(&mut self.context.changed_holds) {
            view.sync_with_source(shard, self.context.source(shard));
        }
    }

    /// Whether some work has been deferred to the next iteration.
    pub fn is_busy(&self) -> bool {
        self.context.admission.may_have_next() || self.large_hits.len() > 0 || !self.overdue.is_empty()
    }

    pub fn has_misses(&self) -> bool {
        self.misses.len() > 0
    }

    /// Ends an iteration, and returns its answers. They must reach each session in this order.
    pub fn flush(&mut self, view: &PartitionView, now: Now) -> std::vec::Drain<'_, Answer> {
        self.context.now = now;
        self.context.poll_sources(view);
        for shard in std::mem::take(&mut self.shards_to_check) {
            let queue = &mut self.freshness_queues[usize::from(shard)];
            for read in queue.release(shard, &view.watermark(shard), &mut self.context, now) {
                self.read(read, view);
            }
        }
        self.fail_some_overdue();
        self.admit_queued(view, now);
        self.misses.hedge(&mut self.context);
        self.writes.flush(view, &mut self.context, now);
        self.context.answer_bytes = 0;
        self.report_usage(view);
        self.context.answers.drain(..)
    }

    fn report_usage(&mut self, view: &PartitionView) {
        let cache = [(Gauge::CacheBytes, view.cache.bytes()), (Gauge::CacheEntries, view.cache.entries())];
        let reads = [
            (Gauge::Misses, self.misses.len()),
            (Gauge::Deferred, self.misses.deferred()),
            (Gauge::Queued, self.queued()),
            (Gauge::Scans, self.scans.len() + self.type_scans.running()),
        ];
        let wait = self.miss_wait.get(self.context.now);
        let waits =
            [(Gauge::MissWait, wait.unwrap_or(0) as usize), (Gauge::MissWaits, wait.is_some().into())];
        for (of, own) in cache.into_iter().chain(reads).chain(waits).chain(self.writes.usage()) {
            self.context.usage.report(of, own, &self.context.shared.totals);
        }
    }

    /// The misses of all partitions together.
    #[inline]
    fn misses_waiting(&self) -> usize {
        self.misses.len() + self.context.usage.others(Gauge::Misses)
    }

    /// No command that names a link type can be answered without the catalog, so it is requested until it
    /// arrives.
    fn fetch_catalog(&mut self, view: &PartitionView) {
        if self.needs_catalog {
            self.context.send(view.topology.catalog_shard(), &Message::Fetch { key: Key::CATALOG, depth: 0 });
        }
    }
}

/// Whether the input may be handled while earlier fills have yet to be answered. Any other input might fail
/// or move the reads that wait for those fills, or lower the watermark below the fills' versions.
#[inline]
fn may_precede_waiting_fills(input: &Input) -> bool {
    let Input::Connection(_, ConnectionEvent::Message(message)) = input else { return false };
    matches!(
        message,
        Message::Stream {
            event: StreamEvent::Fill { .. } | StreamEvent::Advance { .. } | StreamEvent::Sealed(_),
            ..
        } | Message::Outcome { .. }
    )
}
