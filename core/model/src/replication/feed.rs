//! The change feed: each shard's committed changes, in order, as consumers read them with `XREAD`.
//!
//! The feed is part of a shard's replicated state, so its entries and their ids are the same on every replica. A
//! consumer's position is only the id of the last entry that it has handled. No server remembers anything about a
//! consumer, so a consumer can stall, or move to another follower or region, at no cost to anyone.
//!
//! If changes are lost, a later change may get the version of a lost one. So an id also has a *stamp*, which is the random
//! [nonce](crate::history) of the primary that made the change:
//!
//! ```text
//!   sequence:   1 | stamp, 32 bits | count among the version's changes, 20 bits
//! ```
//!
//! That stays below 2^53, so a client that takes it for a floating-point number loses nothing. The ids from before format 13
//! have only the count, and a consumer can ask for their stamps beside them, as [`StampedId`]s.

use std::fmt;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Id, Key, Millis, Version};

/// About how many bytes an entry takes in a reply, besides its data.
const ENTRY_OVERHEAD: usize = 128;
/// No version has nearly as many changes as these bits can count.
const COUNT_BITS: u32 = 20;
/// The bit above a stamp, which tells a stamp of 0 from none.
const HAS_STAMP: u64 = 1 << u32::BITS;

/// The id of an entry, which is also the position just after that entry. Its text is `VERSION-SEQUENCE`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FeedId {
    /// The version that the change gave its item.
    pub version: Version,
    /// Rises by one among the shard's changes of that version, from [the first](FeedId::first_of).
    pub sequence: u64,
}

/// A position, and the primary that gave it out. Its text is `VERSION-SEQUENCE-STAMP`, or that of the id if it has no stamp.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StampedId {
    /// The position.
    pub id: FeedId,
    /// The [nonce](crate::history) of that primary, if it is known.
    pub stamp: Option<u32>,
}

/// One committed change.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FeedEntry {
    /// Ids rise along a shard's feed.
    pub id: FeedId,
    /// What was written.
    pub change: FeedChange,
}

/// What a write did to one object or one link. It is stored, so its fields and variants must keep their order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FeedChange {
    /// An object was created or replaced.
    Put {
        /// The object's id.
        id: Id,
        /// The name of the object's type.
        kind: Bytes,
        /// All of the object's data, even if the write was a merge.
        data: Bytes,
    },
    /// An object was deleted.
    Delete {
        /// The object's id.
        id: Id,
        /// The name of the type that the object had.
        kind: Bytes,
    },
    /// A link was added or replaced.
    Link {
        /// The list that holds the link.
        list: Key,
        /// The id that the link leads to.
        id2: Id,
        /// The link's new time.
        time: u64,
        /// The link's new data.
        data: Bytes,
    },
    /// A link was deleted.
    Unlink {
        /// The list that held the link.
        list: Key,
        /// The id that the link led to.
        id2: Id,
    },
}

/// How much of its feed each shard keeps. If either limit is 0, the shard keeps none.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FeedRetention {
    /// An entry is kept for this long, unless the feed outgrows `bytes` first.
    pub age: Millis,
    /// The most bytes of entries that one shard keeps, before compression.
    pub bytes: u64,
}

/// The extent of a shard's feed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FeedInfo {
    /// The oldest position after which every entry is still kept. The entries up to this id are gone.
    pub trimmed_through: FeedId,
    /// The position after the newest change, whether or not its entry is still kept.
    pub last: FeedId,
    /// How many entries are kept.
    pub length: u64,
    /// How many entries there have ever been.
    pub entries_added: u64,
}

/// Which entries of a shard's feed to read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FeedQuery {
    /// The kept entries that lie between two positions, oldest first.
    Range {
        /// Only the entries with a higher id are read.
        after: FeedId,
        /// No entry with a higher id is read.
        through: FeedId,
        /// The most entries to read.
        count: u64,
        /// The read stops after the entry that brings the total [size](FeedEntry::size) to this.
        max_bytes: u32,
    },
    /// The oldest entry and the newest entry, which may be the same, or nothing if the feed is empty.
    Ends,
    /// Asks for a [page of whole rows](crate::feed_row::RowPage), for a backup. It is new in format 11.
    Rows {
        /// Only the rows whose keys are higher are read.
        after: FeedId,
    },
}

impl FeedQuery {
    /// Matches nothing. A request that is repeated with this query no longer waits for the disk.
    pub const NOTHING: FeedQuery =
        FeedQuery::Range { after: FeedId::END, through: FeedId::END, count: 0, max_bytes: 0 };
}

/// A replica's answer to a [`FeedQuery`]. All of it describes one moment.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FeedPage {
    /// The entries that the query asked for.
    pub entries: Vec<FeedEntry>,
    /// The extent of the whole feed.
    pub info: FeedInfo,
    /// The replica's watermark. Any change that the replica did not yet have will get a higher version.
    pub watermark: Version,
    /// The query's position comes from a history that a recovery has replaced, although it is not below the feed's start.
    pub is_position_lost: bool,
}

/// The [stamps](StampedId) that go with a [`FeedPage`], as far as its replica knows them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PageStamps {
    /// The stamp that the query's position has in the replica's history.
    pub position: Option<u32>,
    /// The stamp of each entry.
    pub entries: Vec<Option<u32>>,
}

/// Where a replica's feed ended a short while before the replica made a page.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EarlierEnd {
    /// A position that the feed had reached.
    pub end: FeedId,
    /// The feed had reached the next of the ends at least this many microseconds before the page.
    pub age_us: u64,
}

