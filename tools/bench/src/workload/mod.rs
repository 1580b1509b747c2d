//! What the simulated users do. `journal/benchmark-workload.md` gives the reasons.

mod render;
mod writer;

use std::str::FromStr;

use clap::ValueEnum;
use rand::Rng;
use rand::rngs::SmallRng;
use rand_distr::Zipf;
use serde::{Deserialize, Serialize};

pub use render::{Planner, READS_PER_RENDER, Render};
pub use writer::Writer;

use crate::graph::Shape;

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
pub enum Named {
    /// The main job
    Feed,
    /// Zipf 0.6, so that caches help less
    WeakSkew,
    /// Nine lists in ten are empty
    MostlyEmpty,
    /// The thousand most popular pages are replaced every two seconds
    MovingHotSet,
    /// A fifth of renders show the post that another region wrote to last
    JustWritten,
    /// Ranges ask for 1,000 links, although most lists hold one or none
    BigLimits,
    /// A fifth of renders show a huge list, and every long list is read from a random depth
    DeepPaging,
    /// Half of all writes delete or restore a link in the middle of a long list that is being read
    MidDeletes,
    /// Payloads are ten times TAO's
    FatPayloads,
    /// A fifth of renders sweep through all pages in order
    Crawler,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Workload {
    pub shape: Shape,
    /// The Zipf exponent of the pages' popularity.
    pub skew: f64,
    /// So many cold pages take the top ranks, once in each period; all others move down.
    pub drift_pages: u64,
    pub drift_period_ms: u64,
    pub mix: Mix,
    /// 0 for no writes.
    pub reads_per_write: u32,
    pub limit: u64,
    /// Of ranges on lists longer than the limit, those that start at a random depth.
    pub scroll_share: f64,
    /// Shares of renders.
    pub star_share: f64,
    pub just_written_share: f64,
    pub crawler_share: f64,
    /// A share of writes.
    pub mid_list_share: f64,
}

impl Workload {
    pub fn new(named: Named, users: u64, seed: u64) -> Workload {
        let shape = Shape { users, seed, empty_share: 0.45, payload_scale: 1.0 };
        let feed = Workload {
            shape,
            skew: 0.99,
            drift_pages: 1,
            drift_period_ms: 200,
            mix: Mix::TAO,
            reads_per_write: 500,
            limit: 10,
            scroll_share: 0.25,
            star_share: 0.0,
            just_written_share: 0.0,
            crawler_share: 0.0,
            mid_list_share: 0.0,
        };
        match named {
            Named::Feed => feed,
            Named::WeakSkew => Workload { skew: 0.6, ..feed },
            Named::MostlyEmpty => Workload { shape: Shape { empty_share: 0.9, ..shape }, ..feed },
            Named::MovingHotSet => Workload { drift_pages: 1009, drift_period_ms: 2000, ..feed },
            Named::JustWritten => Workload { just_written_share: 0.2, ..feed },
            Named::BigLimits => Workload { limit: 1000, ..feed },
            Named::DeepPaging => Workload { star_share: 0.2, scroll_share: 1.0, ..feed },
            Named::MidDeletes => Workload { star_share: 0.1, mid_list_share: 0.5, ..feed },
            Named::FatPayloads => Workload { shape: Shape { payload_scale: 10.0, ..shape }, ..feed },
            Named::Crawler => Workload { crawler_share: 0.2, ..feed },
        }
    }
}

/// The shares of range, object, link, count and time-range reads.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Mix([f64; 5]);

impl Mix {
    const TAO: Mix = Mix([0.409, 0.289, 0.157, 0.117, 0.028]);
    /// Two reads in ten are the ranges that lead from one round to the next.
    const LEADING_RANGES: f64 = 0.2;
}

impl FromStr for Mix {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Mix, Self::Err> {
        let weights: Option<Vec<f64>> =
            text.split(',').map(|weight| weight.parse().ok().filter(|w| (0.0..1e9).contains(w))).collect();
        let weights: [f64; 5] = weights.and_then(|w| w.try_into().ok()).ok_or("give five weights")?;
        let shares = weights.map(|weight| weight / weights.iter().sum::<f64>());
        (shares[0] >= Mix::LEADING_RANGES)
            .then_some(Mix(shares))
            .ok_or("ranges must be a fifth or more, since they lead from one round to the next")
    }
}

/// Draws pages by Zipf's law. A page enters at the top without warning, and then fades.
///
/// The drift follows the wall clock, so generators on several machines agree on what is hot.
struct Popularity {
    ranks: Zipf<f64>,
    users: u64,
    drift_pages: u64,
    drift_period_ms: u64,
}

impl Popularity {
    fn new(workload: &Workload) -> Popularity {
        let Workload { shape: Shape { users, .. }, skew, drift_pages, drift_period_ms, .. } = *workload;
        let ranks = Zipf::new(users as f64, skew).expect("the arguments were checked");
        Popularity { ranks, users, drift_pages, drift_period_ms }
    }

    /// A user's number, not yet reduced to the number of users.
    fn draw(&self, rng: &mut SmallRng, unix_ms: u64) -> u64 {
        unix_ms / self.drift_period_ms * self.drift_pages + self.users - rng.sample(self.ranks) as u64
    }
}

fn pick<T: Copy>(rng: &mut SmallRng, choices: &[T]) -> T {
    choices[rng.random_range(0..choices.len())]
}
