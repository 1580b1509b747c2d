//! Joins one partition's parts, and hands each input to the one that it concerns. It runs in turns: any number of
//! inputs, and then one [`PartitionState::flush`].

mod inbound;
mod read_path;
#[cfg(test)]
mod tests;

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use liana_model::cluster::Role;
use liana_model::list::List;
use liana_model::{Key, Now, ShardId};
use liana_protocol::peer::{ConnectionEvent, Connections, Message, StreamEvent};
use liana_protocol::resp::Code;

use self::inbound::Fill;
use crate::admission::{Admission, LargeHits};
use crate::auditor::Auditor;
use crate::context::PartitionContext;
use crate::feed::FeedReads;
use crate::job::{Answer, HitCounts, JobKind, PartitionJob, ReadJob};
use crate::monitoring::{Activity, Status};
use crate::overload::MissWait;
use crate::partition::Input;
use crate::partition::report::status_of_shards;
use crate::reads::{FreshnessQueue, Misses, Scans};
use crate::shared::{Gauge, PartitionLayout, PartitionView, Shared, Usage};
use crate::source::seen_versions::{self, SeenVersions};
use crate::source::{HeartbeatRequests, Source, shard_is_lost};
use crate::subscriptions::{ActiveShards, Unsubscriber};
use crate::writes::Writes;

/// With this many reads waiting for one shard's watermark, further ones are shed.
const MAX_AWAITING_FRESHNESS: usize = 16_384;
/// And with this many waiting for leaders, in all partitions.
const MAX_MISSES: usize = 65_536;

pub struct PartitionState {
    context: PartitionContext,
    auditor: Auditor,
    freshness_queues: Vec<FreshnessQueue>,
    /// The gates that the next flush must look at.
    shards_to_check: BTreeSet<ShardId>,
    misses: Misses,
    large_hits: LargeHits,
    /// Queued reads whose time is up, and which have yet to be failed.
    overdue: VecDeque<Box<ReadJob>>,
    miss_wait: MissWait,
    /// The fills whose readers have yet to be answered.
    fills: Vec<Fill>,
    writes: Writes,
    scans: Scans,
    feed_reads: FeedReads,
    unsubscriber: Unsubscriber,
    /// The catalog is this partition's, and has not been filled, or a change to it has been missed since.
    needs_catalog: bool,
}

impl PartitionState {
    pub fn new(
        view: &PartitionView,
        shared: Arc<Shared>,
        partition: usize,
        nonce: u64,
        now: Now,
    ) -> PartitionState {
        let (me, topology, stream_policy) = (view.me, &view.topology, shared.settings.stream_policy);
        let owns = |shard| shared.layout.partition_of(shard) == partition;
        let needs_catalog = owns(topology.catalog_shard());
        let source = |shard| Source::new(topology, shard, me, !stream_policy.connects_lazily(), now);
        let sources: Vec<Source> = topology.shards().map(source).collect();
        let context = PartitionContext {
            me,
            connections: Connections::new(topology.nodes().len()),
            local_leaders: view.topology.present_in(view.topology.region_of(view.me), Role::Leader).collect(),
            has_second_copies: sources.iter().any(Source::has_second_copy),
            sources,
            active_shards: ActiveShards::new(stream_policy, topology, owns, now),
            to_poll: BTreeSet::new(),
            next_inactive: 0,
            heartbeat_requests: HeartbeatRequests::default(),
            written: SeenVersions::new(
                seen_versions::CONNECTION_ITEMS.max(seen_versions::FOLLOWER_ITEMS / shared.partitions()),
            ),
            admission: Admission::new(shared.settings.window_bytes, shared.partitions()),
            answers: Vec::new(),
            answer_bytes: 0,
            hit_counts: HitCounts::default(),
            activity: Activity::default(),
            now,
            requests: PartitionLayout::first_requests(partition, nonce),
            usage: Usage::default(),
            jobs: Vec::new(),
            has_new_route: false,
            partition,
            shared,
        };
        let freshness_queues = topology.shards().map(|_| FreshnessQueue::default()).collect();
        let writes = Writes::new(view);
        PartitionState {
            context,
            auditor: Auditor::new(nonce, now),
            freshness_queues,
            shards_to_check: BTreeSet::new(),
            misses: Misses::default(),
            large_hits: LargeHits::default(),
            overdue: VecDeque::new(),
            miss_wait: MissWait::default(),
            fills: Vec::new(),
            writes,
            scans: Scans::default(),
            feed_reads: FeedReads::default(),
            unsubscriber: Unsubscriber::new(view.unsubscribe_policy, &view.topology, view.me),
            needs_catalog,
        }
    }

    pub fn connections(&mut self) -> &mut Connections {
        &mut self.context.connections
    }

    /// Counts the reads that came as jobs, since the last call.
    pub fn take_hit_counts(&mut self) -> HitCounts {
        std::mem::take(&mut self.context.hit_counts)
    }

