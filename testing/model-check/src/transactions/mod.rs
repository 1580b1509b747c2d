//! A model of isolated blocks and atomic reads, on three shards.
//!
//! A shard is one log here, and an outbox is a queue that delivers each row once and in order, since the other models and
//! the simulator check those. What a failover leaves of itself is a delay, a timeout at any moment, and a client's retry.
//!
//! # The commit
//!
//! It is two-phase commit with strict two-phase locking, and every message is a row of an outbox.
//!
//! ```text
//!   opener                 shard that orders a write      shard of its inverse         decider
//!   1. locks its writes
//!      |----- Prepare ----> 2. locks and checks them
//!      |                       |------- Prepare --------> 3. marks the list
//!      |------ Vote -----------+-------- Vote ---------------+------- Vote ----------> 4. decides, and applies
//!      |<---- Commit ----------+<------- Commit -------------+<------ Commit ----------|
//!   5. Each shard applies all that the block does there, in one entry, and passes the commit on behind its `Prepare`.
//! ```
//!
//! The *opener* is the shard of the first write, and remembers the `ONCE` key. The *decider* is that of a limited list, or else
//! another shard if there is one. Messages to oneself take no entry, so a block takes one commit on one shard, and three in turn on two.
//!
//! Nothing is turned away: whatever meets a lock waits in [the shard's queue](locks). A block that keeps an older one waiting
//! is cancelled at its decider, which is wound-wait.
//!
//! An inverse write of no block passes every lock, so it can change a count that a `LIMIT` has read. Limits are therefore
//! judged last, when all locks are held. That takes a further round only for a list that is not on the decider.
//!
//! An opener refuses a block by itself if a check fails there that has seen no link with an inverse elsewhere.
//!
//! A block of one pair of ids, without a limit, locks nothing. It is made as a single write is.
//!
//! A piece that waits can give up at any moment, since a block brings what it has used of its time, and an expiry can hurry it. A
//! [strained](scenarios::Strain) shard serves its queue over several entries, or keeps plain blocks' writes on disk.
//!
//! # The files
//!
//! [`program`] has the clients' blocks, [`graph`] the data, [`shard`] the protocol, and [`cluster`] its environment.
//! [`serial`] judges the writes, and [`reads`] has the rule for atomic reads and judges that.

pub mod cluster;
pub mod graph;
pub mod locks;
pub mod program;
pub mod reads;
pub mod scenarios;
pub mod serial;
pub mod shard;

/// A part of the protocol that can be switched off, to show that an invariant then fails.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Rule {
    /// A check holds a shared lock until its block's end.
    ChecksLock,
    /// A write of no isolated block waits for the locks that it meets.
    WritesWait,
    /// It waits in the queue, and not at the head of its outbox.
    WritesAreParked,
    /// A purge also waits for the marks on its lists.
    PurgesAwaitMarks,
    /// A block that keeps an older one waiting is cancelled.
    OlderBlocksWound,
    /// A block that has a lock on a shard passes the writes that are parked there later, which may be waiting for it.
    HoldersPassParkedWrites,
    /// An attempt does not queue behind a late piece of an earlier one, which may be waiting for it.
    RetriesPassTheirPast,
    /// The shard of an inverse is prepared through the ordering shard's outbox, behind the link's earlier writes.
    PrepareFollowsInverses,
    /// The ordering shard passes the commit on, ahead of the link's later writes.
    CommitIsPassedOn,
    /// A shard applies all of a block's writes and inverses at the first commit that reaches it.
    OneEntryOnEachShard,
    /// A limit waits until the inverses of its list's earlier writes have been applied.
    LimitsAwaitInverses,
    /// A limit is judged when all of its block's locks are held.
    LimitsAreJudgedLast,
    /// A limit must hold for the highest count since its list was locked.
    LimitsKeepThePeak,
    /// A retry joins the attempt that its opener has open or has committed.
    RetriesJoin,
    /// A shard that has held a lock for long cancels the block, so that a decider which has lost it answers.
    HoldersAsk,
    /// An answer is safe only up to its item's earliest lock or mark.
    LocksLowerSafe,
    /// An absent object needs what the shard's deleted objects did, and so does its successor.
    AbsenceNeeds,
    /// A later write keeps what its item needs.
    NeedsNeverFalls,
    /// A block of one pair needs every version until its inverse is confirmed.
    PairBlocksSettle,
    /// A shard that has left waiters for another entry logs one.
    PutOffWorkIsTakenUp,
    /// A piece gives up in the end, since it wounds nobody through a write on disk.
    WaitersGiveUp,
    /// A decider aborts the attempts for which a shard has voted before its recovery.
    RecoveredVotersAreDistrusted,
    /// It also aborts one for which a piece of inverses votes again, because a recovered shard has asked for it again.
    InversesVoteOnce,
    /// A shard that has lost the writes that it orders makes none of the block's inverses either.
    InversesNeedOwnWrites,
}

/// Isolated blocks and single writes take effect as if one after another, in an order that respects real time.
pub const SERIALIZABLE: &str = "strictly serializable";
/// When nothing more can happen, no lock is held and nothing waits.
pub const NOTHING_STUCK: &str = "nothing is stuck";
/// With no fault and no write on disk, the oldest block is decided at its first attempt.
pub const OLDEST_IS_DECIDED: &str = "the oldest block is decided";
/// No block is committed twice.
pub const AT_MOST_ONCE: &str = "at most once";
/// Even after a loss, no block is committed unless each of its pieces has voted.
pub const EVERY_PIECE_VOTES: &str = "every piece votes";
/// Even after a loss, a shard shows a block only if it has made the writes that it orders. A recovery lists partial blocks by that.
pub const OWN_WRITES_SHOW: &str = "a block shows only with the shard's own writes";
/// Promise 11, for any states that lagging caches may have.
pub const WHOLE_BLOCKS: &str = "atomic reads see whole blocks";
/// The rule refuses no read for ever.
pub const READS_ARE_ANSWERED: &str = "atomic reads are answered in the end";
