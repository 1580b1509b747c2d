//! The items that the workload uses: a few hot items that all clients contend for, many cold items that cause
//! misses in small caches, and some lists that are too long to be cached whole.

use rand::Rng;
use rand::seq::IndexedRandom;

use crate::history::{Change, Edge, Item, LinkType, Query, Selection};

const HOT_IDS: u64 = 6;
const COLD_IDS: u64 = 400;
/// Cold ids link only to other ids within groups of this size.
const COLD_GROUP_SIZE: u64 = 4;
/// The lengths that the long lists start with.
const LONG_LIST_LENGTHS: [u64; 5] = [130, 130, 300, 1150, 1300];
/// The number of different times in a short list. It is small so that links often have equal times.
const SHORT_TIMES: u64 = 8;
const KINDS: [LinkType; 4] = [LinkType::Likes, LinkType::Follows, LinkType::FollowedBy, LinkType::Friend];

// The first id of each group, counted from the base.
const COLD_AT: u64 = 100;
const LONG_AT: u64 = 1_000;
const PROBES_AT: u64 = 10_000;
const UNUSED_AT: u64 = 100_000;

/// The ids of one run. They are derived from the run's start time, so no earlier run has written to them.
#[derive(Clone, Copy)]
pub struct Keys {
    base: u64,
    /// Whether the cluster's format has `REVRANGE`, `REVPAGE` and `SINCE`.
    pub has_reverse_reads: bool,
}

impl Keys {
    /// How many ids there are from which to choose the probes' objects.
    pub const PROBE_IDS: u64 = UNUSED_AT - PROBES_AT;

    pub fn new(unix_micros: u64) -> Self {
        Self { base: unix_micros / 1_000_000 * 1_000_000_000, has_reverse_reads: false }
    }

    pub fn probe(self, index: u64) -> u64 {
        self.base + PROBES_AT + index
    }

    /// An id that no other client uses, provided that `unique` is unique.
    pub fn unused_id(self, unique: u64) -> u64 {
        self.base + UNUSED_AT + unique
    }

    pub fn hot(self, rng: &mut impl Rng) -> u64 {
        self.base + rng.random_range(0..HOT_IDS)
    }

    /// The writes that create the initial data, before the load starts.
    pub fn initial_writes(self, rng: &mut impl Rng) -> Vec<Change> {
        let mut changes: Vec<Change> =
            (0..COLD_IDS).map(|index| Change::Put(self.base + COLD_AT + index)).collect();
        for (id1, length) in (self.base + LONG_AT..).zip(LONG_LIST_LENGTHS) {
            let edges = (0..length).map(|id2| Edge { id1, kind: LinkType::Likes, id2 });
            changes.extend(edges.map(|edge| self.link(edge, rng)));
        }
        changes
    }

    pub fn item(self, rng: &mut impl Rng) -> Item {
        let cold = self.base + COLD_AT + rng.random_range(0..COLD_IDS);
        let kind = KINDS[rng.random_range(0..KINDS.len())];
        match rng.random_range(0..10) {
            0..2 => Item::Object(self.hot(rng)),
            2..5 => Item::List(self.hot(rng), kind),
            5..7 => Item::Object(cold),
            7 => Item::List(cold, kind),
            _ => Item::List(
                self.base + LONG_AT + rng.random_range(0..LONG_LIST_LENGTHS.len() as u64),
                LinkType::Likes,
            ),
        }
    }

    /// Draws the target of a write: an item, and an id2 if the item is a list.
    pub fn target(self, rng: &mut impl Rng) -> (Item, u64) {
        let item = self.item(rng);
        (item, self.id2(item, rng))
    }

    /// Draws a write command for the target.
    pub fn change(self, (item, id2): (Item, u64), rng: &mut impl Rng) -> Change {
        match (item, rng.random_range(0..10)) {
            (Item::Object(id), 0..4) => Change::Put(id),
            (Item::Object(id), 4..6) => Change::Update(id),
            (Item::Object(id), 6..8) => Change::Merge(id),
            (Item::Object(id), _) => Change::Delete(id),
            (Item::List(id1, kind), 0..6) => self.link(Edge { id1, kind, id2 }, rng),
            (Item::List(id1, kind), _) => Change::Unlink(Edge { id1, kind, id2 }),
        }
    }

    /// Draws a query for the item. `alone` says that the query will be its own command, and not part of a
    /// `READ`.
    pub fn query(self, item: Item, alone: bool, rng: &mut impl Rng) -> Query {
        let Item::List(id1, _) = item else { return Query::whole(item) };
        let length = self.long_list_length(id1);
        let limit = *[0, 1, 3, 10, 10, 25, 120].choose(rng).unwrap_or(&1);
        let (time, id2) = (self.time(id1, rng), self.id2(item, rng));
        let selection = match rng.random_range(0..if self.has_reverse_reads { 15 } else { 12 }) {
            0..4 if length.is_none() || rng.random_ratio(1, 40) => Selection::Whole,
            0..5 => Selection::Range { offset: 0, limit },
            5..7 => Selection::Range { offset: rng.random_range(0..length.unwrap_or(HOT_IDS) + 2), limit },
            7 => Selection::Count,
            8 => Selection::TimeRange { high: time, low: rng.random_range(0..=time), limit },
            9 => Selection::Page { time, id2, limit },
            12 => Selection::RevRange { offset: rng.random_range(0..HOT_IDS), limit },
            13 => Selection::RevPage { time, id2, limit },
            14 => Selection::Since { time, max: limit * rng.random_range(1..80) },
            10 if alone => Selection::Get((0..8).map(|_| self.id2(item, rng)).collect()),
            _ => Selection::Get(vec![id2]),
        };
        Query { item, selection }
    }

    /// Whether the id's lists link only to this run's ids.
    pub fn links_to_own_ids(self, id1: u64) -> bool {
        id1 < self.base + LONG_AT
    }

    fn link(self, edge: Edge, rng: &mut impl Rng) -> Change {
        Change::Link { edge, time: self.time(edge.id1, rng) }
    }

    fn time(self, id1: u64, rng: &mut impl Rng) -> u64 {
        rng.random_range(1..=self.long_list_length(id1).unwrap_or(SHORT_TIMES))
    }

    /// Draws an id2. Hot ids link to each other, and cold ids link within small groups, so that clients write
    /// both a link and its inverse.
    fn id2(self, item: Item, rng: &mut impl Rng) -> u64 {
        let Item::List(id1, _) = item else { return 0 };
        match self.long_list_length(id1) {
            Some(length) => rng.random_range(0..length + length / 10),
            None if id1 < self.base + HOT_IDS => self.hot(rng),
            None => id1 - id1 % COLD_GROUP_SIZE + rng.random_range(0..COLD_GROUP_SIZE),
        }
    }

    /// The initial length of the list, if `id1` is one of the long lists.
    fn long_list_length(self, id1: u64) -> Option<u64> {
        LONG_LIST_LENGTHS.get(id1.checked_sub(self.base + LONG_AT)? as usize).copied()
    }
}
