//! Where a shard's new ids start.
//!
//! A new cluster counts from [`FIRST_ID`]. After a recovery or a restore, no survivor knows which ids the lost part of the
//! old history handed out. The ids then continue from the clock in microseconds, and a primary lets them rise no faster.

use crate::{Id, Version};

/// Generated ids start here: far above the ids that people count up to, and still exact as a JavaScript number.
pub const FIRST_ID: Id = 1 << 50;

/// Counting from [`FIRST_ID`] never gets this far, and the clock in microseconds passed it in 2014.
const BEYOND_COUNTING: Id = FIRST_ID + (1 << 48);

/// An import may have pushed the ids above the clock. In that case the new ids start as far above the present time as the
/// old ids were above theirs, plus this margin. They are counted from the present time because two recoveries from one copy
/// must not hand out the same ids.
const IDS_SKIPPED: Id = 1 << 40;

/// An id above all that a history can have handed out by `now`, if it had come to `last_id` at the time `then`.
pub fn above_lost_history(last_id: Id, then: Version, now: Version) -> Id {
    now + if last_id > then { last_id - then + IDS_SKIPPED } else { 0 }
}

/// Whether a shard's ids have come to `last_id` by continuing from the clock, so that it has been recovered or restored.
pub fn follows_lost_history(last_id: Id) -> bool {
    last_id >= BEYOND_COUNTING
}
