//! Every timeout of a Raft group, and how the timeouts depend on each other.
//!
//! The store reads no clock. Its caller runs `Store::tick` every [`TICK`], and passes the time to
//! each call that needs it. Elections count ticks, which a paused process does not receive, so a node that resumes
//! does not campaign at once. The other timeouts are in milliseconds of the monotonic clock.
//!
//! When a primary stops hearing from its group, or dies, things happen in this order:
//!
//! | After | What happens | Constant |
//! |---|---|---|
//! | 0.7 s | The primary, if it is alive, stops sending. | [`QUORUM_LOST_TICKS`] |
//! | 1.0 s | A voter that has not heard from the primary will vote for another. | [`LEASE_TICKS`] |
//! | 1.2 s | The voter of rank 0 campaigns, unless it was the primary that died. | [`ELECTION_TIMEOUT_TICKS`] |
//! | 1.7 s | The voter of rank 1 campaigns, if no primary has been elected. | [`TICKS_PER_RANK`] |
//! | 1.9 s | A replica that has learned nothing new is no longer current. | [`STALE_AFTER`] |

use liana_model::Millis;

// Ticks and heartbeats.

/// The interval at which the store's caller must run `Store::tick`.
pub const TICK: Millis = 100;
/// Every third tick is a *heartbeat tick*, on which each primary shows its group that it is alive.
pub const TICKS_PER_HEARTBEAT: u64 = 3;
/// A store that has nothing to write still syncs its disk on one in this many heartbeat ticks, to test the disk.
pub const HEARTBEATS_PER_IDLE_SYNC: u64 = 4;
/// A shard that has had no entry for this long gets an empty entry, or a heartbeat round, on the next heartbeat tick.
pub const IDLE_AFTER: Millis = 150;
/// Even an idle shard commits an entry this often. A follower sets a write's expiry to the shard's age, as it last
/// heard it, plus one minute. Only entries advance that age, so after a long gap between entries, the age would jump
/// past the expiry of a new write.
pub const MAX_TIME_WITHOUT_ENTRY: Millis = 20_000;
/// A healthy member answers on every heartbeat tick. If one has been silent for this long, its primary commits empty
/// entries again, so that the member's log lags and the member no longer counts as caught up.
pub const MEMBER_SILENT_AFTER: Millis = 750;
/// A replica is current while it has all that was committed this long ago. A healthy group commits, or confirms that
/// it is idle, several times a second.
pub const STALE_AFTER: Millis = 1900;
/// A replica without a primary catches up from a peer that has been reporting a later position for this long. An
/// ordinary election has ended by then.
pub const CATCH_UP_AFTER: Millis = 900;

// Relays.

/// A replica asks the primary for entries that its relay has not supplied this long after their outline. It looks on each tick,
/// and with each message from the primary.
pub const RELAY_PATIENCE: Millis = 50;
/// An outline or relayed entries whose other half has not come in this time are dropped.
pub const RELAY_EXPIRY: Millis = 1000;
/// A primary does without a relay that has failed for at least this long, and at most that long.
pub const MIN_RELAY_PAUSE: Millis = 2000;
pub const MAX_RELAY_PAUSE: Millis = 64_000;

// Elections.

/// A primary that has not heard from a majority for this many ticks sends nothing more. A healthy majority answers on
/// every third tick.
pub const QUORUM_LOST_TICKS: usize = 7;
/// A primary that has not heard from a majority for this many ticks steps down, and a voter that has heard from a
/// primary within as many ticks ignores candidates. No read relies on this lease.
pub const LEASE_TICKS: usize = 10;
/// The voter of the best rank campaigns after this many ticks without a primary, when the others' leases have run out.
pub const ELECTION_TIMEOUT_TICKS: usize = LEASE_TICKS + 2;
/// Each further rank waits this much longer to campaign, which is time enough for the rank before it to win.
pub const TICKS_PER_RANK: usize = 5;
/// If all of a shard's voters are in one region, one that has restarted waits for news of a move before it campaigns. It
/// waits for longer than a peer takes to give up a dial and begin another, and then for some round trips.
pub const MIN_LISTEN_TICKS: u64 = 10;
pub const MAX_LISTEN_TICKS: u64 = 18;
/// How often a node logs that its voters are waiting for a leader that can confirm the cluster config.
pub const OUTSIDER_WARNING_TICKS: u64 = 100;
/// A replica that has waited this long for a primary believes its peers when they all seem to lack the shard's last move.
pub const LOST_WITHOUT_ELECTION_TICKS: usize = 50;

// Handovers.

/// How long a voter must have been current and connected before it asks to become the primary.
pub const HEALTHY_BEFORE_HANDOVER: Millis = 1000;
/// A new primary ignores requests for a handover, and begins no era, for this long, so that the writes that waited for
/// the election do not have to wait for a handover as well.
pub const MIN_TIME_AS_PRIMARY: Millis = 1500;
/// How long a handover waits for the writes that are in progress.
pub const HANDOVER_DRAIN_TIMEOUT: Millis = 1000;
/// A stopping primary turns to another voter if its successor has not campaigned within this time and a round trip.
pub const SUCCESSOR_CAMPAIGNS_WITHIN: Millis = 300;
/// A handover that has not finished this long after it began is abandoned, and the primary takes writes again.
pub const HANDOVER_TIMEOUT: Millis = 2500;
/// For this long after a handover, followers may still wait for the former primary to answer the writes that it accepted.
pub const PREDECESSOR_ANSWERS_FOR: Millis = 5000;
/// A primary that has waited this many ticks for its disk, to apply what other voters have committed, is *stalled*.
pub const STALLED_AFTER_TICKS: u64 = 10;
/// A read that has taken this many ticks *hangs*, and even the idle primaries hand over. It is far longer than a stall,
/// because no write is waiting yet, and a slow disk may be quick with a few probes by chance.
pub const READ_HANGS_AFTER_TICKS: u64 = 35;
/// A replica judges its disk by its longest wait in the last one or two periods of this many ticks.
pub const DISK_WAIT_MEMORY_TICKS: u64 = 30;

// Snapshots.

/// If the replica that was ordered to send a snapshot is silent for this long, the primary sends the snapshot itself.
pub const SNAPSHOT_SENDER_TIMEOUT: Millis = 3000;
/// The primary repeats its order on each heartbeat tick. A sender that has had no order for this long pauses.
pub const SNAPSHOT_ORDER_LEASE: Millis = 3000;
/// How long a snapshot's receiver may be silent, or out of reach, before the sender reports that it cannot go on.
pub const SNAPSHOT_RECEIVER_TIMEOUT: Millis = 10_000;
/// Unanswered chunks are first sent again after this long. The fence can drop their answers while the connection stays up.
pub const SNAPSHOT_RESEND_AFTER: Millis = 1500;
/// A member that keeps refusing snapshots is offered one only this often, since its first chunks use up the sender's rate.
pub const SNAPSHOT_REFUSED_PAUSE: Millis = 5000;
/// How long the primary keeps the log for a snapshot's receiver that makes no progress, with the snapshot or with that log.
pub const KEEP_LOG_AFTER_SNAPSHOT: Millis = 30_000;
/// A paused transfer keeps the engine from discarding old rows, so both ends give it up after this long.
pub const SNAPSHOT_RESUME_WITHIN: Millis = 600_000;
