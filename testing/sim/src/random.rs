//! The seeded random number generator, which is the simulator's only source of randomness.

use std::ops::RangeBounds;

/// A generator whose whole output follows from its seed.
#[derive(Clone)]
pub struct Random(fastrand::Rng);

impl Random {
    /// Equal seeds give equal draws.
    pub fn new(seed: u64) -> Random {
        Random(fastrand::Rng::with_seed(seed))
    }

    /// Seeds a separate generator, so that the draws of one part of a run do not shift those of another part.
    pub fn fork(&mut self) -> Random {
        Random::new(self.in_range(..))
    }

    /// Draws evenly from the range.
    pub fn in_range(&mut self, range: impl RangeBounds<u64>) -> u64 {
        self.0.u64(range)
    }

    /// Returns true with a probability of one in `times`.
    pub fn one_in(&mut self, times: u64) -> bool {
        self.in_range(..times) == 0
    }

    /// Draws one of the choices, which must not be empty.
    pub fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        choices[self.0.usize(..choices.len())]
    }

    /// Draws a number up to `most`. Small numbers are far more likely than large ones.
    pub fn skewed(&mut self, most: u64) -> u64 {
        let ceiling = most >> self.in_range(..5);
        self.in_range(..=ceiling)
    }
}
