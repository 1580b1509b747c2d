//! Collects changes into batches, whose writes are independent of each other and can safely be repeated.

use std::collections::{HashMap, HashSet, VecDeque};

use liana_data::sql::HashedKey;

use crate::changes::{Change, StreamPosition};
use crate::projection::{Field, Key, PartialValue};

/// Only one batch is written at a time. When the regions are far apart, the cluster then has little to do for over a
/// second between two batches. So while the stream has a backlog, each batch may be twice as large as the last, within
/// these limits.
const FIRST_MAX_ITEMS: usize = 50_000;
const MAX_ITEMS: usize = 200_000;
const MAX_BYTES: usize = 32 << 20;
/// PostgreSQL leaves a large (TOASTed) column out of an update that did not change it. Its value is then read from an
/// item in Liana, the *source*, and may be as large as 1 MiB.
const MAX_SOURCES: usize = 256;

/// The net effect of a stretch of the stream.
#[derive(Debug, Default)]
pub struct Batch {
    pub end: StreamPosition,
    /// The projections whose items are all deleted. A batch that has any has no other writes.
    pub truncated: Vec<usize>,
    /// The last value of each item, or `None` if it is deleted.
    pub writes: HashMap<Key, Option<PartialValue>>,
    /// The keys to claim before the writes.
    pub hashed: HashSet<HashedKey>,
    /// The items that hold unchanged values which the writes need.
    pub sources: HashSet<Key>,
    /// The sources whose values move to another key. The batch must leave them alone, since it reads them again if it
    /// is repeated.
    moved_sources: HashSet<Key>,
    /// The number of changes that were merged into the batch.
    pub changes: u64,
    bytes: usize,
    items_of_last_batch: usize,
}

/// Cuts the stream into batches.
pub struct Batcher {
    batch: Batch,
    /// The changes that the batch could not take. They are of one message, since the caller then stops reading.
    waiting: VecDeque<(StreamPosition, Change)>,
    /// The end of the batch that an earlier run began to write. The first batch must end exactly there.
    repeat_until: Option<StreamPosition>,
}

impl Batcher {
    /// Takes the two positions of the checkpoint.
    pub fn new(saved: StreamPosition, writing: StreamPosition) -> Batcher {
        let repeat_until = if writing > saved { Some(writing) } else { None };
        Batcher { batch: Batch { end: saved, ..Batch::default() }, waiting: VecDeque::new(), repeat_until }
    }

    /// Whether the caller should stop reading until it has taken the batch.
    pub fn is_full(&self) -> bool {
        !self.waiting.is_empty()
    }

    /// Adds a change. Changes up to the saved position are ignored, because PostgreSQL may send them again.
    pub fn push(&mut self, position: StreamPosition, change: Change) {
        if position <= self.batch.end {
            return;
        }
        let accepts = match self.repeat_until {
            Some(end) => position <= end,
            None => self.batch.accepts(&change),
        };
        if accepts && self.waiting.is_empty() {
            self.batch.add(position, change);
        } else {
            self.waiting.push_back((position, change));
        }
    }

    /// Whether the batch has anything to write.
    pub fn has_changes(&self) -> bool {
        self.batch.changes > 0
    }

    /// Ends the batch and begins the next. Returns `None` while a repeated batch is incomplete.
    pub fn take(&mut self) -> Option<Batch> {
        if let Some(end) = self.repeat_until {
            if self.batch.end < end && self.waiting.is_empty() {
                return None;
            }
            // The batch may have ended at a keepalive, which the stream does not repeat.
            self.batch.end = end;
            self.repeat_until = None;
        }
        let next =
            Batch { end: self.batch.end, items_of_last_batch: self.batch.writes.len(), ..Batch::default() };
        let batch = std::mem::replace(&mut self.batch, next);
        for (position, change) in std::mem::take(&mut self.waiting) {
            self.push(position, change);
        }
        Some(batch)
    }
}

impl Batch {
    fn accepts(&self, change: &Change) -> bool {
        match change {
            // A claim is followed by its change. If the batch refuses that, it has others, and so it is written.
            Change::Progress | Change::Claim(_) => true,
            Change::Truncate(_) => self.changes == 0,
            Change::Put(key, _) | Change::Delete(key) => {
                let has_room = self.writes.len()
                    < (2 * self.items_of_last_batch).clamp(FIRST_MAX_ITEMS, MAX_ITEMS)
                    && self.bytes < MAX_BYTES
                    && self.sources.len() < MAX_SOURCES;
                has_room && self.truncated.is_empty() && !self.moved_sources.contains(key)
            }
        }
    }

    fn add(&mut self, position: StreamPosition, change: Change) {
        self.end = position;
        match change {
            Change::Progress => return,
            Change::Claim(key) => {
                let bytes = key.text.len();
                if self.hashed.insert(key) {
                    self.bytes += bytes;
                }
                return;
            }
            Change::Truncate(projections) => self.truncated = projections,
            Change::Delete(key) => _ = self.writes.insert(key, None),
            Change::Put(key, value) => self.put(key, value),
        }
        self.changes += 1;
    }

