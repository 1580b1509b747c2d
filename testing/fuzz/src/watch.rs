//! Runs rounds, and notices a panic, a hang or a large allocation.

use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::mpsc;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};

/// How many inputs there are in a round.
pub const ROUND: u64 = 250;
/// A round takes milliseconds. This leaves room for a machine that is busy with other things.
const HANG: Duration = Duration::from_secs(60);
/// For one input and all that follows from it, on every node. No input is over a few hundred KiB.
const MAX_ALLOCATION: u64 = 32 << 20;

#[derive(Clone, Copy, Debug, Default)]
pub struct Figures {
    pub inputs: u64,
    pub accepted: u64,
    pub slowest: Duration,
    /// The most bytes that one input had allocated at a time.
    pub hungriest: u64,
}

#[derive(Default)]
pub struct Round(Figures);

impl Figures {
    fn add(&mut self, other: Figures) {
        self.inputs += other.inputs;
        self.accepted += other.accepted;
        self.slowest = self.slowest.max(other.slowest);
        self.hungriest = self.hungriest.max(other.hungriest);
    }
}

impl Round {
    pub fn is_over(&self) -> bool {
        self.0.inputs >= ROUND
    }

    /// `feed` hands over one input, and says whether it got past the parser.
    pub fn input(&mut self, feed: impl FnOnce() -> bool) {
        let (began, mut accepted) = (Instant::now(), false);
        let hungriest = allocation_counter::measure(|| accepted = feed()).bytes_max;
        assert!(hungriest <= MAX_ALLOCATION, "one input allocated {hungriest} bytes");
        self.0.add(Figures { inputs: 1, accepted: accepted.into(), slowest: began.elapsed(), hungriest });
    }
}

/// Stops at the first round that fails.
pub fn rounds(
    seeds: Range<u64>,
    threads: usize,
    play: impl Fn(u64, &mut Round) + Copy + Send + 'static,
) -> Result<Figures> {
    let start = |thread| {
        let ((report, reports), seeds) = (mpsc::sync_channel(64), seeds.clone());
        std::thread::spawn(move || {
            seeds.skip(thread).step_by(threads).all(|seed| {
                let mut round = Round::default();
                let played = catch_unwind(AssertUnwindSafe(|| play(seed, &mut round)));
                report.send(played.ok().map(|()| round.0)).is_ok()
            })
        });
        reports
    };
    let (reports, mut total) = ((0..threads).map(start).collect::<Vec<_>>(), Figures::default());
    for (seed, reports) in seeds.clone().zip(reports.iter().cycle()) {
        match reports.recv_timeout(HANG) {
            Ok(Some(figures)) => total.add(figures),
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
        let panicky = rounds(0..9, 2, |seed, round| round.input(|| [true; 5][seed as usize]));
        assert!(panicky.unwrap_err().to_string().ends_with("--seed 5"));
        let greedy = |seed, round: &mut Round| {
            round.input(|| std::hint::black_box(vec![0_u8; (seed as usize) << 24]).is_empty())
        };
        assert!(rounds(0..9, 2, greedy).unwrap_err().to_string().ends_with("--seed 3"));
    }
}
