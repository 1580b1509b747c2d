//! The network between the nodes of `liana dev`.
//!
//! Every node dials the relay, and names itself and the leader that it wants in its first line. The relay
//! passes the bytes on late, or holds them, but never drops some and delivers others: TCP would not.

mod faults;
mod path;
#[cfg(test)]
mod tests;

use std::sync::Arc;
use std::time::Duration;

use liana_model::cluster::ClusterSpec;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

pub use faults::{Degradation, Faults, Target};
use path::Path;

const MAX_GREETING: usize = 4096;
/// For a dialler to greet, and for a paused leader whose backlog is full to accept.
const DIAL_TIMEOUT: Duration = Duration::from_secs(10);
/// After a heal, every node dials at once.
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

    /// Nodes keep their places as a cluster grows.
    pub fn grow(&self, cluster: ClusterSpec) {
        self.cluster.send_replace(cluster);
    }

    /// The change holds for every byte that is sent after this returns.
    pub fn change(&self, change: impl FnOnce(&mut Faults)) {
        self.faults.send_modify(change);
    }

    async fn accept(self: Arc<Self>, listener: TcpListener) {
        loop {
            match listener.accept().await {
                Ok((dialler, _)) => drop(tokio::spawn(self.clone().serve(dialler))),
                // Out of descriptors, most likely. Some will come free.
                Err(_) => sleep(Duration::from_millis(50)).await,
            }
        }
    }

    async fn serve(self: Arc<Self>, mut dialler: TcpStream) -> Option<()> {
        let greeting = timeout(DIAL_TIMEOUT, read_greeting(&mut dialler)).await.ok()??;
        let (from, to) = self.ends(&greeting)?;
        let address = self.cluster.borrow().nodes[to].peer_listen.clone()?;
        let (mut out, mut back) = (self.path(from, to), self.path(to, from));
        if out.is_cut() || back.is_cut() {
            // A handshake needs both directions. This socket lasts only as long as the dialler's own.
            while !path::read(&mut dialler).await.is_empty() {}
            return None;
        }
        let Ok(Ok(mut target)) = timeout(DIAL_TIMEOUT, TcpStream::connect(address)).await else {
            out.cross().await;
            back.cross().await;
            return None;
        };
        dialler.set_nodelay(true).and(target.set_nodelay(true)).ok()?;
        let (from_dialler, to_dialler) = dialler.split();
        let (from_target, to_target) = target.split();
        // Both sockets stay open until both directions are over, or a reset would cross a cut.
        tokio::join!(
            out.carry(Some(greeting), from_dialler, to_target),
            back.carry(None, from_target, to_dialler)
        );
        Some(())
    }

    /// The nodes that `LIANA/N CLUSTER FROM TO ...` names.
    fn ends(&self, greeting: &[u8]) -> Option<(usize, usize)> {
        let line = greeting.split(|byte| *byte == b'\n').next()?;
        let place = |name| self.cluster.borrow().nodes.iter().position(|node| node.name == name);
        match str::from_utf8(line).ok()?.split_whitespace().collect::<Vec<_>>()[..] {
            [protocol, _, from, to, ..] if protocol.starts_with("LIANA/") => Some((place(from)?, place(to)?)),
            _ => None,
        }
    }

    fn path(&self, from: usize, to: usize) -> Path {
        let ClusterSpec { regions, nodes, rtt_ms, .. } = &*self.cluster.borrow();
        let region = |node: usize| regions.iter().position(|region| *region == nodes[node].region);
        let apart = region(from).zip(region(to)).filter(|(a, b)| a != b);
        let round_trip = apart.map(|(a, b)| Duration::from_secs_f64(rtt_ms[a][b] / 1000.0));
        Path { from, to, round_trip, faults: self.faults.subscribe() }
    }
}

pub fn listen(address: std::net::SocketAddr) -> std::io::Result<TcpListener> {
    let socket = TcpSocket::new_v4()?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(BACKLOG)
}

/// The first line, and whatever came with it.
async fn read_greeting(dialler: &mut TcpStream) -> Option<Vec<u8>> {
    let mut greeting = Vec::new();
    while !greeting.contains(&b'\n') {
        let more = path::read(dialler).await;
        if more.is_empty() || greeting.len() > MAX_GREETING {
            return None;
        }
        greeting.extend(more);
    }
    Some(greeting)
}
