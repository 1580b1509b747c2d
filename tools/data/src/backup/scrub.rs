//! Reads back the files that the latest moment needs, so that damage to them starts a full backup before a restore meets it.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::{Relaxed, Release};
use std::time::{Duration, Instant};

use anyhow::Result;

use super::coverage::{Coverage, Scope};
use super::inventory::{Findings, Inventory};
use super::metrics::Metrics;
use super::place::{Store, is_outage};

const SHORTEST_PAUSE: Duration = Duration::from_secs(10);
/// A pause lasts this many times as long as the reading before it, since downloads may cost money.
const PAUSE_PER_READING: u32 = 1000;
/// An outage of the store makes a reading look costly.
const LONGEST_PAUSE: Duration = Duration::from_secs(24 * 3600);

/// The thread ends with the process. `store` must be its alone, since a store's connections belong to one runtime.
/// The result is set once the files that the process has found in the place have been read.
pub fn spawn(
    store: Store,
    parts: usize,
    findings: Findings,
    metrics: Arc<Metrics>,
) -> Result<Arc<AtomicBool>> {
    let (runtime, has_read) = (super::runtime()?, Arc::new(AtomicBool::new(false)));
    let result = has_read.clone();
    std::thread::spawn(move || {
        loop {
            let began = Instant::now();
            let outcome = runtime.block_on(read_newest(Inventory::new(&store, findings.clone()), parts));
            has_read.fetch_or(!outcome.as_ref().is_err_and(is_outage), Release);
            if let Err(error) = outcome {
                metrics.errors.fetch_add(1, Relaxed);
                eprintln!("warning: cannot read the newest backup back: {error:#}");
            }
            let longest = if has_read.load(Relaxed) { LONGEST_PAUSE } else { SHORTEST_PAUSE };
            std::thread::sleep((PAUSE_PER_READING * began.elapsed()).clamp(SHORTEST_PAUSE, longest));
        }
    });
    Ok(result)
}

/// Goes back from one full backup to the next, as a restore would, until one is intact.
async fn read_newest(mut inventory: Inventory, parts: usize) -> Result<()> {
    let mut result = Ok(());
    loop {
        let coverage = Coverage::of(&mut inventory, Scope::Newest(parts)).await?;
        let Some(backup) = coverage.newest_of(parts) else { return result };
        let Some(damage) = inventory.read_back(&backup.full).await?.into_iter().next() else { return result };
        result = result.and(Err(damage));
    }
}
