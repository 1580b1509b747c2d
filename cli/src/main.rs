//! The `liana` program: arguments and assembly.

mod serve;

use std::process::ExitCode;

use clap::{Parser, Subcommand};

/// It serves RocksDB too, and returns freed memory even from threads that have gone idle. Its options are in
/// `.cargo/config.toml`.
#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

/// An open TAO: a social graph in replicated shards, served from caches in every region.
#[derive(Parser)]
#[command(version)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Run a server: every tier in one process, or one node of a cluster
    Serve(serve::Args),
    /// Show health, lag and under-replicated shards. It fails unless all is well
    Status(liana_admin::status::Args),
    /// Write the cluster file and the keys for real machines
    Init(liana_dev::init::Args),
    /// Start a new cluster's history, once, on its running nodes
    Bootstrap(liana_admin::bootstrap::Args),
    /// Add a user or a node's certificate to a cluster's keys
    Keys(liana_security::cli::Args),
    /// Run a whole cluster on this machine, with delay between regions
    Dev(liana_dev::dev::Args),
    /// Strike a running `liana dev`: kill, pause, stall, starve, isolate, cut or heal; or add a node to it
    Fault(liana_dev::fault::Args),
    /// Load objects or links from CSV or JSON lines
    Import(liana_data::import::Args),
    /// Write the objects or links of one type, as `liana import` reads them
    Export(liana_data::export::Args),
    /// Copy a live cluster to a folder, with every write acknowledged so far
    Backup(liana_data::backup::take::Args),
    /// Fill an empty cluster, of any shape, from a backup
    Restore(liana_data::backup::restore::Args),
    /// Compare a live cluster's replicas, counts and inverse links
    Check(liana_data::check::Args),
    /// List what survives of lost shards, and start them again from a copy when told
    Recover(liana_admin::recover::Args),
    /// Add, remove or replace nodes, move a shard's home, or drain a region, while the cluster serves
    Reconfigure(liana_admin::reconfigure::Args),
    /// Generate a graph, drive feed renders against a cluster, and check every answer
    Bench(liana_bench::Arguments),
    /// Record what clients see while a cluster fails, and check it against every promise
    Verify(liana_verify::Args),
}

fn run(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Serve(args) => serve::run(args),
        Command::Status(args) => liana_admin::status::run(args),
        Command::Init(args) => liana_dev::init::run(args),
        Command::Bootstrap(args) => liana_admin::bootstrap::run(args),
        Command::Keys(args) => liana_security::cli::run(args),
        Command::Dev(args) => liana_dev::dev::run(args),
        Command::Fault(args) => liana_dev::fault::run(args),
        Command::Import(args) => liana_data::import::run(args),
        Command::Export(args) => liana_data::export::run(args),
        Command::Backup(args) => liana_data::backup::take::run(args),
        Command::Restore(args) => liana_data::backup::restore::run(args),
        Command::Check(args) => liana_data::check::run(args),
        Command::Recover(args) => liana_admin::recover::run(args),
        Command::Reconfigure(args) => liana_admin::reconfigure::run(args),
        Command::Bench(args) => liana_bench::run(args),
        Command::Verify(args) => liana_verify::run(args),
    }
}

/// `println!` panics when its reader has gone, as in `liana status | head`. Other programs are ended by SIGPIPE then,
/// without a word, but here that signal must stay off for the sake of the sockets.
fn end_quietly_when_unread() {
    const AS_BY_SIGPIPE: i32 = 128 + 13;
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| match panic.payload().downcast_ref::<String>() {
        Some(text) if text.starts_with("failed printing to") && text.contains("Broken pipe") => {
            std::process::exit(AS_BY_SIGPIPE)
        }
        _ => report(panic),
    }));
}

fn main() -> ExitCode {
    end_quietly_when_unread();
    match run(Arguments::parse().command) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}
