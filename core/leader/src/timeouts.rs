//! Every duration that the leader tier waits for, and the reason for its length.
//!
//! None of them affects correctness: a badly chosen value adds latency or work, but cannot make an answer wrong. They
//! are measured on the steady clock. Most are checked only on a *tick*, which comes every [`liana_store::TICK`] (100
//! ms). Every third tick is a *heartbeat tick*, on which every follower is sent each shard's watermark.
//!
//! Raft's timeouts belong to [`liana_store`], and those of connections are in
//! [`liana_protocol::peer::timing`].

use liana_model::Millis;

// Reads of the store.

/// The longest time for which misses wait for the batch in flight, so that they can form a larger batch. A
/// batch that takes longer than this has met a slow disk, and waiting for it would only spread the delay.
pub const BATCH_WAIT: Millis = 2;

/// While a miss has been at the disk for longer than this, a worker leaves even the page cache to other threads.
pub const SLOW_READ: Millis = 5;

/// A query is *slow* if it may read very many links, and such queries have a queue of their own. One that has waited
/// there for this long is dropped, because its follower has given up on it.
pub const SLOW_QUERY_EXPIRY: Millis = 4600;

/// For this long after a read has met many deleted links, the other walks of its list count as slow from the start.
pub const TOMBSTONES_REMEMBERED: Millis = 1000;

/// A page of a scan of a type ends once it has been read for this long, so that it arrives within its command's time.
pub const TYPE_PAGE_TIME: Millis = 500;

/// A read view that nobody has scanned for this long is closed, so that the engine can drop old rows.
pub const READ_VIEW_EXPIRY: Millis = 60_000;
/// Deletes free no space while a backup's read view is open, so on a nearly full disk it is closed sooner.
pub const READ_VIEW_EXPIRY_ON_FULL_DISK: Millis = 4 * liana_model::scan::KEEP_OPEN_INTERVAL;
/// A follower may have given up on a page of a scan that it has awaited for this long.
pub const SLOW_PAGE_WAIT: Millis = 3000;
/// Such a page is kept for this long once it is ready, for the command's retry.
pub const SLOW_PAGE_KEPT: Millis = 5000;

// Hot items.

/// The least time between two updates of a stream that has a hot item. The item's changes collect meanwhile,
/// and are merged into one.
pub const HOT_UPDATE_INTERVAL: Millis = 20;

/// A replay buffer that has room keeps a change for this long. Twice that is well within the deadline for erasing deleted data.
pub const REPLAY_LIFETIME: Millis = 24 * 3_600_000;

/// The period, in ticks, over which a list's lookups by id are counted to decide whether it needs a Bloom filter.
pub const LOOKUP_WINDOW_TICKS: u64 = 10;

/// A list's Bloom filter is dropped after this many ticks without use.
pub const BLOOM_FILTER_EXPIRY_TICKS: u64 = 300;

// The outbox.

/// If the destination confirms nothing for this long, the unconfirmed inverse writes are sent again.
pub const OUTBOX_RESEND: Millis = 1200;

/// A write whose inverse is still unconfirmed after this long is answered `Unknown`, because its follower has
/// stopped waiting. Delivery of the inverse write continues.
pub const OUTBOX_REPLY_EXPIRY: Millis = 5000;

/// A leader asks about a confirmed row's result if its client has waited for this long. Nearly all come sooner.
pub const RESULT_OVERDUE: Millis = 1200;

/// The question is repeated this often, since it is refused or lost until the destination has a primary again.
pub const RESULT_QUESTION_EVERY: Millis = 200;

/// A result that has been sent may arrive this much later than the answer which says so, because it may go round by a courier.
pub const RESULT_IN_TRANSIT: Millis = 300;

/// How long a new primary leaves a relayed write to its predecessor, which may need several attempts if the destination is
/// handing over too. The later rows to that destination wait meanwhile.
pub const RELAY_LEFT_TO_PREDECESSOR: Millis = 2500;

// Purges.

/// If a purge's steps, or some expiries, have not been applied after this long, they are read and proposed again.
pub const PURGE_STEP_TIMEOUT: Millis = 2000;

/// If a link is still there this long after a purge has scanned its whole list, its delete is sent again. The outbox
/// loses nothing, so this matters only after an operator's recovery.
pub const PURGE_RESEND: Millis = 10_000;

// Bulk loads.

/// A load that has closed shard 0 is ended by the cluster, once its tool has sent nothing for this long. It outlasts the
/// tool's move to another follower.
pub const LOAD_UNATTENDED: Millis = 30_000;

/// The same before the close. Such a load takes only disk space, and may have taken hours to send.
pub const STAGING_UNATTENDED: Millis = 600_000;

/// How often a closed shard that gets no commands asks shard 0 about the load.
pub const LOAD_POLL: Millis = 1000;

/// A leader's command for a load is sent again, through another replica, if it has had no answer for this long.
pub const LOAD_RESEND: Millis = 2000;

// Two processes of one name.

/// A leader repeats its introduction to its neighbours once in this many ticks. A machine that is resumed from a
/// snapshot is noticed if the snapshot is over twice as old.
pub const TICKS_PER_INTRODUCTION: u64 = 5;

/// A running process sends a ping, or dials again, within this time and the round trips of a handshake.
pub const INCUMBENT_SILENCE: Millis = 800;

/// A leader asks the others about a neighbour that it has not heard for this long, which is longer than between two
/// pings or two introductions.
pub const UNHEARD_AFTER: Millis = 700;

// Graceful shutdown.

/// How long a stopping node keeps forwarding writes after it has handed over its primaries. It allows the new
/// primaries to be elected and the writes that waited for them to be forwarded, so that no write waits twice.
pub const SHUTDOWN_HANDOVER_GRACE: Millis = 500;

/// A stopping node stays for this long after it has carried a block's part for another. The receipt may need two round trips between regions.
pub const SHUTDOWN_PART_WAIT: Millis = 1500;

/// The longest time for which a stopping node waits for the outcomes that it owes, and for its followers to leave their streams.
/// A block may meet a handover in each of its shards.
pub const SHUTDOWN_CLOSE: Millis = 2200;

/// A follower that still wants a page of the change feed asks again every two seconds, so an older request is dropped.
pub const FEED_REQUEST_EXPIRY: Millis = 2300;

/// A withdrawn request's place in its queue is kept for this long. It must outlast a client's pause after `OVERLOADED`.
pub const FEED_PLACE_EXPIRY: Millis = 10_000;

// Cells.

/// A leader repeats its list of followers to the other cells once in this many ticks, which keeps those connections in use.
pub const TICKS_PER_ROSTER: u64 = 10;

/// A list, or a follower's attendance, that has not been repeated for this many ticks is dropped.
pub const ROSTER_EXPIRY_TICKS: u64 = 50;
