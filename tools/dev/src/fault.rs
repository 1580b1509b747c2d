//! `liana fault`: strikes a running `liana dev`.

use std::path::PathBuf;

use crate::control::{self, Action};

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
    control::ask(&args.dir, args.action)
}
