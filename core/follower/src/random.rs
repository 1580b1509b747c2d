//! Numbers that look random, and are the same in every run from the same seed.

use std::hash::BuildHasher;

pub fn next(last: u64) -> u64 {
    foldhash::quality::FixedState::default().hash_one(last)
}
