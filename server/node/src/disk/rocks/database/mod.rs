//! One open RocksDB database: how it is configured, written and read, and how it remembers damage.

pub mod damage_rows;
pub mod growth;
pub mod instance;
pub mod levels;
mod maintenance;
pub mod tombstones;
pub mod tuning;
pub mod unreadable;
pub mod view;
