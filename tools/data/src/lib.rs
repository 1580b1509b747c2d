//! The commands that move or inspect a whole graph, or change its cluster's shape. They are clients like any other,
//! and know nothing of how a node stores it.
//!
//! - `cluster`: scans shards, and writes rows in bulk.
//! - `files`: rows as CSV and JSON lines.

pub mod backup;
pub mod check;
pub mod export;
pub mod import;

mod cluster;
mod files;
mod progress;
mod row;
