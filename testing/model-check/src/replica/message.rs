//! What replicas send each other.

use super::{Config, History, Index, Log, Membership, Replica, Role, Term};
use crate::node_set::{Node, NodeSet};

/// A copy of a node's boot nonce.
///
/// The protocol only asks whether a nonce is the node's current nonce. So the model does not number nonces:
/// when a node starts, every copy of its nonce is marked as outdated. A node can then restart any number of
/// times within a finite number of states.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Nonce {
    /// The nonce that the node has now.
    Current,
    /// A nonce from an earlier start of the node.
    Outdated,
}

/// A Raft message, with the fields that Liana adds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Message {
    /// The sender.
    pub from: Node,
    /// The receiver.
    pub to: Node,
    /// The sender's history. A replica ignores messages from an earlier history.
    pub history: History,
    /// The sender's term, or the proposed term for a pre-vote and its grant.
    pub term: Term,
    /// The sender's nonce, if the sender is recovering.
    pub recovering: Option<Nonce>,
    /// Whether the sender is rebuilding.
    pub rebuilding: bool,
    /// The request or the reply.
    pub body: Body,
}

/// The Raft content of a message.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Body {
    /// Asks whether the receiver would vote for the sender in the next term.
    PreVote {
        /// The term and index of the sender's last entry.
        last: (Term, Index),
    },
    /// Asks for the receiver's vote.
    Vote {
        /// The term and index of the sender's last entry.
        last: (Term, Index),
    },
    /// Replicates entries.
    Append {
        /// The entries from index 1 on. This replaces Raft's search for the last entry that both logs have.
        entries: Log,
        /// The primary's commit index, limited to these entries.
        commit: Index,
    },
    /// Replaces the receiver's log with the primary's committed state.
    Snapshot {
        /// The committed entries that the snapshot stands for.
        entries: Log,
    },
    /// Asserts that the sender is still the primary.
    Heartbeat {
        /// The primary's commit index, limited to what it believes that the receiver has.
        commit: Index,
    },
    /// The positive reply to `PreVote`.
    PreVoteGranted,
    /// The positive reply to `Vote`.
    VoteGranted,
    /// The positive reply to `Append`, `Snapshot` and `Heartbeat`.
    Acknowledged {
        /// The index up to which the sender's log matches. The reply to a heartbeat acknowledges index 0.
        index: Index,
    },
    /// Announces that the sender has synced an entry of the message's term. It gets no reply.
    Synced {
        /// The entry's index.
        index: Index,
    },
    /// The negative reply to any request.
    #[default]
    Refused,
}

impl Body {
    /// Whether the message expects a reply.
    pub fn is_request(&self) -> bool {
        !matches!(
            self,
            Body::PreVoteGranted
                | Body::VoteGranted
                | Body::Acknowledged { .. }
                | Body::Refused
                | Body::Synced { .. }
        )
    }
}

/// A kind of request that a replica can send. The model has no clocks, so a request may be sent at any step.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Request {
    /// Sends [`Body::PreVote`].
    PreVote,
    /// Sends [`Body::Vote`].
    Vote,
    /// Sends [`Body::Append`].
    Append {
        /// The index of the last entry to send.
        up_to: Index,
    },
    /// Sends [`Body::Snapshot`].
    Snapshot,
    /// Sends [`Body::Heartbeat`].
    Heartbeat,
    /// Sends [`Body::Synced`].
    Announce,
}

impl Replica {
    /// The requests that the replica may send in its current role.
    pub fn possible_requests(&self, config: Config) -> Vec<Request> {
        let mut requests = self.raft_requests(config);
        requests.extend(self.may_announce(config).then_some(Request::Announce));
        requests
    }

    fn raft_requests(&self, config: Config) -> Vec<Request> {
        match self.role {
            Role::Secondary if self.disk.membership == Membership::SoleVoter => vec![],
            Role::Secondary if self.recovering && self.may_campaign(config) => vec![Request::PreVote],
            Role::Secondary => vec![],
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

    /// Builds the message for a request. Sending changes nothing in the sender.
    pub fn request(&self, config: Config, to: Node, request: Request) -> Message {
        let disk = &self.disk;
        let body = match request {
            Request::PreVote => Body::PreVote { last: disk.last() },
            Request::Vote => Body::Vote { last: disk.last() },
            Request::Append { up_to } => {
                Body::Append { entries: disk.prefix(up_to), commit: disk.commit.min(up_to) }
            }
            Request::Announce => Body::Synced { index: disk.last_index() },
            Request::Snapshot => {
                // A snapshot holds only the effects of entries, and a nonce has no effect on the data.
                let mut entries = disk.prefix(disk.commit);
                entries.iter_mut().for_each(|entry| entry.nonces = NodeSet::default());
                Body::Snapshot { entries }
            }
            Request::Heartbeat => {
                Body::Heartbeat { commit: disk.commit.min(self.progress[to.index()].matched) }
            }
        };
        let term = if request == Request::PreVote { disk.term + 1 } else { disk.term };
        self.message(config, to, term, body)
    }

    pub(super) fn message(&self, config: Config, to: Node, term: Term, body: Body) -> Message {
        Message {
            from: config.me,
            to,
            history: self.disk.history,
            term,
            recovering: if self.recovering { Some(Nonce::Current) } else { None },
            rebuilding: self.disk.rebuilding,
            body,
        }
    }
}
