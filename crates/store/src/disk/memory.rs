//! An engine in memory, for tests and the simulator. Like a real one, it loses what was not synced.

use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard};

use bytes::Bytes;
use imbl::OrdMap;

use super::engine::{Batch, DiskError, Engine, Read, Result, Space, Visit};
use super::keys::RawKey;

#[derive(Clone, Default)]
struct Image(OrdMap<(Space, RawKey), Bytes>);

#[derive(Default)]
struct State {
    visible: Image,
    durable: Image,
    unsynced: Vec<Arc<Batch>>,
    full: bool,
}

#[derive(Default)]
pub struct MemoryEngine(Mutex<State>);

impl MemoryEngine {
    /// How many batches a sync that starts now must cover.
    pub fn unsynced(&self) -> usize {
        self.state().unsynced.len()
    }

    /// Makes the oldest `batches` unsynced batches durable.
    pub fn sync(&self, batches: usize) {
        let State { unsynced, durable, .. } = &mut *self.state();
        unsynced.drain(..batches.min(unsynced.len())).for_each(|batch| durable.apply(&batch));
    }

    /// The disk as a power cut would leave it.
    pub fn after_power_cut(&self) -> MemoryEngine {
        let image = self.state().durable.clone();
        MemoryEngine(Mutex::new(State { visible: image.clone(), durable: image, ..State::default() }))
    }

    /// A full disk refuses every write.
    pub fn set_full(&self, full: bool) {
        self.state().full = full;
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("no holder panics")
    }
}

impl Image {
    fn apply(&mut self, batch: &Batch) {
        for (space, range) in &batch.cleared {
            let range = (*space, range.start.clone())..(*space, range.end.clone());
            let doomed: Vec<_> = self.0.range(range).map(|(key, _)| key.clone()).collect();
            doomed.iter().for_each(|key| drop(self.0.remove(key)));
        }
        for (key, value) in &batch.values {
            match value {
                Some(value) => self.0.insert(key.clone(), value.clone()),
                None => self.0.remove(key),
            };
        }
    }
}

impl Read for Image {
    fn get(&self, space: Space, key: &[u8]) -> Result<Option<Bytes>> {
        Ok(self.0.get(&(space, RawKey::from_slice(key))).cloned())
    }

    fn scan(&self, space: Space, range: Range<&[u8]>, visit: Visit) -> Result<()> {
        let range = (space, RawKey::from_slice(range.start))..(space, RawKey::from_slice(range.end));
        self.0.range(range).all(|((_, key), value)| visit(key, value));
        Ok(())
    }
}

impl Read for MemoryEngine {
    fn get(&self, space: Space, key: &[u8]) -> Result<Option<Bytes>> {
        self.state().visible.get(space, key)
    }

    fn scan(&self, space: Space, range: Range<&[u8]>, visit: Visit) -> Result<()> {
        self.snapshot().scan(space, range, visit)
    }
}

impl Engine for MemoryEngine {
    fn write(&self, batch: Arc<Batch>) -> Result<()> {
        let mut state = self.state();
        if state.full {
            return Err(DiskError::Failed("no space left".into()));
        }
        state.visible.apply(&batch);
        state.unsynced.push(batch);
        Ok(())
    }

    fn snapshot(&self) -> Arc<dyn Read> {
        Arc::new(self.state().visible.clone())
    }
}
