//! Every timer that takes part in the choice of a source. `docs/failover.md` shows how they fit together.

use liana_model::Millis;

/// How often a follower asks a leader for a heartbeat.
pub const HEARTBEAT_EVERY: Millis = 250;

/// A replica is silent once its last heartbeat is this old. A stream that has not advanced for this long has stalled.
pub const SILENT_AFTER: Millis = 1500;

/// After a heal, the region's own replica has this long to become current before the follower moves to a far one.
pub const MOVE_REMOTE_AFTER: Millis = 2000;

/// A follower that could have been current for this long, and is not, makes its reads wait. Promise 4 allows five
/// seconds, and the rest is slack for a dial that began just before the heal.
pub const HOLD_READS_AFTER: Millis = 3000;

/// With no current replica for this long, the follower falls back on an older one. It must outlast an election, and a
/// dial with a heartbeat at round trips of 600 ms. A replica can go on saying that it is current for 1.9 s into a
/// partition, so a longer wait would not leave a read time to be answered.
pub const FALL_BACK_AFTER: Millis = 2400;

/// A follower that has left a slow replica for another in its region tries it again after this long.
pub const AVOID_FOR: Millis = 30_000;

pub const TICK: Millis = 50;

pub const WRITE_TIMEOUT: Millis = 4200;

pub const READ_TIMEOUT: Millis = 4600;

pub const INVERSE_OUTAGE: Millis = 1000;

pub const TIME_TO_COMMIT: Millis = 1400;

pub const LONG_OUTAGE: Millis = 4000;

pub const WRITE_EXPIRY: Millis = 60_000;

pub const BARRIER_AFTER: Millis = 500;

pub const HEDGE_AFTER: Millis = 20;

pub const HEDGE_SEARCH_EVERY: Millis = 2;

pub const HEDGE_EXPIRY: Millis = 1000;

pub const STREAM_LINGER: Millis = 300_000;

pub const UNFILLED_STREAM_LINGER: Millis = 5000;

pub const LINGER_PER_FILL: Millis = 100;

pub const STREAM_OPENING_TIME: Millis = 1000;

pub const AUDIT_EVERY: Millis = 500;

pub const REDIRECT_EVERY: Millis = 1000;

pub const FLOW_EXPIRY: Millis = 5000;

/// A request for a page of the change feed is sent again if its source has not answered for this long.
pub const FEED_RESEND_AFTER: Millis = 2000;

/// Once an `XREAD` is this old, it leaves out the streams that have not answered. It must outlast a round trip to the
/// farthest region.
pub const FEED_STRAGGLER_WAIT: Millis = 1000;
