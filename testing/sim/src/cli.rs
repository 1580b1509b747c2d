//! The command line of `liana-sim`, which runs a range of seeds on several threads.

use std::num::NonZero;
use std::ops::Range;
use std::sync::Mutex;
use std::time::Instant;

use anyhow::{Result, ensure};
use liana_isolation::Mix;

use crate::scenario::{
    Totals, simulate, simulate_damage, simulate_fleet, simulate_isolation, simulate_upkeep,
};
use crate::shrinking;

/// The options of `liana-sim`.
#[derive(Debug, clap::Args)]
pub struct Args {
    /// One seed, or a range such as 0..2000
    #[arg(long, default_value = "0..2000", value_parser = parse_seeds)]
    seeds: Range<u64>,
    /// Damage the disks too, both within what the cluster must repair and beyond it
    #[arg(long)]
    damage: bool,
    /// Run only the trials of automatic repair, which otherwise follow one seed in 50
    #[arg(long, conflicts_with = "damage")]
    controller: bool,
    /// Run only the contests of isolated blocks, which otherwise follow one seed in 10
    #[arg(long, conflicts_with_all = ["damage", "controller"])]
    isolation: bool,
    /// Run the controller in five regions with two copies, through one change and lasting faults
    #[arg(long, conflicts_with_all = ["damage", "controller", "isolation"])]
    fleet: bool,
    /// Give some limits tiny values, and end time slices at random. It needs the build of scripts/test/assertions.sh
    #[arg(long)]
    shrink: bool,
    /// Print every message, command and fault
    #[arg(long)]
    trace: bool,
    /// How many seeds to run at once [default: one for each core]
    #[arg(long)]
    threads: Option<NonZero<usize>>,
    /// Stop once this many seeds have failed
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u64).range(1..))]
    failures: u64,
}

/// What the threads share: the seeds that are still to run, and the results so far.
struct Progress {
    seeds: Range<u64>,
    totals: Totals,
    failed: u64,
}

/// Runs the seeds and prints their totals. Returns an error if any seed broke a promise.
pub fn run(args: Args) -> Result<()> {
    ensure!(
        !args.shrink || shrinking::IS_AVAILABLE,
        "this build has constant limits; use scripts/test/assertions.sh"
    );
    let began = Instant::now();
    let progress = Mutex::new(Progress { seeds: args.seeds.clone(), totals: Totals::default(), failed: 0 });
    std::thread::scope(|scope| {
        for _ in 0..thread_count(&args) {
            scope.spawn(|| run_seeds(&args, &progress));
        }
    });
    let Progress { totals, failed, .. } = progress.into_inner().expect("no thread panics with the lock");
    println!("{} seeds passed, in {:.1?}\n{totals}", totals.runs, began.elapsed());
    let flag = if args.damage {
        " --damage"
    } else if args.controller {
        " --controller"
    } else if args.isolation {
        " --isolation"
    } else if args.fleet {
        " --fleet"
    } else {
        ""
    };
    let shrink = if args.shrink { " --shrink" } else { "" };
    ensure!(
        failed == 0,
        "{failed} seeds failed; replay one with: liana-sim{flag}{shrink} --trace --seeds SEED"
    );
    Ok(())
}

fn thread_count(args: &Args) -> usize {
    // The traces of several seeds would be interleaved.
    if args.trace {
        return 1;
    }
    args.threads.or(std::thread::available_parallelism().ok()).map_or(1, NonZero::get)
}

fn run_seeds(args: &Args, progress: &Mutex<Progress>) {
    let lock = || progress.lock().expect("no thread panics with the lock");
    let next_seed = || {
        let mut progress = lock();
        if progress.failed < args.failures { progress.seeds.next() } else { None }
    };
    let simulate = if args.damage {
        simulate_damage
    } else if args.controller {
        simulate_upkeep
    } else if args.fleet {
        simulate_fleet
    } else if args.isolation {
        |seed, trace| simulate_isolation(seed, trace, Mix::Isolated)
    } else {
        simulate
    };
    while let Some(seed) = next_seed() {
        let run = || simulate(seed, args.trace);
        match if args.shrink { shrinking::with_shrunk_limits(seed, run) } else { run() } {
            Ok(totals) => lock().totals.add(totals),
            Err(violation) => {
                println!("seed {seed} broke {violation}");
                lock().failed += 1;
            }
        }
    }
}

fn parse_seeds(text: &str) -> Result<Range<u64>> {
    let seeds = match text.split_once("..") {
        Some((first, end)) => first.parse()?..end.parse()?,
        None => text.parse().map(|seed: u64| seed..seed.saturating_add(1))?,
    };
    ensure!(!seeds.is_empty(), "that range has no seeds");
    Ok(seeds)
}
