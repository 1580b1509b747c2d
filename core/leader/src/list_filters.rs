//! Answers "did I like this?" for a hot list, without the store.
//!
//! Each viewer asks about a different link, and for most there is none, so no cache helps. A list that is
//! asked so often, or is long and hot, gets a *Bloom filter* of every id that it has linked to. It takes
//! the ids that are added from the moment that it is begun, and the older ones from one walk of the store. The walk goes
//! in order of id, a stretch at a time, and the Bloom filter answers for the ids that it has passed.

use bytes::Bytes;
use liana_model::bloom::{BloomFilter, BloomHash};
use liana_model::change::{Change, Effect};
use liana_model::list::{Links, List};
use liana_model::query::Query;
use liana_model::{Id, Key, Map, ShardId};

/// A Bloom filter starts with four bytes for each link, and is dropped when it is down to two. Then it still
/// denies 199 in 200 of the ids that it was not given.
const BYTES_PER_LINK: u64 = 4;
const MAX_BYTES: usize = 64 << 20;
/// A list with this many times `heat` links takes so long to walk that its Bloom filter is begun before any question comes.
const LONG: u64 = 128;
/// Questions are counted for this many ticks, and a Bloom filter that none needs for this many is dropped.
const COUNT_FOR: u64 = 10;
const KEEP_FOR: u64 = 300;
const STRETCHES: u64 = 16;

/// One read of a walk: so many of the list's ids, from that one on.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Stretch {
    /// Tells this walk from that of an earlier Bloom filter.
    walk: u64,
    pub from: Id,
    pub limit: usize,
}

struct ListFilter {
    shard: ShardId,
    ids: BloomFilter,
    /// How many more ids it has room for.
    room: u64,
    /// The stretch that it waits for.
    next: Option<Stretch>,
    used_at: u64,
}

impl ListFilter {
    fn may_have(&self, id: Id) -> bool {
        self.next.is_some_and(|next| id >= next.from) || self.ids.may_contain(BloomHash::of_id(id))
    }
}

pub struct ListFilters {
    list_filters: Map<Key, ListFilter>,
    questions: Map<Key, u64>,
    /// How many questions earn a list a Bloom filter.
    heat: u64,
    ticks: u64,
}

impl ListFilters {
    pub fn new(heat: u64) -> ListFilters {
        ListFilters { list_filters: Map::default(), questions: Map::default(), heat, ticks: 0 }
    }

    /// One state for each query, if the Bloom filter and the list's newest links can answer them all.
    pub fn answer(&mut self, key: Key, list: &List, queries: &[Query]) -> Option<Vec<Bytes>> {
        let list_filter = self.list_filters.get_mut(&key)?;
        list_filter.used_at = self.ticks;
        let answer = |query: &Query| {
            let Query::ByIds(ids) = query else { return select(query, list) };
            select(&Query::by_ids(ids.iter().copied().filter(|&id| list_filter.may_have(id))), list)
        };
        queries.iter().map(answer).collect()
    }

    pub fn has(&self, key: Key) -> bool {
        self.list_filters.contains_key(&key)
    }

    /// Counts a question that went to the store. Returns whether the list should have a Bloom filter.
    pub fn deserves(&mut self, key: Key, queries: &[Query]) -> bool {
        if self.has(key) || !queries.iter().any(|query| matches!(query, Query::ByIds(_))) {
            return false;
        }
        let count = self.questions.entry(key).or_default();
        *count += 1;
        *count > self.heat
    }

    /// The list is hot, so its Bloom filter is kept. Returns whether it lacks one that it should have.
    pub fn foresee(&mut self, key: Key, links: u64) -> bool {
        let kept =
            self.list_filters.get_mut(&key).map(|list_filter| list_filter.used_at = self.ticks).is_some();
        !kept && links > LONG * self.heat
    }

    /// Returns the first stretch of its walk, if there is memory for a Bloom filter.
    pub fn begin(&mut self, shard: ShardId, key: Key, list: &List, walk: u64) -> Option<Stretch> {
        let (room, used) =
            (list.count.max(1), self.list_filters.values().map(|it| it.ids.bytes()).sum::<usize>());
        let bytes = usize::try_from(room * BYTES_PER_LINK).ok().filter(|bytes| used + bytes <= MAX_BYTES)?;
        let next = Some(Stretch { walk, from: 0, limit: (room / STRETCHES + self.heat) as usize });
        self.list_filters
            .insert(key, ListFilter { shard, ids: BloomFilter::new(bytes), room, next, used_at: self.ticks });
        next
    }

    /// `ids` are the stretch's, eight bytes each, or `None` if it was shed. Returns the next.
    pub fn walked(&mut self, key: Key, stretch: Stretch, ids: Option<&Bytes>) -> Option<Stretch> {
        let list_filter =
            self.list_filters.get_mut(&key).filter(|list_filter| list_filter.next == Some(stretch))?;
        let Some(ids) = ids else {
            self.list_filters.remove(&key);
            return None;
        };
        let mut ids = ids.as_chunks().0.iter().copied().map(Id::from_le_bytes);
        ids.clone().for_each(|id| list_filter.ids.insert(BloomHash::of_id(id)));
        let after_last = ids.nth(stretch.limit - 1).and_then(|last| last.checked_add(1));
        list_filter.next = after_last.map(|from| Stretch { from, ..stretch });
        list_filter.next
    }

    #[inline]
    pub fn apply(&mut self, change: &Change) {
        if let Effect::List { added: Some((position, _)), .. } = change.effect
            && let Some(list_filter) = self.list_filters.get_mut(&change.key)
        {
            list_filter.ids.insert(BloomHash::of_id(position.id2));
            list_filter.room = list_filter.room.saturating_sub(1);
        }
    }

    pub fn distrust(&mut self, shard: ShardId) {
        self.list_filters.retain(|_, list_filter| list_filter.shard != shard);
    }

    pub fn tick(&mut self) {
        self.ticks += 1;
        if self.ticks.is_multiple_of(COUNT_FOR) {
            self.questions = Map::default();
            self.list_filters
                .retain(|_, list_filter| list_filter.room > 0 && self.ticks - list_filter.used_at < KEEP_FOR);
        }
    }
}

pub fn select(query: &Query, list: &List) -> Option<Bytes> {
    let (selection, mut bytes) = (query.select(list)?, Vec::new());
    selection.links().for_each(|link| link.encode(&mut bytes));
    Some(List { held: selection.len, links: Links(&bytes), ..*list }.encode().into())
}
