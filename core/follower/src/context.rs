//! What a partition's parts share: the queues to the leaders, to the other partitions, and back to the sessions.

use std::collections::BTreeSet;
use std::sync::Arc;

use liana_model::command::Command;
use liana_model::{Key, NodeId, Now, ShardId, Version};
use liana_protocol::peer::{Connections, Message, Proposal};

use crate::admission::{Admission, LARGE_ANSWER};
use crate::job::{Answer, AnswerContent, ClientId, HitCounts, JobKind, PartitionJob};
use crate::monitoring::Activity;
use crate::shared::{PartitionView, RouteStatus, Shared, Usage};
use crate::source::seen_versions::{SeenVersion, SeenVersions};
use crate::source::{HeartbeatRequests, Outage, Source};
use crate::subscriptions::ActiveShards;

/// Once this much has been answered in a turn, further reads wait for the next tick. Up to four partitions divide it.
const ANSWER_BYTES_PER_ITERATION: usize = 16 << 20;
/// At this pace, 4,096 shards are each asked about once in 100 seconds.
const INACTIVE_PER_TICK: usize = 2;

pub struct PartitionContext {
    pub me: NodeId,
    pub shared: Arc<Shared>,
    pub partition: usize,
    pub usage: Usage,
    /// The jobs for other partitions.
    pub jobs: Vec<PartitionJob>,
    /// A shard has been given a route, and the other partitions have yet to hear of it.
    pub has_new_route: bool,
    pub connections: Connections,
    /// The region's leaders. The follower keeps a link to each, so that a shard that wakes need not wait for a dial.
    pub local_leaders: Vec<NodeId>,
    /// For every shard, though only the partition's own are used.
    pub sources: Vec<Source>,
    /// Whether any shard has two replicas in this region.
    pub has_second_copies: bool,
    pub active_shards: ActiveShards,
    /// The shards whose sources the next flush must look at.
    pub to_poll: BTreeSet<ShardId>,
    pub next_inactive: usize,
    pub heartbeat_requests: HeartbeatRequests,
    /// The writes to its shards that this follower has acknowledged, which every reader over HTTP must see.
    pub written: SeenVersions,
    pub admission: Admission,
    pub answers: Vec<Answer>,
    pub answer_bytes: usize,
    pub hit_counts: HitCounts,
    pub activity: Activity,
    /// The latest time that the follower was told, by which waits are measured.
    pub now: Now,
    /// The numbers of the requests made so far.
    pub requests: std::ops::Range<u64>,
}

impl PartitionContext {
    pub fn source(&self, shard: ShardId) -> &Source {
        &self.sources[usize::from(shard)]
    }

    #[inline]
    pub fn owns(&self, shard: ShardId) -> bool {
        self.shared.layout.partition_of(shard) == self.partition
    }

    /// The shard may belong to any partition.
    pub fn route_status(&self, shard: ShardId) -> RouteStatus {
        if !self.owns(shard) {
            return self.shared.route_status(shard);
        }
        // A shard that is asleep is given time to find a route when it wakes.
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
        }
    }

    /// A job needs the shard's stream.
    #[inline]
    pub fn need_stream(&mut self, shard: ShardId) {
        if !self.shared.settings.stream_policy.is_on_demand() {
            return;
        }
        if !self.owns(shard) {
            self.jobs.push(PartitionJob(JobKind::Activate(shard)));
        } else if self.active_shards.activate(shard, self.now) {
            // The catalog's stream is always open, so it is the first to know.
            let cut_off = self.route_status((self.sources.len() - 1) as ShardId).is_cut_off;
            self.sources[usize::from(shard)].activate(cut_off, self.now);
            self.to_poll.insert(shard);
        }
    }

    /// Has every shard that is awake polled, and the next few that are asleep.
    pub fn tick(&mut self) {
        for &leader in &self.local_leaders {
            self.connections.want(leader);
        }
        self.to_poll.extend(self.active_shards.shards());
        for _ in 0..INACTIVE_PER_TICK {
            self.next_inactive = (self.next_inactive + 1) % self.sources.len();
            if self.owns(self.next_inactive as ShardId) {
                self.to_poll.insert(self.next_inactive as ShardId);
            }
        }
    }

    /// Lets the sources in [`PartitionContext::to_poll`] ask for heartbeats and move their streams.
    pub fn poll_sources(&mut self, view: &PartitionView) {
        for shard in std::mem::take(&mut self.to_poll) {
            let source = &mut self.sources[usize::from(shard)];
            if self.active_shards.contains(shard) {
                source.poll(
                    view.subscriptions(shard),
                    &mut self.heartbeat_requests,
                    &mut self.connections,
                    self.now,
                );
            } else {
                source.request_heartbeats_while_inactive(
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

    pub fn publish_route_status(&mut self, shard: ShardId) {
        let route_status = self.route_status(shard);
        let before = self.shared.set_route_status(shard, route_status);
        self.has_new_route |= route_status.has_route && !before.has_route;
    }

    pub fn await_watermark(&mut self, shard: ShardId, version: Version) {
        match self.owns(shard) {
            true => self.sources[usize::from(shard)].await_watermark(version, &mut self.connections),
            false => self.jobs.push(PartitionJob(JobKind::AwaitWatermark(shard, version))),
        }
    }

    pub fn next_request(&mut self) -> u64 {
        self.requests.end += 1;
        self.requests.end - 1
    }

    /// Sends to the shard's source, if it has one.
    pub fn send(&mut self, shard: ShardId, message: &Message) -> bool {
        self.source(shard).node().is_some_and(|peer| self.connections.send(peer, message))
    }

    /// Returns the request's number.
    pub fn propose(&mut self, shard: ShardId, term: Option<u64>, command: Command) -> u64 {
        let request = self.next_request();
        self.send(shard, &Message::Propose(Proposal { shard, origin: self.me, request, term, command }));
        request
    }

    pub fn answer(&mut self, client: ClientId, content: AnswerContent) {
        if let AnswerContent::Read(_, bytes) = &content {
            self.answer_bytes += bytes.len();
        }
        self.answers.push(Answer { client, content });
    }

    /// To be called before the client is told of that version of the item.
    #[inline]
    pub fn note_shown(&mut self, client: ClientId, key: Key, seen: SeenVersion) {
        fail::fail_point!("miss-not-recorded", |_| ());
        if seen.version > self.source(seen.shard).stable() {
            self.answer(client, AnswerContent::Seen(key, seen));
        }
    }

    /// The same for a write. Returns whether the client's session must record it too.
    pub fn note_written(&mut self, key: Key, seen: SeenVersion) -> bool {
        fail::fail_point!("write-not-recorded", |_| false);
        let is_unstable = seen.version > self.source(seen.shard).stable();
        if is_unstable {
            self.written.note(key, seen);
        }
        is_unstable
    }

    /// Small answers go on for longer than large ones, so that one client's large answers do not put off everyone's.
    #[inline]
    pub fn should_defer(&self, bytes: usize) -> bool {
        self.is_over_answer_budget()
            && (bytes > LARGE_ANSWER || self.answer_bytes > 4 * ANSWER_BYTES_PER_ITERATION)
    }

    pub fn is_over_answer_budget(&self) -> bool {
        self.answer_bytes > ANSWER_BYTES_PER_ITERATION / self.shared.partitions().min(4)
    }
}
