//! What a read asks of one item, and whether a cached state is enough to answer it.

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::iter::Take;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::Id;
use crate::list::{Capacity, LinkPosition, Links, List};

pub const MAX_LIMIT: u64 = 10_000;

/// The most bytes of links in one answer.
pub const MAX_ANSWER: usize = 64 << 20;

/// A leader keeps a read that walks more links than this apart, so that the quick ones do not wait for it.
pub const LONG_WALK: u64 = 2000;

/// Lists up to this long are fetched whole to look for a link. Longer ones are asked of the leader.
const WHOLE_FOR_PICK: u64 = 128;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Query {
    Object,
    Count,
    Range {
        offset: u64,
        limit: u64,
    },
    /// The links after `position` whose time is at least `low`.
    After {
        position: LinkPosition,
        low: u64,
        limit: u64,
    },
    /// The links to these ids, which are sorted and distinct.
    ByIds(SmallVec<[Id; 2]>),
}

/// The links that answer a query.
#[derive(Debug)]
pub struct Selection<'a> {
    pub len: u64,
    /// Starts with the selected links, and may run on past them.
    bytes: Cow<'a, [u8]>,
}

impl<'a> Selection<'a> {
    /// Every link that the list holds.
    pub fn all(list: &List<'a>) -> Self {
        Selection { len: list.held, bytes: list.links.0.into() }
    }

    pub fn links(&self) -> Take<Links<'_>> {
        Links(&self.bytes).take(self.len as usize)
    }
}

impl Query {
    pub fn by_ids(ids: impl IntoIterator<Item = Id>) -> Query {
        let mut ids: SmallVec<_> = ids.into_iter().collect();
        ids.sort_unstable();
        ids.dedup();
        Query::ByIds(ids)
    }

    /// The most links that a store would walk to answer the queries. A search for one id counts as ten.
    pub fn links_walked<'a>(queries: impl IntoIterator<Item = &'a Query>) -> u64 {
        let walk = |query: &Query| match *query {
            Query::Range { offset, limit } => offset.saturating_add(limit),
            Query::After { limit, .. } => limit,
            Query::ByIds(ref ids) => 10 * ids.len() as u64,
            Query::Object | Query::Count => 0,
        };
        queries.into_iter().map(walk).fold(0, u64::saturating_add)
    }

    /// What is left of the query after `page`, which holds the first links of its answer. `None` means nothing.
    pub fn after(&self, page: &List) -> Option<Query> {
        let position = page.links.last()?.position;
        let (low, limit) = match *self {
            Query::Range { limit, .. } => (0, limit),
            Query::After { low, limit, .. } => (low, limit),
            Query::ByIds(ref ids) => {
                let found: BTreeSet<Id> = page.links.map(|link| link.position.id2).collect();
                let rest: SmallVec<_> = ids.iter().copied().filter(|id| !found.contains(id)).collect();
                return (!rest.is_empty()).then_some(Query::ByIds(rest));
            }
            Query::Object | Query::Count => return None,
        };
        (limit > page.held).then(|| Query::After { position, low, limit: limit - page.held })
    }

    /// Returns `None` if the answer may include links that the state does not hold.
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
                (len == limit || too_old || list.is_whole()).then(|| Selection { len, bytes: bytes.into() })
            }
            Query::ByIds(ref ids) => {
                let found = pick(links, ids);
                (found.len == ids.len() as u64 || list.is_whole()).then_some(found)
            }
        }
    }

    /// How many of the newest links a fill should bring for this query, given what is `known` of the
    /// list. `None` means that no state small enough to cache is likely to answer it.
    pub fn depth(&self, known: Option<&List>) -> Option<u64> {
        if known.is_some_and(|list| list.links.0.len() > Capacity::CACHE.bytes / 2) {
            return None;
        }
        let depth = match (self, known) {
            (Query::Range { offset, limit }, _) => offset.saturating_add(*limit),
            (Query::After { position, limit, .. }, Some(list)) => {
                let starts_inside = list.links.last().is_some_and(|link| link.position >= *position);
                starts_inside.then_some(list.held.saturating_add(*limit))?
            }
            (Query::ByIds(_), Some(list)) => (list.count <= WHOLE_FOR_PICK).then_some(list.count)?,
            _ => 0,
        };
        // A cold list is probably short, so even a huge limit is worth one fill.
        let depth = depth.min(known.map_or(Capacity::CACHE.links, |list| list.count));
        (depth <= Capacity::CACHE.links).then(|| (depth + depth / 8).min(Capacity::CACHE.links))
    }
}

fn pick<'a>(mut links: Links<'a>, ids: &[Id]) -> Selection<'a> {
    if let [id] = *ids {
        links.split_while(|_, link| link.position.id2 != id);
        return Selection { len: (!links.0.is_empty()).into(), bytes: links.0.into() };
    }
    let mut bytes = Vec::new();
    let found = links.filter(|link| ids.binary_search(&link.position.id2).is_ok());
    let len = found.take(ids.len()).inspect(|link| link.encode(&mut bytes)).count() as u64;
    Selection { len, bytes: bytes.into() }
}
