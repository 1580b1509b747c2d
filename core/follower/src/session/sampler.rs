//! Samples a thread's reads, so that hot items can be reported. A read that is not sampled costs one
//! subtraction.

use liana_model::Key;
use liana_model::query::Query;

/// The sampling rate adapts so that there are about this many samples between two drains.
const TARGET_SAMPLES: usize = 16;
const MAX_SAMPLES: usize = 256;
/// At least one command in about a million is sampled.
const MAX_PERIOD_LOG2: u32 = 20;

#[derive(Default)]
pub struct Sampler {
    /// How many more commands to skip before the next sample.
    skip: u64,
    /// About one command in two to this power is sampled.
    period_log2: u32,
    random: u64,
    samples: Vec<(Key, u64)>,
}

impl Sampler {
    #[inline]
    pub(super) fn observe(&mut self, reads: &[(Key, Query)]) {
        match self.skip {
            0 => self.take(reads),
            _ => self.skip -= 1,
        }
    }

    /// Removes the samples since the last call. Each has the number of reads that it stands for.
    pub fn drain(&mut self) -> std::vec::Drain<'_, (Key, u64)> {
        if self.samples.len() < TARGET_SAMPLES / 2 {
            self.period_log2 = self.period_log2.saturating_sub(1);
            self.skip = self.skip.min(2 << self.period_log2);
        }
        self.samples.drain(..)
    }

    /// The gaps between samples are random, or a client that repeats a fixed sequence could always be sampled
    /// at the same command.
    #[cold]
    fn take(&mut self, reads: &[(Key, Query)]) {
        self.random = crate::random::next(self.random);
        let items = reads.len() as u64;
        let gap = 1 << self.period_log2;
        if self.samples.len() < MAX_SAMPLES {
            self.samples.push((reads[(self.random >> 40) as usize % items as usize].0, gap * items));
        }
        if self.samples.len() >= 2 * TARGET_SAMPLES && self.samples.len().is_multiple_of(TARGET_SAMPLES) {
            self.period_log2 = (self.period_log2 + 1).min(MAX_PERIOD_LOG2);
        }
        self.skip = self.random % ((2 << self.period_log2) - 1);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_few_samples_tell_how_often_an_item_is_read_even_if_the_reads_come_in_a_fixed_order() {
        let read = |ids: &[u64]| Vec::from_iter(ids.iter().map(|&id| (Key::object(id), Query::Object)));
        let round = [read(&[1]), read(&[2, 3, 4])];
        let mut sampler = Sampler::default();
        let mut samples = vec![];
        for _ in 0..200 {
            for request in round.iter().cycle().take(10_000) {
                sampler.observe(request);
            }
            samples.extend(sampler.drain());
        }
        assert!(samples.len() < 200 * 3 * TARGET_SAMPLES);
        for id in 1..=4 {
            let reads: u64 = samples.iter().filter(|sample| sample.0.id == id).map(|sample| sample.1).sum();
            assert!((850_000..1_150_000).contains(&reads), "{id} was read a million times, not {reads}");
        }
    }
}
