//! Items' states in bounded memory, for both tiers.
//!
//! Entries are appended to [segments](arena), and memory is won back a segment at a time, so the
//! limit is exact and nothing fragments. An entry that was read goes round again, up to three times.
//!
//! A miss costs about the same whatever it fetches, and an empty list takes a fortieth of the room of an
//! average object. So each size of entry has a queue of its own, and one of half the size is kept twice
//! as long.
//!
//! A hit takes `&self`, and writes nothing once an entry is known to be popular, so threads that read
//! one hot entry do not contend.

mod arena;
mod generations;
mod index;

use liana_model::change::Change;
use liana_model::list::Capacity;
use liana_model::slot::Slot as HashSlot;
use liana_model::subscriptions::Subscription;
use liana_model::{Key, ShardId};

pub use crate::arena::Retention;
use crate::arena::{Arena, Entry};
use crate::generations::Generations;
pub use crate::index::Hint;
use crate::index::{Index, Slot};

/// No entry may take more than one part in this many.
const LARGEST_SHARE: usize = 8;
/// After going through this many bytes, an insert stops sparing entries, to bound its pause.
const PATIENCE: usize = 4 << 20;
/// Eviction fetches the slots of this many entries before it comes to them.
const LOOK_AHEAD: usize = 8;

pub struct Cache {
    limit: usize,
    /// The limit that it was made with, which sets the sizes of its parts and of its largest entry.
    first_limit: usize,
    index: Index,
    arena: Arena,
    generations: Generations,
    /// To the arenas that came before this one.
    appended: usize,
}

impl Cache {
    /// `seed` keeps clients from choosing ids that collide.
    pub fn new(limit: usize, shards: usize, seed: u64) -> Cache {
        Cache {
            limit,
            first_limit: limit,
            index: Index::new(limit, seed),
            arena: Arena::new(limit),
            generations: Generations::new(shards),
            appended: 0,
        }
    }

    #[inline]
    pub fn get(&self, shard: ShardId, key: Key) -> Option<&[u8]> {
        let found = self.index.find(key, &self.arena)?;
        read(self.generations.of(shard, key), found)
    }

    /// A hit waits for memory three times: for the key's slot, for the start of its entry, and for the rest.
    /// These three start those fetches early, so that the waits for many keys overlap.
    #[inline]
    pub fn prefetch_bucket(&self, key: Key) {
        self.index.prefetch(key);
    }

    /// Returns nothing if the key is certainly absent.
    #[inline]
    pub fn prefetch_start(&self, key: Key) -> Option<Hint> {
        let (hint, at) = self.index.guess(key)?;
        self.arena.prefetch_start(at);
        Some(hint)
    }

    #[inline]
    pub fn prefetch_rest(&self, hint: Hint, bytes: usize) {
        self.index.follow(hint).inspect(|slot| self.arena.prefetch_rest(slot.location(), bytes));
    }

    /// Like [`Cache::get`], and quicker if the hint is right. The caller has worked out the id's hash slot already.
    #[inline]
    pub fn get_with_hint(&self, hint: Hint, shard: ShardId, hash_slot: HashSlot, key: Key) -> Option<&[u8]> {
        match self.index.follow(hint).map(|slot| (slot, self.arena.entry(slot.location()))) {
            Some(found) if found.1.key == key => read(self.generations.of_slot(shard, hash_slot), found),
            _ => self.get(shard, key),
        }
    }

    pub fn insert(&mut self, shard: ShardId, key: Key, state: &[u8]) {
        self.insert_for(Retention::Full, shard, key, state);
    }

    /// `stay` matters only if the key is new.
    pub fn insert_for(&mut self, stay: Retention, shard: ShardId, key: Key, state: &[u8]) {
        if state.len() > self.first_limit / LARGEST_SHARE {
            return self.remove(key);
        }
        let entry = Entry { key, generation: self.generations.of(shard, key), state };
        match self.index.find(key, &self.arena) {
            Some((slot, _)) => {
                let at = self.arena.replace(slot.location(), entry);
                slot.move_to(at);
            }
            None => self.index.insert(key, self.arena.append(entry, stay)),
        }
        self.make_room();
    }

    /// Brings the item's entry up to date, if there is one. An entry that the change does not follow
    /// is dropped, never patched.
    pub fn apply(&mut self, shard: ShardId, change: &Change) {
        let Some((_, entry)) = self.index.find(change.key, &self.arena) else { return };
        let trusted = entry.generation == self.generations.of(shard, change.key);
        match trusted.then(|| change.patch(entry.state, Capacity::CACHE)).flatten() {
            Some(state) => self.insert(shard, change.key, &state),
            None => self.remove(change.key),
        }
    }

