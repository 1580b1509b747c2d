//! When to shed, and what.
//!
//! A long queue alone is no reason: a client that sends a million commands at once makes one, and wants
//! every answer. But a queue that stays long means that more comes in than can ever go out. From then on
//! only a short queue is allowed, since an answer that is late is of no more use to a page than none.
//!
//! A page needs all of its reads, so refusing any half of them would spoil nearly every page. Instead there is
//! a *bar*, which rises until the queue is short, and the commands with a priority below it are refused. A command
//! that names no priority has its connection's, drawn by lot, so a page that stays on one connection is also served whole.
//!
//! A wait is charged to whoever causes it. Connections take turns at the thread and at the
//! [leaders](crate::reads::Admission), so a command's wait has two parts:
//!
//! - The *common* wait is the length of a turn, and the time that leaders take over misses. It is long only if very many
//!   connections together ask for too much, and its bars hold for everyone.
//! - A connection's *own* wait is behind its own earlier commands. It raises bars that hold only for that connection, or for
//!   the connections that have such a backlog too.
//!
//! Below a bar, a read is refused if it needs a leader. A read that the cache can answer is refused only while the thread
//! itself is short of time.

use liana_graph::{Millis, Now};
use liana_wire::client::{PRIORITIES, Priority};

use crate::job::ClientId;

/// The thread is short of time if commands wait this long for it.
const SHORT_OF_TIME: Millis = 5;
/// Backlogged connections fill every turn and every window, and can so add this much to the common wait. Only they are shed for it.
const COST_OF_TURNS: Millis = 80;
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

/// Shedding starts once waits have been `long` for as long as `sustained`, with no dip longer than `dip`. It then keeps
/// them `short`.
struct Patience {
    long: Millis,
    sustained: Millis,
    dip: Millis,
    short: Millis,
}

/// To name a priority is to say that an early refusal is better than a late answer.
const WITH_PRIORITY: Patience = Patience { long: 60, sustained: 200, dip: 100, short: 18 };
const WITHOUT: Patience = Patience { long: 150, sustained: 2000, dip: 700, short: 18 };
/// Those two must allow more than the common wait at the highest load that can be carried, or shedding would never end there. A
/// connection's own bar falls whenever its backlog is gone, so it can aim lower, and leave a page time for its other rounds.
const OWN: Patience = Patience { short: 10, ..WITH_PRIORITY };

/// One thread's bars.
#[derive(Default)]
pub struct Overload {
    /// These follow the common wait, for the commands that name a priority and for the others.
    with_priority: Bar,
    without: Bar,
    /// This follows the longest wait of any connection, for the commands of backlogged connections that name no priority.
    backlogged: Bar,
    /// Of the last turn.
    common_wait: Millis,
    /// The longest in this turn: of a connection's input, and of its input and its misses together.
    input_wait: Millis,
    own_wait: Millis,
    short_of_time_until: Millis,
    has_backlog_until: Millis,
    stepped_at: Millis,
    refused_read_at: Option<Millis>,
}

/// How one connection has lately been held up by its own commands.
pub struct ClientLoad {
    client: ClientId,
    /// For its commands that name a priority.
    bar: Bar,
    stepped_at: Millis,
    /// The wait of the last read that left its queue for a leader, and until when that counts.
    queued: (Millis, Millis),
    backlogged_until: Millis,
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

impl ClientLoad {
    pub fn new(client: ClientId) -> ClientLoad {
        ClientLoad { client, bar: Bar::default(), stepped_at: 0, queued: (0, 0), backlogged_until: 0 }
    }

    pub fn note_queued(&mut self, wait: Millis, now: Now) {
        self.queued = (wait, now.steady + MissWait::LASTS.max(wait));
    }

    fn step(&mut self, wait: Millis, now: Now) {
        let elapsed = now.since(self.stepped_at);
        if elapsed > CALM {
            self.bar = Bar::default();
        }
        self.bar.note(wait);
        if elapsed >= STEP {
            self.bar.step(&OWN, elapsed.min(5 * STEP), now);
            self.stepped_at = now.steady;
        }
    }

    /// The bar moves only while the connection sends, so an old height means nothing.
    fn is_below_bar(&self, priority: Priority, now: Now) -> bool {
        self.bar.is_above(priority) && now.since(self.stepped_at) <= CALM
    }
}

impl Overload {
    /// The connection's latest input had waited this long behind its own earlier input.
    #[inline]
    pub fn note_backlog(&mut self, load: &mut ClientLoad, input_wait: Millis, now: Now) {
        let own_wait = input_wait + if now.steady < load.queued.1 { load.queued.0 } else { 0 };
        if own_wait == 0 && !load.bar.is_on {
            return;
        }
        self.input_wait = self.input_wait.max(input_wait);
        self.own_wait = self.own_wait.max(own_wait);
        if own_wait >= WITH_PRIORITY.long {
            load.backlogged_until = now.steady + REDRAW;
        }
        load.step(if own_wait > 0 { own_wait + self.common_wait } else { 0 }, now);
    }

