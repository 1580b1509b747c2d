use std::collections::VecDeque;
use std::iter::once;

use liana_protocol::resp::PRIORITIES;

use super::bottleneck::WITHOUT_PRIORITY;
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
            self.overload.note_iteration(0, &MissWaits::default(), self.now);
        }
        (refused, wait)
    }
}

/// A leader that answers `each_ms` misses a millisecond, none of them sooner than `latency`.
struct Leader {
    each_ms: usize,
    latency: Millis,
    is_remote: bool,
    /// When each unanswered miss was sent.
    queue: VecDeque<Millis>,
}

/// An idle thread whose misses go to two leaders. No connection has a backlog.
struct Region {
    overload: Overload,
    load: ClientLoad,
    miss_waits: MissWaits,
    leaders: [Leader; 2],
    now: Now,
    sent: usize,
}

impl Region {
    fn new(latency: Millis) -> Region {
        let leaders =
            [0, 1].map(|_| Leader { each_ms: 100, latency, is_remote: false, queue: VecDeque::new() });
        let (overload, miss_waits, now, sent) = Default::default();
        Region { overload, load: ClientLoad::new(1), miss_waits, leaders, now, sent }
    }

    /// The first leader has had five times too many misses, and its thresholds have risen.
    fn flooded() -> Region {
        let mut region = Region::new(1);
        for _ in 0..5000 {
            region.leaders[0].queue.extend([region.now.steady; 500]);
            region.offer([0, 10], 1);
        }
        region
    }

    /// Returns how many of each leader's misses were refused.
    fn offer(&mut self, each_ms: [usize; 2], time: Millis) -> [usize; 2] {
        let mut refused = [0; 2];
        for _ in 0..time {
            self.now.steady += 1;
            for node in 0..2 {
                for _ in 0..each_ms[usize::from(node)] {
                    self.sent += 1;
                    match self.refuses_miss((self.sent % usize::from(PRIORITIES)) as Priority, node) {
                        true => refused[usize::from(node)] += 1,
                        false => self.leaders[usize::from(node)].queue.push_back(self.now.steady),
                    }
                }
                self.answer(node);
            }
            self.overload.note_sleep(900);
            self.overload.note_iteration(0, &self.miss_waits, self.now);
        }
        refused
    }

    fn answer(&mut self, node: NodeId) {
        let leader = &mut self.leaders[usize::from(node)];
        let mut answers = Answers { is_remote: leader.is_remote, ..Answers::default() };
        let due = leader.queue.partition_point(|&at| self.now.since(at) >= leader.latency);
        leader.queue.drain(..due.min(leader.each_ms)).for_each(|at| answers.add_fill(self.now.since(at)));
        if answers.fills > 0 {
            let waiting = self.leaders.iter().map(|it| it.queue.len()).sum();
            self.miss_waits.add([(node, answers)].into_iter(), waiting, self.now);
        }
    }

    fn refuses_miss(&mut self, priority: Priority, leader: NodeId) -> bool {
        self.overload.refuses_miss(Some(priority), &self.load, once(leader), self.now)
    }

    fn refuses_write(&self, priority: Priority, leader: NodeId) -> bool {
        self.overload.refuses_write(Some(priority), &self.load, once(leader), self.now)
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
fn the_change_feed_is_shed_as_soon_as_any_other_read_is_and_is_served_again_afterwards() {
    for priority in [None, Some(0)] {
        let mut region = Region::flooded();
        let is_refused = |it: &Region, leader| it.overload.refuses_background_read(once(leader), it.now);
        assert!(!is_refused(&region, 0), "no read has been refused yet");
        assert!(region.overload.refuses_miss(priority, &region.load, once(0), region.now));
        assert!(is_refused(&region, 0) && !is_refused(&region, 1));
        region.leaders[0].queue.clear();
        region.offer([10, 10], 2 * QUIET_PERIOD);
        assert!(!is_refused(&region, 0));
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
                assert!(!follower.overload.refuses_miss(priority, &neighbour, once(0), follower.now));
                assert!(!follower.overload.refuses_write(priority, &neighbour, once(0), follower.now));
            }
        }
    }
}

#[test]
fn a_hit_is_not_refused_because_leaders_are_slow() {
    let mut region = Region::flooded();
    region.overload.note_iteration(SATURATED_WAIT, &region.miss_waits, region.now);
    assert!(region.refuses_miss(50, 0) && !region.overload.refuses_hit(Some(50), &region.load, region.now));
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
    let waits = MissWaits::default();
    let at = |steady| Now { steady, wall_us: 0 };
    let fills = |fills, each| once((0, Answers { fills, waited: fills * each, ..Answers::default() }));
    waits.add(fills(1000, 4000), 1000, at(4000));
    assert!(waits.mean(at(4000)) > WITHOUT_PRIORITY.start_wait);
    waits.add(fills(1, 1), 0, at(4200));
    assert_eq!(waits.mean(at(4200)), 0);
}

#[test]
fn a_slow_wan_is_no_overload_until_very_many_misses_wait_for_it() {
    for (each_ms, is_overload) in [(1, false), (10, true)] {
        let mut region = Region::new(1000);
        region.leaders[0].is_remote = true;
        assert_eq!(region.offer([each_ms, 0], 2000)[0] > 0, is_overload);
    }
}

