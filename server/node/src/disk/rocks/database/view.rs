//! Reads from an instance, and fails any read that touches an unreadable range.

use std::cell::LazyCell;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use liana_store::engine::{RawKey, Result, Space, StoreDamage, Visit, VisitValue};
use liana_table_io::{Budget, Lookup};
use rocksdb::{DBPinnableSlice, ErrorKind, ReadOptions, Snapshot};

use super::damage_rows;
use super::instance::{Instance, OpenMode};
use super::tombstones::{MAX_SKIPPED_BRIEFLY, MAX_SKIPPED_KEYS, ScanTimer};
use super::tuning::StoreMemory;
use super::unreadable::{UnreadableRanges, unreadable_error};
use crate::disk::rocks::errors::classify;
use crate::disk::rocks::keys::just_after;

/// Only one get in this many adds the blocks that it reads to the block cache.
///
/// A get reaches the store because the item caches lack its item, so few data blocks are read twice, and caching a
/// block costs nearly half as much as reading it. A popular block, such as an index block, still gets in soon.
const CACHE_ONE_GET_IN: u32 = 16;
/// With this many keys, the first pass uses RocksDB's `MultiGet`, which checks each table's Bloom filter for all keys
/// at once. That halves the cost of a bulk load's gets, which look for new keys in many tables at level 0.
const MIN_KEYS_FOR_MULTI_GET: usize = 8;

/// An instance together with the ranges that must not be read from it.
pub struct StoreView {
    pub instance: Arc<Instance>,
    pub unreadable: UnreadableRanges,
}

/// The result of a read. The outer error comes from RocksDB, and may be new damage that calls for a repair. The inner
/// error says that the read touched a range that is already known to be unreadable.
pub type ReadAttempt<T> = Result<Result<T>>;

impl StoreView {
    pub fn new(instance: Instance, unreadable: UnreadableRanges) -> StoreView {
        StoreView { instance: instance.into(), unreadable }
    }

    pub fn open(store: &Path, memory: &StoreMemory, mode: OpenMode) -> Result<StoreView> {
        let instance = Instance::open(store, memory, mode)?;
        damage_rows::load(&instance).map(|unreadable| StoreView::new(instance, unreadable))
    }

    /// Returns the reports of damage that the store has not deleted yet.
    pub fn pending_reports(&self) -> Vec<StoreDamage> {
        self.reports_still_pending(&damage_rows::REPORTS)
    }

    /// Returns those of `reports` that the store has not deleted. A report that lies in a known unreadable range had
    /// been deleted before that range was lost. A report whose read meets new damage may still be pending, and
    /// counts.
    pub fn reports_still_pending(&self, reports: &[StoreDamage]) -> Vec<StoreDamage> {
        let is_pending = |report: &StoreDamage| {
            let (space, key) = report.row();
            !matches!(self.get(None, space, &key), Ok(Ok(None) | Err(_)))
        };
        reports.iter().copied().filter(is_pending).collect()
    }

    pub fn get(&self, snapshot: Option<&Snapshot>, space: Space, key: &[u8]) -> ReadAttempt<Option<Bytes>> {
        if let Err(error) = self.unreadable.check(space, key) {
            return Ok(Err(error));
        }
        if let Some(found) = self.look_up(snapshot, space, &[key], usize::MAX).remove(0).decided() {
            return Ok(Ok(found));
        }
        let (db, family) = (&self.instance.db, self.instance.family(space));
        copy_value(db.get_pinned_cf_opt(family, key, &read_options(snapshot))).map(Ok)
    }

