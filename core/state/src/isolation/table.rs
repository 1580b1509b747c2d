//! Records that are kept in memory, and saved as rows at the end of each entry that has changed them.
//!
//! So a record that changes several times is written once, and one that lasts for less than an entry is never written.

use std::collections::BTreeMap;
use std::ops::Deref;

use bytes::Bytes;
use liana_engine::{CopyPrefix, RawKey, Read, Result, Space, decode, keys};
use serde::Serialize;
use serde::de::DeserializeOwned;
use xxhash_rust::xxh3::xxh3_128;

/// `KIND` tells the tables' rows apart. A row holds its record's key too, which is too long for its own.
pub struct Table<const KIND: u8, K, V> {
    records: BTreeMap<K, V>,
    /// Each key that has changed, and whether it has a row.
    unsaved: BTreeMap<K, bool>,
}

impl<const KIND: u8, K, V> Default for Table<KIND, K, V> {
    fn default() -> Self {
        Table { records: BTreeMap::new(), unsaved: BTreeMap::new() }
    }
}

impl<const KIND: u8, K, V> Deref for Table<KIND, K, V> {
    type Target = BTreeMap<K, V>;

    fn deref(&self) -> &BTreeMap<K, V> {
        &self.records
    }
}

impl<const KIND: u8, K, V> Table<KIND, K, V>
where
    K: Copy + Ord + Serialize + DeserializeOwned,
    V: Serialize + DeserializeOwned,
{
    pub fn read(engine: &dyn Read, prefix: CopyPrefix) -> Result<Self> {
        let mut rows = Vec::new();
        engine.scan(Space::Graph, keys::borrow(&prefix.isolation_records(KIND)), &mut |_, row| {
            rows.push(decode(row));
            true
        })?;
        Ok(Table { records: rows.into_iter().collect::<Result<_>>()?, unsaved: BTreeMap::new() })
    }

    /// Whether there is no record, and no row to delete.
    pub fn is_untouched(&self) -> bool {
        self.records.is_empty() && self.unsaved.is_empty()
    }

    pub fn is_saved(&self) -> bool {
        self.unsaved.is_empty()
    }

    pub fn insert(&mut self, key: K, record: V) {
        let had_record = self.records.insert(key, record).is_some();
        self.unsaved.entry(key).or_insert(had_record);
    }

    pub fn edit(&mut self, key: K) -> Option<&mut V> {
        let record = self.records.get_mut(&key)?;
        self.unsaved.entry(key).or_insert(true);
        Some(record)
    }

    pub fn remove(&mut self, key: K) -> Option<V> {
        let record = self.records.remove(&key)?;
        self.unsaved.entry(key).or_insert(true);
        Some(record)
    }

    pub fn keys_where(&self, is_wanted: impl Fn(&K, &V) -> bool) -> Vec<K> {
        self.records.iter().filter(|(key, record)| is_wanted(key, record)).map(|(&key, _)| key).collect()
    }

    /// Passes each row that has changed to `write`, with `None` if it must be deleted.
    pub fn save(&mut self, prefix: CopyPrefix, write: &mut dyn FnMut(RawKey, Option<Bytes>)) {
        for (key, has_row) in std::mem::take(&mut self.unsaved) {
            let row = self.records.get(&key).map(|record| encode(&(key, record)).into());
            if has_row || row.is_some() {
                write(key_of_record(prefix, KIND, &key), row);
            }
        }
    }
}

pub fn key_of_record(prefix: CopyPrefix, kind: u8, key: &impl Serialize) -> RawKey {
    prefix.isolation_record(kind, xxh3_128(&encode(key)))
}

fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("a record always encodes")
}
