//! Remembers the versions that a connection has written or read, so that its reads stay monotonic after a
//! fallback. A read *goes back* if it returns an older version than its connection has seen.
//!
//! After a [fallback](super), a follower serves a shard from a lower watermark than before. That is
//! allowed for every item, except those that the reader has already written or read at a higher version
//! (read-your-writes and monotonic reads, promises 2 and 8). So each connection records the version of each
//! item. A read that would go back is answered from the entry that was cached before the fallback, or from what was
//! [kept](super::kept_items) of the item. If neither is new enough, it gets `UNAVAILABLE`.
//!
//! A follower never falls back below the version that all of its local replicas have reached, which is the
//! shard's *stable* version. So only versions above that are recorded. With one local replica and a stream
//! from it, every version is stable, and the table stays empty.
//!
//! A table that overflows replaces its oldest entries with a *floor* for their shard, and remembers their items in
//! Bloom filters. The floor stands for the items that the filters may contain. The connection may then be refused more
//! often than necessary, but it never goes back.

use std::collections::BTreeMap;

use liana_model::list::List;
use liana_model::object::Object;
use liana_model::{Key, Map, ShardId, Version};

use super::dropped_items::DroppedItems;

/// The limit for one connection. This many items fill a hash table of 65,536 buckets, which takes 2.1 MiB.
pub const CONNECTION_ITEMS: usize = 57_344;
/// The limit for the writes that the whole follower has acknowledged, which takes 17 MiB.
pub const FOLLOWER_ITEMS: usize = 8 * CONNECTION_ITEMS;
const MIN_CALLS_BETWEEN_PRUNINGS: usize = 64;

/// The version of one item that a client has been shown.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SeenVersion {
    pub version: Version,
    pub shard: ShardId,
    /// The object was absent. An absent object has no version and may have just been deleted, so `version` is
    /// the shard's watermark. Finding the object absent again never counts as going back.
    pub is_absent: bool,
    /// The object was absent at exactly `version`, so that answer can be repeated without any copy.
    pub is_exact_absence: bool,
    /// The client may have been told the version of an absence, which a later absence must not be below.
    pub may_be_dated: bool,
}

impl SeenVersion {
    /// What a client sees when it is answered from `state`, which is true at `watermark`.
    #[inline]
    pub fn in_state(shard: ShardId, key: Key, state: &[u8], watermark: Version) -> SeenVersion {
        let version = if key.is_object() {
            Object::decode(state).map(|object| object.version)
        } else {
            Some(List::decode(state).version)
        };
        fail::fail_point!("absence-not-recorded", version.is_none(), |_| SeenVersion {
            is_absent: true,
            ..SeenVersion::written(shard, 0)
        });
        version.map_or(SeenVersion::exactly_absent(shard, watermark), |version| {
            SeenVersion::written(shard, version)
        })
    }

    pub fn written(shard: ShardId, version: Version) -> SeenVersion {
        SeenVersion { version, shard, is_absent: false, is_exact_absence: false, may_be_dated: false }
    }

    /// An object that was absent at this watermark, or shortly before it.
    pub fn absent(shard: ShardId, watermark: Version) -> SeenVersion {
        SeenVersion { is_absent: true, ..SeenVersion::written(shard, watermark) }
    }

    /// An object that was absent at this very watermark.
    pub fn exactly_absent(shard: ShardId, watermark: Version) -> SeenVersion {
        SeenVersion { is_exact_absence: true, may_be_dated: true, ..SeenVersion::absent(shard, watermark) }
    }

    /// What a client has seen of an item once it has seen both.
    pub fn and(self, other: SeenVersion) -> SeenVersion {
        let version = self.version.max(other.version);
        SeenVersion {
            version,
            shard: self.shard,
            // Once the object has been seen to exist, its absence on an older replica may date from before its creation.
            is_absent: self.is_absent && other.is_absent,
            is_exact_absence: [self, other]
                .iter()
                .any(|seen| seen.is_exact_absence && seen.version == version),
            may_be_dated: self.may_be_dated || other.may_be_dated,
        }
    }
}

/// A bounded table of the newest version seen of each item.
pub struct SeenVersions {
    items: Map<Key, SeenVersion>,
    /// For each shard, the highest version among the entries that were dropped for lack of room.
    floors: BTreeMap<ShardId, Version>,
    /// The items that the floors stand for. If there are floors and this is `None`, they stand for every item.
    dropped: Option<DroppedItems>,
    /// For each shard, the highest version of any item. It binds the reads that name no items.
    newest: BTreeMap<ShardId, Version>,
    limit: usize,
    /// How many calls of [`SeenVersions::prune`] and [`SeenVersions::note`] remain before `items` is pruned.
    /// This amortizes the walk over the table.
    until_pruned: usize,
}

