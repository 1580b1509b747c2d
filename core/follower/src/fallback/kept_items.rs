//! What the follower learns of the items that change while its stream comes from another region, so that it can still answer them
//! after a [fallback](super). If memory runs short, the items that it writes itself come first.
//!
//! A cached entry is not enough: it may be evicted, and it holds only the newest links. So the follower keeps two things
//! for each such list, until its region's replicas have caught up.
//!
//! - **The list's changes**, which turn the older replica's answer to any query [into the newer one](super::patched_queries).
//! - **The list's true version.** A write's reply names no version of an inverse list, so the shard's watermark is recorded
//!   in its place. The list may be far older than that, as after a delete that found nothing.
//!
//! Of an object it keeps the newest state, which may be its absence.

use bytes::Bytes;
use liana_model::change::{Change, Effect};
use liana_model::list::List;
use liana_model::object::Object;
use liana_model::{Key, Map, ShardId, Version};

use super::{detached, footprint};

/// The limit for the whole follower. Beyond it nothing more is kept, and the items concerned may be refused.
const FOLLOWER_BYTES: usize = 16 << 20;
/// What an item takes without its changes or state, in a hash table that may be half empty.
const ITEM_BYTES: usize = 2 * size_of::<(Key, KeptItem)>();

pub struct KeptItems {
    items: Map<Key, KeptItem>,
    bytes: usize,
    limit: usize,
    /// Some items may be kept although this follower has not written them.
    has_unwritten: bool,
}

#[derive(Default)]
struct KeptItem {
    shard: ShardId,
    is_written: bool,
    /// The list had the version `version` when its shard's watermark was `through`.
    version: Version,
    through: Version,
    changes: Vec<Change>,
    /// An object's newest state, and the version that it has. For an absent object, that is the last watermark at which it
    /// was known to be absent.
    object: Bytes,
    object_as_of: Version,
    /// The item may be forgotten once this version is stable.
    needed_until: Version,
}

impl KeptItems {
    pub fn new(partitions: usize) -> KeptItems {
        KeptItems {
            items: Map::default(),
            bytes: 0,
            has_unwritten: false,
            limit: FOLLOWER_BYTES / partitions,
        }
    }

    /// Begins to keep what is learned of an item that is written at about this watermark.
    pub fn track(&mut self, shard: ShardId, key: Key, watermark: Version) {
        if let Some(item) = self.items.get_mut(&key) {
            item.needed_until = item.needed_until.max(watermark + 1);
            item.is_written = true;
        } else {
            self.insert(
                key,
                KeptItem { shard, is_written: true, needed_until: watermark + 1, ..KeptItem::default() },
            );
        }
    }

    /// The same for the items of changes that are about to be [noted](KeptItems::note_changes), whoever has written them.
    pub fn track_changed(&mut self, shard: ShardId, changes: &[Change]) {
        for change in changes {
            if !self.items.contains_key(&change.key) {
                self.insert(
                    change.key,
                    KeptItem { shard, needed_until: change.version, ..KeptItem::default() },
                );
            }
        }
    }

    fn insert(&mut self, key: Key, item: KeptItem) {
        if self.make_room(ITEM_BYTES, item.is_written) {
            self.bytes += ITEM_BYTES;
            self.items.insert(key, item);
        }
    }

    /// Returns whether an item may grow by this much. Unwritten items stop at half of the limit, so they are seldom evicted.
    fn make_room(&mut self, bytes: usize, is_written: bool) -> bool {
        if is_written && self.bytes + bytes > self.limit && std::mem::take(&mut self.has_unwritten) {
            self.retain(|item| item.is_written);
        }
        let has_room = self.bytes + bytes <= if is_written { self.limit } else { self.limit / 2 };
        self.has_unwritten |= has_room && !is_written;
        has_room
    }

    /// Takes an item's state, which is true at `watermark`.
    #[inline]
    pub fn note_state(&mut self, key: Key, state: &[u8], watermark: Version) {
        let Some(item) = self.items.get_mut(&key) else { return };
        if !key.is_object() {
            if item.through < watermark {
                (item.version, item.through) = (List::decode(state).version, watermark);
            }
            return;
        }
        let as_of = Object::decode(state).map_or(watermark, |object| object.version);
        let (growth, is_written) = (state.len().saturating_sub(item.object.len()), item.is_written);
        if as_of > item.object_as_of && self.make_room(growth, is_written) {
            let item = self.items.get_mut(&key).expect("no item is evicted for itself");
            self.bytes = self.bytes - item.object.len() + state.len();
            (item.object, item.object_as_of) = (Bytes::copy_from_slice(state), as_of);
            item.needed_until = item.needed_until.max(as_of);
        }
    }

    /// The object's kept state and its version, if that is at least `least`.
    pub fn object(&self, key: Key, least: Version) -> Option<(Bytes, Version)> {
        let item = self.items.get(&key)?;
        (item.object_as_of >= least.max(1)).then(|| (item.object.clone(), item.object_as_of))
    }

