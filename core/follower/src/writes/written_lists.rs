//! What the follower learns of the lists that it writes through another region, so that it can still answer them after a
//! [fallback](crate::source).
//!
//! A cached entry is not enough: it may be evicted, and it holds only the newest links. So the follower keeps two things
//! for each such list, until its region's replicas have caught up.
//!
//! - **The list's changes**, which turn the older replica's answer to any query [into the newer one](crate::reads).
//! - **The list's true version.** A write's reply names no version of an inverse list, so the shard's watermark is recorded
//!   in its place. The list may be far older than that, as after a delete that found nothing.

use bytes::Bytes;
use liana_model::change::{Change, Effect};
use liana_model::list::List;
use liana_model::{Key, Map, ShardId, Version};

/// The limit for the whole follower. Beyond it nothing more is kept, and the lists concerned may be refused.
const FOLLOWER_BYTES: usize = 16 << 20;
/// What a list takes without its changes, in a hash table that may be half empty.
const LIST_BYTES: usize = 2 * size_of::<(Key, WrittenList)>();

pub struct WrittenLists {
    lists: Map<Key, WrittenList>,
    bytes: usize,
    limit: usize,
}

struct WrittenList {
    shard: ShardId,
    /// The list had the version `version` when its shard's watermark was `through`.
    version: Version,
    through: Version,
    changes: Vec<Change>,
    /// The list may be forgotten once this version is stable.
    needed_until: Version,
}

impl WrittenLists {
    pub fn new(partitions: usize) -> WrittenLists {
        WrittenLists { lists: Map::default(), bytes: 0, limit: FOLLOWER_BYTES / partitions }
    }

    /// Begins to keep what is learned of a list that is written at about this watermark.
    pub fn track(&mut self, shard: ShardId, key: Key, watermark: Version) {
        if let Some(list) = self.lists.get_mut(&key) {
            list.needed_until = list.needed_until.max(watermark + 1);
        } else if !key.is_object() && self.bytes + LIST_BYTES <= self.limit {
            self.bytes += LIST_BYTES;
            let list = WrittenList {
                shard,
                version: 0,
                through: 0,
                changes: Vec::new(),
                needed_until: watermark + 1,
            };
            self.lists.insert(key, list);
        }
    }

    /// Takes an item's state, which is true at `watermark`.
    #[inline]
    pub fn note_state(&mut self, key: Key, state: &[u8], watermark: Version) {
        if let Some(list) = self.lists.get_mut(&key).filter(|list| list.through < watermark) {
            (list.version, list.through) = (List::decode(state).version, watermark);
        }
    }

    /// Takes the changes of one advance of a stream. One write may make several changes to a list, which share a version,
    /// so a list keeps all of an advance's changes or none.
    #[inline]
    pub fn note_changes(&mut self, changes: &[Change]) {
        if self.lists.is_empty() {
            return;
        }
        let mut tracked =
            Vec::from_iter(changes.iter().filter(|change| self.lists.contains_key(&change.key)));
        tracked.sort_by_key(|change| change.key);
        for run in tracked.chunk_by(|one, next| one.key == next.key) {
            let list = self.lists.get_mut(&run[0].key).expect("the list is tracked");
            // A stream repeats changes after a fallback.
            let kept = list.changes.last().map_or(0, |last| last.version);
            let new = run.iter().filter(|change| change.version > kept);
            let Some(copies) = new.map(|change| copy_of(change)).collect::<Option<Vec<_>>>() else {
                continue;
            };
            let bytes: usize = copies.iter().map(footprint).sum();
            if self.bytes + bytes <= self.limit {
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
        let known = self.lists.get(&key).filter(|list| watermark <= list.through);
        known.map_or(watermark, |list| list.version.min(watermark))
    }

    /// The kept changes after `version`, in order. Some may be missing in between.
    pub fn changes_after(&self, key: Key, version: Version) -> &[Change] {
        let changes = self.lists.get(&key).map_or(&[][..], |list| &list.changes);
        &changes[changes.partition_point(|change| change.version <= version)..]
    }

    /// Forgets the lists that every local replica has caught up with.
    pub fn prune(&mut self, stable: impl Fn(ShardId) -> Version) {
        self.retain(|list| list.needed_until > stable(list.shard));
    }

    /// A new history may not have the kept changes.
    pub fn forget_shard(&mut self, shard: ShardId) {
        self.retain(|list| list.shard != shard);
    }

    fn retain(&mut self, is_kept: impl Fn(&WrittenList) -> bool) {
        for (_, list) in self.lists.extract_if(|_, list| !is_kept(list)) {
            self.bytes -= LIST_BYTES + list.changes.iter().map(footprint).sum::<usize>();
        }
        self.lists.shrink_to(2 * self.lists.len());
    }
}

/// A vector may have twice the capacity that it needs.
fn footprint(change: &Change) -> usize {
    size_of::<Change>() + change.size()
}

/// A copy that does not pin the buffer in which the change arrived, or `None` if the change is not that of one link.
fn copy_of(change: &Change) -> Option<Change> {
    let Effect::List { follows, removed, ref added } = change.effect else { return None };
    let added = added.as_ref().map(|(position, data)| (*position, Bytes::copy_from_slice(data)));
    (follows <= change.version)
        .then_some(Change { effect: Effect::List { follows, removed, added }, ..*change })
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
        let mut lists = WrittenLists::new(1);
        lists.track(0, KEY, 5);
        let write = [add(5, 6, 1), add(6, 6, 1)];
        (0..2).for_each(|_| lists.note_changes(&write));
        lists.note_changes(&[add(6, 7, 1), add(7, 7, FOLLOWER_BYTES)]);
        lists.prune(|_| 5);
        assert_eq!(lists.changes_after(KEY, 5), write);

        lists.prune(|_| 6);
        assert_eq!((lists.lists.len(), lists.bytes), (0, 0));
    }
}
