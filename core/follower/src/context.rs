//! The state that all parts of one partition use: the shards' sources, and the outgoing queues to leaders, to
//! other partitions and to sessions.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use liana_health::LagMeter;
use liana_model::cluster::{Topology, Vitals};
use liana_model::command::Command;
use liana_model::{Key, NodeId, Now, ShardId, Version, Watermark};
use liana_protocol::peer::{AdminProposal, AssumedHomes, Connections, Message, Proposal};
use liana_protocol::resp::Password;
use liana_source::{CatalogWords, Choice, Contacts, HeartbeatRequests, LocalLeaders, Source};

use crate::admission::{Admission, LARGE_ANSWER};
use crate::fallback::{Fallbacks, SeenVersion};
use crate::gate::{Facts, Summary};
use crate::job::{Answer, AnswerContent, ClientId, HitCounts, JobKind, PartitionJob, ReplyBytes, ReplyId};
use crate::monitoring::{Activity, Trace};
use crate::mutex::lock;
use crate::outage::Outage;
use crate::shared::{PartitionLayout, PartitionView, RouteStatus, Shared, Usage};
use crate::subscriptions::ActiveShards;
use crate::timeouts::{HEDGE_AFTER, INACTIVE_HEARTBEAT_EVERY, TICK, WARM_START_FOR};
use crate::writes::CrowdedCommit;

/// Once this many bytes have been answered in one iteration, further large reads wait for the next tick.
const ANSWER_BYTES_PER_ITERATION: usize = 16 << 20;
/// The limit on one iteration's bytes of replies is divided among the partitions, but into no more shares
/// than this.
const MAX_BUDGET_SHARES: usize = 4;
/// Once this many bytes have been answered in one iteration, small reads wait too.
const SMALL_ANSWER_BUDGET: usize = 4 * ANSWER_BYTES_PER_ITERATION;

/// Reads, writes and the auditor are each passed this, so that they need not know of each other.
pub struct PartitionContext {
    pub me: NodeId,
    pub shared: Arc<Shared>,
    /// The number of this partition.
    pub partition: usize,
    pub usage: Usage,
    /// Outgoing jobs for other partitions.
    pub jobs: Vec<PartitionJob>,
    /// A shard has gained a route, and the other partitions have not been told yet.
    pub has_new_route: bool,
    /// Outgoing messages for the leaders.
    pub connections: Connections,
    pub local_leaders: LocalLeaders,
    pub catalog_words: CatalogWords,
    pub contacts: Contacts,
    /// Indexed by shard. Only the sources of this partition's shards are used.
    pub sources: Vec<Source>,
    /// Whether any shard has two replicas in this region.
    pub has_second_copies: bool,
    pub active_shards: ActiveShards,
    /// The shards whose sources the next flush must poll.
    pub to_poll: BTreeSet<ShardId>,
    /// The shards whose reads a poll has begun or ceased to hold. No message may come to tell the view.
    pub changed_holds: BTreeSet<ShardId>,
    /// The period of [`INACTIVE_HEARTBEAT_EVERY`] in which the inactive shards were last polled.
    inactive_polled_in: u64,
    pub heartbeat_requests: HeartbeatRequests,
    pub fallbacks: Fallbacks,
    /// The items that have been recorded as written in this iteration.
    pub just_written: Vec<Key>,
    pub admission: Admission,
    pub crowded_commit: CrowdedCommit,
    /// Outgoing answers for sessions.
    pub answers: Vec<Answer>,
    /// The size of the replies to reads in this iteration.
    pub answer_bytes: usize,
    pub hit_counts: HitCounts,
    pub activity: Activity,
    /// Indexed by shard.
    pub lag_meters: Vec<LagMeter>,
    /// Indexed by shard. The latest from each stream. Other partitions need their times, for relayed writes and for the feed.
    pub watermarks: Vec<Watermark>,
    /// Indexed by shard. The same as in the view: the last bulk load that the shard has passed.
    pub bulk_loads: Vec<u64>,
    /// The time of the latest call into the partition.
    pub now: Now,
    /// The numbers of all the requests that this partition has made since the process started.
    pub requests: std::ops::Range<u64>,
}

