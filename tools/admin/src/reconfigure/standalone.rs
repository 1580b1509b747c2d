//! What a standalone server needs before nodes on other machines can join it: an address at which they can reach it.

use std::net::{TcpStream, ToSocketAddrs};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use liana_model::cluster::{Edit, NodeSpec, Topology, host_and_port, is_loopback};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);

/// The edits that put `host` into every address of the standalone server. Fails unless the server listens there.
pub fn advertise(host: &str, config: &Topology) -> Result<Vec<Edit>> {
    let nodes = nodes_of_standalone(config).context("only a standalone server can be advertised")?;
    let host = if host.contains(':') && !host.starts_with('[') { format!("[{host}]") } else { host.into() };
    let at_host = |address: &String| format!("{host}:{}", host_and_port(address).1);
    let moved = nodes.map(|node| NodeSpec {
        peer: node.peer.as_ref().map(at_host),
        client: node.client.as_ref().map(at_host),
        cluster_client: node.cluster_client.as_ref().map(at_host),
        http: at_host(&node.http),
        ..node.clone()
    });
    for peer in moved.iter().filter_map(|node| node.peer.as_ref()) {
        ensure!(
            accepts_connections(peer),
            "refused: nothing answers at {peer}; open that port in the firewall, or restart the server with \
             --bind 0.0.0.0 and --keys"
        );
    }
    Ok(moved.map(Edit::Add).into())
}

/// Fails if the config has a node on another machine, and the standalone server has only a loopback address.
pub fn check_reachable(config: &Topology) -> Result<()> {
    let has_loopback_address = |node: &NodeSpec| {
        node.peer.iter().chain(&node.client).all(|address| is_loopback(host_and_port(address).0))
    };
    let is_hidden = nodes_of_standalone(config).is_some_and(|[leader, _]| has_loopback_address(leader));
    ensure!(
        !is_hidden || config.present_nodes().all(has_loopback_address),
        "refused: other machines cannot reach this server at a loopback address; first run: \
         liana reconfigure advertise HOST"
    );
    Ok(())
}

/// The leader and the follower of the standalone server with which the cluster began, while they are one process.
fn nodes_of_standalone(config: &Topology) -> Option<[&NodeSpec; 2]> {
    match config.nodes() {
        [leader, follower, ..] if leader.shares_process_with(follower) && config.changes().is_staying(0) => {
            Some([leader, follower])
        }
        _ => None,
    }
}

fn accepts_connections(address: &str) -> bool {
    let connects = |address| TcpStream::connect_timeout(&address, CONNECT_TIMEOUT).is_ok();
    address.to_socket_addrs().is_ok_and(|mut addresses| addresses.any(connects))
}
