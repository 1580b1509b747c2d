//! Keeps many queues in one column family, in *segments*: tables that are merged once, and are deleted whole.
//!
//! A queue's new keys follow its old ones, and it loses its oldest to range deletions. Every flush has rows of all the
//! queues, so levelled compaction would rewrite them at each level. Here a table that is large enough leaves the levels in between as
//! soon as it is written:
//!
//! ```text
//! level 0    | a7 b4 c9 |  | a8 b5 c10 |        flushes, which are merged once ...
//! between    | a7 a8 |  | b4 b5 |  | c9 c10 |   ... into a table for each queue, which overlaps nothing below ...
//! last       | a1-a3 | a4-a6 |  | b1-b3 |  | c1-c8 |    ... and so is moved, and not rewritten
//! ```
//!
//! `segments.cc` asks for the cuts and the moves. A table that is still small stays, and takes in the next merge's rows.
//! So thousands of quiet queues are compacted by levels as usual.
#![allow(unsafe_code)]

use std::sync::Once;

use rocksdb::{Error, Options};

unsafe extern "C" {
    safe fn liana_register_segments();
}

/// RocksDB rewrites each table that has been moved to the last level, to drop the rows that only a snapshot has kept. By this
/// age most segments have been deleted.
const TIDY_AFTER_SECONDS: u32 = 2 * 24 * 3600;

/// Returns the options of a column family, changed so that it keeps segments of at least `min_bytes`.
pub fn with_segments(mut options: Options, min_bytes: u64) -> Result<Options, Error> {
    static REGISTERED: Once = Once::new();
    REGISTERED.call_once(|| liana_register_segments());
    let factory = format!("LianaSegments.{min_bytes}");
    options.get_options_from_string(format!(
        "table_properties_collectors={factory};sst_partitioner_factory={factory};\
         bottommost_file_compaction_delay={TIDY_AFTER_SECONDS}"
    ))
}
