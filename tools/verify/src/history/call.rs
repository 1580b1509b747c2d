//! One command, sent once, and what came of it.

use std::fmt;

use serde::{Deserialize, Serialize};

use super::{Ask, BODY, Edge, Item, LinkType, Micros, View, seconds};

pub type CallId = u64;

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Call {
    pub id: CallId,
    pub connection: u64,
    pub follower: String,
    pub purpose: Purpose,
    /// Taken before the first byte left, so the follower cannot have acted earlier.
    pub sent: Micros,
    /// Taken after the reply's last byte came, or when the recorder gave up.
    pub answered: Micros,
    /// The writes whose tokens were joined and passed as `SESSION`, if that option was given.
    pub session: Option<Vec<CallId>>,
    /// How many tickets stood in its reply, whether or not they were then answered.
    #[serde(default)]
    pub tickets: usize,
    pub exchange: Exchange,
}

#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Purpose {
    Load,
    Probe,
    /// The reading of everything, once the load has ended and the faults have healed.
    ReadBack,
    /// A read through the Rust client, which may have asked several followers. Its `connection` stands for the whole client,
    /// and its `follower` for the region.
    Hedged,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Exchange {
    /// One answer for each ask; a failure of the whole command is repeated.
    Read(Read, Vec<Answer>),
    Write(Write, Result<Ack, Failure>),
    /// `HELLO 3` and `CLIENT TICKETS`, with which a connection that takes tickets begins.
    Handshake(Result<(), Failure>),
}

/// `Ok(None)` is an absent object.
pub type Answer = Result<Option<View>, Failure>;

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Read {
    /// Several are sent as one `READ`.
    pub asks: Vec<Ask>,
    pub freshness: Freshness,
}

#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Freshness {
    Any,
    MaxAgeMs(u64),
    Fresh,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Write {
    /// Unique to this write, shared by its attempts, and spelled out in its data.
    pub mark: u64,
    pub change: Change,
    pub if_version: Option<u64>,
    pub once: bool,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Change {
    Add(Placement),
    Put(u64),
    Update(u64),
    Merge(u64),
    Delete(u64),
    Link {
        edge: Edge,
        time: u64,
    },
    Unlink(Edge),
    /// Only links that are added once are moved, so the time and mark that move are known.
    Retype {
        edge: Edge,
        to: LinkType,
        time: u64,
        mark: u64,
    },
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Placement {
    Here,
    Home(String),
    Near(u64),
}

impl Change {
    /// The item that the command names, and the id2 within it.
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

    /// Whether it makes its target if that is absent. The others then change nothing.
    pub fn creates(&self) -> bool {
        matches!(self, Self::Add(_) | Self::Put(_) | Self::Link { .. })
    }
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Ack {
    pub result: u64,
    pub version: u64,
    pub token: String,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Failure {
    pub code: Code,
    pub text: String,
}

#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Code {
    Err,
    Conflict,
    Unavailable,
    Overloaded,
    Unknown,
    /// The connection broke.
    Broken,
    /// The recorder gave up waiting.
    Silent,
    /// The reply was not one that the contract describes.
    Garbled,
}

impl Code {
    /// Whether an attempt that ended so never takes effect.
    pub fn is_refusal(self) -> bool {
        matches!(self, Self::Err | Self::Conflict | Self::Unavailable | Self::Overloaded)
    }
}

impl Call {
    pub fn ack(&self) -> Option<&Ack> {
        match &self.exchange {
            Exchange::Write(_, outcome) => outcome.as_ref().ok(),
            Exchange::Read(..) | Exchange::Handshake(_) => None,
        }
    }

    /// Its failure, or the first among its answers.
    pub fn failure(&self) -> Option<&Failure> {
        self.failures().next()
    }

    /// A read has one for each item that failed.
    pub fn failures(&self) -> impl Iterator<Item = &Failure> {
        let (of_whole, answers) = match &self.exchange {
            Exchange::Write(_, outcome) => (outcome.as_ref().err(), &[][..]),
            Exchange::Handshake(outcome) => (outcome.as_ref().err(), &[][..]),
            Exchange::Read(_, answers) => (None, &answers[..]),
        };
        of_whole.into_iter().chain(answers.iter().filter_map(|answer| answer.as_ref().err()))
    }

    pub fn was_refused(&self) -> bool {
        self.failure().is_some_and(|failure| failure.code.is_refusal())
    }

    /// Why no whole reply came, if none did.
    pub fn unanswered(&self) -> Option<&Failure> {
        self.failure().filter(|failure| matches!(failure.code, Code::Broken | Code::Silent))
    }
}

impl fmt::Display for Call {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(
            f,
            "call {} ({}, {} to {}",
            self.id,
            self.follower,
            seconds(self.sent),
            seconds(self.answered)
        )?;
        match &self.exchange {
            Exchange::Write(write, _) => write!(f, ", mark {}, {:?}", write.mark, write.change)?,
            Exchange::Handshake(_) => write!(f, ", CLIENT TICKETS")?,
            Exchange::Read(..) => {}
        }
        write!(f, ")")
    }
}
