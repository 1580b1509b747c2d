//! Every key in the engine. Numbers are big-endian, so that keys sort as the numbers do.
//!
//! A copy's keys all start with its [`CopyPrefix`], which is the shard's number and the copy's, so one range deletion
//! removes a copy. In the graph space and the feed space, the next byte names a table:
//!
//! ```text
//! graph space   shard copy AppliedState                          the last entry applied, and the counters
//!               shard copy Members
//!               shard copy FailoverLog
//!               shard copy FailoverLog   "g"                     the versions that each primary handed out
//!               shard copy FailoverLog   "s"                     the histories that this one supersedes
//!               shard copy FailoverLog   "t" version term        how a term ended
//!               shard copy ClusterConfig                         only on the catalog's shard
//!               shard copy ClusterConfig "c"                     the latest cut of a backup
//!               shard copy ClusterConfig "c" page                a full page of that cut's late writes
//!               shard copy ClusterConfig "u"                     when the last watch on a link ends
//!               shard copy ClusterConfig "v"                     the latest deadline that any object has had
//!               shard copy ClusterConfig "ve"                    no object has an earlier deadline
//!               shard copy ClusterConfig "vc"                    the latest deadline that a cached object may lack
//!               shard copy ClusterConfig "w" name                a fence's number
//!               shard copy ClusterConfig "x" deadline id         the size of an object that expires
//!               shard copy ClusterConfig "y"                     the latest bulk load
//!               shard copy ClusterConfig "z"                     for how long locks have stopped the shard's age
//!               shard copy ClusterConfig "z" kind hash           a record of an isolated block, or a parked write
//!               shard copy OutboxCursor  source
//!               shard copy Outbox        destination sequence    an inverse write
//!               shard copy Once          period digest           the reply to a write with a ONCE key
//!               shard copy Once          period id1 type id2     a watch on a link
//!               shard copy FeedSegments                          the change feed's closed segments
//!               shard copy Purge         version                 a purge that has not finished
//!               shard copy Item          id type                 an object, or a list's head
//!               shard copy LinkRow       id1 type !time !id2     a long list's link, newest first
//!               shard copy LinkTime      id1 type id2            that link's time and version
//!
//! feed space    shard copy Feed          version sequence        some entries of the feed, under the last one's id
//!               shard copy Feed          2^64-1 index            a chunk that a bulk load has staged
//!
//! log space     shard                                            the inventory of the shard's copies
//!               shard copy                                       the log's header
//!               shard copy 0                                     a second copy of the position and the age in AppliedState
//!               shard copy index                                 a log entry
//!               0xffff ...                                       rows about the node itself
//! ```

use std::ops::{Range, RangeInclusive};

use liana_model::command::Digest;
use liana_model::expiry::Expiry;
use liana_model::feed::FeedId;
use liana_model::list::LinkPosition;
use liana_model::recovery::CopyNumber;
use liana_model::{Id, Key, ShardId, Version};
use smallvec::SmallVec;

/// No key is longer than this.
pub const MAX_KEY_BYTES: usize = 32;

/// A key as the engine sees it. Every key fits without an allocation.
pub type RawKey = SmallVec<[u8; MAX_KEY_BYTES]>;

/// A range in the form that [`Read::scan`](super::Read::scan) takes.
pub fn borrow(range: &Range<RawKey>) -> Range<&[u8]> {
    &range.start[..]..&range.end[..]
}

/// The keys that lie in both ranges, if there are any.
pub fn overlap(a: &Range<RawKey>, b: &Range<RawKey>) -> Option<Range<RawKey>> {
    let start = (&a.start).max(&b.start);
    let end = (&a.end).min(&b.end);
    if start < end { Some(start.clone()..end.clone()) } else { None }
}

fn join(parts: &[&[u8]]) -> RawKey {
    let mut key = RawKey::new();
    parts.iter().for_each(|part| key.extend_from_slice(part));
    key
}

