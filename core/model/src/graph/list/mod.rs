//! A list's state, whose encoding is `version, count, number of links held, the newest links`.
//!
//! The count and the links share one version, so they cannot disagree. A long list's state holds only a *prefix*: its
//! newest links, with none missing in between. [`List::patched`] keeps that true as links are added and removed.

mod link;

pub use link::{Link, LinkPosition, Links};

use crate::graph::varint;
use crate::{MAX_NUMBER, Version};

/// The most bytes that a state takes before its links.
const MAX_HEADER: usize = 28;
/// The most bytes that an encoded link takes besides its data.
const MAX_LINK_HEADER: usize = 20;

/// How much of a list a state may hold.
#[derive(Clone, Copy, Debug)]
pub struct Capacity {
    /// The most links to hold.
    pub links: u64,
    /// The most bytes that the held links may take.
    pub bytes: usize,
}

impl Capacity {
    /// The capacity in a cache. It is enough for the common limit of 1,000, even after some links are deleted.
    pub const CACHE: Capacity = Capacity { links: 1280, bytes: 256 << 10 };
}

/// New links do not grow a partial state beyond this many links, or beyond the number that it was filled with.
/// Otherwise every popular list would grow to its capacity, though few clients read past the first page.
pub const FIRST_PAGE: u64 = 32;

/// The highest cap that `KEEP` takes.
pub const MAX_KEEP: u64 = 10_000;
/// The most links that one add with `KEEP` deletes.
pub const MAX_EXCESS: usize = 16;

/// How many of its last links a list loses if it has `count` links after an add with `KEEP keep`.
pub fn excess(count: u64, keep: u64) -> usize {
    count.saturating_sub(keep).min(MAX_EXCESS as u64) as usize
}

/// A link's time after `LINK.INCR`.
pub fn incremented(time: u64, delta: i64) -> u64 {
    time.saturating_add_signed(delta).min(MAX_NUMBER)
}

/// A decoded list state, which borrows its links.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct List<'a> {
    /// The version of the last write to the list, or 0 if there has been none.
    pub version: Version,
    /// How many links the whole list has.
    pub count: u64,
    /// How many links this state holds.
    pub held: u64,
    /// The links that this state holds.
    pub links: Links<'a>,
}

impl<'a> List<'a> {
    /// Decodes the state's header. The empty string gives a list that was never written.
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

    /// Returns the state's bytes.
    pub fn encode(&self) -> Vec<u8> {
        let mut out = Vec::with_capacity(16 + self.links.0.len());
        self.encode_header(&mut out);
        out.extend_from_slice(self.links.0);
        out
    }

    fn encode_header(&self, out: &mut Vec<u8>) {
        out.extend_from_slice(&self.version.to_le_bytes());
        varint::put(out, self.count);
        varint::put(out, self.held);
    }

    /// Whether the state holds every link of the list.
    pub fn is_whole(&self) -> bool {
        self.held >= self.count
    }

    /// Returns the same list, without the oldest held links that exceed `capacity`.
    pub fn trimmed(mut self, capacity: Capacity) -> Self {
        if self.held > capacity.links || self.links.0.len() > capacity.bytes {
            let mut ahead = self.links;
            let total = self.links.0.len();
            let (held, bytes) = self.links.split_while(|taken, _| {
                ahead.next();
                taken < capacity.links && total - ahead.0.len() <= capacity.bytes
            });
            self.held = held;
            self.links = Links(bytes);
        }
        self
    }

    /// Returns the encoded state after a write that removed the link at `removed`, and then added `added`.
    pub fn patched(
        self,
        version: Version,
        removed: Option<LinkPosition>,
        added: Option<Link>,
        capacity: Capacity,
    ) -> Vec<u8> {
        self.patched_with_room(version, removed, added, capacity, 0)
    }

