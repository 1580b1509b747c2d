//! A list's state: `version, count, how many links are held, the newest links`.
//!
//! Count and links sit under one version, so they cannot disagree. A long list is never held whole.

mod link;

pub use link::{Link, LinkPosition, Links};

use crate::{Version, varint};

/// How much of a list a state may hold.
#[derive(Clone, Copy, Debug)]
pub struct Capacity {
    pub links: u64,
    pub bytes: usize,
}

impl Capacity {
    /// In a cache: enough for the common limit of 1,000, and for some deletes after the fill.
    pub const CACHE: Capacity = Capacity { links: 1280, bytes: 256 << 10 };
}

/// A state that holds only part of its list grows no further than this, or than it was asked for.
/// Otherwise every popular list would swell to its capacity, though few read past the first page.
pub const FIRST_PAGE: u64 = 32;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct List<'a> {
    pub version: Version,
    /// Of the whole list.
    pub count: u64,
    /// How many of `links` there are to read.
    pub held: u64,
    pub links: Links<'a>,
}

impl<'a> List<'a> {
    #[inline]
    pub fn decode(state: &'a [u8]) -> Self {
        let parse = || {
            let (version, rest) = state.split_first_chunk()?;
            let (count, rest) = varint::take(rest)?;
            let (held, rest) = varint::take(rest)?;
            Some(List { version: Version::from_le_bytes(*version), count, held, links: Links(rest) })
        };
        parse().unwrap_or_default()
    }

    pub fn encode(&self) -> Vec<u8> {
        let mut out = Vec::with_capacity(16 + self.links.0.len());
        out.extend_from_slice(&self.version.to_le_bytes());
        varint::put(&mut out, self.count);
        varint::put(&mut out, self.held);
        out.extend_from_slice(self.links.0);
        out
    }

    pub fn is_whole(&self) -> bool {
        self.held >= self.count
    }

    /// The same list, holding no more than `capacity`.
    pub fn trimmed(mut self, capacity: Capacity) -> Self {
        if self.held > capacity.links || self.links.0.len() > capacity.bytes {
            let (mut ahead, total) = (self.links, self.links.0.len());
            let (held, bytes) = self.links.split_while(|taken, _| {
                ahead.next();
                taken < capacity.links && total - ahead.0.len() <= capacity.bytes
            });
            (self.held, self.links) = (held, Links(bytes));
        }
        self
    }

    /// The state after a write took out the link at `removed`, and put in `added`.
    pub fn patched(
        self,
        version: Version,
        removed: Option<LinkPosition>,
        added: Option<Link>,
        mut capacity: Capacity,
    ) -> Vec<u8> {
        if !self.is_whole() {
            capacity.links = capacity.links.min(self.held.max(FIRST_PAGE));
        }
        let List { mut count, mut held, .. } = self;
        let mut bytes = Vec::with_capacity(self.links.0.len() + added.map_or(0, |link| link.data.len() + 20));
        bytes.extend_from_slice(self.links.0);
        if let Some(position) = removed {
            count = count_after_removal(count, added.is_some(), capacity);
            held = held.saturating_sub(remove(&mut bytes, position).into());
        }
        if let Some(link) = added {
            held = held.saturating_add(insert(&mut bytes, link, held >= count).into());
            count = count.saturating_add(1);
        }
        List { version, count, held, links: Links(&bytes) }.trimmed(capacity).encode()
    }
}

/// Only the planted defect uses the last two arguments. It affects deletes in caches, and not in the store.
fn count_after_removal(count: u64, _is_replaced: bool, _capacity: Capacity) -> u64 {
    fail::fail_point!(
        "cached-count-ignores-delete",
        !_is_replaced && _capacity.bytes == Capacity::CACHE.bytes,
        |_| count
    );
    count.saturating_sub(1)
}

fn offset_of(bytes: &[u8], position: LinkPosition) -> usize {
    Links(bytes).split_while(|_, link| link.position < position).1.len()
}

fn remove(bytes: &mut Vec<u8>, position: LinkPosition) -> bool {
    let start = offset_of(bytes, position);
    let (found, link) = Links(&bytes[start..]).split_while(|_, link| link.position == position);
    let end = start + link.len();
    bytes.drain(start..end);
    found > 0
}

/// A link that sorts after all those held may have others before it, unless the list is whole.
fn insert(bytes: &mut Vec<u8>, link: Link, whole: bool) -> bool {
    let (at, length) = (offset_of(bytes, link.position), bytes.len());
    if at == length && !whole {
        return false;
    }
    link.encode(bytes);
    let added = bytes.len() - length;
    bytes[at..].rotate_right(added);
    true
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::prelude::*;

    use super::*;
    use crate::query::Query;

    fn whole(model: &BTreeMap<LinkPosition, Vec<u8>>) -> Vec<Link<'_>> {
        model.iter().map(|(&position, data)| Link { position, data }).collect()
    }

    fn expected<'a>(links: &[Link<'a>], query: &Query) -> Vec<Link<'a>> {
        let links = links.iter().copied();
        match *query {
            Query::Range { offset, limit } => links.skip(offset as usize).take(limit as usize).collect(),
            Query::After { position, low, limit } => links
                .filter(|l| l.position > position && l.position.time >= low)
                .take(limit as usize)
                .collect(),
            Query::ByIds(ref ids) => links.filter(|link| ids.contains(&link.position.id2)).collect(),
            Query::Object | Query::Count => vec![],
        }
    }

    fn queries() -> impl Strategy<Value = Query> {
        prop_oneof![
            (0..12u64, 0..12u64).prop_map(|(offset, limit)| Query::Range { offset, limit }),
            (0..9u64, 0..20u64, 0..9u64, 0..9u64).prop_map(|(time, id2, low, limit)| {
                Query::After { position: LinkPosition { time, id2 }, low, limit }
            }),
            prop::collection::vec(0..20u64, 1..4).prop_map(Query::by_ids),
        ]
    }

    proptest! {
        #[test]
        fn a_patched_prefix_answers_rightly_or_not_at_all(
            writes in prop::collection::vec((0..20u64, prop::option::weighted(0.7, (0..8u64, 0..40usize))), 0..80),
            queries in prop::collection::vec(queries(), 8),
            links in 0..24u64,
        ) {
            let (mut model, mut state) = (BTreeMap::<LinkPosition, Vec<u8>>::new(), Vec::new());
            for (version, (id2, added)) in (1..).zip(writes) {
                let removed = model.keys().copied().find(|position| position.id2 == id2);
                removed.map(|position| model.remove(&position));
                let added = added.map(|(time, size)| (LinkPosition { time, id2 }, vec![7; size]));
                let link = added.as_ref().map(|(position, data)| Link { position: *position, data });
                state = List::decode(&state).patched(version, removed, link, Capacity { links, bytes: 500 });
                model.extend(added);

                let (list, all) = (List::decode(&state), whole(&model));
                prop_assert_eq!(list.count, all.len() as u64);
                prop_assert_eq!(list.links.collect::<Vec<_>>(), &all[..list.held as usize]);
                for query in &queries {
                    match query.select(&list) {
                        Some(found) => prop_assert_eq!(found.links().collect::<Vec<_>>(), expected(&all, query)),
                        None => prop_assert!(!list.is_whole()),
                    }
                }
            }
        }
    }
}