/// All the keys that start with `prefix`.
fn with_prefix(prefix: RawKey) -> Range<RawKey> {
    let mut end = prefix.clone();
    end.resize(MAX_KEY_BYTES, 0xff);
    prefix..end
}

/// The key prefix of one copy of a shard. The copy's state lies under it in the graph space and the feed space, and
/// its log in the log space.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CopyPrefix {
    pub shard: ShardId,
    pub copy: CopyNumber,
}

/// The discriminants are on disk, so the order of the variants must not change.
#[derive(Clone, Copy)]
enum Table {
    AppliedState,
    Members,
    FailoverLog,
    ClusterConfig,
    OutboxCursor,
    Outbox,
    Once,
    Purge,
    FeedSegments,
    Item,
    LinkRow,
    LinkTime,
    Feed,
}

impl CopyPrefix {
    /// The length of an encoded prefix.
    pub const LENGTH: usize = 3;

    /// Puts the prefix before the rest of a key.
    pub fn key(self, rest: &[u8]) -> RawKey {
        join(&[&self.shard.to_be_bytes(), &[self.copy], rest])
    }

    /// This function is inlined so that each part is copied with its length known.
    #[inline(always)]
    fn table_key(self, table: Table, parts: &[&[u8]]) -> RawKey {
        let mut key = [0; MAX_KEY_BYTES];
        let mut length = CopyPrefix::LENGTH + 1;
        let [high, low] = self.shard.to_be_bytes();
        key[..length].copy_from_slice(&[high, low, self.copy, table as u8]);
        for part in parts {
            key[length..][..part.len()].copy_from_slice(part);
            length += part.len();
        }
        RawKey::from_buf_and_len(key, length)
    }

    /// Every key of the copy, in any space.
    pub fn all(self) -> Range<RawKey> {
        with_prefix(self.key(&[]))
    }

    /// How far the log has been applied.
    pub fn applied_state(self) -> RawKey {
        self.table_key(Table::AppliedState, &[])
    }

    /// See `StateMachine::highest_type`. The tables' numbers are frozen, so
    /// the row shares one.
    pub fn highest_type(self) -> RawKey {
        self.table_key(Table::ClusterConfig, &[b"t"])
    }

    /// See [`liana_model::survivor`].
    pub fn survivor(self) -> RawKey {
        self.table_key(Table::ClusterConfig, &[b"s"])
    }

    pub fn watches_until(self) -> RawKey {
        self.table_key(Table::ClusterConfig, &[b"u"])
    }

    pub fn fence(self, name: u64) -> RawKey {
        self.table_key(Table::ClusterConfig, &[b"w", &name.to_be_bytes()])
    }

    pub fn types_reserved_in(self) -> RawKey {
        self.table_key(Table::ClusterConfig, &[b"r"])
    }

    pub fn cut(self) -> RawKey {
        self.table_key(Table::ClusterConfig, &[b"c"])
    }

    pub fn late_writes(self, page: u64) -> RawKey {
        self.table_key(Table::ClusterConfig, &[b"c", &page.to_be_bytes()])
    }

    pub fn members(self) -> RawKey {
        self.table_key(Table::Members, &[])
    }

    pub fn failover_log(self) -> RawKey {
        self.table_key(Table::FailoverLog, &[])
    }

    pub fn superseded_histories(self) -> RawKey {
        self.table_key(Table::FailoverLog, &[b"s"])
    }

    pub fn version_gaps(self) -> RawKey {
        self.table_key(Table::FailoverLog, &[b"g"])
    }

    pub fn ended_term(self, version: Version, term: u64) -> RawKey {
        self.table_key(Table::FailoverLog, &[b"t", &version.to_be_bytes(), &term.to_be_bytes()])
    }

    pub fn ended_terms_from(self, version: Version) -> Range<RawKey> {
        self.ended_term(version, 0)..with_prefix(self.table_key(Table::FailoverLog, &[b"t"])).end
    }

