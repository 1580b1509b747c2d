//! Fuzzers that feed bad input to the production logic, and demand no panic, no hang and no unbounded
//! allocation.
//!
//! There is one [target](targets) for each kind of input that a node takes from outside: clients' commands,
//! peers' messages, followers' messages and session tokens. Random bytes would rarely get past a parser, so each target generates
//! valid input and then mutates it. The targets use no coverage feedback, and keep no corpus.
//!
//! Inputs come in *rounds*. A round starts from a new cluster and is determined by its seed, so a round that
//! fails can be run again alone. `cargo test` runs a few rounds of each target, and `make fuzz` runs many.

mod commands;
mod harness;
mod mutation;
mod runner;
mod targets;

use std::num::NonZero;
use std::ops::Range;
use std::time::Instant;

use clap::{Parser, ValueEnum};
use rand::SeedableRng;
use rand::rngs::SmallRng;

use crate::runner::{INPUTS_PER_ROUND, Round, Stats};

/// Feeds bad input to leaders and followers in memory, and fails on a panic, a hang or a large allocation.
#[derive(Parser)]
struct Arguments {
    /// The kind of input
    target: Target,
    /// How many inputs to try, rounded up to whole rounds
    #[arg(long, default_value_t = 10_000_000)]
    inputs: u64,
    /// The seed of the first round
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// How many rounds to run at once [default: one for each core, up to 8]
    #[arg(long)]
    threads: Option<NonZero<usize>>,
}

#[derive(Clone, Copy, Debug, ValueEnum)]
enum Target {
    /// RESP commands
    Clients,
    /// RESP commands that pass through a proxy
    Proxy,
    /// Messages between nodes
    Peers,
    /// Messages that are sent with a follower's key
    Followers,
    /// Plans, which are parsed and carried out
    Plans,
    /// Session tokens
    Tokens,
}

fn fuzz(target: Target, seeds: Range<u64>, threads: usize) -> anyhow::Result<Stats> {
    let run_round: fn(&mut SmallRng, &mut Round) = match target {
        Target::Clients => targets::clients::run_round,
        Target::Proxy => targets::proxy::run_round,
        Target::Peers => targets::peers::run_round,
        Target::Followers => targets::followers::run_round,
        Target::Plans => targets::plans::run_round,
        Target::Tokens => targets::tokens::run_round,
    };
    runner::run_rounds(seeds, threads, move |seed, round| {
        run_round(&mut SmallRng::seed_from_u64(seed), round)
    })
}

fn main() -> anyhow::Result<()> {
    let Arguments { target, inputs, seed, threads } = Arguments::parse();
    let began = Instant::now();
    let cores = std::thread::available_parallelism().map_or(1, NonZero::get);
    let Stats { inputs, accepted, slowest, peak_allocation } = fuzz(
        target,
        seed..seed + inputs.div_ceil(INPUTS_PER_ROUND),
        threads.map_or(cores.min(8), NonZero::get),
    )?;
    println!(
        "{target:?}: {inputs} inputs, {accepted} of them past the parser, in {:.0?}; \
         no panic and no hang; the slowest took {slowest:.1?}, and the largest allocated {} KiB",
        began.elapsed(),
        peak_allocation >> 10
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bad_input_does_no_harm_though_much_of_it_gets_past_the_parser() {
        for &target in Target::value_variants() {
            let stats = fuzz(target, 0..400, 2).unwrap();
            assert!((10..90).contains(&(100 * stats.accepted / stats.inputs)), "{target:?}: {stats:?}");
        }
    }
}
