//! An engine in memory, for tests and the simulator. Like a real one, it loses what was not synced.

use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};

use bytes::Bytes;
use imbl::OrdMap;
use liana_model::format::Format;
use liana_model::mix64;

use super::batch::{Batch, Space};
use super::error::{DiskError, Result};
use super::keys::{RawKey, overlap};
use super::traits::{Engine, Read, Visit, VisitValue};

/// The contents of a disk. A clone is cheap, because it shares the rows.
#[derive(Clone, Default)]
struct Image {
    rows: OrdMap<(Space, RawKey), Bytes>,
    bad_blocks: Vec<BadBlock>,
    has_tombstones: bool,
}

#[derive(Clone)]
struct BadBlock {
    space: Space,
    range: Range<RawKey>,
    /// As on a real disk, nobody knows of the damage until something reads it.
    found: Arc<AtomicBool>,
}

impl BadBlock {
    /// Reveals the damage, and returns the error that the reader gets.
    fn read(&self) -> DiskError {
        self.found.store(true, Relaxed);
        DiskError::Damaged("a block fails its checksum".into())
    }

    /// The parts that remain after a range has been cleared.
    fn without(&self, space: Space, cleared: &Range<RawKey>) -> Vec<BadBlock> {
        if space != self.space {
            return vec![self.clone()];
        }
        let Some(gone) = overlap(&self.range, cleared) else { return vec![self.clone()] };
        let parts = [self.range.start.clone()..gone.start, gone.end..self.range.end.clone()];
        parts
            .into_iter()
            .filter(|part| !part.is_empty())
            .map(|range| BadBlock { range, ..self.clone() })
            .collect()
    }
}

#[derive(Default)]
struct State {
    visible: Image,
    durable: Image,
    unsynced: Vec<Arc<Batch>>,
    full: bool,
    format: Format,
    cached_percent: u64,
}

/// An engine that keeps what is visible apart from what is durable, and whose disk can be filled or damaged at will.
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
        let mut image = self.state().durable.clone();
        for block in &mut image.bad_blocks {
            block.found = Arc::new(block.found.load(Relaxed).into());
        }
        MemoryEngine(Mutex::new(State {
            visible: image.clone(),
            durable: image,
            format: self.format(),
            ..State::default()
        }))
    }

    /// The newest format that [`Engine::raise_format`] has recorded.
    pub fn format(&self) -> Format {
        self.state().format
    }

    /// A full disk refuses every write.
    pub fn set_full(&self, full: bool) {
        self.state().full = full;
    }

    /// Whether [`MemoryEngine::set_full`] is in force.
    pub fn is_full(&self) -> bool {
        self.state().full
    }

    /// Lets [`Engine::get_from_memory`] find this share of the keys, as a page cache would. At first it finds none.
    pub fn set_cached_percent(&self, percent: u64) {
        self.state().cached_percent = percent;
    }

    /// Makes every [brief scan](Read::scan_briefly) give up after its first row, as a long run of deleted rows would.
    pub fn imitate_tombstones(&self) {
        self.state().visible.has_tombstones = true;
    }

    /// Makes a range of keys unreadable, as a bad block would.
    pub fn damage(&self, space: Space, range: Range<RawKey>) {
        let block = BadBlock { space, range, found: Arc::default() };
        let mut state = self.state();
        state.durable.bad_blocks.push(block.clone());
        state.visible.bad_blocks.push(block);
    }

    /// Finds the damage that no read has met yet, as a server's background scrub would.
    pub fn scrub(&self) {
        self.state().visible.bad_blocks.iter().for_each(|block| _ = block.read());
    }

    /// Whether any key in the range is unreadable, even if no read has met the damage yet. A bad block counts until its
    /// deletion has been synced, since a power cut would bring it back.
    pub fn is_damaged(&self, space: Space, range: &Range<RawKey>) -> bool {
        let is_in_range = |block: &BadBlock| block.space == space && overlap(&block.range, range).is_some();
        let state = self.state();
        state.visible.bad_blocks.iter().chain(&state.durable.bad_blocks).any(is_in_range)
    }

    /// Lets a checker read the rows under the bad blocks, without revealing the damage to the store.
    pub fn ignoring_damage<T>(&self, read: impl FnOnce() -> T) -> T {
        let bad_blocks = std::mem::take(&mut self.state().visible.bad_blocks);
        let result = read();
        self.state().visible.bad_blocks = bad_blocks;
        result
    }

    /// Every key in the space, whether it can be read or not.
    pub fn keys(&self, space: Space) -> Vec<RawKey> {
        self.state().visible.rows.keys().filter(|key| key.0 == space).map(|key| key.1.clone()).collect()
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("no thread panics while it holds the lock")
    }
}