    /// The last cluster config that the catalog's shard has committed.
    pub fn cluster_config(self) -> RawKey {
        self.table_key(Table::ClusterConfig, &[])
    }

    pub fn outbox_cursor(self, from: ShardId) -> RawKey {
        self.table_key(Table::OutboxCursor, &[&from.to_be_bytes()])
    }

    pub fn outbox(self) -> Range<RawKey> {
        with_prefix(self.table_key(Table::Outbox, &[]))
    }

    pub fn outbox_write(self, to: ShardId, sequence: u64) -> RawKey {
        self.table_key(Table::Outbox, &[&to.to_be_bytes(), &sequence.to_be_bytes()])
    }

    pub fn once(self, period: u64, digest: &Digest) -> RawKey {
        self.table_key(Table::Once, &[&period.to_be_bytes(), digest])
    }

    /// The key is longer than that of any `ONCE` key.
    pub fn link_watch(self, period: u64, list: Key, id2: Id) -> RawKey {
        let (id1, kind) = (list.id.to_be_bytes(), list.kind.to_be_bytes());
        self.table_key(Table::Once, &[&period.to_be_bytes(), &id1, &kind, &id2.to_be_bytes()])
    }

    pub fn once_in(self, periods: Range<u64>) -> Range<RawKey> {
        let first_key_of = |period: u64| self.table_key(Table::Once, &[&period.to_be_bytes()]);
        first_key_of(periods.start)..first_key_of(periods.end)
    }

    pub fn purges(self) -> Range<RawKey> {
        with_prefix(self.table_key(Table::Purge, &[]))
    }

    pub fn purge(self, version: Version) -> RawKey {
        self.table_key(Table::Purge, &[&version.to_be_bytes()])
    }

    /// An object's state, or a list's head.
    pub fn item(self, key: Key) -> RawKey {
        self.table_key(Table::Item, &[&key.id.to_be_bytes(), &key.kind.to_be_bytes()])
    }

    pub fn items_from(self, key: Key) -> Range<RawKey> {
        self.item(key)..with_prefix(self.table_key(Table::Item, &[])).end
    }

    /// A link's data, for a list that is too long for its head. The bits are inverted so that the newest link sorts
    /// first.
    pub fn link_row(self, list: Key, at: LinkPosition) -> RawKey {
        let time = (!at.time).to_be_bytes();
        let id2 = (!at.id2).to_be_bytes();
        self.table_key(Table::LinkRow, &[&list.id.to_be_bytes(), &list.kind.to_be_bytes(), &time, &id2])
    }

    pub fn link_rows_after(self, list: Key, position: LinkPosition) -> Range<RawKey> {
        let mut start = self.link_row(list, position);
        start.push(0);
        start
            ..with_prefix(self.table_key(Table::LinkRow, &[&list.id.to_be_bytes(), &list.kind.to_be_bytes()]))
                .end
    }

    /// The rows of the links before the position, or of all the links.
    pub fn link_rows_before(self, list: Key, position: Option<LinkPosition>) -> Range<RawKey> {
        let all = self.link_rows_after(list, LinkPosition::TOP);
        all.start..position.map_or(all.end, |position| self.link_row(list, position))
    }

    /// A link's time, by which its link row is found.
    pub fn link_time(self, list: Key, id2: Id) -> RawKey {
        self.table_key(
            Table::LinkTime,
            &[&list.id.to_be_bytes(), &list.kind.to_be_bytes(), &id2.to_be_bytes()],
        )
    }

    pub fn link_times_from(self, list: Key, id2: Id) -> Range<RawKey> {
        self.link_time(list, id2)
            ..with_prefix(
                self.table_key(Table::LinkTime, &[&list.id.to_be_bytes(), &list.kind.to_be_bytes()]),
            )
            .end
    }
}

/// The index of [deadlines](liana_model::expiry).
impl CopyPrefix {
    /// No deadline in the index is later than this row says.
    pub fn latest_deadline(self) -> RawKey {
        self.table_key(Table::ClusterConfig, &[b"v"])
    }

