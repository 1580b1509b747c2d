//! Routes each message from a leader to the partition that it concerns.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex};

use liana_model::format::Format;
use liana_model::{Millis, NodeId, ShardId};
use liana_protocol::peer::{
    ConnectionEvent, ConnectionInput, FailedDial, HeartbeatEntry, IdleConnections, Message, Multiplexer,
    StreamEvent,
};

use super::{Input, Output};
use crate::mutex::lock;
use crate::shared::directory::FollowerDirectory;
use crate::shared::{PartitionLayout, Shared};
use crate::timeouts::SILENT_AFTER;

/// Connects all of a follower's partitions to the node's one connection to each leader.
pub struct Dispatcher {
    /// Holds the real connections' buffers, and each partition's queue of [`Input`].
    pub mux: Multiplexer<Input>,
    me: NodeId,
    layout: PartitionLayout,
    directory: Arc<Mutex<FollowerDirectory>>,
    is_clock_checked: Arc<AtomicBool>,
    is_config_confirmed: bool,
    idle_connections: IdleConnections,
    /// In a small cluster no connection is closed, because a failover is quicker when it need not dial.
    connects_lazily: bool,
    /// The period in which each leader's machine has accepted none of the latest dials.
    refusals: BTreeMap<NodeId, Range<Millis>>,
}

impl Dispatcher {
    /// Creates a dispatcher that is connected to no leader yet.
    pub fn new(shared: &Shared) -> Dispatcher {
        let layout = shared.layout.clone();
        Dispatcher {
            mux: Multiplexer::new(
                shared.me,
                shared.schema().topology.clone(),
                layout.partitions(),
                shared.token_keys.clone(),
            ),
            me: shared.me,
            layout,
            directory: shared.directory.clone(),
            is_clock_checked: shared.is_clock_checked.clone(),
            is_config_confirmed: false,
            idle_connections: IdleConnections::default(),
            connects_lazily: shared.settings.stream_policy.connects_lazily(),
            refusals: BTreeMap::new(),
        }
    }

    /// Queues a message for the partition that it concerns, or a change of connection for all partitions.
    #[inline]
    pub fn handle(&mut self, peer: NodeId, event: ConnectionEvent) {
        if let ConnectionEvent::Message(message) = &event {
            self.idle_connections.note(peer, message);
        }
        match event {
            ConnectionEvent::Message(
                message @ (Message::Stream { shard, .. }
                | Message::Outcome { shard, .. }
                | Message::LastReported { shard, .. }
                | Message::Vouched { shard, .. }
                | Message::AwaitsUnheardNode { shard }
                | Message::FurthestSeen { shard, .. }),
            ) => self.pass(self.partition_of(shard), peer, message),
            ConnectionEvent::Message(word @ Message::CatalogWord { .. }) => {
                self.pass(self.partition_of(self.mux.topology().catalog_shard()), peer, word)
            }
            ConnectionEvent::Message(message @ Message::FollowerQuestion(asked)) => {
                self.pass(self.partition_of(asked.question.source), peer, message)
            }
            ConnectionEvent::Message(Message::HedgeAnswer(answer)) => {
                self.pass(self.partition_of(answer.shard), peer, Message::HedgeAnswer(answer))
            }
            ConnectionEvent::Message(
                message @ (Message::Scanned { request, .. }
                | Message::TypeScanned { request, .. }
                | Message::FeedPage { request, .. }
                | Message::StampedFeedPage { request, .. }
                | Message::FeedRows { request, .. }
                | Message::FeedEnd { request, .. }),
            ) => self.pass(self.layout.partition_of_request(request), peer, message),
            ConnectionEvent::Message(Message::Heartbeat { stamp, replicas }) => {
                self.divide_heartbeat(peer, stamp, replicas)
            }
            ConnectionEvent::Message(Message::Seals(seals)) => {
                for (shard, sealed) in seals {
                    let event = StreamEvent::Sealed(sealed);
                    self.pass(self.partition_of(shard), peer, Message::Stream { shard, event });
                }
            }
            ConnectionEvent::Message(
                message @ (Message::ForwardingFailed { .. } | Message::Contacts { .. }),
            ) => self
                .mux
                .tell_all(|| ConnectionInput::Connection(peer, ConnectionEvent::Message(message.clone()))),
            ConnectionEvent::Message(Message::Followers(followers)) => {
                lock(&self.directory).note(peer, peer, Some(followers))
            }
            ConnectionEvent::Message(Message::FollowersOf { leader, followers }) => {
                lock(&self.directory).note(peer, leader, followers)
            }
            ConnectionEvent::Message(reading @ Message::ClockReading { .. }) => {
                self.mux.handle_gossip(peer, &reading);
                self.is_clock_checked.store(true, Relaxed);
            }
            ConnectionEvent::Message(other) => self.mux.handle_gossip(peer, &other),
            ConnectionEvent::Up(format) => self.connection_changed(peer, Some(format)),
            ConnectionEvent::Down => self.connection_changed(peer, None),
        }
        if !self.is_config_confirmed {
            self.confirm_config();
        }
    }

