//! Symmetry reduction: two states that differ only in the names of their nodes need to be explored only once.
//!
//! The checker identifies a state by its hash, so a state is hashed with its nodes sorted and renamed. The
//! state itself keeps the original names, which keeps traces readable. If two nodes tie in the sort, two
//! equivalent states may hash differently. That costs time, but hides no violation.

use std::hash::{Hash, Hasher};

use super::Cluster;
use crate::node_set::{MAX_NODES, Node, NodeSet};
use crate::replica::{Body, Disk, Log, Message, Replica, VoteTally};

impl Hash for Cluster {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        // Naming every field makes the compiler object if a new one is forgotten here.
        let Cluster {
            replicas,
            delayed,
            broken_connections,
            old_disk,
            replacement,
            faulty,
            faults_so_far,
            restarts_so_far,
            bootstrap_requests,
            ghost,
        } = self;
        let order = &mut [0, 1, 2, 3, 4].map(Node)[..replicas.len()];
        let keys: [_; MAX_NODES] = std::array::from_fn(|index| self.sort_key(Node(index as u8)));
        order.sort_by_key(|node| keys[node.index()]);
        let renaming = Renaming::new(order);

        let in_place = order.iter().map(|node| replicas[node.index()]);
        for Replica { disk, recovering, role, votes, progress, announced } in
            in_place.chain(replacement.map(|it| it.other))
        {
            (renaming.disk(disk), recovering, role, renaming.votes(votes)).hash(hasher);
            if announced != [0; MAX_NODES] {
                order.iter().for_each(|peer| announced[peer.index()].hash(hasher));
            }
            if role == crate::replica::Role::Primary {
                order.iter().for_each(|peer| progress[peer.index()].hash(hasher));
            }
        }
        order.iter().for_each(|node| renaming.set(broken_connections[node.index()]).hash(hasher));
        replacement
            .map(|it| (renaming.node(it.node), it.is_earlier_in_place, renaming.set(it.fenced_by)))
            .hash(hasher);
        let mut delayed = *delayed;
        delayed.iter_mut().for_each(|message| *message = renaming.message(*message));
        delayed.sort_by_key(|message| (message.from, message.to));
        delayed.hash(hasher);
        old_disk.map(|(node, disk)| (renaming.node(node), renaming.disk(disk))).hash(hasher);
        (renaming.set(*faulty), faults_so_far, restarts_so_far, renaming.set(*bootstrap_requests))
            .hash(hasher);
        let mut ghost = *ghost;
        ghost.restarted = renaming.set(ghost.restarted);
        ghost.hash(hasher);
    }
}

impl Cluster {
    /// A sort key that describes the node without depending on any node's name.
    fn sort_key(&self, node: Node) -> u128 {
        let Some(Replica { disk, recovering, role, votes, .. }) = self.replicas.get(node.index()) else {
            return 0;
        };
        // The weights only pack three small values into one byte. Any packing is correct.
        let seen_by_peers = self.replicas.iter().map(|peer| {
            let progress = peer.progress[node.index()];
            progress.acknowledged
                + 5 * u8::from(progress.recovering.is_some())
                + 10 * u8::from(peer.votes.granted.contains(node))
        });
        u128::from_be_bytes([
            disk.history as u8,
            disk.term,
            *role as u8,
            disk.last().0,
            disk.last_index(),
            disk.commit,
            disk.rebuilding.into(),
            (*recovering).into(),
            disk.vote.map_or(0, |vote| 1 + u8::from(vote == node)),
            votes.granted.len() as u8,
            seen_by_peers.sum(),
            self.faulty.contains(node).into(),
            self.bootstrap_requests.contains(node).into(),
            self.old_disk.is_some_and(|(owner, _)| owner == node).into(),
            self.delayed.iter().filter(|message| message.from == node).count() as u8,
            self.delayed.iter().filter(|message| message.to == node).count() as u8,
        ])
    }
}

/// The new name of each node.
struct Renaming([Node; MAX_NODES]);

impl Renaming {
    fn new(order: &[Node]) -> Renaming {
        let mut names = [Node::default(); MAX_NODES];
        for (name, node) in (0..).map(Node).zip(order) {
            names[node.index()] = name;
        }
        Renaming(names)
    }

    fn node(&self, node: Node) -> Node {
        self.0[node.index()]
    }

    fn set(&self, nodes: NodeSet) -> NodeSet {
        if nodes.is_empty() { nodes } else { nodes.iter().map(|node| self.node(node)).collect() }
    }

    fn votes(&self, VoteTally { granted, not_recovering, not_rebuilding }: VoteTally) -> [NodeSet; 3] {
        [granted, not_recovering, not_rebuilding].map(|nodes| self.set(nodes))
    }

    fn log(&self, mut log: Log) -> Log {
        log.iter_mut().for_each(|entry| entry.nonces = self.set(entry.nonces));
        log
    }

    fn disk(&self, disk: Disk) -> Disk {
        Disk { vote: disk.vote.map(|vote| self.node(vote)), log: self.log(disk.log), ..disk }
    }

    fn message(&self, mut message: Message) -> Message {
        if let Body::Append { entries, .. } = &mut message.body {
            *entries = self.log(*entries);
        }
        Message { from: self.node(message.from), to: self.node(message.to), ..message }
    }
}
