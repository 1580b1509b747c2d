//! The line with which each end opens a link: `LIANA/5 cluster from to layout`.

use liana_model::NodeId;
use liana_model::cluster::Topology;

const PROTOCOL: &str = "LIANA/5";
const TLS_FOLLOWS: &str = " tls\n";

/// A node's side of the greeting.
pub struct Hello {
    me: NodeId,
    layout: String,
}

impl Hello {
    pub const MAX_LINE: usize = 256;

    pub fn new(topology: &Topology, me: NodeId) -> Hello {
        Hello { me, layout: format!("{:016x}", topology.fingerprint()) }
    }

    pub fn line(&self, topology: &Topology, to: NodeId) -> String {
        let (from, to) = (&topology.node(self.me).name, &topology.node(to).name);
        format!("{PROTOCOL} {} {from} {to} {}\n", topology.spec().id, self.layout)
    }

    /// A dialler with keys sends this form of its line in the clear, and then starts TLS.
    pub fn announce_tls(line: &str) -> String {
        line.replace('\n', TLS_FOLLOWS)
    }

    pub fn announces_tls(line: &[u8]) -> bool {
        line.ends_with(TLS_FOLLOWS.as_bytes())
    }

    /// Returns who sent the line, or why that node is not welcome.
    pub fn check(&self, topology: &Topology, line: &[u8]) -> Result<NodeId, String> {
        if Hello::announces_tls(line) {
            return Err("it uses TLS; start every node with --keys".into());
        }
        let line = line.trim_ascii_end().escape_ascii().to_string();
        let [PROTOCOL, cluster, from, to, layout] = line.split(' ').collect::<Vec<_>>()[..] else {
            return Err(
                match line.split(' ').next().filter(|word| word.starts_with("LIANA/") && *word != PROTOCOL) {
                    Some(other) => format!(
                        "it speaks {other}, and this program speaks {PROTOCOL}; run one release on both"
                    ),
                    None => format!("it does not speak {PROTOCOL}"),
                },
            );
        };
        if cluster != topology.spec().id {
            return Err(format!("{from} belongs to another cluster, {cluster}"));
        }
        if to != topology.node(self.me).name {
            return Err(format!("{from} was looking for {to}"));
        }
        if layout != self.layout {
            return Err(format!("{from} has a cluster file that places the shards differently"));
        }
        match topology.find_node(from).filter(|&peer| peer != self.me) {
            Some(peer) if topology.is_removed(peer) => Err(format!("{from} was removed from the cluster")),
            peer => peer.ok_or_else(|| format!("{from} is not in the cluster, as far as this node knows")),
        }
    }
}
