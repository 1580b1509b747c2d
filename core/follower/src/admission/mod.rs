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

mod large_hits;
#[cfg(test)]
mod tests;

use std::collections::{BTreeSet, VecDeque};

use liana_model::{Map, Millis, NodeId, ShardId};

pub use self::large_hits::{LARGE_ANSWER, LargeHits};
use crate::job::{ClientId, ReadJob};
use crate::timeouts::FLOW_EXPIRY;

/// A far leader gets one more window for each multiple of this time in the round trip.
const WINDOW_TIME: Millis = 5;
/// A leader takes about as long over the smallest read as over this many bytes of a large one.
const MIN_COST: usize = 4 << 10;
const INITIAL_COST: usize = 1 << 20;
const MAX_COST: usize = 4 << 20;
/// However many connections have a queue, each may have this much at the leader, and always one read.
const MIN_SHARE: usize = 8 * MIN_COST;
/// Each answer moves the estimate of a connection's cost by this fraction of the difference.
const COST_WEIGHT: usize = 16;
/// Until an answer confirms the first estimate, each answer divides the estimate by at least this, and leaves it at most this
/// many times the answer's own cost.
const CALIBRATION_FACTOR: usize = 4;
/// A connection with a shorter queue than this goes before the others, and may have this many small reads at the leader.
const SHORT_QUEUE: usize = 32;

type FlowId = (ClientId, NodeId);

/// One connection's reads from one leader.
struct Flow {
    /// The reads are boxed, so that a long queue grows and empties without copying megabytes in one turn.
    queue: VecDeque<Box<ReadJob>>,
    in_flight: usize,
    cost: usize,
    is_calibrating: bool,
    /// When a read last left the queue while the flow was opening. Until then, reads waited for the estimate to fall.
    calibrated_at: Millis,
    /// It has a queue but no room, so it has no turn until one of its reads ends.
    is_blocked: bool,
    /// No queued read has an earlier deadline.
    first_deadline: Millis,
    window: usize,
    used_at: Millis,
}

/// The flows that have a queue for one leader.
#[derive(Default)]
struct Backlog {
    /// How many there are.
    queued_flows: usize,
    /// Those that are not blocked, in the order of their turns.
    round_robin: VecDeque<ClientId>,
    /// Every queued read is of one of these shards.
    shards: BTreeSet<ShardId>,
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
    ready_leaders: VecDeque<NodeId>,
    queued: usize,
}

impl Flow {
    #[inline]
    fn note_cost(&mut self, cost: usize) {
        let cost = cost.clamp(MIN_COST, MAX_COST);
        self.is_calibrating &= cost <= self.cost / CALIBRATION_FACTOR;
        self.cost = match self.is_calibrating {
            true => (self.cost / CALIBRATION_FACTOR).min(cost * CALIBRATION_FACTOR),
            false => (self.cost * (COST_WEIGHT - 1) + cost) / COST_WEIGHT,
        };
    }

    /// Moves the reads that may not stay in the queue to `leaving`.
    fn keep_queued(&mut self, stays: impl Fn(&ReadJob) -> bool, leaving: &mut VecDeque<Box<ReadJob>>) {
        // Reads mostly leave in the order in which they came, and then the others need not be moved.
        let first_to_stay = self.queue.iter().position(|read| stays(read)).unwrap_or(self.queue.len());
        leaving.extend(self.queue.drain(..first_to_stay));
        if !self.queue.iter().all(|read| stays(read)) {
            let (kept, left): (VecDeque<_>, VecDeque<_>) = self.queue.drain(..).partition(|read| stays(read));
            self.queue = kept;
            leaving.extend(left);
        }
        self.first_deadline = self.queue.iter().map(|read| read.deadline).min().unwrap_or(Millis::MAX);
    }

    fn has_room(&self, queued_flows: usize) -> bool {
        let least = if self.queue.len() < SHORT_QUEUE { SHORT_QUEUE * MIN_COST } else { MIN_SHARE };
        let share = (self.window / queued_flows.max(1)).max(least);
        self.in_flight == 0 || (self.in_flight + 1) * self.cost <= share
    }
}

