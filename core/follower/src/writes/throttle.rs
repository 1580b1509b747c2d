//! Slows down a connection whose writes cost far more than their size.
//!
//! An `OBJ.MERGE` with a patch of a few bytes can rewrite an object of a megabyte, and only the shard knows
//! the object's size. The shard refuses such writes once a log entry has reached its limit on such work. If
//! the follower resent them all at once, the leader would do little else. So after such a refusal, the
//! connection may send only a few writes to that shard in each tick. That rate grows by half in each tick in
//! which it is reached.
//!
//! Each refusal also turns away the rest of a run, which costs a distant connection a round trip or two. So the costly writes
//! that were turned away are resent at a rate that has just proved to fit, and try a higher one only after a few round trips.

use liana_model::{Map, Millis};

use crate::job::ClientId;

const MIN_RATE: usize = 1;
/// A connection is no longer throttled after this many ticks in which it stayed within its rate.
const IDLE_TICKS: u32 = 20;
/// For how many round trips after a refusal the resent costly writes keep their rate.
const STEADY_ROUND_TRIPS: Millis = 5;

/// The rates of the connections that are being throttled for one shard.
#[derive(Default)]
pub struct Throttle {
    rates: Map<ClientId, Rate>,
    /// How many writes each connection has sent in the present tick.
    sent: Map<ClientId, usize>,
    ticked_at: Millis,
}

struct Rate {
    per_tick: usize,
    idle_ticks: u32,
    /// How long the last refusal took to come.
    round_trip: Millis,
    steady_until: Millis,
    /// These describe the present tick.
    was_held_back: bool,
    has_resent_costly: bool,
}

impl Throttle {
    /// Returns whether the client may send a write now.
    #[inline]
    pub fn admits(&mut self, client: ClientId) -> bool {
        let Some(rate) = self.rates.get_mut(&client) else { return true };
        rate.was_held_back = self.sent.get(&client).is_some_and(|&sent| sent >= rate.per_tick);
        !rate.was_held_back
    }

    /// Returns how many writes the client had sent before this one in the present tick.
    #[inline]
    pub fn note_sent(&mut self, client: ClientId, is_costly_retry: bool) -> usize {
        if is_costly_retry && let Some(rate) = self.rates.get_mut(&client) {
            rate.has_resent_costly = true;
        }
        let sent = self.sent.entry(client).or_default();
        std::mem::replace(sent, *sent + 1)
    }

    /// How many held writes of one item to offer to [`Throttle::admits`]. It is one more than the rate, which shows that the client
    /// wants more. If the item has writes in flight, `progress_at` is when they last made progress, and none joins them once they are overdue.
    pub fn writes_to_release(&self, client: ClientId, progress_at: Option<Millis>) -> usize {
        match (self.rates.get(&client), progress_at) {
            (None, None) => usize::MAX,
            (Some(rate), None) => rate.per_tick + 1,
            (Some(rate), Some(at)) if self.ticked_at <= at + rate.round_trip => rate.per_tick + 1,
            (_, Some(_)) => 0,
        }
    }

    /// `sent_before` is what [`Throttle::note_sent`] returned for the refused write, which is about what fits in an entry.
    pub fn note_refusal(&mut self, client: ClientId, sent_before: usize, sent_at: Millis, now: Millis) {
        let per_tick = (sent_before / 2)
            .clamp(MIN_RATE, self.rates.get(&client).map_or(usize::MAX, |rate| rate.per_tick));
        let round_trip = now.saturating_sub(sent_at);
        let steady_until = now + STEADY_ROUND_TRIPS * round_trip;
        let rate = Rate {
            per_tick,
            idle_ticks: 0,
            round_trip,
            steady_until,
            was_held_back: false,
            has_resent_costly: false,
        };
        self.rates.insert(client, rate);
    }

    pub fn tick(&mut self, now: Millis) {
        (self.sent, self.ticked_at) = (Map::default(), now);
        self.rates.retain(|_, rate| {
            let is_steady = std::mem::take(&mut rate.has_resent_costly) && now < rate.steady_until;
            if std::mem::take(&mut rate.was_held_back) {
                rate.per_tick += if is_steady { 0 } else { rate.per_tick.div_ceil(2) };
                rate.idle_ticks = 0;
            } else {
                rate.idle_ticks += 1;
            }
            rate.idle_ticks < IDLE_TICKS
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn sent_in_a_tick(throttle: &mut Throttle, client: ClientId) -> usize {
        throttle.tick(0);
        (0..1000).map_while(|_| throttle.admits(client).then(|| throttle.note_sent(client, true))).count()
    }

    #[test]
    fn only_the_refused_connection_is_slowed_and_it_speeds_up_until_the_next_refusal() {
        let mut throttle = Throttle::default();
        throttle.note_refusal(1, 0, 0, 0);
        assert_eq!([(); 5].map(|()| sent_in_a_tick(&mut throttle, 1)), [1, 2, 3, 5, 8]);
        throttle.note_refusal(1, 8, 0, 0);
        assert_eq!(sent_in_a_tick(&mut throttle, 1), 4);
        assert_eq!(sent_in_a_tick(&mut throttle, 2), 1000);
    }

    #[test]
    fn a_connection_stays_slowed_while_its_writes_are_in_flight_and_is_freed_after_it_has_been_idle() {
        let mut throttle = Throttle::default();
        throttle.note_refusal(1, 0, 0, 0);
        for _ in 0..5 {
            throttle.tick(0);
        }
        assert_eq!(sent_in_a_tick(&mut throttle, 1), 1);
        for _ in 0..=IDLE_TICKS {
            throttle.tick(0);
        }
        assert_eq!(sent_in_a_tick(&mut throttle, 1), 1000);
    }
}