impl SeenVersions {
    pub fn new(limit: usize) -> SeenVersions {
        let (floors, newest) = Default::default();
        SeenVersions { items: Map::default(), floors, dropped: None, newest, limit, until_pruned: 0 }
    }

    /// The highest version at which any of the shard's items may have been seen.
    pub fn newest_of(&self, shard: ShardId) -> Version {
        self.newest.get(&shard).copied().unwrap_or(0)
    }

    /// The highest version at which the item may have been seen.
    #[inline]
    pub fn get(&self, shard: ShardId, key: Key) -> SeenVersion {
        let exact = self.items.get(&key).copied();
        match (exact, self.floor_of(shard, key)) {
            (Some(exact), Some(floor)) if exact.version < floor.version => exact.and(floor),
            (_, floor) => exact.or(floor).unwrap_or(SeenVersion::written(shard, 0)),
        }
    }

    /// What may have been seen of the item before its entry was dropped.
    #[inline]
    fn floor_of(&self, shard: ShardId, key: Key) -> Option<SeenVersion> {
        let &floor = self.floors.get(&shard)?;
        match &self.dropped {
            Some(dropped) if !dropped.may_contain(key, false) => (key.is_object()
                && dropped.may_contain(key, true))
            .then_some(SeenVersion { may_be_dated: true, ..SeenVersion::absent(shard, floor) }),
            _ => Some(SeenVersion::written(shard, floor)),
        }
    }

    pub fn note(&mut self, key: Key, seen: SeenVersion) {
        let newest = self.newest.entry(seen.shard).or_default();
        *newest = seen.version.max(*newest);
        if let Some(known) = self.items.get_mut(&key) {
            *known = known.and(seen);
            return;
        }
        if self.items.len() >= self.limit {
            self.overflow();
        }
        self.items.insert(key, seen);
        self.until_pruned = self.until_pruned.saturating_sub(1);
    }

    /// Periodically forgets the versions that have become stable. It is cheap enough to call for every
    /// command.
    #[inline]
    pub fn prune(&mut self, stable: impl Fn(ShardId) -> Version) {
        if self.items.is_empty() && self.floors.is_empty() {
            return;
        }
        self.until_pruned = self.until_pruned.saturating_sub(1);
        if self.until_pruned == 0 {
            self.retain(|seen| seen.version > stable(seen.shard));
            self.floors.retain(|&shard, floor| *floor > stable(shard));
            self.newest.retain(|&shard, newest| *newest > stable(shard));
            self.dropped.take_if(|_| self.floors.is_empty());
            self.until_pruned = self.items.len().max(MIN_CALLS_BETWEEN_PRUNINGS);
        }
    }

    /// The table's memory. Each bucket has one control byte, and the table is at most seven eighths full.
    #[inline]
    pub fn bytes(&self) -> usize {
        self.items.capacity() * (size_of::<(Key, SeenVersion)>() + 1) * 8 / 7
            + self.dropped.as_ref().map_or(0, DroppedItems::bytes)
    }

    /// Frees the table by turning all entries into floors for whole shards. Returns whether that freed any memory.
    pub fn collapse(&mut self) -> bool {
        let had_memory = self.bytes() > 0;
        self.dropped = None;
        self.turn_into_floors(Version::MAX);
        had_memory
    }

    /// Turns the oldest quarter of the entries into floors.
    #[cold]
    fn overflow(&mut self) {
        let mut versions: Vec<Version> = self.items.values().map(|seen| seen.version).collect();
        let (_, &mut newest_dropped, _) = versions.select_nth_unstable(self.limit / 4);
        if self.floors.is_empty() {
            self.dropped = Some(DroppedItems::default());
        }
        self.turn_into_floors(newest_dropped);
    }

    fn turn_into_floors(&mut self, newest_dropped: Version) {
        for (&key, seen) in self.items.iter().filter(|(_, seen)| seen.version <= newest_dropped) {
            if let Some(dropped) = &mut self.dropped {
                dropped.insert(key, seen.is_absent);
            }
            let floor = self.floors.entry(seen.shard).or_default();
            *floor = seen.version.max(*floor);
        }
        self.retain(|seen| seen.version > newest_dropped);
    }

