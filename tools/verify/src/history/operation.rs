//! Operations. An operation is one command, sent once, together with its outcome.

use std::fmt;

use serde::{Deserialize, Serialize};

use super::{BODY, Edge, Item, LinkType, Micros, Query, ReadResult, seconds};

/// Identifies an operation. On each connection, ids rise in the order of sending.
pub type OperationId = u64;

/// One command that a client sent to a follower, and its outcome. A retry is a separate operation.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Operation {
    /// The number by which a counterexample refers to this operation.
    pub id: OperationId,
    /// Identifies the TCP connection. A client that reconnects gets a new number.
    pub connection: u64,
    /// The name of the follower that received the command.
    pub follower: String,
    /// Which part of the workload sent the command.
    pub purpose: Purpose,
    /// The time just before the first byte was sent, so the follower cannot have acted earlier.
    pub sent: Micros,
    /// The time just after the reply's last byte arrived, or the time at which the client gave up.
    pub answered: Micros,
    /// The writes whose tokens were joined and passed as `SESSION`, if that option was given.
    pub session: Option<Vec<OperationId>>,
    /// How many tickets the reply contained, whether or not they were answered later.
    #[serde(default)]
    pub tickets: usize,
    /// The request and its outcome.
    pub exchange: Exchange,
}

/// The part of the workload that an operation belongs to.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Purpose {
    /// The random readers and writers, and the initial data.
    Load,
    /// The periodic writes and reads that time failovers and convergence.
    Probe,
    /// The final read of every item, after the load has ended and the faults have healed.
    ReadBack,
    /// A read through the Rust client, which may have asked several followers. The operation's `connection`
    /// identifies the whole client, and its `follower` names the region.
    Hedged,
    /// One round of a `PLAN`. A plan's rounds share their times.
    Plan,
}

/// A request, paired with its outcome.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Exchange {
    /// A read, with one answer for each query. If the whole command failed, every answer holds that failure.
    Read(Read, Vec<Answer>),
    /// One attempt of a write.
    Write(Write, Result<Ack, Failure>),
    /// `HELLO 3` and `CLIENT TICKETS`, which a connection sends first if it uses tickets.
    Handshake(Result<(), Failure>),
}

/// The outcome of one query. `Ok(None)` means that the object is absent.
pub type Answer = Result<Option<ReadResult>, Failure>;

/// A read request.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Read {
    /// What to read. Several queries are sent as one `READ` command.
    pub queries: Vec<Query>,
    /// How recent the answers must be.
    pub freshness: Freshness,
}

/// The read option that limits how old an answer may be.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Freshness {
    /// No option: the follower may answer from its cache.
    Any,
    /// `MAXAGE`: the answer includes every write that was acknowledged this many milliseconds earlier.
    MaxAgeMs(u64),
    /// `FRESH`: the answer includes every acknowledged write.
    Fresh,
}

/// A write request.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Write {
    /// Identifies the write. Its attempts share the id, and its data contains the id, so that a read reveals
    /// which write it saw.
    pub write_id: u64,
    /// The command and its target.
    pub change: Change,
    /// The `IFVERSION` option: the version that the object must have.
    pub if_version: Option<u64>,
    /// Whether the write has the `ONCE` option, which makes a retry safe.
    pub once: bool,
    /// Identifies the `MULTI` block that holds the write, if there is one. A block's writes share their times, and any
    /// failure.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub block: Option<u64>,
}

/// A write command. The data is not recorded, because it is derived from the write's id.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Change {
    /// `OBJ.ADD`, which creates an object with a new id.
    Add(Placement),
    /// `OBJ.PUT` of the object with this id.
    Put(u64),
    /// `OBJ.UPDATE` of the object with this id.
    Update(u64),
    /// `OBJ.MERGE` into the object with this id.
    Merge(u64),
    /// `OBJ.DEL` of the object with this id.
    Delete(u64),
    /// `LINK.ADD`, which adds or replaces a link.
    Link {
        /// The link to write.
        edge: Edge,
        /// The link's time, which decides its position in the list.
        time: u64,
    },
    /// `LINK.DEL` of this link.
    Unlink(Edge),
    /// `LINK.RETYPE`. The workload retypes only links that it wrote exactly once, so their content is known.
    Retype {
        /// The link, under its old type.
        edge: Edge,
        /// The link's new type.
        to: LinkType,
        /// The time that the link keeps.
        time: u64,
        /// The id of the write that added the link, whose data the link keeps.
        write_id: u64,
    },
}

