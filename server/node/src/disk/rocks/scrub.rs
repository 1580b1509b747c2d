//! Reads every table at a bounded rate, so that damage to cold data is found while other replicas are intact.
//!
//! The first pass begins at the start. Between passes the scrub rests for a multiple of the time that a pass
//! took, so a small store is checked every few seconds and a large one about once a day, both at little cost.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use crossbeam_channel::{Receiver, RecvTimeoutError, Sender, bounded};
use liana_store::engine::{DiskError, Result};

use super::Rocks;
use super::table::{TableFile, TableReader};

const REST_FACTOR: u32 = 20;
const REST: RangeInclusive<Duration> = Duration::from_secs(10)..=Duration::from_secs(24 * 3600);
/// The scrub pauses whenever it has read this many bytes.
const STRIDE: u64 = 256 << 10;

/// The thread ends when this is dropped.
pub struct Scrub(Option<(Sender<()>, JoinHandle<()>)>);

impl Scrub {
    pub fn start(rocks: Arc<Rocks>, bytes_per_second: u64) -> Scrub {
        let (running, stopped) = bounded(0);
        let mut throttle = Throttle::new(bytes_per_second, stopped);
        let thread = std::thread::Builder::new().name("scrub".into()).spawn(move || {
            loop {
                let began = Instant::now();
                if let Err(error) = pass(&rocks, &mut throttle) {
                    tracing::warn!("the scrub could not finish its pass: {error}");
                }
                if !throttle.wait((began.elapsed() * REST_FACTOR).clamp(*REST.start(), *REST.end())) {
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

/// Checks the tables that exist when it begins, oldest first. Those written later wait for the next pass.
pub fn pass(rocks: &Rocks, throttle: &mut Throttle) -> Result<()> {
    let (reader, mut tables) = (TableReader::new(&rocks.data)?, rocks.view().instance.tables()?);
    tables.sort_unstable();
    for (number, size) in tables {
        let (instance, mut paid) = (rocks.view().instance.clone(), 0);
        let checked = reader.check(TableFile { folder: instance.path(), number, size }, &mut |row| {
            paid += row as u64;
            throttle.pay(row as u64)
        });
        match checked {
            Ok(()) => {}
            // A compaction has deleted the table, and has checked it in doing so.
            Err(_) if !instance.tables()?.contains(&(number, size)) => continue,
            Err(DiskError::Damaged(complaint)) => {
                rocks.repair(&instance, &format!("{}: {complaint}", super::files::table_name(number)))?
            }
            Err(error) => return Err(error),
        }
        // The scan does not show the bytes of tombstones, indexes and filters.
        if !throttle.pay(size.saturating_sub(paid)) || !throttle.wait(Duration::ZERO) {
            return Ok(());
        }
        rocks.metrics.scrubbed_bytes.inc_by(size);
    }
    rocks.metrics.scrub_completed.set((crate::clock::now().wall_us / 1_000_000) as i64);
    Ok(())
}

pub struct Throttle {
    bytes_per_second: u64,
    unpaid: u64,
    stopped: Receiver<()>,
}

impl Throttle {
    pub fn new(bytes_per_second: u64, stopped: Receiver<()>) -> Throttle {
        Throttle { bytes_per_second, unpaid: 0, stopped }
    }

    /// Waits for as long as these bytes take at the rate. Returns whether the scrub is to go on, as does `wait`.
    fn pay(&mut self, bytes: u64) -> bool {
        self.unpaid += bytes;
        if self.unpaid < STRIDE {
            return true;
        }
        let seconds = std::mem::take(&mut self.unpaid) as f64 / self.bytes_per_second as f64;
        self.wait(Duration::from_secs_f64(seconds))
    }

    fn wait(&self, time: Duration) -> bool {
        self.stopped.recv_timeout(time) == Err(RecvTimeoutError::Timeout)
    }
}
