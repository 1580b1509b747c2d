//! The network between the nodes of `liana dev`.
//!
//! Every node connects to the relay instead of to a leader. The first line that it sends names itself and the leader
//! that it wants, and the relay then connects to that leader. The relay delays bytes, or holds them during a network
//! partition, but it never drops some bytes and delivers later ones, because TCP does not.

mod direction;
mod faults;
#[cfg(test)]
mod tests;

use std::sync::Arc;
use std::time::Duration;

use liana_model::cluster::ClusterSpec;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use direction::Direction;
pub use faults::{Degradation, Faults, NodeSet};

const MAX_GREETING: usize = 4096;
/// The time for a node to send its first line, and for a paused leader whose backlog is full to accept a connection.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);
/// The listen backlog is large because every node reconnects at once when a network partition heals.
const BACKLOG: u32 = 4096;

pub struct Relay {
    cluster: watch::Sender<ClusterSpec>,
    faults: watch::Sender<Faults>,
}

impl Relay {
    /// Starts to relay for the cluster, on the current runtime.
    pub fn start(cluster: ClusterSpec, listener: TcpListener) -> Arc<Relay> {
        let relay =
            Arc::new(Relay { cluster: watch::Sender::new(cluster), faults: watch::Sender::default() });
        tokio::spawn(relay.clone().accept(listener));
        relay
    }

    /// Replaces the cluster config after a node is added. The existing nodes keep their indexes.
    pub fn set_cluster(&self, cluster: ClusterSpec) {
        self.cluster.send_replace(cluster);
    }

    /// Changes the faults. The change applies to every byte that is sent after this returns.
    pub fn change(&self, change: impl FnOnce(&mut Faults)) {
        self.faults.send_modify(change);
    }

    async fn accept(self: Arc<Self>, listener: TcpListener) {
        loop {
            match listener.accept().await {
                Ok((initiator, _)) => drop(tokio::spawn(self.clone().serve(initiator))),
                // The process has probably run out of file descriptors, and some will be closed soon.
                Err(_) => sleep(Duration::from_millis(50)).await,
            }
        }
    }

    async fn serve(self: Arc<Self>, mut initiator: TcpStream) -> Option<()> {
        let greeting = timeout(CONNECT_TIMEOUT, read_greeting(&mut initiator)).await.ok()??;
        let (from, to) = self.parse_endpoints(&greeting)?;
        let address = self.cluster.borrow().nodes[to].peer_listen.clone()?;
        let mut out = self.direction(from, to);
        let mut back = self.direction(to, from);
        if out.is_blocked() || back.is_blocked() {
            // A TCP handshake needs both directions, so this connection never opens. Its bytes are discarded until the
            // initiator gives up.
            while !direction::read(&mut initiator).await.is_empty() {}
            return None;
        }
        let Ok(Ok(mut target)) = timeout(CONNECT_TIMEOUT, TcpStream::connect(address)).await else {
            // A refusal reaches the initiator after one round trip.
            out.wait_one_way().await;
            back.wait_one_way().await;
            return None;
        };
        initiator.set_nodelay(true).and(target.set_nodelay(true)).ok()?;
        let (from_initiator, to_initiator) = initiator.split();
        let (from_target, to_target) = target.split();
        // Both sockets stay open until both directions have ended. Otherwise a TCP reset could cross a network
        // partition.
        tokio::join!(
            out.forward(Some(greeting), from_initiator, to_target),
            back.forward(None, from_target, to_initiator)
        );
        Some(())
    }

    /// Returns the indexes of the two nodes that the line `LIANA/FORMATS CLUSTER FROM TO ...` names.
    fn parse_endpoints(&self, greeting: &[u8]) -> Option<(usize, usize)> {
        let line = greeting.split(|byte| *byte == b'\n').next()?;
        let index_of = |name| self.cluster.borrow().nodes.iter().position(|node| node.name == name);
        match str::from_utf8(line).ok()?.split_whitespace().collect::<Vec<_>>()[..] {
            [protocol, _, from, to, ..] if protocol.starts_with("LIANA/") => {
                Some((index_of(from)?, index_of(to)?))
            }
            _ => None,
        }
    }

    fn direction(&self, from: usize, to: usize) -> Direction {
        let ClusterSpec { regions, nodes, rtt_ms, .. } = &*self.cluster.borrow();
        let region = |node: usize| regions.iter().position(|region| *region == nodes[node].region);
        let different_regions = region(from).zip(region(to)).filter(|(a, b)| a != b);
        let round_trip = different_regions.map(|(a, b)| Duration::from_secs_f64(rtt_ms[a][b] / 1000.0));
        Direction { from, to, round_trip, faults: self.faults.subscribe() }
    }
}

pub fn listen(address: std::net::SocketAddr) -> std::io::Result<TcpListener> {
    let socket = TcpSocket::new_v4()?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(BACKLOG)
}

/// Reads the first line, and any bytes that arrive with it.
async fn read_greeting(initiator: &mut TcpStream) -> Option<Vec<u8>> {
    let mut greeting = Vec::new();
    while !greeting.contains(&b'\n') {
        let more = direction::read(initiator).await;
        if more.is_empty() || greeting.len() > MAX_GREETING {
            return None;
        }
        greeting.extend(more);
    }
    Some(greeting)
}
