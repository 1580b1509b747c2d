//! How a run fails.

use std::fmt;

/// The numbered promises of the contract, and the smaller ones that it makes along the way.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Promise {
    Saved,
    OwnWrites,
    OneOrder,
    Convergence,
    CountAndRange,
    OneLeader,
    WritesResume,
    ReadsOutliveTheWan,
    /// The other half of promise 7: a restarted replica answers nothing until it has caught up.
    CatchesUpFirst,
    NoGoingBack,
    NoSilentLoss,
    Fresh,
    MaxAge,
    Once,
    Inverses,
    PipelineOrder,
    /// Every command gets a well-formed answer within five seconds, and no error without cause.
    Answers,
    BoundedLogs,
    /// The server does not panic, or find its own data damaged.
    NoCrash,
}

#[derive(Debug)]
pub struct Violation {
    pub promise: Promise,
    pub detail: String,
}

pub type Checked<T = ()> = Result<T, Violation>;

impl fmt::Display for Violation {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{:?}: {}", self.promise, self.detail)
    }
}

/// Ends the run with a violation of the promise.
macro_rules! violated {
    ($promise:expr, $($detail:tt)+) => {
        return Err($crate::violation::Violation { promise: $promise, detail: format!($($detail)+) })
    };
}

macro_rules! check {
    ($condition:expr, $promise:expr, $($detail:tt)+) => {
        if !$condition {
            $crate::violation::violated!($promise, $($detail)+);
        }
    };
}

pub(crate) use {check, violated};
