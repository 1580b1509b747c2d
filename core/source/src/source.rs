//! The state of one shard's source, and the events of its stream.

use liana_model::cluster::Topology;
use liana_model::history::{HistoryId, ShardPosition};
use liana_model::subscriptions::Subscriptions;
use liana_model::{Millis, NodeId, Now, ShardId, Version};
use liana_protocol::peer::{Connections, Health, Message};

use crate::forks::Forks;
use crate::keeping_pace::CurrentPositions;
use crate::progress::{Progress, Standing};
use crate::replica::{Replica, reaches};
use crate::stream::{Choice, Stream};
use crate::timeouts::{FALL_BACK_AFTER, SILENT_AFTER};
use crate::timers::{Timer, Timers};

/// What a follower knows about one shard's replicas, and its stream from one of them.
pub struct Source {
    pub(crate) shard: ShardId,
    pub(crate) is_catalog: bool,
    /// For the catalog, where it has committed the follower's previous cluster config and its present one. A catalog that has
    /// gone back in time may replace the config before it has heard from this follower.
    pub(crate) config_positions: [Option<ShardPosition>; 2],
    /// How far the follower's previous process had seen the shard, by its saved cache.
    pub(crate) inherited: ShardPosition,
    pub(crate) proofs: Vec<liana_model::seal::SealedPosition>,
    /// How many regions the cluster has besides the follower's.
    pub(crate) other_regions: usize,
    /// In a small cluster, connections to remote leaders are kept open, so that a failover need not wait for
    /// one.
    pub(crate) keeps_remote_connections: bool,

    pub(crate) stream: Stream,
    pub(crate) progress: Progress,
    pub(crate) timers: Timers,
    pub(crate) forks: Forks,
    pub(crate) current_positions: CurrentPositions,
    /// The shard is the catalog, and has had no current stream since it was [at rest](crate::catalog_words).
    is_waking_catalog: bool,

    /// All of the shard's replicas, nearest first.
    pub(crate) replicas: Vec<Replica>,
    /// The local replica that [`Timer::AvoidUntil`] is for.
    pub(crate) avoided: Option<NodeId>,
    /// The term that [`Timer::Elected`] is for.
    pub(crate) highest_term: u64,
    /// The furthest position in any heartbeat or local replica's report since the shard last had a current replica.
    pub(crate) furthest_heard: ShardPosition,
    /// Some region is [known](crate::contacts) to be down or cut off.
    pub(crate) is_a_region_away: bool,
    /// The replica that has reported the shard as lost, and the history that was lost.
    pub(crate) lost: Option<(NodeId, HistoryId)>,
}

impl Source {
    /// The source of a shard of the follower `me`, which has no stream yet.
    pub fn new(
        topology: &Topology,
        shard: ShardId,
        me: NodeId,
        keeps_remote_connections: bool,
        now: Now,
    ) -> Source {
        let mut source = Source {
            shard,
            is_catalog: shard == topology.catalog_shard(),
            config_positions: [
                None,
                topology.catalog_position().filter(|_| shard == topology.catalog_shard()),
            ],
            inherited: ShardPosition::default(),
            proofs: Vec::new(),
            other_regions: topology.regions().len() - 1,
            keeps_remote_connections,
            stream: Stream::default(),
            progress: Progress::default(),
            timers: Timers::default(),
            forks: Forks::default(),
            current_positions: CurrentPositions::default(),
            is_waking_catalog: false,
            replicas: Replica::all(topology, shard, me, &[]),
            avoided: None,
            highest_term: 0,
            furthest_heard: ShardPosition::default(),
            is_a_region_away: false,
            lost: None,
        };
        for timer in [Timer::Opened, Timer::Advanced, Timer::Furthest, Timer::LagsPrimary] {
            source.timers.set(timer, now.steady);
        }
        source.restart_timers(FALL_BACK_AFTER, now);
        source
    }

    /// Takes the shard's replicas from a new cluster config.
    pub fn reconfigure(&mut self, topology: &Topology, me: NodeId) {
        self.replicas = Replica::all(topology, self.shard, me, &self.replicas);
        self.other_regions = topology.regions().len() - 1;
        if self.is_catalog {
            self.config_positions = [self.config_positions[1], topology.catalog_position()];
        }
    }

    /// Closes the stream, and starts afresh, if any replica has shown a position that the config reveals to be on a
    /// [fork](liana_model::cluster::VoterChanges). Returns whether it did.
    pub fn leave_fork(
        &mut self,
        topology: &Topology,
        me: NodeId,
        connections: &mut Connections,
        now: Now,
    ) -> bool {
        let shard = self.shard;
        let is_fork = |position: &ShardPosition| topology.is_fork(shard, position);
        let mut seen =
            self.replicas.iter().map(|replica| replica.reported).chain([self.position(), self.furthest()]);
        if !seen.any(|position| is_fork(&position)) {
            return false;
        }
        self.close(connections);
        let forks = self.forks.after_leaving((self.furthest(), self.timers.at(Timer::Furthest)), is_fork);
        let fresh = Source::new(topology, shard, me, self.keeps_remote_connections, now);
        *self = Source {
            stream: std::mem::take(&mut self.stream),
            forks,
            inherited: self.inherited,
            proofs: std::mem::take(&mut self.proofs),
            ..fresh
        };
        true
    }

