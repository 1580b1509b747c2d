//! The rows in which a shard stores its change feed. A continuous backup reads them as they are.
//!
//! In the first format, a row is its list of entries. From [`Format::COMPACT_FEED`] on, that list follows a marker, and
//! its longest numbers are differences: a version from the one in the row's key, and a link's time from the time of the
//! write. From [`Format::FLEET`] on there is a second marker, and the list is followed by a [`Trailer`], which has what only a
//! backup needs. Only a row's first id has its [stamp](FeedId::stamp), which the others share.
//! Rows are never rewritten, so a feed has several kinds until its old rows have been trimmed.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::operation::BlockWrite;
use crate::feed::{FeedChange, FeedEntry, FeedId};
use crate::format::Format;
use crate::history::HistoryId;
use crate::origin::Origin;
use crate::purge::PurgeTarget;
use crate::{Id, Key, Millis, ShardId, Version};

/// A row of the first format starts with the number of its entries, which is never 0. Nor is that of a compact row.
const MARKER: u8 = 0;

/// What a backup must know besides the changes. Consumers of the feed never see it. It is stored, so its fields and variants
/// must keep their order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename = "FeedMark")]
pub enum Mark {
    /// Applies to the rest of the row, until the next such mark. A row begins with the default.
    Cause(Cause),
    /// A write of another shard's block, whose effect depends on what it finds. It may find writes that were decided after
    /// the block, so a restore to a moment in between must make it again.
    Redo(BlockWrite),
    /// The next change leaves its object with this long to live.
    Ttl(Millis),
    /// The purge with this version has begun.
    PurgeBegun(Version, PurgeTarget),
    /// The purge with this version has no link left to delete.
    PurgeEnded(Version),
    /// The next change sets a link of an id that is being purged, and so saves that link from the purge.
    Spared,
    /// A link type has been defined, with this inverse.
    Defined(String, Option<String>),
    /// The shard's age, by which its objects expire. It is the first mark of every row from [`Format::STRICT`] on, and the
    /// marks below are new in that format too.
    Age(Millis),
    /// The shard has been settled, or its age has stood still. The row shows a backup the time and the age of a shard that has no changes.
    Settled,
    /// A write has named this object, with the id 0, or this list's link to this id, and has left it as it was.
    Unchanged(Key, Id),
    /// This list has been emptied without a purge: it was cleared while it was empty, or it has been replaced.
    Emptied(PurgeTarget),
    /// An inverse write that sets a link has arrived from this shard, where it has this version. It marks the first such write of
    /// each delivery, and each one that is [spared](Mark::Spared). They arrive in order, so that tells which have yet to come.
    Inverse(ShardId, Version),
    /// An undo is about to write this list's link to this id.
    Undoing(Key, Id),
    /// Follows a block's changes on its coordinator, from [`Format::EXACT`] on. It has each other shard to which the block writes,
    /// with the part's number in the outbox. That shows which blocks a recovery of such a shard has left in part.
    Parts(Vec<(ShardId, u64)>),
    /// Comes before a shard's changes of a block that has [held locks](crate::isolation), from [`Format::EXACT`] on. They include its
    /// inverse sides, which have the block's origin too. No purge of their lists can have begun between that time and this entry.
    Isolated,
    /// The changes of links that follow are inverse writes of this block, or of none, until the next such mark, even in a later row. If a
    /// recovery loses the block's other writes, nothing else shows it. It is new in [`Format::BOUNDED`].
    InversesOf(Option<Origin>),
    /// Follows the [`Mark::PurgeBegun`] of this id if no client has asked for that purge, from [`Format::BOUNDED`] on.
    Expired(Id),
}

/// Why changes were made.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cause {
    /// `None` stands for the row's own log entry.
    pub origin: Option<Origin>,
    /// The changes are the effects of the last [`Mark::Redo`].
    pub is_redone: bool,
}

/// The end of a row.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Trailer {
    /// The index of the log entry that has made the row.
    pub index: u64,
    /// That entry's [time](crate::origin).
    pub time_us: u64,
    /// Each mark, with the number of the row's changes that come before it.
    pub marks: Vec<(u32, Mark)>,
}

