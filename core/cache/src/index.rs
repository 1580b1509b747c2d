//! A hash table from keys to the locations of their entries, with linear probing and eight bytes for each bucket.
//!
//! It is written by hand because a hit spends most of its time waiting for memory. Here a lookup touches one cache line
//! of the index and then the entry, and both can be prefetched for many keys at once.

use std::hash::BuildHasher;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use foldhash::quality::FixedState;
use liana_model::Key;
use prefetch_index::prefetch_index;

use crate::arena::{Arena, CPU_CACHE_LINE, Location};
use crate::entry::Entry;

/// The index is split into one table for each this many bytes of cache. The tables grow one at a time, so no insert
/// pauses to move the whole index. Each stays small enough for a bucket's tag to determine its position.
const CACHE_BYTES_PER_TABLE: usize = 4 << 20;

const INITIAL_BUCKETS: usize = 8;

const READ_BITS: u32 = 2;
const HASH_BITS: u32 = 64 - READ_BITS - Location::BITS;
const MAX_READS: u64 = (1 << READ_BITS) - 1;

/// From the highest bits down: the *tag*, which is part of the key's hash; the entry's location; and its count of
/// reads. A tag of zero marks an empty bucket.
#[derive(Default)]
pub struct Bucket(AtomicU64);

impl Bucket {
    #[inline]
    pub fn location(&self) -> Location {
        Location::from_bits(self.0.load(Relaxed) >> READ_BITS)
    }

    /// Prefetches this bucket and the next few, since a probe often runs into the next line.
    #[inline]
    pub fn prefetch(&self) {
        prefetch_index(std::slice::from_ref(self), 0);
        prefetch_index(std::slice::from_ref(self), CPU_CACHE_LINE / size_of::<Bucket>());
    }

    pub fn move_to(&self, at: Location) {
        self.0.store(self.tag() << (64 - HASH_BITS) | at.bits() << READ_BITS | self.reads(), Relaxed);
    }

    #[inline]
    pub fn reads(&self) -> u64 {
        self.0.load(Relaxed) & MAX_READS
    }

    /// Two concurrent readers may count as one. Nothing else can race, because locations change only under `&mut
    /// Cache`.
    #[inline]
    pub fn set_reads(&self, reads: u64) {
        let bits = self.0.load(Relaxed);
        let changed = bits & !MAX_READS | reads.min(MAX_READS);
        if changed != bits {
            self.0.store(changed, Relaxed);
        }
    }

    #[inline]
    fn tag(&self) -> u64 {
        self.0.load(Relaxed) >> (64 - HASH_BITS)
    }
}

/// A table is never full, so every probe ends.
struct Table {
    buckets: Box<[Bucket]>,
    len: usize,
}

impl Table {
    fn with_buckets(count: usize) -> Table {
        Table { buckets: std::iter::repeat_with(Bucket::default).take(count).collect(), len: 0 }
    }

    #[inline]
    fn ideal_position(&self, tag: u64) -> usize {
        ((tag * self.buckets.len() as u64) >> HASH_BITS) as usize
    }

    #[inline]
    fn next_position(&self, position: usize) -> usize {
        if position + 1 == self.buckets.len() { 0 } else { position + 1 }
    }

    /// Calls `visit` for each bucket that has the tag, until it returns something.
    #[inline]
    fn probe<'a, T>(&'a self, tag: u64, mut visit: impl FnMut(usize, &'a Bucket) -> Option<T>) -> Option<T> {
        let mut position = self.ideal_position(tag);
        loop {
            let bucket = &self.buckets[position];
            match bucket.tag() {
                0 => return None,
                found if found == tag => {
                    if let Some(result) = visit(position, bucket) {
                        return Some(result);
                    }
                }
                _ => {}
            }
            position = self.next_position(position);
        }
    }

    fn insert(&mut self, bucket: Bucket) {
        debug_assert!(self.len + 1 < self.buckets.len(), "a table keeps an empty bucket, so that probes end");
        let mut position = self.ideal_position(bucket.tag());
        while self.buckets[position].tag() != 0 {
            position = self.next_position(position);
        }
        self.buckets[position] = bucket;
        self.len += 1;
    }

