//! Reads, checks and patches RocksDB's files without opening the database.
//!
//! A RocksDB folder has four kinds of file that matter here:
//!
//! ```text
//! CURRENT ──names──► MANIFEST-000007 ──lists──► 000012.sst, 000015.sst, ...   sorted, immutable tables
//!                                    ──says which are still needed──► 000014.log, ...   write-ahead logs
//! ```
//!
//! The MANIFEST and the write-ahead logs share the format in [`records`]. Every write has a *sequence number*, and
//! these numbers are consecutive, which is how a missing write is detected.

pub mod files;
pub mod manifest;
pub mod records;
pub mod table;
pub mod wal;
