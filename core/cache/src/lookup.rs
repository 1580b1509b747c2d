//! A lookup in steps, so that the waits of many lookups overlap.
//!
//! A hit waits for memory three times: for its bucket, for the start of its entry, and for the rest. A caller with many
//! keys takes each step for all of them before the next. A prefetch holds up the instructions behind it until its
//! address has been translated, so the first two are steps of their own: in a loop that does nothing else, the
//! processor walks the page tables for many at once.

use liana_model::slot::Slot;
use liana_model::{Key, ShardId};
use prefetch_index::prefetch_index;

use crate::Cache;
use crate::arena::CPU_CACHE_LINE;
use crate::entry::Entry;
use crate::index::Bucket;

/// A lookup that has begun. Its methods are its steps, in order.
pub struct Lookup<'a> {
    cache: &'a Cache,
    hash: u64,
    /// The generation that a valid entry has.
    generation: u16,
    /// The first bucket to probe, and then the one that probably is the key's.
    bucket: &'a Bucket,
    /// Starts with that bucket's entry. It is empty until the probe has found one.
    bytes: &'a [u8],
}

impl<'a> Lookup<'a> {
    /// `slot` must be the slot of the key's id.
    #[inline]
    pub fn new(cache: &'a Cache, shard: ShardId, slot: Slot, key: Key) -> Lookup<'a> {
        let hash = cache.index.hash(key);
        let generation = cache.generations.of_slot(shard, slot);
        Lookup { cache, hash, generation, bucket: cache.index.first_bucket(hash), bytes: &[] }
    }

    /// Starts to load the bucket.
    #[inline]
    pub fn prefetch_bucket(&self) {
        self.bucket.prefetch();
    }

    /// Searches the index. Returns false if the key is certainly absent, and no further step may then be taken.
    #[inline]
    pub fn probe(&mut self) -> bool {
        let Some(bucket) = self.cache.index.guess(self.hash) else { return false };
        self.bucket = bucket;
        self.bytes = self.cache.arena.bytes_from(bucket.location());
        true
    }

    /// Starts to load the entry's first two lines.
    #[inline]
    pub fn prefetch_start(&self) {
        prefetch_index(self.bytes, 0);
        prefetch_index(self.bytes, CPU_CACHE_LINE);
    }

    /// Starts to load the rest of the state's first `bytes`.
    #[inline]
    pub fn prefetch_rest(&self, bytes: usize) {
        let length = Entry::decode(self.bytes).state.len().min(bytes);
        let mut ahead = CPU_CACHE_LINE;
        while ahead < length {
            (1..5).for_each(|line| prefetch_index(self.bytes, ahead + line * CPU_CACHE_LINE));
            ahead += 4 * CPU_CACHE_LINE;
        }
    }

    /// Gives what [`Cache::get`] would.
    #[inline(always)]
    pub fn finish(&self, shard: ShardId, key: Key) -> Option<&'a [u8]> {
        let entry = Entry::decode(self.bytes);
        if entry.key == key {
            crate::read(self.generation, (self.bucket, entry))
        } else {
            self.retry(shard, key)
        }
    }

    /// Another key has the same tag.
    #[cold]
    fn retry(&self, shard: ShardId, key: Key) -> Option<&'a [u8]> {
        self.cache.get(shard, key)
    }
}
