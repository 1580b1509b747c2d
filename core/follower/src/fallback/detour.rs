//! Keeps misses in the region while the shard's stream comes from another.
//!
//! A follower that leaves a lagging local replica is on a *detour*. That replica lacks only the last few seconds of
//! writes, so it is still right about nearly every item, and it answers in a millisecond where the source takes hundreds.
//! The follower only has to know what has changed since it left.
//!
//! A stream carries only the changes that are subscribed to, and a miss is usually of an item that is not. So on a detour,
//! the follower asks for every change in each slot that it owns or caches anything of. It keeps those changes aside, and
//! applies to its cache only the ones that it has subscribed to. A miss in those slots is [hedged](crate::reads) at once to a
//! local replica that has reached the position at which the detour began, and the item's changes bring the answer up to date.
//!
//! The same knowledge serves if the region is then cut off, and the follower must fall back on that replica. An item that has not
//! changed is as new there as any reader can have seen it, and the others are brought up to date from what was
//! [kept](super::kept_items).

use std::collections::BTreeSet;
use std::sync::Arc;

use liana_model::bloom::{BloomFilter, BloomHash};
use liana_model::change::Change;
use liana_model::cluster::{Role, Topology};
use liana_model::history::ShardPosition;
use liana_model::limit::Limit;
use liana_model::slot::{Slot, slot_of};
use liana_model::subscriptions::{Subscription, Subscriptions};
use liana_model::{Key, Map, NodeId, Now, ShardId, Version, Watermark, mix64};
use liana_source::Source;

use super::{detached, footprint};

/// Beyond this, a shard's kept changes are forgotten, and the misses of their items wait for the source.
const MAX_KEPT_BYTES: Limit = Limit::new("a detour's bytes", 256 << 10, 512);
/// Nor may they and their index take more than an equal share of this, since all shards are on a detour while a region's only leader is down.
const FOLLOWER_BYTES: usize = 24 << 20;
/// What an item takes without its changes: its shared vector, and its place in a hash table that may be half empty.
const ITEM_BYTES: usize = size_of::<(Vec<Change>, [usize; 2])>() + 2 * size_of::<(Key, Arc<Vec<Change>>)>();
/// The same for one item, each of whose misses must apply all of its changes.
const MAX_CHANGES_OF_ITEM: Limit = Limit::new("a detour's changes of one item", 256, 1);
/// With 8,000 forgotten items, one other item in 200 is taken for changed. A full filter sends every miss to the source.
const FILTER_BYTES: usize = 16 << 10;

/// The detours of one partition's shards. Both tables are indexed by shard.
pub struct Detours {
    present: Vec<Option<Box<Detour>>>,
    /// The last detour that ended in a fallback, and the watermark at which it did, until the follower has come as far again.
    broken: Vec<Option<(Box<Detour>, Watermark)>>,
}

struct Detour {
    began_at: ShardPosition,
    /// The follower has been sent every change in these slots since `began_at`.
    slots: BTreeSet<Slot>,
    kept: Map<Key, Arc<Vec<Change>>>,
    kept_bytes: usize,
    /// The same with the index, which for small changes takes more than they do.
    memory: usize,
    forgotten: BloomFilter,
}

/// A replica that may be sent a hedge.
pub struct HedgeTarget {
    pub node: NodeId,
    /// The replica must have reached this position.
    pub from: ShardPosition,
    /// The item's changes between that position and the follower's own, if it has any.
    pub changes: Option<Arc<Vec<Change>>>,
}

impl Detour {
    fn knows_changes_of(&self, key: Key) -> bool {
        self.slots.contains(&slot_of(key.id)) && !self.forgotten.may_contain(hash(key))
    }

    fn keep(&mut self, change: &Change, share: usize) {
        fail::fail_point!("detour-ignores-changes", |_| ());
        if !self.knows_changes_of(change.key) {
            return;
        }
        let changes = self.kept.entry(change.key).or_insert_with(|| Vec::with_capacity(1).into());
        // A write's other changes have the same version as its invalidation, so they would pass for all of it.
        if change.is_invalidation() || MAX_CHANGES_OF_ITEM.is_passed_by(changes.len() + 1) {
            self.kept.remove(&change.key);
            return self.note_forgotten(change.key);
        }
        self.kept_bytes += change.size();
        self.memory += footprint(change) + if changes.is_empty() { ITEM_BYTES } else { 0 };
        Arc::make_mut(changes).push(detached(change));
        if MAX_KEPT_BYTES.is_passed_by(self.kept_bytes) || self.memory > share {
            (self.kept_bytes, self.memory) = (0, 0);
            std::mem::take(&mut self.kept).into_keys().for_each(|key| self.note_forgotten(key));
        }
    }

    fn note_forgotten(&mut self, key: Key) {
        fail::fail_point!("detour-forgets-silently", |_| ());
        self.forgotten.insert(hash(key));
    }

    fn widen(&self, subscriptions: &mut Subscriptions) {
        fail::fail_point!("detour-subscribes-narrowly", |_| ());
        self.slots.iter().for_each(|&slot| subscriptions.insert_slot(slot));
    }
}

fn hash(key: Key) -> BloomHash {
    BloomHash::of_id(mix64(key.id) ^ u64::from(key.kind))
}

impl Detours {
    pub(super) fn new(shards: usize) -> Detours {
        Detours { present: (0..shards).map(|_| None).collect(), broken: (0..shards).map(|_| None).collect() }
    }

    #[inline]
    pub fn is_on(&self, shard: ShardId) -> bool {
        self.present[usize::from(shard)].is_some()
    }

