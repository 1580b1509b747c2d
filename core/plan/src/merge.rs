//! `MERGE`: the first links of many lists together.
//!
//! The lists may come in any order. Only the links that can still be among the first are kept, so once a few lists have come,
//! most of the others are dismissed at their first link.

use liana_model::list::{Link, LinkPosition};
use liana_model::{Id, Version};
use liana_protocol::resp::{Parsed, Reply};

/// Links that are no longer wanted count against the connection's limit until they are dropped. Above this much data, that
/// matters more than the cost of sorting after each list.
const PRUNE_EAGERLY_BYTES: usize = 1 << 20;

#[derive(Debug)]
pub struct Merge {
    limit: usize,
    candidates: Vec<Candidate>,
    /// No link after this position can be among the first.
    cutoff: Option<LinkPosition>,
    data_bytes: usize,
}

/// One list of a merge.
#[derive(Clone, Copy, Debug)]
pub struct Source {
    /// Of two links with the same position, that of the lower rank is kept.
    pub rank: usize,
    pub id1: Id,
    pub version: Version,
}

#[derive(Debug)]
struct Candidate {
    source: Source,
    position: LinkPosition,
    data: Box<[u8]>,
}

impl Merge {
    pub fn new(limit: u64) -> Merge {
        Merge { limit: limit as usize, candidates: Vec::new(), cutoff: None, data_bytes: 0 }
    }

    /// Takes as many of a list's links as may be wanted.
    #[inline]
    pub fn offer_list<'a>(
        &mut self,
        source: Source,
        links: impl Iterator<Item = Parsed<Link<'a>>>,
    ) -> Parsed<()> {
        for link in links {
            let Link { position, data } = link?;
            if self.cutoff.is_some_and(|cutoff| position > cutoff) {
                break;
            }
            self.data_bytes += data.len();
            self.candidates.push(Candidate { source, position, data: data.into() });
            if self.candidates.len() >= 2 * self.limit {
                self.prune();
            }
        }
        if self.data_bytes > PRUNE_EAGERLY_BYTES && self.candidates.len() > self.limit {
            self.prune();
        }
        Ok(())
    }

    /// Leaves the first links of those that have been offered, in order.
    pub fn prune(&mut self) {
        self.candidates.sort_unstable_by_key(|it| (it.position, it.source.rank));
        self.candidates.dedup_by_key(|it| it.position);
        self.candidates.truncate(self.limit);
        self.cutoff =
            self.candidates.last().filter(|_| self.candidates.len() == self.limit).map(|it| it.position);
        self.data_bytes = self.candidates.iter().map(|it| it.data.len()).sum();
    }

    pub fn id2s(&self) -> impl Iterator<Item = Id> {
        self.candidates.iter().map(|it| it.position.id2)
    }

    pub fn write(&self, reply: &mut Reply) {
        reply.array(self.candidates.len());
        for Candidate { source, position, data } in &self.candidates {
            reply.array(5).integer(source.id1).integer(source.version);
            reply.integer(position.id2).integer(position.time).bulk(data);
        }
    }

    pub fn bytes(&self) -> usize {
        self.candidates.capacity() * size_of::<Candidate>() + self.data_bytes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn between_lists_a_large_merge_holds_no_more_than_its_reply() {
        let (limit, data) = (100, [0; 20_000]);
        let mut merge = Merge::new(limit);
        for id1 in 1..=5 {
            let position = |at| LinkPosition { time: 1000 - 10 * at + id1, id2: 10 * at + id1 };
            let links = (0..limit).map(|at| Ok(Link { position: position(at), data: &data }));
            merge.offer_list(Source { rank: id1 as usize, id1, version: 1 }, links).unwrap();
            assert_eq!(merge.data_bytes, limit as usize * data.len(), "after {id1} lists");
        }
    }
}
