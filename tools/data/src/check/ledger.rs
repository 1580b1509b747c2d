//! Holds each link until its inverse comes by, in bounded memory.
//!
//! Every pair of ids draws a *lot*. A ledger that grows too large gives up the upper half of its lots,
//! and leaves them to another pass.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::rc::Rc;

use liana_client::Id;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::cluster::List;

/// About a gigabyte.
const CAPACITY: usize = 7_000_000;

/// A link and its inverse, as the id and type of each one's list. The lesser is first.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Pair(pub [(Id, Rc<str>); 2]);

pub struct Ledger {
    /// With a hash of the time and data of the side that came first.
    unmatched: HashMap<Pair, u64>,
    lots: (u32, u32),
    capacity: usize,
}

impl Default for Ledger {
    fn default() -> Ledger {
        Ledger { unmatched: HashMap::new(), lots: (0, u32::MAX), capacity: CAPACITY }
    }
}

impl Ledger {
    pub fn add(&mut self, list: &List) {
        let Some(inverse) = list.kind.inverse.as_deref().map(Rc::<str>::from) else { return };
        let kind = Rc::<str>::from(list.kind.name.as_str());
        for link in &list.links {
            let mut pair = Pair([(list.id, kind.clone()), (link.id2, inverse.clone())]);
            pair.0.sort();
            if pair.0[0] == pair.0[1] || !(self.lots.0..=self.lots.1).contains(&pair.lot()) {
                continue;
            }
            let value = xxh3_64_with_seed(&link.data, link.time);
            match self.unmatched.entry(pair) {
                Entry::Occupied(first) if *first.get() == value => _ = first.remove(),
                entry => _ = entry.or_insert(value),
            }
        }
        while self.unmatched.len() > self.capacity && self.lots.0 < self.lots.1 {
            self.lots.1 = self.lots.0.midpoint(self.lots.1);
            self.unmatched.retain(|pair, _| pair.lot() <= self.lots.1);
        }
    }

    /// An empty ledger for the lots that this one gave up, if it gave up any.
    pub fn rest(&self) -> Option<Ledger> {
        Some(Ledger { unmatched: HashMap::new(), lots: (self.lots.1.checked_add(1)?, u32::MAX), ..*self })
    }

    pub fn suspects(self) -> impl Iterator<Item = Pair> {
        self.unmatched.into_keys()
    }
}

impl Pair {
    fn lot(&self) -> u32 {
        xxh3_64_with_seed(&self.0[0].0.to_le_bytes(), self.0[1].0) as u32
    }
}

#[cfg(test)]
mod tests {
    use liana_client::{Link, LinkType};

    use super::*;

    fn friends(id: Id, others: impl Iterator<Item = (Id, u64)>) -> List {
        let links = others.map(|(id2, time)| Link { id2, time, data: Vec::new() }).collect();
        let kind = LinkType { name: "friend".into(), inverse: Some("friend".into()) };
        List { id, kind, version: 1, count: 0, links }
    }

    #[test]
    fn a_small_ledger_takes_several_passes_and_finds_the_same_suspects() {
        // Everyone is a friend of all, and of themselves. But 3 lacks 30, and 7 has another time for 20.
        let links = |id| {
            (0..40)
                .filter(move |&id2| (id, id2) != (3, 30))
                .map(move |id2| (id2, ((id, id2) == (7, 20)).into()))
        };
        let lists: Vec<_> = (0..40).map(|id| friends(id, links(id))).collect();
        let (mut next, mut passes, mut found) =
            (Some(Ledger { capacity: 50, ..Ledger::default() }), 0, Vec::new());
        while let Some(mut ledger) = next {
            lists.iter().for_each(|list| ledger.add(list));
            (next, passes) = (ledger.rest(), passes + 1);
            found.extend(ledger.suspects().map(|Pair([low, high])| (low.0, high.0)));
        }
        found.sort_unstable();
        assert_eq!(found, [(3, 30), (7, 20)]);
        assert!(passes > 4);
    }
}