    /// Restarts the timers of a shard that was inactive. If the region is known to be `cut_off`, the follower
    /// may fall back at once, so that reads do not wait in vain for a current replica.
    pub fn activate(&mut self, cut_off: bool, now: Now) {
        if self.is_catalog {
            // Its stream was closed, and has not stalled, so it is no sign that the region is cut off.
            self.timers.set(Timer::Advanced, now.steady);
            self.is_waking_catalog = true;
        }
        self.progress.note_activated();
        self.replicas.iter_mut().for_each(|replica| replica.awaited_since = None);
        self.lost = None;
        self.restart_timers(if cut_off { 0 } else { FALL_BACK_AFTER }, now);
        self.assert_invariants();
    }

    fn restart_timers(&mut self, fall_back_after: Millis, now: Now) {
        for timer in
            [Timer::NewerSeen, Timer::Backlog, Timer::BehindHeard, Timer::SlowVoter, Timer::FirstHealed]
        {
            self.timers.clear(timer);
        }
        for timer in [Timer::Current, Timer::Contact, Timer::Behind, Timer::Routed] {
            self.timers.set(timer, now.steady);
        }
        self.timers.set(Timer::FallBack, now.steady + fall_back_after);
    }

    /// A read that was blocked behind its connection's write has less time left. If the shard has no stream
    /// yet, the wait for a current replica is shortened to match.
    #[inline]
    pub fn note_read(&mut self, arrived_at: Millis) {
        if self.awaits_first_stream() {
            self.timers
                .set(Timer::FallBack, self.timers.at(Timer::FallBack).min(arrived_at + FALL_BACK_AFTER));
        }
    }

    /// Leaves the present stream, and asks for the one that [`Source::poll`] has chosen.
    ///
    /// `saved` is the position of a cache from an earlier process. It has no part in the choice, and is named only to a
    /// replica that has come as far in that history, so it cannot delay a stream.
    pub fn subscribe(
        &mut self,
        choice: Choice,
        saved: Option<ShardPosition>,
        subscriptions: Subscriptions,
        connections: &mut Connections,
    ) {
        self.close(connections);
        let Choice { node, at_least } = choice;
        let reported = self.replica_mut(node).map(|replica| replica.reported).unwrap_or_default();
        let saved =
            saved.filter(|saved| saved.history == reported.history && saved.version <= reported.version);
        let (shard, from, stream) =
            (self.shard, saved.unwrap_or(self.position()), self.stream.subscribe(choice));
        self.send_furthest_seen(node, connections);
        connections.send(node, &Message::Subscribe { shard, stream, from, at_least, subscriptions });
        self.assert_invariants();
    }

    /// Handles an `Opened` event. Returns false, and changes nothing, unless it opens the stream that the
    /// follower last asked for.
    pub fn on_opened(&mut self, from: NodeId, number: u64, position: &ShardPosition, now: Now) -> bool {
        let own = self.position();
        let is_awaited =
            self.stream.open(from, number, |version| reaches(position, &ShardPosition { version, ..own }));
        if is_awaited {
            self.timers.set(Timer::Opened, now.steady);
            self.progress.note_opened();
        }
        is_awaited
    }

    /// Notes a position that a replica has sent on a stream, even on a stream that the follower has left.
    pub fn note_reported(&mut self, from: NodeId, position: ShardPosition) {
        if let Some(replica) = self.replica_mut(from) {
            replica.note_position(position);
        }
    }

    /// Notes that the open stream has brought the follower to `position`.
    pub fn on_advanced(&mut self, position: ShardPosition, health: Health, now: Now) {
        debug_assert!(self.node().is_some(), "only an open stream advances the follower");
        if self.progress.advance(position) {
            self.timers.set(Timer::Furthest, now.steady);
        }
        // A catalog that wakes in a region that is cut off opens its stream late, which must not hide the silence.
        self.is_waking_catalog &= health != Health::Current;
        if !self.is_waking_catalog {
            self.timers.set(Timer::Advanced, now.steady);
        }
        // A stream that is delayed in a queue still claims to be current. Only its late heartbeats reveal the
        // delay. That it arrives at all shows a backlog, and not a network partition.
        if health == Health::Current {
            let sent_after = |it: &Replica| {
                if it.is_prompt(now) { Some(now.steady) } else { Some(it.recent_heartbeat(now)?.dated) }
            };
            match self.streaming_replica().and_then(sent_after) {
                Some(at) => self.note_up_to_date(at),
                None => self.timers.set(Timer::Backlog, now.steady),
            }
            self.progress.note_current();
        }
        self.credit_reached_positions();
        self.raise_stable();
        self.assert_invariants();
    }

    /// The stream's replica has said that it is stopping.
    pub fn note_ending(&mut self) {
        self.stream.note_ending();
    }

