//! The protocol: one replica's state, and what it does with a message.

mod disk;
mod election;
mod message;
mod replication;

pub use disk::{Disk, Entry, History, Index, Log, MAX_ENTRIES, Membership, Term, holds};
pub use election::Ballot;
pub use message::{Body, Message, Nonce, Request};
pub use replication::Progress;

use crate::node_set::{MAX_NODES, Node, NodeSet};
use crate::{Rule, Rules};

/// What a replica is told when it starts.
#[derive(Clone, Copy)]
pub struct Config {
    pub me: Node,
    pub nodes: NodeSet,
    pub rules: Rules,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Role {
    /// A follower that is recovering may also collect pre-votes.
    #[default]
    Follower,
    Candidate,
    Primary,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Replica {
    /// The only part that survives a restart.
    pub disk: Disk,
    pub recovering: bool,
    pub role: Role,
    /// The votes that a candidate has been granted, or the pre-votes that a follower has.
    pub ballot: Ballot,
    /// What a primary knows of each peer.
    pub progress: [Progress; MAX_NODES],
}

impl Replica {
    pub fn start(disk: Disk) -> Replica {
        Replica { disk, recovering: true, ..Replica::default() }
    }

    pub fn voters(&self, config: Config) -> NodeSet {
        match self.disk.membership {
            Membership::SoleVoter => NodeSet::only(config.me),
            Membership::Voter | Membership::Learner => config.nodes,
        }
    }

    /// Returns the reply, if there is one. The node has already moved the replica to the sender's history,
    /// if that was later.
    pub fn receive(&mut self, config: Config, message: Message) -> Option<Message> {
        if message.history != self.disk.history || !self.is_plausible(config, &message) {
            return None;
        }
        // A pre-vote and its grant name a term that has not begun.
        let is_pre_vote = matches!(message.body, Body::PreVote { .. } | Body::PreVoteGranted);
        if message.term > self.disk.term && !is_pre_vote {
            self.disk.term = message.term;
            self.disk.vote = None;
            self.become_follower();
        }
        let reply = if message.term < self.disk.term {
            message.body.is_request().then_some(Body::Refused)
        } else {
            self.handle(config, &message)
        }?;
        let term = if reply == Body::PreVoteGranted { message.term } else { self.disk.term };
        Some(self.message(config, message.from, term, reply))
    }

    fn handle(&mut self, config: Config, message: &Message) -> Option<Body> {
        match message.body {
            Body::PreVote { last } => return Some(self.answer_pre_vote(config, message, last)),
            Body::Vote { last } => return Some(self.answer_vote(message, last)),
            Body::Append { entries, commit } => return Some(self.append(config, entries, commit)),
            Body::Snapshot { entries } => return Some(self.install_snapshot(config, entries)),
            Body::Heartbeat { commit } => return Some(self.answer_heartbeat(config, commit)),
            Body::PreVoteGranted | Body::VoteGranted => self.count_grant(config, message),
            Body::Acknowledged { index } => self.count_acknowledgment(config, message, index),
            Body::Refused => {}
        }
        None
    }

    /// The server drops the messages at which raft-rs would panic.
    fn is_plausible(&self, config: Config, message: &Message) -> bool {
        match message.body {
            Body::Heartbeat { commit } => {
                message.term < self.disk.term
                    || self.heartbeat_commit(config, commit) <= self.disk.last_index()
            }
            Body::Acknowledged { index } if self.role == Role::Primary => {
                message.term != self.disk.term || index <= self.disk.last_index()
            }
            _ => true,
        }
    }

    fn become_follower(&mut self) {
        *self = Replica { disk: self.disk, recovering: self.recovering, ..Replica::default() };
    }

    /// Commits and applies the log up to `index`.
    fn commit(&mut self, config: Config, index: Index) {
        while self.disk.commit < index {
            let entry = self.disk.log[usize::from(self.disk.commit)];
            self.disk.commit += 1;
            if entry.restores_voters {
                self.disk.membership = Membership::Voter;
            }
            if entry.nonces.contains(config.me) && config.rules.has(Rule::BootNonce) {
                self.finish_recovering();
            }
        }
    }

    fn finish_recovering(&mut self) {
        self.recovering = false;
        self.disk.rebuilding = false;
    }
}
