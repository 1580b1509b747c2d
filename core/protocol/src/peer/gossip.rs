//! Spreads cluster configs from node to node.
//!
//! A node sends its epoch on each new connection, and on every connection when its epoch rises. Whichever end has the
//! later config then sends it. No node has to read the catalog, so a config spreads even while the catalog is down.
//!
//! A large cluster's config has hundreds of kilobytes, and all of a node's peers announce it at about the same moment. So
//! a node asks only a few of them at a time, and a leader that has lately had the asker's config sends only [the difference](ConfigDelta).
//!
//! Only a leader's config is trusted. A leader's dispatcher does not pass on a config that a follower has sent, unless the
//! cluster has no keys and the leaders have lost the catalog with their disks.

use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use liana_model::NodeId;
use liana_model::cluster::Topology;

use super::config_delta::ConfigDelta;
use super::connections::Connections;
use super::message::Message;

/// With two, one paused peer delays nothing. A peer that stays silent loses its connection, and with it its turn.
const MAX_PEERS_ASKED: usize = 2;
/// A leader can send differences from this many of its earlier configs. A peer that is further behind has been away.
const EARLIER_CONFIGS: usize = 4;

/// Which peers have a later config than this node has.
#[derive(Default)]
pub struct Gossip {
    /// The peers that have announced a later epoch and have not been asked yet.
    ahead: BTreeSet<NodeId>,
    /// The peers that have been asked for their config, and have not replied.
    asked: BTreeSet<NodeId>,
    /// By epoch.
    earlier: BTreeMap<u64, Arc<Topology>>,
    /// The messages that bring a peer to the present config: by the epoch of the peer's, or 0 for the whole config.
    updates: BTreeMap<u64, Message>,
    /// A peer's config has [stranded](Topology::is_stranded_by) this node's.
    pub is_stranded: bool,
}

impl Gossip {
    /// Must be called whenever a connection has come up or gone down.
    pub fn connection_changed(&mut self, peer: NodeId, topology: &Topology, connections: &mut Connections) {
        self.ahead.remove(&peer);
        self.asked.remove(&peer);
        announce_epoch(peer, topology, connections);
        self.ask(topology, connections);
    }

    /// Keeps a config that is being replaced. The first cluster files may differ in their addresses, so they are no base for a delta.
    pub fn remember(&mut self, topology: &Arc<Topology>) {
        if topology.epoch() > 0 {
            self.earlier.insert(topology.epoch(), topology.clone());
        }
        if self.earlier.len() > EARLIER_CONFIGS {
            self.earlier.pop_first();
        }
    }

    /// Must be called with each config that the node adopts. The announcement also asks every peer that is still ahead.
    pub fn adopted(&mut self, topology: &Topology, connections: &mut Connections) {
        *self = Gossip { earlier: std::mem::take(&mut self.earlier), ..Gossip::default() };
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
                Ordering::Less => _ = connections.send(from, self.update_from(*epoch, topology)),
                Ordering::Equal => {}
            },
            Message::ClusterConfig(bytes) => {
                self.asked.remove(&from);
                if let Some(next) = self.later_config(bytes, topology) {
                    return Some(next);
                }
            }
            Message::ConfigDelta(delta) if delta.base_epoch == topology.epoch() => {
                match delta.apply(&topology.encode()).map(|bytes| self.later_config(&bytes, topology)) {
                    Some(Some(next)) => return Some(next),
                    Some(None) => _ = self.asked.remove(&from),
                    // The two nodes have different configs of that epoch. No delta starts from epoch 0.
                    None => _ = connections.send(from, &Message::Epoch(0)),
                }
            }
            // A delta from another epoch is late. This node has announced its present one since, and so has asked again.
            _ => return None,
        }
        self.ask(topology, connections);
        None
    }

    /// Decodes a config, and returns it if it is a valid successor of `topology`.
    fn later_config(&mut self, bytes: &[u8], topology: &Topology) -> Option<Topology> {
        let next = Topology::decode(bytes).ok()?;
        self.is_stranded |= topology.is_stranded_by(&next);
        topology.is_succeeded_by(&next).then_some(next)
    }

    fn update_from(&mut self, epoch: u64, topology: &Topology) -> &Message {
        let Some(base) = self.earlier.get(&epoch).cloned() else { return self.whole(topology) };
        let delta = || Box::new(ConfigDelta::new(epoch, &base.encode(), &topology.encode()));
        self.updates.entry(epoch).or_insert_with(|| Message::ConfigDelta(delta()))
    }

    fn whole(&mut self, topology: &Topology) -> &Message {
        self.updates.entry(0).or_insert_with(|| Message::ClusterConfig(topology.encode().into()))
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

    #[test]
    fn a_node_whose_config_does_not_fit_a_delta_gets_the_whole_config() {
        let spec = ClusterSpec::uniform(1, 3, 1, Survive::Node);
        let step = |from: &Topology| Arc::new(from.finalized(from.format()).unwrap());
        let base = step(&Topology::new(spec.clone()).unwrap());
        let other = step(&Topology::new(ClusterSpec { rtt_ms: vec![vec![0.5]], ..spec }).unwrap());
        let (next, mut sender, mut connections) = (step(&base), Gossip::default(), Connections::new(2));
        sender.remember(&base);
        let mut tell = |gossip: &mut Gossip, topology: &Topology, message: Message| {
            connections.set_connected(1, true);
            let adopted = gossip.handle(1, &message, topology, &mut connections);
            (adopted.map(|it| it.encode()), super::super::decode(&mut connections.pending(1)).unwrap())
        };
        let delta = tell(&mut sender, &next, Message::Epoch(1)).1.unwrap();
        assert!(matches!(delta, Message::ConfigDelta(_)));
        assert_eq!(tell(&mut Gossip::default(), &base, delta.clone()), (Some(next.encode()), None));
        let request = tell(&mut Gossip::default(), &other, delta).1.unwrap();
        let whole = tell(&mut sender, &next, request).1.unwrap();
        assert_eq!(tell(&mut Gossip::default(), &other, whole).0, Some(next.encode()));
    }
}
