//! A pseudorandom number generator that gives the same sequence in every run, as the simulator requires.

use std::hash::BuildHasher;

/// Returns the number that follows `last` in the sequence.
pub fn next(last: u64) -> u64 {
    foldhash::quality::FixedState::default().hash_one(last)
}
