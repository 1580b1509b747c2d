//! Reads from an instance, and fails any read that touches an unreadable range.

use std::cell::LazyCell;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use liana_store::engine::{RawKey, Result, Space, StoreDamage, Visit, VisitValue};
use liana_table_io::{Budget, Lookup, Scanned};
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
/// RocksDB's value for an iterator that may skip any number of keys.
const NO_LIMIT: u64 = 0;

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
        self.walk(options, space, range, Walk::default(), visit).map(|walked| walked.map(drop))
    }

    /// Scans the graph briefly, as far as the getter can. Returns the key from which RocksDB must go on, if any.
    pub fn scan_with_getter(&self, snapshot: &Snapshot, range: Range<&[u8]>, visit: Visit) -> Option<RawKey> {
        if self.unreadable.first_from(Space::Graph, range.start).is_some_and(|first| first < range.end) {
            return Some(range.start.into());
        }
        let Instance { db, getter, .. } = &*self.instance;
        let (family, mut last_key) = (self.instance.family(Space::Graph), None);
        let scanned =
            getter.scan(db, family, snapshot, range.clone(), MAX_SKIPPED_KEYS, &mut |key, value| {
                last_key = Some(RawKey::from_slice(key));
                visit(key, value)
            });
        (scanned == Scanned::Undecided)
            .then(|| last_key.map_or_else(|| range.start.into(), |key| just_after(&key)))
    }

    /// The same as [`StoreView::scan`], in any way. From a range's end, it fails if any part is unreadable. Returns false if it has given up.
    pub fn walk(
        &self,
        options: impl Fn() -> ReadOptions,
        space: Space,
        range: Range<&[u8]>,
        Walk { is_reversed, is_brief }: Walk,
        visit: Visit,
    ) -> ReadAttempt<bool> {
        let unreadable = self.unreadable.first_from(space, range.start).filter(|first| *first < range.end);
        if let Some(key) = unreadable.filter(|_| is_reversed) {
            return Ok(Err(unreadable_error(space, key)));
        }
        let end = unreadable.unwrap_or(range.end);
        let mut iterate = |range: Range<&[u8]>, max_skipped| {
            let mut options = options();
            options.set_max_skippable_internal_keys(max_skipped);
            self.iterate(options, space, range, is_reversed, visit)
        };
        let mut progress = iterate(range.start..end, MAX_SKIPPED_KEYS);

        // The iterator has met a long run of tombstones. Continue with more patience, and time the rest of the scan.
        if progress.has_skipped_too_many() {
            let mut rest = RawKey::from(range.start)..RawKey::from(end);
            match progress.last_key {
                Some(last_key) if is_reversed => rest.end = last_key,
                Some(last_key) => rest.start = just_after(&last_key),
                None => {}
            }
            let timer = ScanTimer::start();
            progress = iterate(
                &rest.start[..]..&rest.end[..],
                if is_brief { MAX_SKIPPED_BRIEFLY } else { NO_LIMIT },
            );
            if progress.has_skipped_too_many() {
                return Ok(Ok(false));
            }
            if space == Space::Graph && timer.is_slow_for(progress.rows) {
                if let Some(last_key) = progress.last_key.take().filter(|_| progress.was_stopped) {
                    *if is_reversed { &mut rest.start } else { &mut rest.end } = last_key;
                }
                self.instance.slow_range.report(rest);
            }
        }
        progress.status.map_err(classify)?;
        match unreadable {
            Some(key) if !progress.was_stopped => Ok(Err(unreadable_error(space, key))),
            _ => Ok(Ok(true)),
        }
    }

    fn iterate(
        &self,
        mut options: ReadOptions,
        space: Space,
        range: Range<&[u8]>,
        is_reversed: bool,
        visit: Visit,
    ) -> ScanProgress {
        options.set_iterate_upper_bound(range.end);
        if is_reversed {
            options.set_iterate_lower_bound(range.start);
        }
        let mut iterator = self.instance.db.raw_iterator_cf_opt(self.instance.family(space), options);
        let mut rows = 0u32;
        let mut last_key = None;
        if is_reversed {
            iterator.seek_to_last()
        } else {
            iterator.seek(range.start)
        }
        while let Some((key, value)) = iterator.item() {
            rows = rows.saturating_add(1);
            last_key = Some(RawKey::from_slice(key));
            if !visit(key, value) {
                return ScanProgress { rows, last_key, was_stopped: true, status: Ok(()) };
            }
            if is_reversed { iterator.prev() } else { iterator.next() }
        }
        ScanProgress { rows, last_key, was_stopped: false, status: iterator.status() }
    }
}

/// How a range is visited.
#[derive(Clone, Copy, Default)]
pub struct Walk {
    pub is_reversed: bool,
    /// It gives up at a long run of tombstones.
    pub is_brief: bool,
}

/// How far one iterator got.
struct ScanProgress {
    rows: u32,
    last_key: Option<RawKey>,
    /// Whether the visitor ended the scan.
    was_stopped: bool,
    status: std::result::Result<(), rocksdb::Error>,
}

impl ScanProgress {
    fn has_skipped_too_many(&self) -> bool {
        self.status.as_ref().is_err_and(|error| error.kind() == ErrorKind::Incomplete)
    }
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