    /// No deadline in the index is earlier than this row says.
    pub fn earliest_deadline(self) -> RawKey {
        self.table_key(Table::ClusterConfig, &[b"ve"])
    }

    /// This row exists while caches may hold objects from format 11, which lack their deadlines.
    pub fn latest_uncached_deadline(self) -> RawKey {
        self.table_key(Table::ClusterConfig, &[b"vc"])
    }

    /// One object's row in the index.
    pub fn expiry(self, Expiry { deadline, id }: Expiry) -> RawKey {
        self.table_key(Table::ClusterConfig, &[b"x", &deadline.to_be_bytes(), &id.to_be_bytes()])
    }
}

/// The records of [isolated blocks](liana_model::isolation).
impl CopyPrefix {
    /// For how long locks have stopped the shard's age.
    pub fn stopped_age(self) -> RawKey {
        self.table_key(Table::ClusterConfig, &[b"z"])
    }

    pub fn isolation_records(self, kind: u8) -> Range<RawKey> {
        with_prefix(self.table_key(Table::ClusterConfig, &[b"z", &[kind]]))
    }

    pub fn isolation_record(self, kind: u8, hash: u128) -> RawKey {
        self.table_key(Table::ClusterConfig, &[b"z", &[kind], &hash.to_be_bytes()])
    }
}

/// Undoes [`CopyPrefix::expiry`].
pub fn expiry_of_key(key: &[u8]) -> Expiry {
    let bits = key.last_chunk().map_or(0, |bytes| u128::from_be_bytes(*bytes));
    Expiry { deadline: (bits >> 64) as u64, id: bits as u64 }
}

/// The change feed.
impl CopyPrefix {
    pub fn feed_segments(self) -> RawKey {
        self.table_key(Table::FeedSegments, &[])
    }

    /// The row whose last entry has this id.
    pub fn feed_row(self, last: FeedId) -> RawKey {
        self.table_key(Table::Feed, &[&last.version.to_be_bytes(), &last.sequence.to_be_bytes()])
    }

    /// The rows whose last entry has an id above `after`, and at most `through`.
    pub fn feed_rows(self, after: FeedId, through: FeedId) -> Range<RawKey> {
        let key_after = |id| join(&[&self.feed_row(id), &[0]]);
        key_after(after)..key_after(through)
    }
}

/// A [bulk load](liana_model::load).
impl CopyPrefix {
    pub fn load(self) -> RawKey {
        self.table_key(Table::ClusterConfig, &[b"y"])
    }

    /// A chunk is written once and soon dropped, as the feed is. In the graph space, its files would overlap the tables
    /// that are made from it, and compactions would rewrite both.
    pub fn staged_chunk(self, index: u64) -> RawKey {
        self.feed_row(FeedId { version: Version::MAX, sequence: index })
    }

    pub fn staged_chunks(self) -> Range<RawKey> {
        with_prefix(self.table_key(Table::Feed, &[&Version::MAX.to_be_bytes()]))
    }
}

/// The log space.
impl CopyPrefix {
    /// The term, the vote and the summary of the log.
    pub fn log_header(self) -> RawKey {
        self.key(&[])
    }

    /// It is in this space so that it never shares a block with the first copy.
    pub fn second_position(self) -> RawKey {
        self.key(&[0])
    }

    /// The entry of the log with this index.
    pub fn log_entry(self, index: u64) -> RawKey {
        self.key(&index.to_be_bytes())
    }
}

/// Converts between ranges of keys and ranges of items, to tell what damage has touched.
impl CopyPrefix {
    /// The objects and list heads whose rows may lie in the range.
    pub fn items_in(self, range: &Range<RawKey>) -> Option<RangeInclusive<Key>> {
        self.keys_in(Table::Item, range)
    }

    /// The long lists whose links may lie in the range.
    pub fn long_lists_in(self, range: &Range<RawKey>) -> Vec<RangeInclusive<Key>> {
        [Table::LinkRow, Table::LinkTime].into_iter().filter_map(|table| self.keys_in(table, range)).collect()
    }

