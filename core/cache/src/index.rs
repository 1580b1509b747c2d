//! Finds an entry by its key: open addressing, with eight bytes for each slot.
//!
//! It is written by hand because a hit is mostly waiting for memory. Here a lookup touches one line of
//! the index and then the entry, and both can be fetched ahead of time, for many keys at once.

use std::hash::BuildHasher;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use foldhash::quality::FixedState;
use liana_model::Key;
use prefetch_index::prefetch_index;

use crate::arena::{Arena, Entry, Location};

/// There is a table for each this many bytes of cache. Tables grow one at a time, so no insert pauses to
/// move the whole index, and each stays small enough for a slot's bits of hash to place it.
const CACHE_BYTES_PER_TABLE: usize = 4 << 20;

const READ_BITS: u32 = 2;
const HASH_BITS: u32 = 64 - READ_BITS - Location::BITS;
const MAX_READS: u64 = (1 << READ_BITS) - 1;

/// From the top: bits of the key's hash, the entry's location, and how often it was read. Zero is empty.
#[derive(Default)]
pub struct Slot(AtomicU64);

impl Slot {
    #[inline]
    pub fn location(&self) -> Location {
        Location::from_bits(self.0.load(Relaxed) >> READ_BITS)
    }

    pub fn move_to(&self, at: Location) {
        self.0.store(self.tag() << (64 - HASH_BITS) | at.bits() << READ_BITS | self.reads(), Relaxed);
    }

    #[inline]
    pub fn reads(&self) -> u64 {
        self.0.load(Relaxed) & MAX_READS
    }

    /// Two readers may count as one. Nothing else races: locations change only under `&mut Cache`.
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

/// Never full, so every probe ends.
struct Table {
    slots: Box<[Slot]>,
    len: usize,
}

impl Table {
    fn with_slots(count: usize) -> Table {
        Table { slots: std::iter::repeat_with(Slot::default).take(count).collect(), len: 0 }
    }

    #[inline]
    fn home(&self, tag: u64) -> usize {
        ((tag * self.slots.len() as u64) >> HASH_BITS) as usize
    }

    #[inline]
    fn after(&self, place: usize) -> usize {
        if place + 1 == self.slots.len() { 0 } else { place + 1 }
    }

    /// Shows `wanted` each slot that has the tag, until it returns something.
    #[inline]
    fn probe<'a, T>(&'a self, tag: u64, mut wanted: impl FnMut(usize, &'a Slot) -> Option<T>) -> Option<T> {
        let mut place = self.home(tag);
        loop {
            let slot = &self.slots[place];
            match slot.tag() {
                0 => return None,
                found if found == tag => {
                    if let Some(result) = wanted(place, slot) {
                        return Some(result);
                    }
                }
                _ => {}
            }
            place = self.after(place);
        }
    }

    fn insert(&mut self, slot: Slot) {
        let mut place = self.home(slot.tag());
        while self.slots[place].tag() != 0 {
            place = self.after(place);
        }
        self.slots[place] = slot;
        self.len += 1;
    }

    /// Moves later slots back over the gap, so that churn leaves no tombstones to lengthen probes.
    fn remove(&mut self, mut gap: usize) {
        let (mut place, count) = (self.after(gap), self.slots.len());
        self.slots[gap] = Slot::default();
        self.len -= 1;
        let behind = |from: usize, to: usize| if from <= to { to - from } else { to + count - from };
        while self.slots[place].tag() != 0 {
            if behind(self.home(self.slots[place].tag()), place) >= behind(gap, place) {
                self.slots.swap(gap, place);
                gap = place;
            }
            place = self.after(place);
        }
    }

    fn grow(&mut self) {
        let old = std::mem::replace(self, Table::with_slots(self.slots.len() * 3 / 2));
        old.slots.into_iter().filter(|slot| slot.tag() != 0).for_each(|slot| self.insert(slot));
    }
}

/// The slot that probably is a key's. It may be out of date, or another key's.
#[derive(Clone, Copy)]
pub struct Hint {
    table: u32,
    place: u32,
}

pub struct Index {
    hasher: FixedState,
    tables: Vec<Table>,
    len: usize,
    slots: usize,
}

impl Index {
    pub fn new(cache_bytes: usize, seed: u64) -> Index {
        let count = (cache_bytes / CACHE_BYTES_PER_TABLE).next_power_of_two();
        let tables = (0..count).map(|_| Table::with_slots(8)).collect();
        Index { hasher: FixedState::with_seed(seed), tables, len: 0, slots: 8 * count }
    }

    pub fn len(&self) -> usize {
        self.len
    }

    pub fn bytes(&self) -> usize {
        self.slots * size_of::<Slot>()
    }

    #[inline]
    pub fn hash(&self, key: Key) -> u64 {
        self.hasher.hash_one(key)
    }

    #[inline]
    pub fn find<'a>(&self, key: Key, arena: &'a Arena) -> Option<(&Slot, Entry<'a>)> {
        let (table, tag) = self.locate(key);
        self.tables[table].probe(tag, |_, slot| {
            Some((slot, arena.entry(slot.location()))).filter(|found| found.1.key == key)
        })
    }

    /// The key's slot, if its entry is the one at that location.
    pub fn at(&self, key: Key, at: Location) -> Option<&Slot> {
        let (table, tag) = self.locate(key);
        self.tables[table].probe(tag, |_, slot| (slot.location() == at).then_some(slot))
    }

    #[inline]
    pub fn prefetch(&self, key: Key) {
        let (table, tag) = self.locate(key);
        prefetch_index(&self.tables[table].slots, self.tables[table].home(tag));
    }

    /// Found without touching the entry.
    #[inline]
    pub fn guess(&self, key: Key) -> Option<(Hint, Location)> {
        let (table, tag) = self.locate(key);
        let hint = |place| Hint { table: table as u32, place: place as u32 };
        self.tables[table].probe(tag, |place, slot| Some((hint(place), slot.location())))
    }

    /// The slot, if it is in use.
    #[inline]
    pub fn follow(&self, hint: Hint) -> Option<&Slot> {
        self.tables[hint.table as usize].slots.get(hint.place as usize).filter(|slot| slot.tag() != 0)
    }

    /// The key must be absent.
    pub fn insert(&mut self, key: Key, at: Location) {
        let (table, tag) = self.locate(key);
        let table = &mut self.tables[table];
        if table.len * 4 >= table.slots.len() * 3 {
            self.slots -= table.slots.len();
            table.grow();
            self.slots += table.slots.len();
        }
        table.insert(Slot(AtomicU64::new(tag << (64 - HASH_BITS) | at.bits() << READ_BITS)));
        self.len += 1;
    }

    pub fn remove(&mut self, key: Key, at: Location) {
        let (table, tag) = self.locate(key);
        if let Some(place) =
            self.tables[table].probe(tag, |place, slot| (slot.location() == at).then_some(place))
        {
            self.tables[table].remove(place);
            self.len -= 1;
        }
    }

    /// The key's table, and its tag.
    #[inline]
    fn locate(&self, key: Key) -> (usize, u64) {
        let hash = self.hash(key);
        (hash as usize & (self.tables.len() - 1), (hash >> (64 - HASH_BITS)).max(1))
    }
}
