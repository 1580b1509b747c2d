//! Keeps reads from going back, although they go to several followers.
//!
//! A follower keeps one link's reads from going back, however many items they name. So a read is in danger only from what
//! *other* links have shown. For each slot, this table has the highest version shown, the link that showed it, and the highest
//! that any other link has shown. A read carries the highest from other links as its `UPTO` option, and its follower answers
//! only from a copy of the shard that has come that far.
//!
//! A slot's items all lie on one shard, whose versions rise in one order. So the table forgets nothing, has a fixed size, and
//! needs no exception for absent objects or hot ids. While a slot's reads stay on one link, they carry no option at all.

use liana_model::slot::{SLOTS, Slot, slots_of_shard};
use liana_model::{ShardId, Version};

use super::LinkId;
use crate::prefetch::prefetch;

pub struct Floors(Vec<Shown>);

#[derive(Clone, Copy, Default)]
struct Shown {
    highest: Version,
    by: LinkId,
    /// At least what any link but `by` has shown.
    by_others: Version,
}

impl Default for Floors {
    fn default() -> Floors {
        Floors(vec![Shown::default(); SLOTS])
    }
}

impl Floors {
    #[inline]
    pub fn prefetch(&self, slot: Slot) {
        prefetch(&self.0[usize::from(slot)]);
    }

    /// Records an answer. For an absent object, `version` is one at which it was absent.
    pub fn note(&mut self, slot: Slot, link: LinkId, version: Version) {
        let shown = &mut self.0[usize::from(slot)];
        if link == shown.by {
            shown.highest = shown.highest.max(version);
        } else if version > shown.highest {
            *shown = Shown { highest: version, by: link, by_others: shown.highest };
        } else {
            shown.by_others = shown.by_others.max(version);
        }
    }

    /// The highest version of the slot that any link has shown.
    pub fn highest(&self, slot: Slot) -> Version {
        self.0[usize::from(slot)].highest
    }

    /// The same for all slots of a shard.
    pub fn highest_of_shard(&self, shard: ShardId, shards: ShardId) -> Version {
        slots_of_shard(shard, shards).map(|slot| self.highest(slot)).max().unwrap_or(0)
    }

    /// The version that a read of the slot must demand on this link, or 0.
    pub fn of(&self, slot: Slot, link: LinkId) -> Version {
        let shown = &self.0[usize::from(slot)];
        if link == shown.by { shown.by_others } else { shown.highest }
    }
}

#[cfg(test)]
mod tests {
    use liana_model::mix64;
    use slotmap::SlotMap;

    use super::*;

    #[test]
    fn a_floor_is_exactly_the_highest_version_that_other_links_have_shown() {
        let mut ids = SlotMap::<LinkId, ()>::default();
        let links = [(); 4].map(|()| ids.insert(()));
        let (mut floors, mut shown) = (Floors::default(), [0; 4]);
        for step in 0..10_000 {
            let (link, version) = (mix64(step) as usize % 4, step + mix64(!step) % 20);
            floors.note(7, links[link], version);
            shown[link] = shown[link].max(version);
            for (asked, &id) in links.iter().enumerate() {
                let by_others = (0..4).filter(|&other| other != asked).map(|other| shown[other]).max();
                assert_eq!((Some(floors.of(7, id)), floors.of(8, id)), (by_others, 0));
            }
        }
    }
}
