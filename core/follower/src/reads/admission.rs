//! Shares each leader fairly among a follower's connections.
//!
//! A leader answers misses in the order in which they come. If one connection could send it everything at once, every other
//! connection's misses would wait behind those. So the queue is kept here, one for each connection and leader, and only a
//! *window* of work is at the leader: a few milliseconds' worth. The connections that have a queue divide the window equally.
//! A connection that asks for little never fills its part, so its reads go out at once and wait for one window at most.
//!
//! Work is counted in bytes, but the size of an answer is unknown until it comes. So a read is taken to cost what its
//! connection's recent reads did. A new connection's reads are taken to be large, and its part opens within a round trip
//! if they prove small.
//!
//! Each leader has a window of its own, so that a leader which has stalled holds up no read of another's shards.

use std::collections::VecDeque;

use liana_model::{Map, Millis, NodeId};

use crate::job::{ClientId, Read};

/// A far leader gets one more window for each multiple of this time in the round trip.
const WINDOW_TIME: Millis = 5;
/// A leader takes about as long over the smallest read as over this many bytes of a large one.
const LEAST_COST: usize = 4 << 10;
const FIRST_COST: usize = 1 << 20;
const MOST_COST: usize = 4 << 20;
/// However many connections have a queue, each may have this much at the leader, and always one read.
const LEAST_PART: usize = 8 * LEAST_COST;
/// Each answer moves the estimate of a connection's cost by this fraction of the difference.
const COST_WEIGHT: usize = 16;
/// Until an answer confirms the first estimate, each answer divides the estimate by this.
const OPENING: usize = 4;
/// A connection with a shorter queue than this goes before the others.
const SHORT_QUEUE: usize = 32;
/// A connection's estimate is forgotten when it has had no read for this long.
const FORGET_AFTER: Millis = 5000;

type FlowId = (ClientId, NodeId);

/// One connection's reads from one leader.
struct Flow {
    queue: VecDeque<Read>,
    in_flight: usize,
    cost: usize,
    is_opening: bool,
    window: usize,
    used_at: Millis,
}

/// The flows that have a queue for one leader.
#[derive(Default)]
struct Backlog {
    /// In the order of their turns.
    clients: VecDeque<ClientId>,
    /// How many of the reads that have left these queues are in flight. It matters only if there are so many flows that
    /// their least parts would add up to more than the window.
    in_flight: usize,
}

pub struct Admission {
    /// This partition's part of a near leader's window.
    window: usize,
    flows: Map<FlowId, Flow>,
    backlogs: Map<NodeId, Backlog>,
    /// The leaders whose backlogs may be able to move.
    stirred: VecDeque<NodeId>,
    queued: usize,
}

impl Flow {
    #[inline]
    fn note_cost(&mut self, cost: usize) {
        let cost = cost.clamp(LEAST_COST, MOST_COST);
        self.is_opening &= cost <= self.cost / OPENING;
        self.cost = match self.is_opening {
            true => self.cost / OPENING,
            false => (self.cost * (COST_WEIGHT - 1) + cost) / COST_WEIGHT,
        };
    }

    fn has_room(&self, sharers: usize) -> bool {
        let part = (self.window / sharers.max(1)).max(LEAST_PART);
        self.in_flight == 0 || (self.in_flight + 1) * self.cost <= part
    }
}

impl Admission {
    /// Up to four partitions divide the window. A follower with more has leaders with many threads too.
    pub fn new(window: usize, partitions: usize) -> Admission {
        let (flows, backlogs, stirred) = Default::default();
        let window = window / partitions.min(4);
        Admission { window, flows, backlogs, stirred, queued: 0 }
    }

    pub fn queued(&self) -> usize {
        self.queued
    }

    pub fn queued_for(&self, client: ClientId, leader: NodeId) -> usize {
        self.flows.get(&(client, leader)).map_or(0, |flow| flow.queue.len())
    }

    /// Whether [`Admission::next`] may have a read.
    pub fn is_stirred(&self) -> bool {
        !self.stirred.is_empty()
    }

    /// Returns whether the read may go on at once. If not, it must be queued or ended. `round_trip` is to the leader.
    #[inline]
    pub fn admit(&mut self, read: &mut Read, leader: NodeId, round_trip: impl Fn() -> Millis) -> bool {
        let sharers = if self.queued > 0 { self.sharers(leader) } else { 0 };
        let flow = self.flow((read.client, leader), round_trip);
        flow.used_at = read.arrived_at();
        let is_admitted = flow.queue.is_empty() && flow.has_room(sharers);
        if is_admitted {
            flow.in_flight += 1;
            (read.admitted_to, read.queued_at) = (Some(leader), None);
        }
        is_admitted
    }

    pub fn queue(&mut self, mut read: Read, leader: NodeId, round_trip: impl Fn() -> Millis, now: Millis) {
        let id = (read.client, leader);
        read.queued_at = Some(now);
        let flow = self.flow(id, round_trip);
        flow.queue.push_back(read);
        if flow.queue.len() == 1 {
            self.backlogs.entry(leader).or_default().clients.push_front(id.0);
            self.stir(leader);
        }
        self.queued += 1;
    }

    /// Admits a queued read whose connection has room. The leaders take turns, and so do each leader's connections.
    pub fn next(&mut self) -> Option<Read> {
        while let Some(leader) = self.stirred.pop_front() {
            if let Some(read) = self.next_for(leader) {
                self.stirred.push_back(leader);
                return Some(read);
            }
        }
        None
    }