    fn put(&mut self, key: Key, mut value: PartialValue) {
        for (index, field) in value.fields.iter_mut().enumerate() {
            // An earlier write of this batch is newer than what Liana holds.
            if let Field::SameAs(source) = field
                && let Some(Some(earlier)) = self.writes.get(source)
            {
                *field = earlier.fields[index].clone();
            }
            match field {
                Field::Json(json) => self.bytes += json.len(),
                Field::SameAs(source) => {
                    self.sources.insert(*source);
                    if *source != key {
                        self.moved_sources.insert(*source);
                    }
                }
            }
        }
        self.writes.insert(key, Some(value));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn key(id: u64) -> Key {
        Key { projection: 0, id1: id, id2: None }
    }

    fn value(field: Field) -> PartialValue {
        PartialValue { time: 0, fields: vec![field] }
    }

    fn json(text: &str) -> PartialValue {
        value(Field::Json(text.into()))
    }

    fn at(changes: u64) -> StreamPosition {
        StreamPosition { lsn: 100, changes }
    }

    /// Numbers the changes from 1, as those of one transaction.
    fn push_all(batcher: &mut Batcher, changes: impl IntoIterator<Item = Change>) {
        (1..).zip(changes).for_each(|(number, change)| batcher.push(at(number), change));
    }

    #[test]
    fn a_batch_has_only_the_last_change_of_each_item() {
        let mut batcher = Batcher::new(at(0), at(0));
        let put = |id, text| Change::Put(key(id), json(text));
        push_all(&mut batcher, [put(1, "a"), put(2, "b"), Change::Delete(key(2)), put(1, "c")]);
        assert_eq!(batcher.take().unwrap().writes, [(key(1), Some(json("c"))), (key(2), None)].into());
    }

    #[test]
    fn after_a_crash_the_first_batch_is_exactly_the_one_that_was_being_written() {
        let mut batcher = Batcher::new(at(1), at(3));
        batcher.push(at(1), Change::Put(key(9), json("already saved")));
        batcher.push(at(2), Change::Put(key(1), json("old")));
        assert!(batcher.take().is_none(), "Liana may hold a newer value than this");
        batcher.push(at(3), Change::Put(key(1), json("new")));
        batcher.push(at(4), Change::Put(key(1), json("newest")));

        let repeated = batcher.take().unwrap();
        assert_eq!((repeated.end, repeated.writes), (at(3), [(key(1), Some(json("new")))].into()));
        assert_eq!(batcher.take().unwrap().writes, [(key(1), Some(json("newest")))].into());
    }

    #[test]
    fn a_repeated_batch_keeps_its_end_even_if_no_message_has_that_position() {
        let mut batcher = Batcher::new(at(0), StreamPosition::at(150));
        batcher.push(at(1), Change::Delete(key(1)));
        batcher.push(StreamPosition::at(200), Change::Progress);
        assert_eq!(batcher.take().unwrap().end, StreamPosition::at(150));
    }

    #[test]
    fn an_unchanged_value_comes_from_the_batch_if_the_batch_wrote_it() {
        let mut batcher = Batcher::new(at(0), at(0));
        let unchanged = Change::Put(key(1), value(Field::SameAs(key(1))));
        push_all(&mut batcher, [Change::Put(key(1), json("large")), unchanged]);
        let batch = batcher.take().unwrap();
        assert_eq!(batch.writes[&key(1)], Some(json("large")));
        assert!(batch.sources.is_empty());
    }

    #[test]
    fn an_item_is_deleted_only_after_its_unchanged_value_is_saved_under_the_new_key() {
        let mut batcher = Batcher::new(at(0), at(0));
        push_all(&mut batcher, [Change::Put(key(2), value(Field::SameAs(key(1)))), Change::Delete(key(1))]);
        assert!(!batcher.take().unwrap().writes.contains_key(&key(1)));
        assert_eq!(batcher.take().unwrap().writes, [(key(1), None)].into());
    }

    #[test]
    fn a_truncate_is_a_batch_of_its_own() {
        let mut batcher = Batcher::new(at(0), at(0));
        push_all(&mut batcher, [Change::Delete(key(1)), Change::Truncate(vec![0]), Change::Delete(key(2))]);
        let mut take = || batcher.take().map(|batch| (batch.writes.len(), batch.truncated.len())).unwrap();
        assert_eq!([take(), take(), take()], [(1, 0), (0, 1), (1, 0)]);
    }

    #[test]
    fn a_large_transaction_is_split() {
        let mut batcher = Batcher::new(at(0), at(0));
        push_all(&mut batcher, (0..=FIRST_MAX_ITEMS as u64).map(|id| Change::Delete(key(id))));
        assert!(batcher.is_full());
        assert_eq!(batcher.take().unwrap().end, at(FIRST_MAX_ITEMS as u64));
    }

    #[test]
    fn batches_grow_up_to_a_limit_while_there_is_a_backlog() {
        let mut batcher = Batcher::new(at(0), at(0));
        push_all(&mut batcher, (0..600_000).map(|id| Change::Delete(key(id))));
        let sizes = [(); 5].map(|()| batcher.take().unwrap().writes.len());
        assert_eq!(sizes, [50_000, 100_000, 200_000, 200_000, 50_000]);
    }
}
