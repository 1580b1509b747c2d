//! Keeps a shard's new ids from rising faster than the clock in microseconds.
//!
//! After a recovery or a restore, the ids [continue from the clock](liana_model::new_ids). If they ran ahead of it, the next
//! recovery or restore would hand some of them out again. A shard has only its share of all ids, so it gets there with a
//! million new ids a second divided by the number of shards. The primary then turns new ids away for the moment.

use liana_model::new_ids::follows_lost_history;
use liana_model::{Id, Millis, Now};

/// The ids may be this far ahead. No recovery or restore is as quick.
const MAX_LEAD_US: i64 = 100_000;
/// The shards' shares of the ids are not quite equal.
const SAFETY_FACTOR: usize = 2;
const FAR_BEHIND: i64 = i64::MIN / 2;

pub struct IdPace {
    /// How far the ids have gained on the clock, counting those that are only proposed. A lead that they have from elsewhere,
    /// as from an import or a wrong clock, does not count: it would stop new ids for as long.
    lead_us: i64,
    updated_at: Millis,
}

impl Default for IdPace {
    fn default() -> IdPace {
        IdPace { lead_us: FAR_BEHIND, updated_at: 0 }
    }
}

impl IdPace {
    pub fn update(&mut self, last_id: Id, now: Now) {
        let at_least = if follows_lost_history(last_id) {
            -(now.wall_us.saturating_sub(last_id) as i64)
        } else {
            FAR_BEHIND
        };
        self.lead_us = at_least.max(self.lead_us - 1000 * now.since(self.updated_at) as i64);
        self.updated_at = now.steady;
    }

    /// Counts the new ids of a command, unless it must be turned away.
    pub fn admit(&mut self, new_ids: usize, shards: usize) -> bool {
        let is_admitted = new_ids == 0 || self.lead_us <= MAX_LEAD_US;
        if is_admitted {
            self.lead_us += (new_ids * shards * SAFETY_FACTOR) as i64;
        }
        is_admitted
    }
}
