//! Records the time before which everything that was deleted has left the store's files.
//!
//! The time is in the file, because the file's own time changes when the folder is copied.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use xxhash_rust::xxh3::xxh3_64;

pub const FILE: &str = "compacted";

/// Returns the start of 1970 if the record is missing or damaged, which makes a full compaction due.
pub fn read(data: &Path) -> SystemTime {
    let text = fs::read_to_string(data.join(FILE)).unwrap_or_default();
    let seconds = text.split_once(' ').and_then(|(seconds, _)| seconds.parse().ok());
    UNIX_EPOCH + Duration::from_secs(seconds.filter(|&seconds| encode(seconds) == text).unwrap_or(0))
}

pub fn write(data: &Path, time: SystemTime) -> io::Result<()> {
    let mut file = File::create(data.join(FILE))?;
    file.write_all(encode(time.duration_since(UNIX_EPOCH).unwrap_or_default().as_secs()).as_bytes())?;
    file.sync_all()
}

fn encode(seconds: u64) -> String {
    format!("{seconds} {:016x}\n", xxh3_64(&seconds.to_le_bytes()))
}
