//! Keeps an object that a block holds from becoming [overdue](liana_model::expiry).
//!
//! Followers hide an overdue object by the shard's age alone, although the block may yet put it again, and so cancel its expiry. So
//! the age stands still just short of that, as it does while the shard has no primary. The time is never made up, so a block that keeps
//! an expiry waiting may itself wait for no other lock, and only an outage stops the age. The [timers](super::timers) that end the lock go by a clock that does not stop.

use std::collections::BTreeMap;

use liana_engine::Result;
use liana_model::Millis;
use liana_model::expiry::OVERDUE_AFTER;
use liana_model::format::Format;
use liana_model::isolation::Step;

use super::lock_table::{Claimant, PieceId};
use super::records::{Isolation, Work};
use crate::applier::Applier;

/// When an expiry has waited this long, its holders are told to stop waiting. The second time is for the pieces that were still on their way.
const EXPIRY_HURRIES_AT: [Millis; 2] = [300, 1000];

impl Applier<'_> {
    /// The shard's age, and all the time for which locks have stopped that.
    pub fn lock_clock(&self) -> Millis {
        self.applied.watermark.age.saturating_add(self.isolation.stopped)
    }

    /// A holder that has all of its locks is left to finish. The others are refused. The timers have
    /// looked at all the times up to `before`, and now look at those up to `now`.
    pub(super) fn hurry_holders_of_due_objects(&mut self, before: Millis, now: Millis) {
        if self.applied.format < Format::BOUNDED {
            return;
        }
        let Isolation { locks, parked, pieces, .. } = &*self.isolation;
        let is_due = |since: Millis| {
            EXPIRY_HURRIES_AT.iter().any(|wait| (before + 1..=now).contains(&since.saturating_add(*wait)))
        };
        let expiries = parked.keys_where(|_, it| matches!(it.work, Work::Expiry(_)) && is_due(it.since));
        let wanted = expiries.into_iter().flat_map(|ticket| locks.locks_of(Claimant::Parked(ticket)));
        let is_not_cancelled =
            |id: &PieceId| pieces[id].hold.as_ref().is_some_and(|hold| hold.asked.is_none());
        let holders = wanted.flat_map(|&lock| locks.holders(lock)).filter(is_not_cancelled);
        for (attempt, shards) in
            BTreeMap::from_iter(holders.map(|id| (id.attempt, pieces[&id].roles.shards.clone())))
        {
            shards.into_iter().for_each(|shard| _ = self.send_step(shard, Step::StopWaiting(attempt)));
        }
    }

    /// How much of the time since the last entry may be added to the shard's age.
    #[inline]
    pub fn time_to_age(&mut self, elapsed: Millis) -> Result<Millis> {
        let age = self.applied.watermark.age;
        if !self.isolation.has_locks() || !self.may_have_overdue_at(age.saturating_add(elapsed)) {
            return Ok(elapsed);
        }
        fail::fail_point!("isolation-held-object-is-hidden", |_| Ok(elapsed));
        let mut allowed = elapsed;
        for id in self.isolation.locks.held_ids() {
            let time_left = self
                .deadline_of(id)?
                .map(|deadline| deadline.saturating_add(OVERDUE_AFTER).saturating_sub(age));
            if let Some(time_left) = time_left.filter(|&left| left < elapsed) {
                allowed = allowed.min(time_left);
                // Otherwise a stream of checks could hold the object for ever.
                self.parks_expiry(id);
            }
        }
        if allowed < elapsed {
            self.isolation.stopped = self.isolation.stopped.saturating_add(elapsed - allowed);
            self.rows.save(self.prefix.stopped_age(), &self.isolation.stopped);
        }
        Ok(allowed)
    }
}
