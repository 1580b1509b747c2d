//! Streams: how a leader keeps its followers' caches up to date.
//!
//! A follower has one stream for each shard, from one replica. Everything that the follower learns about the
//! shard comes on that stream, in order, so its cache is always the shard's state at one version: its *watermark*.
//!
//! ```text
//!  follower                                    leader
//!     |--- Subscribe { from, subscriptions } -->|  waits until the replica has caught up
//!     |<-- Opened { watermark 10, missed } -----|  replays what the follower missed, if it can
//!     |--- Fetch A ---------------------------->|
//!     |                                         |  commits 11, which changes B: nothing is sent
//!     |<-- Advance { 10 to 11, no changes } ----|  a fill is never ahead of the watermark
//!     |<-- Fill A ------------------------------|  the follower is now subscribed to A
//!     |                                         |  commits 12, which changes A
//!     |<-- Advance { 11 to 12, change of A } ---|
//! ```
//!
//! An *update* is one `Advance`: the new watermark, with the changes to the items that the follower subscribes to.
//! A follower is sent an update:
//!
//! - at once, if one of its items has changed, or if a client there waits for the watermark;
//! - before any fill or answer;
//! - and otherwise on each heartbeat tick, so that it knows how fresh its cache is.
//!
//! So a write costs work only for the followers that cache its item ([`subscribers`]).
//!
//! A stream keeps the shard's recent changes in a [`replay_buffer`]. Updates are built from that buffer. A follower
//! that reconnects, even to another replica, is sent what it missed from the buffer and keeps its cache. If the
//! buffer does not go back far enough, the follower drops its cache of the shard instead.
//!
//! While an item is *hot*, with many changes in each tick, the stream is *throttled*: its updates are kept
//! [`HOT_UPDATE_INTERVAL`](crate::timeouts::HOT_UPDATE_INTERVAL) apart, so that the item's changes can be merged.

mod context;
mod ledgers;
mod replay_buffer;
mod replay_pacer;
mod slot_set;
mod stream;
mod subscribers;

use std::collections::{BTreeMap, BTreeSet};

use liana_model::change::Change;
use liana_model::ledger::Note;
use liana_model::subscriptions::Subscription;
use liana_model::{Key, NodeId, Now, ShardId, Version, Watermark};
use liana_protocol::peer::Message;
use liana_protocol::peer::{Connections, Health, Primary, StreamEvent};
use liana_store::{Replica, Store};

pub use self::context::SendContext;
use self::replay_pacer::ReplayPacer;
use self::stream::Stream;
pub use self::stream::SubscribeRequest;
use crate::settings::Settings;

/// The streams of all of a worker's replicas. A call for a shard that has no replica here does nothing.
pub struct Streams {
    settings: Settings,
    streams: BTreeMap<ShardId, Stream>,
    /// The throttled streams that have updates to send when their interval is over.
    deferred: BTreeSet<ShardId>,
    replay_pacer: ReplayPacer,
    /// The followers whose streams a shutdown has closed, and that have not yet unsubscribed.
    leaving: BTreeSet<(NodeId, ShardId)>,
}

impl Streams {
    pub fn new(store: &Store, settings: &Settings) -> Streams {
        let mut streams = Streams {
            settings: *settings,
            streams: BTreeMap::new(),
            deferred: BTreeSet::new(),
            replay_pacer: ReplayPacer::new(settings.largest_replay_bytes),
            leaving: BTreeSet::new(),
        };
        streams.add_new_replicas(store);
        streams
    }

    /// Makes the streams match the store's present replicas. Returns the shards whose replicas are gone.
    pub fn reconcile_with_store(&mut self, store: &Store, connections: &mut Connections) -> Vec<ShardId> {
        self.add_new_replicas(store);
        let gone: Vec<_> =
            self.streams.keys().copied().filter(|&shard| store.replica(shard).is_none()).collect();
        for stream in gone.iter().filter_map(|shard| self.streams.remove(shard)) {
            stream.broadcast(StreamEvent::Closed, connections);
        }
        gone
    }

    pub fn is_open(&self, shard: ShardId, follower: NodeId) -> bool {
        self.streams.get(&shard).is_some_and(|stream| stream.is_open(follower))
    }

    pub fn shards_with_pending_subscribers(&self) -> Vec<ShardId> {
        let with_pending = self.streams.iter().filter(|(_, stream)| stream.has_pending_subscribers());
        with_pending.map(|(&shard, _)| shard).collect()
    }

    pub fn has_deferred_updates(&self) -> bool {
        !self.deferred.is_empty()
    }

    /// Records the request. The stream opens in a later call of [`Streams::open_pending`].
    pub fn subscribe(&mut self, shard: ShardId, follower: NodeId, request: SubscribeRequest) {
        self.with_stream(shard, |stream| stream.subscribe(follower, request));
    }

    pub fn unsubscribe(&mut self, shard: ShardId, follower: NodeId) {
        self.leaving.remove(&(follower, shard));
        self.with_stream(shard, |stream| stream.unsubscribe(follower));
    }

    pub fn unsubscribe_from_all(&mut self, follower: NodeId) {
        self.leaving.retain(|&(leaving, _)| leaving != follower);
        for stream in self.streams.values_mut() {
            stream.unsubscribe(follower);
        }
    }

    /// Opens the replica's stream to each pending subscriber that the replica has caught up with.
    pub fn open_pending(
        &mut self,
        replica: &Replica,
        primary: Option<Primary>,
        context: &mut SendContext,
        now: Now,
    ) {
        if let Some(stream) = self.streams.get_mut(&replica.shard()) {
            stream.open_pending(replica, primary, &mut self.replay_pacer, context, now);
        }
    }

