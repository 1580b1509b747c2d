//! `liana serve` without a cluster file: a leader and a follower in one process, which form a cluster of their own.
//!
//! The two tiers talk over a socket, so a standalone server runs the same code as the nodes of any cluster, and its data
//! folder can become a node's. The server itself is never a part of a larger cluster, because it would start a second graph
//! if it lost its disk. So it must be restarted with `--cluster` before another node joins, and cannot then go back.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use std::ops::RangeInclusive;

use anyhow::{Result, ensure};
use liana_model::NodeId;
use liana_model::cluster::{ClusterSpec, NodeSpec, Role, Survive, Topology};
use liana_model::format::{Format, Formats};
use xxhash_rust::xxh3::xxh3_64;

use super::cluster_node::{open_keyring, saved_config};
use super::process::{self, Origin, StandaloneAddresses, Tier};
use crate::context::Options;
use crate::disk::{DataFolder, MemberMark};
use crate::net::{Listeners, Ports, listen};
use crate::reload::ReloadSignal;

const REGION: &str = "local";
/// Four for each of the regions for which a cluster is usually planned.
const SHARDS: u16 = 20;
const LEADER: NodeId = 0;
const FOLLOWER: NodeId = 1;
/// These ports lie above those that Linux gives to outgoing connections.
const DYNAMIC_PORTS: RangeInclusive<u16> = 61_000..=65_535;

/// The ports that the flags ask for. A port of 0 means any free port.
pub struct StandalonePorts {
    /// The port for clients.
    pub client: u16,
    /// The port for HTTP.
    pub http: u16,
    /// The port for Redis Cluster clients. The default stays the same after a restart.
    pub cluster: Option<u16>,
    /// The leader's port for other nodes. The default follows from the port for clients.
    pub peer: Option<u16>,
}

/// Runs a standalone server until a signal stops it.
///
/// Each tier has its own certificate, so a key folder must have those of `local-leader-1` and `local-follower-1`.
pub fn serve_standalone(ports: StandalonePorts, shards: Option<u16>, options: Options) -> Result<()> {
    let reload = ReloadSignal::listen()?;
    MemberMark::beside(&options.data)?.check_unset()?;
    let saved = saved_config(&options.data).filter(began_standalone);
    saved.iter().try_for_each(|saved| check_alone(saved, &options))?;
    serve_alone(ports, shards, saved, options, reload)
}

/// If the node was once a standalone server, keeps it from being started as one again.
pub(super) fn mark_as_member(config: &Topology, me: NodeId, options: &Options) {
    if me == LEADER
        && began_standalone(config)
        && let Err(error) = MemberMark::beside(&options.data).and_then(|mark| mark.set())
    {
        tracing::warn!("never start this node without --cluster again: {error:#}");
    }
}

/// Fails unless every node that has joined the server has been removed again.
pub(super) fn check_alone(config: &Topology, options: &Options) -> Result<()> {
    ensure!(
        (0..config.nodes().len() as NodeId).all(|node| config.is_removed(node) == (node > FOLLOWER)),
        "this server has grown into a cluster, so start it with --cluster FILE --node {}. As FILE, take the output of \
         `liana reconfigure file`, or a copy of {} outside the data folder",
        node_name(Role::Leader),
        DataFolder::saved_config_file(&options.data).unwrap_or_default().display()
    );
    Ok(())
}

fn began_standalone(config: &Topology) -> bool {
    let first_names = config.nodes()[..config.changes().first_nodes].iter().map(|node| node.name.clone());
    first_names.eq([Role::Leader, Role::Follower].map(node_name))
        && config.node(FOLLOWER).role == Role::Follower
}

