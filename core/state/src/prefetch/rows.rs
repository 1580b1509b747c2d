//! The prefetched rows of one replica, and [`Rows`], through which the state machine makes every read and write, so
//! that the prefetched rows stay up to date.

use std::hash::BuildHasher;
use std::ops::Range;

use bytes::Bytes;
use hashbrown::HashTable;
use liana_engine::{CopyPrefix, RawKey, Result, Space, WriteBatch, decode};
use liana_model::SeededState;
use serde::Serialize;
use serde::de::DeserializeOwned;
use slab::Slab;

use super::Lookahead;
use super::cursors::KnownCursors;
use super::once_filter::OnceFilter;
use crate::object_head::ObjectHead;

/// A cache that has grown past this many rows is freed when it empties.
const FEW_ROWS: usize = 64;
/// To set or delete a row takes about as long as to write this many bytes.
const ROW_OVERHEAD: usize = 256;

/// Where a row is kept, from its reservation to its release.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct RowHandle(u32);

/// The rows that a replica's prepared entries need.
///
/// Under a bulk load the cache has tens of thousands of rows, and a search by key then waits for main memory. So the
/// rows lie in about the order in which they are used, and only reserving a row and applying an entry search by key.
#[derive(Default)]
pub struct RowCache {
    rows: Slab<Row>,
    index: HashTable<RowHandle>,
    value_bytes: usize,
}

struct Row {
    key: RawKey,
    hash: u64,
    /// The outer `None` means that the row has been neither read nor written yet.
    value: Option<Option<Bytes>>,
    /// What was kept of an object for which there was no room. It counts only while there is no `value`.
    head: Option<Box<ObjectHead>>,
    /// How many reservations have not been released.
    reservations: u32,
}

impl Row {
    fn value_bytes(&self) -> usize {
        self.value.iter().flatten().map(Bytes::len).sum()
    }
}

fn hash_of(key: &RawKey) -> u64 {
    SeededState::default().hash_one(&key[..])
}

impl RowCache {
    pub(super) fn table_bytes(&self) -> usize {
        self.rows.len() * (size_of::<Row>() + size_of::<RowHandle>())
    }

    pub(super) fn value_bytes(&self) -> usize {
        self.value_bytes
    }

    /// Keeps the row until the handle is released. Also returns whether the row is new, and so must be read.
    pub(super) fn reserve(&mut self, key: &RawKey) -> (RowHandle, bool) {
        if let Some(handle) = self.find(key) {
            self.rows[handle.0 as usize].reservations += 1;
            return (handle, false);
        }
        let hash = hash_of(key);
        let row = Row { key: RawKey::from_slice(key), hash, value: None, head: None, reservations: 1 };
        let handle = RowHandle(self.rows.insert(row) as u32);
        self.index.insert_unique(hash, handle, |other| self.rows[other.0 as usize].hash);
        (handle, true)
    }

    pub(super) fn release(&mut self, handle: RowHandle) {
        let row = &mut self.rows[handle.0 as usize];
        row.reservations -= 1;
        if row.reservations > 0 {
            return;
        }
        let row = self.rows.remove(handle.0 as usize);
        self.value_bytes -= row.value_bytes();
        self.index.find_entry(row.hash, |other| *other == handle).ok().expect("each row is indexed").remove();
        if self.rows.is_empty() && self.rows.capacity() > FEW_ROWS {
            *self = RowCache::default();
        }
    }

    /// Takes the result of a read, unless a write has overtaken it.
    pub(super) fn fill(&mut self, handle: RowHandle, value: Option<Bytes>) {
        if self.value(handle).is_none() {
            self.set(handle, value);
        }
    }

    pub(super) fn fill_head(&mut self, handle: RowHandle, head: Box<ObjectHead>) {
        self.rows[handle.0 as usize].head = Some(head);
    }

    /// `None` if the row has been neither read nor written yet.
    pub(super) fn value(&self, handle: RowHandle) -> Option<&Option<Bytes>> {
        self.rows[handle.0 as usize].value.as_ref()
    }

    fn find(&self, key: &RawKey) -> Option<RowHandle> {
        self.index.find(hash_of(key), |handle| self.rows[handle.0 as usize].key == *key).copied()
    }

    fn get(&self, key: &RawKey) -> Option<&Option<Bytes>> {
        self.value(self.find(key)?)
    }

    fn note_put(&mut self, key: &RawKey, value: &Bytes) {
        fail::fail_point!("stale-prefetch", |_| ());
        self.update(key, || Some(value.clone()));
    }

