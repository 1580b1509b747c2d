//! How shapes spread. A node names its epoch on each new link, and on every link when the epoch rises; whoever has
//! the later shape sends it. Nobody asks the catalog, so nothing waits for it.

use liana_model::NodeId;
use liana_model::cluster::Topology;

use super::connections::Connections;
use super::message::Message;

pub fn greet(peer: NodeId, topology: &Topology, links: &mut Connections) {
    if topology.epoch() > 0 && links.is_up(peer) {
        links.send(peer, &Message::Epoch(topology.epoch()));
    }
}

/// To be called with each shape that the node adopts.
pub fn spread(topology: &Topology, links: &mut Connections) {
    links.grow(topology.nodes().len());
    (0..topology.nodes().len() as NodeId).for_each(|peer| greet(peer, topology, links));
}

/// Returns a later shape, if the message holds one.
pub fn hear(
    from: NodeId,
    message: &Message,
    topology: &Topology,
    links: &mut Connections,
) -> Option<Topology> {
    let reply = match *message {
        Message::Epoch(epoch) if epoch > topology.epoch() => Message::Epoch(topology.epoch()),
        Message::Epoch(epoch) if epoch < topology.epoch() => Message::ClusterConfig(topology.encode().into()),
        Message::ClusterConfig(ref bytes) => {
            let next = Topology::decode(bytes).ok()?;
            return (next.epoch() > topology.epoch() && topology.check_successor(&next).is_ok())
                .then_some(next);
        }
        _ => return None,
    };
    links.send(from, &reply);
    None
}
