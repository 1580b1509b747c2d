//! Hedged reads: when a follower is slow, the client asks another.
//!
//! Each id has one follower, and a page reads ids from several. So one stalled machine makes a large share of its
//! region's pages late. But any follower can answer for any id, and machines rarely stall together.
//!
//! - The [`Monitor`] finds a follower that has owed a reply for 20 ms. The reads that wait for it are then sent to a second
//!   follower too, and the first answer wins. New commands avoid it until it has caught up, and for longer each time that
//!   it is late again soon.
//! - The [`Budget`] keeps those extra reads within 5% of all reads.
//! - A hedge is the same command, with the same session token, so it sees the user's own writes. But two followers may be
//!   at different points in the log. [`Versions`] remembers what the client has returned, so that an older answer can be
//!   discarded.
//!
//! A miss is not hedged, because its follower answers at once with a ticket. Another follower would wait for the same leader.
//!
//! Nothing here does I/O or reads a clock. The client, the benchmark and the simulator all run this code.

mod budget;
mod monitor;
mod versions;

pub use budget::Budget;
pub use monitor::{Advice, Monitor, Progress, TICK};
pub use versions::{Known, Older, RETRIES_BEFORE_FRESH, Versions};

/// How many items a client has read.
#[derive(Clone, Copy, Debug, Default)]
pub struct Counts {
    pub read: u64,
    /// Those that were sent to a second follower too.
    pub hedged: u64,
    /// Those that were sent again, because an answer was older than one that had been returned.
    pub discarded: u64,
}
