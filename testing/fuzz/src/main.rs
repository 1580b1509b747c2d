//! Feeds bad input to the production logic, and demands no panic, no hang and no unbounded allocation.
//!
//! Inputs come in *rounds*. A round starts from nothing and follows from its seed, so one that fails can
//! be run again alone. `cargo test` runs a few rounds of each target, and `make fuzz` many.

mod bytes;
mod commands;
mod rig;
mod targets;
mod watch;

use std::num::NonZero;
use std::ops::Range;
use std::time::Instant;

use clap::{Parser, ValueEnum};
use rand::SeedableRng;
use rand::rngs::SmallRng;

use crate::watch::{Figures, ROUND, Round};

#[derive(Parser)]
struct Arguments {
    target: Target,
    #[arg(long, default_value_t = 10_000_000)]
    inputs: u64,
    /// The first round's
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// [default: one for each core, up to 8]
    #[arg(long)]
    threads: Option<NonZero<usize>>,
}

#[derive(Clone, Copy, Debug, ValueEnum)]
enum Target {
    Clients,
    Peers,
    Tokens,
}

fn fuzz(target: Target, seeds: Range<u64>, threads: usize) -> anyhow::Result<Figures> {
    let play: fn(&mut SmallRng, &mut Round) = match target {
        Target::Clients => targets::clients::play,
        Target::Peers => targets::peers::play,
        Target::Tokens => targets::tokens::play,
    };
    watch::rounds(seeds, threads, move |seed, round| play(&mut SmallRng::seed_from_u64(seed), round))
}

fn main() -> anyhow::Result<()> {
    let (Arguments { target, inputs, seed, threads }, began) = (Arguments::parse(), Instant::now());
    let cores = std::thread::available_parallelism().map_or(1, NonZero::get);
    let Figures { inputs, accepted, slowest, hungriest } =
        fuzz(target, seed..seed + inputs.div_ceil(ROUND), threads.map_or(cores.min(8), NonZero::get))?;
    println!(
        "{target:?}: {inputs} inputs, {accepted} of them past the parser, in {:.0?}; \
         no panic and no hang; the slowest took {slowest:.1?}, and the hungriest {} KiB",
        began.elapsed(),
        hungriest >> 10
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bad_input_does_no_harm_though_much_of_it_gets_past_the_parser() {
        for &target in Target::value_variants() {
            let figures = fuzz(target, 0..400, 2).unwrap();
            assert!((10..90).contains(&(100 * figures.accepted / figures.inputs)), "{target:?}: {figures:?}");
        }
    }
}
