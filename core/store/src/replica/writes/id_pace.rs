//! Keeps a shard's new ids from rising faster than their [clock](IdClock).
//!
//! After a recovery or a restore, the ids [continue from that clock](liana_model::new_ids). If they ran ahead of it, the next
//! recovery or restore would hand some of them out again. A shard has only its share of all ids, so it gets there with its
//! share of the clock's rate. The primary then turns new ids away for the moment.

use liana_model::new_ids::{IdClock, follows_lost_history};
use liana_model::slot::SLOTS;
use liana_model::{Id, Millis, Now};

/// The ids may be this far ahead. The clock passes that sooner than any recovery or restore can end.
const MAX_LEAD: i64 = 100_000;
/// How far an id moves a shard of one slot on. It has a margin of a quarter, since a slot's ids are not evenly spaced.
const STEP_OF_ONE_SLOT: usize = SLOTS + SLOTS / 4;
const FAR_BEHIND: i64 = i64::MIN / 2;

pub struct IdPace {
    /// How far the ids have gained on the clock, counting those that are only proposed. A lead that they have from elsewhere,
    /// as from an import or a wrong clock, does not count: it would stop new ids for as long.
    lead: i64,
    updated_at: Millis,
}

impl Default for IdPace {
    fn default() -> IdPace {
        IdPace { lead: FAR_BEHIND, updated_at: 0 }
    }
}

impl IdPace {
    pub fn update(&mut self, last_id: Id, clock: IdClock, now: Now) {
        let (reading, earlier) =
            (clock.at(now.wall_us), now.wall_us.saturating_sub(1000 * now.since(self.updated_at)));
        let at_least = if follows_lost_history(last_id) {
            -(reading.saturating_sub(last_id) as i64)
        } else {
            FAR_BEHIND
        };
        self.lead = at_least.max(self.lead - (reading - clock.at(earlier)) as i64);
        self.updated_at = now.steady;
    }

    /// Counts the new ids of a command, unless it must be turned away. The shard has this many slots.
    pub fn admit(&mut self, new_ids: usize, slots: usize) -> bool {
        if new_ids == 0 {
            return true;
        }
        let is_admitted = self.lead <= MAX_LEAD;
        if is_admitted {
            self.lead += (new_ids * STEP_OF_ONE_SLOT).div_ceil(slots.max(1)) as i64;
        }
        is_admitted
    }
}
