//! `liana fault`: injects a fault into a running `liana dev`.

use std::path::PathBuf;

use crate::control::{self, Action};

/// The arguments of `liana fault`.
#[derive(Debug, clap::Args)]
pub struct Args {
    /// The folder of the running `liana dev`
    #[arg(long)]
    dir: PathBuf,
    #[command(subcommand)]
    action: Action,
}

/// Returns once the action is in force.
pub fn run(args: Args) -> anyhow::Result<()> {
    control::send_action(&args.dir, args.action)
}
