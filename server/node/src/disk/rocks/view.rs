//! Reads from an instance, and refuses the ranges that are unreadable.

use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use liana_store::engine::{RawKey, Result, Space, StoreDamage, Visit};
use rocksdb::{DBPinnableSlice, ErrorKind, ReadOptions};

use super::damage_rows;
use super::errors::classify;
use super::instance::{Instance, Mode};
use super::tombstones::{LONGEST_GAP, ScanTimer};
use super::tuning::Memory;
use super::unreadable::{Unreadable, just_after, refusal};

/// The gets that reach the store are for what the caches above it lack, so few of their blocks are wanted
/// again, and keeping one costs nearly half as much as reading it. A block that is wanted often, as those of
/// the index are, gets in soon enough if only one get in this many keeps what it reads.
const KEEP_ONE_IN: u32 = 16;
/// From this many keys on, a `MultiGet` makes the first pass. It checks each table's Bloom filter for all the keys at
/// once, which halves the cost of the gets of a bulk load: they look for new keys, past many tables at level 0.
const FEWEST_TOGETHER: usize = 8;

pub struct View {
    pub instance: Arc<Instance>,
    pub unreadable: Unreadable,
}

/// The outer error is RocksDB's, and may be news of damage. The inner one refuses a range that is already known.
pub type Attempt<T> = Result<Result<T>>;

impl View {
    pub fn new(instance: Instance, unreadable: Unreadable) -> View {
        View { instance: instance.into(), unreadable }
    }

    pub fn open(store: &Path, memory: &Memory, mode: Mode) -> Result<View> {
        let instance = Instance::open(store, memory, mode)?;
        damage_rows::load(&instance).map(|unreadable| View::new(instance, unreadable))
    }

    /// The reports of damage that the store has yet to delete. One that lies in an unreadable range was deleted before its range was
    /// lost, whatever an older table says.
    pub fn pending_reports(&self) -> Vec<StoreDamage> {
        self.reports_still_pending(&damage_rows::REPORTS)
    }

    /// Those of the reports that have not been deleted. One that lies under new damage may not have been.
    pub fn reports_still_pending(&self, reports: &[StoreDamage]) -> Vec<StoreDamage> {
        let is_pending = |report: &StoreDamage| {
            let (space, key) = report.row();
            !matches!(self.get(ReadOptions::default(), space, &key), Ok(Ok(None) | Err(_)))
        };
        reports.iter().copied().filter(is_pending).collect()
    }

    pub fn get(&self, options: ReadOptions, space: Space, key: &[u8]) -> Attempt<Option<Bytes>> {
        if let Err(refusal) = self.unreadable.check(space, key) {
            return Ok(Err(refusal));
        }
        let (db, family) = (&self.instance.db, self.instance.family(space));
        copied(db.get_pinned_cf_opt(family, key, &seldom_keeping(options))).map(Ok)
    }

    pub fn get_many(
        &self,
        options: ReadOptions,
        space: Space,
        keys: &[RawKey],
    ) -> Attempt<Vec<Option<Bytes>>> {
        if let Err(refusal) = keys.iter().try_for_each(|key| self.unreadable.check(space, key)) {
            return Ok(Err(refusal));
        }
        let (db, family) = (&self.instance.db, self.instance.family(space));
        let options = seldom_keeping(options);
        let get = |at: usize| copied(db.get_pinned_cf_opt(family, &keys[at], &options));
        let get_all =
            || db.batched_multi_get_cf_opt(family, keys, false, &options).into_iter().map(copied).collect();
        let found = if keys.len() < FEWEST_TOGETHER {
            liana_table_io::batched(keys.len(), get)
        } else {
            liana_table_io::batched_together(get_all, get)
        };
        found.into_iter().collect::<Result<_>>().map(Ok)
    }

    /// A scan is refused only when it reaches an unreadable range, so a visitor that stops earlier succeeds.
    pub fn scan(
        &self,
        options: impl Fn() -> ReadOptions,
        space: Space,
        range: Range<&[u8]>,
        visit: Visit,
    ) -> Attempt<()> {
        let unreadable = self.unreadable.first_from(space, range.start).filter(|first| *first < range.end);
        let end = unreadable.unwrap_or(range.end);
        let mut limited = options();
        limited.set_max_skippable_internal_keys(LONGEST_GAP);
        let mut walk = self.walk(limited, space, range.start..end, visit);

        if walk.status.as_ref().is_err_and(|error| error.kind() == ErrorKind::Incomplete) {
            let start = walk.last.as_deref().map_or_else(|| range.start.into(), just_after);
            let timer = ScanTimer::start();
            walk = self.walk(options(), space, &start[..]..end, visit);
            if space == Space::Graph && timer.is_slow_for(walk.rows) {
                let stop = walk.last.clone().filter(|_| walk.was_stopped).unwrap_or_else(|| end.into());
                self.instance.mostly_tombstones.report(start..stop);
            }
        }
        walk.status.map_err(classify)?;
        Ok(unreadable.filter(|_| !walk.was_stopped).map_or(Ok(()), |key| Err(refusal(space, key))))
    }

    fn walk(&self, mut options: ReadOptions, space: Space, range: Range<&[u8]>, visit: Visit) -> Walk {
        options.set_iterate_upper_bound(range.end);
        let mut iterator = self.instance.db.raw_iterator_cf_opt(self.instance.family(space), options);
        let (mut rows, mut last) = (0u32, None);
        iterator.seek(range.start);
        while let Some((key, value)) = iterator.item() {
            (rows, last) = (rows.saturating_add(1), Some(RawKey::from_slice(key)));
            if !visit(key, value) {
                return Walk { rows, last, was_stopped: true, status: Ok(()) };
            }
            iterator.next();
        }
        Walk { rows, last, was_stopped: false, status: iterator.status() }
    }
}

/// How far one iterator came.
struct Walk {
    rows: u32,
    last: Option<RawKey>,
    /// The visitor wanted no more rows.
    was_stopped: bool,
    status: std::result::Result<(), rocksdb::Error>,
}

pub fn seldom_keeping(mut options: ReadOptions) -> ReadOptions {
    options.fill_cache(rand::random_ratio(1, KEEP_ONE_IN));
    options
}

fn copied(found: std::result::Result<Option<DBPinnableSlice>, rocksdb::Error>) -> Result<Option<Bytes>> {
    Ok(found.map_err(classify)?.map(|value| Bytes::copy_from_slice(&value)))
}
