//! Names a point in a shard's log. These types are exported from [`crate::cluster`] and [`crate::history`].

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::Version;

/// How many terms an era has.
pub const TERMS_PER_ERA: u64 = 1_000_000_000;

/// A history is recognized as a sibling if it lacks at most this many of the other's recoveries. The count wraps, and the ids from
/// releases before format 11 have an arbitrary one, so distant counts say nothing.
const MAX_RECOVERIES_MISSED: u8 = 7;

/// What an id has above its time, if it is [marked](HistoryId::is_marked). The clock comes this far in the year 2112, and the sum
/// stays below 2^53, which every reader of JSON takes exactly.
const MARK: u64 = 1 << 52;

/// Identifies a committed Raft entry. A log holds the entry if its own last position is no lower.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LogPosition {
    /// The term in which the entry was proposed.
    pub term: u64,
    /// The entry's index in the log.
    pub index: u64,
}

/// Identifies one history of a shard. It is the time at which the history began, and its lowest byte counts the shard's
/// recoveries. A higher id supersedes a lower one, unless they are siblings. The default means "no history".
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct HistoryId(pub u64);

impl HistoryId {
    /// The history of an empty replica.
    pub const NONE: HistoryId = HistoryId(0);
    /// The history of a damaged copy whose id cannot be read. It is below every real id.
    pub const UNKNOWN: HistoryId = HistoryId(1);

    /// Returns an id above `self`. It comes from the clock, so that it is also above any id that no node remembers.
    /// It counts one more recovery. So its lowest bit differs, which gives the new history another [lane](crate::lanes).
    pub fn successor(self, wall_us: u64) -> HistoryId {
        let id = HistoryId(wall_us.max(self.0.saturating_add(1)));
        if self == HistoryId::NONE { id } else { id.raised_to_count(self.count().wrapping_add(1)) }
    }

    /// The [successor](HistoryId::successor) with which a recovery begins.
    pub fn recovered(self, wall_us: u64) -> HistoryId {
        if self.is_marked() {
            return self.successor(wall_us.saturating_add(self.0 - self.began_us()));
        }
        HistoryId(self.successor(wall_us).0 + MARK)
    }

    /// Whether a recovery began the history in format 13 or later. Every message that names a history thus shows that.
    pub fn is_marked(self) -> bool {
        self.0 >= MARK
    }

    /// The Unix time, in microseconds, at which the history began.
    pub fn began_us(self) -> u64 {
        if self.is_marked() { self.0 - MARK } else { self.0 }
    }

    /// Whether the higher of two ids was started by a recovery that knew nothing of the lower, since it counts no more recoveries.
    pub fn is_sibling_of(self, other: HistoryId) -> bool {
        self.max(other).recoveries_missed(self.min(other)).is_some()
    }

    /// The lowest id whose successor supersedes all of these, and is a sibling of none. If the highest has a sibling among
    /// them, the result is above it, so that the recovery is not taken for [a repetition](HistoryId::uncounted).
    pub fn covering(ids: impl Iterator<Item = HistoryId> + Clone) -> HistoryId {
        let highest = ids.clone().max().unwrap_or_default();
        match ids.filter_map(|id| highest.recoveries_missed(id)).max() {
            Some(missed) => {
                HistoryId(highest.0.saturating_add(1)).raised_to_count(highest.count().wrapping_add(missed))
            }
            None => highest,
        }
    }

    /// An id whose successor is above this one, but counts no more recoveries.
    pub fn uncounted(self) -> HistoryId {
        self.raised_to_count(self.count().wrapping_sub(1))
    }

    /// How many recoveries have followed an earlier history of the same shard.
    pub fn recoveries_since(self, earlier: HistoryId) -> u8 {
        self.count().wrapping_sub(earlier.count())
    }

    /// How many more recoveries a lower sibling counts.
    fn recoveries_missed(self, lower: HistoryId) -> Option<u8> {
        let missed = lower.count().wrapping_sub(self.count());
        (HistoryId::UNKNOWN < lower && lower < self && missed <= MAX_RECOVERIES_MISSED).then_some(missed)
    }

    fn count(self) -> u8 {
        self.0 as u8
    }

    fn raised_to_count(self, count: u8) -> HistoryId {
        HistoryId(self.0.saturating_add(count.wrapping_sub(self.count()).into()))
    }
}

impl fmt::Display for HistoryId {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{:x}", self.0)
    }
}

/// A committed point in a shard's history.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardPosition {
    /// The history that the point lies on.
    pub history: HistoryId,
    /// The nonce of the primary that proposed the entry which set `version`.
    pub nonce: u32,
    /// The last entry applied.
    pub entry: LogPosition,
    /// The shard's watermark after that entry.
    pub version: Version,
}

impl ShardPosition {
    /// Whether the later of the two histories was started without knowledge of the other position. It would otherwise count
    /// more recoveries, and have no earlier [era](crate::cluster::VoterChanges).
    pub fn is_on_sibling_of(&self, other: &ShardPosition) -> bool {
        let (earlier, later) = if self.history < other.history { (self, other) } else { (other, self) };
        let lacks_era = later.entry.term / TERMS_PER_ERA < earlier.entry.term / TERMS_PER_ERA;
        self.history.is_sibling_of(other.history)
            || (earlier.history < later.history && later.version > 0 && lacks_era)
    }

    /// Whether a real shard could have come this far. Histories and versions follow the clock, which takes 70,000 years
    /// to reach the limit. A recovery must start above every position that counts, so it needs room above them.
    pub fn is_possible(&self) -> bool {
        [self.history.0, self.version, self.entry.term, self.entry.index].into_iter().all(|it| it < 1 << 61)
    }
}
