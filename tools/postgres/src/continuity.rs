//! Notices that PostgreSQL's log is no longer the one that the checkpoint describes.
//!
//! A PostgreSQL that goes back to a snapshot of its disk, or fails over to a standby that lags, keeps its slot and
//! writes other transactions at the same positions. So a position alone proves nothing. The checkpoint also names the last
//! transaction that changed a mapped table, and each stream starts at the slot's own position, which went back with the
//! log. On its way to the checkpoint, the stream must end with that same transaction. If it does not, PostgreSQL has
//! lost a transaction that Liana has, or has one that Liana would skip.
//!
//! That proves nothing of the log before the slot, and a slot that was made anew after the log had forked may lie beyond changes
//! that Liana never saw. So the checkpoint also names a *witness*, which is the last transaction of any kind that the stream has
//! shown. The slot is never moved past it, so each stream must show it again, which only a log that is the same up to there can.
//! Where the log goes on without a transaction for the stream, [`Heartbeat`] commits one.

use std::collections::VecDeque;

use anyhow::{Result, ensure};
use pg_walstream::LogicalReplicationMessage as Message;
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

/// The transactions of one stream.
pub struct Commits {
    /// The checkpoint's position, until the stream has reached it.
    unconfirmed: Option<StreamPosition>,
    /// The checkpoint's witness, until the stream has shown it.
    unseen: Option<Commit>,
    /// What the stream shows in place of the last of `changes`, on its way to the checkpoint.
    last_sent_again: Option<Commit>,
    /// Those that changed a mapped table.
    changes: Sequence,
    witnesses: Sequence,
}

struct Sequence {
    /// The last transaction up to the position that was last asked for.
    last: Option<Commit>,
    /// The transactions that follow `last`. They are those of the batches that have not been taken.
    later: VecDeque<Commit>,
}

impl Commits {
    /// Takes the position at which the stream starts, and the checkpoint's position, last transaction and witness.
    pub fn new(
        start: Lsn,
        checkpoint: StreamPosition,
        last: Option<Commit>,
        witness: Option<Commit>,
    ) -> Commits {
        Commits {
            unconfirmed: Some(checkpoint),
            unseen: witness,
            // A transaction before the slot's position is also before the witness, so it need not be sent again.
            last_sent_again: last.filter(|commit| commit.lsn < start),
            changes: Sequence { last, later: VecDeque::new() },
            witnesses: Sequence { last: witness, later: VecDeque::new() },
        }
    }

    /// Takes each transaction as it begins.
    pub fn begin(&mut self, commit: Commit) {
        self.unseen.take_if(|witness| *witness == commit);
        self.witnesses.push(commit);
    }

    pub fn has_shown_witness(&self) -> bool {
        self.unseen.is_none()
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
            ensure!(self.has_shown_witness() && self.last_sent_again == self.changes.last, LOG_DIFFERS);
            self.unconfirmed = None;
        }
        commit.into_iter().for_each(|commit| self.changes.push(commit));
        Ok(())
    }

    /// Returns the last transaction that has a change up to `end`, which never falls from one call to the next.
    pub fn last_until(&mut self, end: StreamPosition) -> Option<Commit> {
        self.changes.last_until(end)
    }

    /// The same for the witness. There is none until the stream has led to the checkpoint.
    pub fn witness_until(&mut self, end: StreamPosition) -> Option<Commit> {
        self.unconfirmed.is_none().then(|| self.witnesses.last_until(end)).flatten()
    }
}

impl Sequence {
    fn push(&mut self, commit: Commit) {
        if self.later.back().or(self.last.as_ref()).is_none_or(|last| last.lsn < commit.lsn) {
            self.later.push_back(commit);
        }
    }

    fn last_until(&mut self, end: StreamPosition) -> Option<Commit> {
        while self.later.front().is_some_and(|commit| StreamPosition::at(commit.lsn) < end) {
            self.last = self.later.pop_front();
        }
        self.last
    }
}