    /// Moves later buckets back over the gap, so that churn leaves no tombstones to lengthen probes.
    fn remove(&mut self, mut gap: usize) {
        let mut position = self.next_position(gap);
        let count = self.buckets.len();
        self.buckets[gap] = Bucket::default();
        self.len -= 1;
        let distance = |from: usize, to: usize| if from <= to { to - from } else { to + count - from };
        while self.buckets[position].tag() != 0 {
            if distance(self.ideal_position(self.buckets[position].tag()), position)
                >= distance(gap, position)
            {
                self.buckets.swap(gap, position);
                gap = position;
            }
            position = self.next_position(position);
        }
    }

    fn grow(&mut self) {
        let old = std::mem::replace(self, Table::with_buckets(self.buckets.len() * 5 / 4));
        old.buckets.into_iter().filter(|bucket| bucket.tag() != 0).for_each(|bucket| self.insert(bucket));
    }
}

pub struct Index {
    hasher: FixedState,
    tables: Vec<Table>,
    len: usize,
    buckets: usize,
}

impl Index {
    pub fn new(cache_bytes: usize, seed: u64) -> Index {
        let count = (cache_bytes / CACHE_BYTES_PER_TABLE).next_power_of_two();
        let tables = (0..count).map(|_| Table::with_buckets(INITIAL_BUCKETS)).collect();
        Index { hasher: FixedState::with_seed(seed), tables, len: 0, buckets: INITIAL_BUCKETS * count }
    }

    pub fn len(&self) -> usize {
        self.len
    }

    pub fn bytes(&self) -> usize {
        self.buckets * size_of::<Bucket>()
    }

    #[inline]
    pub fn hash(&self, key: Key) -> u64 {
        self.hasher.hash_one(key)
    }

    #[inline]
    pub fn find<'a>(&self, key: Key, arena: &'a Arena) -> Option<(&Bucket, Entry<'a>)> {
        let (table, tag) = self.locate(key);
        self.tables[table].probe(tag, |_, bucket| {
            let entry = arena.entry(bucket.location());
            if entry.key == key { Some((bucket, entry)) } else { None }
        })
    }

    /// Returns the key's bucket, if its live entry is the one at that location.
    pub fn bucket_pointing_to(&self, key: Key, at: Location) -> Option<&Bucket> {
        let (table, tag) = self.locate(key);
        self.tables[table].probe(tag, |_, bucket| (bucket.location() == at).then_some(bucket))
    }

    /// The bucket at which a probe for the hash starts.
    #[inline]
    pub fn first_bucket(&self, hash: u64) -> &Bucket {
        let (table, tag) = self.split(hash);
        &self.tables[table].buckets[self.tables[table].ideal_position(tag)]
    }

    /// Returns the first bucket with the hash's tag, without touching the entry to check the key.
    #[inline]
    pub fn guess(&self, hash: u64) -> Option<&Bucket> {
        let (table, tag) = self.split(hash);
        self.tables[table].probe(tag, |_, bucket| Some(bucket))
    }

    /// The key must not be in the index already.
    pub fn insert(&mut self, key: Key, at: Location) {
        let (table, tag) = self.locate(key);
        let table = &mut self.tables[table];
        // A table grows when it is four fifths full, and only by a quarter, since its memory could hold entries.
        if table.len * 5 >= table.buckets.len() * 4 {
            self.buckets -= table.buckets.len();
            table.grow();
            self.buckets += table.buckets.len();
        }
        table.insert(Bucket(AtomicU64::new(tag << (64 - HASH_BITS) | at.bits() << READ_BITS)));
        self.len += 1;
    }

    pub fn remove(&mut self, key: Key, at: Location) {
        let (table, tag) = self.locate(key);
        if let Some(position) =
            self.tables[table].probe(tag, |position, bucket| (bucket.location() == at).then_some(position))
        {
            self.tables[table].remove(position);
            self.len -= 1;
        }
    }

    /// Returns the number of the key's table, and the key's tag.
    #[inline]
    fn locate(&self, key: Key) -> (usize, u64) {
        self.split(self.hash(key))
    }

    #[inline]
    fn split(&self, hash: u64) -> (usize, u64) {
        (hash as usize & (self.tables.len() - 1), (hash >> (64 - HASH_BITS)).max(1))
    }
}
