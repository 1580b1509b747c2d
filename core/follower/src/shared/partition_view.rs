//! One partition's cache, with the watermarks and subscriptions that say what the cache is valid for.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use liana_cache::Cache;
use liana_model::catalog::Catalog;
use liana_model::change::{Change, Effect};
use liana_model::cluster::Topology;
use liana_model::gaps::{KnownVersions, VersionGaps};
use liana_model::history::ShardPosition;
use liana_model::ledger::{Ledger, Notes};
use liana_model::subscriptions::{Subscription, Subscriptions};
use liana_model::{Key, NodeId, Now, ShardId, Version, Watermark};
use liana_protocol::peer::StreamEvent;
use liana_source::Source;

use super::Lookups;
use crate::fallback::SeenVersion;
use crate::gate::{ItemState, Origin, ShardFreshness};
use crate::subscriptions::UnsubscribePolicy;
use crate::timeouts::SILENT_AFTER;

/// The part of a partition that sessions may read. Every entry that the cache returns is its item's state at
/// the shard's watermark.
pub struct PartitionView {
    pub(crate) me: NodeId,
    pub(crate) topology: Arc<Topology>,
    pub(crate) is_config_confirmed: bool,
    pub(crate) cache: Cache,
    pub(crate) lookups: Lookups,
    /// The link types, which must never be evicted and so are kept outside the cache. Only the catalog's
    /// partition has any.
    pub(crate) catalog: Catalog,
    /// The catalog or the cluster config has changed since they were last published.
    pub(crate) has_new_schema: bool,
    shards: Vec<ShardFreshness>,
    /// A shard has one from the first `ATOMIC` read of each of its streams.
    ledgers: Vec<Option<Box<Ledger>>>,
    /// What the follower has subscribed to in each shard. The source keeps an identical copy, and a new
    /// source is sent this one.
    subscriptions: Vec<Subscriptions>,
    pub(crate) unsubscribe_policy: UnsubscribePolicy,
    /// For each shard, the versions that were streamed before a fallback, and are known to belong to the
    /// present history.
    before_fallback: Vec<StreamedVersions>,
    /// The shards whose entries are hidden because they come from an earlier process, each with the position that they are at.
    saved_positions: BTreeMap<ShardId, ShardPosition>,
    /// When the partition last ran its timers. It is atomic so that a tick need not withdraw the view.
    ticked_at: AtomicU64,
}

