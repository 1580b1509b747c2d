//! Finds out whether the machine of a peer that does not greet is running.
//!
//! A kernel accepts connections for a process that hangs, until the listener's queue is full. It then drops them, which looks
//! like a machine that is off. So after a dial has had no answer, a follower *probes* the leader's HTTP port, which has a queue
//! of its own.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use liana_model::NodeId;
use liana_model::cluster::Role;
use liana_protocol::peer::FailedDial;
use socket2::{Domain, Type};

use super::Mesh;
use crate::net::socket::Socket;

impl Mesh {
    /// Judges a dial whose handshake has timed out.
    pub(super) fn note_silent_dial(&mut self, peer: NodeId, socket: &Socket) {
        if socket.peer_address().is_some() {
            self.failed_dials.insert(peer, FailedDial::Accepted);
            return;
        }
        self.failed_dials.insert(peer, FailedDial::Unanswered);
        if let Some(Ok(probe)) = self.address_to_probe(peer).map(start_probe) {
            self.probes.insert(peer, probe);
        }
    }

    /// Another host could be on another network, or be this very machine.
    fn address_to_probe(&self, peer: NodeId) -> Option<SocketAddr> {
        let leader = self.topology.node(peer);
        let (host, port) = leader.http.rsplit_once(':')?;
        let is_telling = self.topology.node(self.me).role == Role::Follower
            && self.topology.distance(self.me, peer) > 0
            && leader.peer.as_ref()?.rsplit_once(':')?.0 == host;
        is_telling.then_some(SocketAddr::new(self.dialled_addresses.get(&peer)?.ip(), port.parse().ok()?))
    }

    pub(super) fn collect_probes(&mut self) {
        self.probes.retain(|&peer, probe| {
            let is_accepted = probe.peer_addr().is_ok();
            self.failed_dials.extend(is_accepted.then_some((peer, FailedDial::Accepted)));
            !is_accepted
        });
    }
}

/// The probe is reset before the last packet of its handshake is due, so that it takes no place in the queue.
fn start_probe(address: SocketAddr) -> io::Result<socket2::Socket> {
    let probe = socket2::Socket::new(Domain::for_address(address), Type::STREAM, None)?;
    probe.set_nonblocking(true)?;
    probe.set_linger(Some(Duration::ZERO))?;
    #[cfg(target_os = "linux")]
    probe.set_tcp_quickack(false)?;
    match probe.connect(&address.into()) {
        Err(error) if error.raw_os_error() != Some(libc::EINPROGRESS) => Err(error),
        _ => Ok(probe),
    }
}