    pub fn get_many(
        &self,
        snapshot: Option<&Snapshot>,
        space: Space,
        keys: &[RawKey],
        max_bytes: usize,
    ) -> ReadAttempt<Vec<Option<Bytes>>> {
        if let Err(error) = keys.iter().try_for_each(|key| self.unreadable.check(space, key)) {
            return Ok(Err(error));
        }
        let mut lookups = self.look_up(snapshot, space, keys, max_bytes);
        let is_any_decided = lookups.iter().any(|lookup| *lookup != Lookup::Undecided);
        let (db, family) = (&self.instance.db, self.instance.family(space));
        let options = LazyCell::new(|| read_options(snapshot));
        // A get is repeated only if it has reached RocksDB, so each lookup is needed once.
        let get = |at: usize| match std::mem::take(&mut lookups[at]).decided() {
            Some(found) => Ok(found),
            None => copy_value(db.get_pinned_cf_opt(family, &keys[at], &options)),
        };
        let get_all = || {
            db.batched_multi_get_cf_opt(family, keys, false, &options).into_iter().map(copy_value).collect()
        };
        let found = if max_bytes < usize::MAX || is_any_decided || keys.len() < MIN_KEYS_FOR_MULTI_GET {
            let size = |found: &Result<Option<Bytes>>| found.iter().flatten().map(Bytes::len).sum();
            liana_table_io::batched_within(keys.len(), Budget { max_bytes, size }, get)
        } else {
            liana_table_io::batched_together(get_all, get)
        };
        found.into_iter().collect::<Result<_>>().map(Ok)
    }

    pub fn get_from_memory(&self, keys: &[RawKey], visit: VisitValue) {
        let Instance { db, getter, .. } = &*self.instance;
        getter.get_from_memory(db, self.instance.family(Space::Graph), keys, &mut |at, value| {
            self.unreadable.check(Space::Graph, &keys[at]).is_err() || visit(at, value)
        });
    }

    /// Asks the graph's getter. The other spaces have no filters and few gets, which are left to RocksDB.
    fn look_up(
        &self,
        snapshot: Option<&Snapshot>,
        space: Space,
        keys: &[impl AsRef<[u8]>],
        max_bytes: usize,
    ) -> Vec<Lookup> {
        if space != Space::Graph {
            return vec![Lookup::Undecided; keys.len()];
        }
        let Instance { db, getter, .. } = &*self.instance;
        getter.get_many(db, self.instance.family(space), snapshot, keys, max_bytes)
    }

    /// Visits the rows of a range in order. The scan fails only when it reaches an unreadable range, so it succeeds
    /// if the visitor stops before that.
    pub fn scan(
        &self,
        options: impl Fn() -> ReadOptions,
        space: Space,
        range: Range<&[u8]>,
        visit: Visit,
    ) -> ReadAttempt<()> {
        self.scan_forwards(options, space, range, Patience::Endless, visit).map(|scanned| scanned.map(drop))
    }

    /// Visits the rows of a range from its end. The scan fails if any part of the range is unreadable.
    pub fn scan_back(
        &self,
        options: ReadOptions,
        space: Space,
        range: Range<&[u8]>,
        visit: Visit,
    ) -> ReadAttempt<()> {
        self.scan_backwards(options, space, range, Patience::Endless, visit).map(|scanned| scanned.map(drop))
    }

    /// Like either of those, but returns false if it has given up among tombstones.
    pub fn scan_briefly(
        &self,
        options: impl Fn() -> ReadOptions,
        space: Space,
        range: Range<&[u8]>,
        is_reversed: bool,
        visit: Visit,
    ) -> ReadAttempt<bool> {
        match is_reversed {
            true => self.scan_backwards(options(), space, range, Patience::Brief, visit),
            false => self.scan_forwards(options, space, range, Patience::Brief, visit),
        }
    }

    fn scan_forwards(
        &self,
        options: impl Fn() -> ReadOptions,
        space: Space,
        range: Range<&[u8]>,
        patience: Patience,
        visit: Visit,
    ) -> ReadAttempt<bool> {
        let unreadable = self.unreadable.first_from(space, range.start).filter(|first| *first < range.end);
        let end = unreadable.unwrap_or(range.end);
        let mut limited = options();
        limited.set_max_skippable_internal_keys(MAX_SKIPPED_KEYS);
        let mut progress = self.iterate(limited, space, range.start..end, visit);

        // The iterator has met a long run of tombstones. Continue with more patience, and time the rest of the scan.
        if has_skipped_too_many(&progress.status) {
            let start = progress.last_key.as_deref().map_or_else(|| range.start.into(), just_after);
            let timer = ScanTimer::start();
            progress = self.iterate(patience.limit(options()), space, &start[..]..end, visit);
            if has_skipped_too_many(&progress.status) {
                return Ok(Ok(false));
            }
            if space == Space::Graph && timer.is_slow_for(progress.rows) {
                let stop = match &progress.last_key {
                    Some(last_key) if progress.was_stopped => last_key.clone(),
                    _ => end.into(),
                };
                self.instance.slow_range.report(start..stop);
            }
        }
        progress.status.map_err(classify)?;
        match unreadable {
            Some(key) if !progress.was_stopped => Ok(Err(unreadable_error(space, key))),
            _ => Ok(Ok(true)),
        }
    }

