//! Finds the links of which the read views hold only the side that a backup does not save, in little memory.
//!
//! It is an *invertible Bloom lookup table*. The saved side of each link is added to three cells, and the other side is
//! subtracted from the same three. What remains are the links that had one side: those that were being written, and those
//! that have lost the other. A cell with just one of them names it, and removing it from its other cells exposes more.

use std::rc::Rc;

use liana_client::{Id, LinkType};
use xxhash_rust::xxh3::xxh3_128;

use crate::check::LinkPair;

/// Each of the three parts has this many cells. That takes 12 MiB in all, and can list about 300,000 links.
const CELLS: usize = 1 << 17;

/// A link as its saved side has it: id1, the type's place in [`UnsavedLinks::kinds`], and id2.
type LinkKey = [u64; 3];

#[derive(Clone, Copy, Default, PartialEq)]
struct Cell {
    key_sum: LinkKey,
    hash_sum: u64,
}

pub struct UnsavedLinks {
    cells: Vec<Cell>,
    /// The type of a saved side, and its inverse.
    kinds: Vec<(Rc<str>, Rc<str>)>,
}

/// The sides of one list, which are of one type.
pub struct Sides<'t> {
    table: &'t mut UnsavedLinks,
    id: Id,
    kind: u64,
    inverse: u64,
}

impl UnsavedLinks {
    pub fn new() -> UnsavedLinks {
        UnsavedLinks { cells: vec![Cell::default(); 3 * CELLS], kinds: Vec::new() }
    }

    /// Returns `None` if the list's links have no inverses.
    pub fn sides_of(&mut self, id: Id, kind: &LinkType) -> Option<Sides<'_>> {
        let (name, inverse) = (&kind.name, kind.inverse.as_ref()?);
        Some(Sides {
            id,
            kind: self.place_of(name, inverse),
            inverse: self.place_of(inverse, name),
            table: self,
        })
    }

    fn place_of(&mut self, name: &str, inverse: &str) -> u64 {
        let known = self.kinds.iter().position(|kind| (&*kind.0, &*kind.1) == (name, inverse));
        known.unwrap_or_else(|| {
            self.kinds.push((name.into(), inverse.into()));
            self.kinds.len() - 1
        }) as u64
    }

    /// Returns the cells that have changed.
    fn update(&mut self, key: LinkKey, operation: fn(u64, u64) -> u64) -> [usize; 3] {
        let (hash, places) = hash_and_places(key);
        for place in places {
            let cell = &mut self.cells[place];
            cell.key_sum = [0, 1, 2].map(|part| operation(cell.key_sum[part], key[part]));
            cell.hash_sum = operation(cell.hash_sum, hash);
        }
        places
    }

    /// Returns `None` if too many links had one side to list them.
    pub fn list(mut self) -> Option<Vec<LinkPair>> {
        let mut unsaved = Vec::new();
        let mut to_visit: Vec<_> = (0..self.cells.len()).collect();
        while let Some(place) = to_visit.pop() {
            let Cell { key_sum, hash_sum } = self.cells[place];
            let negated @ [id1, kind, id2] = key_sum.map(u64::wrapping_neg);
            if hash_sum == 0 {
                continue;
            } else if hash_and_places(key_sum).0 == hash_sum {
                to_visit.extend(self.update(key_sum, u64::wrapping_sub));
            } else if hash_and_places(negated).0 == hash_sum.wrapping_neg() {
                to_visit.extend(self.update(negated, u64::wrapping_add));
                let (name, inverse) = self.kinds.get(kind as usize)?.clone();
                unsaved.push(LinkPair::new((id1, name), (id2, inverse)));
            }
        }
        self.cells.iter().all(|cell| *cell == Cell::default()).then_some(unsaved)
    }
}

impl Sides<'_> {
    pub fn add(&mut self, id2: Id, is_saved: bool) {
        // Both sides of a link from an id to itself are saved.
        if id2 != self.id && is_saved {
            self.table.update([self.id, self.kind, id2], u64::wrapping_add);
        } else if id2 != self.id {
            self.table.update([id2, self.inverse, self.id], u64::wrapping_sub);
        }
    }
}

fn hash_and_places(key: LinkKey) -> (u64, [usize; 3]) {
    let hash = xxh3_128(key.map(u64::to_le_bytes).as_flattened());
    ((hash >> 64) as u64, [0, 1, 2].map(|part| part * CELLS + (hash >> (20 * part)) as usize % CELLS))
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
