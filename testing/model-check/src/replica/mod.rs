//! The protocol: one replica's state, and how the replica handles a message.

mod disk;
mod election;
mod message;
mod replication;

pub use disk::{Disk, Entry, History, Index, Log, MAX_ENTRIES, Membership, Term, starts_with};
pub use election::VoteTally;
pub use message::{Body, Message, Nonce, Request};
pub use replication::Progress;

use crate::node_set::{MAX_NODES, Node, NodeSet};
use crate::{Rule, Rules};

/// The fixed settings of one replica.
#[derive(Clone, Copy)]
pub struct Config {
    /// The replica's own node.
    pub me: Node,
    /// All nodes of the shard, including `me`.
    pub nodes: NodeSet,
    /// The protocol rules that are switched on.
    pub rules: Rules,
    /// Whether voters announce their entries to the secondaries.
    pub announcements: bool,
}

/// A replica's role in Raft.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Role {
    /// Raft's follower. A secondary that is recovering may also collect pre-votes.
    #[default]
    Secondary,
    /// The replica has voted for itself, and is collecting votes.
    Candidate,
    /// Raft's leader.
    Primary,
}

/// One member of the shard's Raft group.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Replica {
    /// The only part that survives a restart.
    pub disk: Disk,
    /// Whether the replica has yet to prove, since it started, that its disk is not an old disk.
    pub recovering: bool,
    /// The replica's role in its current term.
    pub role: Role,
    /// The votes that a candidate has collected, or the pre-votes that a secondary has collected.
    pub votes: VoteTally,
    /// What a primary knows of each peer.
    pub progress: [Progress; MAX_NODES],
    /// The last entry that each peer has announced in the present term. A primary notes only its own, which it has synced.
    pub announced: [Index; MAX_NODES],
}

impl Replica {
    /// A replica that has just started from this disk. Every replica starts as recovering.
    pub fn start(disk: Disk) -> Replica {
        Replica { disk, recovering: true, ..Replica::default() }
    }

    /// The nodes that this replica believes to be the voters.
    pub fn voters(&self, config: Config) -> NodeSet {
        match self.disk.membership {
            Membership::SoleVoter => NodeSet::only(config.me),
            Membership::Voter | Membership::Learner => config.nodes,
        }
    }

    /// Handles a message, and returns the reply if there is one. If the sender's history was later, the
    /// caller has already moved the replica to that history.
    pub fn receive(&mut self, config: Config, message: Message) -> Option<Message> {
        if message.history != self.disk.history || !self.is_plausible(config, &message) {
            return None;
        }
        if let Body::Synced { index } = message.body {
            self.count_announcement(config, &message, index);
            return None;
        }
        // A pre-vote and its grant carry a term that has not begun, so they do not advance the receiver's
        // term.
        let is_pre_vote = matches!(message.body, Body::PreVote { .. } | Body::PreVoteGranted);
        if message.term > self.disk.term && !is_pre_vote {
            self.disk.term = message.term;
            self.disk.vote = None;
            self.announced = Default::default();
            self.become_secondary();
        }
        let reply = if message.term >= self.disk.term {
            self.handle(config, &message)?
        } else if message.body.is_request() {
            Body::Refused
        } else {
            return None;
        };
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
            Body::Refused | Body::Synced { .. } => {}
        }
        None
    }

    /// The server drops messages that would make raft-rs panic, so the model drops the same messages.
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

    fn become_secondary(&mut self) {
        *self = Replica {
            disk: self.disk,
            recovering: self.recovering,
            announced: self.announced,
            ..Replica::default()
        };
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
