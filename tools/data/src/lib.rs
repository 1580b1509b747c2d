//! The commands that move or inspect a whole graph: `liana import`, `export`, `changes`, `backup`, `restore` and
//! `check`.
//!
//! They are ordinary clients of a follower, and know nothing about how a node stores its data. They work on a live
//! cluster, through three mechanisms:
//!
//! - **Scanning.** A command opens a *read view* of a shard: a snapshot that every replica takes at the same log index.
//!   The command then reads the view page by page. Every replica returns the same pages, so a scan can continue on
//!   another replica after a failure, and [`check`] can compare replicas by their pages' checksums.
//! - **Loading.** A loader keeps many ordinary writes in flight, and keeps the writes to the same object or link in
//!   order. Every write replaces what was there, so an interrupted command can simply be run again.
//! - **Bulk loading.** The `bulk` module sorts all rows first, and every replica then ingests them as tables.
//!
//! The `files` module reads and writes rows, which are objects or links, as CSV and as JSON lines. The [`sql`] module
//! converts the keys and values of SQL tables.

pub mod backup;
pub mod changes;
pub mod check;
pub mod export;
pub mod import;
pub mod sql;

mod bulk;
mod cluster;
mod files;
mod parallel;
mod progress;
mod row;
mod terminal;

pub use cluster::{Cluster, Collisions, KeyRegistry, Page, ReadView, Scan, ScannedList, Shard};
pub use liana_model::command::Fence;