    /// Builds a new table, because a table with tombstones would keep its memory, and could grow past the
    /// bound.
    fn retain(&mut self, is_kept: impl Fn(&SeenVersion) -> bool) {
        self.items = std::mem::take(&mut self.items).into_iter().filter(|(_, seen)| is_kept(seen)).collect();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_table_that_overflows_stays_within_its_bound_and_never_claims_less_than_was_seen() {
        let mut versions = SeenVersions::new(CONNECTION_ITEMS);
        for id in 1..=300_000 {
            versions.note(Key::object(id), SeenVersion::written(0, id));
            // A filter of 256 KiB may be added only once 65,536 dropped items have filled the last.
            let filters = (id as usize - versions.items.len()).div_ceil(65_536);
            assert!(versions.bytes() < (2200 << 10) + filters * (256 << 10));
        }
        assert!((1..=300_000).all(|id| versions.get(0, Key::object(id)).version >= id));
        assert!(
            (260_000..=300_000).all(|id| versions.get(0, Key::object(id)).version == id),
            "the newest are exact"
        );
        assert_eq!(versions.get(1, Key::object(0)).version, 0, "another shard has no floor");
    }

    #[test]
    fn an_object_that_was_seen_never_counts_as_only_absent_whatever_the_order() {
        let present = SeenVersion::written(0, 7);
        let absent = SeenVersion::absent(0, 8);
        for order in [[present, absent], [absent, present]] {
            let mut versions = SeenVersions::new(CONNECTION_ITEMS);
            for seen in order {
                versions.note(Key::object(1), seen);
            }
            assert_eq!(versions.get(0, Key::object(1)), SeenVersion::written(0, 8));
        }
    }

    #[test]
    fn a_floor_stands_only_for_the_items_that_were_dropped_until_the_table_collapses() {
        let mut versions = SeenVersions::new(CONNECTION_ITEMS);
        versions.note(Key::object(0), SeenVersion::written(0, 1));
        (1..=70_000).for_each(|id| versions.note(Key::object(id), SeenVersion::absent(0, id)));
        let [present, absent] = [0, 1].map(|id| versions.get(0, Key::object(id)));
        assert!(present.version > 1 && !present.is_absent && absent.version > 1 && absent.is_absent);
        assert!((100_000..101_000).all(|id| versions.get(0, Key::object(id)).version == 0));

        versions.collapse();
        (1..=70_000).for_each(|id| versions.note(Key::list(id, 1), SeenVersion::written(0, id)));
        assert_eq!(versions.get(0, Key::object(0)), SeenVersion::written(0, 70_000));
    }

    #[test]
    fn a_million_dropped_items_stand_for_hardly_any_other_and_more_take_no_further_memory() {
        let mut versions = SeenVersions::new(CONNECTION_ITEMS);
        let mut note = |ids: std::ops::Range<u64>| {
            ids.for_each(|id| versions.note(Key::object(id), SeenVersion::absent(0, id)));
            assert!(versions.bytes() < (2200 << 10) + (4 << 20));
            (0..10_000).filter(|&id| versions.get(0, Key::object(id)).version > 0).count()
        };
        assert_eq!(note(10_000..1_000_000), 0);
        assert!(note(1_000_000..2_000_000) <= 200);
        assert!((10_000..2_000_000).step_by(97).all(|id| versions.get(0, Key::object(id)).version >= id));
    }

    #[test]
    fn a_table_that_collapses_keeps_a_floor_and_no_memory() {
        let mut versions = SeenVersions::new(CONNECTION_ITEMS);
        versions.note(Key::object(1), SeenVersion::written(0, 70));
        assert_eq!([versions.collapse(), versions.collapse()], [true, false]);
        assert_eq!((versions.get(0, Key::object(1)).version, versions.bytes()), (70, 0));
    }

    #[test]
    fn a_table_gives_its_memory_back_once_the_region_has_caught_up() {
        let mut versions = SeenVersions::new(CONNECTION_ITEMS);
        for id in 1..=1000 {
            versions.note(Key::object(id), SeenVersion::written(0, id));
        }
        versions.prune(|_| 400);
        assert_eq!([400, 401].map(|id| versions.get(0, Key::object(id)).version), [0, 401]);
        for _ in 0..1000 {
            versions.prune(|_| 1000);
        }
        assert_eq!(versions.bytes(), 0);
    }
}
