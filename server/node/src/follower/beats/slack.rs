//! How long a connection's commands may be left unread without slowing its client much.
//!
//! A client that knows says so with `CLIENT SLACK`, as a proxy does while it gathers. For any other, the slack is a small share
//! of the time that the client itself takes between a reply and its next command. A caller in a loop takes none, and so has none.

use liana_follower::Micros;
use liana_model::Millis;

use super::LONGEST_PERIOD;

/// The slack is the client's own time for a request, divided by this. A request waits for half of a period on average.
const OWN_TIME_PER_SLACK: u64 = 3;
/// The estimate is a moving average over about this many pauses.
const PAUSES: u64 = 16;

#[derive(Default)]
pub struct Slack {
    declared: Option<Micros>,
    estimate: Micros,
    /// Since when the client has had all of its replies, if it has.
    idle_since: Option<Millis>,
}

impl Slack {
    #[inline]
    pub fn micros(&self) -> Micros {
        self.declared.unwrap_or(self.estimate)
    }

    /// An estimate is noisy, so a connection stays on the beat with less than it needs to join.
    #[inline]
    pub fn allows(&self, period: Micros, is_on_beat: bool) -> bool {
        let margin = if is_on_beat && self.declared.is_none() { self.estimate / 2 } else { 0 };
        self.micros() + margin >= period
    }

    #[inline]
    pub fn note_all_answered(&mut self, now: Millis) {
        self.idle_since.get_or_insert(now);
    }

    /// Notes new input. The client may have spent its pause in waiting for each of the region's other `followers` in turn.
    #[inline]
    pub fn note_input(&mut self, declared: Option<Micros>, followers: u64, now: Millis) {
        self.declared = declared;
        let pause = self.idle_since.take().map_or(0, |since| now.saturating_sub(since));
        // One long pause says little about the next.
        let sample = (pause * 1000 / (followers * OWN_TIME_PER_SLACK)).min(2 * LONGEST_PERIOD);
        self.estimate = (self.estimate * (PAUSES - 1) + sample) / PAUSES;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn after_pauses(mut slack: Slack, pause: Millis, count: u64, followers: u64) -> Slack {
        for _ in 0..count {
            slack.note_all_answered(0);
            slack.note_input(None, followers, pause);
        }
        slack
    }

    #[test]
    fn a_client_that_pauses_has_slack_and_one_that_goes_round_the_followers_has_none() {
        assert!(after_pauses(Slack::default(), 45, 100, 8).allows(1500, false));
        assert!(!after_pauses(Slack::default(), 45, 100, 8).allows(2000, false));
        // Each of its requests takes a whole period.
        assert!(!after_pauses(Slack::default(), 28, 100, 28).allows(1000, true));
    }

    #[test]
    fn a_client_that_begins_to_loop_soon_has_none() {
        let idle = after_pauses(Slack::default(), 60_000, 100, 1);
        assert!(idle.allows(LONGEST_PERIOD, false));
        assert!(!after_pauses(idle, 0, 50, 1).allows(500, true));
    }

    #[test]
    fn waiting_for_a_reply_is_no_pause() {
        let mut slack = Slack::default();
        (1..100).for_each(|second| slack.note_input(None, 1, second * 1000));
        assert_eq!(slack.micros(), 0);
    }

    #[test]
    fn what_a_client_declares_is_exact() {
        let mut slack = after_pauses(Slack::default(), 1000, 100, 1);
        slack.note_input(Some(0), 1, 0);
        assert!(!slack.allows(500, true));
        slack.note_input(Some(3000), 1, 0);
        assert!(slack.allows(3000, false) && !slack.allows(3500, true));
    }
}
