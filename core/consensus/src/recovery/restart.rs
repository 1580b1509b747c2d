//! When a restarted member stops [recovering](super::quorum), so that its votes and acknowledgments count again.

use liana_model::cluster::LogPosition;

use crate::Consensus;

impl Consensus {
    pub fn is_recovering(&self) -> bool {
        self.restart.recovering
    }

    /// Whether the replica has applied all that was committed before it started.
    pub fn has_caught_up(&self) -> bool {
        fail::fail_point!("new-primary-answers-early", |_| !self.restart.recovering);
        self.has_current_disk() && !self.is_behind_since_resuming()
    }

    /// Whether the member's disk is known to hold all that the member has ever acknowledged.
    pub(crate) fn has_current_disk(&self) -> bool {
        !self.restart.recovering && self.restart.won_while_recovering.is_none_or(|won| self.applied() >= won)
    }

    /// Must be called with each new config. A replica stops recovering when it wins an election. If the config now shows that
    /// those were the former voters, its disk is old after all, even if it has written no fork yet.
    ///
    /// Once it has applied an entry with a version, that shows a [fork](liana_model::cluster::VoterChanges), as it does on the
    /// other voters. Without a fork, a log that lacks the move has only fallen behind since the election, as in a partition.
    pub fn distrust_election_by_former_voters(&mut self) {
        fail::fail_point!("former-voters-election-trusted", |_| ());
        if self.has_only_won() && !self.includes_last_move(self.raft.last_position()) {
            self.restart.recovering = true;
            self.raft.step_down();
            self.update_role();
        }
    }

    fn has_only_won(&self) -> bool {
        self.restart.won_while_recovering.is_some_and(|won| {
            fail::fail_point!("lagging-winner-distrusted", |_| self.applied().term <= won.term);
            self.applied() <= won
        })
    }

    pub(crate) fn begin_recovering(&mut self) {
        self.restart.recovering = true;
        self.restart.recovered_after_sync = None;
    }

    /// The member now holds all that it ever acknowledged. If it was rebuilding, it stays recovering until the sync numbered
    /// `sync` has saved its new standing, because a power cut would bring the old one back.
    pub fn finish_recovering(&mut self, sync: u64) {
        if self.is_rebuilding() {
            self.restart.recovered_after_sync = Some(sync);
        } else if self.restart.recovered_after_sync.is_none() {
            self.restart.recovering = false;
        }
    }

    pub(crate) fn note_elected(&mut self, term: u64) {
        if self.restart.recovering {
            self.restart.won_while_recovering = Some(LogPosition { term, index: self.raft.last_index() });
        }
        // A recovering candidate can only have won with every vote, so no voter knows of an entry that it lacks. If it
        // was also rebuilding, the next flush must first record on disk that it no longer is.
        if !self.is_rebuilding() {
            self.restart.recovering = false;
        }
    }

    /// Commits the log up to the entry in a follower's reminder. A log that has an entry of that index and term is the
    /// committed log up to there, however old its disk is.
    pub fn commit_reported(&mut self, entry: LogPosition) {
        // A follower's word must not commit more than a restart has made the member forget.
        if !self.has_caught_up() {
            self.commit_if_in_log(entry);
        }
    }
}
