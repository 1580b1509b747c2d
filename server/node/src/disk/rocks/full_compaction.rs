//! Rewrites every table of the store from time to time, so that deleted data leaves the disk within a known time.
//!
//! RocksDB deletes a row by writing a tombstone. The row's bytes stay in their table until some compaction brings the
//! two together, and in a store that is seldom written that may never happen. Laws such as the GDPR ask for a
//! deadline, so each leader makes a *pass* at least once in each interval:
//!
//! 1. It flushes the memtables, which deletes the write-ahead logs, and compacts the Raft logs.
//! 2. It merges each level of the graph into the next, from the top down, so that every tombstone meets its rows. At the last
//!    level, it rewrites the tables that no merge has touched. It then does the same for the feeds. The maintenance thread
//!    rests after each *slice* of that work.
//! 3. It checks that no table from before the pass is left, and records when the pass began, in a file of its own.
//!
//! Every row that was deleted before that time is then gone, unless an open snapshot of the engine still needed it.
//!
//! A nearly full disk also asks for a pass whenever something has been deleted, and after a pass that has failed. So does a
//! [cramped](super::database::levels) space.
//!
//! RocksDB's own periodic compaction is not enough. It moves a table down only one level in each period, and it does
//! not tell how far it has come.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use liana_store::engine::{DiskError, Result, Space};

use super::RocksEngine;
use super::database::instance::Instance;
use super::database::levels::{LAST_LEVEL, LEVELLED_SPACES, Levels, Table};
use super::errors::io_failure;
use super::keys::all_store_keys;
use crate::disk::{erased_through, space};

/// The parts of a cramped level 0 are merged with one another below this level. On their way there, RocksDB cuts them into
/// tables that each overlap little.
const LAST_TRANSIT_LEVEL: i32 = 2;

/// Decides when a pass is due, and makes it.
pub struct FullCompaction {
    interval: Duration,
    /// A slice has about this many bytes of tables.
    pub(super) slice_bytes: usize,
    /// The next pass begins this long after the last. It is drawn at random, so that leaders do not compact together.
    wait: Duration,
    last_began: SystemTime,
    /// Another pass must begin as soon as the present one has ended.
    is_requested: bool,
    has_failed: bool,
    pass: Option<Pass>,
}

struct Pass {
    /// Every table from before the pass has this number or a lower one.
    last_old_table: u64,
    /// The spaces that are left. The first is done above this level, and in it through this key.
    spaces: &'static [Space],
    level: i32,
    done_through: Option<Vec<u8>>,
    /// The pass goes on after a failure, since the rest of it may make room.
    has_failed: bool,
}

impl FullCompaction {
    pub fn new(rocks: &RocksEngine, interval: Duration) -> FullCompaction {
        let last_began = erased_through::read(&rocks.data);
        report(rocks, last_began);
        FullCompaction {
            interval,
            slice_bytes: rocks.memory.step_bytes(),
            wait: draw_wait(interval),
            last_began,
            is_requested: false,
            has_failed: false,
            pass: None,
        }
    }

    /// Asks for a pass that covers every delete so far.
    pub fn request(&mut self) {
        self.is_requested = true;
    }

    /// Whether the last pass has failed, and no other has begun.
    pub fn has_failed(&self) -> bool {
        self.has_failed
    }

    pub fn is_running(&self) -> bool {
        self.pass.is_some()
    }

    /// Does the next slice of work, if there is any. Call this every few seconds.
    pub fn advance(&mut self, rocks: &RocksEngine) {
        // A clock that has gone back makes a pass due, since the time of the last one is then unknown.
        let is_due = self.last_began.elapsed().ok().is_none_or(|elapsed| elapsed >= self.wait);
        let is_cramped = LEVELLED_SPACES.into_iter().any(|space| rocks.view().instance.is_cramped(space));
        let result = match self.pass.take() {
            Some(pass) => self.continue_pass(pass, rocks),
            None if is_due || self.is_requested || is_cramped => self.begin_pass(rocks),
            None => Ok(()),
        };
        if let Err(error) = result {
            tracing::warn!("a full compaction failed, and will be tried again: {error}");
            self.has_failed = true;
            self.wait = self.interval / 16;
        }
    }