impl PartitionContext {
    pub fn new(
        topology: &Topology,
        me: NodeId,
        shared: Arc<Shared>,
        partition: usize,
        nonce: u64,
        now: Now,
    ) -> PartitionContext {
        let stream_policy = shared.settings.stream_policy;
        let owns = |shard| shared.layout.partition_of(shard) == partition;
        let source = |shard| Source::new(topology, shard, me, !stream_policy.connects_lazily(), now);
        let sources: Vec<Source> = topology.shards().map(source).collect();
        PartitionContext {
            me,
            connections: Connections::new(topology.nodes().len()),
            local_leaders: LocalLeaders::new(topology, me),
            catalog_words: CatalogWords::default(),
            contacts: Contacts::default(),
            has_second_copies: sources.iter().any(Source::has_second_copy),
            sources,
            active_shards: ActiveShards::new(stream_policy, topology, owns, now),
            to_poll: BTreeSet::new(),
            changed_holds: BTreeSet::new(),
            inactive_polled_in: 0,
            heartbeat_requests: HeartbeatRequests::default(),
            fallbacks: Fallbacks::new(topology.shards().len(), shared.partitions()),
            just_written: Vec::new(),
            admission: Admission::new(shared.settings.window_bytes, shared.partitions()),
            crowded_commit: CrowdedCommit::default(),
            answers: Vec::new(),
            answer_bytes: 0,
            hit_counts: HitCounts::default(),
            activity: Activity::default(),
            lag_meters: vec![LagMeter::default(); topology.shards().len()],
            watermarks: vec![Watermark::default(); topology.shards().len()],
            bulk_loads: vec![0; topology.shards().len()],
            now,
            requests: PartitionLayout::first_requests(partition, nonce),
            usage: Usage::default(),
            jobs: Vec::new(),
            has_new_route: false,
            partition,
            shared,
        }
    }

    pub fn source(&self, shard: ShardId) -> &Source {
        &self.sources[usize::from(shard)]
    }

    /// Whether the shard belongs to this partition.
    #[inline]
    pub fn owns(&self, shard: ShardId) -> bool {
        self.shared.layout.partition_of(shard) == self.partition
    }

    /// Whether writes can reach the shard, which may belong to any partition.
    pub fn route_status(&self, shard: ShardId) -> RouteStatus {
        if !self.owns(shard) {
            return self.shared.route_status(shard);
        }
        // An inactive shard reports no outage, so that it gets time to find a route once it is activated.
        if !self.active_shards.contains(shard) {
            return RouteStatus::default();
        }
        let source = self.source(shard);
        RouteStatus {
            primary: source.primary(),
            has_route: source.route(self.now).is_some(),
            outage: Outage::for_inverses(source, self.now),
            is_cut_off: source.is_cut_off(self.now),
            source: source.node(),
            version: source.position().version,
            history: source.position().history,
            age: self.watermarks[usize::from(shard)].age,
            wall_us: self.watermarks[usize::from(shard)].wall_us,
        }
    }

    /// Notes that a job needs the shard's stream, and activates the shard if streams are opened on demand.
    #[inline]
    pub fn need_stream(&mut self, shard: ShardId) {
        if !self.shared.settings.stream_policy.is_on_demand() {
            return;
        }
        if !self.owns(shard) {
            self.jobs.push(PartitionJob(JobKind::Activate(shard)));
        } else if self.active_shards.activate(shard, self.now) {
            // The catalog is active whenever its local replicas are not current, so it knows whether the region is cut off.
            let cut_off = shard != self.catalog_shard() && self.route_status(self.catalog_shard()).is_cut_off;
            self.sources[usize::from(shard)].activate(cut_off, self.now);
            self.to_poll.insert(shard);
        }
    }

    /// Gives each active shard its whole time to find a current replica, as if the process had only started now.
    pub fn restart_sources(&mut self, now: Now) {
        self.now = now;
        let topology = self.shared.schema().topology.clone();
        let keeps_connections = !self.shared.settings.stream_policy.connects_lazily();
        for shard in self.active_shards.shards() {
            let source = &mut self.sources[usize::from(shard)];
            let earlier =
                std::mem::replace(source, Source::new(&topology, shard, self.me, keeps_connections, now));
            source.inherit(earlier.furthest_ever());
        }
    }

    pub fn catalog_shard(&self) -> ShardId {
        (self.sources.len() - 1) as ShardId
    }

    /// Whether this partition has the catalog, and relies on its replicas' word instead of a stream.
    pub fn is_catalog_at_rest(&self) -> bool {
        self.owns(self.catalog_shard()) && !self.active_shards.contains(self.catalog_shard())
    }

