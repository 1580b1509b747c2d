//! Asks the region's second copy for a miss that the shard's source is slow to answer.
//!
//! Machines stall independently, so the second copy nearly always answers. A read is *hedged* once it has waited
//! [`HEDGE_AFTER`]: it stays where it is, and whichever replica answers first ends it. If the source has sent nothing at all
//! in that time, later misses are *diverted*: they go to the second copy at once, and to the source only if that fails. A
//! diverted miss is no extra work for the leaders, so only hedges are charged to the [budget](super::leader_health).
//!
//! The second copy's answer does not come on the stream, so it is never cached, and it is used only if the stream could have
//! given it. The question names the follower's position, and the copy answers only if it has passed through that. So the
//! state is true from the item's own version until some version at or above that position. If the item's version is not above
//! the follower's watermark, the state was true at a watermark that the follower had while the read waited. An absent
//! object has no version and may have just been deleted, so it counts as the second copy's watermark. Any other answer is
//! dropped, since a later read from the stream could go back from it.

use std::collections::BTreeMap;

use liana_model::{Key, Millis, NodeId, ShardId, Version};
use liana_protocol::peer::{Hedge, HedgeAnswer, Message};

use super::leader_health::LeaderHealth;
use super::misses::{Misses, RequestState};
use crate::context::PartitionContext;
use crate::job::{ClientId, ReadJob, ReplyId};
use crate::shared::{ItemState, PartitionView};
use crate::source::seen_versions::SeenVersion;
use crate::timeouts::{HEDGE_AFTER, HEDGE_EXPIRY, HEDGE_SEARCH_EVERY};

/// With this many misses waiting the leaders are overloaded, and a hedge would add to that.
const MAX_MISSES_FOR_HEDGING: usize = 2048;

#[derive(Default)]
pub struct Hedges {
    pub leaders: LeaderHealth,
    sent: BTreeMap<u64, SentHedge>,
    search_at: Millis,
}

struct SentHedge {
    shard: ShardId,
    key: Key,
    waiting_at: WaitingAt,
    source: Option<NodeId>,
    /// The follower's watermark when it asked.
    from: Version,
    sent_at: Millis,
}

/// Where the read waits for its source.
#[derive(Clone, Copy)]
enum WaitingAt {
    Fetch { client: ClientId, reply_id: ReplyId },
    UncachedQuery { request: u64 },
}

impl SentHedge {
    /// An absent object counts as the second copy's watermark.
    fn version_of(&self, state: &[u8], answer: &HedgeAnswer) -> Version {
        SeenVersion::in_state(self.shard, self.key, state, answer.watermark).version
    }

    /// Whether the stream, which has reached `watermark`, could have given the same state.
    fn is_usable(&self, state: &[u8], answer: &HedgeAnswer, watermark: Version) -> bool {
        let version = self.version_of(state, answer);
        fail::fail_point!("hedge-ahead-of-stream", |_| version <= watermark.max(answer.watermark));
        version <= watermark
    }
}

impl Hedges {
    /// To be called with each new miss, and the number of reads `waiting`. Returns whether to keep it from the source.
    pub fn diverts(&mut self, read: &ReadJob, waiting: usize, context: &PartitionContext) -> bool {
        let source = context.source(read.shard);
        let Some(leader) = source.node().filter(|_| source.has_second_copy()) else { return false };
        self.leaders.note_miss(leader);
        let diverts = self.leaders.is_silent(leader)
            && waiting < MAX_MISSES_FOR_HEDGING
            && self.second_copy(read, context).is_some();
        if diverts {
            self.search_at = 0;
        }
        diverts
    }

    pub fn forget_shard(&mut self, shard: ShardId) {
        self.sent.retain(|_, hedge| hedge.shard != shard);
    }

    pub fn tick(&mut self, context: &mut PartitionContext) {
        let now = context.now;
        self.sent.retain(|_, hedge| now.since(hedge.sent_at) < HEDGE_EXPIRY);
        for leader in self.leaders.take_slow(now) {
            tracing::debug!(leader, "a leader stays slow; moving to the second copy");
            context.activity.slow_leaders += 1;
            context.sources.iter_mut().for_each(|source| source.avoid(leader, now));
        }
    }

    fn second_copy(&self, read: &ReadJob, context: &PartitionContext) -> Option<NodeId> {
        let mut copies = context.source(read.shard).second_copies(context.now);
        copies.find(|&copy| !read.parts.is_empty() && !self.leaders.is_silent(copy))
    }

