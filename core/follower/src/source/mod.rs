//! Where a shard's stream comes from. `docs/failover.md` has the whole mechanism on one page.
//!
//! Leaders say in [heartbeats] how far each replica has come, and whether it is current. From those, one pure [rule]
//! names the best replica, and the follower subscribes to it whenever that is not the one that it has.
//!
//! A follower keeps its cache when it moves, because the new replica waits until it has reached the follower's watermark
//! and then replays what was missed. There is one exception. A follower that has streamed from another region is ahead of
//! its own region's replica, which is all that it has left if the region is then cut off. So it *falls back*: it drops
//! the shard's cache and takes the lower watermark. Each connection's [record](crate::source::seen_versions) keeps that connection
//! from going back.

mod health;
mod heartbeats;
mod outage;
mod replica;
mod route;
mod rule;
mod second_copy;
pub mod seen_versions;

use liana_model::cluster::Topology;
use liana_model::history::{HistoryId, ShardPosition};
use liana_model::subscriptions::Subscriptions;
use liana_model::{Millis, NodeId, Now, ShardId, Version};
use liana_protocol::peer::{Connections, Health, Message, Primary};

pub use self::heartbeats::HeartbeatRequests;
pub use self::outage::{Outage, shard_is_lost};
use self::replica::{Replica, reaches};
pub use self::route::Route;
use self::rule::Choice;
use crate::timeouts::{FALL_BACK_AFTER, SILENT_AFTER};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Stream {
    Absent,
    Opening { choice: Choice, number: u64 },
    Open { from: NodeId },
}

impl Stream {
    fn node(self) -> Option<NodeId> {
        match self {
            Stream::Absent => None,
            Stream::Opening { choice, .. } => Some(choice.node),
            Stream::Open { from } => Some(from),
        }
    }
}

pub struct Source {
    shard: ShardId,
    /// Nearest first.
    replicas: Vec<Replica>,
    /// In a small cluster, connections to far leaders are kept ready, so that a failover costs no dial.
    keeps_remote_connections: bool,
    /// A replica in the region that has stayed slow, and until when it comes last among them.
    avoided: Option<(NodeId, Millis)>,

    stream: Stream,
    streams_opened: u64,
    /// When the stream last opened or advanced.
    advanced_at: Millis,
    /// The highest version that this stream was asked to hurry for.
    awaited: Version,
    /// The shard has had no stream since it woke, or since the follower started.
    awaits_first_stream: bool,

    /// Where the follower's copy stands, and the furthest that it has ever stood.
    position: ShardPosition,
    furthest: ShardPosition,
    /// Every replica in the region has reached this version, so the follower never falls back below it.
    stable: Version,

    /// When a current near replica, or any far one, was last heard.
    contact_at: Millis,
    /// When the stream was last current, or when a partition last ended if that is later.
    behind_since: Millis,
    /// When another replica last said that it is current and ahead of the follower.
    newer_seen_at: Option<Millis>,
    /// From then on, no replica has been current for longer than an election takes.
    fall_back_at: Millis,
    /// A replica that has said that the shard is lost, and its history.
    lost: Option<(NodeId, HistoryId)>,

    primary: Option<Primary>,
    /// The highest term heard of, and when it first was.
    elected: (u64, Millis),
    /// When writes last had a route.
    routed_at: Millis,
}

impl Source {
    pub fn new(
        topology: &Topology,
        shard: ShardId,
        me: NodeId,
        keeps_remote_connections: bool,
        now: Now,
    ) -> Source {
        Source {
            shard,
            replicas: Replica::all(topology, shard, me, &[]),
            keeps_remote_connections,
            avoided: None,
            stream: Stream::Absent,
            streams_opened: 0,
            advanced_at: now.steady,
            awaited: 0,
            awaits_first_stream: true,
            position: ShardPosition::default(),
            furthest: ShardPosition::default(),
            stable: 0,
            contact_at: now.steady,
            behind_since: now.steady,
            newer_seen_at: None,
            fall_back_at: now.steady + FALL_BACK_AFTER,
            lost: None,
            primary: None,
            elected: (0, 0),
            routed_at: now.steady,
        }
    }

    pub fn reconfigure(&mut self, topology: &Topology, me: NodeId) {
        self.replicas = Replica::all(topology, self.shard, me, &self.replicas);
    }

    /// Asks for the heartbeats that are due, and moves the stream if the rule says so. To be called on each tick, and
    /// after anything that the rule depends on. `subscriptions` names what the follower's cache may hold.
    pub fn poll(
        &mut self,
        subscriptions: &Subscriptions,
        requests: &mut HeartbeatRequests,
        connections: &mut Connections,
        now: Now,
    ) {
        if self.route(now).is_some() {
            self.routed_at = now.steady;
        }
        self.request_heartbeats(requests, connections, now);
        match (rule::choose(self, now), self.stream) {
            (None, _) => {}
            (Some(choice), Stream::Open { from }) if choice.node == from => {}
            (Some(choice), Stream::Opening { choice: awaited, .. }) if choice == awaited => {}
            (Some(choice), _) => self.subscribe(choice, subscriptions.clone(), connections),
        }
    }