    /// Schedules a poll of every active shard, and of the inactive ones when that is due. Those are polled together, so
    /// that each leader gets one message, which takes the place of a ping.
    pub fn tick(&mut self) {
        self.local_leaders.want(&mut self.connections);
        if self.owns(self.catalog_shard()) && self.catalog_words.take_need(self.now) {
            self.need_stream(self.catalog_shard());
        }
        self.deactivate_unused_shards();
        self.to_poll.extend(self.active_shards.shards());
        let period = self.now.steady / INACTIVE_HEARTBEAT_EVERY;
        if std::mem::replace(&mut self.inactive_polled_in, period) != period {
            let owned = Vec::from_iter((0..self.sources.len() as ShardId).filter(|&shard| self.owns(shard)));
            self.to_poll.extend(owned);
            self.local_leaders.review(lock(&self.shared.directory).vouched_for(), self.now);
            self.local_leaders.cell().to_vec().into_iter().for_each(|leader| self.attend(leader));
        }
    }

    /// Tells the leader that this follower is working, if the leader is of its cell. One partition speaks for all.
    pub fn attend(&mut self, leader: NodeId) {
        if self.partition == 0 && self.local_leaders.takes_attendance(leader) {
            let keeps_up = self.shared.miss_wait() < HEDGE_AFTER;
            self.connections.send(leader, &Message::Attendance { keeps_up });
            let has_started_warm =
                self.now.steady < WARM_START_FOR && self.shared.kept_shards.load(Relaxed) > 0;
            let vitals = Vitals { has_started_warm, ..*lock(&self.shared.vitals) };
            self.connections.send(leader, &Message::Vitals(vitals));
        }
    }

    /// A shard with nothing in the cache is deactivated once its jobs have stopped, even if it is unhealthy. Otherwise
    /// every follower that had ever written to it would keep connecting to all of its replicas, and that traffic alone
    /// can keep them unhealthy. A lost shard stays active, because activating it again would forget the loss.
    fn deactivate_unused_shards(&mut self) {
        for shard in self.active_shards.unfilled() {
            let source = &mut self.sources[usize::from(shard)];
            if !source.is_lost() && self.active_shards.deactivate_if_idle(shard, self.now) {
                source.close(&mut self.connections);
                self.to_poll.insert(shard);
            }
        }
    }

    /// Lets the sources in [`PartitionContext::to_poll`] ask for heartbeats and move their streams.
    pub fn poll_sources(&mut self, view: &PartitionView) {
        for shard in std::mem::take(&mut self.to_poll) {
            let source = &mut self.sources[usize::from(shard)];
            if self.active_shards.contains(shard) {
                let choice = source.poll(
                    &view.topology,
                    &mut self.heartbeat_requests,
                    &self.shared.scouts,
                    &mut self.contacts,
                    &mut self.connections,
                    self.now,
                );
                if let Some(choice) = choice {
                    self.subscribe(shard, choice, view);
                }
                // The view is updated on the next tick at the latest.
                let soon = self.now.steady + 2 * TICK;
                if self.source(shard).reads_held().contains(&soon)
                    != view.shard(shard).reads_held.contains(&soon)
                {
                    self.changed_holds.insert(shard);
                }
            } else {
                source.request_heartbeats_while_inactive(
                    &mut self.local_leaders,
                    &mut self.heartbeat_requests,
                    &mut self.connections,
                    self.now,
                );
            }
            self.publish_route_status(shard);
        }
        self.heartbeat_requests.send(&mut self.connections, self.now);
        if std::mem::take(&mut self.has_new_route) {
            let others = (0..self.shared.partitions()).filter(|&partition| partition != self.partition);
            self.jobs.extend(others.map(|partition| PartitionJob(JobKind::Retry { partition })));
        }
    }

    fn subscribe(&mut self, shard: ShardId, choice: Choice, view: &PartitionView) {
        let source = &mut self.sources[usize::from(shard)];
        let mut subscriptions = view.subscriptions(shard).clone();
        if view.topology.distance(self.me, choice.node) > 0 {
            let few_followers = view.unsubscribe_policy.few_followers;
            self.fallbacks.detours.go_remote(
                source,
                &mut subscriptions,
                &view.topology,
                self.me,
                few_followers,
            );
        }
        source.subscribe(choice, view.saved_position(shard), subscriptions, &mut self.connections);
    }

    /// Lets the other threads see the shard's present route.
    pub fn publish_route_status(&mut self, shard: ShardId) {
        let route_status = self.route_status(shard);
        let before = self.shared.set_route_status(shard, route_status);
        self.has_new_route |= route_status.has_route && !before.has_route;
    }

