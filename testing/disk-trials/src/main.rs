//! Tests promise 9, "no silent loss", with real processes, real RocksDB and a real file system.
//!
//! A *trial* starts the `liana` program, writes through a stock Redis client, and records every acknowledged
//! write in a [`ledger`]. It then injects a disk fault, and compares the nodes' answers with the ledger.
//! There are two kinds of trial:
//!
//! - A [`damage`] trial corrupts, truncates or deletes random files. The nodes may then refuse reads, but
//!   must never answer wrongly, and must report what they have lost.
//! - A [`power`] trial cuts the power of the nodes' file system. The nodes must then lose nothing at all.
//!
//! The tool shares no code with the server, and knows nothing of its file formats.
//!
//! A seed fixes a trial's cluster, writes and faults. It does not fix the timing, so the exact bytes of the
//! files differ between runs. The folder of a failed trial is therefore kept, with the nodes' logs and a
//! `trial.log` of each step.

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

use anyhow::{Context, Result};
use clap::{Parser, ValueEnum};

/// Damages the files of real Liana nodes or cuts their power, and checks that no write is silently lost
#[derive(Parser)]
struct Arguments {
    /// The kind of fault to inject
    kind: Kind,
    /// How many trials to run. A power trial has three power cuts, or six if it has three voters
    #[arg(long, default_value_t = 10)]
    trials: u64,
    /// The first trial's seed
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// Make each store a scale model of a large one, whose write buffers have grown and whose feed is in segments
    #[arg(long)]
    deep: bool,
    /// How many trials run at once [default: one for each core, up to 16]
    #[arg(long)]
    jobs: Option<NonZero<u16>>,
    /// The program to test [default: the `liana` in this program's folder]
    #[arg(long, value_name = "FILE")]
    liana: Option<PathBuf>,
    /// The first port to use. Each job uses ten ports
    #[arg(long, default_value_t = 14_000)]
    port: u16,
    /// How long the nodes may take to start, to heal, or to report a loss
    #[arg(long, value_name = "SECONDS", default_value_t = 90)]
    timeout: u64,
}

#[derive(Clone, Copy, ValueEnum)]
enum Kind {
    /// Random damage to random files
    Damage,
    /// Power cuts on ext4. These trials need root and loop devices, and are skipped otherwise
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
        Kind::Power => {
            power::check_support().context("power cuts need root, a loop device and mkfs.ext4")?;
            runner::run(arguments, power::run)
        }
    }
}
