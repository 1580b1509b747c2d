//! The tables that RocksDB has open, by path, so that gets can share its descriptors.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};

use super::table::Table;

/// RocksDB may open one file several times, so each key also has the table's address.
type Tables = BTreeMap<(PathBuf, usize), Arc<Table>>;

fn tables() -> MutexGuard<'static, Tables> {
    static TABLES: Mutex<Tables> = Mutex::new(BTreeMap::new());
    TABLES.lock().expect("no holder panics")
}

fn key(table: &Arc<Table>) -> (PathBuf, usize) {
    (table.path.clone(), Arc::as_ptr(table).addr())
}

pub fn insert(table: &Arc<Table>) {
    tables().insert(key(table), table.clone());
}

pub fn remove(table: &Arc<Table>) {
    tables().remove(&key(table));
}

pub fn find(path: &Path) -> Option<Arc<Table>> {
    tables().range((path.into(), 0)..(path.into(), usize::MAX)).next().map(|(_, table)| table.clone())
}
