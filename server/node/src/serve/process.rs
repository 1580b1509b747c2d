//! The main thread, which starts the process's tiers, serves HTTP, and stops the tiers on a signal or a failure.

use std::io::Write;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use liana_model::NodeId;
use liana_model::cluster::{NodeSpec, Role, Topology};
use liana_security::Keyring;
use tokio::task::JoinSet;
use tracing::field::display;

use crate::admin::{self, AdminChannel};
use crate::context::{NodeContext, Options};
use crate::descriptors::{self, ConnectionLimits};
use crate::disk::{CacheFiles, ConfigRecord, DataFolder};
use crate::follower::LocalAcceptor;
use crate::lifecycle::{Lifecycle, StopSignals, exit_soon_after_signal};
use crate::metrics::Metrics;
use crate::net::{Listeners, Ports};
use crate::reload::ReloadSignal;
use crate::{follower, http, leader, log, memory, tasks};

const READINESS_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// A leader or a follower that this process runs.
pub struct Tier {
    pub node: NodeId,
    pub ports: Ports,
    /// The keys with which this tier proves its own name.
    pub keys: Option<Arc<Keyring>>,
}

/// Where a standalone server listens. It prints the addresses once it is ready.
pub struct StandaloneAddresses {
    pub clients: String,
    pub http: String,
    /// Whether the port for peers follows from the flags, so that it stays the same even with an empty data folder.
    pub may_be_dialled: bool,
}

/// How the process was told which cluster it belongs to.
pub enum Origin {
    /// By its data folder alone.
    Standalone(StandaloneAddresses),
    /// By a cluster file. A leader also has its record of the config.
    ClusterFile(Option<ConfigRecord>),
}

/// Runs the tiers until the process stops. The data folder and the HTTP address belong to the first tier.
pub fn run(
    topology: Topology,
    tiers: Vec<Tier>,
    http: Listeners,
    mut options: Options,
    origin: Origin,
    reload: ReloadSignal,
) -> Result<()> {
    let roles: Vec<_> = tiers.iter().map(|tier| topology.node(tier.node).role).collect();
    liana_model::seed_hash_tables(rand::random());
    descriptors::raise_file_limit();
    memory::choose_page_size(roles.contains(&Role::Follower));
    if options.is_memory_default && roles == [Role::Follower] {
        options.memory = options.memory.max(memory::for_contained_follower(options.limits.memory));
    }
    let swept = options.saved_cache.clone();
    // A leader that restarts with its follower has no changes to replay, so that cache could hardly ever be proved.
    options.saved_cache.take_if(|_| roles != [Role::Follower]);
    options.threads = options.threads.min(descriptors::max_threads());
    tasks::fit_threads(&mut options, &roles)?;
    let connection_limits =
        ConnectionLimits::for_this_process(&roles, options.threads, options.limits.clients)?;
    descriptors::reserve_file_table(&http.sockets[0], connection_limits);

    let me = tiers[0].node;
    let (standalone, record) = match origin {
        Origin::Standalone(addresses) => (Some(addresses), None),
        Origin::ClusterFile(record) => (None, record),
    };
    let is_standalone = standalone.is_some();
    let is_whole_cluster = tiers.len() == topology.present_nodes().count();
    DataFolder::check_migration(&options.data, options.migrate || is_whole_cluster)?;
    let folder = Arc::new(DataFolder::claim(&options.data, &topology, me, is_standalone)?);
    log_start(&topology, &tiers, &http, &options);
    if !is_standalone {
        super::standalone::mark_as_member(&topology, me, &options);
    }
    connection_limits.log_if_fewer_than(options.limits.clients);

    let metrics = Metrics::new(&roles);
    metrics.name_node(named_node(&topology, &tiers));
    let topology = Arc::new(topology);
    let context = NodeContext {
        topology: topology.clone(),
        me,
        is_standalone,
        memory: options.memory,
        options,
        keys: tiers[0].keys.clone(),
        connection_limits,
        metrics: Arc::new(metrics),
        stop: Arc::new(AtomicBool::new(false)),
        lifecycle: Arc::new(Lifecycle::new(topology)),
        admin: Arc::new(AdminChannel::new()),
    };
    reload.reload_in_background(
        tiers.iter().flat_map(|tier| tier.keys.clone()).collect(),
        context.metrics.clone(),
    )?;
    crate::vitals::start_measuring()?;
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    swept.into_iter().for_each(|folder| drop(runtime.spawn(CacheFiles::sweep(folder))));
    if roles.contains(&Role::Leader) {
        runtime.spawn(memory::return_freed_near_margin(context.options.memory));
        runtime.spawn(context.lifecycle.clone().keep_record(record, context.metrics.clone()));
    }
    runtime.block_on(supervise(&context, tiers, &folder, http, standalone))
}

/// The node by which the process is known. That of a standalone server is its follower, which clients see.
fn named_node<'a>(topology: &'a Topology, tiers: &[Tier]) -> &'a NodeSpec {
    topology.node(tiers.last().expect("a process has a tier").node)
}

