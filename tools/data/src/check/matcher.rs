//! Pairs each link with its inverse, in bounded memory.
//!
//! The matcher remembers each link until the scan reaches the link's inverse. It handles only the pairs whose hash is
//! in its range. When it grows too large, it drops the upper half of its range, and leaves those pairs to another pass
//! over the cluster.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::rc::Rc;

use liana_client::Id;
use liana_model::cluster::Topology;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::cluster::ScannedList;

/// This many unmatched links take about 1 GB.
const CAPACITY: usize = 7_000_000;

/// A link and its inverse, identified by the id and the type of each one's list, in ascending order.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct LinkPair(pub [(Id, Rc<str>); 2]);

pub struct InverseMatcher {
    /// The pairs of which one side has been seen, each with a hash of that side's time and data.
    unmatched: HashMap<LinkPair, u64>,
    /// The first and the last hash that this pass handles.
    hashes: (u32, u32),
    capacity: usize,
}

impl Default for InverseMatcher {
    fn default() -> InverseMatcher {
        InverseMatcher { unmatched: HashMap::new(), hashes: (0, u32::MAX), capacity: CAPACITY }
    }
}

impl InverseMatcher {
    pub fn add(&mut self, list: &ScannedList) {
        let Some(inverse) = list.kind.inverse.as_deref().map(Rc::<str>::from) else { return };
        let kind = Rc::<str>::from(list.kind.name.as_str());
        for link in &list.links {
            let pair = LinkPair::new((list.id, kind.clone()), (link.id2, inverse.clone()));
            if pair.0[0] == pair.0[1] || !(self.hashes.0..=self.hashes.1).contains(&pair.hash_of_ids()) {
                continue;
            }
            let value = xxh3_64_with_seed(&link.data, link.time);
            match self.unmatched.entry(pair) {
                Entry::Occupied(first) if *first.get() == value => _ = first.remove(),
                entry => _ = entry.or_insert(value),
            }
        }
        while self.unmatched.len() > self.capacity && self.hashes.0 < self.hashes.1 {
            self.hashes.1 = self.hashes.0.midpoint(self.hashes.1);
            self.unmatched.retain(|pair, _| pair.hash_of_ids() <= self.hashes.1);
        }
    }

    /// An empty matcher for the hashes that this matcher dropped, if it dropped any.
    pub fn next_pass(&self) -> Option<InverseMatcher> {
        Some(InverseMatcher {
            unmatched: HashMap::new(),
            hashes: (self.hashes.1.checked_add(1)?, u32::MAX),
            ..*self
        })
    }

    /// The pairs whose sides did not match.
    pub fn suspects(self) -> impl Iterator<Item = LinkPair> {
        self.unmatched.into_keys()
    }
}

impl LinkPair {
    pub fn new(list: (Id, Rc<str>), inverse_list: (Id, Rc<str>)) -> LinkPair {
        let mut lists = [list, inverse_list];
        lists.sort();
        LinkPair(lists)
    }

    /// The side whose shard orders the link's writes.
    pub fn ordering_side(&self) -> usize {
        usize::from(Topology::ordering_id_first(self.0[0].0, self.0[1].0).0 != self.0[0].0)
    }

    fn hash_of_ids(&self) -> u32 {
        xxh3_64_with_seed(&self.0[0].0.to_le_bytes(), self.0[1].0) as u32
    }
}

#[cfg(test)]
mod tests {
    use liana_client::{Link, LinkType};

    use super::*;

    fn friends(id: Id, others: impl Iterator<Item = (Id, u64)>) -> ScannedList {
        let links = others.map(|(id2, time)| Link { id2, time, data: Vec::new() }).collect();
        let kind = LinkType { name: "friend".into(), inverse: Some("friend".into()) };
        ScannedList { id, kind, version: 1, count: 0, links }
    }

    #[test]
    fn a_small_matcher_takes_several_passes_and_finds_the_same_suspects() {
        // Every id is a friend of every id, except that 3 lacks its link to 30, and the link from 7 to 20 has another
        // time.
        let links = |id| {
            (0..40)
                .filter(move |&id2| (id, id2) != (3, 30))
                .map(move |id2| (id2, ((id, id2) == (7, 20)).into()))
        };
        let lists: Vec<_> = (0..40).map(|id| friends(id, links(id))).collect();
        let mut next = Some(InverseMatcher { capacity: 50, ..InverseMatcher::default() });
        let mut passes = 0;
        let mut found = Vec::new();
        while let Some(mut matcher) = next {
            lists.iter().for_each(|list| matcher.add(list));
            next = matcher.next_pass();
            passes += 1;
            found.extend(matcher.suspects().map(|LinkPair([low, high])| (low.0, high.0)));
        }
        found.sort_unstable();
        assert_eq!(found, [(3, 30), (7, 20)]);
        assert!(passes > 4);
    }
}
