//! The file that a leader reads to learn whether its disk still answers reads.
//!
//! It is the record of the store's options, which RocksDB has synced and never reads. That file is too large to be kept in
//! its inode, and stays on the disk while it is open, even after RocksDB has replaced it.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::Path;

pub struct ProbeFile(Option<File>);

impl ProbeFile {
    pub fn open(store: &Path) -> ProbeFile {
        let mut entries = fs::read_dir(store).into_iter().flatten().flatten();
        let options = entries.find(|entry| entry.file_name().to_string_lossy().starts_with("OPTIONS-"));
        ProbeFile(options.and_then(|entry| File::open(entry.path()).ok()))
    }

    /// An error is an answer too. Only the reads of rows may decide what it means.
    pub fn read(&self) {
        let Some(file) = &self.0 else { return };
        // Unlike direct I/O, this is permitted everywhere.
        #[cfg(target_os = "linux")]
        let _ = rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed);
        _ = file.read_at(&mut [0], 0);
    }
}
