//! Lets each read that is fresh enough wait for its connection's turn: at the leader, or at this thread if it is a large hit.

use std::collections::VecDeque;

use liana_model::{Millis, NodeId, Now};
use liana_protocol::resp::Code;

use super::{PartitionState, is_plain_hit};
use crate::admission::LARGE_ANSWER;
use crate::job::{AnswerContent, ReadJob};
use crate::shared::{Gauge, PartitionView};

/// Once a turn has made this many bytes of answers, large hits wait for the next.
const ITERATION_BYTES: usize = 1 << 20;
/// With this many reads queued in all partitions, further ones are shed, unless their connection has only a few queued.
/// With twice as many, all are.
const MAX_QUEUED: usize = 65_536;
const FEW_QUEUED: usize = 64;
/// The fullest queues are failed in 16 turns, which is well within the time between a read's deadline and its five seconds.
const FAILURES_PER_ITERATION: usize = 2 * MAX_QUEUED / 16;

impl PartitionState {
    /// Gives the read back if it may go on at once.
    #[inline]
    pub(super) fn admit(&mut self, mut read: ReadJob, view: &PartitionView) -> Option<ReadJob> {
        let context = &mut self.context;
        if context.answer_bytes > ITERATION_BYTES && is_large_hit(&read, view, context.now) {
            self.defer_large_hit(read);
            return None;
        }
        let is_held = view.shard(read.shard).reads_held.contains(&context.now.steady);
        // A read that cannot be sent now would only take the room of those that can.
        let leader = context.source(read.shard).node().filter(|_| read.admitted_to.is_none() && !is_held);
        let Some(leader) = leader else { return Some(read) };
        let round_trip = || view.topology.distance(view.me, leader);
        if context.admission.admit(&mut read, leader, round_trip) || is_plain_hit(&read, view, context.now) {
            return Some(read);
        }
        self.queue(read, leader, round_trip);
        None
    }

    /// The count is for this partition alone.
    pub(super) fn queued(&self) -> usize {
        self.context.admission.queued() + self.large_hits.len() + self.overdue.len()
    }

    /// The watermark may have fallen while a read was queued, so the read passes its gate again.
    pub(super) fn admit_queued(&mut self, view: &PartitionView, now: Now) {
        let mut last = None;
        while let Some(read) = self.context.admission.next(now.steady) {
            if last.replace(read.client) != Some(read.client) {
                self.context
                    .answer(read.client, AnswerContent::Queued(read.queued_at.map_or(0, |at| now.since(at))));
            }
            self.check_freshness(read, view);
        }
        // The large hits that were put off get some of every turn, however much else the turn has answered.
        self.context.answer_bytes = self.context.answer_bytes.min(ITERATION_BYTES);
        while self.context.answer_bytes <= ITERATION_BYTES
            && let Some(read) = self.large_hits.pop()
        {
            self.check_freshness(read, view);
        }
    }

    /// Takes out the queued reads whose time is up, and moves those whose shard has another source by now.
    pub(super) fn review_queued(&mut self, view: &PartitionView, now: Now) {
        let (sources, is_late) = (&self.context.sources, |read: &ReadJob| read.deadline <= now.steady);
        for read in self.context.admission.tick(|shard| sources[usize::from(shard)].node(), now.steady) {
            if is_late(&read) {
                self.overdue.push_back(read);
            } else {
                self.check_freshness(*read, view);
            }
        }
        self.large_hits.take_if(is_late).iter().for_each(|read| self.shed(read));
    }

    /// A pipeline's reads all run out of time together, and to fail 65,536 of them would take one turn 50 ms.
    pub(super) fn fail_some_overdue(&mut self) {
        if self.overdue.is_empty() {
            return;
        }
        for read in self.overdue.drain(..self.overdue.len().min(FAILURES_PER_ITERATION)) {
            let reason = format!("the leader of shard {} is too busy; try again later", read.shard);
            read.fail(&Code::Overloaded.because(reason), &mut self.context);
        }
        if self.overdue.is_empty() {
            self.overdue = VecDeque::new();
        }
    }

    fn queue(&mut self, read: ReadJob, leader: NodeId, round_trip: impl Fn() -> Millis) {
        let has_few = self.context.admission.queued_for(read.client, leader) < FEW_QUEUED;
        match self.has_queued(if has_few { 2 * MAX_QUEUED } else { MAX_QUEUED }) {
            true => self.shed(&read),
            false => self.context.admission.queue(read, leader, round_trip, self.context.now.steady),
        }
    }

    #[cold]
    fn defer_large_hit(&mut self, mut read: ReadJob) {
        if self.has_queued(MAX_QUEUED) {
            return self.shed(&read);
        }
        self.context.admission.release(&read, None);
        read.admitted_to = None;
        self.large_hits.push(read);
    }

    fn has_queued(&self, count: usize) -> bool {
        self.queued() + self.context.usage.others(Gauge::Queued) >= count
    }
}

#[cold]
fn is_large_hit(read: &ReadJob, view: &PartitionView, now: Now) -> bool {
    let is_large = |state: &[u8]| state.len() * read.parts.len() > LARGE_ANSWER;
    view.cache.peek(read.shard, read.key).is_some_and(is_large) && is_plain_hit(read, view, now)
}
