//! What one partition of a follower knows of the graph.

use std::ops::Range;
use std::sync::Arc;

use liana_cache::Cache;
use liana_model::catalog::Catalog;
use liana_model::change::{Change, Effect};
use liana_model::cluster::Topology;
use liana_model::subscriptions::{Subscription, Subscriptions};
use liana_model::{Key, Millis, NodeId, Now, ShardId, Version, Watermark};

use crate::source::Source;
use crate::source::seen_versions::SeenVersion;
use crate::subscriptions::UnsubscribePolicy;

/// Every entry that the cache returns is its item's state at the shard's watermark.
pub struct PartitionView {
    pub(crate) me: NodeId,
    pub(crate) topology: Arc<Topology>,
    pub(crate) cache: Cache,
    /// Kept apart from the cache, since it must never be evicted. It is empty in all but the catalog's partition.
    pub(crate) catalog: Catalog,
    /// The catalog or the shape has changed since they were last published.
    pub(crate) has_new_schema: bool,
    shards: Vec<ShardFreshness>,
    /// For each shard. Its source keeps the same, and a new source is handed these.
    subscriptions: Vec<Subscriptions>,
    pub(crate) unsubscribe_policy: UnsubscribePolicy,
    /// For each shard, the versions that it streamed before it fell back and that are known to be of its present history.
    before_fallback: Vec<StreamedVersions>,
}

/// An item's state, and a version of its shard at which that state is true.
#[derive(Clone, Copy)]
pub struct ItemState<'a> {
    pub bytes: &'a [u8],
    /// An absent object has no version of its own, so its connection records this one.
    pub true_at: Version,
}

/// The versions above `after`, up to and including `through`.
#[derive(Clone, Copy, Default)]
struct StreamedVersions {
    after: Version,
    through: Version,
}

/// The state of a shard that a session needs to answer a cache hit.
#[derive(Clone, Default)]
pub(crate) struct ShardFreshness {
    pub watermark: Watermark,
    /// Connections [record](crate::source::seen_versions) only the versions above this.
    pub stable: Version,
    /// The watermark is lower than it has been, so a connection may have seen newer than the cache holds.
    pub has_fallen_back: bool,
    /// See [`Source::reads_held`].
    pub reads_held: Range<Millis>,
}

impl PartitionView {
    pub fn new(
        topology: Arc<Topology>,
        me: NodeId,
        cache_bytes: usize,
        unsubscribe_policy: UnsubscribePolicy,
        seed: u64,
    ) -> PartitionView {
        let shards = topology.shards().len();
        let (cache, catalog) = (Cache::new(cache_bytes, shards, seed), Catalog::default());
        PartitionView {
            me,
            topology,
            cache,
            catalog,
            has_new_schema: false,
            shards: vec![ShardFreshness::default(); shards],
            subscriptions: vec![Subscriptions::new(unsubscribe_policy.items_per_slot); shards],
            unsubscribe_policy,
            before_fallback: vec![StreamedVersions::default(); shards],
        }
    }

    pub(crate) fn adopt_config(&mut self, topology: Arc<Topology>) {
        (self.topology, self.has_new_schema) = (topology, true);
    }

    /// A new history may have other link types.
    pub(crate) fn forget_catalog(&mut self) {
        (self.catalog, self.has_new_schema) = (Catalog::default(), true);
    }

    #[inline]
    pub fn watermark(&self, shard: ShardId) -> Watermark {
        self.shard(shard).watermark
    }

    #[inline]
    pub(crate) fn shard(&self, shard: ShardId) -> &ShardFreshness {
        &self.shards[usize::from(shard)]
    }

    /// To be called whenever a stream or a heartbeat has told the shard's source something.
    pub(crate) fn sync_with_source(&mut self, shard: ShardId, source: &Source) {
        let view = &mut self.shards[usize::from(shard)];
        view.stable = source.stable();
        view.has_fallen_back = view.watermark.version < source.furthest().version;
        view.reads_held = source.reads_held();
    }

    /// `changes` are all those since the last watermark.
    pub(crate) fn advance(&mut self, shard: ShardId, watermark: Watermark, changes: &[Change], now: Now) {
        for change in changes {
            self.apply_to_cache(shard, change);
            if let Effect::State(state) = &change.effect {
                self.update_catalog(change.key, state);
            }
        }
        // A proposer whose clock runs ahead must not make this copy look fresh for longer than it is.
        self.shards[usize::from(shard)].watermark =
            Watermark { wall_us: watermark.wall_us.min(now.wall_us), ..watermark };
    }

    #[inline]
    fn apply_to_cache(&mut self, shard: ShardId, change: &Change) {
        fail::fail_point!("dropped-change", change.version.is_multiple_of(16), |_| ());
        self.cache.apply(shard, change);
    }

    pub(crate) fn fill(&mut self, shard: ShardId, key: Key, state: &[u8]) {
        if !self.shard(shard).has_fallen_back || self.state_before_fallback(shard, key).is_none() {
            self.cache.insert(shard, key, state);
        }
        self.update_catalog(key, state);
    }

    /// Must come with every fill of an item that the cache lacks.
    pub(crate) fn subscribe(&mut self, shard: ShardId, key: Key) {
        fail::fail_point!("subscription-not-recorded", |_| ());
        self.subscriptions[usize::from(shard)].insert(key);
    }

    pub(crate) fn drop_subscription(&mut self, shard: ShardId, subscription: Subscription) {
        self.subscriptions[usize::from(shard)].remove(subscription);
        fail::fail_point!("unsubscribed-stays-cached", |_| ());
        self.cache.invalidate_subscription(subscription);
    }

    /// Nothing that the cache holds of the shard is used again.
    pub(crate) fn invalidate_shard(&mut self, shard: ShardId) {
        self.fall_back(shard);
        let versions = &mut self.before_fallback[usize::from(shard)];
        versions.after = versions.through;
    }

    /// The watermark is about to fall within one history. The shard's entries are of use only to [`PartitionView::state_before_fallback`].
    pub(crate) fn fall_back(&mut self, shard: ShardId) {
        let watermark = self.watermark(shard).version;
        let versions = &mut self.before_fallback[usize::from(shard)];
        versions.through = versions.through.max(watermark);
        self.cache.invalidate_shard(shard);
        self.subscriptions[usize::from(shard)].clear();
    }

    /// The item's entry from before the shard fell back, if that is newer than the watermark. No stream keeps it up to date,
    /// but it was committed, and it is newer than anything that the present source has.
    pub(crate) fn state_before_fallback(&self, shard: ShardId, key: Key) -> Option<ItemState<'_>> {
        let bytes = self.cache.get_even_if_invalidated(key)?;
        // An absent object has no version, so nothing shows how new its entry is.
        let version = SeenVersion::in_state(shard, key, bytes, 0).version;
        let StreamedVersions { after, through } = self.before_fallback[usize::from(shard)];
        let is_newer = version > after.max(self.watermark(shard).version) && version <= through;
        is_newer.then_some(ItemState { bytes, true_at: version })
    }

    pub(crate) fn subscriptions(&self, shard: ShardId) -> &Subscriptions {
        &self.subscriptions[usize::from(shard)]
    }

    /// A follower that falls back keeps the newer catalog, since the link types of one history only grow.
    fn update_catalog(&mut self, key: Key, state: &[u8]) {
        if key == Key::CATALOG {
            let catalog = Catalog::decode(state);
            if catalog.version >= self.catalog.version {
                (self.catalog, self.has_new_schema) = (catalog, true);
            }
        }
    }
}
