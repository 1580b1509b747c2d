//! Slows down a connection whose writes cost far more than their size.
//!
//! An `OBJ.MERGE` with a patch of a few bytes can rewrite an object of a megabyte, and only the shard knows
//! the object's size. The shard refuses such writes once a log entry has reached its limit on such work. If
//! the follower resent them all at once, the leader would do little else. So after such a refusal, the
//! connection may send only a few writes to that shard in each tick. That rate grows by half in each tick in
//! which it is reached, and each refusal halves it.

use liana_model::Map;

use crate::job::ClientId;

const MIN_RATE: usize = 1;
/// A connection is no longer throttled after this many ticks in which it stayed within its rate.
const IDLE_TICKS: u32 = 20;

/// The rates of the connections that are being throttled for one shard.
#[derive(Default)]
pub struct Throttle(Map<ClientId, Rate>);

struct Rate {
    per_tick: usize,
    idle_ticks: u32,
    /// This and the two flags describe the present tick.
    sent: usize,
    was_refused: bool,
    was_held_back: bool,
}

impl Throttle {
    /// Returns whether the client may send a write now.
    #[inline]
    pub fn admits(&mut self, client: ClientId) -> bool {
        let Some(rate) = self.0.get_mut(&client) else { return true };
        rate.was_held_back = rate.sent >= rate.per_tick;
        if rate.was_held_back {
            return false;
        }
        rate.sent += 1;
        true
    }

    /// How many writes the client may send in a tick.
    pub fn per_tick(&self, client: ClientId) -> usize {
        self.0.get(&client).map_or(usize::MAX, |rate| rate.per_tick)
    }

    pub fn note_refusal(&mut self, client: ClientId) {
        let first = Rate {
            per_tick: MIN_RATE,
            idle_ticks: 0,
            sent: MIN_RATE,
            was_refused: true,
            was_held_back: false,
        };
        self.0.entry(client).or_insert(first).was_refused = true;
    }

    pub fn tick(&mut self) {
        self.0.retain(|_, rate| {
            let (per_tick, idle_ticks) = match (rate.was_refused, rate.was_held_back) {
                (true, _) => ((rate.per_tick / 2).max(MIN_RATE), 0),
                (false, true) => (rate.per_tick + rate.per_tick.div_ceil(2), 0),
                (false, false) => (rate.per_tick, rate.idle_ticks + 1),
            };
            *rate = Rate { per_tick, idle_ticks, sent: 0, was_refused: false, was_held_back: false };
            idle_ticks < IDLE_TICKS
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn sent_in_a_tick(throttle: &mut Throttle, client: ClientId) -> usize {
        throttle.tick();
        (0..1000).filter(|_| throttle.admits(client)).count()
    }

    #[test]
    fn only_the_refused_connection_is_slowed_and_it_speeds_up_until_the_next_refusal() {
        let mut throttle = Throttle::default();
        throttle.note_refusal(1);
        assert_eq!([(); 5].map(|()| sent_in_a_tick(&mut throttle, 1)), [1, 2, 3, 5, 8]);
        throttle.note_refusal(1);
        assert_eq!(sent_in_a_tick(&mut throttle, 1), 4);
        assert_eq!(sent_in_a_tick(&mut throttle, 2), 1000);
    }

    #[test]
    fn a_connection_stays_slowed_while_its_writes_are_in_flight_and_is_freed_after_it_has_been_idle() {
        let mut throttle = Throttle::default();
        throttle.note_refusal(1);
        for _ in 0..5 {
            throttle.tick();
        }
        assert_eq!(sent_in_a_tick(&mut throttle, 1), 1);
        for _ in 0..=IDLE_TICKS {
            throttle.tick();
        }
        assert_eq!(sent_in_a_tick(&mut throttle, 1), 1000);
    }
}
