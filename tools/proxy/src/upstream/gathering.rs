//! Decides when a thread *gathers*: it holds the reads of all its connections until a common tick, so that they share packets.
//!
//! A packet costs a follower more than the reads in it. But a caller that does nothing except wait for the proxy is slowed by
//! as much as it is delayed. So a busy thread tries gathering, and keeps to it only while reads arrive about as fast as before.

use std::time::Duration;

use liana_model::Millis;

/// The rate of reads is measured over this long.
const WINDOW: Millis = 100;
/// At a lower rate, most reads would still have a packet to themselves.
const BUSY_READS_PER_MS: f64 = 8.0;
/// Fewer connections than this never wait, however much they read.
const BUSY_CONNECTIONS: usize = 16;
/// Gathering goes on while the rate is at least this share of what it was without.
const KEPT_SHARE: f64 = 0.75;
/// It stops for one window after this long, in case it has come to hold the rate down.
const CHECK_AFTER: Millis = 30_000;
/// The pause after a trial that has lowered the rate. It doubles with each further one.
const SHORTEST_PAUSE: Millis = 1000;
const LONGEST_PAUSE: Millis = 32_000;
/// With a tick in proportion to the followers, a packet holds as many reads in a region of any size.
const TICK_PER_FOLLOWER: Duration = Duration::from_micros(220);
const SHORTEST_TICK: Duration = Duration::from_millis(1);
/// A page of three rounds then still takes under 30 ms, even if two of them miss their tick.
const LONGEST_TICK: Duration = Duration::from_millis(5);
/// A plan's next round does not wait for the caller, so it misses a tick less often.
const LONGEST_TICK_FOR_PLANS: Duration = Duration::from_millis(6);
/// More would save a follower little, and would make more rounds miss their tick.
const MOST_SLACK: Duration = Duration::from_millis(3);

pub struct Gathering {
    /// The operator's choice of a tick.
    setting: Option<Duration>,
    window: Window,
    is_busy: bool,
    has_mostly_plans: bool,
    state: State,
    pause: Millis,
}

#[derive(Default)]
struct Window {
    began: Millis,
    reads: u64,
    /// The reads that are later rounds of plans.
    later_rounds: u64,
    connections: usize,
}

#[derive(Clone, Copy)]
enum State {
    Off { until: Millis },
    On { since: Millis, rate_before: f64 },
}

/// The window in which a connection was last counted.
#[derive(Default)]
pub struct Counted(Option<Millis>);

impl Gathering {
    pub fn new(setting: Option<Duration>) -> Gathering {
        Gathering {
            setting,
            window: Window::default(),
            is_busy: false,
            has_mostly_plans: false,
            state: State::Off { until: 0 },
            pause: SHORTEST_PAUSE,
        }
    }

    pub fn is_on(&self) -> bool {
        matches!(self.state, State::On { .. })
    }

    /// Whether many connections have lately read at a high rate, even if they are not made to wait.
    pub fn is_busy(&self) -> bool {
        self.is_busy
    }

    pub fn tick(&self, followers: usize) -> Duration {
        let longest = if self.has_mostly_plans { LONGEST_TICK_FOR_PLANS } else { LONGEST_TICK };
        self.setting.unwrap_or((TICK_PER_FOLLOWER * followers as u32).clamp(SHORTEST_TICK, longest))
    }

    /// How long a follower may take to look at a read. A reply that comes before the next tick delays no later round. The
    /// network takes its `round_trip` of that time, and the last quarter is for misses.
    #[inline]
    pub fn slack(&self, followers: usize, round_trip: Option<Duration>) -> Duration {
        let Some(round_trip) = round_trip.filter(|_| self.is_on()) else { return Duration::ZERO };
        MOST_SLACK.min((self.tick(followers) * 3 / 4).saturating_sub(round_trip))
    }

    #[inline]
    pub fn note_read(&mut self, connection: &mut Counted) {
        self.window.reads += 1;
        self.window.connections +=
            usize::from(connection.0.replace(self.window.began) != Some(self.window.began));
    }

    #[inline]
    pub fn note_later_round(&mut self, connection: &mut Counted) {
        self.window.later_rounds += 1;
        self.note_read(connection);
    }

