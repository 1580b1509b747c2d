//! Rewrites every table of the store from time to time, so that deleted data leaves the disk within a known time.
//!
//! RocksDB deletes a row by writing a tombstone. The row's bytes stay in their table until some compaction brings the
//! two together, and in a store that is seldom written that may never happen. Laws such as the GDPR ask for a
//! deadline, so each leader makes a *pass* at least once in each interval:
//!
//! 1. It flushes the memtables, which deletes the write-ahead logs, and compacts the Raft logs.
//! 2. It compacts the graph and then the feeds down to the last level, one slice of keys at a time. The maintenance thread rests between
//!    two slices, and RocksDB's compaction threads have a low priority, so reads do not wait for a pass.
//! 3. It checks that no table from before the pass is left, and records when the pass began, in a file of its own.
//!
//! Every row that was deleted before that time is then gone, unless an open snapshot of the engine still needed it.
//!
//! A nearly full disk also asks for a pass whenever something has been deleted, and after a pass that has failed.
//!
//! RocksDB's own periodic compaction is not enough. It moves a table down only one level in each period, and it does
//! not tell how far it has come.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use liana_store::engine::{DiskError, Result, Space};

use super::RocksEngine;
use super::errors::io_failure;
use crate::disk::erased_through;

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
    /// The space that is being compacted, and the key up to which that is done.
    space: Space,
    next_key: Option<Vec<u8>>,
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
        let result = match self.pass.take() {
            Some(pass) => self.continue_pass(pass, rocks),
            None if is_due || self.is_requested => self.begin_pass(rocks),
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
        instance.rewrite_tables(Space::Log, None, None);
        self.pass = Some(Pass { last_old_table, space: Space::Graph, next_key: None });
        Ok(())
    }

    fn continue_pass(&mut self, pass: Pass, rocks: &RocksEngine) -> Result<()> {
        let instance = &rocks.view().instance;
        // Each slice also merges level 0 into the next level, and those have grown with the buffers.
        let bytes = self.slice_bytes * rocks.memory.growth();
        let end = instance.end_of_slice(pass.space, pass.next_key.as_deref(), bytes)?;
        instance.rewrite_tables(pass.space, pass.next_key.as_deref(), end.as_deref());
        if end.is_some() {
            self.pass = Some(Pass { next_key: end, ..pass });
            return Ok(());
        }
        if pass.space == Space::Graph {
            self.pass = Some(Pass { space: Space::Feed, next_key: None, ..pass });
            return Ok(());
        }
        // A manual compaction reports no error, so its effect is checked instead.
        if instance.tables()?.iter().any(|&(number, _)| number <= pass.last_old_table) {
            return Err(DiskError::Failed("some tables were not rewritten".into()));
        }
        erased_through::write(&rocks.data, self.last_began).map_err(io_failure)?;
        report(rocks, self.last_began);
        Ok(())
    }
}

fn draw_wait(interval: Duration) -> Duration {
    interval.mul_f64(rand::random_range(0.75..1.0))
}

fn report(rocks: &RocksEngine, began: SystemTime) {
    rocks.metrics.erased_through.set(began.duration_since(UNIX_EPOCH).unwrap_or_default().as_secs() as i64);
}
