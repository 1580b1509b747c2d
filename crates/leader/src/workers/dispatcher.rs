//! Stands between a node's links and its workers.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use liana_graph::cluster::Topology;
use liana_graph::{Millis, NodeId, ShardId};
use liana_store::Assignment;
use liana_wire::peer::{LinkEvent, Links, Message, gossip};

use super::{Input, Output};
use crate::routing::source_of_inverse;

pub struct Dispatcher {
    me: NodeId,
    topology: Arc<Topology>,
    assignment: Assignment,
    links: Links,
    /// The peers whose links the workers have been told are congested.
    congested: BTreeSet<NodeId>,
    /// What each worker has yet to be given.
    inputs: Vec<Vec<Input>>,
}

impl Dispatcher {
    /// `topology` is the shape with which the workers have opened.
    pub fn new(me: NodeId, topology: Arc<Topology>, assignment: Assignment) -> Dispatcher {
        let links = Links::new(topology.nodes().len());
        let inputs = assignment.sets().map(|_| Vec::new()).collect();
        Dispatcher { me, topology, assignment, links, congested: BTreeSet::new(), inputs }
    }

    pub fn links(&mut self) -> &mut Links {
        &mut self.links
    }

    /// No worker has an earlier shape, once it has handled its inputs.
    pub fn topology(&self) -> &Arc<Topology> {
        &self.topology
    }

    pub fn has_inputs(&self) -> bool {
        self.inputs.iter().any(|inputs| !inputs.is_empty())
    }

    pub fn take_inputs(&mut self, worker: usize) -> Vec<Input> {
        let inputs = &mut self.inputs[worker];
        // The next batch is likely to be of the same size.
        std::mem::replace(inputs, Vec::with_capacity(inputs.len()))
    }

    pub fn handle(&mut self, peer: NodeId, event: LinkEvent) {
        match event {
            LinkEvent::Up => self.link_changed(peer, true),
            LinkEvent::Down => self.link_changed(peer, false),
            LinkEvent::Message(Message::HeartbeatRequest { stamp, shards }) => {
                self.divide_heartbeat_request(peer, stamp, &shards)
            }
            LinkEvent::Message(message @ (Message::Epoch(_) | Message::Shape(_))) => {
                if let Some(next) = gossip::hear(peer, &message, &self.topology, &mut self.links) {
                    self.adopt(Arc::new(next));
                }
            }
            LinkEvent::Message(message) => {
                if let Some(worker) = self.worker_for(&message) {
                    self.inputs[worker].push(Input::Link(peer, LinkEvent::Message(message)));
                }
            }
        }
    }

    /// Each worker's outputs must come in the order in which it made them.
    pub fn collect(&mut self, output: Output) {
        // The shape comes first, since the rest may name a node that it adds.
        if let Some(shape) = output.shape.filter(|shape| shape.epoch() > self.topology.epoch()) {
            self.adopt(shape);
        }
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
        for message in output.local {
            let worker = self.worker_for(&message).expect("a local message concerns a shard");
            self.inputs[worker].push(Input::Local(message));
        }
    }

    /// To be called after the links have been written to.
    pub fn note_sent(&mut self) {
        for peer in std::mem::take(&mut self.congested) {
            if self.links.is_backed_up(peer) {
                self.congested.insert(peer);
            } else {
                self.tell_all(|| Input::Congested(peer, false));
            }
        }
    }

    fn link_changed(&mut self, peer: NodeId, up: bool) {
        self.links.set_up(peer, up);
        self.congested.remove(&peer);
        gossip::greet(peer, &self.topology, &mut self.links);
        self.tell_all(|| Input::Link(peer, if up { LinkEvent::Up } else { LinkEvent::Down }));
    }

    fn adopt(&mut self, topology: Arc<Topology>) {
        gossip::spread(&topology, &mut self.links);
        self.tell_all(|| Input::Shape(topology.clone()));
        self.topology = topology;
    }

