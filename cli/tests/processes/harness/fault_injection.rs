//! Failing disks and wrong clocks, injected from outside the program.
//!
//! `fault_injection.c` is preloaded into the nodes, and intercepts their writes, syncs and clock reads. The functions here
//! control it through files beside a node's data folder, so a fault can begin and end while the node runs.

use std::fs;
use std::io::Write;
use std::net::TcpStream;
use std::path::Path;
use std::process::Command;

use super::{TestEnv, eventually};

/// If a test's folder has this file, it is preloaded into every process that the test starts.
pub const LIBRARY: &str = "preload.so";

impl TestEnv {
    /// Creates an environment in which this module's faults take effect.
    pub fn with_fault_injection() -> TestEnv {
        TestEnv::preloading(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/processes/harness/fault_injection.c"))
    }

    /// Creates an environment whose processes may use neither io_uring nor direct I/O.
    pub fn in_strict_container() -> TestEnv {
        TestEnv::preloading(concat!(
            env!("CARGO_MANIFEST_DIR"),
            "/tests/processes/harness/strict_container.c"
        ))
    }

    /// Creates an environment whose processes cannot use IPv6.
    pub fn without_ipv6() -> TestEnv {
        TestEnv::preloading(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/processes/harness/no_ipv6.c"))
    }

    /// Creates an environment in which [`Self::fail_reads`] takes effect.
    pub fn with_read_errors() -> TestEnv {
        TestEnv::preloading(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/processes/harness/read_errors.c"))
    }

    /// Creates an environment whose processes list all that they sync in the file `syncs`.
    pub fn with_sync_log() -> TestEnv {
        TestEnv::preloading(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/processes/harness/sync_log.c"))
    }

    /// Makes the reads of every file whose path contains `part` fail, from before `start` runs until a second after
    /// the first has failed.
    pub fn fail_reads<T>(&self, part: &str, start: impl FnOnce() -> T) -> T {
        fs::write(self.path("failed-reads"), "").unwrap();
        fs::write(self.path("unreadable"), part).unwrap();
        let started = start();
        super::eventually("a read fails", || !fs::read(self.path("failed-reads")).unwrap().is_empty());
        std::thread::sleep(std::time::Duration::from_secs(1));
        fs::remove_file(self.path("unreadable")).unwrap();
        started
    }

    fn preloading(source: &str) -> TestEnv {
        let env = TestEnv::new();
        let mut compiler = Command::new("cc");
        compiler.args(["-shared", "-fPIC", source, "-ldl", "-o"]).arg(env.path(LIBRARY));
        assert!(compiler.status().unwrap().success());
        env
    }
}

/// Makes writes fail (`full`), syncs fail (`nosync`) or take long (`slow`), the synced position's syncs wait (`held`), or the log's never end (`stuck`).
/// The data folder must have existed when its node started.
pub fn break_disk(data: &Path, fault: &str) {
    fs::write(data.with_extension(fault), "").unwrap();
}

pub fn repair_disk(data: &Path, fault: &str) {
    fs::remove_file(data.with_extension(fault)).unwrap();
}

/// Makes the node record its syncs, for [`lose_unsynced`]. Call this before the node starts.
pub fn record_syncs(data: &Path) {
    fs::write(data.with_extension("synced"), "").unwrap();
}

/// Simulates a power cut on a killed node's store: each file keeps only what a sync has covered.
pub fn lose_unsynced(data: &Path) {
    let record = fs::read_to_string(data.with_extension("synced")).unwrap();
    for file in fs::read_dir(data.join("store")).unwrap() {
        let path = file.unwrap().path().canonicalize().unwrap();
        // The other files are synced under one name, and then given another.
        let is_appended = path.extension().is_some_and(|it| it == "log" || it == "sst");
        if is_appended || path.to_string_lossy().contains("MANIFEST") {
            // Match by file name: a node that drops a torn log tail syncs in another folder, which it then renames.
            let syncs = record.lines().filter_map(|line| line.split_once(' '));
            let syncs = syncs.filter(|(_, synced)| Path::new(synced).file_name() == path.file_name());
            let length = syncs.map(|(length, _)| length.parse().unwrap()).max().unwrap_or(0);
            fs::File::options().write(true).open(path).unwrap().set_len(length).unwrap();
        }
    }
}

/// Sets the offset of a node's wall clock. The rename keeps the node from reading a half-written offset.
pub fn shift_clock(data: &Path, seconds: i64) {
    skew_clock(data, seconds as f64);
}

/// As [`shift_clock`], for a part of a second. The other nodes do not outvote an error of under half a second.
pub fn skew_clock(data: &Path, seconds: f64) {
    fs::write(data.with_extension("tmp"), seconds.to_string()).unwrap();
    fs::rename(data.with_extension("tmp"), data.with_extension("clock")).unwrap();
}

/// Makes a node that is paused find, when it resumes, that its machine has been suspended for this long.
pub fn pretend_suspend(data: &Path, seconds: u64) {
    // The clock would go back for a moment if the file were ever empty.
    let draft = data.with_extension("draft");
    fs::write(&draft, seconds.to_string()).unwrap();
    fs::rename(draft, data.with_extension("slept")).unwrap();
}

/// Runs `work` while the follower's thread is stopped in mid-iteration, just before it reads from this socket. The
/// socket then has the reply to an `ECHO` first.
pub fn stall_before_reading(data: &Path, mut socket: &TcpStream, work: impl FnOnce()) {
    let control = data.with_extension("stall");
    fs::write(&control, "").unwrap();
    socket.write_all(b"ECHO stall\r\n").unwrap();
    eventually("the thread stops", || fs::metadata(&control).unwrap().len() > 0);
    work();
    fs::remove_file(control).unwrap();
}