impl Image {
    fn apply(&mut self, batch: &Batch) {
        for (space, range) in &batch.cleared {
            self.bad_blocks = self.bad_blocks.iter().flat_map(|block| block.without(*space, range)).collect();
            let range = (*space, range.start.clone())..(*space, range.end.clone());
            let cleared: Vec<_> = self.rows.range(range).map(|(key, _)| key.clone()).collect();
            cleared.iter().for_each(|key| drop(self.rows.remove(key)));
        }
        for (key, value) in &batch.values {
            match value {
                Some(value) => self.rows.insert(key.clone(), value.clone()),
                None => self.rows.remove(key),
            };
        }
    }
}

impl Read for Image {
    fn get(&self, space: Space, key: &[u8]) -> Result<Option<Bytes>> {
        let key = RawKey::from_slice(key);
        match self.bad_blocks.iter().find(|block| block.space == space && block.range.contains(&key)) {
            Some(block) => Err(block.read()),
            None => Ok(self.rows.get(&(space, key)).cloned()),
        }
    }

    fn scan(&self, space: Space, range: Range<&[u8]>, visit: Visit) -> Result<()> {
        let Range { start, end } = RawKey::from_slice(range.start)..RawKey::from_slice(range.end);
        let is_in_the_way = |block: &&BadBlock| {
            block.space == space && overlap(&block.range, &(start.clone()..end.clone())).is_some()
        };
        let bad_block = self.bad_blocks.iter().filter(is_in_the_way).min_by_key(|block| &block.range.start);
        let end = bad_block.map_or(end, |block| block.range.start.clone().max(start.clone()));
        let wants_more =
            self.rows.range((space, start)..(space, end)).all(|((_, key), value)| visit(key, value));
        if wants_more && let Some(block) = bad_block {
            return Err(block.read());
        }
        Ok(())
    }

    fn scan_briefly(
        &self,
        space: Space,
        range: Range<&[u8]>,
        is_reversed: bool,
        visit: Visit,
    ) -> Result<bool> {
        let (mut rows, mut has_given_up) = (0, false);
        let visit = &mut |key: &[u8], value: &[u8]| {
            has_given_up = self.has_tombstones && rows > 0;
            rows += 1;
            !has_given_up && visit(key, value)
        };
        if is_reversed { self.scan_back(space, range, visit) } else { self.scan(space, range, visit) }?;
        Ok(!has_given_up)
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

    fn get_from_memory(&self, keys: &[RawKey], visit: VisitValue) {
        let state = self.state();
        let (image, percent) = (state.visible.clone(), state.cached_percent);
        drop(state);
        let is_cached = |key: &RawKey| {
            let hash = key.iter().fold(image.rows.len() as u64, |hash, &byte| mix64(hash ^ u64::from(byte)));
            let is_bad = |block: &BadBlock| block.space == Space::Graph && block.range.contains(key);
            hash % 100 < percent && !image.bad_blocks.iter().any(is_bad)
        };
        // The order is reversed, so that no caller comes to rely on it.
        let mut cached = keys.iter().enumerate().rev().filter(|(_, key)| is_cached(key));
        cached.all(|(at, key)| visit(at, image.rows.get(&(Space::Graph, key.clone())).map(|row| &row[..])));
    }

    fn raise_format(&self, format: Format) -> Result<()> {
        let mut state = self.state();
        if format > state.format && state.full {
            return Err(DiskError::Failed("the disk is full".into()));
        }
        state.format = state.format.max(format);
        Ok(())
    }

    fn snapshot(&self) -> Arc<dyn Read> {
        Arc::new(self.state().visible.clone())
    }

    fn unreadable(&self) -> Vec<(Space, Range<RawKey>)> {
        let state = self.state();
        let found = state.visible.bad_blocks.iter().filter(|block| block.found.load(Relaxed));
        found.map(|block| (block.space, block.range.clone())).collect()
    }
}
