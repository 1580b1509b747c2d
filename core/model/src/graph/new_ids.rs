//! Where a shard's new ids start.
//!
//! A new cluster counts from [`FIRST_ID`]. After a recovery or a restore, no survivor knows which ids the lost part of the
//! old history handed out. The ids then continue from an [`IdClock`], and a primary lets them rise no faster.

use crate::{Id, Version};

/// Generated ids start here: far above the ids that people count up to, and still exact as a JavaScript number.
pub const FIRST_ID: Id = 1 << 50;

/// Counting from [`FIRST_ID`] never gets this far, and the clock in microseconds passed it in 2014.
const BEYOND_COUNTING: Id = FIRST_ID + (1 << 48);

/// An import may have pushed the ids above the clock. In that case the new ids start as far above the present time as the
/// old ids were above theirs, plus this margin. They are counted from the present time because two recoveries from one copy
/// must not hand out the same ids.
const IDS_SKIPPED: Id = 1 << 40;

/// The start of 2026, in Unix microseconds. Both clocks agree until then.
const FAST_SINCE: Version = 1_767_225_600_000_000;
/// A time that is absurdly late must still leave ids to hand out.
const MAX_GAIN: Id = 1 << 61;

/// A bound on the ids of every recovered or restored history, which rises with the time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct IdClock {
    /// How many ids pass in a microsecond.
    pub rate: u64,
}

impl IdClock {
    /// The time in microseconds, as before format 11.
    pub const SLOW: IdClock = IdClock { rate: 1 };
    /// A higher rate would allow more new ids a second, but this one keeps them exact in JavaScript until 2040. See
    /// `journal/ids-after-a-restore.md`.
    pub const FAST: IdClock = IdClock { rate: 16 };

    /// The clock's reading at this Unix time in microseconds.
    pub fn at(self, time: Version) -> Id {
        time.saturating_add(time.saturating_sub(FAST_SINCE).saturating_mul(self.rate - 1).min(MAX_GAIN))
    }

    /// An id above all that a history can have handed out by `now`, if it had come to `last_id` at the time `then`. That
    /// history may have followed a slower clock.
    pub fn above_lost_history(self, last_id: Id, then: Version, now: Version) -> Id {
        let lead = last_id.saturating_sub(self.at(then));
        self.at(now) + if lead > 0 { lead + IDS_SKIPPED } else { 0 }
    }
}

/// Whether a shard's ids have come to `last_id` by continuing from the clock, so that it has been recovered or restored.
pub fn follows_lost_history(last_id: Id) -> bool {
    last_id >= BEYOND_COUNTING
}
