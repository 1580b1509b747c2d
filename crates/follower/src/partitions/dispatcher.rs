//! Stands between a follower's links and its partitions.
//!
//! Every partition is told of every link that comes up or goes down, and keeps a [`Links`] of its own. What a slow partition
//! wrote for a link that has since been replaced is [dropped](Links::forward).

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use liana_graph::cluster::Topology;
use liana_graph::{Millis, NodeId, ShardId};
use liana_wire::peer::{HeartbeatEntry, LinkEvent, Links, Message, gossip};

use super::layout::Layout;
use super::shared::Shared;
use super::{Input, Output};

pub struct Dispatcher {
    topology: Arc<Topology>,
    layout: Layout,
    links: Links,
    /// The peers whose links the partitions have been told are congested.
    congested: BTreeSet<NodeId>,
    /// What each partition has yet to be given.
    inputs: Vec<Vec<Input>>,
}

impl Dispatcher {
    pub fn new(shared: &Shared) -> Dispatcher {
        let (topology, layout) = (shared.schema().topology.clone(), shared.layout.clone());
        let links = Links::new(topology.nodes().len());
        let inputs = (0..layout.partitions()).map(|_| Vec::new()).collect();
        Dispatcher { topology, layout, links, congested: BTreeSet::new(), inputs }
    }

    pub fn links(&mut self) -> &mut Links {
        &mut self.links
    }

    pub fn topology(&self) -> &Arc<Topology> {
        &self.topology
    }

    pub fn has_inputs(&self) -> bool {
        self.inputs.iter().any(|inputs| !inputs.is_empty())
    }

    /// What the partition has yet to be given, for the caller to take.
    pub fn inputs(&mut self, partition: usize) -> &mut Vec<Input> {
        &mut self.inputs[partition]
    }

    #[inline]
    pub fn handle(&mut self, peer: NodeId, event: LinkEvent) {
        match event {
            LinkEvent::Message(Message::Stream { shard, .. } | Message::Outcome { shard, .. }) => {
                self.pass(self.partition_of(shard), peer, event)
            }
            LinkEvent::Message(Message::HedgeAnswer(ref answer)) => {
                self.pass(self.partition_of(answer.shard), peer, event)
            }
            LinkEvent::Message(Message::Scanned { request, .. }) => {
                self.pass(self.layout.partition_of_request(request), peer, event)
            }
            LinkEvent::Message(Message::Heartbeat { stamp, replicas }) => {
                self.divide_heartbeat(peer, stamp, replicas)
            }
            LinkEvent::Message(Message::Severed { leader }) => {
                self.tell_all(|| Input::Link(peer, LinkEvent::Message(Message::Severed { leader })))
            }
            LinkEvent::Message(other) => self.hear_gossip(peer, &other),
            LinkEvent::Up => self.link_changed(peer, true),
            LinkEvent::Down => self.link_changed(peer, false),
        }
    }

    /// Each partition's outputs must come in the order in which it made them.
    pub fn collect(&mut self, output: Output) {
        for outgoing in output.outgoing {
            let peer = outgoing.peer;
            self.links.forward(outgoing);
            if self.links.is_backed_up(peer) && self.congested.insert(peer) {
                self.tell_all(|| Input::Congested(peer, true));
            }
        }
        for peer in output.wanted {
            self.links.want(peer);
        }
    }

    /// To be called after the links have been written to.
    pub fn note_sent(&mut self) {
        let drained: Vec<_> =
            self.congested.iter().copied().filter(|&peer| !self.links.is_backed_up(peer)).collect();
        for peer in drained {
            self.congested.remove(&peer);
            self.tell_all(|| Input::Congested(peer, false));
        }
    }

    fn link_changed(&mut self, peer: NodeId, up: bool) {
        self.links.set_up(peer, up);
        self.congested.remove(&peer);
        gossip::greet(peer, &self.topology, &mut self.links);
        self.tell_all(|| Input::Link(peer, if up { LinkEvent::Up } else { LinkEvent::Down }));
    }

    fn hear_gossip(&mut self, from: NodeId, message: &Message) {
        let Some(next) = gossip::hear(from, message, &self.topology, &mut self.links) else { return };
        let next = Arc::new(next);
        gossip::spread(&next, &mut self.links);
        self.tell_all(|| Input::Shape(next.clone()));
        self.topology = next;
    }

    fn divide_heartbeat(&mut self, leader: NodeId, stamp: Millis, replicas: Vec<HeartbeatEntry>) {
        let mut parts = BTreeMap::<Option<usize>, Vec<HeartbeatEntry>>::new();
        for replica in replicas {
            parts.entry(self.partition_of(replica.shard)).or_default().push(replica);
        }
        for (partition, replicas) in parts {
            self.pass(partition, leader, LinkEvent::Message(Message::Heartbeat { stamp, replicas }));
        }
    }

    /// A peer may name a shard that does not exist.
    #[inline]
    fn partition_of(&self, shard: ShardId) -> Option<usize> {
        self.topology.shards().contains(&shard).then(|| self.layout.partition_of(shard))
    }

    #[inline]
    fn pass(&mut self, partition: Option<usize>, peer: NodeId, event: LinkEvent) {
        if let Some(partition) = partition {
            self.inputs[partition].push(Input::Link(peer, event));
        }
    }

    fn tell_all(&mut self, input: impl Fn() -> Input) {
        self.inputs.iter_mut().for_each(|inputs| inputs.push(input()));
    }
}
