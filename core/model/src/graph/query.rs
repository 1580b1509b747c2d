//! What a read asks of one item, and whether a cached state is enough to answer it.

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::iter::Take;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::Id;
use crate::list::{Capacity, LinkPosition, Links, List};

/// The most links that one query may ask for.
pub const MAX_LIMIT: u64 = 10_000;

/// The most bytes of links in one answer.
pub const MAX_ANSWER: usize = 64 << 20;

/// The most that one request to a leader may [ask](Query::ids_asked). Each step of a plan may ask one list for 1,000 ids.
pub const MAX_IDS_ASKED: usize = 32_000;

/// A query that makes the store walk over more links than this is slow, and a leader queues it separately.
pub const LONG_WALK: u64 = 2000;

/// Looking up one id in the store costs about as much as walking over this many links.
const LINKS_PER_LOOKUP: u64 = 10;

/// To look up a link by id, a follower fetches a list of up to this length whole. For a longer list it asks the leader.
const MAX_FETCHED_WHOLE: u64 = 128;

/// The read commands, reduced to what they ask of one item's state.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Query {
    /// The object's type and data.
    Object,
    /// The number of links in the list.
    Count,
    /// Links by their index in the list.
    Range {
        /// How many of the newest links to skip.
        offset: u64,
        /// The most links to return.
        limit: u64,
    },
    /// Links by their position, for ranges of time and for paging.
    After {
        /// Only the links after this position are returned.
        position: LinkPosition,
        /// Only the links with at least this time are returned.
        low: u64,
        /// The most links to return.
        limit: u64,
    },
    /// The links to these ids, which are sorted and distinct.
    ByIds(SmallVec<[Id; 2]>),
}

/// The links that answer a query.
#[derive(Debug)]
pub struct Selection<'a> {
    /// How many links were selected.
    pub len: u64,
    /// Starts with the selected links, and may run on past them.
    bytes: Cow<'a, [u8]>,
}

impl<'a> Selection<'a> {
    /// Selects every link that the state holds.
    pub fn all(list: &List<'a>) -> Self {
        Selection { len: list.held, bytes: list.links.0.into() }
    }

    /// The selected links, in list order.
    pub fn links(&self) -> Take<Links<'_>> {
        Links(&self.bytes).take(self.len as usize)
    }
}

impl Query {
    /// Makes a [`Query::ByIds`] from ids in any order.
    pub fn by_ids(ids: impl IntoIterator<Item = Id>) -> Query {
        let mut ids: SmallVec<_> = ids.into_iter().collect();
        ids.sort_unstable();
        ids.dedup();
        Query::ByIds(ids)
    }

    /// Counts the ids that the queries look up, and one for each other query.
    pub fn ids_asked<'a>(queries: impl IntoIterator<Item = &'a Query>) -> usize {
        queries
            .into_iter()
            .map(|query| if let Query::ByIds(ids) = query { ids.len().max(1) } else { 1 })
            .sum()
    }

    /// Estimates the most links that the store would walk over to answer the queries.
    pub fn links_walked<'a>(queries: impl IntoIterator<Item = &'a Query>) -> u64 {
        let walk = |query: &Query| match *query {
            Query::Range { offset, limit } => offset.saturating_add(limit),
            Query::After { limit, .. } => limit,
            Query::ByIds(ref ids) => LINKS_PER_LOOKUP * ids.len() as u64,
            Query::Object | Query::Count => 0,
        };
        queries.into_iter().map(walk).fold(0, u64::saturating_add)
    }

    /// Returns the query for the rest of the answer, given a `page` with its first links. Returns `None` if the page
    /// completes the answer.
    pub fn after(&self, page: &List) -> Option<Query> {
        let position = page.links.last()?.position;
        let (low, limit) = match *self {
            Query::Range { limit, .. } => (0, limit),
            Query::After { low, limit, .. } => (low, limit),
            Query::ByIds(ref ids) => {
                let found: BTreeSet<Id> = page.links.map(|link| link.position.id2).collect();
                let rest: SmallVec<_> = ids.iter().copied().filter(|id| !found.contains(id)).collect();
                return if rest.is_empty() { None } else { Some(Query::ByIds(rest)) };
            }
            Query::Object | Query::Count => return None,
        };
        if limit <= page.held {
            return None;
        }
        Some(Query::After { position, low, limit: limit - page.held })
    }

    /// Answers the query from a list's state. Returns `None` if the answer may include links that the state lacks.
    #[inline]
    pub fn select<'a>(&self, list: &List<'a>) -> Option<Selection<'a>> {
        let mut links = list.links;
        match *self {
            Query::Object | Query::Count => Some(Selection { len: 0, bytes: Cow::Borrowed(&[]) }),
            Query::Range { offset, limit } => {
                let len = limit.min(list.count.saturating_sub(offset));
                if len > 0 && offset + len > list.held {
                    return None;
                }
                if len > 0 && offset > 0 {
                    links.split_while(|skipped, _| skipped < offset);
                }
                Some(Selection { len, bytes: links.0.into() })
            }
            Query::After { position, low, limit } => {
                let mut too_old = low > position.time;
                links.split_while(|_, link| link.position <= position);
                let (len, bytes) = links.split_while(|taken, link| {
                    too_old |= link.position.time < low;
                    taken < limit && !too_old
                });
                let is_complete = len == limit || too_old || list.is_whole();
                if is_complete { Some(Selection { len, bytes: bytes.into() }) } else { None }
            }
            Query::ByIds(ref ids) => {
                let found = select_by_ids(links, ids);
                let is_complete = found.len == ids.len() as u64 || list.is_whole();
                if is_complete { Some(found) } else { None }
            }
        }
    }

    /// The *depth*, which is how many of the newest links a fill should bring for this query, given the `known` state
    /// of the list, if any. Returns `None` if no state small enough to cache is likely to answer it.
    pub fn depth(&self, known: Option<&List>) -> Option<u64> {
        if known.is_some_and(|list| list.links.0.len() > Capacity::CACHE.bytes / 2) {
            return None;
        }
        let depth = match (self, known) {
            (Query::Range { offset, limit }, _) => offset.saturating_add(*limit),
            (Query::After { position, limit, .. }, Some(list)) => {
                let starts_inside = list.links.last().is_some_and(|link| link.position >= *position);
                if !starts_inside {
                    return None;
                }
                list.held.saturating_add(*limit)
            }
            (Query::ByIds(_), Some(list)) if list.count > MAX_FETCHED_WHOLE => return None,
            (Query::ByIds(_), Some(list)) => list.count,
            _ => 0,
        };
        // An uncached list is probably short, so even a huge limit is worth one fill.
        let depth = depth.min(known.map_or(Capacity::CACHE.links, |list| list.count));
        if depth > Capacity::CACHE.links {
            return None;
        }
        // An eighth more lets the state still answer the query after a few deletes.
        Some((depth + depth / 8).min(Capacity::CACHE.links))
    }
}

fn select_by_ids<'a>(mut links: Links<'a>, ids: &[Id]) -> Selection<'a> {
    if let [id] = *ids {
        links.split_while(|_, link| link.position.id2 != id);
        let len = if links.0.is_empty() { 0 } else { 1 };
        return Selection { len, bytes: links.0.into() };
    }
    let mut bytes = Vec::new();
    let mut len = 0;
    for link in links.filter(|link| ids.binary_search(&link.position.id2).is_ok()).take(ids.len()) {
        link.encode(&mut bytes);
        len += 1;
    }
    Selection { len, bytes: bytes.into() }
}
