//! Answers the misses of a region that was cut off while a bulk load had closed its replicas.
//!
//! Such a replica cannot learn how the load has ended, and sends no fills. But promise 7 still holds for the items that the
//! load leaves alone, so it answers a hedge for any of those. The answer is not cached. It is true on both sides of the load,
//! so it also serves if the region's other shards have opened.

use bytes::Bytes;
use liana_model::{ShardId, Version};
use liana_protocol::peer::{Hedge, HedgeAnswer, Message, may_be_truncated};

use super::Misses;
use super::pages::{Pages, Paging};
use super::replies::{Verdict, too_large};
use crate::context::PartitionContext;
use crate::gate::{self, Denial, ItemState, Origin, Wait};
use crate::job::ReadJob;
use crate::shared::PartitionView;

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
                read.deny(Wait::Load, context);
            }
        }
    }

    /// Asks once whether the load for which the read must wait leaves its item alone. Otherwise holds the read.
    #[cold]
    pub(super) fn ask_past_load(&mut self, mut read: Box<ReadJob>, context: &mut PartitionContext) {
        let source = context.source(read.shard);
        if read.is_hedged
            || !source.is_cut_off(context.now)
            || !source.node().is_some_and(|leader| context.connections.is_up(leader))
        {
            return self.hold(read, context);
        }
        read.is_hedged = true;
        let load = gate::needed_load(read.demand.shown_load, context.shared.bulk_loads.latest());
        self.ask_closed_replica(ClosedRead::new(read, Some(load), context), context);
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
            None => read.deny(Wait::Load, context),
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
        let origin = Origin::ClosedReplica { asked_at: closed.watermark, load: closed.load };
        let verdict = answer.states.first().map_or(Err(Wait::Source.into()), |bytes| {
            closed.read.may_see(ItemState { bytes, as_of: answer.watermark, origin }, view, context)
        });
        if let Err(Denial::Wait(_)) = verdict {
            self.give_up(closed, context);
        } else if closed.read.key.is_object() && context.is_over_answer_budget() {
            // One state of an object may make many replies, so it is asked for again on the next tick.
            closed.read.is_hedged = false;
            self.hold(closed.read, context);
        } else if !closed.add_page(verdict, &answer.states, context) {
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
            read.deny(Wait::Load, context);
        }
        self.pass_turn(context);
    }
}

impl ClosedRead {
    fn new(read: Box<ReadJob>, load: Option<u64>, context: &PartitionContext) -> ClosedRead {
        let watermark = context.source(read.shard).position().version;
        ClosedRead { read, watermark, load, pages: Pages::default(), awaits_turn: false }
    }

    /// Returns whether that was the last page, and the read has had its reply.
    fn add_page(&mut self, verdict: Verdict, states: &[Bytes], context: &mut PartitionContext) -> bool {
        let read = &self.read;
        if read.key.is_object() {
            return read.answer_from(verdict, context);
        }
        match self.pages.add(read, states, may_be_truncated(states, Hedge::MAX_BYTES), 0) {
            Paging::Done(replies) => read.answer_each(replies, verdict, context),
            Paging::More => return false,
            Paging::TooLarge => read.fail(&too_large(), context),
        }
        true
    }
}
