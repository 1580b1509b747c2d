//! Notices that PostgreSQL's log is no longer the one that the checkpoint describes.
//!
//! A PostgreSQL that goes back to a snapshot of its disk, or fails over to a standby that lags, keeps its slot and
//! writes other transactions at the same positions. So a position alone proves nothing. The checkpoint also names the last
//! transaction that changed a mapped table, and each stream starts at the slot's own position, which went back with the
//! log. On its way to the checkpoint, the stream must end with that same transaction. If it does not, PostgreSQL has
//! lost a transaction that Liana has, or has one that Liana would skip.
//!
//! That proves nothing of the log before the slot. A slot that was made anew after the log had forked may lie beyond changes that
//! Liana never saw, so the checkpoint also has the log's [`Lineage`], and the slot must not be past the fork.

use std::collections::VecDeque;

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};

use crate::changes::{Lsn, StreamPosition};

/// Explains a log that does not lead to the checkpoint.
pub const LOG_DIFFERS: &str = "PostgreSQL's log is not the one that was followed, as after a restore or a failover \
    of PostgreSQL, so changes may be missing; run again with --copy-again";

/// Identifies a committed transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Commit {
    /// Where the commit record begins.
    pub lsn: Lsn,
    pub xid: u32,
    /// PostgreSQL's time of the commit, in microseconds.
    pub time: i64,
}

/// The places at which a server's log may differ from another's.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lineage {
    /// Where each of its timelines ended, from the first on. Every promotion adds one.
    pub timeline_ends: Vec<Lsn>,
    /// When the server started.
    pub started_at: String,
    /// Where its recovery then ended, if it had one. A copy of a disk goes on from there in the same timeline.
    pub recovered_to: Option<Lsn>,
}

impl Lineage {
    /// Fails if this log has left the one that was followed before `checkpoint`, and the slot begins after that.
    pub fn check(&self, followed: &Lineage, checkpoint: Lsn, slot: Lsn) -> Result<()> {
        let shared =
            self.timeline_ends.iter().zip(&followed.timeline_ends).take_while(|(a, b)| a == b).count();
        let promotions = [self, followed].map(|log| log.timeline_ends.get(shared).copied());
        let recovery = self.recovered_to.filter(|_| self.started_at != followed.started_at);
        let fork = promotions.into_iter().chain([recovery]).flatten().min();
        ensure!(fork.is_none_or(|fork| fork >= checkpoint || slot <= fork), LOG_DIFFERS);
        Ok(())
    }
}

/// The transactions of one stream that changed a mapped table.
pub struct Commits {
    /// The checkpoint's position, until the stream has reached it.
    unconfirmed: Option<StreamPosition>,
    /// The last transaction up to the position that was last asked for.
    last: Option<Commit>,
    /// What the stream shows in place of `last`, on its way to the checkpoint.
    last_sent_again: Option<Commit>,
    /// The transactions that follow `last`. They are those of the batches that have not been taken.
    later: VecDeque<Commit>,
}

impl Commits {
    /// Takes the position at which the stream starts, the checkpoint's position, and the checkpoint's last transaction.
    pub fn new(start: Lsn, checkpoint: StreamPosition, last: Option<Commit>) -> Commits {
        // A transaction before the slot's position was confirmed to this very log, so it need not be sent again.
        let last_sent_again = last.filter(|commit| commit.lsn < start);
        Commits { unconfirmed: Some(checkpoint), last, last_sent_again, later: VecDeque::new() }
    }

    /// Takes each position of the stream before it goes into a batch, and the transaction of the change there, if any.
    pub fn note(&mut self, position: StreamPosition, commit: Option<Commit>) -> Result<()> {
        if let Some(checkpoint) = self.unconfirmed {
            if position <= checkpoint {
                self.last_sent_again = commit.or(self.last_sent_again);
            }
            if position < checkpoint {
                return Ok(());
            }
            ensure!(self.last_sent_again == self.last, LOG_DIFFERS);
            self.unconfirmed = None;
        }
        if commit != self.later.back().copied().or(self.last) {
            self.later.extend(commit);
        }
        Ok(())
    }

    /// Returns the last transaction that has a change up to `end`, which never falls from one call to the next.
    pub fn last_until(&mut self, end: StreamPosition) -> Option<Commit> {
        while self.later.front().is_some_and(|commit| StreamPosition::at(commit.lsn) < end) {
            self.last = self.later.pop_front();
        }
        self.last
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn commit(lsn: Lsn, time: i64) -> Option<Commit> {
        Some(Commit { lsn, xid: 1, time })
    }

    /// Whether a stream from `start` may pass a checkpoint at 300, whose last transaction is at 200.
    fn passes(start: Lsn, transactions: &[(Lsn, i64)]) -> bool {
        let mut commits = Commits::new(start, StreamPosition::at(300), commit(200, 2));
        let mut note = |&(lsn, time)| commits.note(StreamPosition { lsn, changes: 1 }, commit(lsn, time));
        transactions.iter().all(|it| note(it).is_ok()) && commits.note(StreamPosition::at(900), None).is_ok()
    }

    #[test]
    fn the_same_log_passes_wherever_the_slot_is() {
        assert!(passes(50, &[(100, 1), (200, 2), (300, 3)]));
        assert!(passes(200, &[(200, 2)]));
        assert!(passes(250, &[(400, 3)]));
    }

    #[test]
    fn a_log_that_lacks_a_transaction_or_has_another_does_not() {
        assert!(!passes(50, &[(100, 1)]));
        assert!(!passes(200, &[(200, 9)]));
        assert!(!passes(250, &[(280, 9)]));
    }

    #[test]
    fn a_slot_beyond_a_fork_that_precedes_the_checkpoint_is_refused() {
        let log = |ends: &[Lsn], started_at: &str, recovered_to| Lineage {
            timeline_ends: ends.into(),
            started_at: started_at.into(),
            recovered_to,
        };
        let followed = log(&[100], "then", Some(100));
        for (now, last_good_slot) in [
            (followed.clone(), 300),
            (log(&[100], "now", None), 300),
            (log(&[100], "now", Some(300)), 300),
            (log(&[100, 400], "now", Some(400)), 300),
            (log(&[100, 200], "now", None), 200),
            (log(&[100], "now", Some(200)), 200),
            (log(&[150], "now", None), 100),
            (log(&[], "now", None), 100),
        ] {
            let passes = |slot| now.check(&followed, 300, slot).is_ok();
            assert_eq!((0..=300).rfind(|&slot| passes(slot)), Some(last_good_slot), "{now:?}");
        }
    }

    #[test]
    fn a_batch_names_a_transaction_only_if_it_has_one_of_its_changes() {
        let mut commits = Commits::new(100, StreamPosition::at(100), None);
        let first_change = StreamPosition { lsn: 200, changes: 1 };
        commits.note(first_change, commit(200, 2)).unwrap();
        assert_eq!(commits.last_until(StreamPosition::at(200)), None);
        assert_eq!(commits.last_until(first_change), commit(200, 2));
    }
}