    /// Returns whether this is the stream that was asked for.
    pub fn opened(&mut self, from: NodeId, number: u64, position: &ShardPosition) -> bool {
        let Stream::Opening { choice, number: awaited } = self.stream else { return false };
        let lowest = ShardPosition { version: choice.at_least, ..self.position };
        let is_awaited = (choice.node, awaited) == (from, number) && reaches(position, &lowest);
        if is_awaited {
            (self.stream, self.awaited, self.awaits_first_stream) = (Stream::Open { from }, 0, false);
        }
        is_awaited
    }

    /// To be called with every position on a stream, even one that the follower has left.
    pub fn note_reported(&mut self, from: NodeId, position: ShardPosition) {
        if let Some(replica) = self.replicas.iter_mut().find(|replica| replica.node == from) {
            replica.note_position(position);
        }
    }

    /// The open stream has brought the follower to that position.
    pub fn advanced(&mut self, position: ShardPosition, health: Health, now: Now) {
        (self.position, self.advanced_at) = (position, now.steady);
        if reaches(&position, &self.furthest) {
            self.furthest = position;
        }
        // A stream that is stuck in a queue still says that it is current, but its heartbeats are late.
        let is_on_time = |it: &Replica| Some(it.node) == self.node() && it.recent_heartbeat(now).is_some();
        if health == Health::Current && self.replicas.iter().any(is_on_time) {
            self.behind_since = now.steady;
        }
        self.raise_stable();
    }

    /// The connection to that peer has broken, or the peer has ended the stream. What it said before no longer counts.
    pub fn forget_peer(&mut self, peer: NodeId, connections: &mut Connections) {
        if let Some(replica) = self.replicas.iter_mut().find(|replica| replica.node == peer) {
            (replica.heartbeat, replica.asked_in) = (None, None);
        }
        if self.stream.node() == Some(peer) {
            self.close(connections);
        }
    }

    /// A stream is wanted again. In a region that is `cut_off`, reads do not wait in vain for a current replica.
    pub fn activate(&mut self, cut_off: bool, now: Now) {
        (self.awaits_first_stream, self.newer_seen_at, self.lost) = (true, None, None);
        (self.contact_at, self.behind_since, self.routed_at) = (now.steady, now.steady, now.steady);
        self.fall_back_at = if cut_off { now.steady } else { now.steady + FALL_BACK_AFTER };
    }

    /// A read that was held up behind its connection's write has less time left to wait for the shard to wake.
    #[inline]
    pub fn note_read(&mut self, arrived_at: Millis) {
        if self.awaits_first_stream {
            self.fall_back_at = self.fall_back_at.min(arrived_at + FALL_BACK_AFTER);
        }
    }

    pub fn position(&self) -> ShardPosition {
        self.position
    }

    pub fn furthest(&self) -> ShardPosition {
        self.furthest
    }

    pub fn stable(&self) -> Version {
        self.stable
    }

    /// The replica whose stream is open. Nothing that another sends about the shard may be believed.
    pub fn node(&self) -> Option<NodeId> {
        if let Stream::Open { from } = self.stream { Some(from) } else { None }
    }

    /// To the replica that it streams from.
    pub fn round_trip(&self) -> Millis {
        self.replicas
            .iter()
            .find(|replica| Some(replica.node) == self.node())
            .map_or(0, |replica| replica.round_trip)
    }

    /// A watermark that comes with no change for this follower is sent only on a beat, unless it is awaited.
    pub fn await_watermark(&mut self, version: Version, connections: &mut Connections) {
        if let Some(peer) = self.node().filter(|_| version > self.awaited) {
            self.awaited = version;
            connections.send(peer, &Message::AwaitWatermark { shard: self.shard, version });
        }
    }

    fn has_stalled(&self, now: Now) -> bool {
        now.since(self.advanced_at) >= SILENT_AFTER
    }

    fn raise_stable(&mut self) {
        let local = self.replicas.iter().filter(|replica| replica.is_local());
        let lowest = local.map(|replica| replica.reported.version).fold(self.position.version, Ord::min);
        self.stable = self.stable.max(lowest);
    }

    fn subscribe(&mut self, choice: Choice, subscriptions: Subscriptions, connections: &mut Connections) {
        self.close(connections);
        self.streams_opened += 1;
        let (shard, stream, Choice { node, at_least }) = (self.shard, self.streams_opened, choice);
        self.stream = Stream::Opening { choice, number: stream };
        self.send_furthest_seen(node, connections);
        connections
            .send(node, &Message::Subscribe { shard, stream, from: self.position, at_least, subscriptions });
    }

    pub fn close(&mut self, connections: &mut Connections) {
        if let Some(node) = self.stream.node() {
            connections.send(node, &Message::Unsubscribe { shard: self.shard });
        }
        (self.stream, self.primary) = (Stream::Absent, None);
    }
}
