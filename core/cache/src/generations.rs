//! Generation numbers, which invalidate a whole shard or a whole slot in constant time.
//!
//! An entry is valid only while the generation that it was stored with is the sum of its shard's and its slot's.

use liana_model::slot::{SLOTS, Slot, slot_of};
use liana_model::{Key, ShardId};

/// Keeps the sum of two generations from wrapping round to an earlier value.
const MAX_GENERATION: u16 = u16::MAX / 2;
/// The generation of a hidden shard. No sum with it is [`FIRST`], which all of that shard's entries have.
const HIDDEN: u16 = MAX_GENERATION;
/// The generation of a new cache, and so of every restored entry.
pub const FIRST: u16 = 0;

pub struct Generations {
    shards: Vec<u16>,
    slots: Box<[u16; SLOTS]>,
}

impl Generations {
    pub fn new(shards: usize) -> Generations {
        Generations { shards: vec![FIRST; shards], slots: Box::new([FIRST; SLOTS]) }
    }

    pub fn shards(&self) -> usize {
        self.shards.len()
    }

    #[inline]
    pub fn of(&self, shard: ShardId, key: Key) -> u16 {
        self.of_slot(shard, slot_of(key.id))
    }

    #[inline]
    pub fn of_slot(&self, shard: ShardId, slot: Slot) -> u16 {
        self.shards[usize::from(shard)] + self.slots[usize::from(slot) % SLOTS]
    }

    /// Returns false if the numbers have run out, and the cache must then be cleared.
    pub fn advance_shard(&mut self, shard: ShardId) -> bool {
        self.reveal(shard);
        advance(&mut self.shards[usize::from(shard)])
    }

    /// Returns false unless the shard is still in its first generation.
    pub fn hide(&mut self, shard: ShardId) -> bool {
        self.replace(shard, FIRST, HIDDEN)
    }

    pub fn reveal(&mut self, shard: ShardId) {
        self.replace(shard, HIDDEN, FIRST);
    }

    fn replace(&mut self, shard: ShardId, from: u16, to: u16) -> bool {
        let generation = &mut self.shards[usize::from(shard)];
        let is_found = *generation == from;
        if is_found {
            *generation = to;
        }
        is_found
    }

    /// Returns false if the numbers have run out, and the cache must then be cleared.
    pub fn advance_slot(&mut self, slot: Slot) -> bool {
        advance(&mut self.slots[usize::from(slot) % SLOTS])
    }
}

fn advance(generation: &mut u16) -> bool {
    *generation += 1;
    *generation < MAX_GENERATION
}
