//! A round of reads, put together from *blobs* as they arrive. A blob is an object or a part of a list, serialized
//! as the one value that Redis caches.

use arrayvec::ArrayVec;

use crate::graph::{Id, LinkPosition};
use crate::op::{Answer, Answers, Link, MAX_READS, Query, Read, Span};

#[derive(Default)]
pub struct Round {
    pub reads: ArrayVec<Read, MAX_READS>,
    pub answers: Answers,
    pub bytes: Vec<u8>,
    pub unanswered: usize,
}

impl Round {
    pub fn begin(&mut self, reads: &[Read]) {
        self.reads = reads.iter().copied().collect();
        self.answers.clear();
        self.answers.items.resize(reads.len(), Answer::Absent);
        self.bytes.clear();
        self.unanswered = reads.len();
    }

    /// Answers one read from a blob. Returns false if the blob is a list's head and the read goes beyond it.
    pub fn answer(&mut self, index: usize, blob: &[u8], is_head: bool) -> bool {
        let mut blob = Blob { bytes: blob, at: 0, base: self.bytes.len() };
        let version = blob.number();
        self.answers.items[index] = match self.reads[index] {
            Read::Object(_) if version == 0 => Answer::Absent,
            Read::Object(_) => Answer::Object { version, kind: blob.sized(), data: blob.rest() },
            Read::List(_, query) => {
                let (count, first) = (blob.number(), self.answers.links.len());
                let mut links: Vec<_> = std::iter::from_fn(|| blob.link()).collect();
                if is_head && !narrow(&mut links, query, count) {
                    return false;
                }
                self.answers.links.append(&mut links);
                Answer::List { version, count, links: first..self.answers.links.len() }
            }
        };
        self.bytes.extend_from_slice(blob.bytes);
        self.unanswered -= 1;
        true
    }
}

/// Keeps those of a list's newest links that answer the query. Returns false if the query needs older links too.
fn narrow(links: &mut Vec<Link>, query: Query, count: u64) -> bool {
    let mut complete = links.len() as u64 == count;
    let wanted = match query {
        Query::Count => 0,
        Query::Range { offset, limit } => {
            links.drain(..links.len().min(offset as usize));
            limit
        }
        Query::Since { low, limit } => {
            complete |= links.last().is_some_and(|link| link.position.time < low);
            links.retain(|link| link.position.time >= low);
            limit
        }
        Query::Page { after, limit } => {
            links.retain(|link| link.position < after);
            limit
        }
        Query::Link(id2) => {
            links.retain(|link| link.position.id2 == id2);
            1
        }
    };
    links.truncate(wanted as usize);
    complete || links.len() as u64 == wanted
}

/// A cursor over a blob that will be copied to offset `base` of the round's bytes. Past the blob's end, it reads
/// zeros and empty ranges.
struct Blob<'a> {
    bytes: &'a [u8],
    at: usize,
    base: usize,
}

impl Blob<'_> {
    fn number(&mut self) -> u64 {
        let number = self.bytes[self.at..].first_chunk().copied().map_or(0, u64::from_be_bytes);
        self.take(8);
        number
    }

    fn sized(&mut self) -> Span {
        let length = self.number();
        self.take(length as usize)
    }

    fn rest(&mut self) -> Span {
        self.take(usize::MAX)
    }

    fn link(&mut self) -> Option<Link> {
        if self.at >= self.bytes.len() {
            return None;
        }
        let position = LinkPosition { id2: Id(self.number()), time: self.number() };
        Some(Link { position, data: self.sized() })
    }

    fn take(&mut self, length: usize) -> Span {
        let start = self.at;
        self.at += length.min(self.bytes.len() - start);
        self.base + start..self.base + self.at
    }
}
