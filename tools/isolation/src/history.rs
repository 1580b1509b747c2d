//! What the clients of one contest sent and received, and what the feed showed.
//!
//! Times here are numbers from one counter, which rises just before each send and just after each reply.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::write::{Item, Key, Kind, Link, Write};

/// All that [`check`](crate::check()) needs.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct History {
    /// The ids, in rising order. Nobody else has ever written them.
    pub ids: Vec<u64>,
    /// The blocks and single writes.
    pub transactions: Vec<Transaction>,
    /// The items that were read.
    pub reads: Vec<Read>,
    /// All of the feed's entries for the ids, with those of each shard in order.
    pub changes: Vec<Change>,
    /// The writes that were sent before this time may have met format 13, whose `KEEP` ranks the links that await a purge with the others.
    #[serde(default)]
    pub format_13_until: u64,
}

/// A block or a single write, with all of its attempts.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Transaction {
    /// Its writes.
    pub writes: Vec<Write>,
    /// Whether it is sent between `MULTI` and `EXEC`.
    pub is_block: bool,
    /// Whether it must take effect at one place in the order. Each write of a plain block has a place of its own.
    pub is_isolated: bool,
    /// Whether it has a `ONCE` key, and so may have several attempts.
    pub has_key: bool,
    /// The attempts, in the order of sending.
    pub attempts: Vec<Attempt>,
}

/// One sending of a transaction.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Attempt {
    /// The connection's number.
    pub connection: u64,
    /// When it was sent.
    pub sent: u64,
    /// When the outcome was received, or the client gave up.
    pub ended: u64,
    /// What the client was told.
    pub outcome: Outcome,
}

/// What came of an attempt.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Outcome {
    /// Each write's reply.
    Acknowledged(Vec<Ack>),
    /// `CONFLICT`.
    Conflict,
    /// `UNAVAILABLE` or `OVERLOADED`, so the attempt never takes effect.
    Refused(String),
    /// Any other reply. Only a cluster that does not yet have isolated blocks may give one.
    Rejected(String),
    /// `UNKNOWN`, or no reply.
    Unknown,
}

/// The reply to one write, without its token.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the names are the contract's")]
pub struct Ack {
    pub result: u64,
    pub version: u64,
}

/// What an object or a link holds.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Value {
    /// A link's time, or 0 for an object.
    pub time: u64,
    /// Its data.
    pub data: String,
}

/// One entry of the feed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Change {
    /// What has changed.
    pub key: Key,
    /// The version that its object or list got.
    pub version: u64,
    /// What it then held, or `None` after a delete.
    pub value: Option<Value>,
}

/// One whole item, as a read showed it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Read {
    /// The object or list.
    pub item: Item,
    /// The transaction that the read had to see, since it had its token or was `FRESH`.
    pub after: usize,
    /// The reply's version, or `None` for an absent object.
    pub version: Option<u64>,
    /// The object, or the list's links in any order.
    pub values: Vec<(Key, Value)>,
}

/// How the attempts at isolated blocks have ended.
#[derive(Clone, Copy, Debug, Default)]
#[expect(missing_docs, reason = "see `Outcome`")]
pub struct Summary {
    pub acknowledged: u64,
    pub conflicts: u64,
    pub refused: u64,
    pub rejected: u64,
    pub unknown: u64,
}

impl Transaction {
    /// The acknowledgment that came first, with its time.
    pub fn first_ack(&self) -> Option<(u64, &[Ack])> {
        let acks = self.attempts.iter().filter_map(|attempt| match &attempt.outcome {
            Outcome::Acknowledged(acks) => Some((attempt.ended, &acks[..])),
            _ => None,
        });
        acks.min_by_key(|ack| ack.0)
    }

    /// Whether it was never acknowledged, and may yet have taken effect.
    pub fn is_in_doubt(&self) -> bool {
        self.first_ack().is_none() && self.attempts.iter().any(|it| it.outcome == Outcome::Unknown)
    }
}

impl Outcome {
    /// Whether the transaction has had its place in the order.
    pub fn is_decided(&self) -> bool {
        matches!(self, Outcome::Acknowledged(_) | Outcome::Conflict)
    }
}

impl History {
    /// Adds the next entry of a shard's feed, unless it is of other ids. `link` has a link's type and `id2`.
    pub fn observe(&mut self, id: u64, link: Option<(&str, u64)>, version: u64, value: Option<Value>) {
        self.changes.extend(self.key(id, link).map(|key| Change { key, version, value }));
    }

    pub(crate) fn key(&self, id: u64, link: Option<(&str, u64)>) -> Option<Key> {
        let place = |id| self.ids.binary_search(&id).ok();
        let Some((name, id2)) = link else { return place(id).map(Key::Object) };
        let kind = Kind::ALL.into_iter().find(|kind| kind.name() == name)?;
        Some(Key::Link(Link(place(id)?, kind, place(id2)?)))
    }

    /// Counts the outcomes of isolated blocks.
    pub fn summary(&self) -> Summary {
        let mut summary = Summary::default();
        let blocks = self.transactions.iter().filter(|it| it.is_block && it.is_isolated);
        for attempt in blocks.flat_map(|block| &block.attempts) {
            *match attempt.outcome {
                Outcome::Acknowledged(_) => &mut summary.acknowledged,
                Outcome::Conflict => &mut summary.conflicts,
                Outcome::Refused(_) => &mut summary.refused,
                Outcome::Rejected(_) => &mut summary.rejected,
                Outcome::Unknown => &mut summary.unknown,
            } += 1;
        }
        summary
    }

    /// Every attempt, with its transaction's number.
    pub fn attempts(&self) -> impl Iterator<Item = (usize, &Attempt)> {
        let numbered = self.transactions.iter().enumerate();
        numbered.flat_map(|(number, it)| it.attempts.iter().map(move |attempt| (number, attempt)))
    }

    /// An attempt that was sent at `since` or later and was not decided, although no other was while it waited. That takes a fault.
    pub fn stalled(&self, since: u64) -> Option<(usize, &Attempt)> {
        let decided = self.attempts().filter(|(_, it)| it.outcome.is_decided());
        let decided: Vec<_> = decided.map(|(_, it)| (it.sent, it.ended)).collect();
        self.attempts().find(|(_, it)| {
            it.sent >= since
                && !matches!(it.outcome, Outcome::Rejected(_))
                && !decided.iter().any(|&(sent, ended)| sent <= it.ended && it.sent <= ended)
        })
    }
}

impl Summary {
    /// Adds another contest's counts.
    pub fn add(&mut self, other: Summary) {
        self.acknowledged += other.acknowledged;
        self.conflicts += other.conflicts;
        self.refused += other.refused;
        self.rejected += other.rejected;
        self.unknown += other.unknown;
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let Summary { acknowledged, conflicts, refused, rejected, unknown } = self;
        let undecided = refused + rejected;
        write!(out, "{acknowledged} isolated blocks were acknowledged, {conflicts} met a conflict, ")?;
        write!(out, "{undecided} were refused, and {unknown} had an unknown outcome")
    }
}
