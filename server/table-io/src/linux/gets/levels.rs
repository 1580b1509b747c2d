//! The tables of one version of a column family, each with its summary once that has been loaded.

use std::collections::HashMap;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex, OnceLock, Weak};

use super::prefetch::prefetch;
use super::sort_key::{ByLastKey, HasLastKey, SortKey};
use super::summary::Summary;
use super::super_version::{Listing, SuperVersion};
use crate::linux::open_tables;
use crate::linux::table::Table;

#[derive(Default)]
pub struct Levels {
    /// The number of the version that this describes.
    pub version: Option<u64>,
    /// Runs of tables in key order, the newest run first. Each table at level 0 is a run, and so is each other level.
    runs: Vec<ByLastKey<LiveTable>>,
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
        Levels { version: Some(version.number), runs: runs.into_iter().map(ByLastKey::new).collect() }
    }

    pub fn tables(&self) -> impl Iterator<Item = &LiveTable> {
        self.runs.iter().flat_map(ByLastKey::items)
    }

    /// The most tables that may span one key.
    pub fn depth(&self) -> usize {
        self.runs.len()
    }

    /// Returns the first table of each run that ends at `key` or later, the newest first. It may begin later too.
    pub fn reaching(&self, key: SortKey) -> impl Iterator<Item = &LiveTable> {
        self.runs.iter().filter_map(move |run| run.from(&key).first())
    }
}

impl HasLastKey for LiveTable {
    fn last_key(&self) -> &SortKey {
        &self.listing.largest
    }
}

impl LiveTable {
    #[inline]
    pub fn prefetch_summary(&self) {
        prefetch(&self.shared.summary);
    }

    /// A summary takes milliseconds to load, so this loads it only if `may_load`, which it then clears.
    #[inline]
    pub fn summary_or_load(&self, may_load: &mut bool) -> Option<&Summary> {
        if self.summary().is_none() && *may_load {
            *may_load = !self.load_summary();
        }
        self.summary()
    }

    #[inline]
    pub fn summary(&self) -> Option<&Summary> {
        self.shared.summary.get()?.as_ref()
    }

    /// Loads the summary, unless some thread has begun to. Returns whether this call read the table.
    fn load_summary(&self) -> bool {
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
