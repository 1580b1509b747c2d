//! Checks every answer: against the generated graph, and against what was seen and written before.

mod content;
mod history;

use std::time::Duration;

pub use history::Ledger;
use history::{Memory, Sighting};

use crate::graph::Graph;
use crate::op::{Answer, Answers, MOST_READS, Read, Write};

/// With no fault, every follower has an acknowledged write within this time.
pub const CONVERGENCE: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Wrong {
    #[error("the reply has the wrong shape")]
    Shape,
    #[error("an object is missing")]
    MissingObject,
    #[error("it holds data that no write gave it")]
    Payload,
    #[error("links are out of order")]
    Order,
    #[error("it holds a link that nobody wrote, or that was not asked for")]
    StrayLink,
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

/// One round of reads, and all that is known about how it was asked. Times are since the run began.
#[derive(Clone, Copy)]
pub struct Round<'a> {
    pub reads: &'a [Read],
    pub answers: &'a Answers,
    pub bytes: &'a [u8],
    /// The write that the round's token must cover, if it had a token.
    pub own: Option<OwnWrite>,
    /// Each read's connection, if the target promises that a reply is of one version and none goes back.
    pub connections: Option<[u64; MOST_READS]>,
    pub sent: Duration,
    pub answered: Duration,
}

/// Reads that missed a write acknowledged before they were sent. For a while, that is allowed.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Staleness {
    pub reads: u64,
    pub worst: Duration,
}

pub struct Checker<'a> {
    graph: &'a Graph,
    ledger: &'a Ledger,
    memory: Memory,
}

impl<'a> Checker<'a> {
    pub fn new(graph: &'a Graph, ledger: &'a Ledger) -> Checker<'a> {
        Checker { graph, ledger, memory: Memory::new() }
    }

    /// On failure, gives the place in the round of the read that was answered wrongly.
    pub fn check(&mut self, round: &Round) -> Result<Staleness, (usize, Wrong)> {
        if round.reads.len() != round.answers.items.len() {
            return Err((0, Wrong::Shape));
        }
        let mut staleness = Staleness::default();
        for place in 0..round.reads.len() {
            if let Some(age) = self.check_one(round, place).map_err(|wrong| (place, wrong))? {
                staleness = Staleness { reads: staleness.reads + 1, worst: staleness.worst.max(age) };
            }
        }
        Ok(staleness)
    }

    fn check_one(&mut self, round: &Round, place: usize) -> Result<Option<Duration>, Wrong> {
        let (read, answer) = (&round.reads[place], &round.answers.items[place]);
        let seen = content::check(self.graph, read, answer, round)?;
        let key = read.key();
        let mut earlier = round.reads[..place].iter().zip(&round.answers.items);
        let differs = |(other, its): (&Read, _)| other.key() == key && version(its) != version(answer);
        if round.connections.is_some() && earlier.any(differs) {
            return Err(Wrong::TwoStates);
        }
        if let Some(own) = round.own.filter(|own| own.write.witness().key() == key) {
            check_own(
                own,
                read,
                seen,
                round.answers.links_of(answer).first().map(|link| link.position.time),
            )?;
        }
        // A deleted object has no version to compare.
        if matches!((read, answer), (Read::Object(id), Answer::Absent) if id.is_mortal()) {
            return Ok(None);
        }
        self.memory.check(key, seen, round, place)?;
        Ok(self.ledger.missed_for(key, seen.version, round.sent))
    }
}

fn version(answer: &Answer) -> u64 {
    match *answer {
        Answer::Absent => 0,
        Answer::Object { version, .. } | Answer::List { version, .. } => version,
    }
}

/// The answer is of the write's version or a later one; at that very version, it shows the write.
fn check_own(own: OwnWrite, read: &Read, seen: Sighting, link_time: Option<u64>) -> Result<(), Wrong> {
    let shown = match own.write {
        Write::DeleteObject(_) => seen.version == 0,
        Write::PutObject { id, .. } if id.is_mortal() && seen.version == 0 => true,
        _ if seen.version != own.version || *read != own.write.witness() => seen.version >= own.version,
        Write::PutObject { stamp, .. } | Write::UpdateObject { stamp, .. } => seen.state == stamp,
        Write::AddLink(_, link) => link_time == Some(link.time),
        Write::DeleteLink(..) | Write::RetypeLink(..) => link_time.is_none(),
    };
    require(shown, Wrong::OwnWrite)
}

fn require(holds: bool, otherwise: Wrong) -> Result<(), Wrong> {
    if holds { Ok(()) } else { Err(otherwise) }
}
