//! An id's *slot*: the CRC16 of its decimal digits modulo 16,384, as in Redis Cluster. Shards are ranges of slots, and
//! followers own slots, so a stock Redis Cluster client knows where to send each id. Data on disk is placed by this
//! rule, so it must never change.
//!
//! This CRC is linear: the CRC of a string is the XOR of what each of its parts contributes, and a part's contribution
//! depends only on its bytes and on how many bytes follow it. That has two uses:
//!
//! - The slot of a number needs no string. A table gives the contribution of each group of three digits.
//! - The ids of a range of slots can be listed without trying every id. In a block of 10,000 ids only the last four
//!   digits differ, and a table gives the endings that lead to each slot.

use std::ops::Range;
use std::sync::LazyLock;

use crate::{Id, ShardId};

/// The number of hash slots, which Redis Cluster fixes.
pub const SLOTS: usize = 16_384;

/// A hash slot, below [`SLOTS`].
pub type Slot = u16;

/// The slot's shard in a cluster with this many data shards.
#[inline]
pub fn shard_of_slot(slot: Slot, shards: ShardId) -> ShardId {
    (usize::from(slot) * usize::from(shards) / SLOTS) as ShardId
}

/// The slots that [`shard_of_slot`] gives to this shard. A number beyond the last shard has none.
pub fn slots_of_shard(shard: ShardId, shards: ShardId) -> std::ops::Range<Slot> {
    let start = |shard: usize| (shard * SLOTS).div_ceil(shards.into()).min(SLOTS) as Slot;
    start(shard.into())..start(usize::from(shard) + 1)
}

/// Ids that differ only in their last four digits form a *block*, which has nothing to do with `MULTI`.
pub const BLOCK: Id = 10_000;

const SLOT_MASK: u16 = SLOTS as u16 - 1;
const GROUP: usize = 1000;
/// Enough groups of three digits for the 20 digits of the largest id.
const GROUPS: usize = 7;

/// What each value of a group of three digits contributes to the CRC, at one distance from the end of the number.
struct Contributions {
    /// The group is written with its leading zeros.
    inner: [u16; GROUP],
    /// The group is the first of its number, and so is written without leading zeros.
    leading: [u16; GROUP],
}

/// One table for each group of three digits, starting from the end of the number.
static CONTRIBUTIONS: [Contributions; GROUPS] = {
    let mut tables = [const { Contributions { inner: [0; GROUP], leading: [0; GROUP] } }; GROUPS];
    let mut value = 0;
    while value < GROUP {
        let digits = [b'0' + (value / 100) as u8, b'0' + (value / 10 % 10) as u8, b'0' + (value % 10) as u8];
        let zeros = match value {
            ..10 => 2,
            10..100 => 1,
            _ => 0,
        };
        let mut inner = crc16(0, &digits);
        let mut leading = crc16(0, digits.split_at(zeros).1);
        let mut group = 0;
        while group < GROUPS {
            tables[group].inner[value] = inner & SLOT_MASK;
            tables[group].leading[value] = leading & SLOT_MASK;
            inner = crc16(inner, &[0; 3]);
            leading = crc16(leading, &[0; 3]);
            group += 1;
        }
        value += 1;
    }
    tables
};

/// Each ending of four digits, sorted by how it changes the slot of its block's first id.
static ENDINGS: LazyLock<Vec<(Slot, u16)>> = LazyLock::new(|| {
    let change = |ending: u16| slot_of(BLOCK + Id::from(ending)) ^ slot_of(BLOCK);
    let mut endings: Vec<_> = (0..BLOCK as u16).map(|ending| (change(ending), ending)).collect();
    endings.sort_unstable();
    endings
});

/// The slot that Redis Cluster gives to the id's decimal digits.
#[inline]
pub fn slot_of(mut id: Id) -> Slot {
    let mut slot = 0;
    for table in &CONTRIBUTIONS {
        if id < GROUP as Id {
            return slot ^ table.leading[id as usize];
        }
        slot ^= table.inner[(id % GROUP as Id) as usize];
        id /= GROUP as Id;
    }
    unreachable!("no id has more than 20 digits")
}

/// The slot of any Redis key. As in Redis Cluster, only the `{tag}` counts if the key has one.
pub fn slot_of_key(key: &[u8]) -> Slot {
    let tag = key.iter().position(|&byte| byte == b'{').and_then(|open| {
        let rest = &key[open + 1..];
        rest.iter().position(|&byte| byte == b'}').map(|close| &rest[..close])
    });
    crc16(0, tag.filter(|tag| !tag.is_empty()).unwrap_or(key)) & SLOT_MASK
}

/// The ids of one block that lie in the slots, in ascending order. Panics for block 0, whose ids are shorter.
pub fn ids_in_block(block: Id, slots: Range<Slot>) -> Vec<Id> {
    assert!(block > 0, "the ids of a block must all have four digits or more");
    let first = block * BLOCK;
    let endings = &*ENDINGS;
    let first_slot = slot_of(first);
    let mut ids = Vec::new();
    for wanted in slots.map(|slot| slot ^ first_slot) {
        let candidates = &endings[endings.partition_point(|&(change, _)| change < wanted)..];
        let matching = candidates.iter().take_while(|&&(change, _)| change == wanted);
        ids.extend(matching.map(|&(_, ending)| first + Id::from(ending)));
    }
    ids.sort_unstable();
    ids
}

/// Continues a CRC-16/XMODEM over more bytes. It is written out here because the tables are built at compile time.
const fn crc16(mut crc: u16, mut bytes: &[u8]) -> u16 {
    while let [byte, rest @ ..] = bytes {
        let high = (crc >> 8) ^ *byte as u16;
        let high = high ^ (high >> 4);
        crc = (crc << 8) ^ (high << 12) ^ (high << 5) ^ high;
        bytes = rest;
    }
    crc
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn keys_have_the_slots_that_redis_gives_them() {
        let keys = ["123456789", "foo", "{foo}bar", "a{foo}{bar}", "{}foo", "1", "9223372036854775807", ""];
        assert_eq!(
            keys.map(|key| slot_of_key(key.as_bytes())),
            [12739, 12182, 12182, 12182, 9500, 9842, 13677, 0]
        );
    }

    #[test]
    fn an_id_has_the_slot_of_its_digits_at_every_change_of_length() {
        let edges = (0..20).flat_map(|power| [10u64.pow(power) - 1, 10u64.pow(power)]);
        for id in (0..20_000).chain(edges).chain([Id::MAX]) {
            assert_eq!(slot_of(id), slot_of_key(id.to_string().as_bytes()), "{id}");
        }
    }

    proptest! {
        #[test]
        fn any_id_has_the_slot_of_its_digits(bits: u64, shift in 0..64u32) {
            prop_assert_eq!(slot_of(bits >> shift), slot_of_key((bits >> shift).to_string().as_bytes()));
        }

        #[test]
        fn the_table_finds_the_ids_that_counting_finds(block in 1..1u64 << 49, first in 0..16_000u16, width in 1..384u16) {
            let slots = first..first + width;
            let counted = (block * BLOCK..(block + 1) * BLOCK).filter(|&id| slots.contains(&slot_of(id)));
            prop_assert_eq!(ids_in_block(block, slots.clone()), counted.collect::<Vec<_>>());
        }
    }
}
