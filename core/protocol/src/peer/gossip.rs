//! Spreads cluster configs from node to node.
//!
//! A node sends its epoch on each new connection, and on every connection when its epoch rises. Whichever end has the
//! later config then sends it. No node has to read the catalog, so a config spreads even while the catalog is down.
//!
//! A large cluster's config has hundreds of kilobytes, and all of a node's peers announce it at about the same moment. So
//! a node asks only a few of them at a time.
//!
//! Only a leader's config is trusted. A leader's dispatcher does not pass on a config that a follower has sent, unless the
//! cluster has no keys and the leaders have lost the catalog with their disks.

use std::cmp::Ordering;
use std::collections::BTreeSet;

use liana_model::NodeId;
use liana_model::cluster::Topology;

use super::connections::Connections;
use super::message::Message;

/// With two, one paused peer delays nothing. A peer that stays silent loses its connection, and with it its turn.
const MAX_PEERS_ASKED: usize = 2;

/// Which peers have a later config than this node has.
#[derive(Default)]
pub struct Gossip {
    /// The peers that have announced a later epoch and have not been asked yet.
    ahead: BTreeSet<NodeId>,
    /// The peers that have been asked for their config, and have not replied.
    asked: BTreeSet<NodeId>,
}

impl Gossip {
    /// Must be called whenever a connection has come up or gone down.
    pub fn connection_changed(&mut self, peer: NodeId, topology: &Topology, connections: &mut Connections) {
        self.ahead.remove(&peer);
        self.asked.remove(&peer);
        announce_epoch(peer, topology, connections);
        self.ask(topology, connections);
    }

    /// Must be called with each config that the node adopts. The announcement also asks every peer that is still ahead.
    pub fn adopted(&mut self, topology: &Topology, connections: &mut Connections) {
        *self = Gossip::default();
        connections.grow(topology.nodes().len());
        for peer in 0..topology.nodes().len() as NodeId {
            announce_epoch(peer, topology, connections);
        }
    }

    /// Replies to a peer's epoch. Returns the config in the message, if it is a valid successor of `topology`.
    pub fn handle(
        &mut self,
        from: NodeId,
        message: &Message,
        topology: &Topology,
        connections: &mut Connections,
    ) -> Option<Topology> {
        match message {
            Message::Epoch(epoch) => match epoch.cmp(&topology.epoch()) {
                Ordering::Greater => _ = self.ahead.insert(from),
                Ordering::Less => {
                    _ = connections.send(from, &Message::ClusterConfig(topology.encode().into()))
                }
                Ordering::Equal => {}
            },
            Message::ClusterConfig(bytes) => {
                self.asked.remove(&from);
                if let Some(next) = later_config(bytes, topology) {
                    return Some(next);
                }
            }
            _ => return None,
        }
        self.ask(topology, connections);
        None
    }

    /// A node asks for a config by sending its own, earlier epoch.
    fn ask(&mut self, topology: &Topology, connections: &mut Connections) {
        while self.asked.len() < MAX_PEERS_ASKED
            && let Some(peer) = self.ahead.pop_first()
        {
            connections.send(peer, &Message::Epoch(topology.epoch()));
            self.asked.insert(peer);
        }
    }
}

/// Decodes a config, and returns it if it is a valid successor of `topology`.
pub(super) fn later_config(bytes: &[u8], topology: &Topology) -> Option<Topology> {
    Topology::decode(bytes).ok().filter(|next| topology.is_succeeded_by(next))
}

/// A node at epoch 0 stays silent, because a peer with a later config will announce its own epoch.
fn announce_epoch(peer: NodeId, topology: &Topology, connections: &mut Connections) {
    if topology.epoch() > 0 && connections.is_up(peer) {
        connections.send(peer, &Message::Epoch(topology.epoch()));
    }
}

#[cfg(test)]
mod tests {
    use liana_model::cluster::{ClusterSpec, Survive};

    use super::*;

    #[test]
    fn a_node_asks_two_peers_for_a_config_and_a_third_only_if_one_of_them_fails() {
        let topology = Topology::new(ClusterSpec::uniform(1, 9, 1, Survive::Node)).unwrap();
        let (mut gossip, mut connections) = (Gossip::default(), Connections::new(10));
        for peer in 1..9 {
            connections.set_connected(peer, true);
            gossip.handle(peer, &Message::Epoch(1), &topology, &mut connections);
        }
        assert_eq!(connections.take_unsent(), [1, 2].into());

        connections.set_connected(1, false);
        gossip.connection_changed(1, &topology, &mut connections);
        gossip.handle(2, &Message::ClusterConfig("garbled".into()), &topology, &mut connections);
        assert_eq!(connections.take_unsent(), [3, 4].into());

        let next = topology.finalized(topology.format()).unwrap();
        let reply = Message::ClusterConfig(next.encode().into());
        assert!(gossip.handle(3, &reply, &topology, &mut connections).is_some());
        assert!(connections.take_unsent().is_empty());
    }
}
