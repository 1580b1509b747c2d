//! `liana dev`: runs a whole cluster on this machine, with each node in its own process.
//!
//! This module starts the cluster and runs the supervisor's event loop. `running` holds the cluster's state and
//! carries out the actions of `liana fault`.

mod add_node;
mod folder;
mod notice;
mod plan;
mod processes;
mod ready;
mod resources;
mod running;
mod slow_disk;

use std::net::{SocketAddr, TcpListener};
use std::path::PathBuf;
use std::time::Instant;

use anyhow::{Context, Result, anyhow};
use liana_security::Credentials;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::signal::unix::{SignalKind, signal};

use crate::control;
use crate::relay::{self, NodeSet, Relay};
use crate::stalls::Stalls;
use folder::DevFolder;
use notice::print_notice;
use plan::{LayoutArgs, Plan, active_nodes};
use processes::Processes;
use resources::ResourceArgs;
use running::RunningCluster;
use slow_disk::SlowDisk;

/// The arguments of `liana dev`.
#[derive(Debug, clap::Args)]
pub struct Args {
    /// The folder for the cluster's data and logs. Run the same command again to resume the cluster
    #[arg(long)]
    dir: PathBuf,
    #[command(flatten)]
    layout: LayoutArgs,
    #[command(flatten)]
    resources: ResourceArgs,
    /// Use TLS and passwords, as a real cluster does. Run `. DIR/client.env` to give other `liana` commands the
    /// credentials
    #[arg(long)]
    secure: bool,
    /// Enable `liana fault slow-disk`. Leaders then bypass the page cache, as if the graph were larger than memory.
    /// Needs Linux and a C compiler
    #[arg(long)]
    disk_faults: bool,
}

/// Runs the cluster until SIGINT or SIGTERM.
pub fn run(args: Args) -> Result<()> {
    let plan = args.layout.plan()?;
    // Nothing is created until every check has passed. The folder is checked before the ports, because a cluster that
    // is already running in the folder is the likeliest reason why the ports are in use.
    let mut existing = None;
    if args.dir.exists() {
        let folder = DevFolder::lock(&args.dir)?;
        folder.check(&plan.cluster)?;
        existing = Some(folder);
    }
    plan.addresses.iter().try_for_each(check_free)?;
    let folder = match existing {
        Some(folder) => folder,
        None => DevFolder::lock(&args.dir)?,
    };
    folder.create_cluster_if_new(&plan.cluster)?;

    // The relay holds two file descriptors for each connection. If the limit cannot be raised, it may still be enough.
    let limit = getrlimit(Resource::Nofile);
    let _ = setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit });
    // The runtime's worker threads run the relay. The supervisor has this thread to itself, so it may block.
    let workers = (resources::cores() / 4).clamp(1, 8);
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(workers).enable_all().build()?;
    runtime.block_on(supervise(&args, &plan, &folder))
}

fn check_free(address: &SocketAddr) -> Result<()> {
    let refusal = |error| anyhow!("cannot listen on {address}: {error}; choose another --port");
    TcpListener::bind(address).map(drop).map_err(refusal)
}

async fn supervise(args: &Args, plan: &Plan, folder: &DevFolder) -> Result<()> {
    let cluster = &folder.latest_config()?;
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    let mut child_changed = signal(SignalKind::child())?;
    let mut requests = control::listen(&args.dir, plan.control).context("cannot listen for faults")?;
    let relay = Relay::start(cluster.clone(), relay::listen(plan.relay).context("cannot start the relay")?);
    let keys = if args.secure { Some(folder.keys(cluster)?) } else { None };
    let credentials = match &keys {
        Some(keys) => keys.operator()?,
        None => Credentials::default(),
    };
    let resources = args.resources.flags(cluster.nodes.len());
    let flags = |role| {
        resources(role)
            .into_iter()
            .chain(keys.iter().map(|keys| format!("--keys={}", keys.0.display())))
            .collect()
    };
    let slow_disk = if args.disk_faults { Some(SlowDisk::compile(&args.dir)?) } else { None };
    let mut processes = Processes::new(slow_disk)?;
    processes.register_new_nodes(folder, cluster, flags)?;
    let (by_hand, own): (NodeSet, NodeSet) =
        active_nodes(cluster).into_iter().partition(|&node| folder.was_added_by_hand(cluster, node));
    for node in by_hand {
        print_notice(&format!("{} was added by hand, so start it yourself", cluster.nodes[node].name));
    }
    processes.start(&own)?;
    let mut running = RunningCluster {
        plan,
        folder,
        keys: keys.as_ref(),
        flags: &flags,
        cluster: cluster.clone(),
        relay,
        processes,
        stalls: Stalls::default(),
        ready: false,
    };

    let mut readiness = std::pin::pin!(ready::bring_up(cluster, &own, folder, &credentials));
    loop {
        let next_change = running.apply_stalls();
        tokio::select! {
            biased;
            _ = interrupt.recv() => return Ok(()),
            _ = terminate.recv() => return Ok(()),
            _ = child_changed.recv() => running.report_exits()?,
            started = &mut readiness, if !running.ready => {
                started?;
                running.announce(if args.secure { "https" } else { "http" });
            }
            Some(request) = requests.recv() => {
                let outcome = running.apply(&request.action);
                running.apply_stalls();
                request.answer(outcome);
            }
            () = sleep_until(next_change) => {}
        }
    }
}

async fn sleep_until(moment: Option<Instant>) {
    match moment {
        Some(moment) => tokio::time::sleep_until(moment.into()).await,
        None => std::future::pending().await,
    }
}
