//! Failing disks and wrong clocks, brought about from outside the program. See `shim.c`.

use std::fs;
use std::path::Path;
use std::process::Command;

use super::Site;

/// If a site has this file, it is preloaded into every process there.
pub const LIBRARY: &str = "shim.so";

impl Site {
    pub fn with_shim() -> Site {
        Site::preloading(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/processes/harness/shim.c"))
    }

    /// Its processes may use neither io_uring nor direct I/O.
    pub fn in_strict_container() -> Site {
        Site::preloading(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/processes/harness/container.c"))
    }

    fn preloading(source: &str) -> Site {
        let site = Site::new();
        let mut compiler = Command::new("cc");
        compiler.args(["-shared", "-fPIC", source, "-ldl", "-o"]).arg(site.path(LIBRARY));
        assert!(compiler.status().unwrap().success());
        site
    }
}

/// `fault` is `full` or `nosync`. The data folder must be there before its node starts.
pub fn break_disk(data: &Path, fault: &str) {
    fs::write(data.with_extension(fault), "").unwrap();
}

pub fn repair_disk(data: &Path, fault: &str) {
    fs::remove_file(data.with_extension(fault)).unwrap();
}

/// To be called before the node starts.
pub fn note_syncs(data: &Path) {
    fs::write(data.with_extension("synced"), "").unwrap();
}

/// Does to a killed node's store what a power cut may: each file keeps only what a sync has covered.
pub fn lose_unsynced(data: &Path) {
    let notes = fs::read_to_string(data.with_extension("synced")).unwrap();
    for file in fs::read_dir(data.join("store")).unwrap() {
        let path = file.unwrap().path().canonicalize().unwrap();
        // The other files are synced under one name, and then given another.
        let is_appended = path.extension().is_some_and(|it| it == "log" || it == "sst");
        if is_appended || path.to_string_lossy().contains("MANIFEST") {
            // A start that drops a torn end syncs its files in another folder, and then renames that.
            let syncs = notes.lines().filter_map(|line| line.split_once(' '));
            let syncs = syncs.filter(|(_, synced)| Path::new(synced).file_name() == path.file_name());
            let length = syncs.map(|(length, _)| length.parse().unwrap()).max().unwrap_or(0);
            fs::File::options().write(true).open(path).unwrap().set_len(length).unwrap();
        }
    }
}

pub fn shift_clock(data: &Path, seconds: i64) {
    fs::write(data.with_extension("draft"), seconds.to_string()).unwrap();
    fs::rename(data.with_extension("draft"), data.with_extension("clock")).unwrap();
}
