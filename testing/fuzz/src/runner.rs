//! Runs rounds on several threads, and detects a panic, a hang or a large allocation.

use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::mpsc;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};

/// Each round ends after this many inputs.
pub const INPUTS_PER_ROUND: u64 = 250;
/// A round normally takes milliseconds. This leaves room for a machine that is busy with other work.
const HANG_TIMEOUT: Duration = Duration::from_secs(60);
/// The most that one input may make all nodes hold at once. No input is longer than a few hundred KiB.
const MAX_ALLOCATION: u64 = 32 << 20;

/// Totals over the inputs of one or more rounds.
#[derive(Clone, Copy, Debug, Default)]
pub struct Stats {
    pub inputs: u64,
    /// The inputs that got past the parser. A fuzzer whose inputs are all rejected tests little.
    pub accepted: u64,
    /// The longest that one input took.
    pub slowest: Duration,
    /// The most bytes that one input had allocated at a time.
    pub peak_allocation: u64,
}

/// Measures the inputs of one round.
#[derive(Default)]
pub struct Round(Stats);

impl Stats {
    fn add(&mut self, other: Stats) {
        self.inputs += other.inputs;
        self.accepted += other.accepted;
        self.slowest = self.slowest.max(other.slowest);
        self.peak_allocation = self.peak_allocation.max(other.peak_allocation);
    }
}

impl Round {
    pub fn is_over(&self) -> bool {
        self.0.inputs >= INPUTS_PER_ROUND
    }

    /// Measures one input. `send_input` hands it to the code under test, and returns whether it got past the
    /// parser.
    pub fn input(&mut self, send_input: impl FnOnce() -> bool) {
        let began = Instant::now();
        let mut accepted = false;
        let peak_allocation = allocation_counter::measure(|| accepted = send_input()).bytes_max;
        assert!(peak_allocation <= MAX_ALLOCATION, "one input allocated {peak_allocation} bytes");
        self.0.add(Stats { inputs: 1, accepted: accepted.into(), slowest: began.elapsed(), peak_allocation });
    }
}

/// Runs one round for each seed. Stops at the first round that fails, and names its seed in the error.
pub fn run_rounds(
    seeds: Range<u64>,
    threads: usize,
    run_round: impl Fn(u64, &mut Round) + Copy + Send + 'static,
) -> Result<Stats> {
    let start = |thread| {
        let (report, reports) = mpsc::sync_channel(64);
        let seeds = seeds.clone();
        std::thread::spawn(move || {
            seeds.skip(thread).step_by(threads).all(|seed| {
                let mut round = Round::default();
                let outcome = catch_unwind(AssertUnwindSafe(|| run_round(seed, &mut round)));
                // Sending fails once the main thread has stopped at a failure, which ends this thread too.
                report.send(outcome.ok().map(|()| round.0)).is_ok()
            })
        });
        reports
    };
    let reports = (0..threads).map(start).collect::<Vec<_>>();
    let mut total = Stats::default();
    for (seed, reports) in seeds.clone().zip(reports.iter().cycle()) {
        match reports.recv_timeout(HANG_TIMEOUT) {
            Ok(Some(stats)) => total.add(stats),
            Ok(None) => bail!("a round failed; run it again with --inputs 1 --seed {seed}"),
            Err(_) => bail!("a round hangs; run it again with --inputs 1 --seed {seed}"),
        }
    }
    Ok(total)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_panic_or_a_large_allocation_fails_its_round() {
        let panicking = run_rounds(0..9, 2, |seed, round| round.input(|| [true; 5][seed as usize]));
        assert!(panicking.unwrap_err().to_string().ends_with("--seed 5"));
        let allocating = |seed, round: &mut Round| {
            round.input(|| std::hint::black_box(vec![0_u8; (seed as usize) << 24]).is_empty())
        };
        assert!(run_rounds(0..9, 2, allocating).unwrap_err().to_string().ends_with("--seed 3"));
    }
}
