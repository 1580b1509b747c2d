//! Keeps a shard's new ids from rising faster than their [clock](IdClock).
//!
//! After a recovery or a restore, the ids [continue from that clock](liana_model::new_ids). If they ran ahead of it, the next
//! recovery or restore would hand some of them out again. A shard has only its share of all ids, so it gets there with its
//! share of the clock's rate. The primary then turns new ids away for the moment.
//!
//! A delivery that is turned away holds up its whole outbox. So the ids that it needs are set aside, in the order of arrival.

use liana_model::new_ids::{IdClock, follows_lost_history};
use liana_model::slot::SLOTS;
use liana_model::{Id, Millis, Now, ShardId};

/// The ids may be this far ahead. The clock passes that sooner than any recovery or restore can end.
const MAX_LEAD: i64 = 100_000;
/// How far an id moves a shard of one slot on. It has a margin of a quarter, since a slot's ids are not evenly spaced.
const STEP_OF_ONE_SLOT: usize = SLOTS + SLOTS / 4;
const FAR_BEHIND: i64 = i64::MIN / 2;
/// A source asks again a round trip and a tick after it was turned away. One that has not by this time loses its place.
const WAITER_EXPIRY: Millis = 1000;

pub struct IdPace {
    /// How far the ids have gained on the clock, counting those that are only proposed. A lead that they have from elsewhere,
    /// as from an import or a wrong clock, does not count: it would stop new ids for as long.
    lead: i64,
    updated_at: Millis,
    /// Oldest first, with one place for each source.
    waiters: Vec<Waiter>,
}

/// A shard whose delivery has been turned away.
struct Waiter {
    source: ShardId,
    /// By how much the delivery will raise the lead.
    gain: i64,
    asked_at: Millis,
}

impl Default for IdPace {
    fn default() -> IdPace {
        IdPace { lead: FAR_BEHIND, updated_at: 0, waiters: Vec::new() }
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
        self.waiters.retain(|waiter| now.since(waiter.asked_at) < WAITER_EXPIRY);
    }

    /// Counts the new ids of a command, unless it must be turned away. The shard has this many slots. A delivery has a `source`.
    pub fn admit(&mut self, new_ids: usize, slots: usize, source: Option<ShardId>) -> bool {
        if new_ids == 0 {
            return true;
        }
        let gain = (new_ids * STEP_OF_ONE_SLOT).div_ceil(slots.max(1)) as i64;
        let place = self.waiters.iter().position(|waiter| Some(waiter.source) == source);
        let ahead = &self.waiters[..place.unwrap_or(self.waiters.len())];
        let is_admitted = self.lead + ahead.iter().map(|waiter| waiter.gain).sum::<i64>() <= MAX_LEAD;
        if is_admitted {
            self.lead += gain;
            self.waiters.retain(|waiter| Some(waiter.source) != source);
        } else if let Some(source) = source {
            let waiter = Waiter { source, gain, asked_at: self.updated_at };
            match place {
                Some(place) => self.waiters[place] = waiter,
                None => self.waiters.push(waiter),
            }
        }
        is_admitted
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each source asks on every tick, always in this order, and the clock allows one delivery in about four ticks.
    fn admitted(pace: &mut IdPace, ticks: std::ops::Range<Millis>, sources: &[ShardId]) -> Vec<ShardId> {
        let mut admitted = Vec::new();
        for tick in ticks {
            pace.update(1 << 52, IdClock::SLOW, Now { steady: 100 * tick, wall_us: 100_000 * tick });
            admitted.extend(sources.iter().filter(|&&source| pace.admit(20, 1, Some(source))));
        }
        admitted
    }

    #[test]
    fn sources_take_turns_and_one_that_stops_asking_holds_nobody_up_for_long() {
        let mut pace = IdPace::default();
        assert_eq!(admitted(&mut pace, 1..22, &[1, 2, 3]), [1, 2, 3, 1, 2, 3]);
        assert_eq!(admitted(&mut pace, 22..36, &[2, 3]), [2, 3]);
    }
}
