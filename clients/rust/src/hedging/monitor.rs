//! Decides which followers are late, and which to avoid. This is outlier ejection, as load balancers do it.
//!
//! The monitor counts ticks, not time. A client that was itself stalled misses its ticks, so it reads the replies
//! that have piled up before it can blame a follower for the delay.

use std::time::Duration;

/// How often [`Monitor::tick`] should be called.
pub const TICK: Duration = Duration::from_millis(5);
/// A follower is late once a reply has been outstanding for this many whole ticks, so no read waits more than 25 ms
/// to be hedged.
const LATE_AFTER: usize = 4;
/// A follower that has caught up is still avoided for a penalty, in ticks, which doubles each time that it is late
/// again.
const SHORTEST_PENALTY: u32 = 10;
const LONGEST_PENALTY: u32 = 2000;
/// A penalty reaches this when a follower has been late five times in a row. Such a follower is chronically slow.
const CHRONIC_PENALTY: u32 = 160;
/// The next penalty halves after this many ticks of prompt service.
const PENALTY_HALF_LIFE: u32 = 200;
/// A follower's load score rises by this much in each *slow* tick, in which a reply has been outstanding for half of
/// [`LATE_AFTER`]. It falls by one in every other tick.
const LOAD_SCORE_STEP: u32 = 8;
/// A follower is busy above this score. It stays busy while one tick in nine is slow, and for at most a second after
/// the last slow tick.
const BUSY_LOAD_SCORE: u32 = 2 * LOAD_SCORE_STEP;
const MAX_LOAD_SCORE: u32 = 200;
/// A follower counts as shedding load for this many ticks after an `OVERLOADED` reply.
const OVERLOAD_TICKS: u32 = 200;

/// Running totals of a client's reads and pings at one follower.
#[derive(Clone, Copy, Debug, Default)]
pub struct Progress {
    /// Commands that have been sent.
    pub sent: u64,
    /// Commands that have had a reply, which may be only a ticket, or that have failed.
    pub replied: u64,
    /// Commands that were refused with `OVERLOADED`.
    pub overloaded: u64,
    /// Whether any command still lacks its answer. A ticket does not count as an answer.
    pub is_awaited: bool,
}

/// What to do about one follower.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Advice {
    /// Send new commands to other followers.
    pub avoid: bool,
    /// Hedge the reads that are waiting for this follower.
    pub hedge: bool,
    /// Send this follower a `PING` now. Its reply will show that the follower has caught up.
    pub ping: bool,
    /// Send this follower no hedge, because it sheds load.
    pub spare: bool,
}

/// Tracks the health of a region's followers, which are identified by their indexes.
pub struct Monitor {
    followers: Vec<Health>,
}

#[derive(Clone, Default)]
struct Health {
    /// The follower's progress at each of the last few ticks, oldest first.
    history: [Progress; LATE_AFTER],
    /// While the follower is late, the count of replies at which it will have caught up.
    late_until: Option<u64>,
    /// The ticks for which the follower still counts as overloaded, and the ticks left of its penalty.
    overloaded_for: u32,
    avoided_for: u32,
    load_score: u32,
    last_penalty: u32,
    prompt_for: u32,
    advice: Advice,
}

impl Monitor {
    /// Creates a monitor in which all followers are healthy.
    pub fn new(followers: usize) -> Monitor {
        Monitor { followers: vec![Health::default(); followers] }
    }

    /// What the last tick decided about that follower.
    pub fn advice(&self, follower: usize) -> Advice {
        self.followers[follower].advice
    }

    /// Whether ticks can stop until the next read.
    pub fn is_idle(&self) -> bool {
        let is_idle = |health: &Health| {
            !health.history[LATE_AFTER - 1].is_awaited
                && health.avoided_for == 0
                && health.overloaded_for == 0
        };
        self.followers.iter().all(is_idle)
    }

    /// Updates the advice. Call it every [`TICK`], after reading the replies that have arrived. Do not make up for
    /// missed ticks.
    pub fn tick(&mut self, progress: impl Fn(usize) -> Progress) {
        for (follower, health) in self.followers.iter_mut().enumerate() {
            health.observe(progress(follower));
        }
        let others = self.followers.len().saturating_sub(1);
        let busy = self.count(Health::is_busy);
        let shedding = self.count(Health::is_shedding);
        // In a large region some follower nearly always sheds load, which says nothing of the others.
        let many = (2 + others / 4).min(others.max(1));
        for health in &mut self.followers {
            // A read that moves to another follower is a miss there. So reads stay if most other followers are busy,
            // or if many are shedding load. The exception is a chronically slow follower: the others have been carrying
            // its reads, which may be why they are busy.
            let others_are_busy = busy - usize::from(health.is_busy()) > others / 2;
            let others_shed = shedding - usize::from(health.is_shedding()) >= many;
            health.advise((!others_are_busy || health.is_chronically_slow()) && !others_shed);
        }
        self.keep_enough_followers();
    }