impl EarlierEnd {
    /// A position that the replica had reached `waited_us` before its page. The oldest of the `ends` comes first.
    pub fn before(ends: &[EarlierEnd], waited_us: u64) -> FeedId {
        ends.iter().find(|earlier| earlier.age_us <= waited_us).map_or(FeedId::START, |earlier| earlier.end)
    }
}

impl FeedId {
    /// The position before every entry. No entry has this id, because versions start above 0.
    pub const START: FeedId = FeedId { version: 0, sequence: 0 };
    /// The position after every entry that there will ever be.
    pub const END: FeedId = FeedId::end_of(Version::MAX);

    /// The position after every change that has this version or a lower one.
    pub const fn end_of(version: Version) -> FeedId {
        FeedId { version, sequence: u64::MAX }
    }

    /// The id of a version's first change.
    pub fn first_of(version: Version, stamp: Option<u32>) -> FeedId {
        FeedId { version, sequence: stamp.map_or(0, |stamp| (HAS_STAMP | u64::from(stamp)) << COUNT_BITS) }
    }

    /// The stamp in the id. The position [just before](FeedId::previous) a change has that change's.
    pub fn stamp(self) -> Option<u32> {
        u32::try_from((self.sequence.checked_add(1)? >> COUNT_BITS) ^ HAS_STAMP).ok()
    }

    /// The highest id below this one, or [`FeedId::START`] if there is none.
    pub fn previous(self) -> FeedId {
        match self {
            FeedId::START => FeedId::START,
            FeedId { version, sequence: 0 } => FeedId::end_of(version - 1),
            FeedId { version, sequence } => FeedId { version, sequence: sequence - 1 },
        }
    }

    /// Parses `VERSION-SEQUENCE`, or a bare `VERSION`, which gets `default_sequence`.
    pub fn parse(text: &[u8], default_sequence: u64) -> Option<FeedId> {
        let text = str::from_utf8(text).ok()?;
        if text.contains('+') {
            return None;
        }
        match text.split_once('-') {
            Some((version, sequence)) => {
                Some(FeedId { version: version.parse().ok()?, sequence: sequence.parse().ok()? })
            }
            None => Some(FeedId { version: text.parse().ok()?, sequence: default_sequence }),
        }
    }
}

impl fmt::Display for FeedId {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{}-{}", self.version, self.sequence)
    }
}

impl StampedId {
    /// Parses an id as [`FeedId::parse`] does, with or without a stamp.
    pub fn parse(text: &[u8]) -> Option<StampedId> {
        if let Some(id) = FeedId::parse(text, 0) {
            return Some(StampedId { id, stamp: None });
        }
        let (id, stamp) = str::from_utf8(text).ok()?.rsplit_once('-')?;
        Some(StampedId { id: FeedId::parse(id.as_bytes(), 0)?, stamp: Some(stamp.parse().ok()?) })
    }
}

impl fmt::Display for StampedId {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{}", self.id)?;
        self.stamp.map_or(Ok(()), |stamp| write!(formatter, "-{stamp}"))
    }
}

impl PageStamps {
    /// Whether no stamp is known, as before [`Format::SAFEGUARDS`](crate::format::Format::SAFEGUARDS).
    pub fn is_empty(&self) -> bool {
        self.position.is_none() && self.entries.iter().all(Option::is_none)
    }
}

impl FeedEntry {
    /// About how many bytes the entry takes in a reply.
    pub fn size(&self) -> usize {
        ENTRY_OVERHEAD + self.change.data_len()
    }
}

impl FeedChange {
    /// The length of the application's data that the change carries.
    pub fn data_len(&self) -> usize {
        match self {
            FeedChange::Put { data, .. } | FeedChange::Link { data, .. } => data.len(),
            FeedChange::Delete { .. } | FeedChange::Unlink { .. } => 0,
        }
    }
}

impl FeedRetention {
    /// Whether any entry is kept at all.
    pub fn keeps_entries(&self) -> bool {
        self.age > 0 && self.bytes > 0
    }
}

impl Default for FeedRetention {
    /// One day, or 256 MiB for each shard.
    fn default() -> FeedRetention {
        FeedRetention { age: 24 * 3_600_000, bytes: 256 << 20 }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stamp_is_found_in_the_ids_of_its_version_and_just_before_them() {
        for stamp in [0, 1, 7, u32::MAX] {
            let first = FeedId::first_of(9, Some(stamp));
            let later = FeedId { sequence: first.sequence + 1_000_000, ..first };
            assert_eq!([first.previous(), first, later].map(FeedId::stamp), [Some(stamp); 3]);
            assert!(later.sequence < 1 << 53);
        }
        for sequence in [0, 1, 1_000_000, 1 << 32, 1 << 53, u64::MAX - 1, u64::MAX] {
            assert_eq!(FeedId { version: 9, sequence }.stamp(), None);
        }
    }

    #[test]
    fn an_id_is_two_numbers_of_which_the_second_may_be_left_out() {
        assert_eq!(FeedId::parse(b"17-2", 0), Some(FeedId { version: 17, sequence: 2 }));
        assert_eq!(FeedId::parse(b"17", u64::MAX), Some(FeedId::end_of(17)));
        assert_eq!(FeedId::parse(FeedId::END.to_string().as_bytes(), 0), Some(FeedId::END));
        for bad in ["", "-", "1-", "-1", "+1", "1-2-3", "1.5", "18446744073709551616"] {
            assert_eq!(FeedId::parse(bad.as_bytes(), 0), None, "{bad}");
        }
    }
}
