//! Finds an entry by its key. The key itself is kept only in the entry.

use std::hash::BuildHasher;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use foldhash::fast::FixedState;
use hashbrown::HashTable;
use liana_graph::Key;

use crate::arena::{Arena, Entry, Location};

/// Tables grow one at a time, so that no insert pauses to move the whole index.
const TABLES: usize = 64;
const MAX_READS: u64 = 3;

/// An entry's location, and in the low two bits how often it was read.
pub struct Slot(AtomicU64);

impl Slot {
    #[inline]
    pub fn location(&self) -> Location {
        let bits = self.0.load(Relaxed);
        Location { segment: (bits >> 32) as u32, offset: bits as u32 >> 2 }
    }

    pub fn move_to(&self, at: Location) {
        let reads = self.0.load(Relaxed) & MAX_READS;
        self.0.store(u64::from(at.segment) << 32 | u64::from(at.offset) << 2 | reads, Relaxed);
    }

    /// Two readers may count as one. Nothing else races: locations change only under `&mut Cache`.
    #[inline]
    pub fn count_read(&self) {
        let bits = self.0.load(Relaxed);
        if bits & MAX_READS < MAX_READS {
            self.0.store(bits + 1, Relaxed);
        }
    }

    /// Takes one off the count, unless it is zero.
    pub fn spend_read(&self) -> bool {
        let bits = self.0.load(Relaxed);
        (bits & MAX_READS > 0).then(|| self.0.store(bits - 1, Relaxed)).is_some()
    }
}

pub struct Index {
    hasher: FixedState,
    tables: Vec<HashTable<Slot>>,
    len: usize,
    bytes: usize,
}

impl Index {
    pub fn new(seed: u64) -> Index {
        let tables = std::iter::repeat_with(HashTable::new).take(TABLES).collect();
        Index { hasher: FixedState::with_seed(seed), tables, len: 0, bytes: 0 }
    }

    pub fn len(&self) -> usize {
        self.len
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    #[inline]
    pub fn hash(&self, key: Key) -> u64 {
        self.hasher.hash_one(key)
    }

    #[inline]
    pub fn find<'a>(&self, key: Key, arena: &'a Arena) -> Option<(&Slot, Entry<'a>)> {
        let hash = self.hash(key);
        let entries =
            self.tables[table_of(hash)].iter_hash(hash).map(|slot| (slot, arena.entry(slot.location())));
        entries.into_iter().find(|(_, entry)| entry.key == key)
    }

    /// The key's slot, if its entry is the one at that location.
    pub fn at(&self, key: Key, at: Location) -> Option<&Slot> {
        let hash = self.hash(key);
        self.tables[table_of(hash)].find(hash, |slot| slot.location() == at)
    }

    /// The key must be absent.
    pub fn insert(&mut self, key: Key, at: Location, arena: &Arena) {
        let (hash, slot) = (self.hash(key), Slot(AtomicU64::new(0)));
        slot.move_to(at);
        let table = &mut self.tables[table_of(hash)];
        self.bytes -= table.allocation_size();
        table.insert_unique(hash, slot, |slot| self.hasher.hash_one(arena.entry(slot.location()).key));
        self.bytes += table.allocation_size();
        self.len += 1;
    }

    pub fn remove(&mut self, key: Key, at: Location) {
        let hash = self.hash(key);
        if let Ok(found) = self.tables[table_of(hash)].find_entry(hash, |slot| slot.location() == at) {
            found.remove();
            self.len -= 1;
        }
    }
}

/// Uses bits that a table does not.
#[inline]
fn table_of(hash: u64) -> usize {
    (hash >> 40) as usize % TABLES
}