    /// Takes the changes of one advance of a stream. One write may make several changes to a list, which share a version,
    /// so a list keeps all of an advance's changes or none.
    #[inline]
    pub fn note_changes(&mut self, changes: &[Change]) {
        if self.items.is_empty() {
            return;
        }
        let mut tracked =
            Vec::from_iter(changes.iter().filter(|change| self.items.contains_key(&change.key)));
        tracked.sort_by_key(|change| change.key);
        for run in tracked.chunk_by(|one, next| one.key == next.key) {
            if let Some(Change { key, version, effect: Effect::State(state) }) = run.last()
                && key.is_object()
            {
                self.note_state(*key, state, *version);
                continue;
            }
            let Some(list) = self.items.get(&run[0].key) else { continue };
            // A stream repeats changes after a fallback.
            let kept = list.changes.last().map_or(0, |last| last.version);
            let new = run.iter().filter(|change| change.version > kept);
            let Some(copies) = new.map(|change| copy_of(change)).collect::<Option<Vec<_>>>() else {
                continue;
            };
            let bytes: usize = copies.iter().map(footprint).sum();
            if self.make_room(bytes, list.is_written) {
                let list = self.items.get_mut(&run[0].key).expect("no item is evicted for itself");
                self.bytes += bytes;
                list.needed_until =
                    copies.iter().map(|change| change.version).fold(list.needed_until, Ord::max);
                list.changes.extend(copies);
            }
        }
    }

    /// The version that the item had when its shard's watermark was `watermark`, or else that watermark.
    #[inline]
    pub fn version_at(&self, key: Key, watermark: Version) -> Version {
        let known = self.items.get(&key).filter(|list| watermark <= list.through);
        known.map_or(watermark, |list| list.version.min(watermark))
    }

    /// The kept changes after `version`, in order. Some may be missing in between.
    pub fn changes_after(&self, key: Key, version: Version) -> &[Change] {
        let changes = self.items.get(&key).map_or(&[][..], |list| &list.changes);
        &changes[changes.partition_point(|change| change.version <= version)..]
    }

    /// Forgets the items that every local replica has caught up with.
    pub fn prune(&mut self, stable: impl Fn(ShardId) -> Version) {
        self.retain(|item| item.needed_until > stable(item.shard));
    }

    /// A new history may not have the kept changes.
    pub fn forget_shard(&mut self, shard: ShardId) {
        self.retain(|item| item.shard != shard);
    }

    fn retain(&mut self, is_kept: impl Fn(&KeptItem) -> bool) {
        for (_, item) in self.items.extract_if(|_, item| !is_kept(item)) {
            self.bytes -= ITEM_BYTES + item.object.len() + item.changes.iter().map(footprint).sum::<usize>();
        }
        self.items.shrink_to(2 * self.items.len());
    }
}

/// A copy to keep, or `None` if the change is not that of one link.
fn copy_of(change: &Change) -> Option<Change> {
    matches!(change.effect, Effect::List { follows, .. } if follows <= change.version)
        .then(|| detached(change))
}

#[cfg(test)]
mod tests {
    use liana_model::list::LinkPosition;

    use super::*;

    const KEY: Key = Key::list(1, 1);

    fn add(follows: Version, version: Version, bytes: usize) -> Change {
        let added = Some((LinkPosition { time: version, id2: follows }, vec![0; bytes].into()));
        Change { key: KEY, version, effect: Effect::List { follows, removed: None, added } }
    }

    #[test]
    fn the_changes_of_one_write_are_kept_once_and_whole_and_their_memory_is_given_back() {
        let mut lists = KeptItems::new(1);
        lists.track(0, KEY, 5);
        let write = [add(5, 6, 1), add(6, 6, 1)];
        (0..2).for_each(|_| lists.note_changes(&write));
        lists.note_changes(&[add(6, 7, 1), add(7, 7, FOLLOWER_BYTES)]);
        lists.prune(|_| 5);
        assert_eq!(lists.changes_after(KEY, 5), write);

        lists.prune(|_| 6);
        assert_eq!((lists.items.len(), lists.bytes), (0, 0));
    }

    #[test]
    fn the_items_that_others_have_written_give_way_to_the_followers_own() {
        let (mut lists, other) = (KeptItems::new(1), Key::list(2, 1));
        let theirs = [Change { key: other, ..add(5, 6, FOLLOWER_BYTES / 3) }];
        lists.track_changed(0, &theirs);
        lists.note_changes(&theirs);
        assert_eq!(lists.changes_after(other, 5).len(), 1);

        lists.track(0, KEY, 6);
        lists.note_changes(&[add(5, 7, FOLLOWER_BYTES * 3 / 4), Change { key: other, ..add(6, 8, 1) }]);
        assert_eq!([KEY, other].map(|key| lists.changes_after(key, 5).len()), [1, 0]);
        lists.prune(|_| 8);
        assert_eq!(lists.bytes, 0);
    }
}
