//! The network, which loses and delays messages.
//!
//! A request and its reply are one step, unless one of them is delayed. Only a few messages are delayed at a
//! time, but a delay can last for any number of steps. A lost request needs no step, because sending changes
//! no state.
//!
//! Nodes talk over TCP connections. So messages from one node to another never overtake each other, and no
//! message reaches a node that has restarted since the message was sent. A node may be late to notice that a
//! peer has restarted, but it always notices before it exchanges a message with the peer's new process.

use super::{Action, Cluster, Milestone, ShardModel};
use crate::node_set::Node;
use crate::replica::{Body, Disk, History, Message, Request, Role, VoteTally};

/// What the network does with a message and its reply.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Delivery {
    /// The message and its reply both arrive in this step.
    Answered,
    /// The message arrives, and its reply is lost.
    ReplyLost,
    /// The message arrives, and its reply is delayed.
    ReplyDelayed,
    /// The message itself is delayed.
    Delayed,
}

impl ShardModel {
    pub(super) fn network_actions(&self, cluster: &Cluster, actions: &mut Vec<Action>) {
        use Delivery::{Answered, Delayed, ReplyDelayed, ReplyLost};
        let may_delay = cluster.delayed.len() < self.bounds.delayed;
        let deliveries: &[Delivery] =
            if may_delay { &[Answered, ReplyLost, ReplyDelayed, Delayed] } else { &[Answered, ReplyLost] };
        for from in self.nodes().iter() {
            let sender = cluster.replica(from);
            let is_behind = |peer| cluster.replica(peer).disk.history < sender.disk.history;
            for peer in self.nodes().filter(is_behind).iter() {
                actions.push(Action::LearnHistory(peer, sender.disk.history));
            }
            for request in sender.possible_requests(self.config(from)) {
                if request == Request::PreVote && sender.disk.term == self.bounds.terms {
                    continue;
                }
                for to in self.nodes().without(from).iter() {
                    actions.extend(deliveries.iter().map(|&delivery| Action::Send {
                        from,
                        to,
                        request,
                        delivery,
                    }));
                }
            }
        }
        for &Message { from, to, body, .. } in &cluster.delayed {
            let deliveries: &[Delivery] =
                if body.is_request() { &[Answered, ReplyLost, ReplyDelayed] } else { &[Answered] };
            actions.extend(deliveries.iter().map(|&delivery| Action::Deliver { from, to, delivery }));
            actions.push(Action::Lose { from, to });
        }
    }

    pub(super) fn ask_all_for_pre_votes(&self, cluster: &mut Cluster, node: Node) {
        for peer in self.nodes().without(node).iter() {
            let replica = cluster.replica(node);
            if replica.role == Role::Secondary && replica.disk.term < self.bounds.terms {
                self.send(cluster, node, peer, Request::PreVote, Delivery::Answered);
            }
        }
    }

    /// In a network with no delays, a restart is noticed at once, and a round of pre-votes lasts for one
    /// step.
    pub(super) fn end_all_delays(&self, cluster: &mut Cluster) {
        for node in self.nodes().iter() {
            for peer in cluster.broken_connections[node.index()].iter() {
                cluster.notice_restart(node, peer);
            }
            let replica = &mut cluster.replicas[node.index()];
            if replica.role == Role::Secondary {
                replica.votes = VoteTally::default();
            }
        }
    }

    pub(super) fn send(
        &self,
        cluster: &mut Cluster,
        from: Node,
        to: Node,
        request: Request,
        delivery: Delivery,
    ) {
        if !self.introduce(cluster, [from, to]) {
            return;
        }
        cluster.notice_restart(from, to);
        cluster.notice_restart(to, from);
        let sender = &mut cluster.replicas[from.index()];
        if request == Request::Announce && sender.role == Role::Primary {
            sender.announced[from.index()] = sender.disk.last_index();
        }
        let message = cluster.replica(from).request(self.config(from), to, request);
        self.transmit(cluster, message, delivery);
    }

    pub(super) fn deliver_delayed(&self, cluster: &mut Cluster, from: Node, to: Node, delivery: Delivery) {
        let message = cluster.delayed.iter().find(|message| (message.from, message.to) == (from, to));
        let message = *message.expect("only a delayed message is delivered");
        let sender_has_restarted = cluster.broken_connections[to.index()].contains(from);
        self.transmit(cluster, message, if sender_has_restarted { Delivery::ReplyLost } else { delivery });
    }

    fn transmit(&self, cluster: &mut Cluster, message: Message, delivery: Delivery) {
        cluster.lose_delayed(message.from, message.to);
        if delivery == Delivery::Delayed {
            return cluster.delayed.push(message);
        }
        match (self.receive(cluster, message), delivery) {
            (Some(reply), Delivery::Answered) => self.transmit(cluster, reply, Delivery::Answered),
            (Some(reply), Delivery::ReplyDelayed) => self.transmit(cluster, reply, Delivery::Delayed),
            _ => {}
        }
    }

    /// Tells a node about a history. A replica with no history adopts it, and a replica with an earlier
    /// history is reset.
    pub(super) fn follow_history(&self, cluster: &mut Cluster, node: Node, history: History) {
        match cluster.replica(node).disk.history {
            History::None => cluster.replicas[node.index()].disk = Disk::empty(history),
            own if own < history => self.reset(cluster, node, Disk::empty(history)),
            _ => {}
        }
    }

    fn receive(&self, cluster: &mut Cluster, message: Message) -> Option<Message> {
        self.follow_history(cluster, message.to, message.history);
        let before = cluster.replica(message.to).disk;
        let reply = self.step(cluster, message.to, |replica, config| replica.receive(config, message));
        let has_grown = cluster.replica(message.to).disk.last_index() > before.last_index();
        if before.rebuilding && has_grown && matches!(message.body, Body::Snapshot { .. }) {
            cluster.ghost.reach(Milestone::SnapshotInstalled);
        }
        reply
    }
}

impl Cluster {
    pub(super) fn lose_delayed(&mut self, from: Node, to: Node) {
        self.delayed.retain(|message| (message.from, message.to) != (from, to));
    }

    pub(super) fn break_connections(&mut self, node: Node) {
        self.delayed.retain(|message| message.to != node);
        self.broken_connections[node.index()] = Default::default();
        for (peer, replica) in (0..).map(Node).zip(&self.replicas) {
            // Only a peer with progress for this node, or with a message in flight from it, behaves
            // differently by noticing late.
            let is_affected = replica.progress[node.index()] != Default::default()
                || replica.announced[node.index()] > 0
                || self.delayed.iter().any(|message| (message.from, message.to) == (node, peer));
            self.broken_connections[peer.index()].set(node, is_affected);
        }
    }

    fn notice_restart(&mut self, node: Node, peer: Node) {
        if self.broken_connections[node.index()].contains(peer) {
            self.broken_connections[node.index()].set(peer, false);
            self.replicas[node.index()].forget_progress(peer);
            self.lose_delayed(peer, node);
        }
    }
}
