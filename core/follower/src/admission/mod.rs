//! Fair queueing: shares each leader among a follower's connections.
//!
//! A leader answers misses in the order in which they arrive. If one connection could send it everything at
//! once, every other connection's misses would wait behind those. So the queues are kept in the follower, one
//! for each *flow*, which is one connection's reads from one leader. Only a *window* of a few milliseconds'
//! work is at the leader. The flows that have a queue divide the window equally, and are served round-robin.
//! A connection that asks for little never fills its share, so its reads are sent at once and wait behind one
//! window at most.
//!
//! Work is counted in bytes, but the size of an answer is unknown until it arrives. So a read is assumed to
//! cost what its flow's recent reads did. A new flow's reads are assumed to be large, and the estimate falls
//! within a few answers if they prove small.
//!
//! Each leader has its own window, so a leader that has stalled delays no read from another leader. A short
//! queue that is stuck behind such a leader may use the window of the region's [second copy](crate::reads).

mod flow;
mod large_hits;
#[cfg(test)]
mod tests;

use std::collections::{BTreeSet, VecDeque};

use liana_model::{Map, Millis, NodeId, ShardId};

use self::flow::{Flow, MIN_COST, SHORT_QUEUE};
pub use self::large_hits::{LARGE_ANSWER, LargeHits};
use crate::job::{ClientId, ReadJob};
use crate::timeouts::FLOW_EXPIRY;

/// A remote leader's window grows by one local window for each multiple of this time in the round trip.
const WINDOW_TIME: Millis = 5;
/// The window is divided among the partitions, but into no more shares than this, because a follower with
/// more partitions has leaders with many threads too.
const MAX_WINDOW_SHARES: usize = 4;

type FlowId = (ClientId, NodeId);

/// The flows that have a queue for one leader.
#[derive(Default)]
struct Backlog {
    queued_flows: BTreeSet<ClientId>,
    /// The flows that are not blocked, in the order in which they will be served.
    round_robin: VecDeque<ClientId>,
    /// Every queued read is of one of these shards.
    shards: BTreeSet<ShardId>,
    /// How many reads that have left these queues are in flight. This limits the flows only if there are so
    /// many that their minimum shares add up to more than the window.
    in_flight: usize,
}

/// The flows of one partition.
pub struct Admission {
    /// This partition's share of a local leader's window.
    window: usize,
    flows: Map<FlowId, Flow>,
    backlogs: Map<NodeId, Backlog>,
    /// The leaders for which a queued read may now have room.
    ready_leaders: VecDeque<NodeId>,
    queued: usize,
}

impl Backlog {
    /// Puts the flow into the round-robin: at the front if its queue is short, and otherwise at the back.
    fn schedule(&mut self, client: ClientId, flow: &Flow) {
        if flow.queue.len() < SHORT_QUEUE {
            self.round_robin.push_front(client);
        } else {
            self.round_robin.push_back(client);
        }
    }

    /// Notes that the flow's queue has become empty, and frees it.
    fn remove(&mut self, client: ClientId, flow: &mut Flow) {
        flow.queue = VecDeque::new();
        flow.is_blocked = false;
        flow.first_deadline = Millis::MAX;
        self.queued_flows.remove(&client);
    }
}

impl Admission {
    /// `window` is a local leader's window for the whole follower.
    pub fn new(window: usize, partitions: usize) -> Admission {
        let window = window / partitions.min(MAX_WINDOW_SHARES);
        Admission {
            window,
            flows: Map::default(),
            backlogs: Map::default(),
            ready_leaders: VecDeque::new(),
            queued: 0,
        }
    }

    pub fn queued(&self) -> usize {
        self.queued
    }

    pub fn queued_for(&self, client: ClientId, leader: NodeId) -> usize {
        self.flows.get(&(client, leader)).map_or(0, |flow| flow.queue.len())
    }

    pub fn has_queue_for(&self, leader: NodeId) -> bool {
        self.queued_flows(leader) > 0
    }

    /// Whether [`Admission::next`] may have a read.
    pub fn may_have_next(&self) -> bool {
        !self.ready_leaders.is_empty()
    }

    /// Returns whether the read may proceed at once. If not, the caller must queue or end it. `round_trip` is
    /// to the leader.
    #[inline]
    pub fn admit(&mut self, read: &mut ReadJob, leader: NodeId, round_trip: impl Fn() -> Millis) -> bool {
        let queued_flows = if self.queued > 0 { self.queued_flows(leader) } else { 0 };
        let flow = self.flow((read.client, leader), round_trip);
        flow.used_at = read.arrived_at;
        let is_admitted = flow.queue.is_empty() && flow.has_room(queued_flows);
        if is_admitted {
            flow.in_flight += 1;
            read.admitted_to = Some(leader);
            read.queued_at = None;
        }
        is_admitted
    }

    pub fn queue(
        &mut self,
        mut read: Box<ReadJob>,
        leader: NodeId,
        round_trip: impl Fn() -> Millis,
        now: Millis,
    ) {
        let client = read.client;
        let shard = read.shard;
        read.queued_at = Some(now);
        let flow = self.flow((client, leader), round_trip);
        flow.first_deadline = flow.first_deadline.min(read.deadline);
        flow.queue.push_back(read);
        let is_first = flow.queue.len() == 1;
        let backlog = self.backlogs.entry(leader).or_default();
        backlog.shards.insert(shard);
        if is_first {
            backlog.queued_flows.insert(client);
            backlog.round_robin.push_front(client);
            self.mark_ready(leader);
        }
        self.queued += 1;
    }