    fn next_for(&mut self, leader: NodeId) -> Option<Read> {
        let Backlog { clients, in_flight } = self.backlogs.get_mut(&leader)?;
        let flow_of = |client: &ClientId| &self.flows[&(*client, leader)];
        if *in_flight > 0 && *in_flight >= flow_of(clients.front()?).window / LEAST_COST {
            return None;
        }
        let skipped = clients.iter().position(|client| flow_of(client).has_room(clients.len()))?;
        clients.rotate_left(skipped);
        let client = clients.pop_front().expect("it was just found");
        let flow = self.flows.get_mut(&(client, leader)).expect("a flow with a queue is kept");
        let read = flow.queue.pop_front().expect("it has a queue");
        match flow.queue.len() {
            0 => flow.queue = VecDeque::new(),
            1..SHORT_QUEUE => clients.push_front(client),
            _ => clients.push_back(client),
        }
        flow.in_flight += 1;
        *in_flight += 1;
        self.queued -= 1;
        Some(Read { admitted_to: Some(leader), ..read })
    }

    /// The read has cost this much so far, and goes on.
    pub fn note_cost(&mut self, read: &Read, cost: usize) {
        if let Some(flow) = read.admitted_to.and_then(|leader| self.flows.get_mut(&(read.client, leader))) {
            flow.note_cost(cost);
        }
    }

    /// To be called once for each read that ends, with its cost if it was answered.
    #[inline]
    pub fn release(&mut self, read: &Read, cost: Option<usize>) {
        let Some(leader) = read.admitted_to else { return };
        let flow = self.flows.get_mut(&(read.client, leader)).expect("a flow with reads in flight is kept");
        flow.in_flight -= 1;
        if let Some(cost) = cost {
            flow.note_cost(cost);
        }
        if read.queued_at.is_some() {
            self.backlogs.entry(leader).and_modify(|backlog| backlog.in_flight -= 1);
        }
        if self.queued > 0 {
            self.stir(leader);
        }
    }

    /// Gives back the queued reads that should no longer wait for their leader, and forgets idle connections.
    pub fn tick(&mut self, should_leave: impl Fn(&Read, NodeId) -> bool, now: Millis) -> Vec<Read> {
        let mut leaving = Vec::new();
        for (&leader, backlog) in &mut self.backlogs {
            backlog.clients.retain(|&client| {
                let queue =
                    &mut self.flows.get_mut(&(client, leader)).expect("a flow with a queue is kept").queue;
                if queue.iter().any(|read| should_leave(read, leader)) {
                    let (left, kept): (VecDeque<_>, _) =
                        queue.drain(..).partition(|read| should_leave(read, leader));
                    *queue = kept;
                    leaving.extend(left);
                }
                !queue.is_empty()
            });
        }
        self.queued -= leaving.len();
        self.flows.retain(|_, flow| {
            flow.in_flight > 0 || !flow.queue.is_empty() || now < flow.used_at + FORGET_AFTER
        });
        leaving
    }

    fn sharers(&self, leader: NodeId) -> usize {
        self.backlogs.get(&leader).map_or(0, |backlog| backlog.clients.len())
    }

    #[inline]
    fn flow(&mut self, id: FlowId, round_trip: impl Fn() -> Millis) -> &mut Flow {
        self.flows.entry(id).or_insert_with(|| {
            let window = self.window * (1 + round_trip() / WINDOW_TIME) as usize;
            Flow {
                queue: VecDeque::new(),
                in_flight: 0,
                cost: FIRST_COST,
                is_opening: true,
                window,
                used_at: 0,
            }
        })
    }

    fn stir(&mut self, leader: NodeId) {
        if !self.stirred.contains(&leader) {
            self.stirred.push_back(leader);
        }
    }
}

#[cfg(test)]
mod tests {
    use liana_model::Key;

    use super::*;

    const LEADER: NodeId = 0;

    /// A follower's admission, and the reads that it has let through to the leaders.
    struct Follower {
        admission: Admission,
        sent: VecDeque<Read>,
    }

    impl Follower {
        fn new() -> Follower {
            Follower { admission: Admission::new(4 << 20, 1), sent: VecDeque::new() }
        }

        /// Returns how many of the reads went out at once.
        fn ask(&mut self, client: ClientId, leader: NodeId, count: usize) -> usize {
            let before = self.sent.len();
            for _ in 0..count {
                let mut read = Read::new(client, Default::default(), 0, Key::object(1), 0);
                match self.admission.admit(&mut read, leader, || 0) {
                    true => self.sent.push_back(read),
                    false => self.admission.queue(read, leader, || 0, 0),
                }
            }
            self.sent.len() - before
        }

        fn answer(&mut self, count: usize, cost: usize) {
            for _ in 0..count {
                self.admission.release(&self.sent.pop_front().unwrap(), Some(cost));
                self.sent.extend(std::iter::from_fn(|| self.admission.next()));
            }
        }
    }

    #[test]
    fn a_light_connection_waits_behind_one_window_however_many_crawlers_there_are() {
        for crawlers in [1, 4, 50, 500] {
            let mut follower = Follower::new();
            (1..=crawlers).for_each(|crawler| _ = follower.ask(crawler, LEADER, 100_000 / crawlers as usize));
            follower.answer(50_000, 100);
            assert!((900..=1024).contains(&follower.sent.len()), "{}", follower.sent.len());
            assert_eq!(follower.ask(999, LEADER, 1), 1);
        }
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
        assert_eq!(follower.admission.tick(|_, _| true, FORGET_AFTER).len(), 96);
        follower.answer(4, 100);
        follower.admission.tick(|_, _| true, FORGET_AFTER);
        assert!(follower.admission.flows.is_empty() && follower.admission.queued() == 0);
    }
}
