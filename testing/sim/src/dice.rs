//! The only source of chance.

use std::ops::RangeBounds;

#[derive(Clone)]
pub struct Dice(fastrand::Rng);

impl Dice {
    pub fn new(seed: u64) -> Dice {
        Dice(fastrand::Rng::with_seed(seed))
    }

    /// Dice for another part of the run, so that its rolls do not disturb this part's.
    pub fn fork(&mut self) -> Dice {
        Dice::new(self.roll(..))
    }

    pub fn roll(&mut self, range: impl RangeBounds<u64>) -> u64 {
        self.0.u64(range)
    }

    pub fn one_in(&mut self, times: u64) -> bool {
        self.roll(..times) == 0
    }

    pub fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        choices[self.0.usize(..choices.len())]
    }

    /// Up to `most`, and small far more often than large.
    pub fn skewed(&mut self, most: u64) -> u64 {
        let ceiling = most >> self.roll(..5);
        self.roll(..=ceiling)
    }
}
