//! The encoding of one row of the change feed.
//!
//! In the first format, a row is its list of entries. From [`Format::COMPACT_FEED`] on, that list follows a marker, and
//! its longest numbers are differences: a version from the one in the row's key, and a link's time from the time of the
//! write. Rows are never rewritten, so a feed has both kinds until its old rows have been trimmed.

use liana_engine::{self as engine, Result, keys};
use liana_model::Version;
use liana_model::feed::{FeedChange, FeedEntry};
use liana_model::format::Format;
use serde::Serialize;

/// A row of the first format starts with the number of its entries, which is never 0.
const COMPACT_MARKER: u8 = 0;

/// A row that is ready to be saved.
#[derive(Serialize)]
#[serde(untagged)]
pub enum Row<'a> {
    Plain(&'a [FeedEntry]),
    Compact(u8, &'a [FeedEntry]),
}

/// Makes the row in place, so the entries must not be used afterwards.
pub fn encode(entries: &mut [FeedEntry], format: Format) -> Row<'_> {
    if format < Format::COMPACT_FEED {
        return Row::Plain(entries);
    }
    let last = entries.last().expect("a row is never empty").id.version;
    for FeedEntry { id, change } in entries.iter_mut() {
        if let FeedChange::Link { time, .. } = change {
            *time = fold_time(*time, millis_of(id.version));
        }
        id.version = last - id.version;
    }
    Row::Compact(COMPACT_MARKER, entries)
}

/// Decodes a row of either kind.
pub fn decode(key: &[u8], row: &[u8]) -> Result<Vec<FeedEntry>> {
    let compact = match row {
        [COMPACT_MARKER, compact @ ..] => compact,
        plain => return engine::decode(plain),
    };
    let last = keys::version_of_feed_row(key);
    let mut entries: Vec<FeedEntry> = engine::decode(compact)?;
    for FeedEntry { id, change } in &mut entries {
        id.version = last.saturating_sub(id.version);
        if let FeedChange::Link { time, .. } = change {
            *time = unfold_time(*time, millis_of(id.version));
        }
    }
    Ok(entries)
}

/// Versions follow the clock in microseconds, and a link's default time is that clock in milliseconds.
fn millis_of(version: Version) -> u64 {
    version / 1000
}

/// Maps the times near `now`, and those near 0, to small numbers. Some applications use a link's time as a rank, and
/// a plain difference would make those times long. The times up to `now` are permuted, and later ones stay as they are.
fn fold_time(time: u64, now: u64) -> u64 {
    match now.checked_sub(time) {
        None => time,
        Some(age) if time <= age => 2 * time,
        Some(age) => 2 * age + 1,
    }
}

fn unfold_time(folded: u64, now: u64) -> u64 {
    match folded {
        _ if folded > now => folded,
        _ if folded.is_multiple_of(2) => folded / 2,
        _ => now - folded / 2,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_time_survives_folding() {
        for now in [0, 1, 2, 7, 8, 1_800_000_000_000, millis_of(Version::MAX)] {
            for near in [0, now / 2, now, u64::MAX] {
                for time in near.saturating_sub(9)..=near.saturating_add(9) {
                    assert_eq!(unfold_time(fold_time(time, now), now), time, "at {now}");
                }
            }
        }
    }
}
