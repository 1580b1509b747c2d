//! The rounds in flight. One comes back in parts: from several followers, or some items later than the rest.

use arrayvec::ArrayVec;
use liana_client::hedging::Known;

use crate::op::{Answer, Answers, Link, MOST_READS, Read, Span};
use crate::targets::{Failure, Flight, ReadReply, Replies};

/// Some of the places in a round, as bits.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Places(u8);

impl Places {
    pub fn only(place: usize) -> Places {
        Places(1 << place)
    }

    pub fn add(&mut self, place: usize) {
        self.0 |= 1 << place;
    }

    pub fn len(self) -> usize {
        self.0.count_ones() as usize
    }

    pub fn iter(self) -> impl Iterator<Item = usize> + Clone {
        (0..MOST_READS).filter(move |place| self.0 >> place & 1 == 1)
    }
}

/// The reads of one command, or the one read of a ticket. A write or a ping has no places.
#[derive(Clone, Copy, Default)]
pub struct Part {
    pub flight: Flight,
    pub places: Places,
    /// Numbers the command. Its reply is ignored if a later command has taken over its places.
    pub command: u64,
    pub is_fresh: bool,
}

/// By flight.
#[derive(Default)]
pub struct Rounds {
    all: Vec<Round>,
    last_command: u64,
    pub in_flight: usize,
}

#[derive(Default)]
pub struct Round {
    pub reads: ArrayVec<Read, MOST_READS>,
    pub token: Vec<u8>,
    pub route: usize,
    /// How many answers were discarded as older than one returned before, and what was known of each item then.
    pub discards: u8,
    pub known: [Known; MOST_READS],
    /// The command that must answer each place.
    commands: [u64; MOST_READS],
    missing: Places,
    answers: Answers,
    bytes: Vec<u8>,
    connections: [u64; MOST_READS],
    lost: bool,
    refusal: Option<Vec<u8>>,
}

impl Rounds {
    pub fn begin(&mut self, flight: Flight, route: usize, reads: &[Read], token: &[u8]) {
        if self.all.len() <= flight {
            self.all.resize_with(flight + 1, Round::default);
        }
        self.in_flight += 1;
        let round = &mut self.all[flight];
        round.reads.clear();
        round.reads.try_extend_from_slice(reads).expect("a round has at most MOST_READS");
        token.clone_into(&mut round.token);
        round.answers.clear();
        round.bytes.clear();
        (round.route, round.discards) = (route, 0);
        (round.commands, round.lost, round.refusal) = ([0; MOST_READS], false, None);
    }

    pub fn round(&mut self, part: Part) -> &mut Round {
        &mut self.all[part.flight]
    }

    /// Gives these places to a new command.
    pub fn assign(&mut self, flight: Flight, places: Places) -> Part {
        self.last_command += 1;
        let round = &mut self.all[flight];
        places.iter().for_each(|place| round.commands[place] = self.last_command);
        round.missing.0 |= places.0;
        Part { flight, places, command: self.last_command, is_fresh: false }
    }

    /// All the places of the part's command, answered or not. They are sent again together, so that the reads of one list
    /// are of one version.
    pub fn places_of_command(&self, part: Part) -> Places {
        let (commands, mut places) = (&self.all[part.flight].commands, Places::default());
        (0..MOST_READS).filter(|&place| commands[place] == part.command).for_each(|place| places.add(place));
        places
    }

    /// The items that the part reads, if it is still awaited.
    pub fn keys(&self, part: &Part) -> impl Iterator<Item = u64> {
        let (round, command) = (self.all.get(part.flight), part.command);
        let awaited = move |place| round.filter(|round| round.commands[place] == command)?.reads.get(place);
        part.places.iter().filter_map(awaited).map(Read::key)
    }

    pub fn is_awaited(&self, part: Part) -> bool {
        part.places.iter().next().is_some_and(|place| self.all[part.flight].commands[place] == part.command)
    }

    /// Takes the reply to a part that is awaited, and hands the round over if that completes it.
    pub fn add(&mut self, part: Part, reply: Result<ReadReply, Failure>, replies: &mut impl Replies) {
        let round = &mut self.all[part.flight];
        round.missing.0 &= !part.places.0;
        let tickets = reply.as_ref().map_or(&[][..], |reply| &reply.answers.tickets);
        for place in tickets.iter().filter_map(|&(at, _)| part.places.iter().nth(at)) {
            round.missing.add(place);
        }
        if part.places.len() == round.reads.len() && tickets.is_empty() {
            self.in_flight -= 1;
            return replies.read(part.flight, reply);
        }
        round.answers.items.resize(round.answers.items.len().max(round.reads.len()), Answer::Absent);
        match reply {
            Ok(reply) if reply.answers.items.len() == part.places.len() => round.keep(part.places, &reply),
            // The checker reports this as a reply of the wrong shape.
            Ok(_) => round.answers.items.push(Answer::Absent),
            Err(Failure::Lost) => round.lost = true,
            Err(Failure::Refused(message)) => round.refusal = Some(message.into()),
        }
        if round.missing == Places::default() {
            self.in_flight -= 1;
            replies.read(part.flight, round.outcome());
        }
    }
}

impl Round {
    fn outcome(&self) -> Result<ReadReply<'_>, Failure<'_>> {
        match &self.refusal {
            Some(message) => Err(Failure::Refused(message)),
            None if self.lost => Err(Failure::Lost),
            None => {
                Ok(ReadReply { answers: &self.answers, bytes: &self.bytes, connections: self.connections })
            }
        }
    }

    fn keep(&mut self, places: Places, part: &ReadReply) {
        let shift = |span: &Span, by| span.start + by..span.end + by;
        let (bytes, links) = (self.bytes.len(), self.answers.links.len());
        self.bytes.extend_from_slice(part.bytes);
        let moved = |link: &Link| Link { data: shift(&link.data, bytes), position: link.position };
        self.answers.links.extend(part.answers.links.iter().map(moved));
        for (place, answer) in places.iter().zip(&part.answers.items) {
            self.connections[place] = part.connections[0];
            self.answers.items[place] = match *answer {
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
