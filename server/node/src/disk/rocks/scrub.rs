//! The scrub: a background thread that reads every table, to find damage in rarely read data.
//!
//! Without it, a bad block could go unnoticed until the other replicas had been damaged too. One *pass* works like
//! this:
//!
//! 1. List the tables. A table that is written later waits for the next pass.
//! 2. Read each table by itself with a [`TableReader`], which bypasses the caches and verifies every block's
//!    checksum. A [`Throttle`] limits the rate, so that cache misses keep most of the disk.
//! 3. If a table is damaged, [repair](super::online_repair) the store, just as a read that met the damage would.
//!
//! The first pass begins when the store opens. After each pass the scrub rests for a multiple of the time that the
//! pass took. A small store is therefore checked every few seconds and a large store about once a day, both at little
//! cost.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use crossbeam_channel::{Receiver, RecvTimeoutError, Sender, bounded};
use liana_store::engine::{DiskError, Result};

use super::RocksEngine;
use super::format::table::{TableFile, TableReader};

/// The rest after a pass is this many times as long as the pass, within [`REST_LIMITS`].
const REST_FACTOR: u32 = 20;
const REST_LIMITS: RangeInclusive<Duration> = Duration::from_secs(10)..=Duration::from_secs(24 * 3600);
/// The scrub pauses whenever it has read this many bytes.
const BYTES_BETWEEN_PAUSES: u64 = 256 << 10;

/// The running scrub. Dropping this value stops its thread.
pub struct Scrub(Option<(Sender<()>, JoinHandle<()>)>);

impl Scrub {
    pub fn start(rocks: Arc<RocksEngine>, bytes_per_second: u64) -> Scrub {
        let (running, stopped) = bounded(0);
        let mut throttle = Throttle::new(bytes_per_second, stopped);
        let thread = std::thread::Builder::new().name("scrub".into()).spawn(move || {
            loop {
                let began = Instant::now();
                if let Err(error) = pass(&rocks, &mut throttle) {
                    tracing::warn!("the scrub could not finish its pass: {error}");
                }
                if !throttle
                    .wait((began.elapsed() * REST_FACTOR).clamp(*REST_LIMITS.start(), *REST_LIMITS.end()))
                {
                    return;
                }
            }
        });
        Scrub(Some((running, thread.expect("a thread can be started"))))
    }
}

impl Drop for Scrub {
    fn drop(&mut self) {
        if let Some((running, thread)) = self.0.take() {
            drop(running);
            _ = thread.join();
        }
    }
}

/// Checks the tables that exist now, oldest first. Returns early if the scrub is stopped.
pub fn pass(rocks: &RocksEngine, throttle: &mut Throttle) -> Result<()> {
    let reader = TableReader::new(&rocks.data)?;
    let mut tables = rocks.view().instance.tables()?;
    tables.sort_unstable();
    for (number, size) in tables {
        let instance = rocks.view().instance.clone();
        let mut bytes_scanned = 0;
        let checked = reader.check(TableFile { folder: instance.path(), number, size }, &mut |row_bytes| {
            bytes_scanned += row_bytes as u64;
            throttle.consume(row_bytes as u64)
        });
        match checked {
            Ok(()) => {}
            // A compaction has deleted the table, and has checked it in doing so.
            Err(_) if !instance.tables()?.contains(&(number, size)) => continue,
            Err(DiskError::Damaged(message)) => rocks
                .repair(&instance, &format!("{}: {message}", super::format::files::table_name(number)))?,
            Err(error) => return Err(error),
        }
        // The rows do not account for the table's tombstones, indexes and filters, which were read too.
        if !throttle.consume(size.saturating_sub(bytes_scanned)) || !throttle.wait(Duration::ZERO) {
            return Ok(());
        }
        rocks.metrics.scrubbed_bytes.inc_by(size);
    }
    rocks.metrics.scrub_completed.set((crate::clock::now().wall_us / 1_000_000) as i64);
    Ok(())
}

/// Limits the scrub's rate, and tells it when to stop.
pub struct Throttle {
    bytes_per_second: u64,
    bytes_since_pause: u64,
    stopped: Receiver<()>,
}

impl Throttle {
    pub fn new(bytes_per_second: u64, stopped: Receiver<()>) -> Throttle {
        Throttle { bytes_per_second, bytes_since_pause: 0, stopped }
    }

    /// Counts bytes that have been read, and sleeps as needed to keep the rate. Returns false if the scrub must stop.
    fn consume(&mut self, bytes: u64) -> bool {
        self.bytes_since_pause += bytes;
        if self.bytes_since_pause < BYTES_BETWEEN_PAUSES {
            return true;
        }
        let seconds = std::mem::take(&mut self.bytes_since_pause) as f64 / self.bytes_per_second as f64;
        self.wait(Duration::from_secs_f64(seconds))
    }

    /// Sleeps, and returns false at once if the scrub must stop.
    fn wait(&self, time: Duration) -> bool {
        self.stopped.recv_timeout(time) == Err(RecvTimeoutError::Timeout)
    }
}
