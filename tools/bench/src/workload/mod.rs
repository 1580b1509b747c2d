//! What the simulated users do. `journal/benchmark-workload.md` gives the reasons.

mod plan;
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

use crate::graph::GraphSpec;

/// The predefined workloads.
#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
pub enum WorkloadName {
    /// The standard feed benchmark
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

/// The parameters of the graph and of its traffic.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Workload {
    pub spec: GraphSpec,
    /// The Zipf exponent of the pages' popularity.
    pub skew: f64,
    /// In each drift period, this many cold pages take the top ranks, and all other pages move down.
    pub drift_pages: u64,
    pub drift_period_ms: u64,
    pub mix: Mix,
    /// Reads for each write, or 0 for no writes.
    pub reads_per_write: u32,
    /// The links that a range asks for.
    pub limit: u64,
    /// The share of ranges over long lists that start at a random depth.
    pub scroll_share: f64,
    /// The shares of renders that show a celebrity post, that show a post just written in another region, and that
    /// sweep through the pages in order.
    pub celebrity_share: f64,
    pub just_written_share: f64,
    pub crawler_share: f64,
    /// The share of writes that delete or restore a link in the middle of a long list.
    pub mid_list_share: f64,
}

impl Workload {
    pub fn new(named: WorkloadName, users: u64, seed: u64) -> Workload {
        let spec = GraphSpec { users, seed, empty_share: 0.45, payload_scale: 1.0 };
        let feed = Workload {
            spec,
            skew: 0.99,
            drift_pages: 1,
            drift_period_ms: 200,
            mix: Mix::TAO,
            reads_per_write: 500,
            limit: 10,
            scroll_share: 0.25,
            celebrity_share: 0.0,
            just_written_share: 0.0,
            crawler_share: 0.0,
            mid_list_share: 0.0,
        };
        match named {
            WorkloadName::Feed => feed,
            WorkloadName::WeakSkew => Workload { skew: 0.6, ..feed },
            WorkloadName::MostlyEmpty => Workload { spec: GraphSpec { empty_share: 0.9, ..spec }, ..feed },
            WorkloadName::MovingHotSet => Workload { drift_pages: 1009, drift_period_ms: 2000, ..feed },
            WorkloadName::JustWritten => Workload { just_written_share: 0.2, ..feed },
            WorkloadName::BigLimits => Workload { limit: 1000, ..feed },
            WorkloadName::DeepPaging => Workload { celebrity_share: 0.2, scroll_share: 1.0, ..feed },
            WorkloadName::MidDeletes => Workload { celebrity_share: 0.1, mid_list_share: 0.5, ..feed },
            WorkloadName::FatPayloads => Workload { spec: GraphSpec { payload_scale: 10.0, ..spec }, ..feed },
            WorkloadName::Crawler => Workload { crawler_share: 0.2, ..feed },
        }
    }

    /// Only for a workload that has writes.
    pub fn writes_per_render(&self) -> f64 {
        f64::from(READS_PER_RENDER) / f64::from(self.reads_per_write)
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
        if shares[0] >= Mix::LEADING_RANGES {
            Ok(Mix(shares))
        } else {
            Err("ranges must be a fifth or more, since they lead from one round to the next")
        }
    }
}

/// Draws pages by Zipf's law. A page enters at the top without warning, and then fades.
///
/// The drift follows the wall clock, so load generators on several machines agree on what is hot.
struct Popularity {
    ranks: Zipf<f64>,
    users: u64,
    drift_pages: u64,
    drift_period_ms: u64,
}

impl Popularity {
    fn new(workload: &Workload) -> Popularity {
        let Workload { spec: GraphSpec { users, .. }, skew, drift_pages, drift_period_ms, .. } = *workload;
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