    /// Ends the penalties that are nearest their ends, while the remaining followers would have too much to carry.
    fn keep_enough_followers(&mut self) {
        let all = self.followers.len();
        let carriers = self.count(|health| !health.advice.avoid);
        let strained =
            self.count(|health| !health.advice.avoid && (health.is_busy() || health.is_shedding()));
        let most_penalized = if 2 * strained > carriers { all.div_ceil(4) } else { all / 2 };
        let is_penalized = |health: &Health| health.advice.avoid && !health.is_late();
        while self.count(|health| health.advice.avoid) > all / 2 || self.count(is_penalized) > most_penalized
        {
            let avoided = self.followers.iter_mut().filter(|health| health.advice.avoid);
            let Some(health) = avoided.min_by_key(|health| (health.is_late(), health.avoided_for)) else {
                return;
            };
            health.avoided_for = 0;
            health.advice.avoid = false;
            health.advice.hedge = false;
        }
    }

    fn count(&self, matches: impl Fn(&Health) -> bool) -> usize {
        self.followers.iter().filter(|health| matches(health)).count()
    }
}

impl Health {
    fn is_late(&self) -> bool {
        self.late_until.is_some()
    }

    fn is_busy(&self) -> bool {
        self.load_score > BUSY_LOAD_SCORE
    }

    fn is_shedding(&self) -> bool {
        self.overloaded_for > 0
    }

    fn is_chronically_slow(&self) -> bool {
        self.last_penalty >= CHRONIC_PENALTY
    }

    fn observe(&mut self, now: Progress) {
        let is_slow = now.replied < self.history[LATE_AFTER / 2].sent;
        self.load_score = if is_slow {
            MAX_LOAD_SCORE.min(self.load_score + LOAD_SCORE_STEP)
        } else {
            self.load_score.saturating_sub(1)
        };
        let oldest = self.history[0];
        let latest = self.history[LATE_AFTER - 1];
        self.history.rotate_left(1);
        self.history[LATE_AFTER - 1] = now;
        self.overloaded_for = if now.overloaded > latest.overloaded {
            OVERLOAD_TICKS
        } else {
            self.overloaded_for.saturating_sub(1)
        };

        let owes_old_reply = now.replied < oldest.sent;
        let becomes_late = owes_old_reply && !self.is_late();
        if becomes_late {
            self.late_until = Some(now.sent + 1);
        } else if !owes_old_reply {
            self.late_until.take_if(|until| now.replied >= *until);
        }
        // If every unanswered command has been given a ticket, a stalled follower looks the same as a slow leader. A
        // ping tells them apart.
        let awaits_only_tickets = oldest.is_awaited && now.is_awaited && now.sent == oldest.replied;
        self.advice.ping = becomes_late || awaits_only_tickets;
        self.advice.spare = self.is_shedding();
    }

