//! Takes a read through a partition's queues, in the order that [`reads`](crate::reads) describes, and sheds
//! it if a queue is full.

use std::collections::VecDeque;

use liana_health::Stage;
use liana_model::list::List;
use liana_model::{Millis, NodeId, Now};
use liana_protocol::resp::{Code, Error};

use super::PartitionState;
use crate::admission::LARGE_ANSWER;
use crate::gate::{self, Denial, Wait, Witnesses};
use crate::job::{AnswerContent, ReadJob};
use crate::reads::unanswered;
use crate::shared::{Gauge, PartitionView};

/// With this many reads waiting for one shard's watermark, further reads are shed.
pub(super) const MAX_AWAITING_FRESHNESS: usize = 16_384;

/// With this many reads waiting for leaders in all partitions, further misses are shed.
const MAX_MISSES: usize = 65_536;

/// Once an iteration has made this many bytes of answers, large hits wait for the next iteration.
const ITERATION_BYTES: usize = 1 << 20;
/// With this many reads waiting for admission in all partitions, further reads are shed, unless their
/// connection has fewer than [`FEW_QUEUED`] waiting. With twice as many, every further read is shed.
const MAX_QUEUED: usize = 65_536;
const FEW_QUEUED: usize = 64;
/// At this rate the fullest queues are failed in 16 iterations, well within the slack between a read's
/// deadline and five seconds.
const FAILURES_PER_ITERATION: usize = 2 * MAX_QUEUED / 16;

impl PartitionState {
    /// The first step of every read, and the step to which it returns after any wait: asks the [gate], and does as it says.
    #[inline]
    pub(super) fn read(&mut self, mut read: Box<ReadJob>, view: &PartitionView) {
        if read.awaited_until <= self.context.now.steady {
            return read.fail(&Error::timeout_has_passed(), &mut self.context);
        }
        let facts = self.context.facts(read.shard, read.key, view);
        if let Some(seen) = gate::seen_before_fallback(&read.demand, &facts) {
            read.demand.seen = seen;
        }
        if let Some(asked_at) = &mut read.atomic_from {
            *asked_at = facts.freshness.watermark.version;
            if read.attempt > 0 {
                self.old_states.watch(read.key, self.context.now);
            }
        }
        let witnesses = Witnesses::judge(&read.witnesses, |entry| self.context.shared.fate_of(entry));
        match gate::may_read(&read.demand, &facts, witnesses) {
            verdict @ (Ok(())
            | Err(Denial::Wait(Wait::NewerState | Wait::Source | Wait::Stream | Wait::Load)))
                if read.for_scan().is_some() =>
            {
                let request = read.for_scan().expect("the guard has checked it");
                self.type_scans.judged(request, verdict.is_ok(), view, &mut self.context)
            }
            Ok(()) if read.atomic_from.is_some() && view.ledger(read.shard).is_none() => {
                self.await_ledger(read)
            }
            Ok(()) if read.attempt > 0 => self.look_for_old_state(read, view),
            Ok(()) | Err(Denial::Wait(Wait::NewerState | Wait::Source)) => self.look_for(read, false, view),
            Err(Denial::Wait(Wait::Stream | Wait::Load)) => self.look_for(read, true, view),
            Err(Denial::Wait(Wait::Watermark)) => self.await_watermark(read, view),
            Err(Denial::Wait(Wait::Witnesses)) => self.await_witnesses(read),
            Err(Denial::Refuse(refusal)) => read.deny(refusal, &mut self.context),
        }
    }

    /// Answers a later attempt of an `ATOMIC` command from the earliest state that will do.
    #[cold]
    fn look_for_old_state(&mut self, read: Box<ReadJob>, view: &PartitionView) {
        let state = self.old_states.earliest_from(read.shard, read.key, read.old_state_from, view);
        let visible = state.and_then(|state| read.may_see(state, view, &self.context).ok());
        if !visible.is_some_and(|visible| read.answer_from(Ok(visible), None, &mut self.context)) {
            self.look_for(read, false, view);
        }
    }

    /// Answers the read from the cache or from a leader, once it is admitted.
    #[inline]
    fn look_for(&mut self, read: Box<ReadJob>, is_held: bool, view: &PartitionView) {
        let Some(read) = self.admit(read, is_held, view) else { return };
        // A hit that came here only because its partition's cache was being changed is not shed on account of
        // the misses.
        if self.misses_waiting() < MAX_MISSES || is_plain_hit(&read, view, self.context.now) {
            self.misses.read(read, view, &mut self.context)
        } else {
            self.shed(&read)
        }
    }

    fn await_watermark(&mut self, read: Box<ReadJob>, view: &PartitionView) {
        let queue = &mut self.freshness_queues[usize::from(read.shard)];
        if view.topology.is_removed(view.me) {
            let error =
                Code::Unavailable.because("this follower has been removed from the cluster; use another");
            read.fail(&error, &mut self.context);
        } else if self.deep_pipelines.gives_up(&read, &self.context) {
            read.deny(Wait::Watermark, &mut self.context);
        } else if queue.len() < MAX_AWAITING_FRESHNESS {
            self.shards_to_check.insert(read.shard);
            queue.hold(read, &mut self.context);
        } else {
            self.shed(&read);
        }
    }

