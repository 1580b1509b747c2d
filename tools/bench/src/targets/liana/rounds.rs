//! Reassembles the rounds in flight. A round is the reads that a render sends together. Its answers arrive in
//! parts, from several followers or through tickets.

use arrayvec::ArrayVec;
use liana_client::hedging::Known;

use crate::op::{Answer, Answers, Link, MAX_READS, Read, Span};
use crate::prefetch::{Prefetchable, prefetch_end};
use crate::targets::{Failure, ReadReply, Replies, RequestId};

/// The bytes of a short reply.
pub const SHORT_REPLY: usize = 256;

/// A set of indexes of a round's reads, as a bit mask.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct ReadIndexes(u8);

impl ReadIndexes {
    pub fn only(index: usize) -> ReadIndexes {
        ReadIndexes(1 << index)
    }

    pub fn add(&mut self, index: usize) {
        self.0 |= 1 << index;
    }

    pub fn len(self) -> usize {
        self.0.count_ones() as usize
    }

    pub fn iter(self) -> impl Iterator<Item = usize> + Clone {
        (0..MAX_READS).filter(move |index| self.0 >> index & 1 == 1)
    }
}

/// The reads of one command, or the one read of a ticket. For a write or a ping, `indexes` is empty.
#[derive(Clone, Copy, Default)]
pub struct Part {
    pub request_id: RequestId,
    pub indexes: ReadIndexes,
    /// The command's serial number. Its reply is ignored if a later command has taken over its reads.
    pub command: u64,
    pub is_fresh: bool,
}

/// The rounds in flight, indexed by [`RequestId`].
#[derive(Default)]
pub struct Rounds {
    all: Vec<Prefetchable<Round>>,
    last_command: u64,
    pub in_flight: usize,
}

#[derive(Default)]
pub struct Round {
    pub reads: ArrayVec<Read, MAX_READS>,
    pub token: Vec<u8>,
    pub route: usize,
    /// How many answers were discarded as too old, and what was known of each item at the last discard.
    pub discards: u8,
    pub known: [Known; MAX_READS],
    /// The serial number of the command that must answer each read.
    commands: [u64; MAX_READS],
    missing: ReadIndexes,
    answers: Answers,
    bytes: Vec<u8>,
    connection_ids: [u64; MAX_READS],
    lost: bool,
    refusal: Option<Vec<u8>>,
}

impl Rounds {
    pub fn begin(&mut self, request_id: RequestId, route: usize, reads: &[Read], token: &[u8]) {
        if self.all.len() <= request_id {
            self.all.resize_with(request_id + 1, Prefetchable::default);
        }
        self.in_flight += 1;
        let round = &mut *self.all[request_id];
        round.reads.clear();
        round.reads.try_extend_from_slice(reads).expect("a round has at most MOST_READS");
        token.clone_into(&mut round.token);
        round.answers.clear();
        round.bytes.clear();
        round.route = route;
        round.discards = 0;
        round.commands = [0; MAX_READS];
        round.lost = false;
        round.refusal = None;
    }

    pub fn round(&mut self, part: Part) -> &mut Round {
        &mut self.all[part.request_id]
    }

    /// Assigns these reads to a new command, which supersedes any earlier command for them.
    pub fn assign(&mut self, request_id: RequestId, indexes: ReadIndexes) -> Part {
        self.last_command += 1;
        let round = &mut *self.all[request_id];
        indexes.iter().for_each(|index| round.commands[index] = self.last_command);
        round.missing.0 |= indexes.0;
        Part { request_id, indexes, command: self.last_command, is_fresh: false }
    }

    /// All reads of the part's command, whether answered or not. They are repeated together, so that the reads of one
    /// list see one version.
    pub fn indexes_of_command(&self, part: Part) -> ReadIndexes {
        let commands = &self.all[part.request_id].commands;
        let mut indexes = ReadIndexes::default();
        (0..MAX_READS).filter(|&index| commands[index] == part.command).for_each(|index| indexes.add(index));
        indexes
    }

