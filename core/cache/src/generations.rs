//! Lets a whole shard, or a whole slot, be distrusted at once. An entry counts only while its generation is the sum of
//! its shard's and its slot's.

use liana_model::slot::{SLOTS, Slot, slot_of};
use liana_model::{Key, ShardId};

/// So that no sum wraps round to an earlier one.
const LAST: u16 = u16::MAX / 2;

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

    /// These return false if the numbers have run out.
    pub fn raise_shard(&mut self, shard: ShardId) -> bool {
        raise(&mut self.shards[usize::from(shard)])
    }

    pub fn raise_slot(&mut self, slot: Slot) -> bool {
        raise(&mut self.slots[usize::from(slot) % SLOTS])
    }
}

fn raise(generation: &mut u16) -> bool {
    *generation += 1;
    *generation < LAST
}
