//! Completes the [side reads](super::side_reads). Whatever its kind, an answer is judged by the gate, and is then added to
//! its read's [pages](super::pages).

use bytes::Bytes;
use liana_model::change::Effect;
use liana_model::list::List;
use liana_model::query::LONG_WALK;
use liana_model::{Millis, Version};
use liana_protocol::peer::{Hedge, HedgeAnswer, may_be_truncated};

use super::misses::Misses;
use super::pages::Pages;
use super::replies::Verdict;
use super::side_reads::{Query, QueryKind, SentHedge, SideRead};
use crate::context::PartitionContext;
use crate::fallback::patched_queries::patched;
use crate::gate::{self, Demand, Denial, ItemState, Origin, Wait};
use crate::job::ReadJob;
use crate::shared::PartitionView;

impl Misses {
    /// Handles one page of an answer that has come on the stream. Returns when the query was sent, if its read was
    /// still waiting and is of a kind that leaders answer quickly.
    pub fn answered(
        &mut self,
        request: u64,
        states: &[Bytes],
        is_truncated: bool,
        view: &mut PartitionView,
        context: &mut PartitionContext,
    ) -> Option<Millis> {
        let SideRead::Query(query) = self.side_reads.remove_if(request, SideRead::awaits_stream)? else {
            return None;
        };
        if let QueryKind::Patched { margin, least } = query.kind {
            self.answer_patched(
                query.read,
                if is_truncated { &[] } else { states },
                (margin, least),
                view,
                context,
            );
            return None;
        }
        remember_lookups(&query, states, is_truncated, view);
        let asked_at = (query.read.links_walked() <= LONG_WALK && !is_truncated).then_some(query.asked_at);
        let watermark = view.watermark(query.read.shard);
        let origin = Origin::Stream { age: watermark.age };
        let verdict = judge(&query.read, states, watermark.version, origin, view, context);
        self.add_page(query, verdict, states, is_truncated, context);
        asked_at
    }

    /// Handles an answer that has come outside the stream.
    pub fn hedge_answered(
        &mut self,
        answer: HedgeAnswer,
        view: &PartitionView,
        context: &mut PartitionContext,
    ) {
        match self.side_reads.remove_if(answer.request, |it| !it.awaits_stream()) {
            Some(SideRead::Hedge(hedge)) => self.answer_hedged(&hedge, answer, view, context),
            Some(SideRead::Query(query)) => self.answer_closed(query, &answer, view, context),
            None => {}
        }
    }

    /// Ends the query's read, or asks for its next page.
    fn add_page(
        &mut self,
        mut query: Query,
        verdict: Verdict,
        states: &[Bytes],
        is_truncated: bool,
        context: &mut PartitionContext,
    ) {
        let was_unfinished = query.pages.is_large();
        query.pages.note_time(context.now.since(query.asked_at));
        if !query.read.answer_from_page(verdict, &mut query.pages, states, is_truncated, context) {
            context.admission.note_cost(&query.read, query.pages.bytes());
            if !was_unfinished && self.side_reads.is_full(context) {
                query.pages.clear();
            }
            self.side_reads.ask(query, context);
        }
        if was_unfinished {
            self.side_reads.ask_for_waiting_pages(context);
        }
    }

    /// Answers if the kept changes lead from `states` to a version that is new enough. The watermark is no proof of that,
    /// because `states` may be as old as the query.
    #[cold]
    fn answer_patched(
        &mut self,
        read: Box<ReadJob>,
        states: &[Bytes],
        (margin, least): (u64, Version),
        view: &PartitionView,
        context: &mut PartitionContext,
    ) {
        let watermark = view.watermark(read.shard).version;
        let patch = |((_, query), state): (&(_, _), &Bytes)| {
            let changes = context.fallbacks.kept_items.changes_after(read.key, List::decode(state).version);
            patched(query, margin, state, changes)
        };
        let states: Vec<Bytes> = read.parts.iter().zip(states).map(patch).collect();
        match states.first().map(|bytes| List::decode(bytes).version) {
            Some(version) if version >= least => {
                let verdict = judge(&read, &states, watermark.max(version), Origin::Patched, view, context);
                read.answer_from_page(verdict, &mut Pages::default(), &states, false, context);
            }
            _ if watermark >= least => self.side_reads.ask(Query::new(read, QueryKind::Uncached), context),
            _ => read.deny(Wait::NewerState, context),
        }
    }

