//! The values of a batch that is too large for memory.
//!
//! An entry's rows must reach the engine in one batch, and a few bytes of log can move gigabytes of stored data. So the batch
//! keeps only the keys of such rows. Their values wait in a scratch file, which a crash may lose along with the batch.

use bytes::Bytes;
use liana_model::Map;

use super::batch::{Batch, Space};
use super::error::Result;
use super::keys::RawKey;

/// A value of this size takes no more memory than its place in the file would.
const MAX_KEPT_BYTES: usize = 128;

/// Values that are written once, and read back by their numbers.
pub trait SpillFile: Send + Sync {
    /// Returns the value's number.
    fn append(&mut self, value: &[u8]) -> Result<usize>;

    fn read(&self, number: usize) -> Result<Bytes>;
}

impl SpillFile for Vec<Bytes> {
    fn append(&mut self, value: &[u8]) -> Result<usize> {
        self.push(Bytes::copy_from_slice(value));
        Ok(self.len() - 1)
    }

    fn read(&self, number: usize) -> Result<Bytes> {
        Ok(self[number].clone())
    }
}

/// The values that have been taken out of a batch's rows of the graph. The batch has empty ones in their places.
pub struct Spill {
    file: Box<dyn SpillFile>,
    numbers: Map<RawKey, usize>,
}

impl Spill {
    pub fn new(file: Box<dyn SpillFile>) -> Spill {
        Spill { file, numbers: Map::default() }
    }

    pub fn take_from(&mut self, batch: &mut Batch) -> Result<()> {
        for ((space, key), value) in &mut batch.values {
            if let Some(value) =
                value.as_mut().filter(|it| *space == Space::Graph && it.len() > MAX_KEPT_BYTES)
            {
                self.numbers.insert(key.clone(), self.file.append(&std::mem::take(value))?);
            }
        }
        Ok(())
    }

    /// Must be called when the batch gives the key another value.
    pub fn forget(&mut self, key: &RawKey) {
        self.numbers.remove(key);
    }

    /// The real value of a row of the graph, given the one that the batch has.
    pub fn resolve(&self, key: &RawKey, in_batch: &Option<Bytes>) -> Result<Option<Bytes>> {
        match self.numbers.get(key) {
            Some(&number) if in_batch.is_some() => self.file.read(number).map(Some),
            _ => Ok(in_batch.clone()),
        }
    }

    /// Reads every value back into a batch of the graph.
    pub fn restore(&self, mut batch: Batch) -> Result<Batch> {
        for ((_, key), value) in &mut batch.values {
            *value = self.resolve(key, value)?;
        }
        Ok(batch)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::{DiskError, MemoryEngine, Read, WriteBatch};

    const ROWS: u8 = 200;

    fn key(row: u8) -> RawKey {
        RawKey::from_slice(&[row])
    }

    /// Puts a mebibyte in each row, and then changes the first three. Returns how many of the values are still held.
    fn fill(batch: &mut WriteBatch) -> Result<usize> {
        let values = Vec::from_iter((0..ROWS).map(|row| Bytes::from(vec![row; 1 << 20])));
        for (row, value) in (0..).zip(&values) {
            batch.put(Space::Graph, key(row), value.clone());
            batch.make_room()?;
        }
        batch.put(Space::Graph, key(0), Bytes::new());
        batch.delete(Space::Graph, key(1));
        batch.clear(Space::Graph, key(2)..key(3));
        Ok(values.iter().filter(|value| !value.is_unique()).count())
    }

    fn expected(row: u8) -> Option<Bytes> {
        match row {
            0 => Some(Bytes::new()),
            1 | 2 => None,
            _ => Some(vec![row; 1 << 20].into()),
        }
    }

    #[test]
    fn a_large_entry_holds_few_of_its_values_and_reads_and_writes_them_all() {
        let engine = Arc::new(MemoryEngine::default());
        let apply = |batch: &mut WriteBatch| {
            let held = fill(batch)?;
            assert!((0..ROWS).all(|row| batch.get(key(row)).unwrap() == expected(row)));
            Ok(held)
        };
        assert!(WriteBatch::new(engine.clone()).with_feed_ahead(apply).unwrap() <= 76);
        assert!((0..ROWS).all(|row| engine.get(Space::Graph, &key(row)).unwrap() == expected(row)));
    }

    #[test]
    fn a_large_entry_that_fails_leaves_no_row_without_its_value() {
        let engine = Arc::new(MemoryEngine::default());
        let mut batch = WriteBatch::new(engine.clone());
        let apply =
            |batch: &mut WriteBatch| fill(batch).and(Err::<(), _>(DiskError::Damaged("a read".into())));
        assert!(batch.with_feed_ahead(apply).is_err());
        batch.write().unwrap();
        assert!((0..ROWS).all(|row| engine.get(Space::Graph, &key(row)).unwrap().is_none()));
    }
}
