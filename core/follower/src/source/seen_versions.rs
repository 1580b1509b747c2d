//! The versions that a connection has written or been shown, which keep it from going back.
//!
//! A follower that [falls back](crate::source) serves a shard from a lower watermark than before. That is right for every
//! item, except one that the reader has already written or seen at a version above the new watermark (promises 2 and 8).
//! So each connection records the version of each item, and a read whose answer would be older gets `UNAVAILABLE`.
//!
//! A follower never falls back below the version that all of its region's replicas have reached, which is the shard's
//! *stable* version. Nothing up to that needs a record. With one replica in the region and a stream from it, every version
//! is stable, and the record stays empty.
//!
//! A record that overflows replaces its oldest entries with a *floor* for their shard, which counts for all of the shard's
//! items. It then refuses more than it must, and never less.

use std::collections::BTreeMap;

use liana_model::list::List;
use liana_model::object::Object;
use liana_model::{Key, Map, ShardId, Version};

/// For one connection. These fill a table of 65,536 slots, which takes 2.1 MiB.
pub const CONNECTION_ITEMS: usize = 57_344;
/// For the writes that the whole follower has acknowledged: 17 MiB.
pub const FOLLOWER_ITEMS: usize = 8 * CONNECTION_ITEMS;
const MIN_CALLS_BETWEEN_PRUNINGS: usize = 64;

/// One version of one item, as a client was told of it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SeenVersion {
    pub version: Version,
    pub shard: ShardId,
    /// An absent object has no version and may have been deleted a moment ago, so `version` is the shard's watermark.
    /// Finding it absent again is not going back.
    pub is_absent: bool,
}

impl SeenVersion {
    #[inline]
    pub fn in_state(shard: ShardId, key: Key, state: &[u8], watermark: Version) -> SeenVersion {
        let version = match key.is_object() {
            true => Object::decode(state).map(|object| object.version),
            false => Some(List::decode(state).version),
        };
        fail::fail_point!("absence-not-recorded", version.is_none(), |_| SeenVersion {
            version: 0,
            shard,
            is_absent: true
        });
        SeenVersion { version: version.unwrap_or(watermark), shard, is_absent: version.is_none() }
    }

    pub fn written(shard: ShardId, version: Version) -> SeenVersion {
        SeenVersion { version, shard, is_absent: false }
    }
}

pub struct SeenVersions {
    items: Map<Key, SeenVersion>,
    floors: BTreeMap<ShardId, Version>,
    limit: usize,
    /// Counts the calls of [`SeenVersions::prune`] and [`SeenVersions::note`] that must pay for the next walk over `items`.
    until_pruned: usize,
}

impl SeenVersions {
    pub fn new(limit: usize) -> SeenVersions {
        SeenVersions { items: Map::default(), floors: BTreeMap::new(), limit, until_pruned: 0 }
    }

    /// The newest that the item may have been seen.
    #[inline]
    pub fn get(&self, shard: ShardId, key: Key) -> SeenVersion {
        let floor = self.floors.get(&shard).copied().unwrap_or(0);
        let exact = self.items.get(&key).copied().filter(|seen| seen.version >= floor);
        exact.unwrap_or(SeenVersion::written(shard, floor))
    }

    pub fn note(&mut self, key: Key, seen: SeenVersion) {
        if let Some(known) = self.items.get_mut(&key) {
            known.version = known.version.max(seen.version);
            // Once the object has been seen, its absence on an older replica may date from before its creation.
            known.is_absent &= seen.is_absent;
            return;
        }
        if self.items.len() >= self.limit {
            self.overflow();
        }
        self.items.insert(key, seen);
        self.until_pruned = self.until_pruned.saturating_sub(1);
    }

