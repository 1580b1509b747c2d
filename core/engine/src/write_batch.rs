//! The writes of one event-loop iteration, which can be read back before they reach the engine. A key that is written
//! many times in an iteration, such as the head of a hot list, reaches the engine once.

use std::cell::{Cell, OnceCell};
use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use liana_model::ShardId;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::batch::{Batch, Space};
use super::error::{DiskError, Result};
use super::keys::{self, CopyPrefix, RawKey};
use super::spill::Spill;
use super::traits::Engine;

/// The rows of a large entry's feed go to the engine in batches of this size.
const FEED_AHEAD_BYTES: usize = 2 << 20;
/// Once an entry has written this much, each piece of its feed waits for the one before.
const MAX_QUEUED_BYTES: usize = 16 << 20;
/// A large entry's rows are [spilled](super::spill) when they pass this size, which the links of one block of retypes do not.
const MAX_HELD_BYTES: usize = 68 << 20;
/// To measure those rows visits each, so it is done only whenever so much more has been put.
const MEASURING_INTERVAL: usize = 8 << 20;
/// To sort a batch's keys costs about as much as this many looks at each.
const UNSORTED_SEARCHES: usize = 16;

/// A [`Batch`] that is being filled, and the engine that it is for. All of a store's replicas share one.
pub struct WriteBatch {
    engine: Arc<dyn Engine>,
    pending: Batch,
    /// The size of the values that have been put since the last write, including those that were replaced.
    bytes_put: usize,
    /// During [`WriteBatch::with_feed_ahead`], the size of the feed's pending rows.
    feed_ahead: Option<usize>,
    /// During the same, what `bytes_put` was when the pending rows were last measured, and the values that have left memory.
    measured_at: usize,
    spill: Option<Spill>,
    /// Where a record is encoded, so that it then takes one allocation of the right size.
    scratch: Vec<u8>,
    engine_reads: Cell<u64>,
    /// How often the pending changes have been searched by range. Once that is often, the keys that have been put in the graph space are
    /// kept in order, though some may have been deleted since.
    searches: Cell<usize>,
    sorted_keys: OnceCell<BTreeSet<RawKey>>,
}

impl WriteBatch {
    pub fn new(engine: Arc<dyn Engine>) -> WriteBatch {
        WriteBatch {
            engine,
            pending: Batch::default(),
            bytes_put: 0,
            feed_ahead: None,
            measured_at: 0,
            spill: None,
            scratch: Vec::new(),
            engine_reads: Cell::new(0),
            searches: Cell::new(0),
            sorted_keys: OnceCell::new(),
        }
    }

    pub fn engine(&self) -> &Arc<dyn Engine> {
        &self.engine
    }

    /// Reads a key of the graph space as it will be after the batch.
    pub fn get(&self, key: RawKey) -> Result<Option<Bytes>> {
        self.get_in(Space::Graph, key)
    }

    /// The same for any space.
    pub fn get_in(&self, space: Space, key: RawKey) -> Result<Option<Bytes>> {
        let key = (space, key);
        if let Some(value) = self.pending.find(&key) {
            return match &self.spill {
                Some(spill) if space == Space::Graph => spill.resolve(&key.1, &value),
                _ => Ok(value),
            };
        }
        self.engine_reads.update(|count| count + 1);
        self.engine.get(key.0, &key.1)
    }

    /// Reads keys of the graph space as they will be after the batch. Returns `None` if that would wait for the disk, or if the
    /// values have more than `max_bytes`.
    pub fn get_from_memory(&self, keys: &[RawKey], max_bytes: usize) -> Option<Vec<Option<Bytes>>> {
        let mut values = vec![None; keys.len()];
        let (mut found, mut bytes) = (0, 0);
        self.engine.get_from_memory(keys, &mut |at, stored| {
            bytes += stored.map_or(0, <[u8]>::len);
            if bytes <= max_bytes {
                let pending = self.pending.find(&(Space::Graph, RawKey::from_slice(&keys[at])));
                values[at] = pending.unwrap_or_else(|| stored.map(Bytes::copy_from_slice));
                found += 1;
            }
            bytes <= max_bytes
        });
        (found == keys.len()).then_some(values)
    }

