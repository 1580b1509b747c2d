//! When to shed, and what.
//!
//! A long queue alone is no reason: a client that sends a million commands at once makes one, and wants
//! every answer. But a queue that stays long means that more comes in than can ever go out. From then on
//! only a short queue is allowed, since an answer that is late is of no more use to a page than none.
//!
//! A page needs all of its reads, so refusing any half of them would spoil nearly every page. Instead there is
//! a *bar*, which rises until the queue is short, and the commands with a priority below it are refused. A command
//! that names no priority has its connection's, so a page that stays on one connection is also served whole.

use liana_graph::{Millis, Now};
use liana_wire::client::{PRIORITIES, Priority};

use crate::job::ClientId;

/// While shedding, commands should wait this long. It is more than they do at the highest load that can be
/// carried, or shedding would never end there.
const SHORT_WAIT: f32 = 18.0;
/// The bar is moved this often.
const STEP: Millis = 10;
/// A wait that is this much too long would raise the bar all the way at once. It also creeps, by as much in this
/// many milliseconds, so that it comes to rest where the wait is short. The excess counts for that only up to a
/// limit, or an old backlog would leave the bar far too high.
const FULL_EXCESS: f32 = 100.0;
const CREEP: f32 = 200.0;
const MAX_CREEPING_EXCESS: f32 = 30.0;
/// Shedding ends when the bar has rested this low for this long.
const DOWN: f32 = 0.02;
const CALM: Millis = 500;
/// A connection's priority is drawn again this often, so that none is refused throughout.
const REDRAW: Millis = 8000;

/// Shedding starts once waits have been `long` for as long as `sustained`, with no dip longer than `dip`.
struct Patience {
    long: Millis,
    sustained: Millis,
    dip: Millis,
}

/// To name a priority is to say that an early refusal is better than a late answer.
const WITH_PRIORITY: Patience = Patience { long: 60, sustained: 200, dip: 100 };
const WITHOUT: Patience = Patience { long: 150, sustained: 2000, dip: 700 };

/// Commands that name a priority have one bar, and the others another. Connections take turns, so one's backlog
/// holds up no other, and a long pipeline that names none must not cost the pages that do.
#[derive(Default)]
pub struct Overload {
    with_priority: Bar,
    without: Bar,
    stepped_at: Millis,
    refused_read_at: Option<Millis>,
}

/// How long commands have lately waited for this follower and its leaders.
#[derive(Clone, Copy, Default)]
pub struct Waits {
    /// On the connections that have named a priority, and on any.
    pub with_priority: Millis,
    pub any: Millis,
}

#[derive(Default)]
struct Bar {
    /// The longest wait since the last step.
    wait: Millis,
    /// When waits were first and last seen to be long.
    long: Option<(Millis, Millis)>,
    is_on: bool,
    /// As shares of all priorities: where it is, and where it would be if waits were just short.
    height: f32,
    resting: f32,
    raised_at: Millis,
}

impl Overload {
    /// To be called after each turn.
    pub fn note_waits(&mut self, waits: Waits, now: Now) {
        self.with_priority.wait = self.with_priority.wait.max(waits.with_priority);
        self.without.wait = self.without.wait.max(waits.any);
        if now.since(self.stepped_at) >= STEP {
            let elapsed = now.since(self.stepped_at).min(5 * STEP);
            self.with_priority.step(&WITH_PRIORITY, elapsed, now);
            self.without.step(&WITHOUT, elapsed, now);
            self.stepped_at = now.steady;
            self.refused_read_at.take_if(|_| !self.with_priority.is_on && !self.without.is_on);
        }
    }

    #[inline]
    pub fn refuses_read(&mut self, priority: Option<Priority>, client: ClientId, now: Now) -> bool {
        let refused = self.is_below_bar(priority, client, now);
        if refused && self.refused_read_at.replace(now.steady).is_none() {
            tracing::warn!("overloaded: shedding reads");
        }
        refused
    }

    /// Writes take the leaders' time from misses. While no read suffers, they have only their own limits.
    pub fn refuses_write(&self, priority: Option<Priority>, client: ClientId, now: Now) -> bool {
        self.refused_read_at.is_some_and(|at| now.since(at) < CALM)
            && self.is_below_bar(priority, client, now)
    }

