//! The timeouts and intervals of a follower's threads.
//!
//! The timeouts of reads, writes and streams belong to [`liana_follower`]. Those of the connections between nodes are
//! in [`liana_protocol::peer::timing`] and [`crate::net::timeouts`]. The limit on idle clients is a command-line flag.

use std::time::Duration;

use liana_model::Millis;

/// A connection that has not logged in within this time is closed, even if it keeps sending commands.
pub const LOG_IN_WITHIN: Millis = 10_000;

/// A tick that is this late shows that its thread was stalled. Timers and ordinary iterations explain a shorter delay.
pub const MIN_STALL: Millis = 10;

/// While a partition's input queue is full, the network worker checks this often whether it may read from the leaders
/// again.
pub const FULL_QUEUE_POLL_INTERVAL: Duration = Duration::from_millis(1);

/// The time for which the [coalescer](super::coalescer) holds a packet. It measures the load over the same interval.
pub const COALESCING_INTERVAL: Millis = 5;

/// Under a very heavy load, that interval may be this long. A miss must still be answered well before it is due for a
/// hedge, and before its wait looks like an overload.
pub const LONG_COALESCING_INTERVAL: Millis = 9;

/// With [interrupt moderation](super::interrupt_moderation), a thread wakes at most this often.
pub const WAKING_PERIOD: Duration = Duration::from_millis(1);

/// The same under a very heavy load.
pub const LONG_WAKING_PERIOD: Duration = Duration::from_millis(3);

/// Interrupt moderation skips a sleep shorter than this, which would cost more than it saves.
pub const SHORTEST_SLEEP: Duration = Duration::from_micros(100);

/// After a follower has fallen behind, it neither holds packets nor sleeps between iterations for this long.
pub const BATCHING_PAUSE: Millis = 500;

/// How often the network worker decides whether the load calls for interrupt moderation.
pub const LOAD_INTERVAL: Millis = 20;
/// How often a thread chooses the period of its [beats](super::beats).
pub const BEAT_WINDOW: Millis = 200;
/// A thread looks at each of its clients at least this often, to enforce their timeouts and to update `CLIENT LIST`.
pub const REVIEW_CLIENTS_WITHIN: Millis = 1000;
