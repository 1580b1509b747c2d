//! The writes of one turn, readable before they reach the engine. A key that is written many times in
//! a turn, such as the head of a hot list, reaches it once.

use std::cell::Cell;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use liana_model::ShardId;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::batch::{Batch, Space};
use super::error::{DiskError, Result};
use super::keys::{self, CopyPrefix, RawKey};
use super::traits::Engine;

pub struct Draft {
    engine: Arc<dyn Engine>,
    batch: Batch,
    /// Where a record is encoded, so that it then takes one allocation of the right size.
    scratch: Vec<u8>,
    engine_reads: Cell<u64>,
}

impl Draft {
    pub fn new(engine: Arc<dyn Engine>) -> Draft {
        Draft { engine, batch: Batch::default(), scratch: Vec::new(), engine_reads: Cell::new(0) }
    }

    pub fn engine(&self) -> &Arc<dyn Engine> {
        &self.engine
    }

    pub fn get(&self, key: RawKey) -> Result<Option<Bytes>> {
        let key = (Space::Graph, key);
        if let Some(value) = self.batch.find(&key) {
            return Ok(value);
        }
        self.engine_reads.update(|count| count + 1);
        self.engine.get(key.0, &key.1)
    }

    /// How many gets it has passed on to the engine.
    pub fn engine_reads(&self) -> u64 {
        self.engine_reads.get()
    }

    pub fn load<T: DeserializeOwned>(&self, key: RawKey) -> Result<Option<T>> {
        self.get(key)?.map(|bytes| decode(&bytes)).transpose()
    }

    pub fn put(&mut self, space: Space, key: RawKey, value: impl Into<Bytes>) {
        self.batch.values.insert((space, key), Some(value.into()));
    }

    pub fn save(&mut self, space: Space, key: RawKey, value: &impl Serialize) {
        let value = self.encode(value);
        self.put(space, key, value);
    }

    pub fn encode(&mut self, value: &impl Serialize) -> Bytes {
        self.scratch.clear();
        self.scratch =
            postcard::to_io(value, std::mem::take(&mut self.scratch)).expect("a record always encodes");
        Bytes::copy_from_slice(&self.scratch)
    }

    pub fn delete(&mut self, space: Space, key: RawKey) {
        self.batch.values.insert((space, key), None);
    }

    pub fn clear(&mut self, space: Space, range: Range<RawKey>) {
        self.forget(space, &range);
        self.batch.cleared.push((space, range));
    }

    pub fn clear_area(&mut self, area: CopyPrefix) {
        self.clear(Space::Graph, area.all());
        self.clear(Space::Log, area.all());
    }

    pub fn clear_shard(&mut self, shard: ShardId) {
        self.clear(Space::Graph, keys::replica(shard));
        self.clear(Space::Log, keys::replica(shard));
    }

    /// Drops the pending puts and deletes in the range, so that the engine keeps what it has.
    pub fn forget(&mut self, space: Space, range: &Range<RawKey>) {
        self.batch.values.retain(|(other, key), _| *other != space || !range.contains(key));
    }

    /// How many keys it sets or deletes.
    pub fn len(&self) -> usize {
        self.batch.values.len()
    }

    pub fn write(&mut self) -> Result<()> {
        if self.batch.is_empty() {
            return Ok(());
        }
        // The next turn is likely to be of the same size.
        let mut next = Batch::default();
        next.values.reserve(self.len());
        self.engine.write(Arc::new(std::mem::replace(&mut self.batch, next)))
    }
}

pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    let what = std::any::type_name::<T>();
    postcard::from_bytes(bytes).map_err(|error| DiskError::Invalid(format!("a record of {what}: {error}")))
}