    /// Admits a queued read whose flow has room. Leaders are served round-robin, and so are the flows of each
    /// leader.
    ///
    /// The read's `queued_at` excludes its wait for a new flow's calibration, because that wait is no sign of
    /// a backlog.
    pub fn next(&mut self, now: Millis) -> Option<Box<ReadJob>> {
        while let Some(leader) = self.ready_leaders.pop_front() {
            if let Some(read) = self.next_for(leader, now) {
                self.ready_leaders.push_back(leader);
                return Some(read);
            }
        }
        None
    }

    fn next_for(&mut self, leader: NodeId, now: Millis) -> Option<Box<ReadJob>> {
        let backlog = self.backlogs.get_mut(&leader)?;
        loop {
            let client = *backlog.round_robin.front()?;
            let flow = self.flows.get_mut(&(client, leader)).expect("a flow with a queue is kept");
            if backlog.in_flight > 0 && backlog.in_flight >= flow.window / MIN_COST {
                return None;
            }
            backlog.round_robin.pop_front();
            if !flow.has_room(backlog.queued_flows.len()) {
                flow.is_blocked = true;
                continue;
            }
            let mut read = flow.queue.pop_front().expect("it has a queue");
            if flow.queue.is_empty() {
                backlog.remove(client, flow);
            } else {
                backlog.schedule(client, flow);
            }
            if flow.is_calibrating {
                flow.calibrated_at = now;
            }
            flow.in_flight += 1;
            backlog.in_flight += 1;
            self.queued -= 1;
            read.queued_at = read.queued_at.max(Some(flow.calibrated_at));
            read.admitted_to = Some(leader);
            return Some(read);
        }
    }

    /// The flows that have a queue which is too short to be a backlog of their own making, in a fixed order.
    pub fn short_queues(&self) -> Vec<FlowId> {
        let flows = self
            .backlogs
            .iter()
            .flat_map(|(&leader, it)| it.queued_flows.iter().map(move |&client| (client, leader)));
        let mut short = Vec::from_iter(flows.filter(|id| self.flows[id].queue.len() < SHORT_QUEUE));
        short.sort_unstable();
        short
    }

    pub fn first_queued(&self, id: FlowId) -> Option<&ReadJob> {
        self.flows.get(&id)?.queue.front().map(Box::as_ref)
    }

    /// Admits the flow's first read to another local leader, if its connection has room there.
    pub fn admit_first_to(&mut self, id: FlowId, other: NodeId) -> Option<Box<ReadJob>> {
        let mut read = self.flows.get_mut(&id)?.queue.pop_front()?;
        let is_admitted = self.admit(&mut read, other, || 0);
        let flow = self.flows.get_mut(&id).expect("it had a queue");
        if !is_admitted {
            flow.queue.push_front(read);
            return None;
        }
        if flow.queue.is_empty() {
            let backlog = self.backlogs.get_mut(&id.1).expect("a backlog is never removed");
            backlog.remove(id.0, flow);
            backlog.round_robin.retain(|&client| client != id.0);
        }
        self.queued -= 1;
        Some(read)
    }

    /// Notes what an unfinished read has cost so far.
    pub fn note_cost(&mut self, read: &ReadJob, cost: usize) {
        if let Some(flow) = read.admitted_to.and_then(|leader| self.flows.get_mut(&(read.client, leader))) {
            flow.note_cost(cost);
        }
    }

    /// Frees the read's place in the window. Call this once for each read that ends, with its cost if it was
    /// answered.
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

    /// Returns the queued reads that have passed their deadline, or whose shard has changed its source.
    /// Forgets idle flows.
    ///
    /// Looking at every queued read can take tens of milliseconds, so a queue is searched only if it may hold
    /// such a read.
    pub fn tick(
        &mut self,
        source_of: impl Fn(ShardId) -> Option<NodeId>,
        now: Millis,
    ) -> VecDeque<Box<ReadJob>> {
        let mut leaving = VecDeque::new();
        for (&leader, backlog) in &mut self.backlogs {
            let shards_before = backlog.shards.len();
            backlog
                .shards
                .retain(|&shard| !backlog.queued_flows.is_empty() && source_of(shard) == Some(leader));
            if backlog.queued_flows.is_empty() {
                continue;
            }
            let has_lost_a_shard = backlog.shards.len() < shards_before;
            let stays = |read: &ReadJob| now < read.deadline && source_of(read.shard) == Some(leader);
            for (&(client, _), flow) in
                self.flows.iter_mut().filter(|(id, flow)| id.1 == leader && !flow.queue.is_empty())
            {
                if has_lost_a_shard || flow.first_deadline <= now {
                    flow.keep_queued(stays, &mut leaving);
                    if flow.queue.is_empty() {
                        backlog.remove(client, flow);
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
        self.backlogs.get(&leader).map_or(0, |backlog| backlog.queued_flows.len())
    }

    #[inline]
    fn flow(&mut self, id: FlowId, round_trip: impl Fn() -> Millis) -> &mut Flow {
        self.flows
            .entry(id)
            .or_insert_with(|| Flow::new(self.window * (1 + round_trip() / WINDOW_TIME) as usize))
    }

    fn mark_ready(&mut self, leader: NodeId) {
        if !self.ready_leaders.contains(&leader) {
            self.ready_leaders.push_back(leader);
        }
    }
}
