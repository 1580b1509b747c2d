//! Draws the blocks and single writes. Half of the blocks are what applications send, and the others are any writes at all.

use fastrand::Rng;

use crate::history::Transaction;
use crate::write::{GROUP_LIMIT, Id, Kind, Link, MAX_IDS, Write};

/// Link times are drawn below this, so that they often collide.
const TIMES: u64 = 20;

/// Which transactions a contest has.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Mix {
    /// Isolated blocks, beside single writes and plain blocks.
    Isolated,
    /// Only single writes and plain blocks.
    Plain,
    /// The same, but the check takes the blocks for isolated ones. This shows that it can fail.
    PlainJudgedAsIsolated,
}

pub(crate) struct Draw {
    pub random: Rng,
    pub mix: Mix,
    /// The version that each object had in the latest reply, or 0 if it was absent.
    pub versions: [u64; MAX_IDS],
    /// Most blocks check some link and write one object.
    pub has_busy_object: bool,
    ids: usize,
    /// The types of most links. Contests differ in them, and in having purges and expiry, so that each mixture gets its turn.
    kinds: Vec<Kind>,
    has_purges: bool,
    has_ttls: bool,
    last_data: u64,
}

impl Draw {
    pub fn new(seed: u64, ids: usize, mix: Mix) -> Draw {
        let mut random = Rng::with_seed(seed);
        let kinds = (0..random.usize(1..=4)).map(|_| Kind::ALL[random.usize(..Kind::ALL.len())]).collect();
        let (has_purges, has_ttls) = (random.u8(..3) > 0, random.u8(..3) == 0);
        Draw {
            random,
            mix,
            versions: [0; MAX_IDS],
            has_busy_object: false,
            ids,
            kinds,
            has_purges,
            has_ttls,
            last_data: 0,
        }
    }

    pub fn one_in(&mut self, times: u32) -> bool {
        self.random.u32(..times) == 0
    }

    pub fn transaction(&mut self) -> Transaction {
        let isolates = self.mix == Mix::Isolated;
        if self.has_busy_object && !self.one_in(5) {
            return self.write_of_busy_object();
        }
        let (writes, is_block, is_isolated) = match self.random.u8(..16) {
            0 if self.has_purges => (vec![self.purge()], false, true),
            0..=3 => (vec![self.write(true, false)], false, true),
            4 if isolates => (vec![self.join()], false, true),
            6..=10 if isolates => (self.recipe(), true, true),
            11.. if isolates => (self.several(true), true, true),
            _ => (self.several(false), true, self.mix == Mix::PlainJudgedAsIsolated),
        };
        // A purge in doubt could excuse any link's loss, so each is sent until it is acknowledged.
        let has_key = writes[0].is_purge() || !self.one_in(5);
        Transaction { writes, is_block, is_isolated, has_key, attempts: Vec::new() }
    }

    fn write_of_busy_object(&mut self) -> Transaction {
        let check = Write::CheckLink { link: self.link(), exists: self.one_in(3) };
        let writes = vec![
            check,
            self.write(false, false),
            Write::Put { id: 0, data: self.data(), if_version: None, ttl: None },
        ];
        Transaction {
            writes,
            is_block: true,
            is_isolated: self.random.bool(),
            has_key: self.random.bool(),
            attempts: Vec::new(),
        }
    }

    fn purge(&mut self) -> Write {
        let Link(id, kind, _) = self.link();
        if self.one_in(3) { Write::Clear { id, kind } } else { Write::Purge { id } }
    }

    fn recipe(&mut self) -> Vec<Write> {
        let link @ Link(one, _, other) = self.link();
        let likes = Link(one, Kind::Likes, other);
        match self.random.u8(..7) {
            // A transfer.
            0 | 1 => [one, other].map(|id| self.put(id, Some(self.versions[id]))).into(),
            // Write skew, unless the check holds until the commit.
            2 => vec![Write::CheckVersion { id: one, version: self.versions[one] }, self.put(other, None)],
            // A like that the post's purge must find.
            3 => vec![Write::CheckObject { id: other, exists: true }, self.add(likes)],
            // A move from one group to another, or a swap in a full one.
            4 => vec![Write::Unlink { link: Link(one, Kind::Member, other) }, self.join()],
            // A like, once, that raises a counter.
            5 => vec![
                Write::CheckLink { link: likes, exists: false },
                self.add(likes),
                Write::Increment { link: Link(other, Kind::Tag, (other + 1) % self.ids), delta: 1 },
            ],
            // A block of one pair of ids.
            _ => vec![
                Write::CheckLink { link, exists: self.random.bool() },
                if self.random.bool() { self.add(likes) } else { Write::Unlink { link: likes } },
            ],
        }
    }