/// Writes the log's first line, which says what is running and where it listens.
fn log_start(topology: &Topology, tiers: &[Tier], http: &Listeners, options: &Options) {
    let node = named_node(topology, tiers);
    let ports =
        |role| tiers.iter().find(|tier| topology.node(tier.node).role == role).map(|tier| &tier.ports);
    let address = |listeners: Option<&Listeners>| {
        Some(display(Vec::from_iter(listeners?.addresses.iter().map(ToString::to_string)).join(",")))
    };
    tracing::info!(
        version = %env!("CARGO_PKG_VERSION"),
        node = %node.name,
        region = %node.region,
        cluster = %topology.spec().id,
        clients = address(ports(Role::Follower).map(|ports| &ports.main)),
        cluster_clients = address(ports(Role::Follower).and_then(|ports| ports.cluster.as_ref())),
        peers = address(ports(Role::Leader).map(|ports| &ports.main)),
        http = address(Some(http)),
        data = %options.data.display(),
        threads = options.threads,
        memory_mib = options.memory >> 20,
        "starting"
    );
}

/// Starts the tiers, and stops them all as soon as the node has left, HTTP has failed, or any tier has ended.
async fn supervise(
    context: &NodeContext,
    tiers: Vec<Tier>,
    folder: &Arc<DataFolder>,
    http: Listeners,
    standalone: Option<StandaloneAddresses>,
) -> Result<()> {
    let signals = StopSignals::listen()?;
    exit_soon_after_signal()?;
    let acceptor = Arc::new(LocalAcceptor::default());
    let has_follower = tiers.iter().any(|tier| context.topology.node(tier.node).role == Role::Follower);
    let may_be_dialled = standalone.as_ref().is_some_and(|addresses| addresses.may_be_dialled);
    let mut running = JoinSet::new();
    let has_both = tiers.len() > 1;
    for tier in tiers {
        let role = context.topology.node(tier.node).role;
        let memory = if has_both { memory::share_of(role, context.memory) } else { context.memory };
        let context = NodeContext { me: tier.node, memory, keys: tier.keys, ..context.clone() };
        running.spawn(run_tier(context, tier.ports, folder.clone(), acceptor.clone(), may_be_dialled));
    }
    let client_address = standalone.as_ref().map(|addresses| addresses.clients.clone());
    tokio::spawn(admin::log_needed_actions(context.metrics.clone(), folder.clone(), client_address));
    tokio::spawn(admin::push_configs(context.clone()));
    tokio::spawn(admin::watch_awaited_nodes(context.clone()));
    tokio::spawn(announce_when_ready(context.clone(), standalone));

    let result = tokio::select! {
        stopped = wait_for_shutdown(context, folder, signals) => stopped,
        failed = http::serve(http, context, has_follower.then_some(acceptor)) => failed.context("serving HTTP"),
        claimed = context.lifecycle.claimed_by_another_cluster(), if context.is_standalone => Err(claimed),
        fork = context.lifecycle.found_on_fork() => Err(admin::stop_on_fork(fork, context, folder).await),
        Some(ended) = running.join_next() => ended?,
    };
    context.stop.store(true, Ordering::Relaxed);
    running.join_all().await.into_iter().fold(result, Result::and)
}

async fn run_tier(
    context: NodeContext,
    ports: Ports,
    folder: Arc<DataFolder>,
    acceptor: Arc<LocalAcceptor>,
    may_be_dialled: bool,
) -> Result<()> {
    let role = context.topology.node(context.me).role;
    if context.is_standalone && role == Role::Follower {
        admin::bootstrap_if_new(&context, &folder, may_be_dialled).await?;
    }
    let tier = tokio::task::spawn_blocking(move || match role {
        Role::Leader => leader::run(&context, &folder, &ports.main.sockets),
        Role::Follower => follower::run(&context, ports, &acceptor),
    });
    tier.await?
}

/// Waits for a signal or for the node's removal from the cluster, and then for a graceful shutdown. A further signal
/// cuts the shutdown short.
async fn wait_for_shutdown(
    context: &NodeContext,
    folder: &Arc<DataFolder>,
    mut signals: StopSignals,
) -> Result<()> {
    // The saved config may be missing or behind, and then only the catalog shows that a server has grown.
    let check = |config: &Topology| match context.is_standalone {
        true => super::standalone::check_alone(config, &context.options),
        false => Ok(()),
    };
    tokio::select! {
        () = signals.next() => {}
        removed = context.lifecycle.save_configs_until_removed(context.me, folder, check) => removed?,
    }
    tracing::info!("stopping; a further signal stops the node at once");
    let (began, may_return) = (Instant::now(), !context.lifecycle.config().is_removed(context.me));
    tokio::select! {
        () = context.lifecycle.leave(&context.metrics) => if may_return {
            context.lifecycle.allow_saving(began);
        },
        () = signals.next() => {}
    }
    Ok(())
}

async fn announce_when_ready(context: NodeContext, standalone: Option<StandaloneAddresses>) {
    while !context.metrics.is_ready() {
        tokio::time::sleep(READINESS_POLL_INTERVAL).await;
    }
    match standalone {
        Some(StandaloneAddresses { clients, http, .. }) => {
            let scheme = if context.keys.is_some() { "https" } else { "http" };
            // Standard output may be as stalled as the log.
            std::thread::spawn(move || {
                log::flush();
                writeln!(std::io::stdout(), "ready: clients on {clients}, console at {scheme}://{http}/")
            });
        }
        None => tracing::info!("ready"),
    }
}