    /// Now and then, forgets what has become stable. It is cheap enough to call for every command.
    #[inline]
    pub fn prune(&mut self, stable: impl Fn(ShardId) -> Version) {
        if self.items.is_empty() {
            return;
        }
        self.until_pruned = self.until_pruned.saturating_sub(1);
        if self.until_pruned == 0 {
            self.retain(|seen| seen.version > stable(seen.shard));
            self.floors.retain(|&shard, floor| *floor > stable(shard));
            self.until_pruned = self.items.len().max(MIN_CALLS_BETWEEN_PRUNINGS);
        }
    }

    #[inline]
    pub fn bytes(&self) -> usize {
        self.items.capacity() * (size_of::<(Key, SeenVersion)>() + 1) * 8 / 7
    }

    /// Gives up its memory, and with it its precision. Returns whether it had any.
    pub fn collapse(&mut self) -> bool {
        let had_memory = self.bytes() > 0;
        self.turn_into_floors(Version::MAX);
        had_memory
    }

    /// Turns the oldest quarter of the entries into floors.
    #[cold]
    fn overflow(&mut self) {
        let mut versions: Vec<Version> = self.items.values().map(|seen| seen.version).collect();
        let (_, &mut newest_dropped, _) = versions.select_nth_unstable(self.limit / 4);
        self.turn_into_floors(newest_dropped);
    }

    fn turn_into_floors(&mut self, newest_dropped: Version) {
        for seen in self.items.values().filter(|seen| seen.version <= newest_dropped) {
            let floor = self.floors.entry(seen.shard).or_default();
            *floor = seen.version.max(*floor);
        }
        self.retain(|seen| seen.version > newest_dropped);
    }

    /// Builds a new table, because one with deleted slots in it would keep its memory, and could grow past the bound.
    fn retain(&mut self, is_kept: impl Fn(&SeenVersion) -> bool) {
        self.items = std::mem::take(&mut self.items).into_iter().filter(|(_, seen)| is_kept(seen)).collect();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_record_that_overflows_stays_within_its_bound_and_never_claims_less_than_was_seen() {
        let mut record = SeenVersions::new(CONNECTION_ITEMS);
        for id in 1..=300_000 {
            record.note(Key::object(id), SeenVersion::written(0, id));
            assert!(record.bytes() < 2200 << 10);
        }
        assert!((1..=300_000).all(|id| record.get(0, Key::object(id)).version >= id));
        assert!(
            (260_000..=300_000).all(|id| record.get(0, Key::object(id)).version == id),
            "the newest are exact"
        );
        assert_eq!(record.get(1, Key::object(0)).version, 0, "another shard has no floor");
    }

    #[test]
    fn an_object_that_was_seen_never_counts_as_only_absent_whatever_the_order() {
        let (present, absent) =
            (SeenVersion::written(0, 7), SeenVersion { version: 8, shard: 0, is_absent: true });
        for order in [[present, absent], [absent, present]] {
            let mut record = SeenVersions::new(CONNECTION_ITEMS);
            order.into_iter().for_each(|seen| record.note(Key::object(1), seen));
            assert_eq!(record.get(0, Key::object(1)), SeenVersion::written(0, 8));
        }
    }

    #[test]
    fn a_record_that_collapses_keeps_a_floor_and_no_memory() {
        let mut record = SeenVersions::new(CONNECTION_ITEMS);
        record.note(Key::object(1), SeenVersion::written(0, 70));
        assert_eq!([record.collapse(), record.collapse()], [true, false]);
        assert_eq!((record.get(0, Key::object(1)).version, record.bytes()), (70, 0));
    }

    #[test]
    fn a_record_gives_its_memory_back_once_the_region_has_caught_up() {
        let mut record = SeenVersions::new(CONNECTION_ITEMS);
        (1..=1000).for_each(|id| record.note(Key::object(id), SeenVersion::written(0, id)));
        record.prune(|_| 400);
        assert_eq!([400, 401].map(|id| record.get(0, Key::object(id)).version), [0, 401]);
        (0..1000).for_each(|_| record.prune(|_| 1000));
        assert_eq!(record.bytes(), 0);
    }
}
