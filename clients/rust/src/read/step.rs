//! The steps of a plan: reads that take their ids from the links that another read returns.

use std::ops::RangeInclusive;

use indexmap::IndexMap;
use redis::Value;

use super::batch::Batch;
use super::item::{self, Item, Query};
use crate::error::Result;
use crate::graph::{Count, Id, Link, MergedLink, Object, Page, Recent};
use crate::reply::{self, parse};

/// The greatest id, time or count.
pub(super) const LARGEST: u64 = i64::MAX as u64;

/// An answer for each id, in the order of the ids.
pub type ById<T> = IndexMap<Id, T>;

/// Marks a batch that may hold steps, which only [`Client::plan`](crate::Client::plan) can read.
pub struct Dependent;

/// A read whose ids come from another, and whose answer is a `T`. Make one with [`each`].
#[derive(Clone, Debug)]
pub struct Step<T>(Item<T>);

/// The id2s that an item or a step will return. Most methods read one thing for each of them.
#[derive(Clone, Debug, PartialEq)]
pub struct Ids {
    pub(super) source: Query,
    pub(super) offset: u64,
    pub(super) limit: u64,
    /// Whether they stand in the place of a link's id2.
    pub(super) are_id2s: bool,
}

/// An item or a step that returns links.
pub trait Source {
    #[doc(hidden)]
    fn query(&self) -> &Query;
}

macro_rules! sources {
    ($($source:ty: $($field:tt).+),+) => {
        $(impl Source for $source {
            fn query(&self) -> &Query {
                &self.$($field).+
            }
        })+
    };
}

sources!(
    Item<Page>: query,
    Item<Option<Link>>: query,
    Step<ById<Page>>: 0.query,
    Step<ById<Option<Link>>>: 0.query,
    Step<ById<Link>>: 0.query,
    Step<Vec<MergedLink>>: 0.query
);

/// The id2s of the links that `source` returns, in order and once each. They may be up to 1,000.
pub fn each(source: &impl Source) -> Ids {
    Ids { source: source.query().clone(), offset: 0, limit: LARGEST, are_id2s: false }
}

impl Ids {
    /// Keeps `limit` of the source's ids, after skipping `offset` of them.
    #[must_use]
    pub fn part(self, offset: u64, limit: u64) -> Ids {
        Ids { offset, limit, ..self }
    }

    /// Reads [`item::object`] for each id.
    pub fn object(&self) -> Step<ById<Option<Object>>> {
        self.step(item::object(0), |reply| by_id(reply, reply::object))
    }

    /// Reads [`item::count`] for each id.
    pub fn count(&self, kind: &str) -> Step<ById<Count>> {
        self.step(item::count(0, kind), |reply| by_id(reply, reply::count))
    }

    /// Reads [`item::range`] for each id.
    pub fn range(&self, kind: &str, offset: u64, limit: u64) -> Step<ById<Page>> {
        self.pages(item::range(0, kind, offset, limit))
    }

    /// Reads [`item::time_range`] for each id.
    pub fn time_range(&self, kind: &str, times: RangeInclusive<u64>, limit: u64) -> Step<ById<Page>> {
        self.pages(item::time_range(0, kind, times, limit))
    }

    /// Reads [`item::after`] for each id.
    pub fn after(&self, kind: &str, last: &Link, limit: u64) -> Step<ById<Page>> {
        self.pages(item::after(0, kind, last, limit))
    }

    /// Reads [`item::reverse_range`] for each id.
    pub fn reverse_range(&self, kind: &str, offset: u64, limit: u64) -> Step<ById<Page>> {
        self.pages(item::reverse_range(0, kind, offset, limit))
    }

    /// Reads [`item::before`] for each id.
    pub fn before(&self, kind: &str, last: &Link, limit: u64) -> Step<ById<Page>> {
        self.pages(item::before(0, kind, last, limit))
    }

    /// Reads [`item::since`] for each id.
    pub fn since(&self, kind: &str, time: u64, max: u64) -> Step<ById<Recent>> {
        self.step(item::since(0, kind, time, max), |reply| by_id(reply, reply::recent))
    }

    /// Reads [`item::link`] for each id.
    pub fn link(&self, kind: &str, id2: Id) -> Step<ById<Option<Link>>> {
        self.step(item::link(0, kind, id2), |reply| by_id(reply, reply::link))
    }

    /// Reads the links from `id1` to these ids, by id2, as in "which of these posts have I liked?".
    pub fn linked_from(&self, id1: Id, kind: &str) -> Step<ById<Link>> {
        let by_id2 = |reply| Ok(reply::page(reply)?.links.into_iter().map(|it| (it.id2, it)).collect());
        Ids { are_id2s: true, ..self.clone() }
            .step(item::of_list("LINK", id1, kind, &[], reply::page), by_id2)
    }

    /// Reads the newest links of all these ids' lists together, or those that follow `after`.
    pub fn merge(&self, kind: &str, after: Option<&Link>, limit: u64) -> Step<Vec<MergedLink>> {
        let (time, id2) = after.map_or((LARGEST, LARGEST), |link| (link.time, link.id2));
        self.step(item::of_list("MERGE", 0, kind, &[time, id2, limit], reply::page), reply::merge)
    }

    fn pages(&self, pattern: Item<Page>) -> Step<ById<Page>> {
        self.step(pattern, |reply| by_id(reply, reply::page))
    }

    fn step<P, T>(&self, pattern: Item<P>, decode: fn(Value) -> Result<T>) -> Step<T> {
        Step(Item { query: Query { ids: Some(self.clone().into()), ..pattern.query }, decode })
    }
}

impl<T> Batch<Dependent> for Step<T> {
    type Answer = T;

    fn collect_queries<'b>(&'b self, queries: &mut Vec<&'b Query>) {
        queries.push(&self.0.query);
    }

    fn answer(&self, replies: &mut dyn Iterator<Item = Value>) -> Result<T> {
        Batch::<Dependent>::answer(&self.0, replies)
    }
}

fn by_id<T>(reply: Value, decode: fn(Value) -> Result<T>) -> Result<ById<T>> {
    let pair = |pair| parse(pair).and_then(|(id, answer)| Ok((id, decode(answer)?)));
    parse::<Vec<Value>>(reply)?.into_iter().map(pair).collect()
}
