//! Finds the items that are read most, from a sample of the reads.

use std::cmp::Reverse;
use std::collections::{HashMap, VecDeque};

use liana_model::{Key, Millis};
use serde::{Deserialize, Serialize};

/// Only samples younger than this count.
const WINDOW: Millis = 10_000;
/// Rates are computed over at least this long, so that a few fresh samples do not give a huge rate.
const MIN_PERIOD: Millis = 1000;
const MAX_SAMPLES: usize = 16_384;
/// Even the coldest item is sampled now and then, so an item needs this many samples to count as hot.
const MIN_SAMPLES_PER_ITEM: u32 = 3;

/// An item that is read much, as the console shows it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct HotItem {
    /// The item's id as decimal text, because JavaScript's numbers cannot hold every id.
    pub id: String,
    /// The link type, if the item is a list.
    pub list: Option<String>,
    /// An estimate from the samples.
    pub reads_per_second: f64,
}

/// The most recent samples of a node's reads.
#[derive(Default)]
pub struct ReadSamples(VecDeque<Sample>);

struct Sample {
    taken_at: Millis,
    key: Key,
    /// How many reads the sample represents.
    reads: u64,
}

#[derive(Default)]
struct ItemTotal {
    samples: u32,
    reads: u64,
}

impl ReadSamples {
    /// Records a sampled read of the item, which represents `reads` reads.
    pub fn add(&mut self, now: Millis, key: Key, reads: u64) {
        if self.0.len() == MAX_SAMPLES {
            self.0.pop_front();
        }
        self.0.push_back(Sample { taken_at: now, key, reads });
    }

    /// Returns up to `count` hot items with their reads each second, hottest first.
    pub fn hottest(&self, now: Millis, count: usize) -> Vec<(Key, f64)> {
        let mut totals = HashMap::<Key, ItemTotal>::new();
        let mut period = MIN_PERIOD;
        for sample in &self.0 {
            let age = now.saturating_sub(sample.taken_at);
            if age < WINDOW {
                let total = totals.entry(sample.key).or_default();
                total.samples += 1;
                total.reads += sample.reads;
                period = period.max(age);
            }
        }
        let mut hot: Vec<_> =
            totals.into_iter().filter(|(_, total)| total.samples >= MIN_SAMPLES_PER_ITEM).collect();
        hot.sort_unstable_by_key(|(key, total)| (Reverse(total.reads), *key));
        hot.iter().take(count).map(|(key, total)| (*key, total.reads as f64 * 1e3 / period as f64)).collect()
    }
}