    /// Whether the range touches any *bookkeeping*, which is every table that holds neither objects nor links.
    pub fn has_bookkeeping_in(self, range: &Range<RawKey>) -> bool {
        overlap(range, &(self.applied_state()..self.table_key(Table::Item, &[]))).is_some()
    }

    /// The rows of which a recovery keeps even a stale version: the highest type, the outbox and its cursors, the `ONCE`
    /// keys and the purges; and all objects and links. A new history writes the other rows afresh.
    pub fn kept_by_recovery(self) -> [Range<RawKey>; 2] {
        [
            self.highest_type()..self.feed_segments(),
            self.table_key(Table::Item, &[])..with_prefix(self.table_key(Table::LinkTime, &[])).end,
        ]
    }

    /// The rows that keep a write from being made twice.
    pub fn cursors_outbox_and_keys(self) -> Range<RawKey> {
        self.table_key(Table::OutboxCursor, &[])..self.purges().start
    }

    pub fn heads_of(self, items: &RangeInclusive<Key>) -> Range<RawKey> {
        self.rows_of(Table::Item, items)
    }

    pub fn link_rows_of(self, lists: &RangeInclusive<Key>) -> [Range<RawKey>; 2] {
        [Table::LinkRow, Table::LinkTime].map(|table| self.rows_of(table, lists))
    }

    fn rows_of(self, table: Table, items: &RangeInclusive<Key>) -> Range<RawKey> {
        let first_key_of =
            |key: &Key| self.table_key(table, &[&key.id.to_be_bytes(), &key.kind.to_be_bytes()]);
        first_key_of(items.start())..with_prefix(first_key_of(items.end())).end
    }

    fn keys_in(self, table: Table, range: &Range<RawKey>) -> Option<RangeInclusive<Key>> {
        let inside = overlap(range, &with_prefix(self.table_key(table, &[])))?;
        Some(item_of_row(&inside.start)..=item_of_row(&inside.end))
    }
}

pub(super) fn is_feed_row(key: &[u8]) -> bool {
    key.get(CopyPrefix::LENGTH) == Some(&(Table::Feed as u8))
}

/// The id2 in the key of a link time.
pub fn id2_of_link_time(key: &[u8]) -> Id {
    key.last_chunk().map_or(0, |bytes| Id::from_be_bytes(*bytes))
}

/// The item that a head, a link row or a link time belongs to. A shorter key is padded with zeros.
pub fn item_of_row(key: &[u8]) -> Key {
    let mut bytes = [0; 10];
    bytes.iter_mut().zip(key.iter().skip(CopyPrefix::LENGTH + 1)).for_each(|(to, from)| *to = *from);
    let [id @ .., high, low] = bytes;
    Key::list(Id::from_be_bytes(id), u16::from_be_bytes([high, low]))
}

pub fn position_of_link_row(key: &[u8]) -> LinkPosition {
    let bits = !key.last_chunk().map_or(0, |bytes| u128::from_be_bytes(*bytes));
    LinkPosition { time: (bits >> 64) as u64, id2: bits as u64 }
}

pub fn period_of_once_key(key: &[u8]) -> u64 {
    key[CopyPrefix::LENGTH + 1..].first_chunk().map_or(0, |bytes| u64::from_be_bytes(*bytes))
}

pub fn version_of_purge(key: &[u8]) -> Version {
    key.last_chunk().map_or(0, |bytes| Version::from_be_bytes(*bytes))
}

/// The version of the last entry in a row of the change feed.
pub fn version_of_feed_row(key: &[u8]) -> Version {
    id_of_feed_row(key).version
}

/// The id in the key of a row of the change feed.
pub fn id_of_feed_row(key: &[u8]) -> FeedId {
    let id = key.last_chunk().map_or(0, |id| u128::from_be_bytes(*id));
    FeedId { version: (id >> 64) as Version, sequence: id as u64 }
}

