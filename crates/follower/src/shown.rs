//! What one connection has been shown of the shards that are on a [detour](crate::detours).
//!
//! Promises 2 and 8 bind each connection alone. So a replica that is behind may answer one connection for an item that
//! only others have seen newer.

use liana_graph::filter::{Filter, Mark};
use liana_graph::list::List;
use liana_graph::object::Object;
use liana_graph::{Id, Key, Version};

use crate::random;

/// Room for some 2,000 names. A filter that fills up claims more than it was given, and never less.
const FILTER_BYTES: usize = 4 << 10;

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
pub struct Shown(Option<Filter>);

impl Shown {
    #[cold]
    pub fn note(&mut self, name: Name) {
        self.0.get_or_insert_with(|| Filter::new(FILTER_BYTES)).insert(name.mark());
    }

    pub fn may_have(&self, key: Key) -> bool {
        let has = |filter: &Filter| Name::covering(key).iter().any(|name| filter.may_have(name.mark()));
        self.0.as_ref().is_some_and(has)
    }
}
