//! Finds damage in a store's folder, and replaces the folder with one that RocksDB can use.
//!
//! ```text
//!             ┌─ new ──────────────► create an empty store
//! inspect ────┼─ intact ───────────► open it
//!             ├─ usable MANIFEST ──► repair: keep what is intact, and record exactly what is lost
//!             └─ no such MANIFEST ─► salvage: keep every readable row, and trust none of them
//! ```
//!
//! [`open`] makes this choice. Neither a repair nor a salvage changes a file of the store, since that file may be the
//! last copy of a shard. Both build a new folder through [`staging`], and keep the damaged originals for the
//! operator.

pub mod inspect;
pub mod open;
pub mod repair;
mod salvage;
mod staging;
