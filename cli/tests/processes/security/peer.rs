//! A test's own connection to the leader, in the name of the follower.

use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::TcpStream;
use std::sync::Arc;

use liana_model::NodeId;
use liana_model::cluster::Topology;
use liana_protocol::peer::{self, Hello, Message};
use rustls::{ClientConfig, ClientConnection, StreamOwned};

use super::{Cluster, LEADER_PEER_PORT};

pub const LEADER: NodeId = 0;
pub const FOLLOWER: NodeId = 1;

pub struct Peer(BufReader<StreamOwned<ClientConnection, TcpStream>>);

impl Peer {
    /// Fails if the leader refuses the keys.
    pub fn connect(cluster: &Cluster, tls: Arc<ClientConfig>) -> io::Result<Peer> {
        Peer::connect_as(cluster, &cluster.topology(), FOLLOWER, tls)
    }

    /// Connects as any node of a config, which the leader need not have.
    pub fn connect_as(
        cluster: &Cluster,
        topology: &Topology,
        node: NodeId,
        tls: Arc<ClientConfig>,
    ) -> io::Result<Peer> {
        let mut socket = cluster.socket(LEADER_PEER_PORT);
        let line = Hello::new(topology, node).line(topology, LEADER);
        socket.write_all(Hello::announce_tls(&line).as_bytes())?;
        let connection = ClientConnection::new(tls, liana_security::tls_name_of("a-leader-1")).unwrap();
        let mut stream = BufReader::new(StreamOwned::new(connection, socket));
        stream.get_mut().write_all(line.as_bytes())?;
        match stream.read_line(&mut String::new())? {
            0 => Err(io::ErrorKind::UnexpectedEof.into()),
            _ => Ok(Peer(stream)),
        }
    }

    pub fn send(&mut self, message: &Message) -> io::Result<()> {
        let mut bytes = Vec::new();
        peer::encode(message, &mut bytes);
        self.0.get_mut().write_all(&bytes)
    }

    /// Returns the first message that `pick` accepts. Fails if the leader closes the connection first.
    pub fn receive<T>(&mut self, pick: impl Fn(Message) -> Option<T>) -> io::Result<T> {
        loop {
            let mut length = [0; 4];
            self.0.read_exact(&mut length)?;
            let mut body = vec![0; u32::from_le_bytes(length) as usize];
            self.0.read_exact(&mut body)?;
            match peer::decode(&mut &[&length, &body[..]].concat()[..]).unwrap().unwrap() {
                Message::Ping => self.send(&Message::Ping)?,
                message => {
                    if let Some(picked) = pick(message) {
                        return Ok(picked);
                    }
                }
            }
        }
    }

    /// Whether the leader still answers. If it does, it has handled all earlier messages.
    pub fn is_served(&mut self) -> bool {
        self.send(&Message::HeartbeatRequest { stamp: 0, shards: vec![0] }).is_ok()
            && self.receive(|message| matches!(message, Message::Heartbeat { .. }).then_some(())).is_ok()
    }
}