    /// Whether the batch sets or deletes this key of the graph space, so that the engine's row is out of date.
    pub fn is_pending(&self, key: &[u8]) -> bool {
        self.pending.find(&(Space::Graph, key.into())).is_some()
    }

    /// Whether the batch deletes all that the engine has in this range of the graph space.
    pub fn clears(&self, range: &Range<RawKey>) -> bool {
        let covers = |cleared: &Range<RawKey>| cleared.start <= range.start && range.end <= cleared.end;
        self.cleared().iter().any(|(space, cleared)| *space == Space::Graph && covers(cleared))
    }

    /// The keys that the batch sets in a range of the graph space, in order. The first searches look at every key of the batch.
    pub fn pending_puts(&self, range: &Range<RawKey>) -> Vec<RawKey> {
        let puts = self
            .pending
            .values
            .iter()
            .filter(|((space, _), value)| *space == Space::Graph && value.is_some());
        let puts = puts.map(|((_, key), _)| key);
        self.searches.update(|count| count + 1);
        if self.searches.get() <= UNSORTED_SEARCHES || range.is_empty() {
            let mut keys = Vec::from_iter(puts.filter(|key| range.contains(key)).cloned());
            keys.sort_unstable();
            return keys;
        }
        let sorted = self.sorted_keys.get_or_init(|| puts.cloned().collect());
        let keys = sorted.range(range.clone()).map(|key| (Space::Graph, RawKey::from_slice(key)));
        keys.filter(|key| matches!(self.pending.values.get(key), Some(Some(_)))).map(|(_, key)| key).collect()
    }

    /// How many reads the batch has had to pass on to the engine.
    pub fn engine_reads(&self) -> u64 {
        self.engine_reads.get()
    }

    /// Reads and decodes a record of the graph space.
    pub fn load<T: DeserializeOwned>(&self, key: RawKey) -> Result<Option<T>> {
        self.get(key)?.map(|bytes| decode(&bytes)).transpose()
    }

    pub fn put(&mut self, space: Space, key: RawKey, value: impl Into<Bytes>) {
        let value = value.into();
        self.bytes_put += value.len();
        if let (Space::Feed, Some(bytes)) = (space, &mut self.feed_ahead) {
            *bytes += value.len();
        }
        if let (Space::Graph, Some(spill)) = (space, &mut self.spill) {
            spill.forget(&key);
        }
        if let (Space::Graph, Some(sorted)) = (space, self.sorted_keys.get_mut()) {
            sorted.insert(key.clone());
        }
        self.pending.values.insert((space, key), Some(value));
    }

