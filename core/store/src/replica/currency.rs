//! Whether a replica is keeping up, judged without comparing any two nodes' clocks.
//!
//! A commit index is not dated by its arrival, since it may have queued for seconds behind a long log. The
//! leader sends it with the last reading of this replica's own clock that it has had, and it is no older than that.

use liana_model::{Millis, Now};

/// A healthy group commits, or confirms that it is idle, several times a second.
const STALE_AFTER: Millis = 1900;

#[derive(Default)]
pub struct Currency {
    /// The highest commit index heard of, and a time when it was the latest.
    latest: (u64, Millis),
    /// An earlier such pair, which the replica is working towards.
    goal: Option<(u64, Millis)>,
    /// The replica has all that was committed at this time.
    as_of: Option<Millis>,
}

impl Currency {
    pub fn hear(&mut self, commit: u64, at: Millis) {
        if commit > self.latest.0 {
            self.latest = (commit, at);
            self.goal.get_or_insert(self.latest);
        }
    }

    /// Unlike a commit index that is merely repeated, this one is known to have been the latest at that time.
    pub fn confirm(&mut self, commit: u64, at: Millis) {
        self.latest = self.latest.max((commit, at));
        self.goal.get_or_insert(self.latest);
    }

    pub fn applied(&mut self, index: u64) {
        while let Some(goal) = self.goal.filter(|goal| goal.0 <= index) {
            self.as_of = Some(goal.1);
            self.goal = (self.latest != goal).then_some(self.latest);
        }
    }

    pub fn is_current(&self, now: Now) -> bool {
        self.as_of.is_some_and(|at| now.since(at) < STALE_AFTER)
    }
}
