//! The fixtures that the process tests share.
//!
//! A test first creates a [`TestEnv`], which gives it a temporary folder and a block of ports. In there it starts a
//! standalone server ([`TestEnv::serve`]), a whole cluster ([`DevCluster`]) or any other command, each as a [`Process`].
//! It talks to them through a [`Client`], and injects faults with [`DevCluster::fault`] or [`fault_injection`].
//! [`RecordedWrites`] then checks that no acknowledged write was lost.
//!
//! A test waits for a condition with [`eventually`] or [`wait_for`], so that it also passes on a slow machine. If it
//! fails, its processes print their output and its folder is kept.

mod client;
mod dev_cluster;
mod fault_injection;
mod link_writes;
mod metrics;
mod postgres;
mod process;
mod proxy;
mod recorded_writes;
mod s3;
mod sockets;
mod store_files;
mod test_env;

use std::time::{Duration, Instant};

pub use client::{Client, Link, List, Written};
pub use dev_cluster::DevCluster;
pub use fault_injection::{
    break_disk, lose_unsynced, pretend_suspend, record_syncs, repair_disk, shift_clock, skew_clock,
    stall_before_reading,
};
pub use link_writes::with_link_writes;
pub use metrics::{reads, scrape, scrape_text, scrape_with_headers, store_reads};
pub use postgres::Postgres;
pub use process::{Process, exists, peak_mebibytes};
pub use proxy::editing_proxy;
pub use recorded_writes::RecordedWrites;
pub use s3::S3;
pub use sockets::read_until_closed;
pub use store_files::{holds_graph, quarantine_folders};
pub use test_env::TestEnv;

/// How long a test waits for something that should take a moment. The tests check outcomes, not speed.
pub const TIMEOUT: Duration = Duration::from_secs(60);
const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// Polls until `poll` returns a value. After [`TIMEOUT`] the test fails, with `what` in its message.
#[track_caller]
pub fn wait_for<T>(what: &str, poll: impl FnMut() -> Option<T>) -> T {
    wait_with_timeout(TIMEOUT, what, poll)
}

#[track_caller]
pub fn wait_with_timeout<T>(timeout: Duration, what: &str, mut poll: impl FnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + timeout;
    loop {
        match poll() {
            Some(value) => return value,
            None => assert!(Instant::now() < deadline, "gave up waiting for this: {what}"),
        }
        std::thread::sleep(POLL_INTERVAL);
    }
}

/// Polls until the condition holds, as [`wait_for`] does.
#[track_caller]
pub fn eventually(what: &str, mut condition: impl FnMut() -> bool) {
    wait_for(what, || condition().then_some(()));
}

/// Returns how long the work takes.
pub fn timed(work: impl FnOnce()) -> Duration {
    let start = Instant::now();
    work();
    start.elapsed()
}

/// Returns a text of 16 hexadecimal digits for each seed. The text does not compress, so it takes real room on disk.
pub fn incompressible(seeds: impl Iterator<Item = u64>) -> String {
    seeds.map(|seed| format!("{:016x}", scramble(seed))).collect()
}

/// Fibonacci hashing, which gives the tests scattered numbers that are the same in every run.
fn scramble(number: u64) -> u64 {
    number.wrapping_mul(0x9e37_79b9_7f4a_7c15)
}