    fn divide_heartbeat_request(&mut self, follower: NodeId, stamp: Millis, shards: &[ShardId]) {
        let mut parts = BTreeMap::<usize, Vec<ShardId>>::new();
        for &shard in shards.iter().take(self.topology.shards().len()) {
            parts.entry(self.assignment.worker_of(shard)).or_default().push(shard);
        }
        for (worker, shards) in parts {
            let request = Message::HeartbeatRequest { stamp, shards };
            self.inputs[worker].push(Input::Link(follower, LinkEvent::Message(request)));
        }
    }

    /// Returns `None` for a message that concerns no one worker.
    fn worker_for(&self, message: &Message) -> Option<usize> {
        let shard = match *message {
            Message::Outcome { origin, request, .. } if origin == self.me => source_of_inverse(request),
            Message::Fetch { key, .. } | Message::Ask { key, .. } => self.topology.shard_of(key.id),
            Message::Hedge(ref hedge) => self.topology.shard_of(hedge.key.id),
            Message::Propose(ref proposal) => proposal.shard,
            Message::Scan { ref scan, .. } => scan.shard,
            Message::Subscribe { shard, .. }
            | Message::Await { shard, .. }
            | Message::Unsubscribe { shard }
            | Message::Outcome { shard, .. }
            | Message::Group { shard, .. }
            | Message::Release { shard, .. }
            | Message::Remind { shard, .. }
            | Message::Observe { shard, .. } => shard,
            Message::Ping
            | Message::HeartbeatRequest { .. }
            | Message::Epoch(_)
            | Message::Shape(_)
            | Message::Heartbeat { .. }
            | Message::Severed { .. }
            | Message::Stream { .. }
            | Message::HedgeAnswer(_)
            | Message::Scanned { .. } => return None,
        };
        Some(self.assignment.worker_of(shard))
    }

    fn tell_all(&mut self, input: impl Fn() -> Input) {
        self.inputs.iter_mut().for_each(|inputs| inputs.push(input()));
    }
}

#[cfg(test)]
mod tests {
    use liana_graph::cluster::{ClusterSpec, Survive};

    use super::*;

    const FOLLOWER: NodeId = 1;

    /// A dispatcher with a link to a follower, and the links of a worker that has heard of that link.
    fn linked() -> (Dispatcher, Links) {
        let topology = Arc::new(Topology::new(ClusterSpec::uniform(1, 1, 1, Survive::Nothing)).unwrap());
        let (mut dispatcher, mut links) =
            (Dispatcher::new(0, topology, Assignment::from_table(&[0, 1])), Links::new(2));
        dispatcher.handle(FOLLOWER, LinkEvent::Up);
        links.set_up(FOLLOWER, true);
        (dispatcher, links)
    }

    fn output(links: &mut Links, message: &Message) -> Output {
        links.send(FOLLOWER, message);
        Output { outgoing: links.take_outgoing(), ..Output::default() }
    }

    #[test]
    fn what_a_slow_worker_wrote_for_an_old_link_never_goes_on_the_new_one() {
        let (mut dispatcher, mut links) = linked();
        dispatcher.handle(FOLLOWER, LinkEvent::Down);
        dispatcher.handle(FOLLOWER, LinkEvent::Up);
        dispatcher.collect(output(&mut links, &Message::Ping));
        assert!(dispatcher.links().pending(FOLLOWER).is_empty());

        links.set_up(FOLLOWER, false);
        links.set_up(FOLLOWER, true);
        dispatcher.collect(output(&mut links, &Message::Ping));
        assert!(!dispatcher.links().pending(FOLLOWER).is_empty());
    }

    #[test]
    fn every_worker_hears_when_one_has_congested_a_link_and_when_the_link_has_drained() {
        let (mut dispatcher, mut links) = linked();
        dispatcher.collect(output(&mut links, &Message::Shape(vec![0; 17 << 20].into())));
        dispatcher.note_sent();
        assert!(matches!(dispatcher.take_inputs(1)[..], [_, Input::Congested(FOLLOWER, true)]));

        dispatcher.links().consume(FOLLOWER, 2 << 20);
        dispatcher.note_sent();
        assert!(matches!(dispatcher.take_inputs(1)[..], [Input::Congested(FOLLOWER, false)]));
    }
}