#[test]
fn a_write_is_refused_only_while_reads_are() {
    let mut region = Region::flooded();
    assert!(!region.refuses_write(0, 0));
    assert!(region.refuses_miss(0, 0));
    assert!(region.refuses_write(0, 0));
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
        assert!(!follower.overload.refuses_miss(None, &neighbour, once(0), follower.now));
    }
    assert!(refused > 0);
}

#[test]
fn a_flooded_leader_keeps_busy_with_short_waits_and_costs_the_other_leader_nothing() {
    let mut region = Region::new(1);
    assert_eq!(region.offer([200, 50], 3000)[1], 0);
    for _ in 0..20 {
        let refused = region.offer([200, 50], 1000);
        assert!((98_000..105_000).contains(&refused[0]) && refused[1] == 0, "{refused:?}");
        assert!(region.leaders[0].queue.len() < 30 * region.leaders[0].each_ms);
        assert!(region.refuses_write(0, 0) && !region.refuses_write(0, 1));
    }
}

#[test]
fn a_connections_backlog_at_one_leader_sheds_only_its_own_misses_there() {
    let (mut region, mut crawler) = (Region::new(1), ClientLoad::new(2));
    for _ in 0..500 {
        region.now.steady += STEP_EVERY;
        let answers = Answers { has_queue: true, ..Answers::default() };
        region.miss_waits.add([(0, answers), (1, Answers::default())].into_iter(), 1024, region.now);
        crawler.note_queued(0, 500, region.now);
        region.overload.note_backlog(&mut crawler, 0, region.now);
        region.overload.note_iteration(0, &region.miss_waits, region.now);
    }
    for priority in [None, Some(50)] {
        let mut refuses =
            |load, leader| region.overload.refuses_miss(priority, load, once(leader), region.now);
        assert!(refuses(&crawler, 0) && !refuses(&crawler, 1) && !refuses(&region.load, 0));
    }
}

/// Whether or not the leader was as slow before the hiccup.
#[test]
fn a_slow_leader_that_has_room_is_served_whole_again_within_five_seconds_of_a_hiccup() {
    for (latency, hiccup) in (15..60).flat_map(|latency| [(latency, 400), (latency, 3000)]) {
        for before in [1, latency] {
            let mut region = Region::new(before);
            assert_eq!(region.offer([10, 0], 1000), [0, 0]);
            region.leaders[0].latency = 200;
            assert!(region.offer([10, 0], hiccup + 200)[0] > 0);
            region.leaders[0].latency = latency;
            region.offer([10, 0], 5000);
            assert_eq!(region.offer([10, 0], 3000), [0, 0], "{before}, {hiccup}, {latency}");
        }
    }
}

#[test]
fn a_leader_that_loses_most_of_its_time_is_spared_only_the_misses_that_it_cannot_catch_up_with() {
    for (each_ms, is_overload) in [(6, false), (20, true)] {
        let (mut region, mut refused) = (Region::new(1), 0);
        for (speed, time) in [(0, 100), (30, 60)].repeat(50) {
            region.leaders[0].each_ms = speed;
            refused += region.offer([each_ms, 0], time)[0];
        }
        assert_eq!(refused > 0, is_overload);
    }
}

#[test]
fn a_thread_that_loses_most_of_its_time_sheds_only_if_it_does_not_catch_up() {
    for (slept, is_overload) in [(4000, false), (0, true)] {
        let mut region = Region::new(1);
        let mut has_refused = false;
        for length in [100, 6, 6, 6, 6, 6, 6].repeat(50) {
            region.overload.note_sleep(if length < 100 { slept } else { 0 });
            region.overload.note_iteration(length, &region.miss_waits, region.now);
            region.now.steady += length.max(STEP_EVERY);
            has_refused |= region.refuses_miss(0, 0);
        }
        assert_eq!(has_refused, is_overload);
    }
}

/// One step of connections whose reads wait this long for admission to the first leader.
fn queue_at_leader(region: &mut Region, loads: &mut [ClientLoad], wait: Millis, input_wait: Millis) {
    region.now.steady += STEP_EVERY;
    let answers = Answers { has_queue: wait > 0, ..Answers::default() };
    region.miss_waits.add(once((0, answers)), 1024, region.now);
    for load in loads {
        load.note_queued(0, wait, region.now);
        region.overload.note_backlog(load, input_wait, region.now);
    }
    region.overload.note_iteration(0, &region.miss_waits, region.now);
}

#[test]
fn without_priorities_a_flood_is_not_let_in_again_between_two_long_waits() {
    let (mut region, mut loads) = (Region::new(1), Vec::from_iter((0..100).map(ClientLoad::new)));
    for wait in [[200; 10], [0; 10]].repeat(25).concat() {
        queue_at_leader(&mut region, &mut loads, wait, 0);
    }
    let refused =
        loads.iter().filter(|it| region.overload.refuses_miss(None, it, once(0), region.now)).count();
    assert!(refused > 90, "{refused}");
}

#[test]
fn a_connection_that_is_shed_at_a_leader_gets_no_time_for_a_backlog_at_the_thread() {
    let (mut region, mut flood) = (Region::new(1), [ClientLoad::new(2)]);
    (0..300).for_each(|_| queue_at_leader(&mut region, &mut flood, 500, 0));
    assert!(!region.overload.refuses_hit(None, &flood[0], region.now));
    for _ in 0..10 {
        region.overload.note_backlog(&mut region.load, 50, region.now);
        queue_at_leader(&mut region, &mut flood, 500, 50);
    }
    assert!(region.overload.refuses_hit(None, &flood[0], region.now));
    assert!(!region.overload.refuses_hit(None, &region.load, region.now));
}
