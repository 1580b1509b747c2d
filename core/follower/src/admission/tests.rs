use liana_model::Key;

use super::*;
use crate::timeouts::READ_TIMEOUT;

const LEADER: NodeId = 0;

/// A follower's admission, and the reads that it has let through to the leaders.
struct Follower {
    admission: Admission,
    sent: VecDeque<Box<ReadJob>>,
}

impl Follower {
    fn new() -> Follower {
        Follower { admission: Admission::new(4 << 20, 1), sent: VecDeque::new() }
    }

    /// Returns how many of the reads went out at once.
    fn ask(&mut self, client: ClientId, leader: NodeId, count: usize) -> usize {
        let before = self.sent.len();
        for _ in 0..count {
            let mut read = ReadJob::new(client, Default::default(), 0, Key::object(1), 0);
            if self.admission.admit(&mut read, leader, || 0) {
                self.sent.push_back(read)
            } else {
                self.admission.queue(read, leader, || 0, 0)
            }
        }
        self.sent.len() - before
    }

    fn answer(&mut self, count: usize, cost: usize) {
        for _ in 0..count {
            self.admission.release(&self.sent.pop_front().unwrap(), Some(cost));
            self.sent.extend(std::iter::from_fn(|| self.admission.next(0)));
        }
    }
}

#[test]
fn a_light_connection_waits_behind_one_window_however_many_crawlers_there_are() {
    for crawlers in [1, 4, 50, 500] {
        let mut follower = Follower::new();
        for crawler in 1..=crawlers {
            follower.ask(crawler, LEADER, 100_000 / crawlers as usize);
        }
        follower.answer(50_000, 100);
        assert!((900..=1024).contains(&follower.sent.len()), "{}", follower.sent.len());
        assert_eq!(follower.ask(999, LEADER, 1), 1);
    }
}

#[test]
fn a_connection_with_a_short_queue_keeps_its_place_before_the_crawlers_while_it_has_no_room() {
    let mut follower = Follower::new();
    for crawler in 1..=500 {
        follower.ask(crawler, LEADER, 200);
    }
    follower.answer(5000, 100);
    follower.ask(999, LEADER, 20);
    // Its first read shows that its reads are small, and the others follow that answer at once.
    let in_flight = follower.sent.len();
    follower.answer(in_flight + 20, 100);
    assert!(follower.sent.iter().filter(|read| read.client == 999).count() >= 8);
}

#[test]
fn a_queued_read_leaves_when_its_time_is_up_or_its_shard_has_another_source() {
    let mut follower = Follower::new();
    follower.ask(1, LEADER, 10);
    assert!(follower.admission.tick(|_| Some(LEADER), READ_TIMEOUT - 1).is_empty());
    assert_eq!(follower.admission.tick(|_| Some(LEADER), READ_TIMEOUT).len(), 6);
    follower.ask(1, LEADER, 10);
    assert_eq!(follower.admission.tick(|_| Some(LEADER + 1), 0).len(), 10);
    assert_eq!(follower.admission.queued_flows(LEADER), 0);
}

#[test]
fn few_large_reads_are_in_flight_at_once() {
    let mut follower = Follower::new();
    assert_eq!(follower.ask(1, LEADER, 200), 4);
    follower.answer(100, 1 << 20);
    assert_eq!(follower.sent.len(), 4);
}

#[test]
fn a_stalled_leader_holds_up_no_read_of_another() {
    let mut follower = Follower::new();
    follower.ask(1, LEADER, 5000);
    assert_eq!(follower.ask(1, LEADER + 1, 4), 4);
}

#[test]
fn an_idle_connection_is_forgotten_once_its_reads_have_ended() {
    let mut follower = Follower::new();
    follower.ask(1, LEADER, 100);
    assert_eq!(follower.admission.tick(|_| None, FLOW_EXPIRY).len(), 96);
    follower.answer(4, 100);
    follower.admission.tick(|_| None, FLOW_EXPIRY);
    assert!(follower.admission.flows.is_empty() && follower.admission.queued() == 0);
}