/// Decides when to commit an empty transaction, so that the slot can pass all that comes before it.
#[derive(Default)]
pub struct Heartbeat {
    /// The id of the one that has been committed, until the stream shows it.
    pub awaited: Option<u32>,
    /// Where it ended, if the stream has shown no transaction since.
    end: Option<Lsn>,
    /// How far the stream has come.
    pub reached: Lsn,
    /// The stream is inside a heartbeat, which may be that of another command that follows the database.
    is_inside: bool,
}

impl Heartbeat {
    /// Tells a heartbeat from a mark, which somebody waits for the slot to pass.
    pub const CONTENT: &str = "heartbeat";

    /// Takes each message of the stream. Another command's heartbeat is as good a witness as this one's, and nobody waits for it.
    pub fn note_message(&mut self, message: &Message) {
        self.is_inside = match message {
            Message::Message { prefix, content, .. } => prefix == "liana" && content == Self::CONTENT,
            Message::Commit { .. } => self.is_inside,
            _ => false,
        };
    }

    /// Takes each position between two transactions, and the transaction that ends there, if any.
    pub fn note(&mut self, position: Lsn, ended: Option<Commit>) {
        self.reached = self.reached.max(position);
        if let Some(commit) = ended {
            let is_own = self.awaited.take_if(|xid| *xid == commit.xid).is_some();
            self.end = (is_own || self.is_inside).then_some(position);
        }
    }

    /// How many bytes of the log have come since the last heartbeat, unless the next is on its way. Any transaction of the stream
    /// counts as many, since the slot would keep all of it.
    pub fn bytes_held_back(&self) -> u64 {
        if self.awaited.is_some() { 0 } else { self.end.map_or(u64::MAX, |end| self.reached - end) }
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
        let mut commits = Commits::new(start, StreamPosition::at(300), commit(200, 2), None);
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
    fn a_stream_must_show_the_witness_although_it_changed_nothing() {
        let witness_after = |shown: &[(Lsn, i64)]| {
            let mut commits = Commits::new(210, StreamPosition::at(300), commit(200, 2), commit(250, 3));
            shown.iter().for_each(|&(lsn, time)| commits.begin(commit(lsn, time).unwrap()));
            assert_eq!(commits.witness_until(StreamPosition::at(300)), None);
            commits.note(StreamPosition::at(900), None).ok()?;
            commits.witness_until(StreamPosition::at(500))
        };
        assert_eq!(witness_after(&[(220, 1), (250, 3)]), commit(250, 3));
        assert_eq!(witness_after(&[(250, 3), (400, 4), (500, 5)]), commit(400, 4));
        assert_eq!(witness_after(&[(250, 9)]), None);
        assert_eq!(witness_after(&[]), None);
    }

    #[test]
    fn a_heartbeat_calls_for_no_other() {
        let mut heartbeat = Heartbeat { awaited: Some(2), ..Heartbeat::default() };
        heartbeat.note(100, commit(50, 1));
        assert_eq!(heartbeat.bytes_held_back(), 0);
        heartbeat.note(200, Some(Commit { lsn: 150, xid: 2, time: 2 }));
        assert_eq!(heartbeat.bytes_held_back(), 0);
        heartbeat.note(260, None);
        assert_eq!(heartbeat.bytes_held_back(), 60);
        heartbeat.note(300, commit(280, 3));
        assert_eq!(heartbeat.bytes_held_back(), u64::MAX);
    }

    #[test]
    fn a_batch_names_a_transaction_only_if_it_has_one_of_its_changes() {
        let mut commits = Commits::new(100, StreamPosition::at(100), None, None);
        let first_change = StreamPosition { lsn: 200, changes: 1 };
        commits.note(first_change, commit(200, 2)).unwrap();
        assert_eq!(commits.last_until(StreamPosition::at(200)), None);
        assert_eq!(commits.last_until(first_change), commit(200, 2));
    }
}
