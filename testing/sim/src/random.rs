//! The only source of chance.

use std::ops::RangeBounds;

#[derive(Clone)]
pub struct Random(fastrand::Rng);

impl Random {
    pub fn new(seed: u64) -> Random {
        Random(fastrand::Rng::with_seed(seed))
    }

    /// Dice for another part of the run, so that its rolls do not disturb this part's.
    pub fn fork(&mut self) -> Random {
        Random::new(self.in_range(..))
    }

    pub fn in_range(&mut self, range: impl RangeBounds<u64>) -> u64 {
        self.0.u64(range)
    }

    pub fn one_in(&mut self, times: u64) -> bool {
        self.in_range(..times) == 0
    }

    pub fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        choices[self.0.usize(..choices.len())]
    }

    /// Up to `most`, and small far more often than large.
    pub fn skewed(&mut self, most: u64) -> u64 {
        let ceiling = most >> self.in_range(..5);
        self.in_range(..=ceiling)
    }
}
