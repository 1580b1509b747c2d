//! The cache of items' states that both leaders and followers use. It never exceeds its limit of memory.
//!
//! ```text
//!  key --hash--> index: buckets of 8 bytes        arena: a FIFO queue of segments for each size class
//!                [ tag | location | reads ]       under 32 B   [oldest]...[      ][newest]
//!                           |                     under 64 B   [oldest]...[      ][newest]
//!                           +-------------------------------------------------^
//! ```
//!
//! **Storage** is log-structured, as in Segcache. Entries are appended to segments, and memory is reclaimed one whole
//! segment at a time. So nothing fragments. A large cache cuts its segments from huge pages, and the unused part of one
//! such page is all that the limit does not count.
//!
//! **Eviction** is FIFO with reinsertion. Each entry counts up to three reads. When its segment is evicted, an entry
//! that has any reads counted loses one and is appended again, and the other entries are dropped. So a scan over cold
//! items cannot flush the popular ones.
//!
//! A miss costs about the same whatever it fetches, but an empty list takes a fortieth of the memory of an average
//! object. So each size class has its own queue, and an entry of half the size is kept twice as long. Most fills
//! are never read again, so a new entry is first on [probation](Retention::Probation), which leaves the memory to those that are.
//!
//! **Consistency** is the caller's job. The caller [applies](Cache::apply) each committed change in order. If it may
//! have missed some, it [invalidates](Cache::invalidate_shard) the whole shard, which takes constant time because every
//! entry carries a generation number.
//!
//! **A hit** takes `&self`, and writes nothing once the entry has its three reads. So threads that read one hot entry
//! do not contend.

mod arena;
mod entry;
mod frames;
mod generations;
mod index;
mod lookup;
mod saving;

use liana_model::change::Change;
use liana_model::list::Capacity;
use liana_model::slot::Slot;
use liana_model::subscriptions::Subscription;
use liana_model::{Key, ShardId};

use crate::arena::Arena;
pub use crate::arena::Retention;
use crate::entry::Entry;
use crate::generations::Generations;
use crate::index::{Bucket, Index};
pub use crate::lookup::Lookup;
pub use crate::saving::SavedEntry;

/// An entry is not cached if it is larger than the cache divided by this.
const LARGEST_ENTRY_DIVISOR: usize = 8;
/// After evicting this many bytes, one insert stops reinserting entries, which bounds its pause.
const MAX_REINSERTION_BYTES: usize = 4 << 20;

/// A map from an item's key to its state, which drops entries to stay within a limit of bytes.
pub struct Cache {
    limit: usize,
    /// The limit that the cache was created with, which sets the sizes of its parts and of its largest entry.
    initial_limit: usize,
    index: Index,
    arena: Arena,
    generations: Generations,
    /// The bytes appended to the arenas that were dropped when the cache was cleared.
    appended: usize,
}

impl Cache {
    /// Creates an empty cache of `limit` bytes. `seed` should be random, so that clients cannot choose colliding ids.
    pub fn new(limit: usize, shards: usize, seed: u64) -> Cache {
        Cache {
            limit,
            initial_limit: limit,
            index: Index::new(limit, seed),
            arena: Arena::new(limit),
            generations: Generations::new(shards),
            appended: 0,
        }
    }

    /// Returns the item's state if it has a valid entry, and counts a read of that entry.
    #[inline]
    pub fn get(&self, shard: ShardId, key: Key) -> Option<&[u8]> {
        let found = self.index.find(key, &self.arena)?;
        read(self.generations.of(shard, key), found)
    }

    /// Starts to load the key's bucket into the CPU's cache.
    #[inline]
    pub fn prefetch_bucket(&self, key: Key) {
        self.index.first_bucket(self.index.hash(key)).prefetch();
    }

    /// Caches the state, in place of any earlier state. A new key is on probation.
    pub fn insert(&mut self, shard: ShardId, key: Key, state: &[u8]) {
        self.insert_for(Retention::Probation, shard, key, state);
    }

    /// Caches the state, in place of any earlier state. `retention` matters only if the key is new.
    pub fn insert_for(&mut self, retention: Retention, shard: ShardId, key: Key, state: &[u8]) {
        if state.len() > self.initial_limit / LARGEST_ENTRY_DIVISOR {
            self.remove(key);
            return;
        }
        let entry = Entry { key, generation: self.generations.of(shard, key), state };
        match self.index.find(key, &self.arena) {
            Some((bucket, _)) => {
                let at = self.arena.replace(bucket.location(), entry);
                bucket.move_to(at);
            }
            None => self.index.insert(key, self.arena.append(entry, retention)),
        }
        self.evict_to_limit();
    }

    /// Applies a change to the item's entry, if there is one. If the change was made to another version than the entry
    /// holds, the entry is dropped.
    pub fn apply(&mut self, shard: ShardId, change: &Change) {
        let Some((_, entry)) = self.index.find(change.key, &self.arena) else { return };
        let is_valid = entry.generation == self.generations.of(shard, change.key);
        let patched = if is_valid { change.patch(entry.state, Capacity::CACHE) } else { None };
        match patched {
            Some(state) => self.insert(shard, change.key, &state),
            None => self.remove(change.key),
        }
    }

