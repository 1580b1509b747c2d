//! `liana serve` without a cluster file: a leader and a follower in one process, which form a cluster of their own.
//!
//! The two tiers talk over a loopback socket, so a standalone server runs the same code as the nodes of any cluster.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, TcpListener};
use std::ops::RangeInclusive;
use std::sync::Arc;

use anyhow::Result;
use liana_model::NodeId;
use liana_model::cluster::{ClusterSpec, NodeSpec, Role, Survive, Topology};
use liana_model::format::Formats;
use liana_security::{Identity, KeyFolder};
use xxhash_rust::xxh3::xxh3_64;

use super::process::{self, StandaloneAddresses, Tier};
use crate::context::Options;
use crate::disk::DataFolder;
use crate::net::{Ports, listen};

const REGION: &str = "local";
const SHARDS: u16 = 4;
const LEADER: NodeId = 0;
const FOLLOWER: NodeId = 1;
/// These ports lie above those that Linux gives to outgoing connections.
const DYNAMIC_PORTS: RangeInclusive<u16> = 61_000..=65_535;

/// Runs a standalone server until a signal stops it. A port of 0 means any free port.
///
/// `keys` takes the place of [`Options::identity`], because each tier has its own certificate: the folder must have
/// those of the nodes `local-leader-1` and `local-follower-1`.
pub fn serve_standalone(
    port: u16,
    http_port: u16,
    cluster_port: Option<u16>,
    keys: Option<&KeyFolder>,
    mut options: Options,
) -> Result<()> {
    options.identity = load_identity(keys, Role::Leader)?;
    let follower_identity = load_identity(keys, Role::Follower)?;
    let id =
        DataFolder::cluster_id(&options.data).unwrap_or_else(|| format!("{:016x}", rand::random::<u64>()));
    let client = listen_on(port, &options)?;
    let http = listen_on(http_port, &options)?;
    let peer = listen("127.0.0.1:0", None)?;
    let cluster = listen_for_cluster_clients(cluster_port, &id, &options)?;
    for listener in [&client, &http, &cluster] {
        process::check_exposure(listener, &options)?;
    }

    let addresses = StandaloneAddresses { clients: address_of(&client)?, http: address_of(&http)? };
    let node = |role, address| NodeSpec::new(node_name(role), role, REGION, address, addresses.http.clone());
    let leader = node(Role::Leader, address_of(&peer)?);
    let mut follower = node(Role::Follower, addresses.clients.clone());
    follower.cluster_client = Some(address_of(&cluster)?);
    let topology = Topology::new(ClusterSpec {
        id,
        format: DataFolder::format(&options.data).unwrap_or(Formats::KNOWN.newest),
        survive: Survive::Nothing,
        shards: SHARDS,
        copies: 1,
        regions: vec![REGION.into()],
        rtt_ms: vec![vec![0.0]],
        nodes: vec![leader, follower],
        changes: None,
    })?;

    let tiers = vec![
        Tier { node: LEADER, ports: Ports { main: peer, cluster: None }, identity: options.identity.clone() },
        Tier {
            node: FOLLOWER,
            ports: Ports { main: client, cluster: Some(cluster) },
            identity: follower_identity,
        },
    ];
    options.memory /= tiers.len();
    process::run(topology, tiers, http, options, Some(addresses))
}

fn node_name(role: Role) -> String {
    format!("{REGION}-{}-1", role.as_str())
}

fn load_identity(keys: Option<&KeyFolder>, role: Role) -> Result<Option<Arc<Identity>>> {
    let Some(keys) = keys else { return Ok(None) };
    Ok(Some(Arc::new(Identity::load(keys, &node_name(role))?)))
}

fn listen_on(port: u16, options: &Options) -> Result<TcpListener> {
    listen(&format!("127.0.0.1:{port}"), options.bind)
}

/// Redis Cluster clients remember this port, so it should be the same after a restart. A port next to the client port
/// may be meant for another program, so by default the cluster's id picks one of the dynamic ports. If that port is
/// taken, any free port will do.
fn listen_for_cluster_clients(port: Option<u16>, id: &str, options: &Options) -> Result<TcpListener> {
    if let Some(port) = port {
        return listen_on(port, options);
    }
    let default_port = DYNAMIC_PORTS.start() + xxh3_64(id.as_bytes()) as u16 % DYNAMIC_PORTS.len() as u16;
    listen_on(default_port, options).or_else(|_| listen_on(0, options))
}

/// Returns the address that the server advertises for a listener. Nobody can connect to a wildcard address such as
/// 0.0.0.0, so loopback is advertised in its place.
fn address_of(listener: &TcpListener) -> Result<String> {
    let mut address = listener.local_addr()?;
    match address.ip() {
        IpAddr::V4(Ipv4Addr::UNSPECIFIED) => address.set_ip(Ipv4Addr::LOCALHOST.into()),
        IpAddr::V6(Ipv6Addr::UNSPECIFIED) => address.set_ip(Ipv6Addr::LOCALHOST.into()),
        _ => {}
    }
    Ok(address.to_string())
}
