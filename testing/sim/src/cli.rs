//! `liana-sim`: many seeds on every core.

use std::num::NonZero;
use std::ops::Range;
use std::sync::Mutex;
use std::time::Instant;

use anyhow::{Result, ensure};

use crate::scenario::{Totals, simulate, simulate_damage};

#[derive(Debug, clap::Args)]
pub struct Args {
    /// One seed, or a range such as 0..2000
    #[arg(long, default_value = "0..2000", value_parser = parse_seeds)]
    seeds: Range<u64>,
    /// Damage the disks, within what the cluster must repair and beyond
    #[arg(long)]
    damage: bool,
    /// Print every message, command and fault
    #[arg(long)]
    trace: bool,
    /// [default: one for each core]
    #[arg(long)]
    threads: Option<NonZero<usize>>,
    /// Stop once this many seeds have failed
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u64).range(1..))]
    failures: u64,
}

struct Progress {
    seeds: Range<u64>,
    totals: Totals,
    failed: u64,
}

pub fn run(args: Args) -> Result<()> {
    let threads = args.threads.or(std::thread::available_parallelism().ok()).filter(|_| !args.trace);
    let (progress, began) =
        (Progress { seeds: args.seeds.clone(), totals: Totals::default(), failed: 0 }, Instant::now());
    let progress = Mutex::new(progress);
    std::thread::scope(|scope| {
        for _ in 0..threads.map_or(1, NonZero::get) {
            scope.spawn(|| work(&args, &progress));
        }
    });
    let Progress { totals, failed, .. } = progress.into_inner().expect("no holder panics");
    println!("{} seeds passed, in {:.1?}\n{totals}", totals.runs, began.elapsed());
    let flag = if args.damage { " --damage" } else { "" };
    ensure!(failed == 0, "{failed} seeds failed; replay one with: liana-sim{flag} --trace --seeds SEED");
    Ok(())
}

fn work(args: &Args, progress: &Mutex<Progress>) {
    let progress = || progress.lock().expect("no holder panics");
    let next = || Some(progress()).filter(|progress| progress.failed < args.failures)?.seeds.next();
    let simulate = if args.damage { simulate_damage } else { simulate };
    while let Some(seed) = next() {
        match simulate(seed, args.trace) {
            Ok(totals) => progress().totals.add(totals),
            Err(violation) => {
                println!("seed {seed} broke {violation}");
                progress().failed += 1;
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
