//! Answers "did I like this?" for a hot list, without the store.
//!
//! Each viewer asks about a different link, and for most there is none, so no cache helps. A list that is
//! asked so often, or is long and hot, gets a *roster*: a filter of every id that it has linked to. It takes
//! the ids that are added from the moment that it is begun, and the older ones from one walk of the store.

use bytes::Bytes;
use liana_graph::change::{Change, Effect};
use liana_graph::filter::{Filter, Mark};
use liana_graph::list::{Links, List};
use liana_graph::query::Query;
use liana_graph::{Key, Map, ShardId};

/// A roster starts with four bytes for each link, and is dropped when it is down to two. Then it still
/// denies 199 in 200 of the ids that it was not given.
const BYTES_PER_LINK: u64 = 4;
const MAX_BYTES: usize = 64 << 20;
/// A list of this many times the heat takes so long to walk that its roster is begun before any question comes.
const LONG: u64 = 128;
/// Questions are counted for this many ticks, and a roster that none needs for this many is dropped.
const COUNT_FOR: u64 = 10;
const KEEP_FOR: u64 = 300;

struct Roster {
    shard: ShardId,
    ids: Filter,
    /// How many more ids it has room for.
    room: u64,
    /// The number of the walk that it waits for.
    walk: Option<u64>,
    used_at: u64,
}

pub struct Rosters {
    rosters: Map<Key, Roster>,
    questions: Map<Key, u64>,
    /// How many questions earn a list a roster.
    heat: u64,
    ticks: u64,
}

impl Rosters {
    pub fn new(heat: u64) -> Rosters {
        Rosters { rosters: Map::default(), questions: Map::default(), heat, ticks: 0 }
    }

    /// One state for each query, if the roster and the list's newest links can answer them all.
    pub fn answer(&mut self, key: Key, list: &List, queries: &[Query]) -> Option<Vec<Bytes>> {
        let roster = self.rosters.get_mut(&key).filter(|roster| roster.walk.is_none())?;
        roster.used_at = self.ticks;
        let answer = |query: &Query| {
            let Query::Pick(ids) = query else { return select(query, list) };
            select(&Query::pick(ids.iter().copied().filter(|&id| roster.ids.may_have(Mark::of_id(id)))), list)
        };
        queries.iter().map(answer).collect()
    }

    pub fn has(&self, key: Key) -> bool {
        self.rosters.contains_key(&key)
    }

    /// Counts a question that went to the store. Returns whether the list should have a roster.
    pub fn deserves(&mut self, key: Key, queries: &[Query]) -> bool {
        if self.has(key) || !queries.iter().any(|query| matches!(query, Query::Pick(_))) {
            return false;
        }
        let count = self.questions.entry(key).or_default();
        *count += 1;
        *count > self.heat
    }

    /// The list is hot, so its roster is kept. Returns whether it lacks one that it should have.
    pub fn foresee(&mut self, key: Key, links: u64) -> bool {
        let kept = self.rosters.get_mut(&key).map(|roster| roster.used_at = self.ticks).is_some();
        !kept && links > LONG * self.heat
    }

    /// Returns the size of the filter that the walk must make, if there is memory for it.
    pub fn begin(&mut self, shard: ShardId, key: Key, list: &List, walk: u64) -> Option<usize> {
        let (room, used) = (list.count.max(1), self.rosters.values().map(|it| it.ids.bytes()).sum::<usize>());
        let bytes = usize::try_from(room * BYTES_PER_LINK).ok().filter(|bytes| used + bytes <= MAX_BYTES)?;
        let roster = Roster { shard, ids: Filter::new(bytes), room, walk: Some(walk), used_at: self.ticks };
        self.rosters.insert(key, roster);
        Some(bytes)
    }

    /// `ids` is the walk's filter, or `None` if it was shed.
    pub fn walked(&mut self, key: Key, walk: u64, ids: Option<&Bytes>) {
        let Some(roster) = self.rosters.get_mut(&key).filter(|it| it.walk == Some(walk)) else { return };
        let Some(ids) = ids else {
            self.rosters.remove(&key);
            return;
        };
        roster.ids.absorb(ids);
        roster.walk = None;
    }

    #[inline]
    pub fn apply(&mut self, change: &Change) {
        if let Effect::List { added: Some((position, _)), .. } = change.effect
            && let Some(roster) = self.rosters.get_mut(&change.key)
        {
            roster.ids.insert(Mark::of_id(position.id2));
            roster.room = roster.room.saturating_sub(1);
        }
    }

    pub fn distrust(&mut self, shard: ShardId) {
        self.rosters.retain(|_, roster| roster.shard != shard);
    }

    pub fn tick(&mut self) {
        self.ticks += 1;
        if self.ticks.is_multiple_of(COUNT_FOR) {
            self.questions = Map::default();
            self.rosters.retain(|_, roster| roster.room > 0 && self.ticks - roster.used_at < KEEP_FOR);
        }
    }
}

fn select(query: &Query, list: &List) -> Option<Bytes> {
    let (selection, mut bytes) = (query.select(list)?, Vec::new());
    selection.links().for_each(|link| link.encode(&mut bytes));
    Some(List { held: selection.len, links: Links(&bytes), ..*list }.encode().into())
}
