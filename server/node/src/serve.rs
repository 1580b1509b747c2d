//! Starts a node. Everything that can be refused is checked before anything is changed.

use std::net::TcpListener;
use std::ops::RangeInclusive;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use liana_model::NodeId;
use liana_model::cluster::{ClusterSpec, NodeSpec, Role, Survive, Topology};
use tokio::task::JoinSet;
use xxhash_rust::xxh3::xxh3_64;

use crate::admin::{self, AdminChannel};
use crate::context::{NodeContext, Options};
use crate::descriptors::{self, ConnectionLimits};
use crate::disk::DataFolder;
use crate::lifecycle::{Lifecycle, StopSignals};
use crate::metrics::Metrics;
use crate::net::{Ports, listen};
use crate::{follower, http, leader};

const ALONE_REGION: &str = "local";
const ALONE_SHARDS: u16 = 4;
/// Above the ports that Linux gives to outgoing connection_limits.
const DYNAMIC_PORTS: RangeInclusive<u16> = 61_000..=65_535;

/// The addresses of a process that holds every tier.
struct LoneServer {
    clients: String,
    http: String,
}

/// Runs one node of a cluster until it is signalled to stop.
pub fn serve_node(file: &Path, name: &str, options: Options) -> Result<()> {
    let topology = read_cluster(file).with_context(|| format!("the cluster file {}", file.display()))?;
    let me = topology
        .find_node(name)
        .with_context(|| format!("there is no node '{name}' in {}", file.display()))?;
    DataFolder::check(&options.data, &topology, me)?;
    let saved = DataFolder::shape_in(&options.data).and_then(|file| read_cluster(&file).ok());
    let topology = saved
        .filter(|saved| saved.epoch() > topology.epoch() && topology.check_successor(saved).is_ok())
        .unwrap_or(topology);
    ensure!(
        !topology.is_removed(me),
        "{name} was removed from its cluster; add a node with a new name instead"
    );
    let node = topology.node(me);
    let address =
        [&node.client, &node.peer_listen, &node.peer].into_iter().flatten().next().expect("it is validated");
    let (listener, http) = (listen(address, options.bind)?, listen(&node.http, options.bind)?);
    let cluster = node.cluster_client.as_ref().map(|address| listen(address, options.bind)).transpose()?;
    for listener in [&listener, &http].into_iter().chain(&cluster) {
        let address = listener.local_addr()?;
        ensure!(
            options.identity.is_some() || options.insecure || address.ip().is_loopback(),
            "anyone who can reach {address} could read and change everything; give --keys, or else --insecure"
        );
    }
    run(topology, vec![(me, Ports { main: listener, cluster })], http, options, None)
}

/// Runs a leader and a follower in one process, as a cluster of their own.
pub fn serve_standalone(
    port: u16,
    http_port: u16,
    cluster_port: Option<u16>,
    mut options: Options,
) -> Result<()> {
    let id =
        DataFolder::cluster_of(&options.data).unwrap_or_else(|| format!("{:016x}", rand::random::<u64>()));
    let client = listen(&format!("127.0.0.1:{port}"), options.bind)?;
    let (http, peer) =
        (listen(&format!("127.0.0.1:{http_port}"), options.bind)?, listen("127.0.0.1:0", None)?);
    let cluster = listen_for_cluster_clients(cluster_port, &id, &options)?;
    let cluster_client = Some(cluster.local_addr()?.to_string());
    let [client_at, http_at, peer_at] = [&client, &http, &peer].map(TcpListener::local_addr);
    let (client_at, http_at) = (client_at?.to_string(), http_at?.to_string());
    let node = |role: Role, service| {
        let name = format!("{ALONE_REGION}-{}-1", role.as_str());
        NodeSpec::new(name, role, ALONE_REGION, service, http_at.clone())
    };
    let topology = Topology::new(ClusterSpec {
        id,
        survive: Survive::Nothing,
        shards: ALONE_SHARDS,
        copies: 1,
        regions: vec![ALONE_REGION.into()],
        rtt_ms: vec![vec![0.0]],
        nodes: vec![
            node(Role::Leader, peer_at?.to_string()),
            NodeSpec { cluster_client, ..node(Role::Follower, client_at.clone()) },
        ],
        changes: None,
    })?;
    options.memory /= 2;
    let lone = LoneServer { clients: client_at, http: http_at };
    let tiers =
        vec![(0, Ports { main: peer, cluster: None }), (1, Ports { main: client, cluster: Some(cluster) })];
    run(topology, tiers, http, options, Some(lone))
}

