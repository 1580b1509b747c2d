//! A map whose values lie on the disk, so that a plan takes 40 bytes of memory for each of them. Most events of a history concern no
//! item of the plan, and need no read.

use std::marker::PhantomData;

use anyhow::Result;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::stash::{Stash, Stashed};
use crate::backup::records::Item;

pub struct Items<T> {
    /// In the order of the items.
    places: Vec<(Item, Stashed)>,
    stash: Stash,
    values: PhantomData<T>,
}

impl<T: Serialize + DeserializeOwned> Items<T> {
    /// Each item must occur once, with a value that has been [saved](Stash::save) in this stash.
    pub fn new(mut places: Vec<(Item, Stashed)>, stash: Stash) -> Items<T> {
        places.sort_unstable_by_key(|&(item, _)| item);
        Items { places, stash, values: PhantomData }
    }

    pub fn keys(&self) -> impl Iterator<Item = Item> {
        self.places.iter().map(|&(item, _)| item)
    }

    pub fn get(&self, item: Item) -> Result<Option<T>> {
        self.position(item).map(|at| self.stash.load(self.places[at].1)).transpose()
    }

    /// Does nothing if the item is absent.
    pub fn modify(&mut self, item: Item, change: impl FnOnce(&mut T)) -> Result<()> {
        let Some(at) = self.position(item) else { return Ok(()) };
        let place = &mut self.places[at].1;
        let mut value = self.stash.load(*place)?;
        change(&mut value);
        self.stash.replace(place, &value)
    }

    pub fn iter(&self) -> impl Iterator<Item = Result<(Item, T)>> {
        self.places.iter().map(|&(item, place)| Ok((item, self.stash.load(place)?)))
    }

    pub fn retain(&mut self, mut keep: impl FnMut(Item, T) -> bool) -> Result<()> {
        let mut kept = 0;
        for at in 0..self.places.len() {
            let (item, place) = self.places[at];
            self.places[kept] = (item, place);
            kept += usize::from(keep(item, self.stash.load(place)?));
        }
        self.places.truncate(kept);
        Ok(())
    }

    fn position(&self, item: Item) -> Option<usize> {
        self.places.binary_search_by_key(&item, |&(item, _)| item).ok()
    }
}

#[cfg(test)]
mod tests {
    use liana_model::Key;

    use super::*;

    #[test]
    fn a_value_that_grows_or_shrinks_leaves_its_neighbours_alone() {
        let (stash, item) = (Stash::new().unwrap(), |id| (Key::object(id), 0));
        let places = [3, 1, 2].map(|id| (item(id), stash.save(&vec![id as u8]).unwrap()));
        let mut items = Items::<Vec<u8>>::new(places.into(), stash);
        for length in (0..300).chain([1]) {
            items.modify(item(1), |value| *value = vec![9; length]).unwrap();
            let values = [1, 2, 3, 4].map(|id| items.get(item(id)).unwrap());
            assert_eq!(values, [Some(vec![9; length]), Some(vec![2]), Some(vec![3]), None]);
        }
        items.retain(|_, value| value != [2]).unwrap();
        let left: Result<Vec<_>> = items.iter().collect();
        assert_eq!(left.unwrap(), [(item(1), vec![9]), (item(3), vec![3])]);
    }
}