    /// As [`List::patched`], but `spare` bytes can be appended to the result without moving it.
    pub fn patched_with_room(
        self,
        version: Version,
        removed: Option<LinkPosition>,
        added: Option<Link>,
        mut capacity: Capacity,
        spare: usize,
    ) -> Vec<u8> {
        if !self.is_whole() {
            capacity.links = capacity.links.min(self.held.max(FIRST_PAGE));
        }
        let List { mut count, mut held, .. } = self;
        let mut bytes = Vec::with_capacity(
            MAX_HEADER
                + self.links.0.len()
                + added.map_or(0, |link| link.data.len() + MAX_LINK_HEADER)
                + spare,
        );
        self.encode_header(&mut bytes);
        let start = bytes.len();
        bytes.extend_from_slice(self.links.0);
        if let Some(position) = removed {
            count = count_after_removal(count, added.is_some(), capacity);
            if remove(&mut bytes, start, position) {
                held = held.saturating_sub(1);
            }
        }
        if let Some(link) = added {
            if insert(&mut bytes, start, link, held >= count) {
                held = held.saturating_add(1);
            }
            count = count.saturating_add(1);
        }
        let list = List { version, count, held, links: Links(&bytes[start..]) }.trimmed(capacity);
        let (end, mut header) = (start + list.links.0.len(), Vec::with_capacity(MAX_HEADER));
        list.encode_header(&mut header);
        bytes.truncate(end);
        // The header seldom changes its length, so the links stay where they are.
        bytes.splice(..start, header);
        bytes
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

/// The state's links begin at the offset `first`.
fn offset_of(bytes: &[u8], first: usize, position: LinkPosition) -> usize {
    first + Links(&bytes[first..]).split_while(|_, link| link.position < position).1.len()
}

/// Returns whether the link was among those held.
fn remove(bytes: &mut Vec<u8>, first: usize, position: LinkPosition) -> bool {
    let start = offset_of(bytes, first, position);
    let (found, link) = Links(&bytes[start..]).split_while(|_, link| link.position == position);
    let end = start + link.len();
    bytes.drain(start..end);
    found > 0
}

/// Returns whether the link is now held. A link that sorts after all the held ones is left out unless the list is
/// whole, because links that are not held may lie before it.
fn insert(bytes: &mut Vec<u8>, first: usize, link: Link, whole: bool) -> bool {
    let at = offset_of(bytes, first, link.position);
    let length = bytes.len();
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
            Query::FromEnd { offset, limit } => {
                links.rev().skip(offset as usize).take(limit as usize).collect()
            }
            Query::Before { position, limit } => {
                links.rev().filter(|l| l.position < position).take(limit as usize).collect()
            }
            Query::Since { time, max } => {
                links.filter(|l| l.position.time > time).take(max as usize).collect()
            }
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
            (0..12u64, 0..12u64).prop_map(|(offset, limit)| Query::FromEnd { offset, limit }),
            (0..9u64, 0..20u64, 0..9u64)
                .prop_map(|(time, id2, limit)| Query::Before { position: LinkPosition { time, id2 }, limit }),
            (0..9u64, 0..12u64).prop_map(|(time, max)| Query::Since { time, max }),
        ]
    }

    proptest! {
            #[test]
            fn a_patched_prefix_answers_rightly_or_not_at_all(
                writes in prop::collection::vec((0..20u64, prop::option::weighted(0.7, (0..8u64, 0..40usize))), 0..80),
                queries in prop::collection::vec(queries(), 8),
                links in 0..24u64,
            ) {
    let mut model = BTreeMap::<LinkPosition, Vec<u8>>::new();
    let mut state = Vec::new();
                for (version, (id2, added)) in (1..).zip(writes) {
                    let removed = model.keys().copied().find(|position| position.id2 == id2);
                    removed.map(|position| model.remove(&position));
                    let added = added.map(|(time, size)| (LinkPosition { time, id2 }, vec![7; size]));
                    let link = added.as_ref().map(|(position, data)| Link { position: *position, data });
                    state = List::decode(&state).patched(version, removed, link, Capacity { links, bytes: 500 });
                    model.extend(added);

    let list = List::decode(&state);
    let all = whole(&model);
                    prop_assert_eq!(list.count, all.len() as u64);
                    prop_assert_eq!(list.links.collect::<Vec<_>>(), &all[..list.held as usize]);
                    for query in &queries {
                        match query.select(&list) {
                            Some(found) if matches!(query, Query::Since { .. }) => prop_assert_eq!(found.len as usize, expected(&all, query).len()),
                            Some(found) => prop_assert_eq!(found.links().collect::<Vec<_>>(), expected(&all, query)),
                            None => prop_assert!(!list.is_whole()),
                        }
                    }
                }
            }
        }
}
