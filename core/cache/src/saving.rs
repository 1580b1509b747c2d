//! Takes the entries out of one cache, and puts them into a new one, where they are hidden until the caller has proved them.

use liana_model::{Key, ShardId};

use crate::arena::Retention;
use crate::entry::Entry;
use crate::generations::FIRST;
use crate::{Cache, LARGEST_ENTRY_DIVISOR};

/// An entry on its way from one cache to another.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SavedEntry<'a> {
    /// The item.
    pub key: Key,
    /// How many reads the entry had counted.
    pub reads: u8,
    /// The item's state.
    pub state: &'a [u8],
}

impl Cache {
    /// Visits the valid entries of the items for which `shard_of` names a shard, until a visit fails. The entries that have
    /// been read come first, since the caller may have no time or room for the others.
    pub fn try_for_each<E>(
        &self,
        shard_of: impl Fn(Key) -> Option<ShardId>,
        mut visit: impl FnMut(SavedEntry) -> Result<(), E>,
    ) -> Result<(), E> {
        let (segments, mut entries) = (self.arena.segments_by_age(), Vec::new());
        for was_read in [true, false] {
            for mut cursor in segments.iter().copied() {
                entries.extend(std::iter::from_fn(|| self.arena.step(&mut cursor)));
                entries.iter().for_each(|&(_, key)| self.prefetch_bucket(key));
                for (at, key) in entries.drain(..) {
                    let Some(bucket) = self.index.bucket_pointing_to(key, at) else { continue };
                    let (reads, Entry { generation, state, .. }) =
                        (bucket.reads() as u8, self.arena.entry(at));
                    let is_valid = |shard| generation == self.generations.of(shard, key);
                    if (reads > 0) == was_read && shard_of(key).is_some_and(is_valid) {
                        visit(SavedEntry { key, reads, state })?;
                    }
                }
            }
        }
        Ok(())
    }

    /// Hides the entries that will be restored to a shard, until the shard is revealed or invalidated. Nothing may be inserted
    /// into it meanwhile. Returns false if the shard has been hidden or invalidated before.
    pub fn hide_shard(&mut self, shard: ShardId) -> bool {
        self.generations.hide(shard)
    }

    /// Makes the entries of a hidden shard valid.
    pub fn reveal_shard(&mut self, shard: ShardId) {
        self.generations.reveal(shard);
    }

    /// Adds an entry of a hidden shard. Returns false once the cache is full, since the best entries have come first.
    pub fn restore(&mut self, SavedEntry { key, reads, state }: SavedEntry) -> bool {
        if state.len() <= self.initial_limit / LARGEST_ENTRY_DIVISOR
            && self.index.find(key, &self.arena).is_none()
        {
            let at = self.arena.append(Entry { key, generation: FIRST, state }, Retention::Full);
            self.index.insert(key, at);
            self.index.bucket_pointing_to(key, at).inspect(|bucket| bucket.set_reads(reads.into()));
        }
        let has_room = self.bytes() <= self.limit && !self.arena.is_full();
        if !has_room {
            self.evict_to_limit();
        }
        has_room
    }
}

#[cfg(test)]
mod tests {
    use liana_model::slot::slot_of;
    use liana_model::subscriptions::Subscription;

    use super::*;

    fn entries(cache: &Cache) -> Vec<(u64, u8)> {
        let mut found = Vec::new();
        let visit = |entry: SavedEntry| -> Result<(), ()> {
            found.push((entry.key.id, entry.reads));
            Ok(())
        };
        cache.try_for_each(|key| Some(key.id as ShardId % 2), visit).unwrap();
        found
    }

    #[test]
    fn only_valid_entries_are_saved_and_those_that_were_read_come_first() {
        let mut cache = Cache::new(1 << 20, 2, 1);
        (1..=8).for_each(|id| cache.insert(id as ShardId % 2, Key::object(id), b"old"));
        cache.insert(0, Key::object(2), b"longer");
        cache.get(0, Key::object(6));
        cache.invalidate_shard(1);
        cache.invalidate_subscription(Subscription::Item(Key::object(8)));
        assert_eq!(entries(&cache), [(6, 1), (4, 0), (2, 0)]);
    }

    #[test]
    fn a_restored_entry_shows_only_once_its_shard_is_revealed_and_never_after_an_invalidation() {
        let mut cache = Cache::new(1 << 20, 2, 1);
        assert_eq!([0, 1, 1].map(|shard| cache.hide_shard(shard)), [true, true, false]);
        (1..=4).for_each(|id| _ = cache.restore(SavedEntry { key: Key::object(id), reads: 2, state: b"x" }));
        cache.invalidate_subscription(Subscription::WholeSlot(slot_of(4)));
        assert_eq!(entries(&cache), []);
        cache.invalidate_shard(1);
        assert!(!cache.hide_shard(1));
        [0, 1].into_iter().for_each(|shard| cache.reveal_shard(shard));
        assert_eq!(entries(&cache), [(2, 2)]);
    }

    #[test]
    fn a_smaller_cache_takes_entries_until_it_is_full() {
        let mut cache = Cache::new(1 << 20, 2, 1);
        let fits =
            |&id: &u64| cache.restore(SavedEntry { key: Key::object(id), reads: 0, state: &[0; 1000] });
        assert!((900..1100).contains(&(1..).take_while(fits).count()));
        assert!(cache.bytes() <= 1 << 20);
    }
}
