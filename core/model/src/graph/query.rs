//! What a read asks of one item, and whether a cached state is enough to answer it.

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::iter::Take;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::Id;
use crate::list::{Capacity, FIRST_PAGE, LinkPosition, Links, List};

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

/// Few counts reach their maximum. So if every link that a state holds is new, only this many times as many are fetched.
const SINCE_GROWTH: u64 = 8;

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
    /// Links by their index from the list's end, oldest first.
    FromEnd {
        /// How many of the oldest links to skip.
        offset: u64,
        /// The most links to return.
        limit: u64,
    },
    /// The links that precede a position, nearest first.
    Before {
        /// Only the links before this position are returned.
        position: LinkPosition,
        /// The most links to return.
        limit: u64,
    },
    /// How many links are newer than a time. An answer gives that as the number of links that it holds, but has none.
    Since {
        /// Only the links with a later time are counted.
        time: u64,
        /// The counting stops here.
        max: u64,
    },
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

    /// The selected links, in the order of the reply.
    pub fn links(&self) -> Take<Links<'_>> {
        Links(&self.bytes).take(self.len as usize)
    }

    /// The encoding of exactly the selected links.
    pub fn encode(&self) -> Vec<u8> {
        Links(&self.bytes).split_while(|taken, _| taken < self.len).1.to_vec()
    }
}

impl Query {
    /// The memory that it takes outside itself.
    #[inline]
    pub fn heap_bytes(&self) -> usize {
        match self {
            Query::ByIds(ids) if ids.spilled() => ids.capacity() * size_of::<Id>(),
            _ => 0,
        }
    }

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

    /// Whether the answer runs from older links to newer ones.
    pub fn is_reversed(&self) -> bool {
        matches!(self, Query::FromEnd { .. } | Query::Before { .. })
    }

    /// Estimates the most links that the store would walk over to answer the queries.
    pub fn links_walked<'a>(queries: impl IntoIterator<Item = &'a Query>) -> u64 {
        let walk = |query: &Query| match *query {
            Query::Range { offset, limit } | Query::FromEnd { offset, limit } => offset.saturating_add(limit),
            Query::After { limit, .. } | Query::Before { limit, .. } | Query::Since { max: limit, .. } => {
                limit
            }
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
            Query::Range { limit, .. } | Query::FromEnd { limit, .. } | Query::Before { limit, .. } => {
                (0, limit)
            }
            Query::After { low, limit, .. } => (low, limit),
            Query::ByIds(ref ids) => {
                let found: BTreeSet<Id> = page.links.map(|link| link.position.id2).collect();
                let rest: SmallVec<_> = ids.iter().copied().filter(|id| !found.contains(id)).collect();
                return if rest.is_empty() { None } else { Some(Query::ByIds(rest)) };
            }
            Query::Object | Query::Count | Query::Since { .. } => return None,
        };
        let limit = limit.checked_sub(page.held).filter(|&left| left > 0)?;
        Some(if self.is_reversed() {
            Query::Before { position, limit }
        } else {
            Query::After { position, low, limit }
        })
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
            Query::FromEnd { offset, limit } => {
                let end = list.count.saturating_sub(offset);
                (end <= list.held || limit == 0).then(|| select_backwards(links, end, limit))
            }
            Query::Before { position, limit } => {
                let (end, _) = { links }.split_while(|_, link| link.position < position);
                (end < list.held || list.is_whole() || limit == 0)
                    .then(|| select_backwards(links, end, limit))
            }
            Query::Since { time, max } => {
                let (len, _) = links.split_while(|taken, link| taken < max && link.position.time > time);
                let is_complete = len == max || len < list.held || list.is_whole();
                is_complete.then_some(Selection { len, bytes: Cow::Borrowed(&[]) })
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
            (Query::ByIds(_) | Query::FromEnd { .. } | Query::Before { .. }, Some(list)) => list.count,
            (Query::Since { .. }, Some(list)) if list.held >= Capacity::CACHE.links => return None,
            (Query::Since { max, .. }, Some(list)) => {
                (SINCE_GROWTH * list.held.max(FIRST_PAGE)).min(*max).min(Capacity::CACHE.links)
            }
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

/// Selects the last `limit` of the first `end` links, the last one first.
#[inline(never)]
fn select_backwards<'a>(links: Links<'a>, end: u64, limit: u64) -> Selection<'a> {
    let len = limit.min(end);
    let chosen = Vec::from_iter(links.skip((end - len) as usize).take(len as usize));
    let mut bytes = Vec::new();
    chosen.iter().rev().for_each(|link| link.encode(&mut bytes));
    Selection { len, bytes: bytes.into() }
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