/// Cluster clients remember this port, so it should outlast a restart; but a port near the client port may be meant for
/// something else. So by default the graph's id picks one of the dynamic ports, and if that is taken any port will do.
fn listen_for_cluster_clients(port: Option<u16>, id: &str, options: &Options) -> Result<TcpListener> {
    let listen_on = |port: u16| listen(&format!("127.0.0.1:{port}"), options.bind);
    let usual = DYNAMIC_PORTS.start() + xxh3_64(id.as_bytes()) as u16 % DYNAMIC_PORTS.len() as u16;
    port.map_or_else(|| listen_on(usual).or_else(|_| listen_on(0)), listen_on)
}

fn read_cluster(file: &Path) -> Result<Topology> {
    let text = std::fs::read_to_string(file)?;
    let spec = toml::from_str(&text).map_err(|error: toml::de::Error| {
        let line = error.span().map_or(1, |span| text[..span.start].matches('\n').count() + 1);
        anyhow!("line {line}: {}", error.message().replace('\n', "; "))
    })?;
    Ok(Topology::new(spec)?)
}

/// The data folder belongs to the first of the tiers.
fn run(
    topology: Topology,
    tiers: Vec<(NodeId, Ports)>,
    http: TcpListener,
    options: Options,
    lone: Option<LoneServer>,
) -> Result<()> {
    let roles: Vec<_> = tiers.iter().map(|(id, _)| topology.node(*id).role).collect();
    descriptors::raise_file_limit();
    crate::memory::choose_page_size(roles == [Role::Follower], options.memory);
    let options = Options { threads: options.threads.min(descriptors::most_threads()), ..options };
    let connection_limits =
        ConnectionLimits::fitting_the_process(&roles, options.threads, options.limits.clients)?;
    descriptors::reserve_file_table(&http, connection_limits);
    let folder = Arc::new(DataFolder::claim(&options.data, &topology, tiers[0].0, lone.is_some())?);
    tracing::info!(threads = options.threads, memory_mib = (options.memory * tiers.len()) >> 20, "starting");
    connection_limits.log_if_fewer_than(options.limits.clients);
    let (metrics, stop) = (Arc::new(Metrics::new(&roles)), Arc::new(AtomicBool::new(false)));
    let door = Arc::new(follower::Door::default());
    let web_door = roles.contains(&Role::Follower).then(|| door.clone());
    let topology = Arc::new(topology);
    let context = NodeContext {
        topology: topology.clone(),
        me: tiers[0].0,
        is_standalone: lone.is_some(),
        options,
        connection_limits,
        metrics: metrics.clone(),
        stop: stop.clone(),
        lifecycle: Arc::new(Lifecycle::new(topology)),
        admin: Arc::new(AdminChannel::new()),
    };

    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        let signals = StopSignals::listen()?;
        let mut running = JoinSet::new();
        for ((me, ports), role) in tiers.into_iter().zip(roles) {
            let (context, folder, door) =
                (NodeContext { me, ..context.clone() }, folder.clone(), door.clone());
            running.spawn(async move {
                if context.is_standalone && role == Role::Follower {
                    admin::bootstrap_if_new(&context, &folder).await?;
                }
                let tier = tokio::task::spawn_blocking(move || match role {
                    Role::Leader => leader::run(&context, &folder, &ports.main),
                    Role::Follower => follower::run(&context, ports, &door),
                });
                tier.await?
            });
        }
        tokio::spawn(admin::announce_losses(metrics.clone(), lone.as_ref().map(|it| it.clients.clone())));
        tokio::spawn(greet_when_ready(metrics.clone(), lone));
        let result = tokio::select! {
            () = leave_when_due(&context, &folder, signals) => Ok(()),
            failed = http::serve(http, &context, web_door) => failed.context("serving HTTP"),
            Some(ended) = running.join_next() => ended?,
        };
        stop.store(true, Ordering::Relaxed);
        running.join_all().await.into_iter().fold(result, Result::and)
    })
}

/// Leaves in good order, on a signal or on being removed from the cluster. A further signal cuts that short.
async fn leave_when_due(context: &NodeContext, folder: &DataFolder, mut signals: StopSignals) {
    tokio::select! {
        () = signals.next() => {}
        () = context.lifecycle.follow_shapes(context.me, folder) => {}
    }
    tracing::info!("stopping; a further signal stops the node at once");
    tokio::select! {
        () = context.lifecycle.leave(&context.metrics) => {}
        () = signals.next() => {}
    }
}

async fn greet_when_ready(metrics: Arc<Metrics>, lone: Option<LoneServer>) {
    while !metrics.is_ready() {
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    match lone {
        Some(LoneServer { clients, http }) => {
            println!("ready: clients on {clients}, console at http://{http}/")
        }
        None => tracing::info!("ready"),
    }
}