    /// A leader announces its config before it tells the time, and one that has only its cluster file announces nothing.
    #[cold]
    fn confirm_config(&mut self) {
        if self.is_clock_checked.load(Relaxed) && !self.mux.awaits_config() {
            self.is_config_confirmed = true;
            self.tell_partitions(|| Input::ConfigConfirmed);
        }
    }

    /// Must be called whenever a dial ends without a connection. One refusal shows nothing, because a leader that has been
    /// without the CPU drops the dials that waited.
    pub fn dial_failed(&mut self, leader: NodeId, dial: FailedDial, now: Millis) {
        if dial == FailedDial::Unanswered && self.connects_lazily {
            self.tell_partitions(|| Input::DialUnanswered(leader));
        }
        let was_accepted = dial == FailedDial::Accepted;
        let is_unreachable =
            |refusals: Option<&Range<Millis>>| refusals.is_some_and(|it| it.end >= it.start + SILENT_AFTER);
        let was_unreachable = is_unreachable(self.refusals.get(&leader));
        match was_accepted {
            true => _ = self.refusals.remove(&leader),
            false => self.refusals.entry(leader).or_insert(now..now).end = now,
        }
        if is_unreachable(self.refusals.get(&leader)) != was_unreachable {
            self.tell_partitions(|| Input::AcceptsDials(leader, was_accepted));
        }
    }

    fn tell_partitions(&mut self, input: impl Fn() -> Input) {
        (0..self.mux.workers()).for_each(|partition| self.mux.inputs(partition).push(input()));
    }

    /// Tells every partition that all the messages which had reached the process by `time` have been handled. Call this on
    /// each tick. Without it, the partitions take no silence for a network partition, and hold their reads.
    pub fn mark_read_through(&mut self, time: Millis) {
        // A leader of the follower's own cell may have no shard yet, and so nothing to say.
        let topology = self.mux.topology().clone();
        let cell = topology.leaders_of_follower(self.me);
        let is_permanent = |leader| !self.connects_lazily || cell.contains(&leader);
        self.idle_connections.tick(time, is_permanent, self.mux.connections());
        self.tell_partitions(|| Input::ReadThrough(time));
    }

    /// Queues a partition's messages for sending. Each partition's outputs must be collected in the order in
    /// which it made them.
    pub fn collect(&mut self, output: Output) {
        self.mux.forward(output.outgoing, output.wanted);
    }

    fn connection_changed(&mut self, peer: NodeId, format: Option<Format>) {
        self.refusals.remove(&peer);
        lock(&self.directory).forget_sender(peer);
        self.idle_connections.connection_changed(peer, format.is_some());
        self.mux.connection_changed(peer, format);
    }

    fn divide_heartbeat(&mut self, leader: NodeId, stamp: Millis, replicas: Vec<HeartbeatEntry>) {
        let mut parts = BTreeMap::<Option<usize>, Vec<HeartbeatEntry>>::new();
        for replica in replicas {
            parts.entry(self.partition_of(replica.shard)).or_default().push(replica);
        }
        for (partition, replicas) in parts {
            self.pass(partition, leader, Message::Heartbeat { stamp, replicas });
        }
    }

    /// Returns `None` if the peer has named a shard that does not exist.
    #[inline]
    fn partition_of(&self, shard: ShardId) -> Option<usize> {
        self.mux.topology().shards().contains(&shard).then(|| self.layout.partition_of(shard))
    }

    #[inline]
    fn pass(&mut self, partition: Option<usize>, peer: NodeId, message: Message) {
        if let Some(partition) = partition {
            self.mux.pass(partition, peer, message);
        }
    }
}