    /// Prefetches the parts' rounds, and then the buffers to which their replies will be added.
    pub fn prefetch<'p>(&self, parts: impl Iterator<Item = &'p Part> + Clone) {
        let rounds = parts.filter_map(|part| self.all.get(part.request_id));
        rounds.clone().for_each(Prefetchable::prefetch);
        for round in rounds {
            prefetch_end(&round.answers.items[..0], MAX_READS);
            prefetch_end(&round.answers.links, MAX_READS);
            prefetch_end(&round.bytes, SHORT_REPLY);
        }
    }

    /// The items that the part reads, if it is still awaited.
    pub fn keys(&self, part: &Part) -> impl Iterator<Item = u64> {
        let (round, command) = (self.all.get(part.request_id), part.command);
        let awaited = move |index| round.filter(|round| round.commands[index] == command)?.reads.get(index);
        part.indexes.iter().filter_map(awaited).map(Read::key)
    }

    pub fn is_awaited(&self, part: Part) -> bool {
        part.indexes
            .iter()
            .next()
            .is_some_and(|index| self.all[part.request_id].commands[index] == part.command)
    }

    /// Adds the reply to an awaited part. If that completes the round, it passes the round to `replies`.
    pub fn add(&mut self, part: Part, reply: Result<ReadReply, Failure>, replies: &mut impl Replies) {
        let round = &mut *self.all[part.request_id];
        round.missing.0 &= !part.indexes.0;
        let tickets = reply.as_ref().map_or(&[][..], |reply| &reply.answers.tickets);
        for index in tickets.iter().filter_map(|&(at, _)| part.indexes.iter().nth(at)) {
            round.missing.add(index);
        }
        if part.indexes.len() == round.reads.len() && tickets.is_empty() {
            self.in_flight -= 1;
            return replies.read(part.request_id, reply);
        }
        round.answers.items.resize(round.answers.items.len().max(round.reads.len()), Answer::Absent);
        match reply {
            Ok(reply) if reply.answers.items.len() == part.indexes.len() => round.keep(part.indexes, &reply),
            // Add a surplus answer, which the checker will report as a malformed reply.
            Ok(_) => round.answers.items.push(Answer::Absent),
            Err(Failure::Lost) => round.lost = true,
            Err(Failure::Refused(message)) => round.refusal = Some(message.into()),
        }
        if round.missing == ReadIndexes::default() {
            self.in_flight -= 1;
            replies.read(part.request_id, round.outcome());
        }
    }
}

impl Round {
    fn outcome(&self) -> Result<ReadReply<'_>, Failure<'_>> {
        match &self.refusal {
            Some(message) => Err(Failure::Refused(message)),
            None if self.lost => Err(Failure::Lost),
            None => Ok(ReadReply {
                answers: &self.answers,
                bytes: &self.bytes,
                connection_ids: self.connection_ids,
            }),
        }
    }

    /// Copies a part's answers into the round, and adjusts their ranges to the round's buffers.
    fn keep(&mut self, indexes: ReadIndexes, part: &ReadReply) {
        let shift = |span: &Span, by| span.start + by..span.end + by;
        let (bytes, links) = (self.bytes.len(), self.answers.links.len());
        self.bytes.extend_from_slice(part.bytes);
        let moved = |link: &Link| Link { data: shift(&link.data, bytes), position: link.position };
        self.answers.links.extend(part.answers.links.iter().map(moved));
        for (index, answer) in indexes.iter().zip(&part.answers.items) {
            self.connection_ids[index] = part.connection_ids[0];
            self.answers.items[index] = match *answer {
                Answer::Absent => Answer::Absent,
                Answer::Object { version, ref kind, ref data } => {
                    Answer::Object { version, kind: shift(kind, bytes), data: shift(data, bytes) }
                }
                Answer::List { version, count, links: ref held } => {
                    Answer::List { version, count, links: shift(held, links) }
                }
            };
        }
    }
}