    /// Asks the second copy, if the read is due for that and has not been considered before.
    fn consider(
        &mut self,
        read: &mut ReadJob,
        waiting_at: WaitingAt,
        (progress, asked_at): (RequestState, Millis),
        context: &mut PartitionContext,
    ) {
        let is_due = match progress {
            RequestState::Sent => context.now.since(asked_at) >= HEDGE_AFTER,
            RequestState::Diverted | RequestState::Unsent => true,
            RequestState::Shed => false,
        };
        if !is_due || std::mem::replace(&mut read.is_hedged, true) {
            return;
        }
        let (source, from) = (context.source(read.shard).node(), context.source(read.shard).position());
        let Some(copy) = self.second_copy(read, context) else { return };
        if let Some(source) = source {
            self.leaders.note_overdue(source, asked_at);
        }
        if progress != RequestState::Sent {
            context.activity.hedges.diverted += 1;
        } else if self.leaders.spend_budget() {
            context.activity.hedges.sent += 1;
        } else {
            context.activity.hedges.over_budget += 1;
            return;
        }
        let (request, key) = (context.next_request(), read.key);
        context
            .connections
            .send(copy, &Message::Hedge(Hedge { request, key, queries: read.queries(), from }));
        let sent_at = context.now.steady;
        self.sent.insert(
            request,
            SentHedge { shard: read.shard, key, waiting_at, source, from: from.version, sent_at },
        );
    }
}

impl Misses {
    /// To be called at the end of each turn.
    #[inline]
    pub fn hedge(&mut self, context: &mut PartitionContext) {
        let is_due = context.has_second_copies && context.now.steady >= self.hedges.search_at;
        if is_due && (1..MAX_MISSES_FOR_HEDGING).contains(&(self.len() + context.admission.queued())) {
            self.hedges.search_at = context.now.steady + HEDGE_SEARCH_EVERY;
            self.visit_waiting(|hedges, read, waiting_at, wait| {
                hedges.consider(read, waiting_at, wait, context)
            });
        }
    }

    pub fn hedge_answered(
        &mut self,
        answer: HedgeAnswer,
        view: &PartitionView,
        context: &mut PartitionContext,
    ) {
        let Some(hedge) = self.hedges.sent.remove(&answer.request) else { return };
        let watermark = view.watermark(hedge.shard).version;

        let usable = answer.states.first().filter(|state| hedge.is_usable(state, &answer, watermark));
        let Some(bytes) = usable.filter(|_| !context.is_over_answer_budget()) else {
            context.activity.hedges.unusable += 1;
            return self.send_diverted(hedge.key, hedge.waiting_at, context);
        };
        let Some(read) = self.take_hedged(hedge.key, hedge.waiting_at) else { return };
        context.activity.hedges.won += 1;
        if let Some(source) = hedge.source {
            self.hedges.leaders.note_lost_race(source);
        }
        let state = ItemState { bytes, true_at: hedge.version_of(bytes, &answer).max(hedge.from) };
        read.answer_from_second_copy(state, &answer.states, context);
    }

    /// To be called on each tick, even if the region no longer has a second copy: only this ends every diversion.
    pub(super) fn end_overdue_diversions(&mut self, context: &mut PartitionContext) {
        let (now, mut overdue) = (context.now, Vec::new());
        self.visit_waiting(|_, read, waiting_at, (progress, asked_at)| {
            if progress == RequestState::Diverted && now.since(asked_at) >= HEDGE_AFTER {
                overdue.push((read.key, waiting_at));
            }
        });
        for (key, waiting_at) in overdue {
            self.send_diverted(key, waiting_at, context);
        }
    }

    fn visit_waiting(
        &mut self,
        mut visit: impl FnMut(&mut Hedges, &mut ReadJob, WaitingAt, (RequestState, Millis)),
    ) {
        for fetch in self.fetches.values_mut() {
            for read in &mut fetch.readers {
                let waiting_at = WaitingAt::Fetch { client: read.client, reply_id: first_reply_id(read) };
                visit(&mut self.hedges, read, waiting_at, (fetch.progress, fetch.asked_at));
            }
        }
        for (&request, query) in &mut self.uncached_queries {
            visit(
                &mut self.hedges,
                &mut query.read,
                WaitingAt::UncachedQuery { request },
                (query.progress, query.asked_at),
            );
        }
    }

    /// The second copy has failed the read, so the source is asked after all, if it has not been.
    fn send_diverted(&mut self, key: Key, waiting_at: WaitingAt, context: &mut PartitionContext) {
        match waiting_at {
            WaitingAt::Fetch { .. } => self.send_diverted_fetch(key, context),
            WaitingAt::UncachedQuery { request } => self.send_diverted_query(request, context),
        }
    }

    /// Returns `None` if the source has answered first.
    fn take_hedged(&mut self, key: Key, waiting_at: WaitingAt) -> Option<ReadJob> {
        match waiting_at {
            WaitingAt::Fetch { client, reply_id } => {
                self.take_reader(key, |read| (read.client, first_reply_id(read)) == (client, reply_id))
            }
            WaitingAt::UncachedQuery { request } => {
                self.uncached_queries.remove(&request).map(|query| query.read)
            }
        }
    }
}

/// With its client, this identifies a read. A check of the catalog has none, and is never hedged.
fn first_reply_id(read: &ReadJob) -> ReplyId {
    read.parts.first().map_or(ReplyId::MAX, |part| part.0)
}