    #[inline]
    fn is_below_bar(&self, priority: Option<Priority>, client: ClientId, now: Now) -> bool {
        match priority {
            Some(priority) => self.with_priority.is_on && self.with_priority.is_above(priority),
            None => self.without.is_on && self.without.is_above(drawn_for(client, now)),
        }
    }
}

impl Bar {
    fn is_above(&self, priority: Priority) -> bool {
        f32::from(priority) + 0.5 < self.height * f32::from(PRIORITIES)
    }

    fn step(&mut self, patience: &Patience, elapsed: Millis, now: Now) {
        let wait = std::mem::take(&mut self.wait);
        if wait >= patience.long {
            let unbroken = self.long.filter(|&(_, last)| now.since(last) < patience.dip + wait);
            let since = unbroken.map_or(now.steady, |(first, _)| first);
            self.long = Some((since, now.steady));
            self.is_on |= now.since(since) >= patience.sustained;
        }
        if self.is_on {
            self.follow(wait as f32 - SHORT_WAIT, elapsed);
        }
        if !self.is_on || self.resting > DOWN || self.height == 1.0 {
            self.raised_at = now.steady;
        } else if now.since(self.raised_at) > CALM {
            *self = Bar::default();
        }
    }

    fn follow(&mut self, excess: f32, elapsed: Millis) {
        let creep = excess.min(MAX_CREEPING_EXCESS) / FULL_EXCESS * elapsed as f32 / CREEP;
        // While the excess alone keeps everything out, nothing is learnt about where the bar should rest.
        if self.height < 1.0 || creep < 0.0 {
            self.resting = (self.resting + creep).clamp(0.0, 1.0);
        }
        self.height = (self.resting + excess / FULL_EXCESS).clamp(0.0, 1.0);
    }
}

fn drawn_for(client: ClientId, now: Now) -> Priority {
    let lot = crate::random::next(client ^ crate::random::next(now.steady / REDRAW));
    (lot % u64::from(PRIORITIES)) as Priority
}

/// How long leaders have lately taken to answer misses, beyond the round trip.
///
/// It is taken from the answers, not from the misses that still wait, so a leader that has died is no reason
/// to refuse what the others could serve.
#[derive(Clone, Copy, Default)]
pub struct MissWait {
    mean: f32,
    noted_at: Millis,
}

impl MissWait {
    /// So few misses are no queue, however slow the disk is that they wait for.
    const FEW: usize = 64;
    /// The same for an answer from another region, since a busy follower has that many on the wire. With fewer, a slow one
    /// is more likely the WAN's doing, which refusing hits would not fix.
    const FEW_FAR: usize = 4096;
    const LASTS: Millis = 100;

    pub fn note(&mut self, wait: Millis, is_near: bool, still_waiting: usize, now: Now) {
        let few = if is_near { MissWait::FEW } else { MissWait::FEW_FAR };
        let wait = if still_waiting < few { 0.0 } else { wait as f32 };
        // Shedding stops the misses that would wear an old mean down, so one that has lapsed must not come back.
        let mean = self.current(now);
        *self = MissWait { mean: mean + (wait - mean) / 32.0, noted_at: now.steady };
    }

    /// Returns `None` if no miss has been answered lately.
    pub fn get(self, now: Now) -> Option<Millis> {
        (now.since(self.noted_at) < MissWait::LASTS).then_some(self.mean as Millis)
    }

