//! The levels of one space, and compactions of them that need little room.
//!
//! A compaction frees nothing until it has written all of its output. Below level 0 that is a few tables. But each table of
//! level 0 spans all keys, so RocksDB merges the whole level at once, with the whole *base level*, which is the next in use.
//! The buffers [shrink](super::growth) so that this fits, unless the disk is filled at a stroke. The space is then *cramped*:
//! RocksDB's own compactions would fail for ever, so they are suspended, and a full compaction empties level 0 in parts.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use liana_store::engine::{Result, Space};
use rocksdb::WaitForCompactOptions;
use rocksdb::properties::BASE_LEVEL;

use super::instance::{Instance, family_name};
use crate::disk::rocks::errors::{classify, tables_named};
use crate::disk::rocks::format::files::StoreFiles;

pub const LAST_LEVEL: i32 = 6;
/// The spaces that have levels. The Raft logs' tables are merged by age instead.
pub const LEVELLED_SPACES: [Space; 2] = [Space::Graph, Space::Feed];
/// The other spaces' compactions may never pause.
const MAX_WAIT: Duration = Duration::from_secs(10);

pub struct Table {
    pub number: u64,
    pub level: i32,
    pub bytes: u64,
    pub first_key: Vec<u8>,
    pub last_key: Vec<u8>,
}

/// The tables of one space, by their first keys.
pub struct Levels(Vec<Table>);

impl Levels {
    pub fn at(&self, level: i32) -> impl Iterator<Item = &Table> {
        self.0.iter().filter(move |table| table.level == level)
    }

    pub fn bytes_at(&self, level: i32) -> u64 {
        self.at(level).map(|table| table.bytes).sum()
    }

    /// The size of the next level's tables that begin among the keys of this one.
    pub fn bytes_below(&self, table: &Table) -> u64 {
        let keys = &table.first_key..=&table.last_key;
        self.at(table.level + 1).filter(|it| keys.contains(&&it.first_key)).map(|it| it.bytes).sum()
    }
}

impl Instance {
    pub fn levels(&self, space: Space) -> Result<Levels> {
        let files = self.db.live_files().map_err(classify)?.into_iter();
        let tables = files.filter(|file| file.column_family_name == family_name(space)).filter_map(|file| {
            Some(Table {
                number: tables_named(&file.name).next()?,
                level: file.level,
                bytes: file.size as u64,
                first_key: file.start_key.unwrap_or_default(),
                last_key: file.end_key.unwrap_or_default(),
            })
        });
        let mut tables = Vec::from_iter(tables);
        tables.sort_by(|a, b| a.first_key.cmp(&b.first_key));
        Ok(Levels(tables))
    }

    pub fn is_cramped(&self, space: Space) -> bool {
        self.is_cramped[space as usize].load(Relaxed)
    }

    /// Notes which spaces are cramped, and suspends RocksDB's own compactions in those. That also lifts its write stalls.
    pub fn suspend_compactions_that_cannot_fit(&self, free_disk: u64) {
        for space in LEVELLED_SPACES {
            let is_cramped = self.lacks_room_to_merge_level_0(space, free_disk).unwrap_or(false);
            let option = [("disable_auto_compactions", if is_cramped { "true" } else { "false" })];
            if self.is_cramped[space as usize].swap(is_cramped, Relaxed) != is_cramped {
                // The option takes effect even if a full disk keeps RocksDB from recording it.
                _ = self.db.set_options_cf(self.family(space), &option);
            }
        }
    }

    /// This includes one that has just run out of room, which keeps what it has written for another second.
    pub fn await_running_compactions(&self) {
        let mut options = WaitForCompactOptions::default();
        options.set_timeout(MAX_WAIT.as_micros() as u64);
        _ = self.db.wait_for_compact(&options);
    }

    fn lacks_room_to_merge_level_0(&self, space: Space, free_disk: u64) -> Option<bool> {
        let room = free_disk / 4 * 3;
        if self.table_bytes(space) <= room {
            return Some(false);
        }
        let levels = self.levels(space).ok()?;
        let needed = levels.bytes_at(0) + levels.bytes_at(self.property(space, BASE_LEVEL) as i32);
        if levels.bytes_at(0) == 0 || needed <= room {
            return Some(false);
        }
        // A merge that is under way has taken a part of its room already.
        let written: u64 = StoreFiles::list(self.path()).ok()?.tables.values().sum();
        let live: u64 = Space::ALL.map(|space| self.table_bytes(space)).iter().sum();
        Some(needed > (free_disk + written.saturating_sub(live)) / 4 * 3)
    }
}
