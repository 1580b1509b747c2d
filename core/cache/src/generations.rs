//! Generation numbers, which invalidate a whole shard or a whole slot in constant time.
//!
//! An entry is valid only while the generation that it was stored with is the sum of its shard's and its slot's.

use liana_model::slot::{SLOTS, Slot, slot_of};
use liana_model::{Key, ShardId};

/// Keeps the sum of two generations from wrapping round to an earlier value.
const MAX_GENERATION: u16 = u16::MAX / 2;

pub struct Generations {
    shards: Vec<u16>,
    slots: Box<[u16; SLOTS]>,
}

impl Generations {
    pub fn new(shards: usize) -> Generations {
        Generations { shards: vec![0; shards], slots: Box::new([0; SLOTS]) }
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
        advance(&mut self.shards[usize::from(shard)])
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