    fn advise(&mut self, may_move_reads: bool) {
        self.advice.hedge = self.is_late() && may_move_reads;
        if self.advice.hedge && self.avoided_for == 0 {
            self.last_penalty = (2 * self.last_penalty).clamp(SHORTEST_PENALTY, LONGEST_PENALTY);
            self.avoided_for = self.last_penalty;
            self.prompt_for = 0;
        } else if !self.is_late() && self.avoided_for > 0 {
            self.avoided_for -= 1;
        } else if !self.is_late() {
            self.prompt_for = (self.prompt_for + 1) % PENALTY_HALF_LIFE;
            if self.prompt_for == 0 {
                self.last_penalty /= 2;
            }
        }
        self.advice.avoid = self.avoided_for > 0;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A client that sends one read in each tick to every follower that it does not avoid.
    struct Region {
        monitor: Monitor,
        progress: Vec<Progress>,
    }

    impl Region {
        fn new(followers: usize) -> Region {
            Region { monitor: Monitor::new(followers), progress: vec![Progress::default(); followers] }
        }

        /// Returns, for each tick, the advice about the first follower.
        fn run(&mut self, ticks: usize, stalled: &[usize]) -> Vec<Advice> {
            let tick = |_| {
                for (follower, progress) in self.progress.iter_mut().enumerate() {
                    let advice = self.monitor.advice(follower);
                    progress.sent += u64::from(!advice.avoid) + u64::from(advice.ping);
                    if !stalled.contains(&follower) {
                        progress.replied = progress.sent;
                    }
                    progress.is_awaited = progress.replied < progress.sent;
                }
                self.monitor.tick(|follower| self.progress[follower]);
                self.monitor.advice(0)
            };
            (0..ticks).map(tick).collect()
        }
    }

    fn avoided(advice: &[Advice]) -> usize {
        advice.iter().filter(|advice| advice.avoid).count()
    }

    #[test]
    fn a_stalled_follower_is_hedged_after_20_ms_and_avoided_until_just_after_it_answers() {
        let mut region = Region::new(4);
        let during = region.run(40, &[0]);
        assert_eq!(during.iter().position(|advice| advice.hedge), Some(4));
        assert_eq!(avoided(&during), 36);
        let after = region.run(100, &[]);
        assert_eq!(avoided(&after), 9);
        assert!(after.iter().all(|advice| !advice.hedge) && region.monitor.is_idle());
    }

    #[test]
    fn a_follower_that_stays_slow_is_avoided_nearly_always_and_is_forgiven_once_it_is_healthy() {
        let mut region = Region::new(4);
        let mut starve = || [region.run(14, &[0]), region.run(6, &[])].concat();
        let minute: Vec<_> = (0..600).flat_map(|_| starve()).collect();
        assert!(avoided(&minute) > minute.len() * 98 / 100);
        region.run(4000, &[]);
        region.run(40, &[0]);
        assert_eq!(avoided(&region.run(100, &[])), 9);
    }

    #[test]
    fn nothing_moves_while_most_followers_are_late_or_if_there_is_only_one() {
        for (followers, stalled) in [(4, &[0, 1, 2][..]), (2, &[0, 1]), (1, &[0])] {
            assert!(
                Region::new(followers).run(40, stalled).iter().all(|advice| !advice.hedge && !advice.avoid)
            );
        }
    }

    #[test]
    fn nothing_moves_to_a_follower_that_is_often_slow_though_never_late() {
        let mut region = Region::new(2);
        (0..20).for_each(|_| _ = (region.run(4, &[1]), region.run(4, &[])));
        assert_eq!(avoided(&region.run(40, &[0])), 0);
    }

    #[test]
    fn a_chronically_slow_follower_is_ejected_again_although_the_others_are_busy() {
        let mut region = Region::new(4);
        (0..600).for_each(|_| _ = (region.run(14, &[0]), region.run(6, &[])));
        while region.monitor.advice(0).avoid {
            region.run(3, &[1, 2, 3]);
            region.run(1, &[]);
        }
        assert!(region.monitor.followers[1..].iter().all(Health::is_busy));
        assert!(region.run(5, &[0])[4].hedge);
    }

    #[test]
    fn nothing_moves_for_a_second_after_many_other_followers_shed_load() {
        for (followers, shedding, moves_at) in
            [(2, 1, 200), (4, 1, 4), (4, 2, 200), (120, 30, 4), (120, 31, 200)]
        {
            let mut region = Region::new(followers);
            region.progress[1..=shedding].iter_mut().for_each(|progress| progress.overloaded += 1);
            let advice = region.run(400, &[0]);
            assert_eq!(advice.iter().position(|advice| advice.hedge || advice.avoid), Some(moves_at));
        }
    }

    #[test]
    fn a_follower_that_sheds_load_is_spared_hedges_for_a_second() {
        let mut region = Region::new(4);
        region.progress[0].overloaded += 1;
        assert_eq!(region.run(400, &[]).iter().position(|advice| !advice.spare), Some(200));
    }

    #[test]
    fn up_to_half_are_penalized_while_the_rest_have_room_and_a_quarter_once_those_are_busy() {
        for expected in [5, 6] {
            let mut region = Region::new(12);
            let (starved, rest) = (Vec::from_iter(0..expected), Vec::from_iter(expected..12));
            (0..50).for_each(|_| _ = (region.run(14, &starved), region.run(6, &[])));
            let penalized = |region: &Region| region.monitor.count(|health| health.advice.avoid);
            assert_eq!(penalized(&region), expected);
            (0..5).for_each(|_| _ = (region.run(3, &rest), region.run(1, &[])));
            assert_eq!(penalized(&region), 3);
        }
    }

    #[test]
    fn a_late_followers_own_refusals_do_not_keep_its_traffic_on_it() {
        let mut region = Region::new(4);
        region.progress[0].overloaded += 1;
        assert!(region.run(5, &[0])[4].hedge);
    }

    #[test]
    fn a_penalty_ends_when_the_only_other_follower_stalls() {
        let mut region = Region::new(2);
        (0..600).for_each(|_| _ = (region.run(14, &[0]), region.run(6, &[])));
        assert!(region.run(200, &[])[199].avoid);
        assert!(!region.run(5, &[1])[4].avoid && region.monitor.advice(1).hedge);
    }

    #[test]
    fn an_open_ticket_causes_a_ping_and_no_hedge() {
        let mut monitor = Monitor::new(2);
        let open_ticket = Progress { sent: 1, replied: 1, overloaded: 0, is_awaited: true };
        (0..5).for_each(|_| monitor.tick(|_| open_ticket));
        assert_eq!(monitor.advice(0), Advice { ping: true, ..Advice::default() });
    }
}
