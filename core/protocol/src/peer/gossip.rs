//! Spreads cluster configs from node to node.
//!
//! A node sends its config's version on each new connection, and on every connection when that changes. Whichever end has the
//! later config then sends it. No node has to read the catalog, so a config spreads even while the catalog is down.
//!
//! A large cluster's config has hundreds of kilobytes, and all of a node's peers announce it at about the same moment. So
//! a node asks only a few of them at a time, and a leader that has lately had the asker's config sends only [the difference](ConfigDelta).
//!
//! Only a leader's config is trusted. A leader's dispatcher does not pass on a config that a follower has sent, unless the
//! cluster has no keys and the leaders have lost the catalog with their disks.

use std::borrow::Cow;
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
    /// The peers that have announced a later config and have not been asked yet.
    ahead: BTreeSet<NodeId>,
    /// The peers that have been asked for their config, and have not replied.
    asked: BTreeSet<NodeId>,
    /// By epoch.
    earlier: BTreeMap<u64, Arc<Topology>>,
    /// The messages that bring a peer to the present config: by the epoch of the peer's, or 0 for the whole config.
    updates: BTreeMap<u64, Message>,
}

impl Gossip {
    /// Must be called whenever a connection has come up or gone down.
    pub fn connection_changed(&mut self, peer: NodeId, topology: &Topology, connections: &mut Connections) {
        self.ahead.remove(&peer);
        self.asked.remove(&peer);
        announce(peer, topology, connections);
        self.ask(topology, connections);
    }

    /// Whether a peer has announced a later config, and has yet to send it.
    pub fn awaits_config(&self) -> bool {
        !self.ahead.is_empty() || !self.asked.is_empty()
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
            announce(peer, topology, connections);
        }
    }

    /// Replies to a peer's announcement. Returns the config in the message, if there is one. The caller must then adopt a
    /// config, or else call [`Gossip::ask`].
    pub fn handle(
        &mut self,
        from: NodeId,
        message: &Message,
        topology: &Topology,
        connections: &mut Connections,
    ) -> Option<Topology> {
        let bytes = match message {
            Message::Epoch(_) | Message::ConfigVersion(_) => {
                let theirs = message.announced_config()?;
                if theirs.follows(topology.version()) {
                    self.ahead.insert(from);
                } else if topology.version().follows(theirs) {
                    connections.send(from, self.update_from(theirs.epoch, topology));
                }
                None
            }
            Message::ClusterConfig(bytes) => Some(Cow::from(&bytes[..])),
            Message::ConfigDelta(delta) if delta.base_epoch == topology.epoch() => {
                let bytes = delta.apply(&topology.encode());
                if bytes.is_none() {
                    // The two nodes have different configs of that epoch. No delta starts from epoch 0.
                    connections.send(from, &Message::Epoch(0));
                }
                bytes.map(Cow::from)
            }
            // A delta from another epoch is late. This node has announced its present one since, and so has asked again.
            _ => return None,
        };
        let offered = bytes.and_then(|bytes| {
            self.asked.remove(&from);
            Topology::decode(&bytes).ok()
        });
        if offered.is_none() {
            self.ask(topology, connections);
        }
        offered
    }

    fn update_from(&mut self, epoch: u64, topology: &Topology) -> &Message {
        let Some(base) = self.earlier.get(&epoch).cloned() else { return self.whole(topology) };
        let delta = || Box::new(ConfigDelta::new(epoch, &base.encode(), &topology.encode()));
        self.updates.entry(epoch).or_insert_with(|| Message::ConfigDelta(delta()))
    }

    fn whole(&mut self, topology: &Topology) -> &Message {
        self.updates.entry(0).or_insert_with(|| Message::ClusterConfig(topology.encode().into()))
    }

    /// A node asks for a config by sending its own, earlier version.
    pub fn ask(&mut self, topology: &Topology, connections: &mut Connections) {
        while self.asked.len() < MAX_PEERS_ASKED
            && let Some(peer) = self.ahead.pop_first()
        {
            connections.send(peer, &Message::announcing(topology.version()));
            self.asked.insert(peer);
        }
    }
}

/// A node at epoch 0 stays silent, because a peer with a later config will announce its own.
fn announce(peer: NodeId, topology: &Topology, connections: &mut Connections) {
    if topology.epoch() > 0 && connections.is_up(peer) {
        connections.send(peer, &Message::announcing(topology.version()));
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
