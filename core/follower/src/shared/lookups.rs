//! Remembers the leaders' answers to "is there a link to this id?", for the lists that the cache holds only in part.
//!
//! An answer is kept with its list's version, and counts only while the cached state has that very version. So no change need
//! be applied here. A recovery may use a version again, and these entries are therefore invalidated whenever the shard's are.
//!
//! The entries have a small cache of their own. Most lookups in a popular list are never repeated, and in the items' cache they
//! would push out what is.

use std::collections::BTreeMap;

use liana_cache::Cache;
use liana_model::limit::Limit;
use liana_model::list::{Link, Links, List};
use liana_model::query::Query;
use liana_model::{Id, Key, ShardId, mix64};
use smallvec::SmallVec;

/// This holds about 100,000 answers.
const BYTES: usize = 4 << 20;
/// A larger answer is left to a leader, which sends it in pages.
const MAX_RECALLED_BYTES: Limit = Limit::new("a recalled lookup's bytes", 256 << 10, 8);

/// An entry is the list's id1 and version, followed by the link if it exists.
pub struct Lookups(Cache);

impl Lookups {
    pub fn new(shards: usize, seed: u64) -> Lookups {
        Lookups(Cache::new(BYTES, shards, seed))
    }

    /// Takes a leader's answer to a query of these ids. If it is truncated, the ids that it lacks may yet have links.
    pub fn remember(&mut self, shard: ShardId, key: Key, ids: &[Id], answer: &List, is_truncated: bool) {
        let found = BTreeMap::from_iter(answer.links.map(|link| (link.position.id2, link)));
        let mut entry = header(key, answer).to_vec();
        for id2 in ids.iter().filter(|id2| !is_truncated || found.contains_key(id2)) {
            entry.truncate(HEADER_BYTES);
            found.get(id2).inspect(|link| link.encode(&mut entry));
            self.0.insert(shard, entry_key(key, *id2), &entry);
        }
    }

    /// Makes a state that answers these queries as the whole list would, and is good for no others. Returns `None` unless each
    /// is a count, or a lookup whose links are remembered or are in `state`.
    #[inline(never)]
    pub fn recall<'q>(
        &self,
        shard: ShardId,
        key: Key,
        state: &[u8],
        queries: impl IntoIterator<Item = &'q Query>,
    ) -> Option<Vec<u8>> {
        let list = List::decode(state);
        let (mut links, mut others) = (Vec::<Link>::new(), SmallVec::<[Id; 2]>::new());
        for query in queries.into_iter().filter(|query| **query != Query::Count) {
            let Query::ByIds(ids) = query else { return None };
            for &id2 in ids {
                match self.0.get(shard, entry_key(key, id2)).and_then(|entry| link_in(entry, key, &list)) {
                    Some(link) => links.extend(link),
                    None => others.push(id2),
                }
            }
        }
        let held = Query::by_ids(others).select(&list)?;
        links.extend(held.links());
        links.sort_unstable_by_key(|link| link.position);
        links.dedup_by_key(|link| link.position);
        if MAX_RECALLED_BYTES.is_passed_by(links.iter().map(|link| link.data.len()).sum()) {
            return None;
        }
        let mut bytes = Vec::new();
        links.iter().for_each(|link| link.encode(&mut bytes));
        Some(List { held: list.count, links: Links(&bytes), ..list }.encode())
    }

    pub fn invalidate_shard(&mut self, shard: ShardId) {
        self.0.invalidate_shard(shard);
    }
}

const HEADER_BYTES: usize = 16;

/// Two id2s of one list never share a key. Those of two lists may, and the entry's id1 then tells them apart.
fn entry_key(list: Key, id2: Id) -> Key {
    Key { id: mix64(list.id) ^ id2, ..list }
}

fn header(key: Key, list: &List) -> [u8; HEADER_BYTES] {
    (u128::from(list.version) << 64 | u128::from(key.id)).to_le_bytes()
}

/// The entry's link, if it has one. Returns `None` if the entry is of another list or version.
fn link_in<'e>(entry: &'e [u8], key: Key, list: &List) -> Option<Links<'e>> {
    fail::fail_point!("lookup-outlives-its-version", |_| Some(Links(&entry[HEADER_BYTES..])));
    entry.strip_prefix(&header(key, list)).map(Links)
}

#[cfg(test)]
mod tests {
    use liana_model::list::LinkPosition;

    use super::*;

    const LIST: Key = Key::list(7, 1);

    /// A state at version 5 of a list of 500 links, each of whose times is its id2.
    fn state(id2s: &[Id]) -> Vec<u8> {
        let mut bytes = Vec::new();
        id2s.iter().for_each(|&id2| {
            Link { position: LinkPosition { time: id2, id2 }, data: b"x" }.encode(&mut bytes)
        });
        List { version: 5, count: 500, held: id2s.len() as u64, links: Links(&bytes) }.encode()
    }

    /// The cache holds the link to 9.
    fn found(lookups: &Lookups, list: Key, ids: &[Id]) -> Option<Vec<Id>> {
        let query = Query::by_ids(ids.iter().copied());
        let state = lookups.recall(0, list, &state(&[9]), [&Query::Count, &query])?;
        Some(query.select(&List::decode(&state))?.links().map(|link| link.position.id2).collect())
    }

    #[test]
    fn a_lookup_is_answered_only_if_each_of_its_ids_is_known() {
        let mut lookups = Lookups::new(1, 0);
        lookups.remember(0, LIST, &[1, 2, 3], &List::decode(&state(&[3, 1])), false);
        assert_eq!(found(&lookups, LIST, &[1, 2, 3, 9]), Some(vec![9, 3, 1]));
        assert_eq!(found(&lookups, LIST, &[2]), Some(vec![]));
        assert_eq!(found(&lookups, LIST, &[1, 4]), None);
        assert_eq!(lookups.recall(0, LIST, &state(&[9]), [&Query::Range { offset: 0, limit: 1 }]), None);
    }

    #[test]
    fn a_truncated_answer_shows_no_absence() {
        let mut lookups = Lookups::new(1, 0);
        lookups.remember(0, LIST, &[1, 3], &List::decode(&state(&[3])), true);
        assert_eq!([found(&lookups, LIST, &[3]), found(&lookups, LIST, &[1])], [Some(vec![3]), None]);
    }

    #[test]
    fn an_answer_is_not_taken_for_another_lists_or_another_historys() {
        let (mut lookups, other) = (Lookups::new(1, 0), Key { id: 8, ..LIST });
        lookups.remember(0, LIST, &[1], &List::decode(&state(&[])), false);
        assert_eq!(found(&lookups, other, &[mix64(other.id) ^ entry_key(LIST, 1).id]), None);
        lookups.invalidate_shard(0);
        assert_eq!(found(&lookups, LIST, &[1]), None);
    }
}
