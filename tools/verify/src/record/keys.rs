//! The data that a recording works on: a few hot items that everyone fights over, many cold ones
//! that keep small caches missing, and lists too long to be cached whole.

use rand::Rng;
use rand::seq::IndexedRandom;

use crate::history::{Ask, Change, Edge, Item, LinkType, Part};

const HOT: u64 = 6;
const COLD: u64 = 400;
const COLD_FRIENDS: u64 = 4;
/// The lengths that the long lists start with.
const LONG: [u64; 5] = [130, 130, 300, 1150, 1300];
/// Few, so that links often tie on time.
const SHORT_TIMES: u64 = 8;
const KINDS: [LinkType; 4] = [LinkType::Likes, LinkType::Follows, LinkType::FollowedBy, LinkType::Friend];

/// The first id of each group, counted from the base.
const COLD_AT: u64 = 100;
const LONG_AT: u64 = 1_000;
const PROBES_AT: u64 = 10_000;
const FRESH_AT: u64 = 100_000;

/// Ids start from the time of the recording, so every one begins with nothing written.
#[derive(Clone, Copy)]
pub struct Keys {
    base: u64,
}

impl Keys {
    pub fn new(unix_micros: u64) -> Self {
        Self { base: unix_micros / 1_000_000 * 1_000_000_000 }
    }

    pub fn probe(self, index: u64) -> u64 {
        self.base + PROBES_AT + index
    }

    /// An id that no other `unique` number gives.
    pub fn fresh(self, unique: u64) -> u64 {
        self.base + FRESH_AT + unique
    }

    pub fn hot(self, rng: &mut impl Rng) -> u64 {
        self.base + rng.random_range(0..HOT)
    }

    /// The writes that come before the load.
    pub fn seeding(self, rng: &mut impl Rng) -> Vec<Change> {
        let mut changes: Vec<Change> =
            (0..COLD).map(|index| Change::Put(self.base + COLD_AT + index)).collect();
        for (id1, length) in (self.base + LONG_AT..).zip(LONG) {
            let edges = (0..length).map(|id2| Edge { id1, kind: LinkType::Likes, id2 });
            changes.extend(edges.map(|edge| self.link(edge, rng)));
        }
        changes
    }

    pub fn item(self, rng: &mut impl Rng) -> Item {
        let cold = self.base + COLD_AT + rng.random_range(0..COLD);
        let kind = KINDS[rng.random_range(0..KINDS.len())];
        match rng.random_range(0..10) {
            0..2 => Item::Object(self.hot(rng)),
            2..5 => Item::List(self.hot(rng), kind),
            5..7 => Item::Object(cold),
            7 => Item::List(cold, kind),
            _ => Item::List(self.base + LONG_AT + rng.random_range(0..LONG.len() as u64), LinkType::Likes),
        }
    }

    /// An object or a link, as an item and an id2.
    pub fn target(self, rng: &mut impl Rng) -> (Item, u64) {
        let item = self.item(rng);
        (item, self.id2(item, rng))
    }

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

    /// One way to read the item, fit for a `READ` unless `alone`.
    pub fn ask(self, item: Item, alone: bool, rng: &mut impl Rng) -> Ask {
        let Item::List(id1, _) = item else { return Ask::whole(item) };
        let length = self.long(id1);
        let limit = *[0, 1, 3, 10, 10, 25, 120].choose(rng).unwrap_or(&1);
        let (time, id2) = (self.time(id1, rng), self.id2(item, rng));
        let part = match rng.random_range(0..12) {
            0..4 if length.is_none() || rng.random_ratio(1, 40) => Part::Whole,
            0..5 => Part::Range { offset: 0, limit },
            5..7 => Part::Range { offset: rng.random_range(0..length.unwrap_or(HOT) + 2), limit },
            7 => Part::Count,
            8 => Part::TimeRange { high: time, low: rng.random_range(0..=time), limit },
            9 => Part::Page { time, id2, limit },
            10 if alone => Part::Get((0..8).map(|_| self.id2(item, rng)).collect()),
            _ => Part::Get(vec![id2]),
        };
        Ask { item, part }
    }

    fn link(self, edge: Edge, rng: &mut impl Rng) -> Change {
        Change::Link { edge, time: self.time(edge.id1, rng) }
    }

    fn time(self, id1: u64, rng: &mut impl Rng) -> u64 {
        rng.random_range(1..=self.long(id1).unwrap_or(SHORT_TIMES))
    }

    /// Hot ids link to each other, and cold ones within small groups, so both ends get written.
    fn id2(self, item: Item, rng: &mut impl Rng) -> u64 {
        let Item::List(id1, _) = item else { return 0 };
        match self.long(id1) {
            Some(length) => rng.random_range(0..length + length / 10),
            None if id1 < self.base + HOT => self.hot(rng),
            None => id1 - id1 % COLD_FRIENDS + rng.random_range(0..COLD_FRIENDS),
        }
    }

    fn long(self, id1: u64) -> Option<u64> {
        LONG.get(id1.checked_sub(self.base + LONG_AT)? as usize).copied()
    }
}