    /// Passes a write on to the row, if the cache has the row.
    fn update(&mut self, key: &RawKey, value: impl FnOnce() -> Option<Bytes>) {
        if let Some(handle) = self.find(key) {
            self.set(handle, value());
        }
    }

    fn set(&mut self, handle: RowHandle, value: Option<Bytes>) {
        let row = &mut self.rows[handle.0 as usize];
        self.value_bytes -= row.value_bytes();
        row.value = Some(value);
        self.value_bytes += row.value_bytes();
    }
}

/// A replica's rows in the graph space, including the writes that have not reached the engine yet.
pub struct Rows<'a> {
    batch: &'a mut WriteBatch,
    cache: &'a mut RowCache,
    once_filter: &'a mut OnceFilter,
    cursors: &'a mut KnownCursors,
    written: usize,
}

impl<'a> Rows<'a> {
    pub fn new(batch: &'a mut WriteBatch, lookahead: &'a mut Lookahead) -> Rows<'a> {
        let Lookahead { rows: cache, once_filter, cursors, .. } = lookahead;
        Rows { batch, cache, once_filter, cursors, written: 0 }
    }

    /// How much the entry has written so far, in bytes. Every replica counts the same.
    pub fn written(&self) -> usize {
        self.written
    }

    pub fn get(&self, key: RawKey) -> Result<Option<Bytes>> {
        if self.once_filter.excludes(&key) {
            return Ok(None);
        }
        if let Some(row) = self.cursors.get(&key) {
            return Ok(Some(row.clone()));
        }
        match self.cache.get(&key) {
            Some(value) => Ok(value.clone()),
            None => self.batch.get(key),
        }
    }

    /// Reads an object, but not its data.
    pub(crate) fn object_head(&self, key: RawKey) -> Result<Option<ObjectHead>> {
        Ok(match self.cache.find(&key).map(|handle| &self.cache.rows[handle.0 as usize]) {
            Some(Row { value: Some(row), .. }) => row.as_deref().and_then(ObjectHead::of),
            Some(Row { head: Some(head), .. }) => Some(ObjectHead::clone(head)),
            _ => self.batch.get(key)?.as_deref().and_then(ObjectHead::of),
        })
    }

    /// For scans, which the cache cannot answer.
    pub fn batch(&self) -> &WriteBatch {
        self.batch
    }

    pub fn load<T: DeserializeOwned>(&self, key: RawKey) -> Result<Option<T>> {
        self.get(key)?.map(|bytes| decode(&bytes)).transpose()
    }

    pub fn put(&mut self, key: RawKey, value: impl Into<Bytes>) {
        let value = value.into();
        self.written += ROW_OVERHEAD + value.len();
        self.cache.note_put(&key, &value);
        self.once_filter.note_put(&key);
        self.cursors.note_put(&key, &value);
        self.batch.put(Space::Graph, key, value);
    }

    pub fn save(&mut self, key: RawKey, value: &impl Serialize) {
        let value = self.batch.encode(value);
        self.put(key, value);
    }

    /// Saves a row of the feed, and returns its encoded size. No command reads the feed, so the cache has none of it.
    pub fn append_to_feed(&mut self, key: RawKey, value: &impl Serialize) -> usize {
        let value = self.batch.encode(value);
        let bytes = value.len();
        self.written += ROW_OVERHEAD + bytes;
        self.batch.put(Space::Feed, key, value);
        bytes
    }

    pub fn put_in_feed_space(&mut self, key: RawKey, value: Bytes) {
        self.batch.put(Space::Feed, key, value);
    }

    /// See [`WriteBatch::make_room`].
    pub fn make_room(&mut self) -> Result<()> {
        self.batch.make_room()
    }

    pub fn trim_feed(&mut self, range: Range<RawKey>) {
        self.batch.clear(Space::Feed, range);
    }

    pub fn delete(&mut self, key: RawKey) {
        self.written += ROW_OVERHEAD;
        self.cache.update(&key, || None);
        self.cursors.note_delete(&key);
        self.batch.delete(Space::Graph, key);
    }

    /// Deletes the `ONCE` keys of these periods. Those of all earlier periods must be gone already.
    pub fn clear_once_keys(&mut self, prefix: CopyPrefix, periods: Range<u64>) {
        self.once_filter.forget_before(periods.end);
        let range = prefix.once_in(periods);
        let rows = self.cache.rows.iter().filter(|(_, row)| range.contains(&row.key));
        let cleared: Vec<_> = rows.map(|(at, _)| RowHandle(at as u32)).collect();
        for handle in cleared {
            self.cache.set(handle, None);
        }
        self.batch.clear(Space::Graph, range);
    }
}
