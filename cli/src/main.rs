//! The `liana` program. It parses the command line, and calls the crate that implements each command.

mod allocator;
mod completions;
mod passwords;
mod paths;
mod serve;

use std::process::ExitCode;

use clap::{CommandFactory, FromArgMatches, Parser, Subcommand};

/// An open TAO: a social graph in replicated shards, served from caches in every region.
#[derive(Parser)]
#[command(version)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Run a server: a standalone one, with a leader and a follower in one process, or one node of a cluster
    Serve(serve::Args),
    /// Run beside an application, and route, batch, hedge and retry the commands of its stock Redis clients
    Proxy(serve::ProxyArgs),
    /// Show the cluster's health, lag and under-replicated shards. Exits with 1 unless the cluster is healthy
    Status(liana_admin::status::Args),
    /// Write the cluster file and the keys for a new cluster on real machines
    Init(liana_dev::init::Args),
    /// Initialize a new cluster, once, after its nodes have been started
    Bootstrap(liana_admin::bootstrap::Args),
    /// Add, rotate and revoke a cluster's passwords and certificates
    Keys(liana_security::cli::Args),
    /// Run a whole cluster on this machine, with delay between regions
    Dev(liana_dev::dev::Args),
    /// Inject a fault into a running `liana dev`, heal it, or add a node
    Fault(liana_dev::fault::Args),
    /// Load objects or links from CSV or JSON lines
    Import(liana_data::import::Args),
    /// Copy PostgreSQL tables into Liana, and keep them in step by logical replication
    Follow(liana_postgres::Args),
    /// Write the objects or links of one type to CSV or JSON lines
    Export(liana_data::export::Args),
    /// Print the change feed as JSON lines, from a checkpoint or after a snapshot
    Changes(liana_data::changes::Args),
    /// Back up a live cluster to a folder or to object storage, once or continuously
    Backup(liana_data::backup::create::Args),
    /// Restore a backup into an empty cluster of any size
    Restore(liana_data::backup::restore::Args),
    /// Give what changed between two times its earlier state, from a continuous backup
    Undo(liana_data::backup::undo::Args),
    /// Check that a live cluster's replicas, counts and inverse links are consistent
    Check(liana_data::check::Args),
    /// List the surviving copies of lost shards, and restart those shards from a chosen copy
    Recover(liana_admin::recover::Args),
    /// Add, remove or replace nodes, move a shard's home, or drain a region, while the cluster serves
    Reconfigure(liana_admin::reconfigure::Args),
    /// Restart the nodes in safe waves, for an upgrade or a new setting, as fast as the caches stay warm
    Roll(liana_admin::roll::Args),
    /// Show which releases the nodes run, or finalise a rolling upgrade
    Upgrade(liana_admin::upgrade::Args),
    /// Generate a graph, run feed renders against a cluster, and check every answer
    Bench(liana_bench::Arguments),
    /// Record what clients see while a cluster fails, and check it against every promise
    Verify(liana_verify::Args),
    /// Print the script that completes these commands and their flags in a shell
    Completions(completions::Args),
}

fn parse() -> anyhow::Result<Command> {
    passwords::refuse_in_addresses(Arguments::command())?;
    let matches = paths::refusing_urls(Arguments::command()).try_get_matches();
    let arguments = matches.and_then(|matches| Arguments::from_arg_matches(&matches));
    Ok(arguments.unwrap_or_else(|error| passwords::exit_with(&error)).command)
}

fn run(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Serve(args) => serve::run(args),
        Command::Proxy(args) => serve::run_proxy(args),
        Command::Status(args) => liana_admin::status::run(args),
        Command::Init(args) => liana_dev::init::run(args),
        Command::Bootstrap(args) => liana_admin::bootstrap::run(args),
        Command::Keys(args) => liana_security::cli::run(args),
        Command::Dev(args) => liana_dev::dev::run(args),
        Command::Fault(args) => liana_dev::fault::run(args),
        Command::Import(args) => liana_data::import::run(args),
        Command::Follow(args) => liana_postgres::run(args),
        Command::Export(args) => liana_data::export::run(args),
        Command::Changes(args) => liana_data::changes::run(args),
        Command::Backup(args) => liana_data::backup::create::run(args),
        Command::Restore(args) => liana_data::backup::restore::run(args),
        Command::Undo(args) => liana_data::backup::undo::run(args),
        Command::Check(args) => liana_data::check::run(args),
        Command::Recover(args) => liana_admin::recover::run(args),
        Command::Reconfigure(args) => liana_admin::reconfigure::run(args),
        Command::Roll(args) => liana_admin::roll::run(args),
        Command::Upgrade(args) => liana_admin::upgrade::run(args),
        Command::Bench(args) => liana_bench::run(args),
        Command::Verify(args) => liana_verify::run(args),
        Command::Completions(args) => completions::run(args, Arguments::command()),
    }
}

const SIGPIPE_EXIT_STATUS: u8 = 128 + 13;

/// Exits silently when the reader of standard output has closed it, as in `liana check | head`.
///
/// SIGPIPE would end most programs then, but it must stay ignored here because of the sockets, so `println!` panics
/// instead. This hook turns that panic into the exit status that SIGPIPE gives.
fn exit_quietly_on_broken_pipe() {
    let default_hook = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| match panic.payload().downcast_ref::<String>() {
        Some(text) if text.starts_with("failed printing to") && text.contains("Broken pipe") => {
            std::process::exit(SIGPIPE_EXIT_STATUS.into())
        }
        _ => default_hook(panic),
    }));
}

fn main() -> ExitCode {
    liana_node::set_allocator_purge(allocator::purge);
    exit_quietly_on_broken_pipe();
    match parse().and_then(run) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) if error.is::<liana_data::changes::OutputClosed>() => SIGPIPE_EXIT_STATUS.into(),
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}
