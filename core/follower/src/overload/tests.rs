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
        let mut refused = Vec::new();
        let mut wait = 0;
        for _ in 0..time {
            self.now.steady += 1;
            self.queue.extend((0..PRIORITIES).cycle().take(each_ms).map(|it| (self.now.steady, it)));
            let mut served = 0;
            while served < 100
                && let Some((at, priority)) = self.queue.pop_front()
            {
                wait = self.now.since(at);
                let named = self.names_priorities.then_some(priority);
                if self.overload.refuses_hit(named, &self.loads[usize::from(priority)], self.now) {
                    refused.push(priority)
                } else {
                    served += 1
                }
            }
            for load in &mut self.loads {
                self.overload.note_backlog(load, wait, self.now);
            }
            self.overload.note_iteration(0, 0, self.now);
        }
        (refused, wait)
    }
}

/// Thresholds that have risen all the way, because leaders take half a second over misses.
fn waiting_for_leaders() -> (Overload, Now) {
    let mut overload = Overload::default();
    for steady in (0..5000).step_by(10) {
        overload.note_iteration(0, 500, Now { steady, wall_us: 0 });
    }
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
fn the_change_feed_is_shed_as_soon_as_any_other_read_is_and_is_served_again_afterwards() {
    for names_priorities in [false, true] {
        let (overload, now) = waiting_for_leaders();
        let mut follower = Follower { overload, now, names_priorities, ..Follower::default() };
        assert!(!follower.overload.refuses_background_read(now), "no read has been refused yet");
        assert!(follower.overload.refuses_miss(names_priorities.then_some(0), &follower.loads[0], now));
        assert!(follower.overload.refuses_background_read(now));
        follower.offer(10, 2 * QUIET_PERIOD);
        assert!(!follower.overload.refuses_background_read(follower.now));
    }
}

#[test]
fn the_backlog_of_other_connections_costs_a_neighbour_nothing() {
    for names_priorities in [false, true] {
        let mut follower = Follower { names_priorities, ..Follower::default() };
        let neighbour = ClientLoad::new(1);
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
    let (mut overload, now) = waiting_for_leaders();
    let load = ClientLoad::new(1);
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
    let mut wait = MissWait::default();
    let at = |steady| Now { steady, wall_us: 0 };
    for still_waiting in (0..1000).rev() {
        wait.note(4000, true, still_waiting, at(4000));
    }
    assert!(wait.get(at(4000)) > Some(WITHOUT_PRIORITY.start_wait));
    wait.note(1, true, 0, at(4200));
    assert_eq!(wait.get(at(4200)), Some(0));
}

#[test]
fn a_slow_wan_is_no_overload_until_very_many_misses_wait_for_it() {
    let mut wait = MissWait::default();
    let now = Now::default();
    for _ in 0..1000 {
        wait.note(1000, false, 1000, now);
    }
    assert_eq!(wait.get(now), Some(0));
    for _ in 0..1000 {
        wait.note(1000, false, 10_000, now);
    }
    assert!(wait.get(now) > Some(WITHOUT_PRIORITY.start_wait));
}

#[test]
fn a_write_is_refused_only_while_reads_are() {
    let (mut overload, now) = waiting_for_leaders();
    let load = ClientLoad::new(1);
    assert!(!overload.refuses_write(Some(0), &load, now));
    assert!(overload.refuses_miss(Some(0), &load, now));
    assert!(overload.refuses_write(Some(0), &load, now));
}

#[test]
fn a_neighbour_is_not_shed_for_a_backlog_of_its_own_that_ended_before_the_flood() {
    let mut follower = Follower::default();
    let mut neighbour = ClientLoad::new(1);
    follower.overload.note_backlog(&mut neighbour, 100, follower.now);
    follower.offer(500_000, 1);
    let mut refused = 0;
    for _ in 0..500 {
        refused += follower.offer(200, 10).0.len();
        assert!(!follower.overload.refuses_miss(None, &neighbour, follower.now));
    }
    assert!(refused > 0);
}
