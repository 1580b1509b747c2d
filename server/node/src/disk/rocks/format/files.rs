//! The names of the files in a RocksDB folder, and a listing of them by kind.

use std::collections::BTreeMap;
use std::fs;
use std::io::{self, ErrorKind};
use std::path::Path;

pub const CURRENT: &str = "CURRENT";

pub fn table_name(number: u64) -> String {
    format!("{number:06}.sst")
}

pub fn wal_name(number: u64) -> String {
    format!("{number:06}.log")
}

pub fn manifest_name(number: u64) -> String {
    format!("MANIFEST-{number:06}")
}

/// Returns the contents of a CURRENT file that names this MANIFEST.
pub fn current(manifest: u64) -> String {
    manifest_name(manifest) + "\n"
}

/// The files of a store. Each map goes from a file's number to its length in bytes.
#[derive(Default)]
pub struct StoreFiles {
    pub tables: BTreeMap<u64, u64>,
    pub wals: BTreeMap<u64, u64>,
    pub manifests: BTreeMap<u64, u64>,
}

impl StoreFiles {
    /// Lists a folder. A folder that does not exist counts as empty.
    pub fn list(folder: &Path) -> io::Result<StoreFiles> {
        let mut files = StoreFiles::default();
        let Some(entries) = if_present(fs::read_dir(folder))? else { return Ok(files) };
        for entry in entries {
            let entry = entry?;
            let name = entry.file_name().to_string_lossy().into_owned();
            let Ok(number) = name.trim_matches(|c: char| !c.is_ascii_digit()).parse() else { continue };
            let kind = match name {
                _ if name == table_name(number) => &mut files.tables,
                _ if name == wal_name(number) => &mut files.wals,
                _ if name == manifest_name(number) => &mut files.manifests,
                _ => continue,
            };
            if let Some(metadata) = if_present(entry.metadata())? {
                kind.insert(number, metadata.len());
            }
        }
        Ok(files)
    }

    pub fn names(&self) -> Vec<String> {
        let tables = self.tables.keys().copied().map(table_name);
        let wals = self.wals.keys().copied().map(wal_name);
        tables.chain(wals).chain(self.manifests.keys().copied().map(manifest_name)).collect()
    }
}

/// Turns the error for a missing file into `None`.
pub fn if_present<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        other => other.map(Some),
    }
}
