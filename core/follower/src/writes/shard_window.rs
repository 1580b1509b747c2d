//! Keeps the queue of an overloaded shard short, so that its excess writes wait in the follower.
//!
//! The node's `WriteWindow` cannot see that one shard is behind, and may give it every write in flight. Those
//! would wait in the shard's log until their deadlines, and end in `UNKNOWN`. Here they can still be refused.
//!
//! About one write in a tick is a *sample*. A shard applies its writes in order, so a sample has passed the shard's queue as soon as it
//! or any later command is answered. A slow sample is followed by a barrier, which waits only for the queue. Writes that wait for a lock or
//! for another shard therefore do not look like a queue, even if there are no others. While a sample is overdue, writes wait, since they
//! would only lengthen the queue. If it stays so, the window shrinks towards what the shard did answer. `journal/flooded-shards.md` has
//! the trials.

use std::collections::VecDeque;

use liana_model::Millis;
use liana_protocol::peer::Primary;

use crate::timeouts::{TICK, TIME_TO_COMMIT};

/// The wait in a shard's queue that a window aims for, beyond a write's round trips.
const QUEUE_TIME: Millis = 800;
/// A sample of this age is followed by a barrier, which an idle shard answers before the sample is overdue.
const BARRIER_AFTER: Millis = QUEUE_TIME / 2;
/// Only a sample that is this much later makes a window. With a shorter queue, no write is in danger.
const LEEWAY_FOR_NEW_WINDOW: Millis = TIME_TO_COMMIT - QUEUE_TIME;
/// A sample that is this much later shrinks the window without waiting for its answer.
const LEEWAY: Millis = 300;
/// The window never shrinks below this. It is small because every follower has one.
const MIN_WRITES: usize = 64;
/// An overdue sample holds nothing back while fewer writes than this are in flight, since slow commits then explain it.
pub const FEW_WRITES: usize = 16;
/// One quick sample multiplies the window by at most this.
const MAX_GROWTH: usize = 4;
/// This many writes may go together even if the window is full, since it may be full of writes that wait for something else.
const WRITES_BEYOND_WINDOW: usize = 2;
/// Unless those pass the queue, the next go only this much later. Many followers' would otherwise keep a shard behind for ever.
const BEYOND_WINDOW_INTERVAL: Millis = 500;
/// While writes are held back, one is sent only with this much time left, for its own shard's queue and then its inverse's.
const TIME_FOR_TWO_QUEUES: Millis = 2400;
/// The window is lifted once it has not been full for this long.
const LIFTED_AFTER: Millis = 1000;

#[derive(Default)]
pub struct ShardWindow {
    /// The primary for which the rest was measured.
    primary: Option<Primary>,
    /// There is none until a sample has been slow.
    size: Option<usize>,
    needed_at: Millis,
    has_held_back: bool,
    sent_in_tick: usize,
    /// When writes last went although there was no room.
    exceeded_at: Option<Millis>,
    barrier_sent_at: Millis,
    /// How many writes have passed the queue.
    passed: usize,
    /// Oldest first. Each ends within its time allowed, which bounds them.
    samples: VecDeque<Sample>,
}

struct Sample {
    request: u64,
    sent_at: Millis,
    time_allowed: Millis,
    /// These two are as of when it was sent.
    in_flight: usize,
    passed: usize,
}

impl ShardWindow {
    /// Whether one more write may be sent to that primary.
    pub fn admits(&mut self, primary: Primary, in_flight: usize, now: Millis) -> bool {
        if self.primary != Some(primary) {
            *self = ShardWindow { primary: Some(primary), ..ShardWindow::default() };
        }
        if self.is_lifted(now) {
            (self.size, self.has_held_back) = (None, false);
        }
        let is_overdue = self.samples.front().is_some_and(|it| it.is_overdue(0, now));
        if self.size.is_none_or(|size| in_flight < size) && (!is_overdue || in_flight < FEW_WRITES) {
            return true;
        }
        self.note_held_back(now);
        if self.samples.is_empty() || self.exceeded_at.is_none_or(|at| now >= at + BEYOND_WINDOW_INTERVAL) {
            self.exceeded_at = Some(now);
        }
        self.exceeded_at == Some(now) && self.sent_in_tick < WRITES_BEYOND_WINDOW
    }