    fn several(&mut self, is_isolated: bool) -> Vec<Write> {
        let length = [1, 2, 2, 2, 3, 3, 4, 8][self.random.usize(..8)];
        let has_conditions = is_isolated && self.random.bool();
        let write = |_| match self.random.u8(..8) {
            0 | 1 if has_conditions => self.check(),
            2 if has_conditions => self.add_with_limit(),
            _ => self.write(has_conditions, is_isolated),
        };
        (0..length).map(write).collect()
    }

    fn check(&mut self) -> Write {
        let link @ Link(id, ..) = self.link();
        match self.random.u8(..3) {
            0 => Write::CheckObject { id, exists: self.versions[id] != 0 },
            1 => Write::CheckVersion { id, version: self.versions[id] },
            _ => Write::CheckLink { link, exists: self.random.bool() },
        }
    }

    /// An increment of a purged link is exact only in a cluster that has isolated blocks, so only those have one.
    fn write(&mut self, may_be_refused: bool, may_increment: bool) -> Write {
        let link @ Link(id, kind, _) = self.link();
        let if_version = (may_be_refused && self.one_in(3)).then_some(self.versions[id]);
        match (self.random.u8(..16), kind) {
            (0..=3, _) => self.put(id, if_version),
            (4, _) => Write::Update { id, data: self.data(), if_version },
            (5, _) if may_be_refused => Write::Merge { id, data: self.data() },
            (6, _) => Write::Delete { id },
            (7 | 8, Kind::Tag | Kind::Pin) if may_increment => {
                Write::Increment { link, delta: self.random.i64(-3..=5) }
            }
            (9, Kind::Tag) => Write::Retype { link, to: Kind::Pin },
            (9, Kind::Pin) => Write::Retype { link, to: Kind::Tag },
            (9, Kind::Friend) => Write::Retype { link, to: Kind::Likes },
            (9, _) => Write::Retype { link, to: Kind::Friend },
            (10 | 11, _) | (_, Kind::Member | Kind::MemberOf) => Write::Unlink { link },
            _ => {
                let if_absent = self.one_in(4);
                let keep = (kind.inverse().is_none() && self.one_in(3)).then(|| self.random.usize(1..=2));
                self.add_with(link, if_absent, None, keep)
            }
        }
    }

    fn put(&mut self, id: Id, if_version: Option<u64>) -> Write {
        let ttl = (self.has_ttls && self.one_in(3)).then(|| self.random.u64(1..1000));
        Write::Put { id, data: self.data(), if_version, ttl }
    }

    fn add(&mut self, link: Link) -> Write {
        self.add_with(link, false, None, None)
    }

    fn join(&mut self) -> Write {
        let Link(group, _, person) = self.link();
        self.add_with(Link(group, Kind::Member, person), false, Some(GROUP_LIMIT), None)
    }

    fn add_with_limit(&mut self) -> Write {
        let link = self.link();
        if matches!(link.1, Kind::Member | Kind::MemberOf) {
            return self.join();
        }
        let (if_absent, limit) = (self.one_in(6), self.random.usize(1..=3));
        self.add_with(link, if_absent, Some(limit), None)
    }

    fn add_with(&mut self, link: Link, if_absent: bool, limit: Option<usize>, keep: Option<usize>) -> Write {
        Write::Add { link, time: self.random.u64(..TIMES), data: self.data(), if_absent, limit, keep }
    }

    /// Low ids are the busiest.
    fn link(&mut self) -> Link {
        let id1 = self.random.usize(..self.ids).min(self.random.usize(..self.ids + 2));
        let id2 = (id1 + self.random.usize(1..self.ids)) % self.ids;
        Link(id1, self.kinds[self.random.usize(..self.kinds.len())], id2)
    }

    /// A JSON object with one member, whose name has never been used before.
    fn data(&mut self) -> String {
        self.last_data += 1;
        format!(r#"{{"{}":0}}"#, self.last_data)
    }
}
