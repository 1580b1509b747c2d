//! Checks every answer: against the generated graph, and against what was seen and written before.

mod content;
mod history;
mod ledger;

use std::time::Duration;

pub use history::AcknowledgedWrites;
use history::{Observation, SeenVersions};
pub use ledger::{Ledger, State};

use crate::graph::Graph;
use crate::op::{Answer, Answers, MAX_READS, Read, Write};

/// Without faults, every follower sees an acknowledged write within this time.
pub const CONVERGENCE: Duration = Duration::from_secs(5);

/// The ways in which an answer can be wrong.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum WrongAnswer {
    #[error("the reply is malformed")]
    Malformed,
    #[error("an object is missing")]
    MissingObject,
    #[error("an item holds data that no write gave it")]
    Payload,
    #[error("links are out of order")]
    Order,
    #[error("a list holds a link that nobody wrote, or that was not asked for")]
    UnexpectedLink,
    #[error("a link is missing")]
    MissingLink,
    #[error("the count disagrees with the links")]
    Count,
    #[error("one version or one reply shows two states of an item")]
    TwoStates,
    #[error("a version went back on one connection")]
    WentBack,
    #[error("a session did not see its own write")]
    OwnWrite,
}

/// A session's last acknowledged write.
#[derive(Clone, Copy, Debug)]
pub struct OwnWrite {
    pub write: Write,
    pub version: u64,
}

/// One round of reads with its answers, and how it was sent. Times count from the start of the run.
#[derive(Clone, Copy)]
pub struct Round<'a> {
    pub reads: &'a [Read],
    pub answers: &'a Answers,
    pub bytes: &'a [u8],
    /// The write that the round's token must cover, if it had a token.
    pub own: Option<OwnWrite>,
    /// The connection of each read, if the target makes Liana's [promises](crate::targets::Target::CONSISTENT).
    pub connection_ids: Option<[u64; MAX_READS]>,
    pub sent: Duration,
    pub answered: Duration,
}

/// Reads that missed a write that was acknowledged before they were sent. That is allowed for up to [`CONVERGENCE`].
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Staleness {
    pub reads: u64,
    pub worst: Duration,
}

/// Checks the answers that one thread receives.
pub struct Checker<'a> {
    graph: &'a Graph,
    acknowledged_writes: &'a AcknowledgedWrites,
    seen_versions: SeenVersions,
}

impl<'a> Checker<'a> {
    pub fn new(graph: &'a Graph, acknowledged_writes: &'a AcknowledgedWrites) -> Checker<'a> {
        Checker { graph, acknowledged_writes, seen_versions: SeenVersions::new() }
    }

    /// Checks a round. On failure, it returns the index of the read that was answered wrongly.
    pub fn check(&mut self, round: &Round) -> Result<Staleness, (usize, WrongAnswer)> {
        if round.reads.len() != round.answers.items.len() {
            return Err((0, WrongAnswer::Malformed));
        }
        let mut staleness = Staleness::default();
        for index in 0..round.reads.len() {
            if let Some(age) = self.check_one(round, index).map_err(|wrong| (index, wrong))? {
                staleness = Staleness { reads: staleness.reads + 1, worst: staleness.worst.max(age) };
            }
        }
        Ok(staleness)
    }

    fn check_one(&mut self, round: &Round, index: usize) -> Result<Option<Duration>, WrongAnswer> {
        let (read, answer) = (&round.reads[index], &round.answers.items[index]);
        let seen = content::check(self.graph, read, answer, round)?;
        let key = read.key();
        let mut earlier = round.reads[..index].iter().zip(&round.answers.items);
        let differs = |(other, its): (&Read, _)| other.key() == key && version(its) != version(answer);
        if round.connection_ids.is_some() && earlier.any(differs) {
            return Err(WrongAnswer::TwoStates);
        }
        if let Some(own) = round.own
            && own.write.verifying_read().key() == key
        {
            check_own(
                own,
                read,
                seen,
                round.answers.links_of(answer).first().map(|link| link.position.time),
            )?;
        }
        // A deleted object has no version to compare.
        if matches!((read, answer), (Read::Object(id), Answer::Absent) if id.is_deletable()) {
            return Ok(None);
        }
        self.seen_versions.check(key, seen, round, index)?;
        Ok(self.acknowledged_writes.missed_for(key, seen.version, round.sent))
    }
}

fn version(answer: &Answer) -> u64 {
    match *answer {
        Answer::Absent => 0,
        Answer::Object { version, .. } | Answer::List { version, .. } => version,
    }
}

/// Checks read-your-writes. The answer must have the write's version or a later one, and at exactly that version it
/// must show the write.
fn check_own(
    own: OwnWrite,
    read: &Read,
    seen: Observation,
    link_time: Option<u64>,
) -> Result<(), WrongAnswer> {
    let shown = match own.write {
        Write::DeleteObject(_) => seen.version == 0,
        Write::PutObject { id, .. } if id.is_deletable() && seen.version == 0 => true,
        _ if seen.version != own.version || *read != own.write.verifying_read() => {
            seen.version >= own.version
        }
        Write::PutObject { stamp, .. } | Write::UpdateObject { stamp, .. } => seen.state == stamp,
        Write::AddLink(_, link) => link_time == Some(link.time),
        Write::DeleteLink(..) | Write::RetypeLink(..) => link_time.is_none(),
    };
    require(shown, WrongAnswer::OwnWrite)
}

fn require(holds: bool, otherwise: WrongAnswer) -> Result<(), WrongAnswer> {
    if holds { Ok(()) } else { Err(otherwise) }
}