    pub fn is_lifted(&self, now: Millis) -> bool {
        now > self.needed_at + LIFTED_AFTER
    }

    pub fn note_held_back(&mut self, now: Millis) {
        (self.needed_at, self.has_held_back) = (now, true);
    }

    /// Whether writes have been waiting for room, and so not for a route.
    pub fn holds_back_from(&self, primary: Primary) -> bool {
        self.has_held_back && self.primary == Some(primary)
    }

    /// Whether a write must be refused, because the shard is overloaded, and both the write and its inverse may wait in a queue.
    pub fn is_too_late(&self, deadline: Millis, now: Millis) -> bool {
        self.has_held_back && deadline < now + TIME_FOR_TWO_QUEUES
    }

    /// `in_flight` includes the write.
    pub fn note_sent(
        &mut self,
        request: u64,
        in_flight: usize,
        round_trips: impl Fn() -> Millis,
        now: Millis,
    ) {
        self.sent_in_tick += 1;
        if self.samples.back().is_none_or(|last| now >= last.sent_at + TICK) {
            let (time_allowed, passed) = (round_trips() + QUEUE_TIME, self.passed);
            self.samples.push_back(Sample { request, sent_at: now, time_allowed, in_flight, passed });
        }
    }

    /// Notes the end of a write. One that was refused, or given up, has not passed the queue.
    pub fn note_ended(&mut self, request: u64, has_passed_queue: bool, now: Millis) {
        if !has_passed_queue {
            return self.samples.retain(|sample| sample.request != request);
        }
        self.passed += 1;
        self.note_passed(request, now);
    }

    /// Returns whether a barrier must be sent now.
    pub fn takes_barrier(&mut self, in_flight: usize, now: Millis) -> bool {
        let is_slow = |sample: &Sample| now >= sample.sent_at.max(self.barrier_sent_at) + BARRIER_AFTER;
        let is_due = in_flight >= FEW_WRITES && self.samples.front().is_some_and(is_slow);
        if is_due {
            self.barrier_sent_at = now;
        }
        is_due
    }

    /// Notes that the shard has applied this request, and so all earlier ones.
    pub fn note_passed(&mut self, request: u64, now: Millis) {
        while let Some(sample) = pop_if(&mut self.samples, |sample| sample.request <= request) {
            let fitting = sample.scaled(sample.in_flight, now).min(MAX_GROWTH * sample.in_flight);
            let resize = if sample.is_overdue(0, now) { usize::min } else { usize::max };
            self.size = self.size.map(|size| resize(size, fitting).max(MIN_WRITES));
        }
    }

    pub fn tick(&mut self, in_flight: usize, now: Millis) {
        self.sent_in_tick = 0;
        if self.size.is_some_and(|size| in_flight >= size) {
            self.needed_at = now;
        }
        let leeway = if self.size.is_some() { LEEWAY } else { LEEWAY_FOR_NEW_WINDOW };
        while let Some(sample) = pop_if(&mut self.samples, |it| it.is_overdue(leeway, now)) {
            // Nothing passes during a stall, which says little of the rate after it.
            let fitting = sample.scaled(self.passed - sample.passed, now).max(sample.in_flight / 2);
            // One follower's writes may pass in a burst, which is no reason to raise its window.
            let fitting = fitting.min(self.size.unwrap_or(usize::MAX));
            (self.size, self.needed_at) = (Some(fitting.max(MIN_WRITES)), now);
        }
    }
}

impl Sample {
    fn is_overdue(&self, leeway: Millis, now: Millis) -> bool {
        now > self.sent_at + self.time_allowed + leeway
    }

    /// How many writes would pass in the time allowed, if this many have passed by now.
    fn scaled(&self, writes: usize, now: Millis) -> usize {
        writes * self.time_allowed as usize / now.saturating_sub(self.sent_at).max(1) as usize
    }
}