    /// The replica that the follower has subscribed to has said that it has this bulk load.
    pub fn note_loaded(&mut self, load: u64) {
        self.stream.note_loaded(load);
    }

    /// Asks the source to send its watermark as soon as that reaches `version`. Otherwise a watermark that
    /// comes with no change for this follower waits for the leader's next heartbeat tick.
    pub fn await_watermark(&mut self, version: Version, connections: &mut Connections) {
        if let Some(peer) = self.stream.await_version(version) {
            connections.send(peer, &Message::AwaitWatermark { shard: self.shard, version });
        }
    }

    /// Forgets the peer's heartbeat and closes its stream, because the connection has broken or the peer has
    /// ended the stream.
    pub fn forget_peer(&mut self, peer: NodeId, connections: &mut Connections) {
        if let Some(replica) = self.replica_mut(peer) {
            replica.heartbeat = None;
            replica.asked_in = None;
        }
        if self.is_subscribed_to(peer) {
            self.close(connections);
        }
    }

    /// Unsubscribes from the stream, whether it is open or still opening.
    pub fn close(&mut self, connections: &mut Connections) {
        if let Some(node) = self.stream.close() {
            connections.send(node, &Message::Unsubscribe { shard: self.shard });
        }
    }

    /// The shard that this is the source of.
    pub fn shard(&self) -> ShardId {
        self.shard
    }

    /// Whether the shard has had no stream since it was activated. Its watermark may then be of any age.
    #[inline]
    pub fn awaits_first_stream(&self) -> bool {
        self.progress.standing() == Standing::AwaitsFirstStream
    }

    /// The position up to which the follower has applied the stream.
    #[inline]
    pub fn position(&self) -> ShardPosition {
        self.progress.position()
    }

    /// The furthest that the position has ever been. It is ahead of the position after a fallback.
    #[inline]
    pub fn furthest(&self) -> ShardPosition {
        self.progress.furthest()
    }

    /// The version that every local replica has reached. Connections need not record versions up to this one.
    #[inline]
    pub fn stable(&self) -> Version {
        self.progress.stable()
    }

    /// The replica whose stream is open. Stream events from any other node must be ignored.
    #[inline]
    pub fn node(&self) -> Option<NodeId> {
        self.stream.open_from()
    }

    /// When the present stream opened, or the last one if there is none.
    pub fn opened_at(&self) -> Millis {
        self.timers.at(Timer::Opened)
    }

    /// Whether that node's stream is open, or is being opened.
    pub fn is_subscribed_to(&self, node: NodeId) -> bool {
        self.stream.subscribed_to() == Some(node)
    }

    /// The last bulk load that the replica of the last subscription has said it has, or 0.
    pub fn announced_load(&self) -> u64 {
        self.stream.announced_load()
    }

    /// The round trip to the replica whose stream is open, or zero if there is none.
    pub fn round_trip(&self) -> Millis {
        self.streaming_replica().map_or(0, |replica| replica.round_trip)
    }

    /// Whether the stream comes from another region, so that a network partition would force a fallback.
    pub fn is_remote(&self) -> bool {
        self.round_trip() > 0
    }

    pub(crate) fn streaming_replica(&self) -> Option<&Replica> {
        self.replicas.iter().find(|replica| Some(replica.node) == self.node())
    }

    pub(crate) fn replica_mut(&mut self, node: NodeId) -> Option<&mut Replica> {
        self.replicas.iter_mut().find(|replica| replica.node == node)
    }

    pub(crate) fn has_stalled(&self, now: Now) -> bool {
        self.timers.since(Timer::Advanced, now) >= SILENT_AFTER
    }

    pub(crate) fn raise_stable(&mut self) {
        let local = self.replicas.iter().filter(|replica| replica.is_local());
        self.progress.raise_stable(local.map(|replica| replica.reported.version));
    }

    /// What holds between any two calls, whatever the replicas have said. It is checked in builds with debug assertions, which
    /// the simulator runs under every kind of fault.
    pub(crate) fn assert_invariants(&self) {
        let Source { stream, timers, replicas, .. } = self;
        debug_assert!(
            reaches(&self.furthest(), &self.position()),
            "the follower has passed its furthest position"
        );
        debug_assert!(!self.is_lost() || stream.subscribed_to().is_none(), "a lost shard has a subscription");
        debug_assert!(
            !self.awaits_first_stream() || self.node().is_none(),
            "an open stream is still awaited"
        );
        debug_assert!(
            self.is_catalog || !self.is_waking_catalog,
            "another shard than the catalog has rested"
        );
        debug_assert!(
            stream.primary().is_none_or(|it| it.term <= self.highest_term),
            "an election was missed"
        );
        debug_assert!(
            timers.get(Timer::FirstHealed) <= timers.get(Timer::Behind),
            "the first heal is not the first"
        );
        debug_assert!(
            replicas.is_sorted_by_key(|replica| replica.round_trip),
            "the nearest replica is not first"
        );
    }
}