    fn current(self, now: Now) -> f32 {
        if now.since(self.noted_at) < MissWait::LASTS { self.mean } else { 0.0 }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    /// A follower that serves a hundred reads a millisecond, and refuses any number.
    #[derive(Default)]
    struct Follower {
        overload: Overload,
        now: Now,
        queue: VecDeque<(Millis, Priority)>,
        names_priorities: bool,
    }

    impl Follower {
        /// Returns the priorities that were refused, and the last wait.
        fn offer(&mut self, each_ms: usize, time: Millis) -> (Vec<Priority>, Millis) {
            let (mut refused, mut wait) = (Vec::new(), 0);
            for _ in 0..time {
                self.now.steady += 1;
                self.queue.extend((0..PRIORITIES).cycle().take(each_ms).map(|it| (self.now.steady, it)));
                let mut served = 0;
                while served < 100
                    && let Some((at, priority)) = self.queue.pop_front()
                {
                    wait = self.now.since(at);
                    let named = self.names_priorities.then_some(priority);
                    match self.overload.refuses_read(named, priority.into(), self.now) {
                        true => refused.push(priority),
                        false => served += 1,
                    }
                }
                let with_priority = if self.names_priorities { wait } else { 0 };
                self.overload.note_waits(Waits { with_priority, any: wait }, self.now);
            }
            (refused, wait)
        }
    }

    #[test]
    fn a_burst_that_takes_two_seconds_is_served_whole() {
        let mut follower = Follower::default();
        assert!(follower.offer(200_000, 1).0.is_empty());
        let (refused, wait) = follower.offer(0, 2000);
        assert!(refused.is_empty() && wait == 1999);
    }

    #[test]
    fn a_long_pipeline_costs_its_neighbours_no_page() {
        let mut follower = Follower::default();
        follower.offer(500_000, 1);
        for _ in 0..500 {
            follower.offer(0, 10);
            assert!(!follower.overload.refuses_read(Some(0), 1, follower.now));
        }
    }

    #[test]
    fn a_flood_costs_the_lower_half_of_the_priorities_and_the_rest_hardly_wait() {
        let mut follower = Follower { names_priorities: true, ..Follower::default() };
        follower.offer(200, 1500);
        let (refused, wait) = follower.offer(200, 1000);
        assert!(refused.iter().all(|&priority| priority < 55) && wait < 25);
        assert!((99_000..101_000).contains(&refused.len()));
    }

    #[test]
    fn without_priorities_a_flood_costs_whole_connections() {
        let mut follower = Follower::default();
        follower.offer(200, 5000);
        let (mut refused, wait) = follower.offer(200, 1000);
        refused.sort_unstable();
        refused.dedup();
        assert!(refused.len() < 60 && wait < 25);
    }

    #[test]
    fn after_a_flood_a_burst_is_served_whole_again() {
        let mut follower = Follower::default();
        follower.offer(200, 5000);
        follower.offer(70, 2000);
        follower.offer(100_000, 1);
        assert!(follower.offer(0, 1000).0.is_empty());
    }

    #[test]
    fn a_quick_miss_does_not_bring_back_the_wait_of_a_stall_that_is_over() {
        let (mut wait, at) = (MissWait::default(), |steady| Now { steady, wall_us: 0 });
        (0..1000).rev().for_each(|still_waiting| wait.note(4000, true, still_waiting, at(4000)));
        assert!(wait.get(at(4000)) > Some(WITHOUT.long));
        wait.note(1, true, 0, at(4200));
        assert_eq!(wait.get(at(4200)), Some(0));
    }

    #[test]
    fn a_slow_wan_is_no_overload_until_very_many_misses_wait_for_it() {
        let (mut wait, now) = (MissWait::default(), Now::default());
        (0..1000).for_each(|_| wait.note(1000, false, 1000, now));
        assert_eq!(wait.get(now), Some(0));
        (0..1000).for_each(|_| wait.note(1000, false, 10_000, now));
        assert!(wait.get(now) > Some(WITHOUT.long));
    }

    #[test]
    fn a_write_is_refused_only_while_reads_are() {
        let mut follower = Follower { names_priorities: true, ..Follower::default() };
        let waits = Waits { with_priority: 500, any: 500 };
        (0..5000)
            .step_by(10)
            .for_each(|steady| follower.overload.note_waits(waits, Now { steady, wall_us: 0 }));
        let now = Now { steady: 5000, wall_us: 0 };
        assert!(!follower.overload.refuses_write(Some(0), 1, now));
        assert!(follower.overload.refuses_read(Some(0), 1, now));
        assert!(follower.overload.refuses_write(Some(0), 1, now));
    }
}
