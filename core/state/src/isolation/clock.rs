//! Keeps an object that a block holds from becoming [overdue](liana_model::expiry).
//!
//! Followers hide an overdue object by the shard's age alone, although the block may yet put it again, and so cancel its expiry. So
//! the age stands still just short of that, as it does while the shard has no primary. It takes an outage of the block's decider to
//! stop it for more than a moment. The [timers](super::timers) that end the lock go by a clock that does not stop.

use liana_engine::Result;
use liana_model::Millis;
use liana_model::expiry::OVERDUE_AFTER;

use crate::applier::Applier;

impl Applier<'_> {
    /// The shard's age, and all the time for which locks have stopped that.
    pub fn lock_clock(&self) -> Millis {
        self.applied.watermark.age.saturating_add(self.isolation.stopped)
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