/// A row that is ready to be saved.
#[derive(Serialize)]
#[serde(untagged)]
#[expect(missing_docs, reason = "the module's comment has the three kinds")]
pub enum Row<'a> {
    Plain(&'a [FeedEntry]),
    Compact(u8, &'a [FeedEntry]),
    WithTrailer(u8, u8, &'a [FeedEntry], &'a Trailer),
}

/// A replica's answer to [`FeedQuery::Rows`](crate::feed::FeedQuery::Rows). All of it describes one moment.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RowPage {
    /// Each row, after the version in its key.
    pub rows: Vec<(Version, Bytes)>,
    /// The position after the rows. If they are the last, it is the end of the replica's watermark.
    pub next: FeedId,
    /// The replica's watermark.
    pub watermark: Version,
    /// Whether some row after the query's position has been trimmed.
    pub is_trimmed: bool,
    /// The shard's history.
    pub history: HistoryId,
    /// The [stamps](crate::feed::StampedId) that the query's position and `next` have in this history.
    pub stamps: [Option<u32>; 2],
    /// The highest id that the shard has handed out or reserved.
    pub last_id: Id,
    /// On the catalog's shard, the state of the [catalog](crate::catalog).
    pub catalog: Bytes,
}

/// Makes the row in place, so its parts must not be used afterwards. `last` is the version in the row's key.
pub fn encode<'a>(
    last: Version,
    entries: &'a mut [FeedEntry],
    trailer: &'a mut Trailer,
    format: Format,
) -> Row<'a> {
    if format < Format::COMPACT_FEED {
        return Row::Plain(entries);
    }
    for FeedEntry { id, change } in entries.iter_mut() {
        if let FeedChange::Link { time, .. } = change {
            *time = fold_time(*time, millis_of(id.version));
        }
        id.version = last - id.version;
    }
    toggle_shared_stamp(entries);
    if format < Format::FLEET {
        return Row::Compact(MARKER, entries);
    }
    trailer.time_us = fold_time(trailer.time_us, last);
    Row::WithTrailer(MARKER, MARKER, entries, trailer)
}

/// Decodes the changes of a row of any kind. `last` is the version in the row's key.
pub fn decode(last: Version, row: &[u8]) -> postcard::Result<Vec<FeedEntry>> {
    match row {
        [MARKER, MARKER, compact @ ..] | [MARKER, compact @ ..] => {
            Ok(expanded(last, postcard::from_bytes(compact)?))
        }
        plain => postcard::from_bytes(plain),
    }
}

/// Decodes all of a row, which must have a trailer.
pub fn decode_with_trailer(last: Version, row: &[u8]) -> postcard::Result<(Vec<FeedEntry>, Trailer)> {
    let row = row.strip_prefix(&[MARKER; 2]).ok_or(postcard::Error::DeserializeBadEncoding)?;
    let (entries, trailer): (_, Trailer) = postcard::from_bytes(row)?;
    Ok((expanded(last, entries), Trailer { time_us: unfold_time(trailer.time_us, last), ..trailer }))
}

fn expanded(last: Version, mut entries: Vec<FeedEntry>) -> Vec<FeedEntry> {
    toggle_shared_stamp(&mut entries);
    for FeedEntry { id, change } in &mut entries {
        id.version = last.saturating_sub(id.version);
        if let FeedChange::Link { time, .. } = change {
            *time = unfold_time(*time, millis_of(id.version));
        }
    }
    entries
}

/// Takes the first id's stamp out of the later ids, or puts it back. One primary has made all of a row's changes.
fn toggle_shared_stamp(entries: &mut [FeedEntry]) {
    if let [first, later @ ..] = entries {
        let bits = FeedId::first_of(0, first.id.stamp()).sequence;
        later.iter_mut().for_each(|entry| entry.id.sequence ^= bits);
    }
}

impl RowPage {
    /// About how many bytes the page takes in a message.
    pub fn size(&self) -> usize {
        self.catalog.len() + self.rows.iter().map(|(_, row)| size_of::<Version>() + row.len()).sum::<usize>()
    }

    /// The reply to `SHARD.CHANGES`.
    pub fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("a page always encodes")
    }

    /// Reads what [`RowPage::encode`] has written.
    pub fn decode(reply: &[u8]) -> postcard::Result<RowPage> {
        postcard::from_bytes(reply)
    }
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
