//! The items that are read most, from a sample of the reads.

use std::collections::{HashMap, VecDeque};

use liana_model::{Key, Millis};
use serde::{Deserialize, Serialize};

const WINDOW: Millis = 10_000;
const MAX_SAMPLES: usize = 16_384;
/// Every item in the sample was seen once, however cold it is.
const LEAST_SIGHTINGS: u32 = 3;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct HotItem {
    /// In decimal, for JavaScript's sake.
    pub id: String,
    /// The link type, if the item is a list.
    pub list: Option<String>,
    pub reads_per_second: f64,
}

/// Recent samples: when each was taken, its item, and how many reads it stands for.
#[derive(Default)]
pub struct ReadSamples(VecDeque<(Millis, Key, u64)>);

impl ReadSamples {
    pub fn add(&mut self, now: Millis, key: Key, reads: u64) {
        if self.0.len() == MAX_SAMPLES {
            self.0.pop_front();
        }
        self.0.push_back((now, key, reads));
    }

    /// With their reads a second, hottest first.
    pub fn hottest(&self, now: Millis, most: usize) -> Vec<(Key, f64)> {
        let recent = self.0.iter().filter(|sample| now.saturating_sub(sample.0) < WINDOW);
        let (mut items, mut span) = (HashMap::<Key, (u32, u64)>::new(), 1000);
        for &(at, key, reads) in recent {
            let item = items.entry(key).or_default();
            *item = (item.0 + 1, item.1 + reads);
            span = span.max(now.saturating_sub(at));
        }
        let mut items: Vec<_> = items.into_iter().filter(|(_, item)| item.0 >= LEAST_SIGHTINGS).collect();
        items.sort_unstable_by_key(|&(key, (_, reads))| (std::cmp::Reverse(reads), key));
        items.iter().take(most).map(|&(key, (_, reads))| (key, reads as f64 * 1e3 / span as f64)).collect()
    }
}
