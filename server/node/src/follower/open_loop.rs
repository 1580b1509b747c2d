//! Finds out whether a moderate load would keep its rate if its replies came a little later.
//!
//! Far below its peak, a thread wakes for every request, and the wake-up and the reply's packet cost far more than
//! the request. [Moderation](super::interrupt_moderation) saves most of that. It costs an *open loop*, whose requests come
//! when they will, a millisecond. But it costs a *closed loop*, which waits for its replies, most of its throughput.
//!
//! Nothing in a request tells the two apart, so the follower measures the rate without moderation, and then moderates for a
//! *spell*. The spell ends as soon as the clients fall behind that rate, and the next one is then put off for ever longer.
//! A lone client is never tried, since its requests overlap with no other's.

use liana_model::Millis;

use super::timeouts::{BASELINE_TIME, LONGEST_BACKOFF, ONSET_TIME, SHORTEST_BACKOFF, SPELL};

/// With fewer wake-ups of each thread than this, a spell would save little.
const MIN_WAKE_UPS_PER_MS: u64 = 2;
/// At least one wake-up in this many must have found input from several clients.
const WAKE_UPS_PER_OVERLAP: u64 = 200;
/// The share of the baseline's rate that the clients must keep up. A random load's baseline is often a tenth too high.
const MIN_SHARE: f64 = 0.85;
/// A random load may also fall behind by the work of this many wake-ups.
const SLACK_WAKE_UPS: f64 = 64.0;

/// What the follower's threads have done since it started.
#[derive(Clone, Copy, Default)]
pub struct Totals {
    /// Hits, misses and writes.
    pub work: u64,
    pub wake_ups: WakeUps,
}

#[derive(Clone, Copy, Default)]
pub struct WakeUps {
    /// The iterations that have found input.
    pub with_input: u64,
    /// Those that have found it from several clients.
    pub overlaps: u64,
}

impl WakeUps {
    pub fn count(&mut self, clients_with_input: usize) {
        self.with_input += u64::from(clients_with_input > 0);
        self.overlaps += u64::from(clients_with_input > 1);
    }
}

#[derive(Clone, Copy)]
struct Spell {
    min_work_per_ms: f64,
    slack: f64,
}

#[derive(Default)]
pub struct OpenLoopDetector {
    /// When the present spell or baseline began, and the totals at that time.
    began: (Millis, Totals),
    spell: Option<Spell>,
    backoff: Millis,
    next_spell_at: Millis,
}

impl OpenLoopDetector {
    /// Returns whether to moderate. Call it after each iteration of the network worker.
    pub fn update(&mut self, totals: Totals, threads: u64, has_tickets: bool, now: Millis) -> bool {
        let (began, before) = self.began;
        let (time, work) = (now - began, (totals.work - before.work) as f64);
        match self.spell {
            Some(spell) if work + spell.slack < spell.min_work_per_ms * time as f64 => {
                self.next_spell_at = now + self.backoff;
                self.backoff = (4 * self.backoff).clamp(SHORTEST_BACKOFF, LONGEST_BACKOFF);
                self.spell = None;
            }
            Some(_) if time >= SPELL || !has_tickets => (self.spell, self.backoff) = (None, 0),
            None if time >= BASELINE_TIME => {
                let wake_ups = totals.wake_ups.with_input - before.wake_ups.with_input;
                let overlaps = totals.wake_ups.overlaps - before.wake_ups.overlaps;
                let is_worth_trying = has_tickets
                    && wake_ups >= MIN_WAKE_UPS_PER_MS * threads * time
                    && overlaps * WAKE_UPS_PER_OVERLAP >= wake_ups;
                let work_per_ms = work / time as f64;
                self.spell = (is_worth_trying && now >= self.next_spell_at).then(|| Spell {
                    min_work_per_ms: MIN_SHARE * work_per_ms,
                    slack: ONSET_TIME as f64 * work_per_ms + SLACK_WAKE_UPS * work / wake_ups as f64,
                });
            }
            spell => return spell.is_some(),
        }
        self.began = (now, totals);
        self.spell.is_some()
    }
}

#[cfg(test)]
mod tests {
    use liana_model::mix64;

    use super::*;

    /// Returns for how many milliseconds of a minute the follower moderates. It wakes four times in each, or else once.
    fn moderated_time(clients: usize, has_tickets: bool, work_at: impl Fn(Millis, bool) -> u64) -> usize {
        let (mut detector, mut totals, mut is_moderated) =
            (OpenLoopDetector::default(), Totals::default(), false);
        let moderates = |&now: &Millis| {
            totals.work += work_at(now, is_moderated);
            (0..if is_moderated { 1 } else { 4 }).for_each(|_| totals.wake_ups.count(clients));
            is_moderated = detector.update(totals, 1, has_tickets, now);
            is_moderated
        };
        (1..60_000).filter(moderates).count()
    }

    /// About 800 pages of ten reads a second, at random times.
    fn open_loop(now: Millis, _: bool) -> u64 {
        10 * (0..8).filter(|draw| mix64(8 * now + draw).is_multiple_of(10)).count() as u64
    }

    #[test]
    fn an_open_loop_is_moderated_nearly_all_the_time() {
        assert!(moderated_time(2, true, open_loop) > 52_000);
    }

    #[test]
    fn a_lone_client_and_clients_without_tickets_are_never_moderated() {
        assert_eq!([moderated_time(1, true, open_loop), moderated_time(2, false, open_loop)], [0, 0]);
    }

    #[test]
    fn a_closed_loop_is_hardly_ever_moderated() {
        assert!(moderated_time(2, true, |_, is_moderated| if is_moderated { 10 } else { 40 }) < 300);
    }

    #[test]
    fn a_closed_loop_that_joins_an_open_one_is_slowed_for_one_spell_at_most() {
        let closed_loop = |now, is_moderated| match (now, is_moderated) {
            (..1000, _) => 0,
            (_, true) => 1,
            (_, false) => 15,
        };
        let time = moderated_time(2, true, |now, is_moderated| {
            open_loop(now, is_moderated) + closed_loop(now, is_moderated)
        });
        assert!(time < SPELL as usize + 500, "{time} ms");
    }
}