    /// To be called after each turn, with its length.
    pub fn note_turn(&mut self, length: Millis, miss_wait: Millis, now: Now) {
        self.common_wait = length + miss_wait;
        if self.own_wait > 0 {
            self.has_backlog_until = now.steady + length + CALM;
        }
        let excused = if now.steady < self.has_backlog_until { COST_OF_TURNS } else { 0 };
        self.with_priority.note(self.common_wait.saturating_sub(excused));
        self.without.note(self.common_wait.saturating_sub(excused));
        self.backlogged.note(std::mem::take(&mut self.own_wait) + self.common_wait);
        if length + std::mem::take(&mut self.input_wait) >= SHORT_OF_TIME {
            self.short_of_time_until = now.steady + length + 5 * STEP;
        }
        if now.since(self.stepped_at) >= STEP {
            let elapsed = now.since(self.stepped_at).min(5 * STEP);
            self.with_priority.step(&WITH_PRIORITY, elapsed, now);
            self.without.step(&WITHOUT, elapsed, now);
            self.backlogged.step(&WITHOUT, elapsed, now);
            self.stepped_at = now.steady;
            self.refused_read_at.take_if(|at| now.since(*at) > REDRAW);
        }
    }

    /// Whether to refuse a read without a look at the cache.
    #[inline]
    pub fn refuses_hit(&mut self, priority: Option<Priority>, load: &ClientLoad, now: Now) -> bool {
        now.steady < self.short_of_time_until && self.refuses_miss(priority, load, now)
    }

    #[inline]
    pub fn refuses_miss(&mut self, priority: Option<Priority>, load: &ClientLoad, now: Now) -> bool {
        let refused = self.is_below_bar(priority, load, now);
        if refused && self.refused_read_at.replace(now.steady).is_none() {
            tracing::warn!("overloaded: shedding reads");
        }
        refused
    }

    /// Writes take the leaders' time from misses. While no read suffers, they have only their own limits.
    pub fn refuses_write(&self, priority: Option<Priority>, load: &ClientLoad, now: Now) -> bool {
        self.refused_read_at.is_some_and(|at| now.since(at) < CALM) && self.is_below_bar(priority, load, now)
    }

    #[inline]
    fn is_below_bar(&self, priority: Option<Priority>, load: &ClientLoad, now: Now) -> bool {
        match priority {
            Some(priority) => self.with_priority.is_above(priority) || load.is_below_bar(priority, now),
            None if self.without.is_on || self.backlogged.is_on => {
                let lot = drawn_for(load.client, now);
                self.without.is_above(lot)
                    || (now.steady < load.backlogged_until && self.backlogged.is_above(lot))
            }
            None => false,
        }
    }
}

impl Bar {
    fn note(&mut self, wait: Millis) {
        self.wait = self.wait.max(wait);
    }

    #[inline]
    fn is_above(&self, priority: Priority) -> bool {
        self.is_on && f32::from(priority) + 0.5 < self.height * f32::from(PRIORITIES)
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
            self.follow(wait as f32 - patience.short as f32, elapsed);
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

    /// A follower that serves a hundred reads a millisecond, and refuses any number. The reads come on a hundred
    /// connections, which all have the same backlog.
    struct Follower {
        overload: Overload,
        loads: Vec<ClientLoad>,
        now: Now,
        queue: VecDeque<(Millis, Priority)>,
        names_priorities: bool,
    }

    impl Default for Follower {
        fn default() -> Follower {
            let (overload, now, queue) = Default::default();
            let loads = (0..PRIORITIES.into()).map(ClientLoad::new).collect();
            Follower { overload, loads, now, queue, names_priorities: false }
        }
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
                    match self.overload.refuses_hit(named, &self.loads[usize::from(priority)], self.now) {
                        true => refused.push(priority),
                        false => served += 1,
                    }
                }
                self.loads.iter_mut().for_each(|load| self.overload.note_backlog(load, wait, self.now));
                self.overload.note_turn(0, 0, self.now);
            }
            (refused, wait)
        }
    }

    /// Bars that have risen all the way, because leaders take half a second over misses.
    fn waiting_for_leaders() -> (Overload, Now) {
        let mut overload = Overload::default();
        (0..5000).step_by(10).for_each(|steady| overload.note_turn(0, 500, Now { steady, wall_us: 0 }));
        (overload, Now { steady: 5000, wall_us: 0 })
    }

    #[test]
    fn a_burst_that_takes_two_seconds_is_served_whole() {
        let mut follower = Follower::default();
        assert!(follower.offer(200_000, 1).0.is_empty());
        let (refused, wait) = follower.offer(0, 2000);
        assert!(refused.is_empty() && wait == 1999);
    }

    #[test]
    fn the_backlog_of_other_connections_costs_a_neighbour_nothing() {
        for names_priorities in [false, true] {
            let (mut follower, neighbour) =
                (Follower { names_priorities, ..Follower::default() }, ClientLoad::new(1));
            follower.offer(500_000, 1);
            for _ in 0..500 {
                follower.offer(200, 10);
                for priority in [None, Some(0)] {
                    assert!(!follower.overload.refuses_miss(priority, &neighbour, follower.now));
                    assert!(!follower.overload.refuses_write(priority, &neighbour, follower.now));
                }
            }
        }
    }

    #[test]
    fn a_hit_is_not_refused_because_leaders_are_slow() {
        let ((mut overload, now), load) = (waiting_for_leaders(), ClientLoad::new(1));
        assert!(overload.refuses_miss(Some(50), &load, now) && !overload.refuses_hit(Some(50), &load, now));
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
        let ((mut overload, now), load) = (waiting_for_leaders(), ClientLoad::new(1));
        assert!(!overload.refuses_write(Some(0), &load, now));
        assert!(overload.refuses_miss(Some(0), &load, now));
        assert!(overload.refuses_write(Some(0), &load, now));
    }
}
