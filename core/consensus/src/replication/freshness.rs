//! Whether a replica is *current*, judged without comparing any two nodes' clocks.
//!
//! A replica is current if it has applied all that was committed a moment ago. It cannot date a commit index by its
//! arrival, since the message may have queued for seconds behind a long log. So each response to the primary carries a
//! reading of the replica's own clock, and the primary echoes the latest reading with its commit index, like a TCP
//! timestamp. The primary sent that commit index after the reading was taken.

use liana_model::{Millis, Now};

use crate::timeouts::STALE_AFTER;

/// A commit index, and a time on this node's clock at which nothing later had been committed.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct DatedCommit {
    index: u64,
    at: Millis,
}

#[derive(Default)]
pub struct Freshness {
    /// The highest commit index that the replica has heard of.
    latest: DatedCommit,
    /// The commit index that the replica is working towards. It is kept until it is applied, because a busy replica
    /// never catches up with `latest`.
    target: Option<DatedCommit>,
    /// The replica has applied all that was committed at this time.
    current_as_of: Option<Millis>,
}

impl Freshness {
    /// Only a commit index that has risen shows anything. A primary that has lost its majority repeats an old one.
    pub fn note_commit(&mut self, index: u64, at: Millis) {
        if index > self.latest.index {
            self.latest = DatedCommit { index, at };
            self.target.get_or_insert(self.latest);
        }
    }

    /// A majority has confirmed that this commit index was still the latest at that time, so it need not have risen.
    pub fn note_confirmed_commit(&mut self, index: u64, at: Millis) {
        self.latest = self.latest.max(DatedCommit { index, at });
        self.target.get_or_insert(self.latest);
    }

    pub fn note_applied(&mut self, index: u64) {
        while let Some(target) = self.target
            && target.index <= index
        {
            self.current_as_of = Some(target.at);
            self.target = if self.latest == target { None } else { Some(self.latest) };
        }
    }

    /// The last time at which the replica is known to have lacked no committed entry.
    pub fn current_as_of(&self) -> Option<Millis> {
        self.current_as_of
    }

    pub fn is_current(&self, now: Now) -> bool {
        self.current_as_of.is_some_and(|at| now.since(at) < STALE_AFTER)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(steady: Millis) -> Now {
        Now { steady, wall_us: 0 }
    }

    #[test]
    fn a_replica_is_current_only_once_it_has_applied_what_it_heard_was_committed() {
        let mut freshness = Freshness::default();
        freshness.note_commit(10, 1000);
        freshness.note_applied(9);
        assert!(!freshness.is_current(at(1100)));

        freshness.note_applied(10);
        assert!(freshness.is_current(at(1100)));
        assert!(!freshness.is_current(at(1000 + STALE_AFTER)));
    }

    #[test]
    fn a_repeated_commit_index_keeps_a_replica_current_only_if_a_majority_confirms_it() {
        let mut freshness = Freshness::default();
        freshness.note_commit(10, 1000);
        freshness.note_commit(10, 9000);
        freshness.note_applied(10);
        assert!(!freshness.is_current(at(9100)));

        freshness.note_confirmed_commit(10, 9000);
        freshness.note_applied(10);
        assert!(freshness.is_current(at(9100)));
    }
}