impl Backlog {
    fn schedule(&mut self, client: ClientId, flow: &Flow) {
        if flow.queue.len() < SHORT_QUEUE {
            self.round_robin.push_front(client);
        } else {
            self.round_robin.push_back(client);
        }
    }

    /// The flow's queue has become empty.
    fn remove(&mut self, flow: &mut Flow) {
        flow.queue = VecDeque::new();
        flow.is_blocked = false;
        flow.first_deadline = Millis::MAX;
        self.queued_flows -= 1;
    }
}

impl Admission {
    /// Up to four partitions divide the window. A follower with more has leaders with many threads too.
    pub fn new(window: usize, partitions: usize) -> Admission {
        let (flows, backlogs, ready_leaders) = Default::default();
        let window = window / partitions.min(4);
        Admission { window, flows, backlogs, ready_leaders, queued: 0 }
    }

    pub fn queued(&self) -> usize {
        self.queued
    }

    pub fn queued_for(&self, client: ClientId, leader: NodeId) -> usize {
        self.flows.get(&(client, leader)).map_or(0, |flow| flow.queue.len())
    }

    /// Whether [`Admission::next`] may have a read.
    pub fn may_have_next(&self) -> bool {
        !self.ready_leaders.is_empty()
    }

    /// Returns whether the read may go on at once. If not, it must be queued or ended. `round_trip` is to the leader.
    #[inline]
    pub fn admit(&mut self, read: &mut ReadJob, leader: NodeId, round_trip: impl Fn() -> Millis) -> bool {
        let queued_flows = if self.queued > 0 { self.queued_flows(leader) } else { 0 };
        let flow = self.flow((read.client, leader), round_trip);
        flow.used_at = read.arrived_at();
        let is_admitted = flow.queue.is_empty() && flow.has_room(queued_flows);
        if is_admitted {
            flow.in_flight += 1;
            (read.admitted_to, read.queued_at) = (Some(leader), None);
        }
        is_admitted
    }

    pub fn queue(&mut self, mut read: ReadJob, leader: NodeId, round_trip: impl Fn() -> Millis, now: Millis) {
        let (client, shard) = (read.client, read.shard);
        read.queued_at = Some(now);
        let flow = self.flow((client, leader), round_trip);
        flow.first_deadline = flow.first_deadline.min(read.deadline);
        flow.queue.push_back(Box::new(read));
        let is_first = flow.queue.len() == 1;
        let backlog = self.backlogs.entry(leader).or_default();
        backlog.shards.insert(shard);
        if is_first {
            backlog.queued_flows += 1;
            backlog.round_robin.push_front(client);
            self.mark_ready(leader);
        }
        self.queued += 1;
    }

    /// Admits a queued read whose connection has room. The leaders take turns, and so do each leader's connections.
    ///
    /// The read's `queued_at` leaves out its wait for a new connection's first answers, which is no sign of a backlog.
    pub fn next(&mut self, now: Millis) -> Option<ReadJob> {
        while let Some(leader) = self.ready_leaders.pop_front() {
            if let Some(read) = self.next_for(leader, now) {
                self.ready_leaders.push_back(leader);
                return Some(read);
            }
        }
        None
    }

    fn next_for(&mut self, leader: NodeId, now: Millis) -> Option<ReadJob> {
        let backlog = self.backlogs.get_mut(&leader)?;
        loop {
            let client = *backlog.round_robin.front()?;
            let flow = self.flows.get_mut(&(client, leader)).expect("a flow with a queue is kept");
            if backlog.in_flight > 0 && backlog.in_flight >= flow.window / MIN_COST {
                return None;
            }
            backlog.round_robin.pop_front();
            if !flow.has_room(backlog.queued_flows) {
                flow.is_blocked = true;
                continue;
            }
            let read = flow.queue.pop_front().expect("it has a queue");
            if flow.queue.is_empty() {
                backlog.remove(flow);
            } else {
                backlog.schedule(client, flow);
            }
            if flow.is_calibrating {
                flow.calibrated_at = now;
            }
            flow.in_flight += 1;
            backlog.in_flight += 1;
            self.queued -= 1;
            let queued_at = read.queued_at.max(Some(flow.calibrated_at));
            return Some(ReadJob { admitted_to: Some(leader), queued_at, ..*read });
        }
    }

