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
//! [kept](crate::kept_items).

use std::collections::BTreeSet;
use std::sync::Arc;

use liana_model::bloom::{BloomFilter, BloomHash};
use liana_model::change::Change;
use liana_model::cluster::Role;
use liana_model::history::ShardPosition;
use liana_model::slot::{Slot, slot_of};
use liana_model::subscriptions::{Subscription, Subscriptions};
use liana_model::{Key, Map, NodeId, Now, Version, Watermark, mix64};

use super::Source;
use super::replica::{Replica, reaches};
use crate::kept_items::KeptItems;
use crate::shared::PartitionView;

/// Beyond this, the kept changes are forgotten, and the misses of their items wait for the source.
const MAX_KEPT_BYTES: usize = 256 << 10;
/// The same for one item, each of whose misses must apply all of its changes.
const MAX_CHANGES_OF_ITEM: usize = 256;
/// With 8,000 forgotten items, one other item in 200 is taken for changed. A full filter sends every miss to the source.
const FILTER_BYTES: usize = 16 << 10;

pub(super) struct Detour {
    began_at: ShardPosition,
    /// The follower has been sent every change in these slots since `began_at`.
    slots: BTreeSet<Slot>,
    kept: Map<Key, Arc<Vec<Change>>>,
    kept_bytes: usize,
    forgotten: BloomFilter,
}

/// A detour that has ended in a fallback.
pub struct BrokenDetour {
    detour: Box<Detour>,
    pub ended_at: Watermark,
}

impl BrokenDetour {
    /// A version after which the item did not change up to `watermark`. If nothing is known, it is that watermark.
    pub fn version_at(&self, key: Key, watermark: Version) -> Version {
        if watermark > self.ended_at.version || !self.detour.knows_changes_of(key) {
            return watermark;
        }
        fail::fail_point!("changed-item-passes-for-unchanged", |_| self.detour.began_at.version);
        let last_change = self.detour.kept.get(&key).and_then(|changes| changes.last());
        last_change.map_or(self.detour.began_at.version, |change| change.version).min(watermark)
    }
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

    fn keep(&mut self, change: &Change) {
        fail::fail_point!("detour-ignores-changes", |_| ());
        if !self.knows_changes_of(change.key) {
            return;
        }
        let changes = self.kept.entry(change.key).or_insert_with(|| Vec::with_capacity(1).into());
        // A write's other changes have the same version as its invalidation, so they would pass for all of it.
        if change.is_invalidation() || changes.len() == MAX_CHANGES_OF_ITEM {
            self.kept.remove(&change.key);
            return self.note_forgotten(change.key);
        }
        Arc::make_mut(changes).push(change.clone());
        self.kept_bytes += change.size();
        if self.kept_bytes > MAX_KEPT_BYTES {
            self.kept_bytes = 0;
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

impl Source {
    #[inline]
    pub fn is_on_detour(&self) -> bool {
        self.detour.is_some()
    }

    /// Returns what to ask of a new source. A detour begins if that is remote, and the region has a replica.
    pub(super) fn subscriptions_for(&mut self, node: NodeId, view: &PartitionView) -> Subscriptions {
        let mut subscriptions = view.subscriptions(self.shard).clone();
        if self.replicas.iter().any(|replica| replica.node == node && replica.is_local()) {
            return subscriptions;
        }
        let may_begin = !self.is_catalog && self.position.version > 0 && self.replicas[0].is_local();
        if self.detour.is_none() && may_begin {
            let region = view.topology.region_of(view.me);
            // Any follower may be asked for any item, but many followers cannot each be sent every change.
            let wants_all = view.topology.present_in(region, Role::Follower).count()
                <= view.unsubscribe_policy.few_followers;
            let owners = view.topology.slot_owners(region);
            let owned = view
                .topology
                .slots_of(self.shard)
                .filter(|&slot| wants_all || owners.of(slot) == Some(view.me));
            self.detour = Some(Box::new(Detour {
                began_at: self.position,
                slots: owned.chain(subscriptions.slots()).collect(),
                kept: Map::default(),
                kept_bytes: 0,
                forgotten: BloomFilter::new(FILTER_BYTES),
            }));
        }
        self.detour.iter().for_each(|detour| detour.widen(&mut subscriptions));
        subscriptions
    }

    /// A detour ends when a local stream opens, or one that cannot replay what the follower has missed.
    pub fn end_detour(&mut self) {
        self.detour = None;
    }

    /// The follower is falling back from this watermark, within one history.
    pub fn break_detour(&mut self, ended_at: Watermark) {
        if let Some(detour) = self.detour.take() {
            self.broken_detour = Some(BrokenDetour { detour, ended_at });
        }
    }

    /// The last detour that ended in a fallback, until the follower has come as far again.
    #[inline]
    pub fn broken_detour(&self) -> Option<&BrokenDetour> {
        self.broken_detour.as_ref()
    }

    /// Items differ with no change between two histories, and between the two sides of a bulk load.
    pub fn forget_broken_detour(&mut self) {
        self.broken_detour = None;
    }

    /// Notes a stream's changes, and removes those that only a detour has asked for.
    #[inline]
    pub fn sift_changes(&mut self, changes: &mut Vec<Change>, own: &Subscriptions, kept: &mut KeptItems) {
        if let Some(detour) = &mut self.detour {
            changes.iter().for_each(|change| detour.keep(change));
            kept.track_changed(self.shard, changes);
            kept.note_changes(changes);
            changes.retain(|change| own.has(change.key));
        } else {
            kept.note_changes(changes);
        }
    }

    /// The source has stopped sending these changes.
    pub fn note_dropped(&mut self, subscription: Subscription) {
        fail::fail_point!("detour-keeps-dropped-slot", |_| ());
        if let Some(detour) = &mut self.detour
            && let Subscription::WholeSlot(slot) = subscription
        {
            detour.slots.remove(&slot);
        }
    }

    /// A local replica from whose answer the follower can tell the item's state at its own watermark.
    pub fn local_copy_of(&self, key: Key, now: Now) -> Option<HedgeTarget> {
        let detour = self.detour.as_ref().filter(|detour| detour.knows_changes_of(key))?;
        let replica = self.answering_locally(now).find(|it| reaches(&it.reported, &detour.began_at))?;
        let changes = detour.kept.get(&key).cloned();
        let target = HedgeTarget { node: replica.node, from: detour.began_at, changes };
        (self.may_hedge() && !self.is_lost()).then_some(target)
    }

    fn answering_locally(&self, now: Now) -> impl Iterator<Item = &Replica> {
        self.replicas.iter().filter(move |replica| replica.is_local() && replica.may_answer(now))
    }
}
