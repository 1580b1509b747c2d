//! What one connection has been shown of the shards that are on a [detour](crate::detours).
//!
//! Promises 2 and 8 bind each connection alone. So a replica that is behind may answer one connection for an item that
//! only others have seen newer.

use liana_graph::filter::{Filter, Mark};
use liana_graph::list::List;
use liana_graph::object::Object;
use liana_graph::{Id, Key, Version};

use crate::random;

/// A filter that is full is joined by one four times its size. The last goes on filling up, and then claims more than
/// it was given, but never less.
const FIRST_FILTER: usize = 1 << 10;
const MAX_FILTERS: usize = 6;
const BYTES_PER_NAME: usize = 4;

/// Stands for one item, or for all of an id's.
#[derive(Clone, Copy)]
pub struct Name(u64);

impl Name {
    pub fn of_item(key: Key) -> Name {
        Name(random::next(key.id) ^ u64::from(key.kind))
    }

    pub fn of_id(id: Id) -> Name {
        Name(id)
    }

    /// The names that stand for the item.
    pub fn covering(key: Key) -> [Name; 2] {
        [Name::of_id(key.id), Name::of_item(key)]
    }

    pub fn mark(self) -> Mark {
        Mark::of_id(self.0)
    }

    pub fn group(self, groups: usize) -> usize {
        random::next(self.0) as usize % groups
    }
}

/// The highest that it may be. An absent object has none, and may have been deleted a moment ago.
pub fn version_of(key: Key, state: &[u8]) -> Version {
    match key.is_object() {
        true => Object::decode(state).map_or(Version::MAX, |object| object.version),
        false => List::decode(state).version,
    }
}

/// The items that had changed since their detour began. It takes memory only while there is one.
#[derive(Default)]
pub struct Shown {
    filters: Vec<Filter>,
    /// How many more names the last has room for.
    room: usize,
}

impl Shown {
    #[cold]
    pub fn note(&mut self, name: Name) {
        if self.may_have_name(name) {
            return;
        }
        if self.room == 0 && self.filters.len() < MAX_FILTERS {
            let bytes = FIRST_FILTER << (2 * self.filters.len());
            self.filters.push(Filter::new(bytes));
            self.room = bytes / BYTES_PER_NAME;
        }
        self.filters.last_mut().expect("there is at least one").insert(name.mark());
        self.room = self.room.saturating_sub(1);
    }

    pub fn may_have(&self, key: Key) -> bool {
        !self.filters.is_empty() && Name::covering(key).into_iter().any(|name| self.may_have_name(name))
    }

    #[inline]
    pub fn bytes(&self) -> usize {
        self.filters.iter().map(Filter::bytes).sum()
    }

    fn may_have_name(&self, name: Name) -> bool {
        self.filters.iter().any(|filter| filter.may_have(name.mark()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_connection_that_was_shown_very_many_items_forgets_none_and_claims_few_others() {
        let mut shown = Shown::default();
        (0..300_000).for_each(|id| shown.note(Name::of_item(Key::object(id))));
        let found = |ids: std::ops::Range<Id>| ids.filter(|&id| shown.may_have(Key::object(id))).count();
        assert_eq!(found(0..300_000), 300_000);
        assert!(found(300_000..400_000) < 1000 && shown.bytes() < 1400 << 10);
    }
}
