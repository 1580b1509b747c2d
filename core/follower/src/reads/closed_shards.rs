//! Answers the misses of a region that was cut off while a bulk load had closed its replicas.
//!
//! Such a replica cannot learn how the load has ended, and sends no fills. But promise 7 still holds for the items that the
//! load leaves alone, so it answers a hedge for any of those. The answer is not cached. It is true on both sides of the load,
//! so it also serves if the region's other shards have opened.

use liana_model::{ShardId, Version};
use liana_protocol::peer::{Hedge, HedgeAnswer, Message, may_be_truncated};

use super::Misses;
use super::pages::{Pages, Paging};
use super::replies::too_large;
use crate::context::PartitionContext;
use crate::job::ReadJob;
use crate::shared::{ItemState, PartitionView, visible_state};
use crate::source::closed_for_load;

/// A read for a closed replica.
pub(super) struct ClosedRead {
    read: Box<ReadJob>,
    /// The follower's watermark when the read was first sent.
    watermark: Version,
    /// The load that the answer must count as, if the shard lacks it.
    load: Option<u64>,
    pages: Pages,
    /// Large answers are fetched one at a time, which bounds their memory.
    awaits_turn: bool,
}

impl Misses {
    /// The shard's source has said that it is closed.
    #[cold]
    pub fn source_is_closed(&mut self, shard: ShardId, context: &mut PartitionContext) {
        let is_cut_off = context.source(shard).is_cut_off(context.now);
        for read in self.take(shard) {
            if is_cut_off {
                self.ask_closed_replica(ClosedRead::new(read, None, context), context);
            } else {
                read.fail(&closed_for_load(shard), context);
            }
        }
    }

    /// Asks once whether the load for which the read is held leaves its item alone. Otherwise returns the read.
    #[cold]
    pub(super) fn ask_past_load(
        &mut self,
        mut read: Box<ReadJob>,
        view: &PartitionView,
        context: &mut PartitionContext,
    ) -> Option<Box<ReadJob>> {
        let source = context.source(read.shard);
        if read.is_hedged
            || !source.is_cut_off(context.now)
            || view.shard(read.shard).reads_held.contains(&context.now.steady)
            || !source.node().is_some_and(|leader| context.connections.is_up(leader))
        {
            return Some(read);
        }
        read.is_hedged = true;
        let load = context.shared.bulk_loads.needed_after(read.shown_load);
        self.ask_closed_replica(ClosedRead::new(read, Some(load), context), context);
        None
    }

    fn ask_closed_replica(&mut self, closed: ClosedRead, context: &mut PartitionContext) {
        let (read, request) = (&closed.read, context.next_request());
        let from = context.source(read.shard).position();
        let hedge = Hedge { request, key: read.key, queries: closed.pages.queries(read), from };
        let message = Message::ClosedQuery { hedge: Box::new(hedge), load: closed.load };
        if context.send(read.shard, &message) {
            self.closed_reads.insert(request, ClosedRead { awaits_turn: false, ..closed });
        } else {
            self.give_up(closed, context);
        }
    }

    /// A read that was held goes on waiting for its load.
    fn give_up(&mut self, ClosedRead { read, load, .. }: ClosedRead, context: &mut PartitionContext) {
        match load {
            Some(_) => self.hold(read, context),
            None => read.fail(&closed_for_load(read.shard), context),
        }
    }

    #[cold]
    pub(super) fn closed_replica_answered(
        &mut self,
        mut closed: ClosedRead,
        answer: &HedgeAnswer,
        view: &PartitionView,
        context: &mut PartitionContext,
    ) {
        let had_turn = closed.pages.is_large();
        if !closed.may_use(answer, view, context) {
            self.give_up(closed, context);
        } else if closed.read.key.is_object() && context.is_over_answer_budget() {
            // One state of an object may make many replies, so it is asked for again on the next tick.
            closed.read.is_hedged = false;
            self.hold(closed.read, context);
        } else if !closed.add_page(answer, view, context) {
            if self.is_fetching_closed_pages() {
                closed.pages.clear();
                self.closed_reads.insert(context.next_request(), ClosedRead { awaits_turn: true, ..closed });
            } else {
                self.ask_closed_replica(closed, context);
            }
        }
        if had_turn {
            self.pass_turn(context);
        }
    }

    fn is_fetching_closed_pages(&self) -> bool {
        self.closed_reads.values().any(|it| it.pages.is_large() && !it.awaits_turn)
    }

    fn pass_turn(&mut self, context: &mut PartitionContext) {
        let next =
            self.closed_reads.iter().filter(|(_, it)| it.awaits_turn).map(|(&request, _)| request).min();
        if let Some(request) = next.filter(|_| !self.is_fetching_closed_pages()) {
            let closed = self.closed_reads.remove(&request).expect("it was just found");
            self.ask_closed_replica(closed, context);
        }
    }

    pub(super) fn expire_closed_reads(&mut self, context: &mut PartitionContext) {
        let now = context.now.steady;
        for (_, ClosedRead { read, .. }) in self.closed_reads.extract_if(|_, it| it.read.deadline <= now) {
            read.fail(&closed_for_load(read.shard), context);
        }
        self.pass_turn(context);
    }
}

impl ClosedRead {
    fn new(read: Box<ReadJob>, load: Option<u64>, context: &PartitionContext) -> ClosedRead {
        let watermark = context.source(read.shard).position().version;
        ClosedRead { read, watermark, load, pages: Pages::default(), awaits_turn: false }
    }

    /// The shard must have stood still, as it does in a partition, so that the answer is the state at the watermark.
    fn may_use(&self, answer: &HedgeAnswer, view: &PartitionView, context: &PartitionContext) -> bool {
        let (read, shard) = (&self.read, view.shard(self.read.shard));
        let is_held = match self.load {
            Some(load) => {
                shard.reads_held.contains(&context.now.steady)
                    || load != context.shared.bulk_loads.needed_after(read.shown_load)
            }
            None => context.holds(read, view),
        };
        !answer.states.is_empty()
            && [answer.watermark, shard.watermark.version] == [self.watermark; 2]
            && read.min_version(context) <= self.watermark
            && !is_held
            && !context.source(read.shard).is_lost()
    }

    /// Returns whether that was the last page, and the read has had its reply.
    fn add_page(
        &mut self,
        answer: &HedgeAnswer,
        view: &PartitionView,
        context: &mut PartitionContext,
    ) -> bool {
        let (read, states) = (&self.read, &answer.states);
        let bytes = visible_state(read.key, &states[0], &view.watermark(read.shard));
        let (state, answers_before) = (ItemState { bytes, as_of: self.watermark }, context.answers.len());
        if read.key.is_object() {
            read.answer_from_states(state, states, context);
        } else {
            match self.pages.add(read, states, may_be_truncated(states, Hedge::MAX_BYTES), 0) {
                Paging::Done(replies) => read.answer_each(replies, state, context),
                Paging::More => return false,
                Paging::TooLarge => read.fail(&too_large(), context),
            }
        }
        for answer in &mut context.answers[answers_before..] {
            answer.bulk_load = answer.bulk_load.map(|own| self.load.unwrap_or(own));
        }
        true
    }
}
