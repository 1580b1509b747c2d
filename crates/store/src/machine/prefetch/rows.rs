//! The prefetched rows of one replica, and the state machine's only way to its rows, which keeps them current.

use std::collections::hash_map::Entry;
use std::ops::Range;

use bytes::Bytes;
use liana_graph::Map;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::disk::{Draft, RawKey, Result, Space, decode};

/// A table that has grown past this many slots is freed when it empties.
const SMALL_TABLE: usize = 64;

#[derive(Default)]
pub struct RowCache {
    rows: Map<RawKey, Row>,
    value_bytes: usize,
}

struct Row {
    /// The outer `None` means that the row has been neither read nor written yet.
    value: Option<Option<Bytes>>,
    /// The number of the last entry that needs it.
    needed_by: u64,
}

impl Row {
    fn value_bytes(&self) -> usize {
        self.value.iter().flatten().map(Bytes::len).sum()
    }
}

impl RowCache {
    pub(super) fn table_bytes(&self) -> usize {
        self.rows.len() * size_of::<(RawKey, Row)>()
    }

    pub(super) fn value_bytes(&self) -> usize {
        self.value_bytes
    }

    /// Keeps the row until that entry has been applied. Returns whether it is new, and so must be read.
    pub(super) fn reserve(&mut self, key: &RawKey, entry: u64) -> bool {
        match self.rows.entry(key.clone()) {
            Entry::Occupied(mut row) => {
                row.get_mut().needed_by = entry;
                false
            }
            Entry::Vacant(slot) => {
                slot.insert(Row { value: None, needed_by: entry });
                true
            }
        }
    }

    pub(super) fn release(&mut self, key: &RawKey, entry: u64) {
        if let Entry::Occupied(row) = self.rows.entry(key.clone())
            && row.get().needed_by == entry
        {
            self.value_bytes -= row.remove().value_bytes();
        }
        if self.rows.is_empty() {
            self.rows.shrink_to(SMALL_TABLE);
        }
    }

    /// Takes the result of a read, unless a write has overtaken it.
    pub(super) fn fill(&mut self, key: &RawKey, value: Option<Bytes>) {
        if self.get(key).is_none() {
            self.update(key, || value);
        }
    }

    fn get(&self, key: &RawKey) -> Option<&Option<Bytes>> {
        self.rows.get(key)?.value.as_ref()
    }

    fn update(&mut self, key: &RawKey, value: impl FnOnce() -> Option<Bytes>) {
        if let Some(row) = self.rows.get_mut(key) {
            self.value_bytes -= row.value_bytes();
            row.value = Some(value());
            self.value_bytes += row.value_bytes();
        }
    }
}

/// A replica's rows in the graph space, as the turn has left them so far.
pub struct Rows<'a> {
    draft: &'a mut Draft,
    cache: &'a mut RowCache,
}

impl<'a> Rows<'a> {
    pub fn new(draft: &'a mut Draft, cache: &'a mut RowCache) -> Rows<'a> {
        Rows { draft, cache }
    }

    pub fn get(&self, key: RawKey) -> Result<Option<Bytes>> {
        match self.cache.get(&key) {
            Some(value) => Ok(value.clone()),
            None => self.draft.get(key),
        }
    }

    pub fn load<T: DeserializeOwned>(&self, key: RawKey) -> Result<Option<T>> {
        self.get(key)?.map(|bytes| decode(&bytes)).transpose()
    }

    pub fn put(&mut self, key: RawKey, value: impl Into<Bytes>) {
        let value = value.into();
        self.cache.update(&key, || Some(value.clone()));
        self.draft.put(Space::Graph, key, value);
    }

    pub fn save(&mut self, key: RawKey, value: &impl Serialize) {
        let value = self.draft.encode(value);
        self.put(key, value);
    }

    pub fn delete(&mut self, key: RawKey) {
        self.cache.update(&key, || None);
        self.draft.delete(Space::Graph, key);
    }

    pub fn clear(&mut self, range: Range<RawKey>) {
        let cleared: Vec<_> = self.cache.rows.keys().filter(|key| range.contains(key)).cloned().collect();
        for key in &cleared {
            self.cache.update(key, || None);
        }
        self.draft.clear(Space::Graph, range);
    }
}