fn pop_if<T>(queue: &mut VecDeque<T>, is_wanted: impl Fn(&T) -> bool) -> Option<T> {
    queue.front().filter(|first| is_wanted(first))?;
    queue.pop_front()
}

#[cfg(test)]
mod tests {
    use super::*;

    const PRIMARY: Primary = Primary { node: 0, term: 1 };

    /// Followers with 4,096 writes each to send, and one shard that answers them in order.
    struct Flood {
        followers: Vec<(ShardWindow, usize)>,
        queue: VecDeque<(usize, u64, Millis)>,
        round_trip: Millis,
        requests: u64,
        now: Millis,
    }

    impl Flood {
        fn new(followers: usize, round_trip: Millis) -> Flood {
            let followers = (0..followers).map(|_| Default::default()).collect();
            Flood { followers, queue: VecDeque::new(), round_trip, requests: 0, now: 0 }
        }

        /// Returns the writes that were answered in a second, and the longest that one took.
        fn run(&mut self, seconds: Millis, per_ms: usize) -> (usize, Millis) {
            let (mut answered, mut longest) = (0, 0);
            for now in self.now..self.now + 1000 * seconds {
                for (number, (window, in_flight)) in self.followers.iter_mut().enumerate() {
                    if now % TICK == 0 {
                        window.tick(*in_flight, now);
                    }
                    while *in_flight < 4096 && window.admits(PRIMARY, *in_flight, now) {
                        (self.requests, *in_flight) = (self.requests + 1, *in_flight + 1);
                        window.note_sent(self.requests, *in_flight, || self.round_trip, now);
                        self.queue.push_back((number, self.requests, now));
                    }
                }
                for _ in 0..per_ms {
                    let is_due = |write: &(_, _, Millis)| write.2 + self.round_trip <= now;
                    let Some((number, request, sent_at)) = pop_if(&mut self.queue, is_due) else { break };
                    self.followers[number].0.note_ended(request, true, now);
                    self.followers[number].1 -= 1;
                    (answered, longest) = (answered + 1, longest.max(now - sent_at));
                }
            }
            self.now += 1000 * seconds;
            (answered / seconds as usize, longest)
        }
    }

    #[test]
    fn a_flooded_shard_stays_busy_and_its_writes_wait_less_than_they_have_left() {
        for (followers, round_trip, per_ms) in [(1, 1, 1), (6, 1, 4), (6, 200, 4), (40, 1, 20)] {
            let mut flood = Flood::new(followers, round_trip);
            flood.run(15, per_ms);
            let (rate, longest) = flood.run(20, per_ms);
            assert!(rate >= 980 * per_ms && longest < TIME_TO_COMMIT, "{followers}: {rate}, {longest} ms");
        }
    }

    #[test]
    fn a_far_shard_has_its_whole_rate_again_two_seconds_after_a_stall() {
        let mut flood = Flood::new(1, 250);
        let (rate, _) = flood.run(5, 100);
        flood.run(2, 0);
        flood.run(2, 100);
        assert!(flood.run(5, 100).0 >= rate);
    }

    #[test]
    fn writes_that_wait_for_something_else_do_not_keep_the_others_out() {
        let mut window = ShardWindow::default();
        assert!(window.admits(PRIMARY, 0, 0));
        window.note_sent(1, 1000, || 0, 0);
        window.tick(1000, 2000);
        let sent = (2..).take_while(|&request| {
            window.admits(PRIMARY, 1000, 2000) && {
                window.note_sent(request, 1000, || 0, 2000);
                true
            }
        });
        assert_eq!(sent.count(), WRITES_BEYOND_WINDOW);
        window.note_ended(2, true, 2005);
        assert!(window.admits(PRIMARY, 3000, 2005));
    }

    #[test]
    fn a_new_primary_starts_without_a_window() {
        let mut flood = Flood::new(1, 1);
        flood.run(2, 0);
        let successor = Primary { node: 1, term: 2 };
        flood.followers[0].0.sent_in_tick = WRITES_BEYOND_WINDOW;
        assert_eq!([PRIMARY, successor].map(|it| flood.followers[0].0.admits(it, 4096, 2000)), [false, true]);
    }
}
