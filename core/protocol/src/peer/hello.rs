//! The handshake. Each end opens a connection with the line `LIANA/13-14 cluster from to fingerprint`.
//!
//! The line catches the mistakes of operators: a wrong address, another cluster's node, or a differing cluster file.
//! Its numbers are the [formats](liana_model::format) that the sender may speak: from the one that its cluster uses to
//! the newest that it knows. Two nodes connect only if their ranges overlap. A node sends the messages of the format
//! that its cluster uses, and newer evidence only to a peer that [knows](super::Connections::knows) it. It closes a
//! connection once that format has passed the one that they agreed on.

use liana_model::NodeId;
use liana_model::cluster::Topology;
use liana_model::format::{Format, Formats};

use super::visitor::Visitor;

const PROTOCOL: &str = "LIANA/";
const FOREIGN: &str = "it does not speak Liana's protocol";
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
        self.line_to(topology, &topology.node(to).name)
    }

    /// The line to send to the node of this name, which the config need not have.
    pub fn line_to(&self, topology: &Topology, to: &str) -> String {
        let from = &topology.node(self.me).name;
        format!(
            "{PROTOCOL}{} {} {from} {to} {}\n",
            spoken_formats(topology),
            topology.spec().id,
            self.fingerprint
        )
    }

    /// A dialling node that has keys sends this form of its line in the clear, and then starts TLS.
    pub fn announce_tls(line: &str) -> String {
        line.replace('\n', TLS_FOLLOWS)
    }

    /// Whether the line came from [`Hello::announce_tls`].
    pub fn announces_tls(line: &[u8]) -> bool {
        line.ends_with(TLS_FOLLOWS.as_bytes())
    }

    /// Returns the node that sent the line and the newest format that both nodes may speak, or a message that says why
    /// the connection is refused.
    pub fn check(&self, topology: &Topology, line: &[u8]) -> Result<(NodeId, Format), String> {
        let (from, format) = self.sender(topology, line)?;
        match topology.find_node(&from).filter(|&peer| peer != self.me) {
            Some(peer) if topology.is_removed(peer) => Err(format!("{from} was removed from the cluster")),
            Some(peer) => Ok((peer, format)),
            None => Err(format!("{from} is not in the cluster, as far as this node knows")),
        }
    }

    /// Returns the sender, if nothing is wrong with the line except that the config does not admit that node.
    pub fn visitor(&self, topology: &Topology, line: &[u8]) -> Option<Visitor> {
        Visitor::new(topology, self.sender(topology, line).ok()?.0)
    }

    /// Returns the id of another cluster and the sender's name, if the sender expects this node to belong to that cluster.
    pub fn claimed_by(&self, topology: &Topology, line: &[u8]) -> Option<(String, String)> {
        let line = line.escape_ascii().to_string();
        let [_, cluster, from, to, ..] = line.split(' ').collect::<Vec<_>>()[..] else { return None };
        let is_for_this_node = offered_formats(&line).is_some() && to == topology.node(self.me).name;
        (is_for_this_node && cluster != topology.spec().id).then(|| (cluster.into(), from.into()))
    }

    /// Checks everything but whether the config admits the sender. Returns the sender's name, and the format.
    fn sender(&self, topology: &Topology, line: &[u8]) -> Result<(String, Format), String> {
        if Hello::announces_tls(line) {
            return Err("it uses TLS; start every node with --keys".into());
        }
        let line = line.trim_ascii_end().escape_ascii().to_string();
        let words: Vec<_> = line.split(' ').collect();
        let theirs = offered_formats(&line).ok_or(FOREIGN)?;
        let ours = spoken_formats(topology);
        let sender = words.get(2).unwrap_or(&"the peer");
        let format = agree(topology, theirs).ok_or_else(|| explain_disagreement(sender, theirs, ours))?;
        let [_, cluster, from, to, fingerprint] = words[..] else { return Err(FOREIGN.into()) };
        if cluster != topology.spec().id {
            return Err(format!("{from} belongs to another cluster, {cluster}"));
        }
        if to != topology.node(self.me).name {
            return Err(format!("{from} was looking for {to}"));
        }
        if fingerprint != self.fingerprint {
            return Err(format!("{from} has a cluster file that places the shards differently"));
        }
        Ok((from.into(), format))
    }

    /// Returns the reply to a peer that shares no format with this node. The reply lets that peer log why it is refused.
    pub fn refusal(&self, topology: &Topology, line: &[u8]) -> Option<String> {
        let line = str::from_utf8(line).ok()?;
        let mut words = line.split(' ').skip(1);
        let is_our_cluster = words.next()? == topology.spec().id;
        let peer = topology.find_node(words.next()?)?;
        let shares_no_format = agree(topology, offered_formats(line)?).is_none();
        (is_our_cluster && shares_no_format).then(|| self.line(topology, peer))
    }
}

fn spoken_formats(topology: &Topology) -> Formats {
    Formats::KNOWN.since(topology.format())
}

fn offered_formats(line: &str) -> Option<Formats> {
    Formats::parse(line.split(' ').next()?.strip_prefix(PROTOCOL)?)
}

/// A node that still serves in a retired format must not take part in a migrated cluster. If the upgrade was finalised instead,
/// that node has merely started from the first cluster file.
fn agree(topology: &Topology, theirs: Formats) -> Option<Format> {
    let has_missed_migration = theirs.oldest.is_retired() && topology.spec().format.is_retired();
    spoken_formats(topology).agree(theirs).filter(|_| !has_missed_migration)
}

fn explain_disagreement(peer: &str, theirs: Formats, ours: Formats) -> String {
    let older = if theirs.oldest < ours.oldest { peer } else { "this node" };
    let (theirs, ours) = (theirs.in_words(), ours.in_words());
    format!("{peer} speaks {theirs}, and this node speaks {ours}; run a newer release on {older}")
}

#[cfg(test)]
mod tests {
    use liana_model::cluster::{ClusterSpec, Survive};

    use super::*;

    #[test]
    fn a_node_that_offers_a_retired_format_is_admitted_only_once_the_config_names_a_later_one() {
        let agreed = |format| {
            let spec = ClusterSpec { format, ..ClusterSpec::uniform(1, 1, 1, Survive::Nothing) };
            agree(&Topology::new(spec).unwrap(), Formats::parse("12-13").unwrap())
        };
        assert_eq!([Format::STRICT, Format::EXACT].map(agreed), [None, Some(Format::EXACT)]);
    }
}
