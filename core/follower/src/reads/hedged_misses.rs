//! Finds the waiting misses that are due for a [hedge](super::hedges), and completes those that a hedge answers.

use liana_model::{Key, Millis};
use liana_protocol::peer::HedgeAnswer;

use super::hedges::{Hedges, MAX_MISSES_FOR_HEDGING, WaitingAt};
use super::misses::Misses;
use super::request::RequestStatus;
use crate::context::PartitionContext;
use crate::gate::{self, Demand, ItemState, Origin};
use crate::job::{ReadJob, ReplyId};
use crate::shared::PartitionView;
use crate::timeouts::{BACKLOG_SEARCH_EVERY, HEDGE_AFTER, HEDGE_SEARCH_EVERY};

/// A backlog of misses may mean overload or one slow leader, and only a hedge can tell the two cases apart. So each
/// search of a backlog still sends this many, as probes.
const PROBES_PER_SEARCH: usize = 4;

impl Misses {
    /// Hedges the misses that are overdue or diverted. Call this at the end of each iteration.
    #[inline]
    pub fn hedge(&mut self, context: &mut PartitionContext) {
        let has_copies = context.has_second_copies || self.hedges.has_detours;
        let is_due = has_copies && context.now.steady >= self.hedges.search_at;
        let waiting = self.len() + context.admission.queued();
        if !is_due || waiting == 0 {
            return;
        }
        let (interval, allowance) = if waiting < MAX_MISSES_FOR_HEDGING {
            (HEDGE_SEARCH_EVERY, usize::MAX)
        } else {
            (BACKLOG_SEARCH_EVERY, PROBES_PER_SEARCH)
        };
        self.hedges.search_at = context.now.steady + interval;
        self.hedges.allowance = allowance;
        self.hedges.has_detours = false;
        self.visit_waiting(|hedges, read, waiting_at, wait| hedges.consider(read, waiting_at, wait, context));
    }

    /// Answers the hedged read, unless the source has answered first or the second copy's answer cannot be
    /// used.
    pub fn hedge_answered(
        &mut self,
        mut answer: HedgeAnswer,
        view: &PartitionView,
        context: &mut PartitionContext,
    ) {
        if let Some(read) = self.closed_reads.remove(&answer.request) {
            return self.closed_replica_answered(read, &answer, view, context);
        }
        let Some(hedge) = self.hedges.sent.remove(&answer.request) else { return };
        hedge.bring_up_to_date(&mut answer);
        let origin = Origin::Hedge { asked_at: hedge.from };
        let state = answer.states.first().map(|bytes| ItemState { bytes, as_of: answer.watermark, origin });
        // The source may have answered the read meanwhile, and the hedge's answer still counts as usable or not.
        let demand = Demand { dates_absences: hedge.dates_absences, ..Demand::default() };
        let is_usable = |state: &ItemState| {
            gate::may_show(&demand, &context.facts(hedge.shard, hedge.key, view), *state).is_ok()
                && !context.is_over_answer_budget()
        };
        let Some(state) = state.filter(is_usable) else {
            context.activity.hedges.unusable += 1;
            return self.send_diverted(hedge.key, hedge.waiting_at, context);
        };
        let Some(read) = self.take_hedged(hedge.key, hedge.waiting_at, context) else { return };
        context.activity.hedges.won += 1;
        if let Some(source) = hedge.source {
            self.hedges.leaders.note_lost_race(source);
        }
        read.answer_from_states(read.may_see(state, view, context), &answer.states, context);
    }

    /// Sends the diverted misses that have had no answer to the source. Call this on each tick, even if the
    /// region no longer has a second copy, or a diverted miss could wait for nothing.
    pub(super) fn end_overdue_diversions(&mut self, context: &mut PartitionContext) {
        let now = context.now;
        let mut overdue = Vec::new();
        self.visit_waiting(|_, read, waiting_at, (status, asked_at)| {
            if status == RequestStatus::Diverted && now.since(asked_at) >= HEDGE_AFTER {
                overdue.push((read.key, waiting_at));
            }
        });
        for (key, waiting_at) in overdue {
            self.send_diverted(key, waiting_at, context);
        }
    }

    fn visit_waiting(
        &mut self,
        mut visit: impl FnMut(&mut Hedges, &mut ReadJob, WaitingAt, (RequestStatus, Millis)),
    ) {
        for fetch in self.fetches.values_mut() {
            for read in &mut fetch.readers {
                let waiting_at = WaitingAt::Fetch { client: read.client, reply_id: first_reply_id(read) };
                visit(&mut self.hedges, read, waiting_at, (fetch.status, fetch.asked_at));
            }
        }
        for (&request, query) in &mut self.uncached_queries {
            visit(
                &mut self.hedges,
                &mut query.read,
                WaitingAt::UncachedQuery { request },
                (query.status, query.asked_at),
            );
        }
    }

    /// Sends a diverted miss to the source, because the second copy has not answered it.
    fn send_diverted(&mut self, key: Key, waiting_at: WaitingAt, context: &mut PartitionContext) {
        match waiting_at {
            WaitingAt::Fetch { .. } => self.send_diverted_fetch(key, context),
            WaitingAt::UncachedQuery { request } => self.send_diverted_query(request, context),
        }
    }

    /// Returns `None` if the source has answered first.
    fn take_hedged(
        &mut self,
        key: Key,
        waiting_at: WaitingAt,
        context: &PartitionContext,
    ) -> Option<Box<ReadJob>> {
        match waiting_at {
            WaitingAt::Fetch { client, reply_id } => self
                .take_reader(key, context, |read| (read.client, first_reply_id(read)) == (client, reply_id)),
            WaitingAt::UncachedQuery { request } => {
                self.uncached_queries.remove(&request).map(|query| query.read)
            }
        }
    }
}

/// Together with the client, this identifies a read. A refresh of the catalog has no reply id, and is never
/// hedged.
fn first_reply_id(read: &ReadJob) -> ReplyId {
    read.parts.first().map_or(ReplyId::MAX, |part| part.0)
}