    /// Publishes the changes that the replica has just applied. The leader's cache must have them already.
    pub fn advance(
        &mut self,
        replica: &Replica,
        changes: Vec<Change>,
        notes: Vec<Note>,
        context: &mut SendContext,
        now: Now,
    ) {
        self.with_stream(replica.shard(), |stream| stream.advance(replica, changes, notes, context, now));
    }

    /// Begins to send the follower what its [ledger](liana_model::ledger) needs.
    pub fn open_ledger(&mut self, replica: &Replica, follower: NodeId, context: &mut SendContext) {
        self.with_stream(replica.shard(), |stream| stream.open_ledger(replica, follower, context));
    }

    /// The shards in which one item has just had very many writes.
    pub fn hot_shards(&self) -> Vec<ShardId> {
        self.streams.iter().filter(|(_, stream)| stream.is_hot_with_writes).map(|(&shard, _)| shard).collect()
    }

    /// Records that an idle shard is still current. Its followers get the later wall time with their next update.
    pub fn confirm_idle(&mut self, shard: ShardId, watermark: Watermark, health: Health) {
        self.with_stream(shard, |stream| stream.confirm_idle(watermark, health));
    }

    /// Sends the follower an update as soon as the watermark reaches `version`, because a client there waits for it.
    pub fn await_watermark(
        &mut self,
        shard: ShardId,
        follower: NodeId,
        version: Version,
        context: &mut SendContext,
    ) {
        self.with_stream(shard, |stream| stream.await_watermark(follower, version, context));
    }

    /// Sends a fill, and subscribes the follower to the item. `state` must be the item's state at the watermark.
    pub fn send_fill(
        &mut self,
        shard: ShardId,
        follower: NodeId,
        key: Key,
        depth: u64,
        state: &[u8],
        context: &mut SendContext,
    ) {
        if let Some(stream) = self.streams.get_mut(&shard) {
            stream.send_fill(follower, key, depth, state, context);
        }
    }

    /// Sends the answer to a query about `key`, after an update that covers the answer's version.
    pub fn send_answer(
        &mut self,
        shard: ShardId,
        follower: NodeId,
        key: Key,
        answer: StreamEvent,
        context: &mut SendContext,
    ) {
        self.with_stream(shard, |stream| stream.send_answer(follower, key, answer, context));
    }

    pub fn drop_subscription(
        &mut self,
        shard: ShardId,
        follower: NodeId,
        subscription: Subscription,
        connections: &mut Connections,
    ) {
        self.with_stream(shard, |stream| stream.drop_subscription(follower, subscription, connections));
    }

    /// Closes the replica's stream to all its followers, and begins a new one at the replica's present watermark.
    pub fn restart(&mut self, replica: &Replica, connections: &mut Connections) {
        self.with_stream(replica.shard(), |stream| stream.restart(replica, connections));
    }

    /// The same, for a shutdown.
    pub fn close(&mut self, replica: &Replica, connections: &mut Connections) {
        let followers = self.streams.get(&replica.shard()).into_iter().flat_map(Stream::followers);
        self.leaving.extend(followers.map(|follower| (follower, replica.shard())));
        self.restart(replica, connections);
    }

    /// Tells the shard's followers that [`Streams::close`] will follow.
    pub fn announce_end(&self, shard: ShardId, connections: &mut Connections) {
        for follower in self.streams.get(&shard).into_iter().flat_map(Stream::followers) {
            if connections.is_up(follower) {
                connections.send(follower, &Message::Stream { shard, event: StreamEvent::Ending });
            }
        }
    }

    /// Whether some follower may not have heard that [`Streams::close`] has ended its stream.
    pub fn awaits_followers(&self) -> bool {
        !self.leaving.is_empty()
    }

    /// Tells the shard's followers where its primary is, if that has changed.
    pub fn announce_primary(
        &mut self,
        shard: ShardId,
        primary: Option<Primary>,
        connections: &mut Connections,
    ) {
        self.with_stream(shard, |stream| stream.announce_primary(primary, connections));
    }

    /// Returns the items that were hot in the last tick, and that some follower subscribes to.
    pub fn tick(&mut self, is_heartbeat_tick: bool, context: &mut SendContext, now: Now) -> Vec<Key> {
        self.replay_pacer.tick(context.connections);
        self.streams.values_mut().flat_map(|stream| stream.tick(is_heartbeat_tick, context, now)).collect()
    }

    /// Sends the deferred updates whose interval is over.
    pub fn flush(&mut self, context: &mut SendContext, now: Now) {
        self.deferred.retain(|shard| {
            let Some(stream) = self.streams.get_mut(shard) else { return false };
            stream.send_due_updates(context, now);
            stream.has_deferred_updates()
        });
    }

    /// Creates a stream for each replica that lacks one, and divides the memory for replay buffers evenly.
    fn add_new_replicas(&mut self, store: &Store) {
        let share = self.settings.replay_bytes / store.replicas().count().max(1);
        for replica in store.replicas() {
            let new_stream = || Stream::new(replica, share, self.settings.hot_threshold);
            self.streams.entry(replica.shard()).or_insert_with(new_stream).replay_bytes = share;
        }
    }

    /// Runs `action` on the shard's stream, and remembers the stream if that leaves it with deferred updates.
    fn with_stream(&mut self, shard: ShardId, action: impl FnOnce(&mut Stream)) {
        let Some(stream) = self.streams.get_mut(&shard) else { return };
        action(stream);
        if stream.has_deferred_updates() {
            self.deferred.insert(shard);
        }
    }
}
