//! Every key in the engine. Numbers are big-endian, so that keys sort as the numbers do.

use std::ops::{Range, RangeInclusive};

use liana_model::command::Digest;
use liana_model::list::LinkPosition;
use liana_model::recovery::CopyNumber;
use liana_model::{Id, Key, ShardId};
use smallvec::SmallVec;

pub type RawKey = SmallVec<[u8; 32]>;

/// The keys that lie in both ranges, if there are any.
pub fn overlap(a: &Range<RawKey>, b: &Range<RawKey>) -> Option<Range<RawKey>> {
    let (start, end) = ((&a.start).max(&b.start), (&a.end).min(&b.end));
    (start < end).then(|| start.clone()..end.clone())
}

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

/// Where one [copy](crate::copies) of a shard lies: its state in the graph space, and its log in the log space.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CopyPrefix {
    pub(crate) shard: ShardId,
    pub(crate) copy: CopyNumber,
}

#[derive(Clone, Copy)]
enum Table {
    Progress,
    Members,
    FailoverLog,
    Shape,
    Cursor,
    Outbox,
    Once,
    Item,
    Row,
    Time,
}

impl CopyPrefix {
    pub(crate) const PREFIX: usize = 3;
    pub(crate) const LONGEST_KEY: usize = 32;

    /// `rest` is a key of any area, without its prefix.
    pub(crate) fn key(self, rest: &[u8]) -> RawKey {
        join(&[&self.shard.to_be_bytes(), &[self.copy], rest])
    }

    /// It is inlined so that each part is copied with its length known.
    #[inline(always)]
    fn of(self, table: Table, parts: &[&[u8]]) -> RawKey {
        let (mut key, mut length) = ([0; 32], CopyPrefix::PREFIX + 1);
        let [high, low] = self.shard.to_be_bytes();
        key[..length].copy_from_slice(&[high, low, self.copy, table as u8]);
        for part in parts {
            key[length..][..part.len()].copy_from_slice(part);
            length += part.len();
        }
        RawKey::from_buf_and_len(key, length)
    }

    /// Every key of the area, in either space.
    pub fn all(self) -> Range<RawKey> {
        under(self.key(&[]))
    }

    /// How far the log has been applied.
    pub(crate) fn progress(self) -> RawKey {
        self.of(Table::Progress, &[])
    }

    pub(crate) fn members(self) -> RawKey {
        self.of(Table::Members, &[])
    }

    pub(crate) fn failover_log(self) -> RawKey {
        self.of(Table::FailoverLog, &[])
    }

    /// The last shape that the catalog's shard has committed.
    pub(crate) fn shape(self) -> RawKey {
        self.of(Table::Shape, &[])
    }

    pub(crate) fn cursor(self, from: ShardId) -> RawKey {
        self.of(Table::Cursor, &[&from.to_be_bytes()])
    }

    pub(crate) fn outbox(self) -> Range<RawKey> {
        under(self.of(Table::Outbox, &[]))
    }