/// The versions above `after`, up to and including `through`.
#[derive(Clone, Copy, Default)]
struct StreamedVersions {
    after: Version,
    through: Version,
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
        let cache = Cache::new(cache_bytes, shards, seed);
        let catalog = Catalog::default();
        PartitionView {
            me,
            topology,
            is_config_confirmed: false,
            cache,
            lookups: Lookups::new(shards, seed),
            catalog,
            has_new_schema: false,
            shards: vec![ShardFreshness::default(); shards],
            ledgers: (0..shards).map(|_| None).collect(),
            subscriptions: vec![Subscriptions::new(unsubscribe_policy.items_per_slot); shards],
            unsubscribe_policy,
            before_fallback: vec![StreamedVersions::default(); shards],
            saved_positions: BTreeMap::new(),
            ticked_at: AtomicU64::new(0),
        }
    }

    pub(crate) fn note_tick(&self, now: Now) {
        self.ticked_at.store(now.steady, Relaxed);
    }

    /// Whether the partition's thread has been kept from running. Changes may then be waiting for it, and nothing in the
    /// view shows that.
    #[inline]
    pub(crate) fn is_unattended(&self, now: Now) -> bool {
        now.since(self.ticked_at.load(Relaxed)) >= SILENT_AFTER
    }

    pub(crate) fn adopt_config(&mut self, topology: Arc<Topology>) {
        self.topology = topology;
        self.has_new_schema = true;
    }

    pub(crate) fn confirm_config(&mut self) {
        self.is_config_confirmed = true;
        self.has_new_schema = true;
    }

    /// A new history may have other link types.
    pub(crate) fn forget_catalog(&mut self) {
        self.catalog = Catalog::default();
        self.has_new_schema = true;
    }

    #[inline]
    pub fn watermark(&self, shard: ShardId) -> Watermark {
        self.shard(shard).watermark
    }

    #[inline]
    pub(crate) fn shard(&self, shard: ShardId) -> &ShardFreshness {
        &self.shards[usize::from(shard)]
    }

    #[inline]
    pub(crate) fn ledger(&self, shard: ShardId) -> Option<&Ledger> {
        self.ledgers[usize::from(shard)].as_deref()
    }

    #[inline]
    pub(crate) fn ledger_mut(&mut self, shard: ShardId) -> &mut Option<Box<Ledger>> {
        &mut self.ledgers[usize::from(shard)]
    }

    pub(crate) fn add_notes(&mut self, shard: ShardId, notes: Notes) {
        if let Some(ledger) = self.ledger_mut(shard) {
            ledger.add(notes);
        }
    }

    /// Copies what sessions need to know from the shard's source. Call this whenever the source has handled
    /// an event.
    pub(crate) fn sync_with_source(&mut self, shard: ShardId, source: &Source) {
        let view = &mut self.shards[usize::from(shard)];
        view.stable = source.stable();
        view.has_fallen_back = view.watermark.version < source.furthest().version;
        view.reads_held = source.reads_held();
    }

    pub(crate) fn set_bulk_load(&mut self, shard: ShardId, load: u64) {
        self.shards[usize::from(shard)].bulk_load = load;
    }

    pub(crate) fn replace_gaps_after(&mut self, shard: ShardId, version: Version, gaps: VersionGaps) {
        let known = &mut self.shards[usize::from(shard)].versions;
        known.through = known.through.min(version);
        Arc::make_mut(&mut known.gaps).replace_after(version, gaps);
    }

    /// Notes that the stream has sent every gap up to this position.
    pub(crate) fn complete_gaps(&mut self, shard: ShardId, position: &ShardPosition) -> &KnownVersions {
        let known = &mut self.shards[usize::from(shard)].versions;
        known.advance_to(position);
        known
    }

    /// Applies `changes`, which must be all the subscribed changes since the last watermark, and sets the new
    /// watermark.
    pub(crate) fn advance(&mut self, shard: ShardId, watermark: Watermark, changes: &[Change], now: Now) {
        for change in changes {
            self.apply_to_cache(shard, change);
            if let Effect::State(state) = &change.effect {
                self.update_catalog(change.key, state);
            }
        }
        if let Some(ledger) = self.ledger_mut(shard) {
            ledger.advance(watermark.version, watermark.wall_us);
        }
        // A primary whose clock runs ahead must not make this cache look fresh for longer than it is.
        self.shards[usize::from(shard)].watermark =
            Watermark { wall_us: watermark.wall_us.min(now.wall_us), ..watermark };
    }

    #[inline]
    fn apply_to_cache(&mut self, shard: ShardId, change: &Change) {
        fail::fail_point!("dropped-change", change.version.is_multiple_of(16), |_| ());
        self.cache.apply(shard, change);
    }

    /// Loads what the event will change into the processor's cache.
    #[inline]
    pub(crate) fn preload(&self, shard: ShardId, event: &StreamEvent) {
        match event {
            StreamEvent::Fill { key, .. } => {
                self.cache.prefetch_bucket(*key);
                std::hint::black_box(self.subscriptions(shard).find(*key));
            }
            StreamEvent::Advance { changes, .. } => {
                changes.iter().for_each(|change| self.cache.prefetch_bucket(change.key))
            }
            _ => {}
        }
    }

    /// Caches a fill. After a fallback, an invalidated entry that is newer is kept instead, for the
    /// connections that have seen it.
    pub(crate) fn fill(&mut self, shard: ShardId, key: Key, state: &[u8]) {
        if !self.shard(shard).has_fallen_back || self.state_before_fallback(shard, key).is_none() {
            self.cache.insert(shard, key, state);
        }
        self.update_catalog(key, state);
    }

    /// Notes that the source now sends the item's changes. This must accompany every fill of an item that the
    /// cache lacks.
    pub(crate) fn subscribe(&mut self, shard: ShardId, key: Key) {
        fail::fail_point!("subscription-not-recorded", |_| ());
        self.subscriptions[usize::from(shard)].insert(key);
    }

    /// The source has stopped sending these changes, so the entries that depend on them are invalidated.
    pub(crate) fn drop_subscription(&mut self, shard: ShardId, subscription: Subscription) {
        self.subscriptions[usize::from(shard)].remove(subscription);
        fail::fail_point!("unsubscribed-stays-cached", |_| ());
        self.cache.invalidate_subscription(subscription);
    }

    /// Prepares a shard that has had no stream for the entries of [a saved cache](crate::partition::saved_cache). Returns false
    /// if it has been given one already.
    pub(crate) fn begin_restore(
        &mut self,
        shard: ShardId,
        position: ShardPosition,
        subscriptions: Subscriptions,
        gaps: VersionGaps,
    ) -> bool {
        if !self.cache.hide_shard(shard) {
            return false;
        }
        self.saved_positions.insert(shard, position);
        self.subscriptions[usize::from(shard)] = subscriptions;
        // A stream that continues from the position sends only the later gaps.
        self.shards[usize::from(shard)].versions.gaps = gaps.into();
        fail::fail_point!("saved-cache-shown-at-once", |_| {
            self.cache.reveal_shard(shard);
            true
        });
        true
    }

    pub(crate) fn saved_position(&self, shard: ShardId) -> Option<ShardPosition> {
        self.saved_positions.get(&shard).copied()
    }

    /// A stream has continued from the saved position, and its changes since then must be applied next.
    pub(crate) fn reveal_saved(&mut self, shard: ShardId) {
        self.saved_positions.remove(&shard);
        self.cache.reveal_shard(shard);
    }

    /// Invalidates the shard's entries for good: not even [`PartitionView::state_before_fallback`] returns
    /// them.
    pub(crate) fn invalidate_shard(&mut self, shard: ShardId) {
        self.fall_back(shard);
        self.forget_states_before_fallback(shard);
    }

    pub(crate) fn forget_states_before_fallback(&mut self, shard: ShardId) {
        let versions = &mut self.before_fallback[usize::from(shard)];
        versions.after = versions.through;
    }

    /// Invalidates the shard's entries, because the watermark is about to fall within one history. They stay
    /// available to [`PartitionView::state_before_fallback`] until they are evicted.
    pub(crate) fn fall_back(&mut self, shard: ShardId) {
        // Saved entries that are dropped may be of another history, so they must not pass for those of a later fallback.
        let saved = self.saved_positions.remove(&shard).map_or(0, |position| position.version);
        let watermark = self.watermark(shard).version.max(saved);
        let versions = &mut self.before_fallback[usize::from(shard)];
        versions.through = versions.through.max(watermark);
        self.cache.invalidate_shard(shard);
        self.lookups.invalidate_shard(shard);
        self.subscriptions[usize::from(shard)].clear();
    }

    /// The item's entry from before the shard fell back, if that is newer than the watermark. No stream keeps
    /// the entry up to date, but it was committed, and it is newer than anything that the present source has.
    pub(crate) fn state_before_fallback(&self, shard: ShardId, key: Key) -> Option<ItemState<'_>> {
        let bytes = self.cache.get_even_if_invalidated(key)?;
        // An absent object has no version, so nothing shows how new its entry is.
        let version = SeenVersion::in_state(shard, key, bytes, 0).version;
        let StreamedVersions { after, through } = self.before_fallback[usize::from(shard)];
        let is_newer = version > after.max(self.watermark(shard).version) && version <= through;
        if is_newer { Some(ItemState { bytes, as_of: version, origin: Origin::Kept }) } else { None }
    }

    pub(crate) fn subscriptions(&self, shard: ShardId) -> &Subscriptions {
        &self.subscriptions[usize::from(shard)]
    }

    /// A follower that falls back keeps the newer catalog, since the link types of one history only grow.
    fn update_catalog(&mut self, key: Key, state: &[u8]) {
        if key == Key::CATALOG {
            let catalog = Catalog::decode(state);
            if catalog.version >= self.catalog.version {
                self.catalog = catalog;
                self.has_new_schema = true;
            }
        }
    }
}
