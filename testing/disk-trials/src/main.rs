//! Tests the promise of no silent loss on real processes, real RocksDB and a real file system.
//!
//! The tool shares no code with the server. It runs the `liana` program, writes through a stock Redis client, and
//! records every acknowledged write in a [ledger]. It then either [damages files](damage) or [cuts the power](power),
//! and compares what the nodes answer with the ledger.
//!
//! A seed fixes a trial's cluster, writes and faults. It does not fix the timing, and so not the exact bytes of the
//! files. The folder of a trial that fails is therefore kept, with the nodes' logs and an account of each step.

mod client;
mod cluster;
mod damage;
mod files;
mod ledger;
mod power;
mod runner;
mod trial;
mod workload;

use std::num::NonZero;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use clap::{Parser, ValueEnum};

#[derive(Parser)]
struct Arguments {
    kind: Kind,
    /// How many trials to run. A trial of power cuts has three cuts, and three more if it has three voters
    #[arg(long, default_value_t = 10)]
    trials: u64,
    /// The first trial's seed
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// How many trials run at once [default: one for each core, up to 16]
    #[arg(long)]
    jobs: Option<NonZero<u16>>,
    /// The program to test [default: the `liana` beside this one]
    #[arg(long, value_name = "FILE")]
    liana: Option<PathBuf>,
    /// The first port. Each job takes ten
    #[arg(long, default_value_t = 14_000)]
    port: u16,
    /// How long the nodes may take to start, to heal, or to report a loss
    #[arg(long, value_name = "SECONDS", default_value_t = 90)]
    patience: u64,
}

#[derive(Clone, Copy, ValueEnum)]
enum Kind {
    /// Random damage to random files
    Damage,
    /// Power cuts on ext4. They need root and loop devices, and are skipped without them
    Power,
}

fn main() -> ExitCode {
    match run(&Arguments::parse()) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}

fn run(arguments: &Arguments) -> Result<()> {
    match arguments.kind {
        Kind::Damage => runner::run(arguments, damage::run),
        Kind::Power => match power::check_support() {
            Ok(()) => runner::run(arguments, power::run),
            Err(reason) => {
                println!("SKIPPED: power cuts, which need root, a loop device and mkfs.ext4: {reason:#}");
                Ok(())
            }
        },
    }
}
