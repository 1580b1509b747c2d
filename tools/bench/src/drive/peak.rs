//! Finds the highest rate at which a trial passes.

use std::time::{Duration, Instant};

use anyhow::Context;

use super::{Bench, Pace, Trial};
use crate::report::Report;
use crate::targets::Target;

const WARMING_IN_FLIGHT: usize = 512;
/// The search starts at this share of the rate that the closed loop of the warm-up reached.
const FIRST_SHARE: f64 = 0.7;
const MIN_FIRST_RATE: f64 = 10.0;
/// Until a trial fails, each trial raises the rate by this factor.
const GROWTH: f64 = 1.4;
const TRIAL_WARM_UP: Duration = Duration::from_secs(2);
/// The search ends when the ratio of a failed rate to a passed rate is this small.
const PRECISION: f64 = 1.04;

/// Warms the caches, then runs trials of `length` until the rate is known or `budget` is spent.
/// Returns the fastest trial that passed. A wrong answer at any rate is an error.
pub fn peak(
    bench: &Bench<impl Target>,
    warm_up: Duration,
    length: Duration,
    budget: Duration,
) -> anyhow::Result<Report> {
    let began = Instant::now();
    let pace = Pace::Closed(WARMING_IN_FLIGHT);
    let warm = bench.run(Trial { pace, warm_up: warm_up * 3 / 4, length: warm_up / 4 })?;
    warm.require_right_answers()?;
    println!("warmed up, at {:.0} renders/s in a closed loop", warm.finished_per_second());
    let mut search = Search {
        first: (FIRST_SHARE * warm.finished_per_second()).max(MIN_FIRST_RATE),
        passed: None,
        failed: None,
    };
    let mut best = None;
    while let Some(rate) = search.next_rate()
        && began.elapsed() + TRIAL_WARM_UP + length <= budget
    {
        let report = bench.run(Trial { pace: Pace::Open(rate), warm_up: TRIAL_WARM_UP, length })?;
        report.require_right_answers()?;
        println!("{}", report.one_line());
        if report.failure_reason().is_none() {
            search.passed = Some(rate);
            best = Some(report);
        } else {
            search.failed = Some(rate);
        }
    }
    best.context("no trial passed in the time allowed")
}

/// A bisection on a logarithmic scale, between the highest rate that passed and the lowest that failed.
struct Search {
    first: f64,
    passed: Option<f64>,
    failed: Option<f64>,
}

impl Search {
    fn next_rate(&self) -> Option<f64> {
        match (self.passed, self.failed) {
            (None, None) => Some(self.first),
            (None, Some(failed)) => Some(failed / 2.0),
            (Some(passed), None) => Some(passed * GROWTH),
            (Some(passed), Some(failed)) if failed / passed > PRECISION => Some((passed * failed).sqrt()),
            (Some(_), Some(_)) => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_search_closes_in_on_the_limit_from_above_or_below() {
        for first in [300.0, 900.0, 5000.0] {
            let mut search = Search { first, passed: None, failed: None };
            while let Some(rate) = search.next_rate() {
                if rate <= 1000.0 {
                    search.passed = Some(rate);
                } else {
                    search.failed = Some(rate);
                }
            }
            assert!((1000.0 / PRECISION..=1000.0).contains(&search.passed.unwrap()));
        }
    }
}
