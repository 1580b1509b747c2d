//! The timeouts of the choice of a source, and the reason for the length of each. `docs/internals/failover.md` shows how
//! they fit together. All are measured on the steady clock.

use liana_model::Millis;

// The deadlines of commands, within which a move must end. Every command is answered within five seconds of its arrival.

/// A write times out before a read does, so that a read which is pipelined behind the write still has time
/// for a miss.
pub const WRITE_TIMEOUT: Millis = 4200;

/// A read fails after this long. The rest of the five seconds is slack for noticing the timeout and sending
/// the error.
pub const READ_TIMEOUT: Millis = 4600;

// Moves.

/// How often a follower asks a replica for a heartbeat.
pub const HEARTBEAT_EVERY: Millis = 250;

/// A replica is *silent* once its last heartbeat is this old. A stream that has not advanced for this long
/// has *stalled*.
pub const SILENT_AFTER: Millis = 1500;

/// After a network partition heals, the local replica has this long to become current before the follower
/// moves to a remote one.
pub const MOVE_REMOTE_AFTER: Millis = 2000;

/// If the follower has been without a current stream for this long, and knows that it is behind, it makes its reads
/// wait. Promise 4 (convergence) allows five seconds. The rest is slack for a connection attempt that began just before the
/// network healed.
pub const HOLD_READS_AFTER: Millis = 3000;

/// With no current replica for this long, the follower falls back on an older replica. The wait must outlast
/// an election, and also a new connection and a heartbeat at round trips of 600 ms. It cannot be longer: a
/// replica may claim to be current for 1.9 s into a network partition, and a read must still be answered
/// before its deadline.
pub const FALL_BACK_AFTER: Millis = 2400;

/// A node that restarted voters have not heard for this long is taken to be down, and reads are answered again. The voters have
/// asked by then whether it is opening its store, and name no node that is.
pub const UNHEARD_IS_DOWN_AFTER: Millis = 20_000;

/// A replica that reaches its primary is current two round trips later. If it is still behind after this much longer,
/// a follower of a large cluster asks the primary without waiting for a turn.
pub const ASK_PRIMARY_AFTER: Millis = 750;

/// A scout's turn lasts this long, besides the three round trips in which it connects and answers.
pub const SCOUT_TURN: Millis = 2000;

/// After leaving a slow replica for another in its region, the follower avoids the slow one for this long.
pub const AVOID_FOR: Millis = 30_000;

/// A follower that has not been asking a replica waits this long before it reminds it. The followers of the replica's own cell
/// know more, and must have the first word, or a disk that is hours old could pass for intact.
pub const OLD_REMINDER_AFTER: Millis = 1500;

// When commands stop waiting for a move.

/// A shard that has had no route for this long is not just holding an election, so its writes are refused at
/// once.
pub const LONG_OUTAGE: Millis = 4000;

/// A deep pipeline's reads stop waiting for a shard that has no route, once its stream has not been current for this long.
/// The rest of the five seconds is for the commands that are still in the socket.
pub const GIVE_UP_AFTER: Millis = 3500;

/// A deep pipeline's misses stop waiting for a shard that has no replica to answer them, once they have waited this long.
/// That is time enough to give up a dial, connect to a local leader that is back, remind it, and get its next heartbeat.
pub const GIVE_UP_MISSES_AFTER: Millis = 1500;