    /// Stops trusting all of a shard's entries, at once. Eviction collects them later.
    pub fn invalidate_shard(&mut self, shard: ShardId) {
        if !self.generations.raise_shard(shard) {
            self.empty();
        }
    }

    /// Stops trusting one item's entry, or those of a whole slot.
    pub fn invalidate_subscription(&mut self, subscription: Subscription) {
        match subscription {
            Subscription::Item(key) => self.remove(key),
            Subscription::WholeSlot(slot) => self.invalidate_slot(slot),
        }
    }

    fn invalidate_slot(&mut self, slot: HashSlot) {
        fail::fail_point!("dropped-slot-stays-cached", slot > 0, |_| ());
        if !self.generations.raise_slot(slot) {
            self.empty();
        }
    }

    /// Whether the item has an entry that was read since the last call, or since eviction last spared it.
    pub fn take_was_read(&self, shard: ShardId, key: Key) -> bool {
        let Some((slot, entry)) = self.index.find(key, &self.arena) else { return false };
        let was_read = slot.reads() > 0;
        slot.set_reads(0);
        was_read && entry.generation == self.generations.of(shard, key)
    }

    /// Like [`Cache::get`], but it does not count as a read.
    pub fn peek(&self, shard: ShardId, key: Key) -> Option<&[u8]> {
        let (_, entry) = self.index.find(key, &self.arena)?;
        (entry.generation == self.generations.of(shard, key)).then_some(entry.state)
    }

    /// Like [`Cache::get`], but it also returns an entry that is no longer trusted. Such an entry was once the item's state.
    pub fn get_even_if_invalidated(&self, key: Key) -> Option<&[u8]> {
        let (slot, entry) = self.index.find(key, &self.arena)?;
        slot.set_reads(slot.reads() + 1);
        Some(entry.state)
    }

    /// A key chosen by `random`. Its entry may be dead, or no longer trusted.
    pub fn any_key(&self, random: u64) -> Option<Key> {
        self.arena.any_entry(random).map(|entry| entry.key)
    }

    pub fn entries(&self) -> usize {
        self.index.len()
    }

    pub fn limit(&self) -> usize {
        self.limit
    }

    /// Evicts down to the new limit. The index does not shrink, so a limit is not lowered beyond the index's size.
    pub fn set_limit(&mut self, limit: usize) {
        self.limit = limit.max(self.index.bytes().min(self.limit));
        self.make_room();
    }

    /// How many bytes have ever been appended, counting the entries that went round again. The count wraps round.
    pub fn appended(&self) -> usize {
        self.appended.wrapping_add(self.arena.clock() as usize)
    }

    /// All the memory in use, the index included.
    pub fn bytes(&self) -> usize {
        self.arena.bytes() + self.index.bytes()
    }

    fn empty(&mut self) {
        let empty = Cache::new(self.first_limit, self.generations.shards(), self.index.hash(Key::CATALOG));
        *self = Cache { limit: self.limit, appended: self.appended(), ..empty };
    }

    fn remove(&mut self, key: Key) {
        if let Some((slot, _)) = self.index.find(key, &self.arena) {
            self.index.remove(key, slot.location());
        }
    }

    fn make_room(&mut self) {
        let mut evicted = 0;
        while self.bytes() > self.limit || self.arena.is_full() {
            let Some(size) = self.evict(evicted < PATIENCE) else { break };
            evicted += size;
        }
    }

    /// Frees a segment, and returns its size. If `sparing`, the entries that were read go round again.
    fn evict(&mut self, sparing: bool) -> Option<usize> {
        let segment = self.arena.take_victim()?;
        let mut ahead = segment.entries().skip(LOOK_AHEAD);
        for (at, entry) in segment.entries() {
            ahead.next().inspect(|(_, entry)| self.index.prefetch(entry.key));
            match self.index.at(entry.key, at) {
                Some(slot) if sparing && slot.reads() > 0 => {
                    slot.set_reads(slot.reads() - 1);
                    slot.move_to(self.arena.append(entry, Retention::Full));
                }
                Some(_) => self.index.remove(entry.key, at),
                None => {}
            }
        }
        drop(ahead);
        Some(self.arena.release(segment))
    }
}

/// Counts a read of the entry and returns its state, if it is of the present generation.
#[inline]
fn read<'a>(generation: u16, (slot, entry): (&Slot, Entry<'a>)) -> Option<&'a [u8]> {
    (entry.generation == generation).then(|| {
        slot.set_reads(slot.reads() + 1);
        entry.state
    })
}

#[cfg(test)]
mod tests;
