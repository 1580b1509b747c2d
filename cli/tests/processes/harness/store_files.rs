//! Looks at the files in a leader's data folder.

use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

/// Returns the folders in which a node has quarantined damaged files.
pub fn quarantine_folders(data: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(data).unwrap().map(|entry| entry.unwrap().path());
    paths.filter(|path| path.file_name().unwrap().to_string_lossy().starts_with("damaged-")).collect()
}

/// Returns whether a RocksDB table holds the graph, and not the Raft log. The graph is in the column family `default`,
/// and a table names its family near its end.
pub fn holds_graph(table: &Path) -> bool {
    match fs::read(table) {
        // A running node may have compacted the table since its folder was listed.
        Err(error) if error.kind() == ErrorKind::NotFound => false,
        bytes => bytes.unwrap().windows(7).rev().take(4096).any(|name| name == b"default"),
    }
}
