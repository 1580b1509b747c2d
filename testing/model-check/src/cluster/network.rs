//! The network, which loses and delays messages.
//!
//! A request and its reply are one step, unless one of them is delayed, and only a few messages are delayed at a
//! time. A delay can last for any number of steps. A lost request needs no step, since sending changes nothing.
//!
//! Links are TCP connections, so messages from one node to another never overtake each other, and none reaches a
//! node that has restarted since it was sent. A node may notice late that a peer has restarted, but always before
//! it exchanges a message with the peer's new process.

use super::{Action, Cluster, Milestone, Shard};
use crate::node_set::Node;
use crate::replica::{Ballot, Body, Disk, History, Message, Request, Role};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fate {
    Answered,
    ReplyLost,
    ReplyDelayed,
    Delayed,
}

impl Shard {
    pub(super) fn network_actions(&self, cluster: &Cluster, actions: &mut Vec<Action>) {
        let all_fates = [Fate::Answered, Fate::ReplyLost, Fate::ReplyDelayed, Fate::Delayed];
        let fates =
            if cluster.delayed.len() < self.bounds.delayed { &all_fates[..] } else { &all_fates[..2] };
        for from in self.nodes().iter() {
            let sender = cluster.replica(from);
            let is_behind = |peer| cluster.replica(peer).disk.history < sender.disk.history;
            for peer in self.nodes().filter(is_behind).iter() {
                actions.push(Action::HearOf(peer, sender.disk.history));
            }
            for request in sender.possible_requests(self.config(from)) {
                if request == Request::PreVote && sender.disk.term == self.bounds.terms {
                    continue;
                }
                for to in self.nodes().without(from).iter() {
                    actions.extend(fates.iter().map(|&fate| Action::Send { from, to, request, fate }));
                }
            }
        }
        for &Message { from, to, body, .. } in &cluster.delayed {
            let fates = if body.is_request() { &all_fates[..3] } else { &all_fates[..1] };
            actions.extend(fates.iter().map(|&fate| Action::Deliver { from, to, fate }));
            actions.push(Action::Lose { from, to });
        }
    }

    pub(super) fn ask_all_for_pre_votes(&self, cluster: &mut Cluster, node: Node) {
        for peer in self.nodes().without(node).iter() {
            let replica = cluster.replica(node);
            if replica.role == Role::Follower && replica.disk.term < self.bounds.terms {
                self.send(cluster, node, peer, Request::PreVote, Fate::Answered);
            }
        }
    }

    /// In a network with no delays, a restart is noticed at once, and a round of pre-votes lasts for one step.
    pub(super) fn end_all_delays(&self, cluster: &mut Cluster) {
        for node in self.nodes().iter() {
            for peer in cluster.broken_links[node.index()].iter() {
                cluster.notice_restart(node, peer);
            }
            let replica = &mut cluster.replicas[node.index()];
            if replica.role == Role::Follower {
                replica.ballot = Ballot::default();
            }
        }
    }

    pub(super) fn send(&self, cluster: &mut Cluster, from: Node, to: Node, request: Request, fate: Fate) {
        cluster.notice_restart(from, to);
        cluster.notice_restart(to, from);
        let message = cluster.replica(from).request(self.config(from), to, request);
        self.transmit(cluster, message, fate);
    }

    pub(super) fn deliver_delayed(&self, cluster: &mut Cluster, from: Node, to: Node, fate: Fate) {
        let message = cluster.delayed.iter().find(|message| (message.from, message.to) == (from, to));
        let message = *message.expect("only a delayed message is delivered");
        let sender_has_restarted = cluster.broken_links[to.index()].contains(from);
        self.transmit(cluster, message, if sender_has_restarted { Fate::ReplyLost } else { fate });
    }

    fn transmit(&self, cluster: &mut Cluster, message: Message, fate: Fate) {
        cluster.lose_delayed(message.from, message.to);
        if fate == Fate::Delayed {
            return cluster.delayed.push(message);
        }
        match (self.receive(cluster, message), fate) {
            (Some(reply), Fate::Answered) => self.transmit(cluster, reply, Fate::Answered),
            (Some(reply), Fate::ReplyDelayed) => self.transmit(cluster, reply, Fate::Delayed),
            _ => {}
        }
    }

    /// A replica with no history adopts the first that it hears of. One with an earlier history starts again.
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
            cluster.record.reach(Milestone::SnapshotInstalled);
        }
        reply
    }
}

impl Cluster {
    pub(super) fn lose_delayed(&mut self, from: Node, to: Node) {
        self.delayed.retain(|message| (message.from, message.to) != (from, to));
    }

    pub(super) fn break_links(&mut self, node: Node) {
        self.delayed.retain(|message| message.to != node);
        self.broken_links[node.index()] = Default::default();
        for (peer, replica) in (0..).map(Node).zip(&self.replicas) {
            // To any other peer, it makes no difference when it notices.
            let is_affected = replica.progress[node.index()] != Default::default()
                || self.delayed.iter().any(|message| (message.from, message.to) == (node, peer));
            self.broken_links[peer.index()].set(node, is_affected);
        }
    }

    fn notice_restart(&mut self, node: Node, peer: Node) {
        if self.broken_links[node.index()].contains(peer) {
            self.broken_links[node.index()].set(peer, false);
            self.replicas[node.index()].forget_progress(peer);
            self.lose_delayed(peer, node);
        }
    }
}