    /// Since the last call.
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
        status.is_ready &= !self.needs_catalog;
        status.report.audit_mismatches = self.auditor.mismatches;
        status
    }

    pub fn submit(&mut self, job: PartitionJob, view: &PartitionView, now: Now) {
        self.context.now = now;
        match job.0 {
            JobKind::Read(read) => {
                self.context.need_stream(read.shard);
                self.context.sources[usize::from(read.shard)].note_read(read.arrived_at());
                self.check_freshness(read, view)
            }
            JobKind::Write(write) => self.writes.submit(write, &mut self.context),
            JobKind::Scan(scan) => {
                self.context.need_stream(scan.request.scan.shard);
                self.scans.submit(*scan, &mut self.context)
            }
            JobKind::Feed(feed) => self.feed_reads.submit(*feed, &mut self.context),
            JobKind::Activate(shard) => self.context.need_stream(shard),
            JobKind::AwaitWatermark(shard, version) if view.watermark(shard).version < version => {
                self.context.await_watermark(shard, version)
            }
            JobKind::AwaitWatermark(..) => {}
            JobKind::Acknowledge(_, committed) => self.writes.take_over(*committed),
            JobKind::AcknowledgeBlock(_, block) => self.writes.take_over_block(*block),
            JobKind::Retry { .. } => self.writes.retry_held(),
        }
    }

    /// [`PartitionState::answer_fills`] must follow the last input of a turn.
    #[inline]
    pub fn handle(&mut self, input: Input, view: &mut PartitionView, now: Now) {
        self.context.now = now;
        if !matches!(
            input,
            Input::Connection(
                _,
                ConnectionEvent::Message(Message::Stream {
                    event: StreamEvent::Fill { .. } | StreamEvent::Advance { .. },
                    ..
                }) | ConnectionEvent::Message(Message::Outcome { .. })
            )
        ) {
            self.answer_fills(view);
        }
        match input {
            Input::Connection(peer, ConnectionEvent::Up) => self.on_connection_up(peer),
            Input::Connection(peer, ConnectionEvent::Down) => self.on_connection_down(peer, view),
            Input::Connection(peer, ConnectionEvent::Message(message)) => {
                self.receive(peer, message, view, now)
            }
            Input::Congested(peer, is_congested) => {
                self.context.connections.set_congested_downstream(peer, is_congested)
            }
            Input::ClusterConfig(topology) => self.adopt_config(topology, view),
        }
    }

    /// To be called every [`TICK`].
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
        self.context.written.prune(|shard| view.shard(shard).stable);
        self.shards_to_check
            .iter()
            .for_each(|&shard| self.freshness_queues[usize::from(shard)].expire(&mut self.context, now));
        self.fetch_catalog(view);
        self.review_queued(view, now);
        self.misses.tick(view, &mut self.context, now);
        self.writes.tick(view, &mut self.context, now);
        self.scans.tick(&mut self.context, now);
        self.feed_reads.tick(&mut self.context);
    }

    /// Whether the next turn has work already.
    pub fn is_busy(&self) -> bool {
        self.context.admission.may_have_next() || self.large_hits.len() > 0 || !self.overdue.is_empty()
    }

    pub fn has_misses(&self) -> bool {
        self.misses.len() > 0
    }

    /// Ends a turn. The answers must reach each session in this order.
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
            (Gauge::Scans, self.scans.len()),
        ];
        let wait = self.miss_wait.get(self.context.now);
        let waits =
            [(Gauge::MissWait, wait.unwrap_or(0) as usize), (Gauge::MissWaits, wait.is_some().into())];
        for (of, own) in cache.into_iter().chain(reads).chain(waits).chain(self.writes.usage()) {
            self.context.usage.report(of, own, &self.context.shared.totals);
        }
    }

    /// The count is for all partitions together.
    #[inline]
    fn misses_waiting(&self) -> usize {
        self.misses.len() + self.context.usage.others(Gauge::Misses)
    }

    #[inline]
    fn check_freshness(&mut self, read: ReadJob, view: &PartitionView) {
        let queue = &mut self.freshness_queues[usize::from(read.shard)];
        if self.context.source(read.shard).is_lost() {
            read.fail(&shard_is_lost(read.shard), &mut self.context);
        } else if read.required.is_met(&view.watermark(read.shard)) {
            self.read(read, view);
        } else if queue.len() < MAX_AWAITING_FRESHNESS {
            self.shards_to_check.insert(read.shard);
            queue.hold(read, &self.context);
        } else {
            self.shed(&read);
        }
    }

    fn read(&mut self, read: ReadJob, view: &PartitionView) {
        let Some(read) = self.admit(read, view) else { return };
        // A hit that came here because its view was withdrawn is not shed for the sake of the misses.
        match self.misses_waiting() < MAX_MISSES || is_plain_hit(&read, view, self.context.now) {
            true => self.misses.read(read, view, &mut self.context),
            false => self.shed(&read),
        }
    }

    /// No command that names a link type can be answered without it.
    fn fetch_catalog(&mut self, view: &PartitionView) {
        if self.needs_catalog {
            self.context.send(view.topology.catalog_shard(), &Message::Fetch { key: Key::CATALOG, depth: 0 });
        }
    }

    fn shed(&mut self, read: &ReadJob) {
        read.fail(
            &Code::Overloaded.because("this follower has too many reads waiting; try again later"),
            &mut self.context,
        );
    }
}

#[cold]
fn is_plain_hit(read: &ReadJob, view: &PartitionView, now: Now) -> bool {
    let answers = |state: &[u8]| {
        read.key.is_object()
            || read.parts.iter().all(|(_, query)| query.select(&List::decode(state)).is_some())
    };
    !view.shard(read.shard).reads_held.contains(&now.steady)
        && view.cache.peek(read.shard, read.key).is_some_and(answers)
}
