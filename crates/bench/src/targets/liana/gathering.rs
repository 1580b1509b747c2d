//! Rounds that come back in parts: from several followers, or some items later than the rest.

use arrayvec::ArrayVec;

use crate::op::{Answer, Answers, Link, MOST_READS, Span};
use crate::targets::{Failure, Flight, ReadReply, Replies};

/// The places in a round of the reads that go to one follower.
pub type Places = ArrayVec<u8, MOST_READS>;

/// Some of a round's reads, or a write.
#[derive(Clone)]
pub struct Part {
    pub flight: Flight,
    /// None, if it is the whole.
    pub places: Places,
}

/// By flight.
#[derive(Default)]
pub struct Gatherings(Vec<Gathering>);

impl Gatherings {
    pub fn begin(&mut self, flight: Flight, reads: usize) {
        self.0.resize_with(self.0.len().max(flight + 1), Gathering::default);
        self.0[flight].begin(reads);
    }

    /// Takes a part's reply, and hands the round over if that completes it.
    pub fn add(&mut self, part: &Part, reply: Result<ReadReply, Failure>, replies: &mut impl Replies) {
        if part.places.is_empty() {
            replies.read(part.flight, reply);
        } else if let Some(whole) = self.0[part.flight].add(&part.places, reply) {
            replies.read(part.flight, whole);
        }
    }

    /// Takes a reply that has tickets for some items. Returns a part for each of those, with its ticket.
    pub fn add_early<'a>(
        &mut self,
        mut part: Part,
        reply: ReadReply<'a>,
    ) -> impl Iterator<Item = (u64, Part)> + use<'a> {
        let Answers { items, tickets, .. } = reply.answers;
        if part.places.is_empty() {
            self.begin(part.flight, items.len());
            part.places = (0..).take(items.len()).collect();
        }
        self.0[part.flight].missing += tickets.len();
        self.0[part.flight].add(&part.places, Ok(reply));
        let only =
            move |at: usize| Part { flight: part.flight, places: Places::from_iter([part.places[at]]) };
        tickets.iter().map(move |&(at, ticket)| (ticket, only(at)))
    }
}

#[derive(Default)]
struct Gathering {
    answers: Answers,
    bytes: Vec<u8>,
    connections: [u64; MOST_READS],
    missing: usize,
    lost: bool,
    refusal: Option<Vec<u8>>,
}

impl Gathering {
    fn begin(&mut self, reads: usize) {
        self.answers.clear();
        self.answers.items.resize(reads, Answer::Absent);
        self.bytes.clear();
        (self.missing, self.lost, self.refusal) = (reads, false, None);
    }

    /// Returns the whole round's reply once this is its last part.
    fn add(
        &mut self,
        places: &Places,
        part: Result<ReadReply, Failure>,
    ) -> Option<Result<ReadReply<'_>, Failure<'_>>> {
        match part {
            Ok(part) if part.answers.items.len() == places.len() => self.keep(places, &part),
            // The checker reports this as a reply of the wrong shape.
            Ok(_) => self.answers.items.push(Answer::Absent),
            Err(Failure::Lost) => self.lost = true,
            Err(Failure::Refused(message)) => self.refusal = Some(message.into()),
        }
        self.missing -= places.len();
        (self.missing == 0).then(|| match &self.refusal {
            Some(message) => Err(Failure::Refused(message)),
            None if self.lost => Err(Failure::Lost),
            None => {
                Ok(ReadReply { answers: &self.answers, bytes: &self.bytes, connections: self.connections })
            }
        })
    }

    fn keep(&mut self, places: &Places, part: &ReadReply) {
        let shift = |span: &Span, by| span.start + by..span.end + by;
        let (bytes, links) = (self.bytes.len(), self.answers.links.len());
        self.bytes.extend_from_slice(part.bytes);
        let moved = |link: &Link| Link { data: shift(&link.data, bytes), position: link.position };
        self.answers.links.extend(part.answers.links.iter().map(moved));
        for (&place, answer) in places.iter().zip(&part.answers.items) {
            self.connections[usize::from(place)] = part.connections[0];
            self.answers.items[usize::from(place)] = match *answer {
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
