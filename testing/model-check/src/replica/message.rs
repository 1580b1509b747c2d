//! What replicas send each other.

use super::{Config, History, Index, Log, Membership, Replica, Role, Term};
use crate::node_set::{Node, NodeSet};

/// All that matters about a boot nonce is whether its node still has it. So nonces are not numbered: when a node
/// starts, the model marks every copy of its nonce as outdated. A node can then restart any number of times
/// within a finite number of states.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Nonce {
    Present,
    Outdated,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Message {
    pub from: Node,
    pub to: Node,
    pub history: History,
    pub term: Term,
    /// The sender's nonce, if the sender is recovering.
    pub recovering: Option<Nonce>,
    pub rebuilding: bool,
    pub body: Body,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Body {
    PreVote {
        last: (Term, Index),
    },
    Vote {
        last: (Term, Index),
    },
    /// The entries start at index 1, which stands for Raft's search for the last entry that both logs have.
    Append {
        entries: Log,
        commit: Index,
    },
    Snapshot {
        entries: Log,
    },
    Heartbeat {
        commit: Index,
    },
    PreVoteGranted,
    VoteGranted,
    /// The answer to a heartbeat acknowledges index 0.
    Acknowledged {
        index: Index,
    },
    #[default]
    Refused,
}

impl Body {
    pub fn is_request(&self) -> bool {
        !matches!(self, Body::PreVoteGranted | Body::VoteGranted | Body::Acknowledged { .. } | Body::Refused)
    }
}

/// A message that a replica may send whenever it likes. The model has no clocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Request {
    PreVote,
    Vote,
    Append { up_to: Index },
    Snapshot,
    Heartbeat,
}

impl Replica {
    pub fn possible_requests(&self, config: Config) -> Vec<Request> {
        match self.role {
            Role::Follower if self.disk.membership == Membership::SoleVoter => vec![],
            Role::Follower if self.recovering && self.may_stand(config) => vec![Request::PreVote],
            Role::Follower => vec![],
            Role::Candidate => vec![Request::Vote],
            Role::Primary => {
                let mut requests = vec![Request::Heartbeat];
                requests.extend((1..=self.disk.last_index()).map(|up_to| Request::Append { up_to }));
                if self.disk.commit > 0 {
                    requests.push(Request::Snapshot);
                }
                requests
            }
        }
    }

    pub fn request(&self, config: Config, to: Node, request: Request) -> Message {
        let disk = &self.disk;
        let body = match request {
            Request::PreVote => Body::PreVote { last: disk.last() },
            Request::Vote => Body::Vote { last: disk.last() },
            Request::Append { up_to } => {
                Body::Append { entries: disk.prefix(up_to), commit: disk.commit.min(up_to) }
            }
            Request::Snapshot => {
                // A snapshot holds the effects of entries, and nonces have none.
                let mut entries = disk.prefix(disk.commit);
                entries.iter_mut().for_each(|entry| entry.nonces = NodeSet::default());
                Body::Snapshot { entries }
            }
            Request::Heartbeat => {
                Body::Heartbeat { commit: disk.commit.min(self.progress[to.index()].matched) }
            }
        };
        self.message(config, to, disk.term + Term::from(request == Request::PreVote), body)
    }

    pub(super) fn message(&self, config: Config, to: Node, term: Term, body: Body) -> Message {
        Message {
            from: config.me,
            to,
            history: self.disk.history,
            term,
            recovering: self.recovering.then_some(Nonce::Present),
            rebuilding: self.disk.rebuilding,
            body,
        }
    }
}
