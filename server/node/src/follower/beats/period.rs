//! Chooses the period of a thread's beats: the one that saves the most wake-ups, or none if the load is light.
//!
//! A longer period has fewer beats, but fewer connections have the slack for it.

use liana_follower::Micros;
use liana_model::Millis;

use super::LONGEST_PERIOD;
use crate::follower::timeouts::BEAT_WINDOW;

/// Every period is a multiple of this.
pub const STEP: Micros = 500;
/// A beat must replace this many wake-ups to be worth its delay. The present period needs fewer, so that it does not flap.
const INPUTS_TO_BEGIN: u64 = 3;
const INPUTS_TO_GO_ON: u64 = 2;
/// More inputs for a beat would save next to nothing. They would only slow a program that loops on many connections, whose
/// pauses are its own queue.
const ENOUGH_INPUTS: u64 = 24;

#[derive(Default)]
pub struct PeriodChooser {
    period: Option<Micros>,
    began: Millis,
    /// The inputs of the present window, by the whole steps of slack that their connections had.
    inputs: [u64; (LONGEST_PERIOD / STEP) as usize + 1],
}

impl PeriodChooser {
    #[inline]
    pub fn period(&self) -> Option<Micros> {
        self.period
    }

    #[inline]
    pub fn count(&mut self, slack: Micros) {
        self.inputs[(slack.min(LONGEST_PERIOD) / STEP) as usize] += 1;
    }

    /// Ends the window if that is due.
    pub fn choose(&mut self, now: Millis) {
        if now < self.began + BEAT_WINDOW {
            return;
        }
        let beats = |steps: usize| (now - self.began) * 1000 / (steps as u64 * STEP);
        let inputs = |steps: usize| self.inputs[steps..].iter().sum::<u64>();
        let saving = |steps: usize| {
            let period = steps as u64 * STEP;
            let price = if self.period == Some(period) { INPUTS_TO_GO_ON } else { INPUTS_TO_BEGIN };
            Some((inputs(steps).checked_sub(price * beats(steps))?, period))
        };
        let most = self.inputs.len() - 1;
        let longest = (1..most).find(|&steps| inputs(steps) >= ENOUGH_INPUTS * beats(steps)).unwrap_or(most);
        let period = (1..=longest).filter_map(saving).max().map(|(_, period)| period);
        *self = PeriodChooser { period, began: now, ..Self::default() };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The period after a window with so many inputs a second, of each slack.
    fn chosen(period: Option<Micros>, load: &[(u64, Micros)]) -> Option<Micros> {
        let mut chooser = PeriodChooser { period, ..PeriodChooser::default() };
        for &(rate, slack) in load {
            (0..rate).for_each(|_| chooser.count(slack));
        }
        chooser.choose(1000);
        chooser.period()
    }

    #[test]
    fn a_light_load_has_no_beats_and_nor_has_one_without_slack() {
        assert_eq!(chosen(None, &[(700, 60_000)]), None);
        assert_eq!(chosen(Some(1000), &[(100_000, 400)]), None);
    }

    #[test]
    fn the_period_is_the_longest_that_suits_most_inputs() {
        assert_eq!(chosen(None, &[(5000, 3000), (100_000, 0)]), Some(3000));
        assert_eq!(chosen(None, &[(5000, 3000), (100, 1000)]), Some(3000));
        assert_eq!(chosen(None, &[(5000, 3000), (20_000, 1400)]), Some(1000));
    }

    #[test]
    fn a_heavy_load_gets_no_longer_a_period_than_fills_its_beats() {
        assert_eq!(
            [50_000, 30_000, 10_000].map(|rate| chosen(None, &[(rate, 4000)])),
            [500, 1000, 2500].map(Some)
        );
    }

    #[test]
    fn beats_go_on_at_a_load_that_would_not_begin_them() {
        assert_eq!([None, Some(3000)].map(|period| chosen(period, &[(800, 3000)])), [None, Some(3000)]);
    }
}
