//! Finds the links of which the read views hold only the side that a backup does not save, in little memory.
//!
//! It is an *invertible Bloom lookup table*. The saved side of each link is added to three cells, and the other side is
//! subtracted from the same three. What remains are the links that had one side: those that were being written, and those
//! that have lost the other. A cell with just one of them names it, and removing it from its other cells exposes more.

use std::collections::BTreeMap;

use liana_client::{Id, LinkType};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_128};

use crate::check::LinkPair;

/// Each of the three parts has this many cells. That takes 12 MiB in all, and can list about 300,000 links.
const CELLS: usize = 1 << 17;

/// The cells miss the processor's cache, so this many updates are made together, and their misses overlap.
const BATCH: usize = 256;

/// A link as its saved side has it: id1, the hash of the type's name, and id2.
type LinkKey = [u64; 3];

#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
struct Cell {
    key_sum: LinkKey,
    hash_sum: u64,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct UnsavedLinks {
    /// It is empty until the first link.
    cells: Vec<Cell>,
    /// What has yet to be added, each with its places.
    pending: Vec<(Cell, [usize; 3])>,
    /// The type of a saved side, and its inverse.
    kinds: BTreeMap<u64, (String, String)>,
}

/// The sides of one list, which are of one type.
pub struct Sides<'t> {
    table: &'t mut UnsavedLinks,
    id: Id,
    kind: u64,
    inverse: u64,
}

impl Cell {
    fn add(&mut self, Cell { key_sum: [id1, kind, id2], hash_sum }: Cell) {
        let [a, b, c] = self.key_sum;
        self.key_sum = [a.wrapping_add(id1), b.wrapping_add(kind), c.wrapping_add(id2)];
        self.hash_sum = self.hash_sum.wrapping_add(hash_sum);
    }

    fn negated(self) -> Cell {
        let [a, b, c] = self.key_sum;
        Cell {
            key_sum: [a.wrapping_neg(), b.wrapping_neg(), c.wrapping_neg()],
            hash_sum: self.hash_sum.wrapping_neg(),
        }
    }
}

impl UnsavedLinks {
    pub fn new() -> UnsavedLinks {
        UnsavedLinks::default()
    }

    /// Returns `None` if the list's links have no inverses.
    pub fn sides_of(&mut self, id: Id, kind: &LinkType) -> Option<Sides<'_>> {
        let (name, inverse) = (&kind.name, kind.inverse.as_ref()?);
        self.cells.resize(3 * CELLS, Cell::default());
        Some(Sides { id, kind: self.key_of(name, inverse), inverse: self.key_of(inverse, name), table: self })
    }

    fn key_of(&mut self, name: &str, inverse: &str) -> u64 {
        let key = xxh3_64(name.as_bytes());
        self.kinds.entry(key).or_insert_with(|| (name.into(), inverse.into()));
        key
    }

    /// Adds the links of other shards.
    pub fn merge(&mut self, other: UnsavedLinks) {
        self.cells.resize(self.cells.len().max(other.cells.len()), Cell::default());
        self.cells.iter_mut().zip(other.cells).for_each(|(cell, more)| cell.add(more));
        self.pending.extend(other.pending);
        self.kinds.extend(other.kinds);
        self.flush();
    }

    /// Adds or subtracts a link. Returns the cells that will change.
    fn update(&mut self, key_sum: LinkKey, adds: bool) -> [usize; 3] {
        let (hash_sum, places) = hash_and_places(key_sum);
        let cell = Cell { key_sum, hash_sum };
        self.pending.push((if adds { cell } else { cell.negated() }, places));
        if self.pending.len() == BATCH {
            self.flush();
        }
        places
    }

    fn flush(&mut self) {
        for &(more, [a, b, c]) in &self.pending {
            self.cells[a].add(more);
            self.cells[b].add(more);
            self.cells[c].add(more);
        }
        self.pending.clear();
    }

    /// Returns `None` if too many links had one side to list them.
    pub fn list(mut self) -> Option<Vec<LinkPair>> {
        let mut unsaved = Vec::new();
        let mut to_visit: Vec<_> = (0..self.cells.len()).collect();
        while let Some(place) = to_visit.pop() {
            self.flush();
            let cell @ Cell { key_sum, hash_sum } = self.cells[place];
            let negated @ [id1, kind, id2] = cell.negated().key_sum;
            if hash_sum == 0 {
                continue;
            } else if hash_and_places(key_sum).0 == hash_sum {
                to_visit.extend(self.update(key_sum, false));
            } else if hash_and_places(negated).0 == hash_sum.wrapping_neg() {
                to_visit.extend(self.update(negated, true));
                let (name, inverse) = self.kinds.get(&kind)?;
                unsaved.push(LinkPair::new((id1, name.as_str().into()), (id2, inverse.as_str().into())));
            }
        }
        self.cells.iter().all(|cell| *cell == Cell::default()).then_some(unsaved)
    }
}

impl Sides<'_> {
    pub fn add(&mut self, id2: Id, is_saved: bool) {
        // Both sides of a link from an id to itself are saved.
        if id2 != self.id && is_saved {
            self.table.update([self.id, self.kind, id2], true);
        } else if id2 != self.id {
            self.table.update([id2, self.inverse, self.id], false);
        }
    }
}

fn hash_and_places([id1, kind, id2]: LinkKey) -> (u64, [usize; 3]) {
    let hash = xxh3_128([id1.to_le_bytes(), kind.to_le_bytes(), id2.to_le_bytes()].as_flattened());
    let place = |part: usize| part * CELLS + (hash >> (20 * part)) as usize % CELLS;
    ((hash >> 64) as u64, [place(0), place(1), place(2)])
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Users 0 and up like the post 2^40, and the user's side is the saved one.
    fn unsaved(users: u64, sides_of: impl Fn(u64) -> (bool, bool)) -> Option<Vec<Id>> {
        let kind = |name: &str, inverse: &str| LinkType { name: name.into(), inverse: Some(inverse.into()) };
        let (likes, fans) = (kind("likes", "fans"), kind("fans", "likes"));
        let mut table = UnsavedLinks::new();
        for user in 0..users {
            let (has_saved, has_other) = sides_of(user);
            if has_saved {
                table.sides_of(user, &likes).unwrap().add(1 << 40, true);
            }
            if has_other {
                table.sides_of(1 << 40, &fans).unwrap().add(user, false);
            }
        }
        let mut found: Vec<_> = table.list()?.into_iter().map(|LinkPair([user, _])| user.0).collect();
        found.sort_unstable();
        Some(found)
    }

    #[test]
    fn exactly_the_links_that_lack_their_saved_side_are_listed_unless_they_are_too_many() {
        let expected = (0..500_000).step_by(10).collect();
        assert_eq!(unsaved(500_000, |user| (user % 10 != 0, user % 10 != 1)), Some(expected));
        assert_eq!(unsaved(500_000, |_| (false, true)), None);
    }
}
