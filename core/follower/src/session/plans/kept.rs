//! The answers that an `ATOMIC` command keeps from one attempt to the next.
//!
//! An item that is read again may show further blocks, which others then lack. If all were read again, some block would nearly always
//! be half way. So only the items that lag are.

use liana_model::history::HistoryId;
use liana_model::ledger::Sighting;
use liana_model::limit::Limit;
use liana_model::query::Query;
use liana_model::{Key, Map, Version};

/// The items whose replies do not fit are read again in each attempt.
const KEPT_BYTES: Limit = Limit::new("the bytes that an atomic read keeps", 8 << 20, 256);

/// The state from which one round has answered one item.
#[derive(Clone, Copy)]
pub struct Sighted {
    /// The ledger [renews](liana_model::ledger::Ledger::renew) it.
    pub sighting: Sighting,
    pub history: HistoryId,
    pub round: u8,
    /// The state has every write of its shard up to this version.
    pub watermark: Version,
}

#[derive(Default)]
pub struct KeptAnswers {
    items: Map<Key, Item>,
    bytes: usize,
}

#[derive(Default)]
struct Item {
    /// Its next answer must have every write up to this version: all that any answer has had, and the blocks that it has lacked.
    floor: Version,
    /// Earliest first.
    rounds: Vec<Round>,
}

struct Round {
    sighted: Sighted,
    replies: Vec<(Query, Vec<u8>)>,
}

impl Round {
    fn bytes(&self) -> usize {
        size_of::<Round>()
            + self.replies.iter().map(|(query, reply)| reply_bytes(query, reply.len())).sum::<usize>()
    }

    fn reply_to(&self, query: &Query) -> Option<&[u8]> {
        self.replies.iter().find(|it| it.0 == *query).map(|it| &it.1[..])
    }
}

fn reply_bytes(query: &Query, reply: usize) -> usize {
    size_of::<(Query, Vec<u8>)>() + query.heap_bytes() + reply
}

impl KeptAnswers {
    #[inline]
    pub fn bytes(&self) -> usize {
        self.bytes + self.items.capacity() * size_of::<(Key, Item)>()
    }

    /// The earliest version from which the item may be answered, if it has been answered before.
    pub fn floor(&self, key: Key) -> Option<Version> {
        self.items.get(&key).map(|item| item.floor)
    }

    /// Begins a new answer. No later round may show an older state, so their answers go too.
    pub fn add(&mut self, sighted: Sighted) {
        let item = self.items.entry(sighted.sighting.key).or_default();
        item.floor = item.floor.max(sighted.watermark).max(sighted.sighting.shows);
        while let Some(round) = item.rounds.pop_if(|it| it.sighted.round >= sighted.round) {
            self.bytes -= round.bytes();
        }
        item.rounds.push(Round { sighted, replies: Vec::new() });
        self.bytes += size_of::<Round>();
    }

    /// Adds a reply to the item's newest answer.
    pub fn add_reply(&mut self, (key, query): &(Key, Query), reply: &[u8]) {
        let bytes = self.bytes + reply_bytes(query, reply.len());
        if let Some(round) = self.items.get_mut(key).and_then(|item| item.rounds.last_mut())
            && !KEPT_BYTES.is_passed_by(bytes)
        {
            round.replies.push((query.clone(), reply.into()));
            self.bytes = bytes;
        }
    }

    /// The replies to all of these queries, which are of one state.
    pub fn find<'q>(
        &self,
        key: Key,
        round: u8,
        queries: impl Iterator<Item = &'q Query>,
    ) -> Option<(Sighted, Vec<&[u8]>)> {
        let kept = self.items.get(&key)?.rounds.iter().find(|it| it.sighted.round == round)?;
        Some((kept.sighted, queries.map(|query| kept.reply_to(query)).collect::<Option<_>>()?))
    }

    /// Keeps only the answers of the attempt that has just ended, and takes over their sightings.
    pub fn retain(&mut self, sightings: impl Iterator<Item = Sighted>) {
        let mut items = Map::<Key, Item>::default();
        for sighted in sightings {
            let key = sighted.sighting.key;
            let Some(earlier) = self.items.get_mut(&key) else { continue };
            let item = items.entry(key).or_insert(Item { floor: earlier.floor, rounds: Vec::new() });
            if let Some(round) = earlier.rounds.iter_mut().find(|it| it.sighted.round == sighted.round) {
                item.rounds.push(Round { sighted, replies: std::mem::take(&mut round.replies) });
            }
        }
        self.bytes = items.values().flat_map(|item| &item.rounds).map(Round::bytes).sum();
        self.items = items;
    }

    /// The item must be read again, from this version on.
    pub fn reject(&mut self, key: Key, version: Version) {
        if let Some(item) = self.items.get_mut(&key) {
            item.floor = item.floor.max(version);
            self.bytes -= item.rounds.drain(..).map(|round| round.bytes()).sum::<usize>();
        }
    }
}