    /// Adds a detour's slots to what the follower `me` is about to ask of a remote source. A detour begins if the region has a
    /// replica. With up to `few_followers` in the region, it covers every slot.
    pub fn go_remote(
        &mut self,
        source: &Source,
        subscriptions: &mut Subscriptions,
        topology: &Topology,
        me: NodeId,
        few_followers: usize,
    ) {
        let (shard, began_at) = (source.shard(), source.position());
        let detour = &mut self.present[usize::from(shard)];
        let may_begin =
            shard != topology.catalog_shard() && began_at.version > 0 && source.has_local_replica();
        if detour.is_none() && may_begin {
            let region = topology.region_of(me);
            // Any follower may be asked for any item, but many followers cannot each be sent every change.
            let wants_all = topology.present_in(region, Role::Follower).count() <= few_followers;
            let owners = topology.slot_owners(region);
            let owned = topology.slots_of(shard).filter(|&slot| wants_all || owners.of(slot) == Some(me));
            *detour = Some(Box::new(Detour {
                began_at,
                slots: owned.chain(subscriptions.slots()).collect(),
                kept: Map::default(),
                kept_bytes: 0,
                memory: 0,
                forgotten: BloomFilter::new(FILTER_BYTES),
            }));
        }
        detour.iter().for_each(|detour| detour.widen(subscriptions));
    }

    pub(super) fn keep(&mut self, shard: ShardId, changes: &[Change]) {
        let share = FOLLOWER_BYTES / self.present.len();
        if let Some(detour) = &mut self.present[usize::from(shard)] {
            changes.iter().for_each(|change| detour.keep(change, share));
        }
    }

    /// The source has stopped sending these changes.
    pub fn note_dropped(&mut self, shard: ShardId, subscription: Subscription) {
        fail::fail_point!("detour-keeps-dropped-slot", |_| ());
        if let Some(detour) = &mut self.present[usize::from(shard)]
            && let Subscription::WholeSlot(slot) = subscription
        {
            detour.slots.remove(&slot);
        }
    }

    /// A local replica from whose answer the follower can tell the item's state at its own watermark.
    pub fn local_copy_of(&self, key: Key, source: &Source, now: Now) -> Option<HedgeTarget> {
        let detour =
            self.present[usize::from(source.shard())].as_ref().filter(|it| it.knows_changes_of(key))?;
        let node = source.local_copy_at(&detour.began_at, now)?;
        Some(HedgeTarget { node, from: detour.began_at, changes: detour.kept.get(&key).cloned() })
    }

    /// A detour ends when a local stream opens, or one that cannot replay what the follower has missed.
    pub fn end(&mut self, shard: ShardId) {
        self.present[usize::from(shard)] = None;
    }

    /// The follower is falling back from this watermark, within one history.
    pub fn break_off(&mut self, shard: ShardId, watermark: Watermark) {
        if let Some(detour) = self.present[usize::from(shard)].take() {
            self.broken[usize::from(shard)] = Some((detour, watermark));
        }
    }

    /// The shard's stream has come to this version.
    #[inline]
    pub fn note_advanced(&mut self, shard: ShardId, version: Version) {
        self.broken[usize::from(shard)].take_if(|(_, broken_at)| broken_at.version <= version);
    }

    pub fn forget_broken(&mut self, shard: ShardId) {
        self.broken[usize::from(shard)] = None;
    }

    #[inline]
    pub(super) fn broken_at(&self, shard: ShardId) -> Option<&Watermark> {
        self.broken[usize::from(shard)].as_ref().map(|(_, broken_at)| broken_at)
    }

    /// A version after which the item did not change up to `watermark`. If nothing is known, it is that watermark.
    pub(super) fn version_at(&self, shard: ShardId, key: Key, watermark: Version) -> Version {
        let Some((detour, broken_at)) = &self.broken[usize::from(shard)] else { return watermark };
        if watermark > broken_at.version || !detour.knows_changes_of(key) {
            return watermark;
        }
        fail::fail_point!("changed-item-passes-for-unchanged", |_| detour.began_at.version);
        let last_change = detour.kept.get(&key).and_then(|changes| changes.last());
        last_change.map_or(detour.began_at.version, |change| change.version).min(watermark)
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use liana_model::change::Effect;

    use super::*;

    #[test]
    fn the_detours_of_many_shards_keep_little_in_all_and_none_of_the_buffers_that_changes_came_in() {
        const SHARDS: ShardId = 255;
        let mut detours = Detours::new(SHARDS.into());
        detours.present.fill_with(|| {
            let (slots, forgotten) = ((0..400).map(slot_of).collect(), BloomFilter::new(FILTER_BYTES));
            let (began_at, kept) = Default::default();
            Some(Box::new(Detour { began_at, slots, kept, kept_bytes: 0, memory: 0, forgotten }))
        });
        let buffer = Bytes::from(vec![0; 64 << 10]);
        for (shard, id) in (0..SHARDS).flat_map(|shard| (0..400).map(move |id| (shard, id))) {
            let effect = Effect::State(buffer.slice(..400));
            detours.keep(shard, &[Change { key: Key::object(id), version: id + 1, effect }]);
        }

        let items = detours.present.iter().flatten().flat_map(|detour| detour.kept.values());
        let kept: usize = items.flat_map(|changes| changes.iter()).map(Change::size).sum();
        assert!((1..FOLLOWER_BYTES).contains(&kept), "{kept} bytes are kept");
        assert!(buffer.is_unique());
    }
}