    /// Encodes and puts a record.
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
        self.pending.values.insert((space, key), None);
    }

    /// Deletes a range of keys, including those that the batch has set so far.
    pub fn clear(&mut self, space: Space, range: Range<RawKey>) {
        self.discard_pending(space, &range);
        self.pending.cleared.push((space, range));
    }

    pub fn clear_copy(&mut self, prefix: CopyPrefix) {
        Space::ALL.into_iter().for_each(|space| self.clear(space, prefix.all()));
    }

    pub fn clear_shard(&mut self, shard: ShardId) {
        Space::ALL.into_iter().for_each(|space| self.clear(space, keys::replica(shard)));
    }

    /// Drops the pending puts and deletes in the range, so that the engine keeps what it has.
    pub fn discard_pending(&mut self, space: Space, range: &Range<RawKey>) {
        self.pending.values.retain(|(other, key), _| *other != space || !range.contains(key));
    }

    /// How many keys the batch sets or deletes, apart from ranges.
    pub fn pending_keys(&self) -> usize {
        self.pending.values.len()
    }

    pub fn cleared(&self) -> &[(Space, Range<RawKey>)] {
        &self.pending.cleared
    }

    pub fn bytes_put(&self) -> usize {
        self.bytes_put
    }

    /// Writes the pending changes, and applies one committed entry, whose feed may reach the engine before its other rows.
    ///
    /// An engine holds several copies of a batch, and the feed is half of a large one. No reader looks past the end of the
    /// feed, which moves only with the other rows. After a crash in between, the entry writes the same feed again.
    ///
    /// If the entry has written much, its changes to the graph then go in a batch of their own, which an engine can write
    /// without copying it. Only the trimming of the feed, and anything else that a crash may lose, is left pending.
    pub fn with_feed_ahead<T>(&mut self, apply: impl FnOnce(&mut WriteBatch) -> Result<T>) -> Result<T> {
        self.write()?;
        (self.feed_ahead, self.measured_at) = (Some(0), 0);
        let result = apply(self);
        self.feed_ahead = None;
        match (self.spill.take(), &result) {
            (None, Ok(_)) if self.bytes_put >= FEED_AHEAD_BYTES => {
                self.write_pending_feed()?;
                let graph = self.take_graph();
                self.engine.write(Arc::new(graph))?;
            }
            (Some(spill), Ok(_)) => {
                self.write_pending_feed()?;
                let graph = self.take_graph();
                self.engine.write_spilled(graph, &spill)?;
            }
            // The entry's rows lack their values now, so they must never be written.
            (Some(_), Err(_)) => _ = self.take_graph(),
            (None, _) => {}
        }
        result
    }

    fn take_graph(&mut self) -> Batch {
        Batch {
            cleared: self.pending.cleared.extract_if(.., |(space, _)| *space == Space::Graph).collect(),
            values: self.pending.values.extract_if(|(space, _), _| *space == Space::Graph).collect(),
        }
    }

    /// Bounds the memory of a large entry, which must call this between its writes. The feed's pending rows go to the engine if they
    /// are many, and the graph's to a scratch file.
    pub fn make_room(&mut self) -> Result<()> {
        let Some(feed_bytes) = self.feed_ahead else { return Ok(()) };
        if self.bytes_put >= self.measured_at + MEASURING_INTERVAL {
            self.measured_at = self.bytes_put;
            self.spill_if_large()?;
        }
        if feed_bytes < FEED_AHEAD_BYTES {
            return Ok(());
        }
        self.feed_ahead = Some(0);
        // The pieces are made faster than they are written, and would otherwise all wait in memory.
        if self.bytes_put > MAX_QUEUED_BYTES {
            self.engine.catch_up()?;
        }
        self.write_pending_feed()
    }

    fn spill_if_large(&mut self) -> Result<()> {
        if self.pending.value_bytes() <= MAX_HELD_BYTES {
            return Ok(());
        }
        let spill = match self.spill.take() {
            Some(spill) => spill,
            None => Spill::new(self.engine.spill_file()?),
        };
        self.spill.insert(spill).take_from(&mut self.pending)
    }

    fn write_pending_feed(&mut self) -> Result<()> {
        let values = self.pending.values.extract_if(|(space, _), _| *space == Space::Feed).collect();
        self.engine.write(Arc::new(Batch { cleared: Vec::new(), values }))
    }

    /// Gives the pending changes to the engine. They are durable only after the next sync.
    pub fn write(&mut self) -> Result<()> {
        self.bytes_put = 0;
        (self.searches, self.sorted_keys) = Default::default();
        if self.pending.is_empty() {
            return Ok(());
        }
        // The next iteration is likely to be of the same size.
        let mut next = Batch::default();
        next.values.reserve(self.pending_keys());
        self.engine.write(Arc::new(std::mem::replace(&mut self.pending, next)))
    }
}

/// Decodes a record that has passed the engine's checksum, so a failure is not damage.
pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    let what = std::any::type_name::<T>();
    postcard::from_bytes(bytes).map_err(|error| DiskError::Invalid(format!("a record of {what}: {error}")))
}