    fn begin_pass(&mut self, rocks: &RocksEngine) -> Result<()> {
        self.is_requested = false;
        self.has_failed = false;
        self.last_began = SystemTime::now();
        self.wait = draw_wait(self.interval);
        let instance = &rocks.view().instance;
        instance.flush()?;
        let last_old_table = instance.tables()?.into_iter().map(|(number, _)| number).max().unwrap_or(0);
        instance.compact(Space::Log, &all_store_keys());
        self.pass = Some(Pass {
            last_old_table,
            spaces: &LEVELLED_SPACES,
            level: 0,
            done_through: None,
            has_failed: false,
        });
        Ok(())
    }

    fn continue_pass(&mut self, mut pass: Pass, rocks: &RocksEngine) -> Result<()> {
        let instance = &rocks.view().instance;
        let mut bytes_left = rocks.memory.buffers().resize(self.slice_bytes).max(1) as u64;
        while let Some(&space) = pass.spaces.first() {
            if bytes_left == 0 {
                self.pass = Some(pass);
                return Ok(());
            }
            bytes_left = bytes_left.saturating_sub(pass.step(rocks, instance, space, bytes_left)?);
        }
        // The Raft logs' compaction reports no error, so its effect is checked instead.
        if pass.has_failed || instance.tables()?.iter().any(|&(number, _)| number <= pass.last_old_table) {
            // A compaction fails for want of room, which is what the reserve is kept for.
            space::release_reserve(&rocks.data);
            return Err(DiskError::Failed("some tables were not rewritten".into()));
        }
        erased_through::write(&rocks.data, self.last_began).map_err(io_failure)?;
        report(rocks, self.last_began);
        Ok(())
    }
}

impl Pass {
    /// Runs one compaction of about `bytes`, or moves on to the next level. Returns the size of the tables that it chose.
    fn step(&mut self, rocks: &RocksEngine, instance: &Instance, space: Space, bytes: u64) -> Result<u64> {
        let levels = instance.levels(space)?;
        let is_in_parts = self.level == 0 && instance.is_cramped(space) && levels.bytes_at(0) > 0;
        let in_transit = (1..=LAST_TRANSIT_LEVEL).rev().find(|&level| levels.bytes_at(level) > 0);
        let level = in_transit.filter(|_| is_in_parts).unwrap_or(self.level);
        let (tables, size) = self.choose_tables(&levels, level, bytes);
        let (Some(first), Some(last_key)) = (tables.first(), tables.iter().map(|it| &it.last_key).max())
        else {
            self.finish_level();
            return Ok(0);
        };
        let family = instance.family(space);
        let compact = || {
            if is_in_parts && level == 0 {
                liana_table_io::compact_oldest_tables(family, super::free_disk(&rocks.data) / 2)
            } else {
                let keys = &first.first_key[..]..=&last_key[..];
                liana_table_io::compact_level(&instance.db, family, level, keys, self.last_old_table)
            }
        };
        // RocksDB's own compactions may have taken the room for a moment.
        let is_done = compact() || {
            instance.await_running_compactions();
            compact()
        };
        self.has_failed |= !is_done;
        if self.level > 0 {
            // If another compaction has split a run at the last level meanwhile, only its first part has been rewritten.
            self.done_through =
                Some(if level == LAST_LEVEL && is_done { &first.last_key } else { last_key }.clone());
        } else if !is_in_parts || !is_done {
            self.finish_level();
        }
        Ok(size)
    }

    /// The next tables of a level that are due, and their size with those that they are merged into.
    fn choose_tables<'a>(&self, levels: &'a Levels, level: i32, bytes: u64) -> (Vec<&'a Table>, u64) {
        let is_due = |table: &&Table| {
            self.done_through.as_ref().is_none_or(|key| table.last_key > *key)
                && (level < LAST_LEVEL || table.number <= self.last_old_table)
        };
        let (mut tables, mut size) = (Vec::new(), 0);
        for table in levels.at(level).skip_while(|it| !is_due(it)).take_while(is_due) {
            if level > 0 && size >= bytes {
                break;
            }
            size += table.bytes + levels.bytes_below(table);
            tables.push(table);
        }
        (tables, size)
    }

    fn finish_level(&mut self) {
        (self.level, self.done_through) = (self.level + 1, None);
        if self.level > LAST_LEVEL {
            (self.spaces, self.level) = (&self.spaces[1..], 0);
        }
    }
}

fn draw_wait(interval: Duration) -> Duration {
    interval.mul_f64(rand::random_range(0.75..1.0))
}

fn report(rocks: &RocksEngine, began: SystemTime) {
    rocks.metrics.erased_through.set(began.duration_since(UNIX_EPOCH).unwrap_or_default().as_secs() as i64);
}
