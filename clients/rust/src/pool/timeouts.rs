//! The timeouts and intervals of the connection pool. Those of hedging are in [`crate::hedging`].

use std::time::Duration;

use crate::hedging::TICK;

/// How long connecting and logging in may take.
pub const CONNECT_WITHIN: Duration = Duration::from_secs(2);

/// A follower answers every command within five seconds, unless it has failed.
pub const ANSWER_WITHIN: Duration = Duration::from_secs(6);

/// A plain read that takes this long is retried at another follower, if there is one.
pub const READ_TIMEOUT: Duration = Duration::from_secs(1);

/// The delay before the first retry. It doubles with each retry, and has random jitter.
pub const INITIAL_BACKOFF: Duration = Duration::from_millis(5);

/// The longest delay between two attempts.
pub const MAX_BACKOFF: Duration = Duration::from_millis(500);

/// A `ONCE` key lasts five minutes, so no retry begins later than this, even if the process has been frozen meanwhile.
pub const LAST_RETRY_WITHIN: Duration = Duration::from_secs(270);

/// A command is not sent if it has waited this long for its connection, which only a freeze explains.
pub const SEND_WITHIN: Duration = Duration::from_secs(20);

/// A connection's lease is renewed before the first command after this time. That leaves a write 30 seconds.
pub const RENEW_LEASE_AFTER: Duration = Duration::from_secs(15);

/// A connection that has been idle for this long is in doubt, until the follower has replied on it again.
pub const DOUBT_AFTER: Duration = Duration::from_secs(1);

/// How many [ticks](TICK) such a connection may be silent before it is replaced. Ticks are counted, and the clock is not
/// read, so that a process that was itself stalled gives up nothing.
pub fn ticks_in_doubt(round_trip: Duration) -> u32 {
    5 + (2.0 * round_trip.div_duration_f64(TICK)) as u32
}

/// Tokens that stay unmerged may be too long to use, so a batch overruns its deadline by this much to merge them.
pub const MERGE_GRACE: Duration = Duration::from_millis(100);

/// How often a follower that is suspected of having failed is pinged.
pub const PROBE_EVERY: Duration = Duration::from_millis(500);

/// How often the region's followers and their slots are fetched again.
pub const DISCOVER_EVERY: Duration = Duration::from_secs(5);

/// A follower counts as shedding load for this long after it has refused a read.
pub const SHEDDING_LASTS: Duration = Duration::from_secs(1);

/// An answer to a ticket is dropped if no caller has claimed it within this time, and so is a caller that got no answer.
pub const TICKET_LIFETIME: Duration = Duration::from_secs(10);

/// A follower serves a `MAXAGE` below this in the same way as `FRESH`, so the read may cross regions.
pub const SHORT_MAX_AGE: Duration = Duration::from_secs(1);
