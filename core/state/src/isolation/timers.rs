//! Ends every wait, by the [lock clock](super::clock). The primary of a shard that has records proposes an entry at each heartbeat.
//!
//! A write or a block has [`MAX_WAIT`] in all. It brings what it has used of that to each shard, and its records there are dated back by
//! as much. So it is refused wherever it waits when its time is up, and a block that waits for nothing is left to finish.
//!
//! Only a lock can outlast these timers, and only while its decider cannot be reached.

use liana_model::Millis;
use liana_model::command::{Outcome, Refusal};
use liana_model::format::Format;
use liana_model::isolation::{Attempt, MAX_WAIT, PATIENCE, Step, Verdict};

use super::lock_table::{Claimant, PieceId};
use super::records::{Isolation, Piece, Way};
use super::unconfirmed::is_unconfirmed;
use crate::applier::Applier;
use crate::once_periods::ONCE_KEY_PERIOD;

/// The timers look at every record, so they run only this often.
const PERIOD: Millis = 100;
/// No follower waits longer than this for a reply.
const REPLY_EXPIRY: Millis = 10_000;

impl Applier<'_> {
    /// Executes a command that has used up this much of its [`MAX_WAIT`].
    pub fn having_waited<T>(&mut self, waited: Millis, execute: impl FnOnce(&mut Self) -> T) -> T {
        self.isolation.waited = waited;
        let result = execute(self);
        self.isolation.waited = 0;
        result
    }

    /// When the command that is being executed began to wait.
    pub(super) fn start_of_wait(&self) -> Millis {
        self.lock_clock().saturating_sub(self.isolation.waited.min(MAX_WAIT))
    }

    /// What a wait has used up. In format 13, each wait has the whole time.
    pub(super) fn waited_since(&self, since: Millis) -> Millis {
        if self.applied.format >= Format::BOUNDED { self.lock_clock().saturating_sub(since) } else { 0 }
    }

    pub(super) fn run_timers(&mut self, before: Millis) {
        let now = self.lock_clock();
        if now / PERIOD == before / PERIOD {
            return;
        }
        // A recovery drops records outside any entry, and so frees waiters that no release has named.
        if now / PATIENCE != before / PATIENCE {
            self.isolation.locks.reconsider_all();
        }
        let is_older = |since: Millis, limit| now.saturating_sub(since) >= limit;
        for ticket in
            self.isolation.parked.keys_where(|_, it| it.work.can_be_refused() && is_older(it.since, MAX_WAIT))
        {
            self.isolation.remove_parked(ticket);
            self.answer_ticket(ticket, Outcome::Refused(Refusal::Locked));
        }
        for id in self
            .isolation
            .pieces
            .keys_where(|&id, it| is_older(it.since, MAX_WAIT) && self.waits_for_lock(id))
        {
            self.give_up_waiting(id);
        }
        let mut attempts = Vec::from_iter(
            self.isolation.pieces.keys_where(|_, it| self.must_ask(it)).iter().map(|id| id.attempt),
        );
        attempts.dedup();
        attempts.into_iter().for_each(|attempt| self.ask_to_cancel(attempt));
        self.hurry_holders_of_due_objects(before - before % PERIOD, now - now % PERIOD);
        for attempt in self.isolation.decisions.keys_where(|_, decision| is_older(decision.since, PATIENCE)) {
            if self.isolation.decisions[&attempt].is_aborted {
                self.isolation.decisions.remove(attempt);
            } else {
                self.abort(attempt, Verdict::TryAgain);
            }
        }
        // A receipt that is so late has been lost in a recovery, or is of use only to a retry. One that lacks it gets `UNKNOWN`.
        let lifetime = |has_key| if has_key { ONCE_KEY_PERIOD } else { REPLY_EXPIRY };
        for ticket in self
            .isolation
            .opened
            .keys_where(|_, it| it.block.is_none() && is_older(it.since, lifetime(it.once.is_some())))
        {
            let opened = self.isolation.remove_opened(ticket).expect("the key has just been found");
            self.save_block_receipt(opened.once, &opened.receipt);
            self.answer_ticket(ticket, Outcome::Unknown);
        }
    }

    /// Executes [`Step::StopWaiting`]. The block's time is up. Another attempt would find the object absent, and still take its turn
    /// at every other lock, ahead of the blocks that can be made.
    pub(super) fn stop_waiting(&mut self, attempt: Attempt) {
        let time_up = self.lock_clock().saturating_sub(MAX_WAIT);
        if self.isolation.opened.get(&attempt.ticket).is_some_and(|opened| opened.attempt == attempt) {
            let opened = self.isolation.opened.edit(attempt.ticket).expect("it has just been found");
            opened.since = opened.since.min(time_up);
        }
        let mut waiting = self.isolation.piece_ids(attempt);
        waiting.retain(|&id| self.waits_for_lock(id));
        waiting.into_iter().for_each(|id| self.give_up_waiting(id));
    }

    /// From format 14 on, a piece may come with no time left, and then still gets the locks that are free.
    fn waits_for_lock(&self, id: PieceId) -> bool {
        let Isolation { pieces, overflow, locks, .. } = &*self.isolation;
        pieces[&id].hold.is_none()
            && (self.applied.format < Format::BOUNDED
                || !overflow.is_empty()
                || locks.keeps_waiting(Claimant::Waiting(id)))
    }

    /// The piece will never vote, so its attempt cannot be committed. If it is the first, no other shard has heard of it.
    fn give_up_waiting(&mut self, id @ PieceId { attempt, .. }: PieceId) {
        let Some(Piece { roles, .. }) = self.isolation.remove_piece(id) else { return };
        if self.way_of_own(id).is_some_and(|way| way != Way::Eager) {
            self.close_block(attempt.ticket, Outcome::Refused(Refusal::Locked));
        } else {
            self.send_step(roles.decider, Step::Cancel { attempt, roles, has_voted: false });
        }
    }

    /// A holder asks again and again, since a recovery may lose the answer. It waits while its last question is in the outbox.
    fn must_ask(&self, piece: &Piece) -> bool {
        fail::fail_point!("isolation-holder-never-asks", |_| false);
        let Some(hold) = &piece.hold else { return false };
        let (since, sequence) = hold.asked.unwrap_or((piece.since, 0));
        self.lock_clock().saturating_sub(since) >= PATIENCE
            && !is_unconfirmed(self.backlogs, piece.roles.decider, sequence)
    }
}
