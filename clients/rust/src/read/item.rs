//! The things that can be read. Pass one to [`Client::read`](crate::Client::read), or a tuple or `Vec` of them.

use std::hash::{DefaultHasher, Hash, Hasher};

use redis::{Cmd, Value};

use super::step::Ids;
use crate::error::Result;
use crate::graph::{Count, Id, Link, Object, Page, Recent};
use crate::reply;
use crate::routing::{SLOTS, slot};

/// A read of one object or list, whose answer is a `T`.
#[derive(Clone, Debug)]
pub struct Item<T> {
    pub(super) query: Query,
    pub(super) decode: fn(Value) -> Result<T>,
}

/// One item of a `READ` command, or one step of a `PLAN`.
#[derive(Clone, Debug, PartialEq)]
pub struct Query {
    pub(super) keyword: &'static str,
    pub(super) id: Id,
    pub(super) kind: Option<String>,
    pub(super) numbers: Vec<u64>,
    /// In a plan, the ids that stand in the place of `id`, or of a link's id2.
    pub(super) ids: Option<Box<Ids>>,
}

impl Query {
    /// A hash that identifies the object or the list that the query reads. Its lowest bits are the slot.
    pub(super) fn item(&self) -> u64 {
        self.item_of(self.id)
    }

    /// The same, with another id in the place of the query's own.
    pub(super) fn item_of(&self, id: Id) -> u64 {
        let mut hasher = DefaultHasher::new();
        (id, &self.kind).hash(&mut hasher);
        hasher.finish() / SLOTS * SLOTS + slot(id)
    }

    /// The object's id, or the list's id and type.
    pub(super) fn subject(&self) -> (Id, Option<&str>) {
        (self.id, self.kind.as_deref())
    }

    pub(super) fn append_to(&self, command: &mut Cmd) {
        command.arg(self.keyword).arg(self.id).arg(&self.kind).arg(&self.numbers);
    }
}

pub(super) fn of_list<T>(
    keyword: &'static str,
    id: Id,
    kind: &str,
    numbers: &[u64],
    decode: fn(Value) -> Result<T>,
) -> Item<T> {
    Item { query: Query { keyword, id, kind: Some(kind.into()), numbers: numbers.into(), ids: None }, decode }
}

/// Reads an object. The answer is `None` if the object does not exist.
pub fn object(id: Id) -> Item<Option<Object>> {
    Item {
        query: Query { keyword: "OBJ", id, kind: None, numbers: Vec::new(), ids: None },
        decode: reply::object,
    }
}

/// Reads the number of links in a list.
pub fn count(id1: Id, kind: &str) -> Item<Count> {
    of_list("COUNT", id1, kind, &[], reply::count)
}

/// Reads links by their offset in the list, where the newest is at offset 0. `limit` is at most 10,000.
pub fn range(id1: Id, kind: &str, offset: u64, limit: u64) -> Item<Page> {
    of_list("RANGE", id1, kind, &[offset, limit], reply::page)
}

/// Reads the newest links whose time is in `times`.
pub fn time_range(id1: Id, kind: &str, times: std::ops::RangeInclusive<u64>, limit: u64) -> Item<Page> {
    of_list("TIMERANGE", id1, kind, &[*times.end(), *times.start(), limit], reply::page)
}

/// Reads the links that follow `last`, which need not be in the list any more.
pub fn after(id1: Id, kind: &str, last: &Link, limit: u64) -> Item<Page> {
    of_list("PAGE", id1, kind, &[last.time, last.id2, limit], reply::page)
}

/// Reads links by their offset from the list's end, oldest first.
pub fn reverse_range(id1: Id, kind: &str, offset: u64, limit: u64) -> Item<Page> {
    of_list("REVRANGE", id1, kind, &[offset, limit], reply::page)
}

/// Reads the links that precede `last`, and so are newer, nearest first.
pub fn before(id1: Id, kind: &str, last: &Link, limit: u64) -> Item<Page> {
    of_list("REVPAGE", id1, kind, &[last.time, last.id2, limit], reply::page)
}

/// Counts the links with a later time, up to `max`, which is at most 10,000.
pub fn since(id1: Id, kind: &str, time: u64, max: u64) -> Item<Recent> {
    of_list("SINCE", id1, kind, &[time, max], reply::recent)
}

/// Reads one link. The answer is `None` if the link does not exist.
pub fn link(id1: Id, kind: &str, id2: Id) -> Item<Option<Link>> {
    of_list("LINK", id1, kind, &[id2], reply::link)
}

/// Like [`link`], with the list's version and count. Liana's tools use this.
#[doc(hidden)]
pub fn link_as_page(id1: Id, kind: &str, id2: Id) -> Item<Page> {
    of_list("LINK", id1, kind, &[id2], reply::page)
}
