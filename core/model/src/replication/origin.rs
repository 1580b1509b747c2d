//! Says when each change was decided, so that a backup can be restored to any moment with every block whole.
//!
//! A change's *origin* is the log entry that decided it. That is normally the entry that makes it. But a block is decided on
//! its coordinator, and a purge's deletes when the purge began, so those carry their origin through the outbox. An inverse
//! write's changes have none, because a backup saves only the side of a link that orders it.
//!
//! An entry's *time* is a hybrid logical clock: its primary's wall clock, but never less than the time of the entry before it,
//! or of an origin that it is sent. So the entries up to any time are a state that the cluster could have been in, although
//! clocks differ. Versions would not do as times, since they leap ahead of the clock and stay there.

use serde::{Deserialize, Serialize};

use crate::ShardId;

/// An entry's time is at most this far ahead of its primary's clock. A clock that is wrong by more misdates its own entries,
/// but not those of other primaries.
pub const MAX_LEAD_US: u64 = 10_000_000;

/// The log entry that decided a change.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Origin {
    /// The shard whose log has the entry.
    pub shard: ShardId,
    /// The entry's index in that log.
    pub index: u64,
    /// The entry's time, in Unix microseconds.
    pub time_us: u64,
    /// Counts the entry's blocks from 1, and is 0 for a change outside a block.
    pub block: u32,
}

/// How far an entry's time is ahead of `wall_us`, if the entry follows others with these times.
pub fn lead_over(wall_us: u64, earlier_times: impl Iterator<Item = u64>) -> u64 {
    fail::fail_point!("time-ignores-origins", |_| 0);
    let leads = earlier_times.map(|time| time.saturating_sub(wall_us));
    leads.filter(|&lead| lead <= MAX_LEAD_US).max().unwrap_or(0)
}
