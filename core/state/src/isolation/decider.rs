//! The shard that decides an isolated block.
//!
//! Whichever vote arrives first makes the record. Each piece votes once, so an attempt whose record has been dropped can never again
//! have all of its votes. The decider therefore remembers no commit, and may forget an abort at any time.
//!
//! Only a recovery makes a piece vote twice. The decider then aborts the attempt, rather than count it in the place of another.

use liana_engine::Result;
use liana_model::feed_row::Mark;
use liana_model::isolation::{Attempt, Roles, Step, Verdict};
use liana_model::{ShardId, Version, ledger};

use super::records::Decision;
use crate::applier::Applier;

impl Applier<'_> {
    /// Even a refusal waits for every vote, and so for the inverses of the writes that it has seen.
    pub(super) fn count_vote(
        &mut self,
        (from, locked_at): (ShardId, Version),
        attempt: Attempt,
        roles: Roles,
        verdict: Verdict,
    ) -> Result<()> {
        let Some(decision) = self.open_decision(from, attempt, roles) else { return Ok(()) };
        decision.votes += 1;
        ledger::raise(&mut decision.needs, from, locked_at);
        decision.verdict = std::mem::take(&mut decision.verdict).and(verdict);
        if decision.votes != decision.roles.pieces {
            return Ok(());
        }
        if decision.verdict != Verdict::Accept || decision.roles.judges.is_empty() {
            return self.decide_attempt(attempt);
        }
        for judge in decision.roles.judges.clone() {
            self.send_step(judge, Step::Judge(attempt));
        }
        Ok(())
    }

    /// Notes the vote of a piece of inverses, which is named by its own shard and the one that orders its writes.
    pub(super) fn is_first_vote(&mut self, attempt: Attempt, piece: (ShardId, ShardId)) -> bool {
        if self.isolation.decisions.get(&attempt).is_some_and(|decision| decision.is_aborted) {
            return true;
        }
        let mut voters = self.isolation.inverse_voters.remove(attempt).unwrap_or_default();
        let is_first = voters.insert(piece);
        self.isolation.inverse_voters.insert(attempt, voters);
        is_first
    }

    pub(super) fn count_judgment(&mut self, attempt: Attempt, verdict: Verdict) -> Result<()> {
        let Some(decision) = self.isolation.decisions.edit(attempt).filter(|decision| !decision.is_aborted)
        else {
            return Ok(());
        };
        decision.judgments += 1;
        decision.verdict = std::mem::take(&mut decision.verdict).and(verdict);
        if decision.judgments == decision.roles.judges.len() { self.decide_attempt(attempt) } else { Ok(()) }
    }

    /// If a vote has left no record, the attempt has been decided, and its shards have been told. This abort then follows that word
    /// and changes nothing, unless a recovery has lost it.
    pub(super) fn cancel(&mut self, from: ShardId, attempt: Attempt, roles: Roles, has_voted: bool) {
        let is_forgotten = has_voted && !self.isolation.decisions.contains_key(&attempt);
        if self.open_decision(from, attempt, roles).is_some() {
            self.abort(attempt, if is_forgotten { Verdict::Lost } else { Verdict::TryAgain });
        }
    }

    /// Must precede the rows of a shard that has been recovered since its last delivery. It may have lost the locks for which it has
    /// voted, and would vote a second time if it were sent its `Prepare` again.
    pub fn distrust_votes_of(&mut self, recovered: ShardId) {
        let has_its_vote = |_: &Attempt, it: &Decision| {
            !it.is_aborted && it.needs.iter().any(|&(voter, _)| voter == recovered)
        };
        for attempt in self.isolation.decisions.keys_where(has_its_vote) {
            self.abort(attempt, Verdict::TryAgain);
        }
    }

    /// Aborts an attempt that has an open record. A refusal that lacks some votes does not count.
    pub(super) fn abort(&mut self, attempt: Attempt, verdict: Verdict) {
        let now = self.lock_clock();
        self.isolation.inverse_voters.remove(attempt);
        let decision = self.isolation.decisions.edit(attempt).expect("the attempt is open");
        let verdict = if decision.verdict == Verdict::Lost { Verdict::Lost } else { verdict };
        (decision.is_aborted, decision.verdict, decision.since) = (true, verdict.clone(), now);
        for shard in decision.roles.shards.clone() {
            self.send_step(shard, Step::Abort(attempt, verdict.clone()));
        }
    }

    /// Returns `None`, and tells `from`, if the attempt has been aborted.
    fn open_decision(&mut self, from: ShardId, attempt: Attempt, roles: Roles) -> Option<&mut Decision> {
        match self.isolation.decisions.get(&attempt) {
            Some(Decision { is_aborted: true, verdict, .. }) => {
                self.send_step(from, Step::Abort(attempt, verdict.clone()));
                return None;
            }
            Some(_) => {}
            None => {
                let (verdict, since) = (Verdict::Accept, self.lock_clock());
                let decision = Decision {
                    roles,
                    votes: 0,
                    judgments: 0,
                    verdict,
                    is_aborted: false,
                    since,
                    needs: Vec::new(),
                };
                self.isolation.decisions.insert(attempt, decision);
            }
        }
        self.isolation.decisions.edit(attempt)
    }

    fn decide_attempt(&mut self, attempt: Attempt) -> Result<()> {
        let Decision { roles, verdict, needs, .. } =
            self.isolation.decisions.remove(attempt).expect("the attempt is open");
        self.isolation.inverse_voters.remove(attempt);
        if verdict != Verdict::Accept {
            roles
                .shards
                .iter()
                .for_each(|&shard| _ = self.send_step(shard, Step::Abort(attempt, verdict.clone())));
            return Ok(());
        }
        self.begin_block();
        let cut = self.cut_number();
        self.commit_here(attempt, cut, needs.clone(), &mut Vec::new())?;
        let (version, mut parts) = (self.applied.watermark.version, Vec::new());
        for shard in
            roles.shards.iter().copied().filter(|&shard| shard != self.prefix.shard).collect::<Vec<_>>()
        {
            let sequence =
                self.send_step(shard, Step::Commit { attempt, version, cut, needs: needs.clone() });
            parts.extend(
                sequence.filter(|_| roles.writers.contains(&shard)).map(|sequence| (shard, sequence)),
            );
        }
        self.mark(Mark::Parts(parts));
        self.set_origin(None);
        Ok(())
    }
}