/// `saved` is the latest config, if the server has been reconfigured. Its addresses are replaced.
fn serve_alone(
    ports: StandalonePorts,
    shards: Option<u16>,
    saved: Option<Topology>,
    options: Options,
    reload: ReloadSignal,
) -> Result<()> {
    let leader_keys = open_keyring(&options, &node_name(Role::Leader))?;
    let follower_keys = open_keyring(&options, &node_name(Role::Follower))?;
    let id =
        DataFolder::cluster_id(&options.data)?.unwrap_or_else(|| format!("{:016x}", rand::random::<u64>()));
    let client = listen_on(ports.client, &options)?;
    let http = listen_on(ports.http, &options)?;
    let cluster = listen_on_stable_port(ports.cluster, xxh3_64(id.as_bytes()) as u16, &options)?;
    // This port must not depend on the data folder, so that former peers find a server that has lost its disk.
    let peer = listen_on_stable_port(ports.peer, client.addresses[0].port(), &options)?;

    let addresses = StandaloneAddresses {
        clients: address_of(&client),
        http: address_of(&http),
        may_be_dialled: ports.peer.unwrap_or(ports.client) != 0,
    };
    let node = |role, address| NodeSpec::new(node_name(role), role, REGION, address, addresses.http.clone());
    let leader = node(Role::Leader, address_of(&peer));
    let mut follower = node(Role::Follower, addresses.clients.clone());
    follower.cluster_client = Some(address_of(&cluster));
    let nodes = vec![leader, follower];
    let topology = Topology::new(match saved {
        Some(saved) => {
            let removed = &saved.nodes()[nodes.len()..];
            let made_with = saved.spec().shards;
            ensure!(
                shards.is_none_or(|it| it == made_with),
                "this server has {made_with} shards, which cannot be changed"
            );
            ClusterSpec { nodes: [&nodes, removed].concat(), ..saved.spec().clone() }
        }
        None => {
            let format = DataFolder::format(&options.data)?.unwrap_or(Formats::KNOWN.newest);
            first_spec(id, format, shards.unwrap_or(SHARDS), nodes)
        }
    })?;

    let tiers = vec![
        Tier { node: LEADER, ports: Ports { main: peer, cluster: None }, keys: leader_keys },
        Tier { node: FOLLOWER, ports: Ports { main: client, cluster: Some(cluster) }, keys: follower_keys },
    ];
    process::run(topology, tiers, http, options, Origin::Standalone(addresses), reload)
}

fn first_spec(id: String, format: Format, shards: u16, nodes: Vec<NodeSpec>) -> ClusterSpec {
    ClusterSpec {
        id,
        format,
        survive: Survive::Nothing,
        shards,
        copies: 1,
        region_copies: Default::default(),
        cell_size: None,
        regions: vec![REGION.into()],
        planned_regions: Some(ClusterSpec::USUAL_PLAN),
        rtt_ms: vec![vec![0.0]],
        controller: Default::default(),
        nodes,
        changes: None,
    }
}

fn node_name(role: Role) -> String {
    format!("{REGION}-{}-1", role.as_str())
}

fn listen_on(port: u16, options: &Options) -> Result<Listeners> {
    listen(&format!("127.0.0.1:{port}"), options)
}

/// Redis Cluster clients and firewalls remember a port, so it should be the same after a restart. A port next to the
/// client port may be meant for another program, so by default the `seed` picks one of the dynamic ports. If that port is
/// taken, any free port will do.
fn listen_on_stable_port(port: Option<u16>, seed: u16, options: &Options) -> Result<Listeners> {
    if let Some(port) = port {
        return listen_on(port, options);
    }
    let default_port = DYNAMIC_PORTS.start() + seed % DYNAMIC_PORTS.len() as u16;
    listen_on(default_port, options).or_else(|_| listen_on(0, options))
}

/// Returns a port's address in the config. Nobody can connect to a wildcard address such as 0.0.0.0, so loopback takes its
/// place. A client on another machine is told the address that it has reached instead.
fn address_of(listeners: &Listeners) -> String {
    let mut address = listeners.addresses[0];
    match address.ip() {
        IpAddr::V4(Ipv4Addr::UNSPECIFIED) => address.set_ip(Ipv4Addr::LOCALHOST.into()),
        IpAddr::V6(Ipv6Addr::UNSPECIFIED) => address.set_ip(Ipv6Addr::LOCALHOST.into()),
        _ => {}
    }
    address.to_string()
}
