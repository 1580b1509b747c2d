//! The error with which a run fails, and the macros that return it.

use std::fmt;

/// What a run can violate: a numbered promise of `docs/reference/promises.md`, or one of the smaller guarantees there.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Promise {
    /// Promise 1: an acknowledged write survives, and a refused write never appears.
    Saved,
    /// Promise 2: a session sees its own acknowledged writes.
    OwnWrites,
    /// Promise 3: each item has one order of writes, and a read shows exactly the state at its version.
    OneOrder,
    /// Promise 4: writes soon become visible everywhere, and the cluster becomes healthy after a fault.
    Convergence,
    /// Promise 5: a list's count and its links are of the same version.
    CountAndRange,
    /// The first half of promise 6: each term of a shard has only one primary.
    OneLeader,
    /// The second half of promise 6: writes resume within five seconds of a loss that the cluster can
    /// survive.
    WritesResume,
    /// The first half of promise 7: a region that is cut off still answers reads without options.
    ReadsOutliveTheWan,
    /// The second half of promise 7: a restarted replica answers nothing until it has caught up.
    CatchesUpFirst,
    /// Promise 8: a connection never sees an item's version fall.
    NoGoingBack,
    /// Promise 9: a shard that has lost acknowledged writes refuses to serve, and `liana status` names it.
    NoSilentLoss,
    /// Promise 10: the replicas of a leader that stays away are rebuilt, and the controller then comes to rest.
    Repair,
    /// Promise 11: an `ATOMIC` read sees each isolated block whole or not at all, and with no fault is answered.
    WholeBlocks,
    /// A `FRESH` read sees every write that was acknowledged before the read was sent.
    Fresh,
    /// A `MAXAGE` read sees every write that was acknowledged longer ago than that age.
    MaxAge,
    /// One wrong clock does not set the time of any log entry, and so of no version and no link.
    OneWrongClock,
    /// A write with a `ONCE` key takes effect once, however often it is sent.
    Once,
    /// A link and its inverse agree.
    Inverses,
    /// All of a block's writes take effect, or none does.
    Blocks,
    /// Isolated blocks and single writes are strictly serializable, one of any that contend is decided, and no lock is left.
    Isolation,
    /// A purge deletes every link that its lists had, and no link that is added after it.
    Purges,
    /// A connection's writes to one object or link take effect in the order in which they were sent.
    PipelineOrder,
    /// The change feed has every committed change once and in order, the same at every follower, and says so when it
    /// has trimmed one.
    Feed,
    /// Until an upgrade is finalised, every node can be rolled back. Afterwards all of a shard's replicas begin the new
    /// format at one entry, and an older release never opens a disk that holds it.
    Upgrades,
    /// Every command gets a well-formed answer within five seconds, and no error without cause.
    Answers,
    /// Raft logs are truncated.
    BoundedLogs,
    /// No node panics, or stops on an error from its store.
    NoCrash,
}

/// A broken promise, which ends the run.
#[derive(Debug)]
pub struct Violation {
    /// The promise that was broken.
    pub promise: Promise,
    /// What was expected and what happened instead, for a person to read.
    pub detail: String,
}

/// The result of any step during which promises are checked.
pub type Checked<T = ()> = Result<T, Violation>;

impl fmt::Display for Violation {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{:?}: {}", self.promise, self.detail)
    }
}

/// Returns a [`Violation`] of the promise from the enclosing function.
macro_rules! violated {
    ($promise:expr, $($detail:tt)+) => {
        return Err($crate::violation::Violation { promise: $promise, detail: format!($($detail)+) })
    };
}

/// Like `assert!`, but returns a [`Violation`] of the promise instead of panicking.
macro_rules! check {
    ($condition:expr, $promise:expr, $($detail:tt)+) => {
        if !$condition {
            $crate::violation::violated!($promise, $($detail)+);
        }
    };
}

pub(crate) use {check, violated};