    /// The read has cost this much so far, and goes on.
    pub fn note_cost(&mut self, read: &ReadJob, cost: usize) {
        if let Some(flow) = read.admitted_to.and_then(|leader| self.flows.get_mut(&(read.client, leader))) {
            flow.note_cost(cost);
        }
    }

    /// To be called once for each read that ends, with its cost if it was answered.
    #[inline]
    pub fn release(&mut self, read: &ReadJob, cost: Option<usize>) {
        let Some(leader) = read.admitted_to else { return };
        let flow = self.flows.get_mut(&(read.client, leader)).expect("a flow with reads in flight is kept");
        flow.in_flight -= 1;
        if let Some(cost) = cost {
            flow.note_cost(cost);
        }
        if read.queued_at.is_some() || flow.is_blocked {
            let backlog = self.backlogs.get_mut(&leader).expect("a backlog is never removed");
            if read.queued_at.is_some() {
                backlog.in_flight -= 1;
            }
            if std::mem::take(&mut flow.is_blocked) {
                backlog.schedule(read.client, flow);
            }
        }
        if self.queued > 0 {
            self.mark_ready(leader);
        }
    }

    /// Gives back the queued reads whose time is up, or whose shard has another source by now. Forgets idle connections.
    ///
    /// To look at every queued read can take tens of milliseconds, so a queue is searched only if it may hold such a read.
    pub fn tick(
        &mut self,
        source_of: impl Fn(ShardId) -> Option<NodeId>,
        now: Millis,
    ) -> VecDeque<Box<ReadJob>> {
        let mut leaving = VecDeque::new();
        for (&leader, backlog) in &mut self.backlogs {
            let shards_before = backlog.shards.len();
            backlog.shards.retain(|&shard| backlog.queued_flows > 0 && source_of(shard) == Some(leader));
            if backlog.queued_flows == 0 {
                continue;
            }
            let has_lost_a_shard = backlog.shards.len() < shards_before;
            let stays = |read: &ReadJob| now < read.deadline && source_of(read.shard) == Some(leader);
            for (_, flow) in
                self.flows.iter_mut().filter(|(id, flow)| id.1 == leader && !flow.queue.is_empty())
            {
                if has_lost_a_shard || flow.first_deadline <= now {
                    flow.keep_queued(stays, &mut leaving);
                    if flow.queue.is_empty() {
                        backlog.remove(flow);
                    }
                }
            }
            backlog.round_robin.retain(|&client| !self.flows[&(client, leader)].queue.is_empty());
        }
        self.queued -= leaving.len();
        self.flows.retain(|_, flow| {
            flow.in_flight > 0 || !flow.queue.is_empty() || now < flow.used_at + FLOW_EXPIRY
        });
        leaving
    }

    fn queued_flows(&self, leader: NodeId) -> usize {
        self.backlogs.get(&leader).map_or(0, |backlog| backlog.queued_flows)
    }

    #[inline]
    fn flow(&mut self, id: FlowId, round_trip: impl Fn() -> Millis) -> &mut Flow {
        self.flows.entry(id).or_insert_with(|| {
            let window = self.window * (1 + round_trip() / WINDOW_TIME) as usize;
            Flow {
                queue: VecDeque::new(),
                in_flight: 0,
                cost: INITIAL_COST,
                is_calibrating: true,
                calibrated_at: 0,
                is_blocked: false,
                first_deadline: Millis::MAX,
                window,
                used_at: 0,
            }
        })
    }

    fn mark_ready(&mut self, leader: NodeId) {
        if !self.ready_leaders.contains(&leader) {
            self.ready_leaders.push_back(leader);
        }
    }
}
