//! Random values and mutations that know nothing of any format.

use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;

pub fn pick<T: Clone>(random: &mut SmallRng, choices: &[T]) -> T {
    choices.choose(random).expect("there is a choice").clone()
}

/// Draws a number. Most are small, and the others are of any size or next to the limit of an integer type.
pub fn number(random: &mut SmallRng) -> u64 {
    match random.random_range(0..8) {
        0..4 => random.random_range(0..4),
        4 => random.random_range(0..40),
        5 => random.random::<u64>() >> random.random_range(0..64),
        _ => (u64::MAX >> pick(random, &[0, 1, 2, 32, 33, 48, 49, 56]))
            .wrapping_add(random.random_range(0..3))
            .wrapping_sub(1),
    }
}

/// Applies one random mutation: it truncates, deletes, repeats, inserts or overwrites a few bytes.
pub fn mutate_bytes(random: &mut SmallRng, bytes: &mut Vec<u8>) {
    let at = random.random_range(0..=bytes.len());
    let end = random.random_range(at..=bytes.len().min(at + 16));
    match random.random_range(0..7) {
        0 => bytes.truncate(at),
        1 => _ = bytes.drain(at..end),
        2 => _ = bytes.splice(at..at, bytes[at..end].repeat(random.random_range(1..9))),
        3 => bytes.insert(at, pick(random, b"\r\n*$-.09 \0\xff")),
        4 => _ = bytes.splice(at..end, number(random).to_string().into_bytes()),
        5 => bytes[at..end].iter_mut().take(1).for_each(|byte| *byte ^= 1 << random.random_range(0..8)),
        _ => random.fill(&mut bytes[at..end]),
    }
}
