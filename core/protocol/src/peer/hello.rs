//! The handshake. Each end opens a connection with the line `LIANA/7 cluster from to fingerprint`.
//!
//! The line catches the mistakes of operators: a wrong address, another cluster's node, or a differing cluster file.

use liana_model::NodeId;
use liana_model::cluster::Topology;

const PROTOCOL: &str = "LIANA/7";
const TLS_FOLLOWS: &str = " tls\n";

/// One node's side of the handshake.
pub struct Hello {
    me: NodeId,
    fingerprint: String,
}

impl Hello {
    /// A peer that sends a longer line is not a Liana node.
    pub const MAX_LINE: usize = 256;

    /// Prepares the handshake of the node `me`. It stays valid for all of the cluster's later configs.
    pub fn new(topology: &Topology, me: NodeId) -> Hello {
        Hello { me, fingerprint: format!("{:016x}", topology.fingerprint()) }
    }

    /// The line to send to the node `to`.
    pub fn line(&self, topology: &Topology, to: NodeId) -> String {
        let from = &topology.node(self.me).name;
        let to = &topology.node(to).name;
        format!("{PROTOCOL} {} {from} {to} {}\n", topology.spec().id, self.fingerprint)
    }

    /// A dialling node that has keys sends this form of its line in the clear, and then starts TLS.
    pub fn announce_tls(line: &str) -> String {
        line.replace('\n', TLS_FOLLOWS)
    }

    /// Whether the line came from [`Hello::announce_tls`].
    pub fn announces_tls(line: &[u8]) -> bool {
        line.ends_with(TLS_FOLLOWS.as_bytes())
    }

    /// Returns the node that sent the line, or a message that says why its connection is refused.
    pub fn check(&self, topology: &Topology, line: &[u8]) -> Result<NodeId, String> {
        if Hello::announces_tls(line) {
            return Err("it uses TLS; start every node with --keys".into());
        }
        let line = line.trim_ascii_end().escape_ascii().to_string();
        let [PROTOCOL, cluster, from, to, fingerprint] = line.split(' ').collect::<Vec<_>>()[..] else {
            return Err(explain_foreign_line(&line));
        };
        if cluster != topology.spec().id {
            return Err(format!("{from} belongs to another cluster, {cluster}"));
        }
        if to != topology.node(self.me).name {
            return Err(format!("{from} was looking for {to}"));
        }
        if fingerprint != self.fingerprint {
            return Err(format!("{from} has a cluster file that places the shards differently"));
        }
        match topology.find_node(from).filter(|&peer| peer != self.me) {
            Some(peer) if topology.is_removed(peer) => Err(format!("{from} was removed from the cluster")),
            peer => peer.ok_or_else(|| format!("{from} is not in the cluster, as far as this node knows")),
        }
    }
}

fn explain_foreign_line(line: &str) -> String {
    match line.split(' ').next() {
        Some(other) if other.starts_with("LIANA/") && other != PROTOCOL => {
            format!("it speaks {other}, and this program speaks {PROTOCOL}; run one release on both")
        }
        _ => format!("it does not speak {PROTOCOL}"),
    }
}
