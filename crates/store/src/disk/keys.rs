//! Every key in the engine. Numbers are big-endian, so that keys sort as the numbers do.

use std::ops::Range;

use liana_graph::command::Digest;
use liana_graph::list::Position;
use liana_graph::{Id, Key, ShardId};
use smallvec::SmallVec;

pub type RawKey = SmallVec<[u8; 32]>;

fn join(parts: &[&[u8]]) -> RawKey {
    let mut key = RawKey::new();
    parts.iter().for_each(|part| key.extend_from_slice(part));
    key
}

/// All the keys that start with `prefix`.
fn under(prefix: RawKey) -> Range<RawKey> {
    let mut end = prefix.clone();
    end.resize(32, 0xff);
    prefix..end
}

/// Where a shard's state lies in the graph space. A shard has two areas, so that a snapshot can be
/// received into one while the other still answers reads.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Area {
    pub(crate) shard: ShardId,
    pub(crate) second: bool,
}

#[derive(Clone, Copy)]
enum Table {
    Progress,
    Account,
    Duty,
    Once,
    Item,
    Row,
    Time,
    Members,
    Shape,
}

impl Area {
    pub(crate) const PREFIX: usize = 3;

    pub(crate) fn other(self) -> Area {
        Area { second: !self.second, ..self }
    }

    /// `rest` is a key of any area, without its prefix.
    pub(crate) fn key(self, rest: &[u8]) -> RawKey {
        join(&[&self.shard.to_be_bytes(), &[self.second.into()], rest])
    }

    /// It is inlined so that each part is copied with its length known.
    #[inline(always)]
    fn of(self, table: Table, parts: &[&[u8]]) -> RawKey {
        let (mut key, mut length) = ([0; 32], Area::PREFIX + 1);
        let [high, low] = self.shard.to_be_bytes();
        key[..length].copy_from_slice(&[high, low, self.second.into(), table as u8]);
        for part in parts {
            key[length..][..part.len()].copy_from_slice(part);
            length += part.len();
        }
        RawKey::from_buf_and_len(key, length)
    }

    pub(crate) fn all(self) -> Range<RawKey> {
        under(self.key(&[]))
    }

    /// How far the log has been applied.
    pub(crate) fn progress(self) -> RawKey {
        self.of(Table::Progress, &[])
    }

    pub(crate) fn members(self) -> RawKey {
        self.of(Table::Members, &[])
    }

    /// The last shape that the catalog's shard has committed.
    pub(crate) fn shape(self) -> RawKey {
        self.of(Table::Shape, &[])
    }

    pub(crate) fn account(self, with: ShardId) -> RawKey {
        self.of(Table::Account, &[&with.to_be_bytes()])
    }

    pub(crate) fn accounts(self) -> Range<RawKey> {
        under(self.of(Table::Account, &[]))
    }

    pub(crate) fn duty(self, to: ShardId, number: u64) -> RawKey {
        self.of(Table::Duty, &[&to.to_be_bytes(), &number.to_be_bytes()])
    }

    pub(crate) fn once(self, era: u64, digest: &Digest) -> RawKey {
        self.of(Table::Once, &[&era.to_be_bytes(), digest])
    }

    pub(crate) fn once_before(self, era: u64) -> Range<RawKey> {
        self.of(Table::Once, &[])..self.of(Table::Once, &[&era.to_be_bytes()])
    }

    /// An object's state, or a list's head.
    pub(crate) fn item(self, key: Key) -> RawKey {
        self.of(Table::Item, &[&key.id.to_be_bytes(), &key.kind.to_be_bytes()])
    }

    pub(crate) fn items_from(self, key: Key) -> Range<RawKey> {
        self.item(key)..under(self.of(Table::Item, &[])).end
    }

    /// A link's data, for a list too long for its head. Rows sort in list order.
    pub(crate) fn row(self, list: Key, at: Position) -> RawKey {
        let (time, id2) = ((!at.time).to_be_bytes(), (!at.id2).to_be_bytes());
        self.of(Table::Row, &[&list.id.to_be_bytes(), &list.kind.to_be_bytes(), &time, &id2])
    }

    pub(crate) fn rows_after(self, list: Key, position: Position) -> Range<RawKey> {
        let mut start = self.row(list, position);
        start.push(0);
        start..under(self.of(Table::Row, &[&list.id.to_be_bytes(), &list.kind.to_be_bytes()])).end
    }

    /// A link's time, which leads to its row.
    pub(crate) fn time(self, list: Key, id2: Id) -> RawKey {
        self.of(Table::Time, &[&list.id.to_be_bytes(), &list.kind.to_be_bytes(), &id2.to_be_bytes()])
    }

    pub(crate) fn times_from(self, list: Key, id2: Id) -> Range<RawKey> {
        self.time(list, id2)
            ..under(self.of(Table::Time, &[&list.id.to_be_bytes(), &list.kind.to_be_bytes()])).end
    }
}

pub fn id_of_time(key: &[u8]) -> Id {
    key.last_chunk().map_or(0, |bytes| Id::from_be_bytes(*bytes))
}

pub fn key_of_item(key: &[u8]) -> Key {
    let [id @ .., high, low] = key.last_chunk::<10>().copied().unwrap_or_default();
    Key::list(Id::from_be_bytes(id), u16::from_be_bytes([high, low]))
}

pub fn position_of_row(key: &[u8]) -> Position {
    let bits = !key.last_chunk().map_or(0, |bytes| u128::from_be_bytes(*bytes));
    Position { time: (bits >> 64) as u64, id2: bits as u64 }
}

pub fn shard_of_account(key: &[u8]) -> ShardId {
    key.last_chunk().map_or(0, |bytes| ShardId::from_be_bytes(*bytes))
}

/// All that a replica has, in either space.
pub fn replica(shard: ShardId) -> Range<RawKey> {
    under(join(&[&shard.to_be_bytes()]))
}

/// In the log space, after every shard: the last shape that the node has acted on.
pub fn adopted_shape() -> RawKey {
    join(&[&ShardId::MAX.to_be_bytes()])
}

/// In the log space, after every shard: see [`super::StoreDamage`].
pub fn store_damage(kind: u8) -> RawKey {
    join(&[&ShardId::MAX.to_be_bytes(), &[kind]])
}

/// In the log space: a replica's term, vote and the start of its log.
pub fn log_header(shard: ShardId) -> RawKey {
    join(&[&shard.to_be_bytes()])
}

pub fn log_entry(shard: ShardId, index: u64) -> RawKey {
    join(&[&shard.to_be_bytes(), &index.to_be_bytes()])
}

pub fn index_of_entry(key: &[u8]) -> u64 {
    key.last_chunk().map_or(0, |bytes| u64::from_be_bytes(*bytes))
}
