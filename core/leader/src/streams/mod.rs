//! Each shard's stream: who hears it, and when.
//!
//! A follower is *told* of the changes to items that it may hold, and with them of the watermark. That
//! happens at once if there is such a change, or if the follower awaits the watermark; before any fill or
//! answer, which must not be ahead of its watermark; and otherwise on the next beat. While an item is hot,
//! tellings are kept a little apart, so that its changes [merge](past).

mod audience;
mod past;
mod replays;
mod stream;

use std::collections::{BTreeMap, BTreeSet};

use liana_cache::Cache;
use liana_model::change::Change;
use liana_model::subscriptions::Subscription;
use liana_model::{Key, NodeId, Now, ShardId, Version, Watermark};
use liana_protocol::peer::{Connections, Health, Primary, StreamEvent};
use liana_store::{Replica, Store};

use self::replays::Replays;
pub use self::stream::Applicant;
use self::stream::Stream;
use crate::settings::Settings;

/// What telling takes: the way to the followers, and the states that merged changes come to.
pub struct Outlet<'a> {
    pub links: &'a mut Connections,
    pub cache: &'a Cache,
}

pub struct Streams {
    settings: Settings,
    streams: BTreeMap<ShardId, Stream>,
    /// Those with something to tell as soon as their pause is over.
    pausing: BTreeSet<ShardId>,
    replays: Replays,
}

impl Streams {
    pub fn new(store: &Store, settings: &Settings) -> Streams {
        let replays = Replays::new(settings.largest_replay_bytes);
        let mut streams =
            Streams { settings: *settings, replays, streams: BTreeMap::new(), pausing: BTreeSet::new() };
        streams.open_all(store);
        streams
    }

    /// The store has other replicas now. Returns the shards that it has lost.
    pub fn reshape(&mut self, store: &Store, links: &mut Connections) -> Vec<ShardId> {
        self.open_all(store);
        let lost: Vec<_> =
            self.streams.keys().copied().filter(|&shard| store.replica(shard).is_none()).collect();
        for stream in lost.iter().filter_map(|shard| self.streams.remove(shard)) {
            stream.broadcast(StreamEvent::Closed, links);
        }
        lost
    }

    pub fn has(&self, shard: ShardId, follower: NodeId) -> bool {
        self.streams.get(&shard).is_some_and(|stream| stream.has(follower))
    }

    pub fn shards_with_applicants(&self) -> Vec<ShardId> {
        self.streams.iter().filter(|(_, stream)| stream.has_applicants()).map(|(&shard, _)| shard).collect()
    }

    pub fn is_pausing(&self) -> bool {
        !self.pausing.is_empty()
    }

    pub fn subscribe(&mut self, shard: ShardId, follower: NodeId, applicant: Applicant) {
        self.with(shard, |stream| stream.apply(follower, applicant));
    }

    pub fn unsubscribe(&mut self, shard: ShardId, follower: NodeId) {
        self.with(shard, |stream| stream.remove(follower));
    }

    pub fn forget(&mut self, follower: NodeId) {
        self.streams.values_mut().for_each(|stream| stream.remove(follower));
    }

    /// Opens the stream to each applicant that the replica has caught up with.
    pub fn admit(&mut self, replica: &Replica, lead: Option<Primary>, out: &mut Outlet, now: Now) {
        if let Some(stream) = self.streams.get_mut(&replica.shard()) {
            stream.admit(replica, lead, &mut self.replays, out, now);
        }
    }

    pub fn advance(&mut self, replica: &Replica, changes: Vec<Change>, out: &mut Outlet, now: Now) {
        self.with(replica.shard(), |stream| stream.advance(replica, changes, out, now));
    }

    /// The shard is idle. Its followers are told of the later wall time on the next beat.
    pub fn confirm(&mut self, shard: ShardId, watermark: Watermark, health: Health) {
        self.with(shard, |stream| stream.confirm(watermark, health));
    }

    /// The follower has something waiting for that version.
    pub fn awaits(&mut self, shard: ShardId, follower: NodeId, version: Version, out: &mut Outlet) {
        self.with(shard, |stream| stream.awaits(follower, version, out));
    }

    /// `state` must be true at the shard's watermark.
    pub fn fill(&mut self, shard: ShardId, follower: NodeId, fill: (Key, u64, &[u8]), out: &mut Outlet) {
        self.streams.get_mut(&shard).into_iter().for_each(|stream| stream.fill(follower, fill, out));
    }

    pub fn release(
        &mut self,
        shard: ShardId,
        follower: NodeId,
        subscription: Subscription,
        out: &mut Outlet,
    ) {
        self.with(shard, |stream| stream.release(follower, subscription, out));
    }

    pub fn answer(
        &mut self,
        shard: ShardId,
        follower: NodeId,
        key: Key,
        answer: StreamEvent,
        out: &mut Outlet,
    ) {
        self.with(shard, |stream| stream.answer(follower, key, answer, out));
    }

    /// The replica has jumped ahead, so its stream cannot go on.
    pub fn restart(&mut self, replica: &Replica, links: &mut Connections) {
        self.with(replica.shard(), |stream| stream.restart(replica, links));
    }

    pub fn announce(&mut self, shard: ShardId, lead: Option<Primary>, links: &mut Connections) {
        self.with(shard, |stream| stream.announce(lead, links));
    }

    /// Returns the items that were hot in the last tick, and that some follower holds.
    pub fn tick(&mut self, beat: bool, out: &mut Outlet) -> Vec<Key> {
        self.replays.tick(out.links);
        self.streams.values_mut().flat_map(|stream| stream.tick(beat, out)).collect()
    }

    pub fn flush(&mut self, out: &mut Outlet, now: Now) {
        self.pausing
            .retain(|shard| self.streams.get_mut(shard).is_some_and(|stream| stream.resume(out, now)));
    }

    fn open_all(&mut self, store: &Store) {
        let share = self.settings.replay_bytes / store.replicas().count().max(1);
        for replica in store.replicas() {
            let new = || Stream::new(replica, share, self.settings.hot_threshold);
            self.streams.entry(replica.shard()).or_insert_with(new).replay_bytes = share;
        }
    }

    fn with(&mut self, shard: ShardId, act: impl FnOnce(&mut Stream)) {
        let Some(stream) = self.streams.get_mut(&shard) else { return };
        act(stream);
        self.pausing.extend(stream.is_pausing().then_some(shard));
    }
}