/// The option of `OBJ.ADD` that chooses the new object's shard.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Placement {
    /// No option: the follower chooses.
    Here,
    /// `HOME`: a shard whose home is this region.
    Home(String),
    /// `NEAR`: the shard of this id.
    Near(u64),
}

impl Change {
    /// The item that the command names, and the id2 within that item. `OBJ.ADD` names no item.
    pub fn target(&self) -> Option<(Item, u64)> {
        match *self {
            Self::Add(_) => None,
            Self::Put(id) | Self::Update(id) | Self::Merge(id) | Self::Delete(id) => {
                Some((Item::Object(id), BODY))
            }
            Self::Link { edge, .. } | Self::Unlink(edge) | Self::Retype { edge, .. } => {
                Some((edge.list(), edge.id2))
            }
        }
    }

    /// Whether the command creates an absent target. The other commands do nothing to an absent target.
    pub fn creates(&self) -> bool {
        matches!(self, Self::Add(_) | Self::Put(_) | Self::Link { .. })
    }
}

/// The reply to a successful write.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Ack {
    /// The new id for `OBJ.ADD`. For other commands, 1 if the target was created or found, and otherwise 0.
    pub result: u64,
    /// The version of the item that the command named.
    pub version: u64,
    /// The session token that covers this write.
    pub token: String,
}

/// An error reply, or the reason why no valid reply arrived.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Failure {
    /// The kind of failure, which decides whether a write can still take effect.
    pub code: FailureCode,
    /// The full error text, for counterexamples.
    pub text: String,
}

/// The contract's five error codes, and three failures that the client detects itself.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FailureCode {
    /// `ERR`: the follower considers the command invalid.
    Err,
    /// `CONFLICT`: the object's version did not match `IFVERSION`.
    Conflict,
    /// `UNAVAILABLE`: the shard cannot serve the command now.
    Unavailable,
    /// `OVERLOADED`: the follower shed the command.
    Overloaded,
    /// `UNKNOWN`: the write may take effect at any later time, or never.
    Unknown,
    /// The connection broke.
    ConnectionLost,
    /// The client gave up waiting for the reply.
    Timeout,
    /// The reply did not have a form that the contract describes.
    Malformed,
}

impl FailureCode {
    /// Whether a write attempt that fails with this code is guaranteed never to take effect.
    pub fn is_refusal(self) -> bool {
        matches!(self, Self::Err | Self::Conflict | Self::Unavailable | Self::Overloaded)
    }
}

impl Operation {
    /// The acknowledgment, if this operation is a successful write.
    pub fn ack(&self) -> Option<&Ack> {
        match &self.exchange {
            Exchange::Write(_, outcome) => outcome.as_ref().ok(),
            Exchange::Read(..) | Exchange::Handshake(_) => None,
        }
    }

    /// The operation's failure. For a read, this is the first query that failed.
    pub fn failure(&self) -> Option<&Failure> {
        self.failures().next()
    }

    /// All of the operation's failures. A read has one for each query that failed.
    pub fn failures(&self) -> impl Iterator<Item = &Failure> {
        let (of_whole, answers) = match &self.exchange {
            Exchange::Write(_, outcome) => (outcome.as_ref().err(), &[][..]),
            Exchange::Handshake(outcome) => (outcome.as_ref().err(), &[][..]),
            Exchange::Read(_, answers) => (None, &answers[..]),
        };
        of_whole.into_iter().chain(answers.iter().filter_map(|answer| answer.as_ref().err()))
    }

    /// Whether the operation failed with a code which guarantees that it had no effect.
    pub fn was_refused(&self) -> bool {
        self.failure().is_some_and(|failure| failure.code.is_refusal())
    }

    /// The timeout or lost connection that prevented a complete reply, if there was one.
    pub fn unanswered(&self) -> Option<&Failure> {
        self.failure()
            .filter(|failure| matches!(failure.code, FailureCode::ConnectionLost | FailureCode::Timeout))
    }
}

impl fmt::Display for Operation {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(
            f,
            "operation {} ({}, {} to {}",
            self.id,
            self.follower,
            seconds(self.sent),
            seconds(self.answered)
        )?;
        match &self.exchange {
            Exchange::Write(write, _) => write!(f, ", write {}, {:?}", write.write_id, write.change)?,
            Exchange::Handshake(_) => write!(f, ", CLIENT TICKETS")?,
            Exchange::Read(..) => {}
        }
        write!(f, ")")
    }
}