    /// Ends the window if that is due.
    pub fn keep_up(&mut self, now: Millis) {
        if now < self.window.began + WINDOW {
            return;
        }
        let ended = std::mem::replace(&mut self.window, Window { began: now, ..Window::default() });
        let rate = ended.reads as f64 / (now - ended.began) as f64;
        let is_shared = ended.connections >= BUSY_CONNECTIONS;
        self.is_busy = is_shared && rate >= BUSY_READS_PER_MS;
        self.has_mostly_plans = 2 * ended.later_rounds > ended.reads;
        self.state = match self.state {
            State::Off { until } if now >= until && self.is_busy && self.setting != Some(Duration::ZERO) => {
                State::On { since: now, rate_before: rate }
            }
            off @ State::Off { .. } => off,
            on @ State::On { since, rate_before } => {
                let keeps_rate = is_shared && rate >= KEPT_SHARE * rate_before;
                if !keeps_rate && since == ended.began {
                    let until = now + self.pause;
                    self.pause = LONGEST_PAUSE.min(2 * self.pause);
                    State::Off { until }
                } else {
                    self.pause = SHORTEST_PAUSE;
                    if keeps_rate && now < since + CHECK_AFTER { on } else { State::Off { until: now } }
                }
            }
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The share of a minute for which a thread gathers. `rate` gives the reads a millisecond, from the time and whether it does.
    fn share(setting: Option<Duration>, connections: usize, rate: impl Fn(Millis, bool) -> usize) -> f64 {
        let mut gathering = Gathering::new(setting);
        let mut all = Vec::from_iter((0..connections).map(|_| Counted::default()));
        let mut turns = (0..connections).cycle();
        let gathers = |&now: &Millis| {
            gathering.keep_up(now);
            for at in turns.by_ref().take(rate(now, gathering.is_on())) {
                gathering.note_read(&mut all[at]);
            }
            gathering.is_on()
        };
        (0..60_000).filter(gathers).count() as f64 / 60_000.0
    }

    #[test]
    fn a_steady_load_from_many_connections_is_gathered() {
        assert!(share(None, 100, |_, _| 9) > 0.99);
    }

    #[test]
    fn a_light_load_never_waits_and_nor_do_a_few_connections() {
        assert_eq!(share(None, 1000, |_, _| 7), 0.0);
        assert_eq!(share(None, 1, |_, _| 100), 0.0);
        assert_eq!(share(None, BUSY_CONNECTIONS - 1, |_, _| 100), 0.0);
    }

    #[test]
    fn callers_that_gathering_slows_are_left_alone() {
        assert!(share(None, 64, |_, gathers| if gathers { 16 } else { 40 }) < 0.015);
    }

    #[test]
    fn such_callers_are_noticed_even_if_they_come_while_the_thread_gathers() {
        let found = share(None, 64, |now, gathers| if gathers || now < 5000 { 16 } else { 40 });
        assert!((0.49..0.52).contains(&found), "{found}");
    }

    #[test]
    fn gathering_ends_with_the_load_and_outlasts_a_fall_in_it() {
        assert!((0.16..0.17).contains(&share(None, 100, |now, _| if now < 10_000 { 30 } else { 1 })));
        assert!(share(None, 100, |now, _| if now < 10_000 { 30 } else { 10 }) > 0.99);
    }

    #[test]
    fn plans_get_a_longer_tick_and_followers_get_slack_only_while_the_thread_gathers() {
        let mut gathering = Gathering::new(None);
        let times = |it: &Gathering, followers| {
            [it.tick(followers), it.slack(followers, Some(Duration::ZERO))].map(|it| it.as_micros())
        };
        assert_eq!(times(&gathering, 28), [5000, 0]);
        (0..1000).for_each(|_| gathering.note_later_round(&mut Counted::default()));
        gathering.keep_up(WINDOW);
        assert_eq!([2, 28].map(|followers| times(&gathering, followers)), [[1000, 750], [6000, 3000]]);
    }

    #[test]
    fn the_round_trip_comes_out_of_the_slack_so_that_a_reply_still_makes_the_next_tick() {
        let mut gathering = Gathering::new(None);
        (0..1000).for_each(|_| gathering.note_read(&mut Counted::default()));
        gathering.keep_up(WINDOW);
        let slack = |micros: Option<u64>| gathering.slack(28, micros.map(Duration::from_micros)).as_micros();
        assert_eq!([Some(200), Some(2000), Some(4000), None].map(slack), [3000, 1750, 0, 0]);
    }

    #[test]
    fn a_tick_of_zero_turns_it_off() {
        assert_eq!(share(Some(Duration::ZERO), 100, |_, _| 30), 0.0);
    }
}