    /// Opens the streams of the witnesses' shards, and keeps the read until the next tick.
    #[cold]
    fn await_witnesses(&mut self, mut read: Box<ReadJob>) {
        if read.deadline <= self.context.now.steady {
            return read.deny(Wait::Witnesses, &mut self.context);
        }
        if self.awaiting_witnesses.len() >= MAX_AWAITING_FRESHNESS {
            return self.shed(&read);
        }
        for shard in read.witnesses.iter().filter_map(|entry| entry.shard()) {
            if self.witness_shards.insert(shard) {
                self.context.need_stream(shard);
            }
        }
        read.enter(Stage::Freshness, self.context.now);
        self.awaiting_witnesses.push(read);
    }

    pub(super) fn shed(&mut self, read: &ReadJob) {
        self.context.activity.shed.queue_full += read.parts.len() as u64;
        read.fail(
            &Code::Overloaded.because("this follower has too many reads waiting; try again later"),
            &mut self.context,
        );
    }

    /// Returns the read if it may proceed at once. Otherwise queues or sheds it.
    #[inline]
    fn admit(&mut self, mut read: Box<ReadJob>, is_held: bool, view: &PartitionView) -> Option<Box<ReadJob>> {
        let context = &mut self.context;
        if context.answer_bytes > ITERATION_BYTES && is_large_hit(&read, view, context.now) {
            self.defer_large_hit(read);
            return None;
        }
        // A read that cannot be sent now is not counted against the window, where it would displace reads
        // that can.
        if read.admitted_to.is_some() || is_held {
            return Some(read);
        }
        let Some(leader) = context.source(read.shard).node() else { return Some(read) };
        let round_trip = || view.topology.distance(view.me, leader);
        if context.admission.admit(&mut read, leader, round_trip) || is_plain_hit(&read, view, context.now) {
            return Some(read);
        }
        self.queue(read, leader, round_trip);
        None
    }

    /// How many reads are waiting for admission in this partition.
    pub(super) fn queued(&self) -> usize {
        self.context.admission.queued() + self.large_hits.len() + self.overdue.len()
    }

    /// Resumes the queued reads that may proceed. The watermark may have fallen while they waited, so their
    /// freshness is checked again.
    pub(super) fn admit_queued(&mut self, view: &PartitionView, now: Now) {
        for read in self.misses.divert_queued(&mut self.context) {
            self.read(read, view);
        }
        let mut last_client = None;
        while let Some(read) = self.context.admission.next(now.steady) {
            if last_client != Some(read.client) {
                last_client = Some(read.client);
                let wait = read.queued_at.map_or(0, |at| now.since(at));
                self.context.answer(read.client, AnswerContent::Queued(wait));
            }
            self.read(read, view);
        }
        // Every iteration answers at least one deferred large hit, however much else it has answered.
        self.context.answer_bytes = self.context.answer_bytes.min(ITERATION_BYTES);
        while self.context.answer_bytes <= ITERATION_BYTES
            && let Some(read) = self.large_hits.pop()
        {
            self.read(read, view);
        }
    }

    /// Removes the queued reads that have passed their deadline, and requeues those whose shard has changed
    /// its source.
    pub(super) fn review_queued(&mut self, view: &PartitionView, now: Now) {
        let sources = &self.context.sources;
        let is_late = |read: &ReadJob| read.deadline <= now.steady;
        for read in self.context.admission.tick(|shard| sources[usize::from(shard)].node(), now.steady) {
            if is_late(&read) {
                self.overdue.push_back(read);
            } else {
                self.read(read, view);
            }
        }
        for read in self.large_hits.take_if(is_late).iter() {
            self.shed(read);
        }
        self.review_awaiting_ledgers(view);
        self.old_states.tick(now);
        self.witness_shards.clear();
        for read in std::mem::take(&mut self.awaiting_witnesses) {
            self.read(read, view);
        }
    }

    /// A pipeline's reads all time out together, and failing 65,536 of them in one iteration would take 50
    /// ms.
    pub(super) fn fail_some_overdue(&mut self) {
        if self.overdue.is_empty() {
            return;
        }
        for read in self.overdue.drain(..self.overdue.len().min(FAILURES_PER_ITERATION)) {
            read.fail(&unanswered(read.shard, &self.context), &mut self.context);
        }
        if self.overdue.is_empty() {
            self.overdue = VecDeque::new();
        }
    }

    fn queue(&mut self, mut read: Box<ReadJob>, leader: NodeId, round_trip: impl Fn() -> Millis) {
        read.enter(Stage::Admission, self.context.now);
        let has_few = self.context.admission.queued_for(read.client, leader) < FEW_QUEUED;
        if self.has_queued(if has_few { 2 * MAX_QUEUED } else { MAX_QUEUED }) {
            self.shed(&read)
        } else {
            self.context.admission.queue(read, leader, round_trip, self.context.now.steady)
        }
    }

    #[cold]
    fn defer_large_hit(&mut self, mut read: Box<ReadJob>) {
        if self.has_queued(MAX_QUEUED) {
            return self.shed(&read);
        }
        self.context.admission.release(&read, None);
        read.admitted_to = None;
        read.enter(Stage::Follower, self.context.now);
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

/// Whether the cache can answer every part of the read now.
#[cold]
fn is_plain_hit(read: &ReadJob, view: &PartitionView, now: Now) -> bool {
    let answers = |state: &[u8]| {
        read.key.is_object()
            || read.parts.iter().all(|(_, query)| query.select(&List::decode(state)).is_some())
    };
    !view.shard(read.shard).is_held(now.steady) && view.cache.peek(read.shard, read.key).is_some_and(answers)
}