/// The period and the digest, if this key of the graph space is that of a `ONCE` key's row.
pub fn parse_once_key(key: &[u8]) -> Option<(u64, &Digest)> {
    let (period, digest) =
        key.get(CopyPrefix::LENGTH..)?.strip_prefix(&[Table::Once as u8])?.split_first_chunk()?;
    Some((u64::from_be_bytes(*period), digest.try_into().ok()?))
}

/// The source, if this key of the graph space is that of an outbox cursor.
pub fn parse_cursor_key(key: &[u8]) -> Option<ShardId> {
    let source = key.get(CopyPrefix::LENGTH..)?.strip_prefix(&[Table::OutboxCursor as u8])?;
    Some(ShardId::from_be_bytes(source.try_into().ok()?))
}

/// An inverse write's destination and sequence number.
pub fn parse_outbox_key(key: &[u8]) -> (ShardId, u64) {
    let [high, low, sequence @ ..] = key.last_chunk::<10>().copied().unwrap_or_default();
    (ShardId::from_be_bytes([high, low]), u64::from_be_bytes(sequence))
}

/// Every key that a node has for a shard, in any space: all of its copies, and their inventory.
pub fn replica(shard: ShardId) -> Range<RawKey> {
    with_prefix(join(&[&shard.to_be_bytes()]))
}

/// In the log space, after every shard: the last cluster config that each worker has acted on. Each worker has its own
/// row, so that a slow worker cannot put an earlier config in the place of a later one.
pub fn adopted_configs() -> Range<RawKey> {
    inventory(ShardId::MAX).start..store_damage(1)
}

pub fn adopted_config(worker: u16) -> RawKey {
    join(&[&ShardId::MAX.to_be_bytes(), &[0], &worker.to_be_bytes()])
}

/// In the log space, after every shard: see [`super::StoreDamage`].
pub fn store_damage(kind: u8) -> RawKey {
    join(&[&ShardId::MAX.to_be_bytes(), &[kind]])
}

/// In the log space, after every shard: a range that holds only the disk's [`SealKey`](liana_model::seal::SealKey).
pub fn seal_key() -> Range<RawKey> {
    with_prefix(join(&[&ShardId::MAX.to_be_bytes(), &[0xf0]]))
}

/// In the log space, after every shard: the leaders' incarnations, as each worker last heard of them.
pub fn incarnations() -> Range<RawKey> {
    with_prefix(join(&[&ShardId::MAX.to_be_bytes(), &[0xfd]]))
}

/// In the log space, after every shard: one row with what the node has seen of the other leaders' processes.
pub fn peer_records() -> Range<RawKey> {
    with_prefix(join(&[&ShardId::MAX.to_be_bytes(), &[0xe0]]))
}

/// In the log space, after every shard: each worker's last sighting of each leader on whose word it has relied.
pub fn sightings() -> Range<RawKey> {
    with_prefix(join(&[&ShardId::MAX.to_be_bytes(), &[0xe1]]))
}

pub fn sighting(worker: u16, leader: liana_model::NodeId) -> RawKey {
    join(&[&sightings().start, &worker.to_be_bytes(), &leader.to_be_bytes()])
}

pub fn incarnations_of(worker: u16) -> RawKey {
    join(&[&incarnations().start, &worker.to_be_bytes()])
}

/// In the log space, after every shard. It is never set: an idle node deletes it, to learn whether its disk takes
/// writes.
pub fn disk_probe() -> RawKey {
    join(&[&ShardId::MAX.to_be_bytes(), &[0xfe]])
}

/// In the log space, before the shard's copies: a range that holds only the key of the shard's inventory.
pub fn inventory(shard: ShardId) -> Range<RawKey> {
    join(&[&shard.to_be_bytes()])..CopyPrefix { shard, copy: 0 }.log_header()
}

pub fn index_of_entry(key: &[u8]) -> u64 {
    key.last_chunk().map_or(0, |bytes| u64::from_be_bytes(*bytes))
}
