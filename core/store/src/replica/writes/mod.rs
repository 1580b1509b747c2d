//! The path of a command through a replica, from its proposal to its result.
//!
//! 1. The primary accepts the command, and queues it with the others of this event-loop iteration ([`proposals`]).
//! 2. The next flush puts the queued commands into one log entry ([`propose`]), which Raft replicates.
//! 3. While the entry is replicated and synced, other threads read the rows that it will need, unless those are in
//!    memory ([`prefetch`]).
//! 4. When the entry is committed, every replica applies it ([`apply`]). The replica that proposed it also reports each
//!    command's result, as an [`Event::Decided`](crate::Event::Decided), and so does one that has [`forwarded`] it.
//!    [`feed_ends`] notes when the feed grew.
//!
//! A command gets at most one result. It is a refusal only if the command can never
//! take effect, so that the sender may safely retry. If the replica cannot know, the result says that the outcome is
//! unknown.

mod apply;
mod caps;
pub(crate) mod feed_allowance;
mod feed_ends;
mod forwarded;
mod id_pace;
pub(crate) mod load_steps;
mod locks;
mod prefetch;
mod proposals;
mod propose;

use liana_model::feed::EarlierEnd;
use liana_model::{Millis, Now};

use self::feed_ends::FeedEnds;
use self::forwarded::Notices;
use self::id_pace::IdPace;
use self::load_steps::StepWork;
use self::proposals::Proposals;
use crate::lock_budget::LockAccount;

/// The commands and entries that are on their way through a replica.
#[derive(Default)]
pub struct Writes {
    proposals: Proposals,
    notices: Notices,
    id_pace: IdPace,
    lock_account: LockAccount,
    /// The entries up to this index wait only to be read from the log, for their rows to be prefetched, or for a later flush.
    committed: u64,
    feed_ends: FeedEnds,
    load_attended_at: Millis,
    step_work: StepWork,
}

impl Writes {
    /// A snapshot has taken their place.
    pub fn drop_committed_entries(&mut self) {
        self.committed = 0;
        self.step_work = StepWork::NotBegun;
    }

    pub fn feed_ends_as_of(&self, now: Now) -> Vec<EarlierEnd> {
        self.feed_ends.as_of(now)
    }
}
