//! The shard that decides an isolated block.
//!
//! Whichever vote arrives first makes the row. Each piece votes once, so an attempt whose row has been dropped can never again
//! have all of its votes. The decider therefore remembers no commit, and may forget an abort at any time.

use super::{Command, Entry};
use crate::transactions::Rule;
use crate::transactions::locks::Attempt;
use crate::transactions::program::{SHARDS, ShardId};

/// What a piece says of its conditions. The highest counts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub enum Verdict {
    /// They hold.
    #[default]
    Accept,
    /// A limit holds now, but did not throughout.
    TryAgain,
    /// One fails.
    Refuse,
}

/// The row of an attempt.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Decision {
    /// The row is kept only so that a late vote is released before a timeout.
    pub is_aborted: bool,
    /// By the shard of the piece, and then by the one that orders its writes.
    votes: [[u8; SHARDS]; SHARDS],
    judgments: usize,
    verdict: Verdict,
    needs: u8,
}

impl Entry<'_> {
    /// Even a refusal waits for every vote, and so for the inverses of the writes that it has seen.
    pub(super) fn count_vote(
        &mut self,
        (ordered_by, from): (ShardId, ShardId),
        attempt: Attempt,
        verdict: Verdict,
        version: u8,
    ) {
        let block = &self.scenario.blocks[attempt.block];
        let is_checked = ordered_by != from && self.scenario.has(Rule::InversesVoteOnce);
        let row = self.shard().decisions.entry(attempt).or_default();
        if row.is_aborted {
            return self.send(from, Command::Abort(attempt));
        }
        if is_checked && row.votes[from][ordered_by] > 0 {
            return self.cancel(from, attempt);
        }
        row.votes[from][ordered_by] += 1;
        *row = Decision { verdict: row.verdict.max(verdict), needs: row.needs.max(version), ..*row };
        let row = *row;
        if usize::from(row.votes.iter().flatten().sum::<u8>()) < block.pieces().len() {
            return;
        }
        let limiting = block.limiting_shards();
        if row.verdict != Verdict::Accept
            || limiting.is_empty()
            || !self.scenario.has(Rule::LimitsAreJudgedLast)
        {
            return self.decide(attempt, row);
        }
        limiting.into_iter().for_each(|shard| self.send(shard, Command::Judge(attempt)));
    }

    pub(super) fn count_judgment(&mut self, attempt: Attempt, verdict: Verdict) {
        let expected = self.scenario.blocks[attempt.block].limiting_shards().len();
        let Some(row) = self.shard().decisions.get_mut(&attempt).filter(|row| !row.is_aborted) else {
            return;
        };
        *row = Decision { judgments: row.judgments + 1, verdict: row.verdict.max(verdict), ..*row };
        let row = *row;
        if row.judgments == expected {
            self.decide(attempt, row);
        }
    }

    fn decide(&mut self, attempt: Attempt, row: Decision) {
        let block = &self.scenario.blocks[attempt.block];
        self.shard().decisions.remove(&attempt);
        let record = &mut self.cluster.record;
        if row.verdict != Verdict::Accept {
            record.is_refused[attempt.block] |= row.verdict == Verdict::Refuse;
            return block.shards().into_iter().for_each(|shard| self.send(shard, Command::Abort(attempt)));
        }
        record.lacks_vote |=
            block.pieces().into_iter().any(|(ordered_by, shard)| row.votes[shard][ordered_by] == 0);
        record.commits[attempt.block] += 1;
        record.steps_left[attempt.block] = block.pieces().len() as u8;
        self.commit_here(self.here, attempt, row.needs, 0);
        let (here, version) = (self.here, self.shard().version);
        for shard in block.shards().into_iter().filter(|&shard| shard != here) {
            self.send(shard, Command::Commit { attempt, needs: row.needs, version });
        }
    }

    /// The shard may have lost the locks for which it has voted, and would vote again if it were sent its `Prepare` again.
    pub(super) fn distrust_votes_of(&mut self, recovered: ShardId) {
        let rows = self.shard().decisions.iter().filter(|(_, row)| row.votes[recovered] != [0; SHARDS]);
        for attempt in Vec::from_iter(rows.map(|(&attempt, _)| attempt)) {
            if self.scenario.has(Rule::RecoveredVotersAreDistrusted) {
                self.cancel(recovered, attempt);
            }
        }
    }

    pub(super) fn cancel(&mut self, from: ShardId, attempt: Attempt) {
        if self.shard().decisions.get(&attempt).is_some_and(|row| row.is_aborted) {
            return self.send(from, Command::Abort(attempt));
        }
        self.shard().decisions.insert(attempt, Decision { is_aborted: true, ..Decision::default() });
        for shard in self.scenario.blocks[attempt.block].shards() {
            self.send(shard, Command::Abort(attempt));
        }
    }
}
