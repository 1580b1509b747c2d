//! A shard's part in isolated blocks. [`liana_model::isolation`] has the design.
//!
//! - [`locks`]: what each write must lock. [`lock_table`] says who waits for whom.
//! - [`records`]: all that is stored, and what a recovery does to it. [`footprint`] says what it takes.
//! - [`parking`]: the writes of no such block that meet a lock. [`overflow`] keeps on disk those that have no room.
//! - [`opener`], [`participant`], [`decider`], [`commit`]: the roles. [`sides`] works out a piece's inverses.
//! - [`limits`]: judges a `LIMIT` on a list with an inverse. [`unconfirmed`] finds the inverses that it must wait for.
//! - [`ledger`]: what `ATOMIC` reads must know of all this.
//! - [`pacing`]: bounds what one entry does of all this.
//! - [`timers`]: ends every wait. [`clock`] keeps a locked object from expiring.
//!
//! An entry's commands only join the queue, or leave it. The queue is served after the last of them, until nothing more can move or the
//! entry has done enough. So between entries, all that is in memory follows from the rows. A shard that has no record pays one
//! test for each write.

// A new kind of write must not get a silent default.
#![deny(clippy::wildcard_enum_match_arm, clippy::match_wildcard_for_single_variants)]

mod clock;
mod commit;
mod decider;
mod footprint;
mod ledger;
mod limits;
pub(crate) mod lock_table;
pub(crate) mod locks;
mod opener;
pub(crate) mod overflow;
mod pacing;
mod parking;
mod participant;
pub(crate) mod records;
mod sides;
mod table;
mod timers;
mod unconfirmed;

use liana_engine::Result;
use liana_model::command::OutboxPayload;
use liana_model::cut::LateWrite;
use liana_model::isolation::Step;
use liana_model::load::Phase;
use liana_model::{Millis, ShardId};

use self::lock_table::Claimant;
pub use self::records::Isolation;
use crate::applier::Applier;

impl Applier<'_> {
    /// Executes a step that `from` has sent. If it commits a block that a backup's cut includes, its writes are added to `late`.
    pub fn take_step(&mut self, from: ShardId, step: Step, late: &mut Vec<LateWrite>) -> Result<()> {
        // Only a commit's origin is that of any change. The others' have advanced the entry's time.
        if !matches!(step, Step::Commit { .. }) {
            self.set_origin(None);
        }
        match step {
            Step::Prepare { attempt, roles, share } => self.prepare(from, attempt, roles, share),
            Step::HurriedPrepare { attempt, roles, share, waited } => {
                self.having_waited(waited, |it| it.prepare(from, attempt, roles, share))
            }
            Step::Vote { attempt, roles, verdict, locked_at } => {
                self.count_vote((from, locked_at), attempt, roles, verdict)?
            }
            Step::InverseVote { attempt, roles, verdict, locked_at, ordered_by } => {
                if self.is_first_vote(attempt, (from, ordered_by)) {
                    self.count_vote((from, locked_at), attempt, roles, verdict)?
                } else {
                    self.cancel(from, attempt, roles, false)
                }
            }
            Step::Judge(attempt) => {
                let verdict = self.judge_limits(attempt)?;
                self.send_step(from, Step::Judgment(attempt, verdict));
            }
            Step::Judgment(attempt, verdict) => self.count_judgment(attempt, verdict)?,
            Step::Cancel { attempt, roles, has_voted } => self.cancel(from, attempt, roles, has_voted),
            Step::StopWaiting(attempt) => self.stop_waiting(attempt),
            Step::Commit { attempt, cut, needs, version: _ } => {
                self.commit_here(attempt, cut, needs, late)?
            }
            Step::Abort(attempt, verdict) => {
                self.release(attempt);
                self.end_attempt(attempt, verdict);
            }
            Step::Applied(attempt, receipt) => self.collect_receipt(attempt, receipt),
            Step::Pair { version, items, rows: _ } => self.note_other_end((from, version), items),
        }
        Ok(())
    }

    /// Must follow the commands of every entry, before which the lock clock had this time.
    #[inline]
    pub fn serve_queue(&mut self, clock_before: Millis) -> Result<()> {
        self.isolation.work = 0;
        if self.isolation.is_untouched() { Ok(()) } else { self.serve_busy_queue(clock_before) }
    }

    fn serve_busy_queue(&mut self, clock_before: Millis) -> Result<()> {
        // Nothing may change an item while a load checks or ingests its own.
        let phase = self.load.status.phase;
        if !(phase.is_closed() && phase > Phase::Closed) {
            self.run_timers(clock_before);
        }
        self.take_up_queue();
        if std::mem::take(&mut self.isolation.has_trimmed_outbox) {
            self.send_delayed_votes()?;
        }
        loop {
            self.serve_waiters()?;
            self.wound_younger_holders();
            if self.isolation.own_steps.is_empty() {
                break;
            }
        }
        if self.has_worked_enough() {
            self.put_off_queue();
        }
        self.isolation.work = 0;
        self.isolation.save(self.prefix, &mut self.rows);
        Ok(())
    }

    /// A waiter's own steps come before the next waiter, since they may end its block and so leave the next no lock to wait for.
    fn serve_waiters(&mut self) -> Result<()> {
        loop {
            self.take_own_steps()?;
            if self.has_worked_enough() {
                return Ok(());
            }
            match self.isolation.locks.next_candidate() {
                Some(Claimant::Parked(ticket)) => self.metered(|it| it.resume_if_free(ticket))?,
                Some(Claimant::Waiting(piece)) => self.metered(|it| it.grant_if_free(piece))?,
                Some(Claimant::Holding(_)) => unreachable!("a holder waits for nothing"),
                None if self.take_from_overflow()? => {}
                None => return Ok(()),
            }
        }
    }

    /// These are no rows, so the entry must take them all.
    fn take_own_steps(&mut self) -> Result<()> {
        while let Some(step) = self.isolation.own_steps.pop_front() {
            self.metered(|it| it.take_step(it.prefix.shard, step, &mut Vec::new()))?;
        }
        self.rows.make_room()
    }

    /// Returns the row's sequence number, unless the step is for this shard. Only a faulty peer names one that holds no ids.
    fn send_step(&mut self, to: ShardId, step: Step) -> Option<u64> {
        if to == self.prefix.shard {
            self.isolation.own_steps.push_back(step);
            return None;
        }
        let sequence =
            self.holds_ids(to).then(|| self.push_to_outbox(to, OutboxPayload::Step(Box::new(step))))?;
        self.isolation.sequels.steps.push((to, sequence));
        Some(sequence)
    }
}
