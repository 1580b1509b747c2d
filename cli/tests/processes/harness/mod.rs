//! What the tests share.

mod churn;
mod client;
mod dev;
mod ledger;
mod metrics;
mod process;
mod shim;
mod site;

use std::time::{Duration, Instant};

pub use churn::with_churn;
pub use client::{Client, Link, List};
pub use dev::Dev;
pub use ledger::Ledger;
pub use metrics::{reads, scrape, store_reads};
pub use process::{Process, exists};
pub use shim::{break_disk, lose_unsynced, note_syncs, repair_disk, shift_clock};
pub use site::Site;

/// For what should take a moment. It is generous because these tests judge outcomes, not speed.
pub const PATIENCE: Duration = Duration::from_secs(60);

/// Tries until the attempt gives something.
#[track_caller]
pub fn obtain<T>(what: &str, attempt: impl FnMut() -> Option<T>) -> T {
    obtain_within(PATIENCE, what, attempt)
}

#[track_caller]
fn obtain_within<T>(patience: Duration, what: &str, mut attempt: impl FnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + patience;
    loop {
        match attempt() {
            Some(value) => return value,
            None => assert!(Instant::now() < deadline, "gave up waiting for this: {what}"),
        }
        std::thread::sleep(Duration::from_millis(20));
    }
}

#[track_caller]
pub fn eventually(what: &str, mut holds: impl FnMut() -> bool) {
    obtain(what, || holds().then_some(()));
}

pub fn timed(work: impl FnOnce()) -> Duration {
    let start = Instant::now();
    work();
    start.elapsed()
}