    #[cold]
    fn answer_closed(
        &mut self,
        mut query: Query,
        answer: &HedgeAnswer,
        view: &PartitionView,
        context: &mut PartitionContext,
    ) {
        let QueryKind::Closed { watermark, load } = query.kind else {
            unreachable!("it would await the stream")
        };
        let (states, origin) = (&answer.states, Origin::ClosedReplica { asked_at: watermark, load });
        let verdict = judge(&query.read, states, answer.watermark, origin, view, context);
        if let Err(Denial::Wait(_)) = verdict {
            self.give_up_closed(query, context);
        } else if query.read.key.is_object() && context.is_over_answer_budget() {
            // One state of an object may make many replies, so it is asked for again on the next tick.
            query.read.is_hedged = false;
            self.hold(query.read, context);
        } else {
            let is_truncated = !query.read.key.is_object() && may_be_truncated(states, Hedge::MAX_BYTES);
            self.add_page(query, verdict, states, is_truncated, context);
        }
    }

    /// Answers the hedged read, unless the source has answered first or this answer cannot be used.
    fn answer_hedged(
        &mut self,
        hedge: &SentHedge,
        mut answer: HedgeAnswer,
        view: &PartitionView,
        context: &mut PartitionContext,
    ) {
        bring_up_to_date(hedge, &mut answer);
        // An answer that comes too late is judged as well, for the count of unusable ones.
        let (any, origin) = (Demand::default(), Origin::Hedge { asked_at: hedge.watermark });
        let demand = self.hedged_read(hedge).map_or(&any, |read| &read.demand);
        let verdict = answer.states.first().map_or(Err(Wait::Source.into()), |bytes| {
            let state = ItemState { bytes, as_of: answer.watermark, origin };
            gate::may_show(demand, &context.facts(hedge.shard, hedge.key, view), state)
        });
        if matches!(verdict, Err(Denial::Wait(_))) || context.is_over_answer_budget() {
            context.activity.hedges.unusable += 1;
            return self.send_diverted(hedge.key, hedge.waiting_at, context);
        }
        let Some(read) = self.take_hedged_read(hedge, context) else { return };
        context.activity.hedges.won += 1;
        self.hedges.has_won = true;
        if let Some(source) = hedge.source {
            self.hedges.leaders.note_lost_race(source);
        }
        read.answer_from_page(verdict, &mut Pages::default(), &answer.states, false, context);
    }
}

fn remember_lookups(
    Query { read, pages, .. }: &Query,
    states: &[Bytes],
    is_truncated: bool,
    view: &mut PartitionView,
) {
    for (query, state) in pages.queries(read, 0).iter().zip(states) {
        if let liana_model::query::Query::ByIds(ids) = query {
            view.lookups.remember(read.shard, read.key, ids, &List::decode(state), is_truncated);
        }
    }
}

/// An answer has an object's state, or one state for each query of a list. Those are all of one version, so the first stands
/// for them all. A replica that refuses sends none.
fn judge<'s>(
    read: &ReadJob,
    states: &'s [Bytes],
    as_of: Version,
    origin: Origin,
    view: &PartitionView,
    context: &PartitionContext,
) -> Verdict<'s> {
    read.may_see(ItemState { bytes: states.first().ok_or(Wait::Source)?, as_of, origin }, view, context)
}

/// Applies the changes that a lagging replica may lack. If that is impossible, the answer becomes a refusal.
fn bring_up_to_date(hedge: &SentHedge, answer: &mut HedgeAnswer) {
    let Some((queries, changes)) = &hedge.patch else { return };
    let last = changes.last().expect("a patch has a change");
    if hedge.key.is_object() {
        answer.watermark = hedge.watermark;
        answer.states =
            if let Effect::State(state) = &last.effect { vec![state.clone()] } else { Vec::new() };
        return;
    }
    let patch = |(query, state): (_, &Bytes)| {
        let version = List::decode(state).version;
        let lacking = &changes[changes.partition_point(|change| change.version <= version)..];
        let state = patched(query, changes.len() as u64, state, lacking);
        (List::decode(&state).version >= last.version).then_some(state)
    };
    answer.states = queries.iter().zip(&answer.states).map(patch).collect::<Option<_>>().unwrap_or_default();
}
