//! A round that was split among followers, while its parts come back.

use arrayvec::ArrayVec;

use crate::op::{Answer, Answers, Link, MOST_READS, Span};
use crate::targets::{Failure, ReadReply};

/// The places in a round of the reads that go to one follower.
pub type Places = ArrayVec<u8, MOST_READS>;

#[derive(Default)]
pub struct Gathering {
    answers: Answers,
    bytes: Vec<u8>,
    connections: [u64; MOST_READS],
    missing: usize,
    lost: bool,
    refusal: Option<Vec<u8>>,
}

impl Gathering {
    pub fn begin(&mut self, reads: usize) {
        self.answers.clear();
        self.answers.items.resize(reads, Answer::Absent);
        self.bytes.clear();
        (self.missing, self.lost, self.refusal) = (reads, false, None);
    }

    /// Returns the whole round's reply once this is its last part.
    pub fn add(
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