    /// Invalidates all of a shard's entries in constant time. Eviction frees their memory later.
    pub fn invalidate_shard(&mut self, shard: ShardId) {
        if !self.generations.advance_shard(shard) {
            self.clear();
        }
    }

    /// Invalidates one item's entry, or the entries of a whole slot.
    pub fn invalidate_subscription(&mut self, subscription: Subscription) {
        match subscription {
            Subscription::Item(key) => self.remove(key),
            Subscription::WholeSlot(slot) => self.invalidate_slot(slot),
        }
    }

    fn invalidate_slot(&mut self, slot: Slot) {
        fail::fail_point!("dropped-slot-stays-cached", slot > 0, |_| ());
        if !self.generations.advance_slot(slot) {
            self.clear();
        }
    }

    /// Whether the item has a valid entry with any reads counted. It resets the count.
    pub fn take_was_read(&self, shard: ShardId, key: Key) -> bool {
        let Some((bucket, entry)) = self.index.find(key, &self.arena) else { return false };
        let was_read = bucket.reads() > 0;
        bucket.set_reads(0);
        was_read && entry.generation == self.generations.of(shard, key)
    }

    /// Like [`Cache::get`], but does not count a read.
    pub fn peek(&self, shard: ShardId, key: Key) -> Option<&[u8]> {
        let (_, entry) = self.index.find(key, &self.arena)?;
        if entry.generation == self.generations.of(shard, key) { Some(entry.state) } else { None }
    }

    /// Like [`Cache::get`], but also returns an invalidated entry, which was the item's state at some earlier time.
    pub fn get_even_if_invalidated(&self, key: Key) -> Option<&[u8]> {
        let (bucket, entry) = self.index.find(key, &self.arena)?;
        bucket.set_reads(bucket.reads() + 1);
        Some(entry.state)
    }

    /// Samples a key with the number `random`. The key's entry may have been replaced or invalidated.
    pub fn any_key(&self, random: u64) -> Option<Key> {
        self.arena.any_entry(random).map(|entry| entry.key)
    }

    /// How many entries there are, including the invalidated ones that have not been evicted yet.
    pub fn entries(&self) -> usize {
        self.index.len()
    }

    /// The most bytes that the cache may use.
    pub fn limit(&self) -> usize {
        self.limit
    }

    /// Changes the limit, and evicts down to it. The index does not shrink, so the limit is never lowered below its
    /// size.
    pub fn set_limit(&mut self, limit: usize) {
        self.limit = limit.max(self.index.bytes().min(self.limit));
        self.evict_to_limit();
    }

    /// How many bytes have ever been appended, including reinsertions, as a measure of pressure. The count wraps round.
    pub fn appended(&self) -> usize {
        self.appended.wrapping_add(self.arena.clock() as usize)
    }

    /// All the memory in use, including the index.
    pub fn bytes(&self) -> usize {
        self.arena.bytes() + self.index.bytes()
    }

    /// Drops every entry. This is needed only when a generation number has run out.
    fn clear(&mut self) {
        let empty = Cache::new(self.initial_limit, self.generations.shards(), self.index.hash(Key::CATALOG));
        *self = Cache { limit: self.limit, appended: self.appended(), ..empty };
    }

    fn remove(&mut self, key: Key) {
        if let Some((bucket, _)) = self.index.find(key, &self.arena) {
            self.index.remove(key, bucket.location());
        }
    }

    fn evict_to_limit(&mut self) {
        let mut evicted = 0;
        while self.bytes() > self.limit || self.arena.is_full() {
            let Some(size) = self.evict_segment(evicted < MAX_REINSERTION_BYTES) else { break };
            evicted += size;
        }
        self.arena.shrink();
    }

    /// Frees a segment, and returns its size. If `may_reinsert`, the entries that were read are appended again.
    fn evict_segment(&mut self, may_reinsert: bool) -> Option<usize> {
        let segment = self.arena.take_victim()?;
        let (mut cursor, mut buffer) = (segment, Vec::new());
        let entries = Vec::from_iter(std::iter::from_fn(|| self.arena.step(&mut cursor)));
        entries.iter().for_each(|&(_, key)| self.prefetch_bucket(key));
        for (at, key) in entries {
            match self.index.bucket_pointing_to(key, at) {
                Some(bucket) if may_reinsert && bucket.reads() > 0 => {
                    bucket.set_reads(bucket.reads() - 1);
                    bucket.move_to(self.arena.append_again(at, &mut buffer));
                }
                Some(_) => self.index.remove(key, at),
                // The entry has been replaced or removed, so its bytes were already dead.
                None => {}
            }
        }
        Some(self.arena.release(segment))
    }
}

/// Counts a read of the entry and returns its state, if the entry is of the present generation.
#[inline]
fn read<'a>(generation: u16, (bucket, entry): (&Bucket, Entry<'a>)) -> Option<&'a [u8]> {
    if entry.generation != generation {
        return None;
    }
    bucket.set_reads(bucket.reads() + 1);
    Some(entry.state)
}

#[cfg(test)]
mod tests;
