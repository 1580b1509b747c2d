//! Spreads cluster configs from node to node.
//!
//! A node sends its epoch on each new connection, and on every connection when its epoch rises. Whichever end has the
//! later config then sends it. No node has to read the catalog, so a config spreads even while the catalog is down.

use std::cmp::Ordering;

use liana_model::NodeId;
use liana_model::cluster::Topology;

use super::connections::Connections;
use super::message::Message;

/// A node at epoch 0 stays silent, because a peer with a later config will announce its own epoch.
pub fn announce_epoch(peer: NodeId, topology: &Topology, connections: &mut Connections) {
    if topology.epoch() > 0 && connections.is_up(peer) {
        connections.send(peer, &Message::Epoch(topology.epoch()));
    }
}

/// Must be called with each config that the node adopts.
pub fn announce_to_all(topology: &Topology, connections: &mut Connections) {
    connections.grow(topology.nodes().len());
    for peer in 0..topology.nodes().len() as NodeId {
        announce_epoch(peer, topology, connections);
    }
}

/// Replies to a peer's epoch. Returns the config in the message, if it is a valid successor of `topology`.
pub fn handle(
    from: NodeId,
    message: &Message,
    topology: &Topology,
    connections: &mut Connections,
) -> Option<Topology> {
    match message {
        Message::Epoch(epoch) => {
            let reply = match epoch.cmp(&topology.epoch()) {
                Ordering::Greater => Message::Epoch(topology.epoch()),
                Ordering::Less => Message::ClusterConfig(topology.encode().into()),
                Ordering::Equal => return None,
            };
            connections.send(from, &reply);
            None
        }
        Message::ClusterConfig(bytes) => {
            let next = Topology::decode(bytes).ok()?;
            let is_successor = next.epoch() > topology.epoch() && topology.check_successor(&next).is_ok();
            if is_successor { Some(next) } else { None }
        }
        _ => None,
    }
}