    fn scan_backwards(
        &self,
        options: ReadOptions,
        space: Space,
        range: Range<&[u8]>,
        patience: Patience,
        visit: Visit,
    ) -> ReadAttempt<bool> {
        if let Some(key) = self.unreadable.first_from(space, range.start).filter(|first| *first < range.end) {
            return Ok(Err(unreadable_error(space, key)));
        }
        let mut options = patience.limit(options);
        options.set_iterate_range(range.clone());
        let mut iterator = self.instance.db.raw_iterator_cf_opt(self.instance.family(space), options);
        let (timer, mut rows) = (ScanTimer::start(), 0u32);
        iterator.seek_to_last();
        while iterator.item().is_some_and(|(key, value)| visit(key, value)) {
            rows = rows.saturating_add(1);
            iterator.prev();
        }
        let status = iterator.status();
        if has_skipped_too_many(&status) {
            return Ok(Ok(false));
        }
        // A capped list loses its links at the end, which is where this begins.
        if space == Space::Graph && timer.is_slow_for(rows) {
            self.instance.slow_range.report(iterator.key().unwrap_or(range.start).into()..range.end.into());
        }
        status.map_err(classify).map(|()| Ok(true))
    }

    fn iterate(
        &self,
        mut options: ReadOptions,
        space: Space,
        range: Range<&[u8]>,
        visit: Visit,
    ) -> ScanProgress {
        options.set_iterate_upper_bound(range.end);
        let mut iterator = self.instance.db.raw_iterator_cf_opt(self.instance.family(space), options);
        let mut rows = 0u32;
        let mut last_key = None;
        iterator.seek(range.start);
        while let Some((key, value)) = iterator.item() {
            rows = rows.saturating_add(1);
            last_key = Some(RawKey::from_slice(key));
            if !visit(key, value) {
                return ScanProgress { rows, last_key, was_stopped: true, status: Ok(()) };
            }
            iterator.next();
        }
        ScanProgress { rows, last_key, was_stopped: false, status: iterator.status() }
    }
}

/// How long a run of tombstones a scan will pass.
#[derive(Clone, Copy)]
enum Patience {
    Brief,
    Endless,
}

impl Patience {
    fn limit(self, mut options: ReadOptions) -> ReadOptions {
        if let Patience::Brief = self {
            options.set_max_skippable_internal_keys(MAX_SKIPPED_BRIEFLY);
        }
        options
    }
}

fn has_skipped_too_many(status: &std::result::Result<(), rocksdb::Error>) -> bool {
    status.as_ref().is_err_and(|error| error.kind() == ErrorKind::Incomplete)
}

/// How far one iterator got.
struct ScanProgress {
    rows: u32,
    last_key: Option<RawKey>,
    /// Whether the visitor ended the scan.
    was_stopped: bool,
    status: std::result::Result<(), rocksdb::Error>,
}

/// Returns the options for reading a snapshot, or else the present.
pub fn read_options(snapshot: Option<&Snapshot>) -> ReadOptions {
    let mut options = ReadOptions::default();
    if let Some(snapshot) = snapshot {
        options.set_snapshot(snapshot);
    }
    options.fill_cache(rand::random_ratio(1, CACHE_ONE_GET_IN));
    options
}

fn copy_value(found: std::result::Result<Option<DBPinnableSlice>, rocksdb::Error>) -> Result<Option<Bytes>> {
    Ok(found.map_err(classify)?.map(|value| Bytes::copy_from_slice(&value)))
}