    /// Asks the shard's source to send its watermark as soon as that reaches `version`. The shard may belong
    /// to any partition.
    pub fn await_watermark(&mut self, shard: ShardId, version: Version) {
        if self.owns(shard) {
            self.sources[usize::from(shard)].await_watermark(version, &mut self.connections)
        } else {
            self.jobs.push(PartitionJob(JobKind::AwaitWatermark(shard, version)))
        }
    }

    pub fn next_request(&mut self) -> u64 {
        self.requests.end += 1;
        self.requests.end - 1
    }

    /// Sends a message to the shard's source. Returns false if it could not be sent, as when the shard has no
    /// open stream.
    pub fn send(&mut self, shard: ShardId, message: &Message) -> bool {
        self.source(shard).node().is_some_and(|peer| self.connections.send(peer, message))
    }

    /// Proposes a command through the shard's source, and returns the number of the request.
    pub fn propose(
        &mut self,
        shard: ShardId,
        term: Option<u64>,
        command: Command,
        admin_password: Option<&Password>,
        homes: Option<Box<AssumedHomes>>,
    ) -> u64 {
        let request = self.next_request();
        let proposal = Proposal { shard, origin: self.me, request, term, command };
        let message = match admin_password.cloned() {
            Some(password) => Message::ProposeAsAdmin(Box::new(AdminProposal { password, proposal })),
            None => Message::proposing(
                proposal,
                homes,
                self.source(shard).node().unwrap_or(self.me),
                &self.connections,
            ),
        };
        self.send(shard, &message);
        request
    }

    pub fn propose_barrier(&mut self, shard: ShardId) -> u64 {
        self.propose(shard, None, Command::Barrier, None, None)
    }

    pub fn answer(&mut self, client: ClientId, content: AnswerContent) {
        if let AnswerContent::Read(_, bytes) = &content {
            self.answer_bytes += bytes.len();
        }
        self.answers.push(Answer { client, content, trace: Trace::default(), summary: Summary::default() });
    }

    /// Queues the reply to one query of an item.
    #[inline]
    pub fn answer_query(&mut self, client: ClientId, reply_id: ReplyId, bytes: ReplyBytes, summary: Summary) {
        self.answer_bytes += bytes.len();
        let content = AnswerContent::Read(reply_id, bytes);
        self.answers.push(Answer { client, content, trace: Trace::default(), summary });
    }

    /// What the [gate](crate::gate) must know to judge a read of this item.
    #[inline]
    pub fn facts<'a>(&'a self, shard: ShardId, key: Key, view: &'a PartitionView) -> Facts<'a> {
        Facts {
            shard,
            key,
            freshness: view.shard(shard),
            now: self.now.steady,
            latest_load: self.shared.bulk_loads.latest(),
            is_lost: self.source(shard).is_lost(),
            fallbacks: Some(&self.fallbacks),
        }
    }

    /// Attaches a job's trace to the answer that was queued last, which must be that job's.
    #[inline]
    pub fn trace_last_answer(&mut self, trace: Trace) {
        if let Some(answer) = self.answers.last_mut() {
            answer.trace = trace;
        }
    }

    /// Tells the client's session to add the version to its seen versions, unless the version is stable. Call
    /// this before queueing the reply that shows the version.
    #[inline]
    pub fn note_shown(&mut self, client: ClientId, reply_id: ReplyId, key: Key, seen: SeenVersion) {
        fail::fail_point!("miss-not-recorded", |_| ());
        if seen.version > self.source(seen.shard).stable() {
            self.answer(client, AnswerContent::Shown(reply_id, key, seen));
        }
    }

    /// Records a write that is about to be acknowledged, unless its version is stable. Returns whether the
    /// client's session must record it too.
    pub fn note_written(&mut self, key: Key, seen: SeenVersion) -> bool {
        fail::fail_point!("write-not-recorded", |_| false);
        let is_unstable = seen.version > self.source(seen.shard).stable();
        if is_unstable {
            self.fallbacks.written.note(key, seen);
            self.just_written.push(key);
        }
        is_unstable
    }

    /// Whether a reply of this size should wait for the next tick. Small replies have a larger budget, so
    /// that one client's large replies do not delay everyone else.
    #[inline]
    pub fn should_defer(&self, bytes: usize) -> bool {
        self.is_over_answer_budget() && (bytes > LARGE_ANSWER || self.answer_bytes > SMALL_ANSWER_BUDGET)
    }

    pub fn is_over_answer_budget(&self) -> bool {
        self.answer_bytes > ANSWER_BYTES_PER_ITERATION / self.shared.partitions().min(MAX_BUDGET_SHARES)
    }
}