    pub(crate) fn inverse_write(self, to: ShardId, sequence: u64) -> RawKey {
        self.of(Table::Outbox, &[&to.to_be_bytes(), &sequence.to_be_bytes()])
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
    pub(crate) fn row(self, list: Key, at: LinkPosition) -> RawKey {
        let (time, id2) = ((!at.time).to_be_bytes(), (!at.id2).to_be_bytes());
        self.of(Table::Row, &[&list.id.to_be_bytes(), &list.kind.to_be_bytes(), &time, &id2])
    }

    pub(crate) fn rows_after(self, list: Key, position: LinkPosition) -> Range<RawKey> {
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

/// The log space.
impl CopyPrefix {
    /// The term, the vote and the start of the log.
    pub(crate) fn log_header(self) -> RawKey {
        self.key(&[])
    }

    pub(crate) fn log_entry(self, index: u64) -> RawKey {
        self.key(&index.to_be_bytes())
    }
}

/// Converts between ranges of keys and ranges of items, to tell what damage has touched.
impl CopyPrefix {
    /// The objects and list heads whose rows may lie in the range.
    pub(crate) fn items_in(self, range: &Range<RawKey>) -> Option<RangeInclusive<Key>> {
        self.keys_in(Table::Item, range)
    }

    /// The long lists whose links may lie in the range.
    pub(crate) fn long_lists_in(self, range: &Range<RawKey>) -> Vec<RangeInclusive<Key>> {
        [Table::Row, Table::Time].into_iter().filter_map(|table| self.keys_in(table, range)).collect()
    }

    pub(crate) fn has_bookkeeping_in(self, range: &Range<RawKey>) -> bool {
        overlap(range, &(self.progress()..self.of(Table::Item, &[]))).is_some()
    }

    pub(crate) fn heads_of(self, items: &RangeInclusive<Key>) -> Range<RawKey> {
        self.rows_of(Table::Item, items)
    }

    pub(crate) fn link_rows_of(self, lists: &RangeInclusive<Key>) -> [Range<RawKey>; 2] {
        [Table::Row, Table::Time].map(|table| self.rows_of(table, lists))
    }

    fn rows_of(self, table: Table, items: &RangeInclusive<Key>) -> Range<RawKey> {
        let prefix = |key: &Key| self.of(table, &[&key.id.to_be_bytes(), &key.kind.to_be_bytes()]);
        prefix(items.start())..under(prefix(items.end())).end
    }

    fn keys_in(self, table: Table, range: &Range<RawKey>) -> Option<RangeInclusive<Key>> {
        let inside = overlap(range, &under(self.of(table, &[])))?;
        Some(key_of_row(&inside.start)..=key_of_row(&inside.end))
    }
}

pub fn id_of_time(key: &[u8]) -> Id {
    key.last_chunk().map_or(0, |bytes| Id::from_be_bytes(*bytes))
}

/// The item that a head, a link's row or a link's time belongs to. A shorter key is padded with zeros.
pub fn key_of_row(key: &[u8]) -> Key {
    let mut bytes = [0; 10];
    bytes.iter_mut().zip(key.iter().skip(CopyPrefix::PREFIX + 1)).for_each(|(to, from)| *to = *from);
    let [id @ .., high, low] = bytes;
    Key::list(Id::from_be_bytes(id), u16::from_be_bytes([high, low]))
}

pub fn position_of_row(key: &[u8]) -> LinkPosition {
    let bits = !key.last_chunk().map_or(0, |bytes| u128::from_be_bytes(*bytes));
    LinkPosition { time: (bits >> 64) as u64, id2: bits as u64 }
}

/// An inverse write's destination and sequence number.
pub fn place_in_outbox(key: &[u8]) -> (ShardId, u64) {
    let [high, low, sequence @ ..] = key.last_chunk::<10>().copied().unwrap_or_default();
    (ShardId::from_be_bytes([high, low]), u64::from_be_bytes(sequence))
}

/// All that a replica has, in either space.
pub fn replica(shard: ShardId) -> Range<RawKey> {
    under(join(&[&shard.to_be_bytes()]))
}

/// In the log space, after every shard: the last shape that each worker has acted on. Each worker has its own row, so
/// that a slow one cannot put an earlier shape in the place of a later one.
pub fn adopted_shapes() -> Range<RawKey> {
    inventory(ShardId::MAX).start..store_damage(1)
}

pub fn adopted_shape(worker: u16) -> RawKey {
    join(&[&ShardId::MAX.to_be_bytes(), &[0], &worker.to_be_bytes()])
}

/// In the log space, after every shard: see [`super::StoreDamage`].
pub fn store_damage(kind: u8) -> RawKey {
    join(&[&ShardId::MAX.to_be_bytes(), &[kind]])
}

/// In the log space, after every shard. It is never set: an idle node deletes it, to learn whether its disk takes writes.
pub fn disk_probe() -> RawKey {
    join(&[&ShardId::MAX.to_be_bytes(), &[0xfe]])
}

/// In the log space, before the shard's areas: a range that holds only the key of its inventory.
pub fn inventory(shard: ShardId) -> Range<RawKey> {
    join(&[&shard.to_be_bytes()])..CopyPrefix { shard, copy: 0 }.log_header()
}

pub fn index_of_entry(key: &[u8]) -> u64 {
    key.last_chunk().map_or(0, |bytes| u64::from_be_bytes(*bytes))
}
