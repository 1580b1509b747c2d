//! The tables of one version of a column family, each with its summary once that has been loaded.

use std::collections::HashMap;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex, OnceLock, Weak};

use super::sort_key::SortKey;
use super::summary::Summary;
use super::super_version::{Listing, SuperVersion};
use crate::linux::open_tables;
use crate::linux::table::Table;

#[derive(Default)]
pub struct Levels {
    /// The number of the version that this describes.
    pub version: Option<u64>,
    /// Runs of tables in key order, the newest run first. Each table at level 0 is a run, and so is each other level.
    runs: Vec<Vec<LiveTable>>,
}

pub struct LiveTable {
    pub listing: Listing,
    shared: Arc<Shared>,
}

/// What one version passes on to the next.
#[derive(Default)]
struct Shared {
    path: PathBuf,
    /// RocksDB's own open file. The reference is weak so that a deleted table frees its space at once.
    file: Mutex<Weak<Table>>,
    is_claimed: AtomicBool,
    /// `None` if loading has failed. The next version then tries again.
    summary: OnceLock<Option<Summary>>,
}

impl Levels {
    /// Describes another version, and shares the summaries of the tables that are in both.
    pub fn changed_to(&self, version: &SuperVersion, folder: &Path) -> Levels {
        let usable = self.tables().filter(|table| !matches!(table.shared.summary.get(), Some(None)));
        let mut known: HashMap<_, _> =
            usable.map(|table| (table.listing.number, table.shared.clone())).collect();
        let mut runs: Vec<Vec<LiveTable>> = Vec::new();
        for listing in version.tables() {
            let Listing { level, number, .. } = listing;
            let new =
                || Arc::new(Shared { path: folder.join(format!("{number:06}.sst")), ..Shared::default() });
            let table = LiveTable { listing, shared: known.remove(&number).unwrap_or_else(new) };
            match runs.last_mut() {
                Some(run) if level > 0 && run[0].listing.level == level => run.push(table),
                _ => runs.push(vec![table]),
            }
        }
        Levels { version: Some(version.number), runs }
    }

    pub fn tables(&self) -> impl Iterator<Item = &LiveTable> {
        self.runs.iter().flatten()
    }

    /// The most tables that may span one key.
    pub fn depth(&self) -> usize {
        self.runs.len()
    }

    /// Returns the first table of each run whose keys span `key`, the newest first.
    pub fn spanning(&self, key: SortKey) -> impl Iterator<Item = &LiveTable> {
        self.runs.iter().filter_map(move |run| {
            let table = run.get(run.partition_point(|table| table.listing.largest < key))?;
            (table.listing.smallest <= key).then_some(table)
        })
    }
}

impl LiveTable {
    pub fn summary(&self) -> Option<&Summary> {
        self.shared.summary.get()?.as_ref()
    }

    /// Loads the summary, unless some thread has begun to. Returns whether this call read the table.
    pub fn load_summary(&self) -> bool {
        let Some(file) = self.file() else { return false };
        let is_first = !self.shared.is_claimed.swap(true, Relaxed);
        if is_first {
            self.shared.summary.get_or_init(|| Summary::load(&file, &self.listing));
        }
        is_first
    }

    /// Returns `None` if RocksDB does not have the table open.
    pub fn file(&self) -> Option<Arc<Table>> {
        let mut known = self.shared.file.lock().expect("no holder panics");
        known
            .upgrade()
            .or_else(|| open_tables::find(&self.shared.path).inspect(|it| *known = Arc::downgrade(it)))
    }
}
