//! Asks the region's second copy for a miss that the shard's source is slow to answer.
//!
//! Machines stall independently, so the second copy nearly always answers. A read is *hedged* once it has
//! waited [`HEDGE_AFTER`]: it keeps waiting for the source too, and the first answer wins. If the source has
//! sent nothing at all in that time, later misses are *diverted*: they go to the second copy at once, and to
//! the source only if that fails. A diverted miss is no extra work for the leaders, so only hedges are
//! charged to the [budget](super::leader_health).
//!
//! # Why the answer is safe
//!
//! The second copy's answer does not come on the stream, so it is never cached, and it is used only if the
//! stream could have given it.
//!
//! 1. The hedge names the follower's position, and the second copy answers only if it has passed through that
//!    position.
//! 2. So the answer is true from the item's own version until some version at or above that position.
//! 3. If the item's version is not above the follower's watermark, the answer was therefore true at a
//!    watermark that the follower had while the read waited.
//!
//! An absent object has no version and may have just been deleted, so it counts as the second copy's
//! watermark. Any newer answer is dropped, because a later read from the stream could go back from it.

use std::collections::BTreeMap;

use bytes::Bytes;
use liana_model::{Key, Millis, NodeId, ShardId, Version};
use liana_protocol::peer::{Hedge, HedgeAnswer, Message};

use super::leader_health::LeaderHealth;
use super::misses::Misses;
use super::request::RequestStatus;
use crate::context::PartitionContext;
use crate::job::{ClientId, ReadJob, ReplyId};
use crate::shared::{ItemState, PartitionView};
use crate::source::seen_versions::SeenVersion;
use crate::timeouts::{BACKLOG_SEARCH_EVERY, HEDGE_AFTER, HEDGE_EXPIRY, HEDGE_SEARCH_EVERY};

/// With this many misses waiting, the region's leaders may all be overloaded, and hedges would add to that.
const MAX_MISSES_FOR_HEDGING: usize = 2048;
/// But one slow leader causes the same backlog, and only a hedge can tell the two cases apart. So each search of a backlog
/// still sends this many, as probes.
const PROBES_PER_SEARCH: usize = 4;

/// The hedges that one partition has sent.
#[derive(Default)]
pub struct Hedges {
    pub leaders: LeaderHealth,
    /// Keyed by request number.
    sent: BTreeMap<u64, SentHedge>,
    /// When the misses may next be searched for overdue ones.
    search_at: Millis,
    /// How many more hedges the present search may send.
    allowance: usize,
}

struct SentHedge {
    shard: ShardId,
    key: Key,
    waiting_at: WaitingAt,
    source: Option<NodeId>,
    /// The follower's watermark when the hedge was sent.
    from: Version,
    sent_at: Millis,
}

/// Where to find the hedged read among the misses.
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
    /// Counts a new miss, and returns whether to send it to the second copy in place of the source. `waiting`
    /// is the number of misses.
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

    /// Forgets unanswered hedges, and moves streams away from the leaders that stay slow.
    pub fn tick(&mut self, context: &mut PartitionContext) {
        let now = context.now;
        self.sent.retain(|_, hedge| now.since(hedge.sent_at) < HEDGE_EXPIRY);
        for leader in self.leaders.take_slow(now) {
            tracing::debug!(leader, "a leader stays slow; moving to the second copy");
            context.activity.slow_leaders += 1;
            for source in &mut context.sources {
                source.avoid(leader, now);
            }
        }
    }

    fn second_copy(&self, read: &ReadJob, context: &PartitionContext) -> Option<NodeId> {
        let mut copies = context.source(read.shard).second_copies(context.now);
        copies.find(|&copy| !read.parts.is_empty() && !self.leaders.is_silent(copy))
    }

    /// Sends the read to the second copy, if it is due for that and has not been considered before.
    fn consider(
        &mut self,
        read: &mut ReadJob,
        waiting_at: WaitingAt,
        (status, asked_at): (RequestStatus, Millis),
        context: &mut PartitionContext,
    ) {
        let is_due = match status {
            RequestStatus::Sent => context.now.since(asked_at) >= HEDGE_AFTER,
            RequestStatus::Diverted | RequestStatus::Unsent => true,
            RequestStatus::Shed => false,
        };
        if !is_due || read.is_hedged {
            return;
        }
        read.is_hedged = true;
        let source = context.source(read.shard).node();
        let from = context.source(read.shard).position();
        let Some(copy) = self.second_copy(read, context) else { return };
        if let Some(source) = source {
            self.leaders.note_overdue(source, asked_at);
        }
        if self.allowance == 0 {
            // The read may be hedged after all, once the backlog has cleared.
            read.is_hedged = false;
            return;
        }
        if status != RequestStatus::Sent {
            context.activity.hedges.diverted += 1;
        } else if self.leaders.spend_budget() {
            context.activity.hedges.sent += 1;
        } else {
            context.activity.hedges.over_budget += 1;
            return;
        }
        self.allowance -= 1;
        if let Some(source) = source {
            self.leaders.note_race(source);
        }
        let request = context.next_request();
        let key = read.key;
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
    /// Hedges the misses that are overdue or diverted. Call this at the end of each iteration.
    #[inline]
    pub fn hedge(&mut self, context: &mut PartitionContext) {
        let is_due = context.has_second_copies && context.now.steady >= self.hedges.search_at;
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
        self.visit_waiting(|hedges, read, waiting_at, wait| hedges.consider(read, waiting_at, wait, context));
    }

    /// Answers the hedged read, unless the source has answered first or the second copy's answer cannot be
    /// used.
    pub fn hedge_answered(
        &mut self,
        answer: HedgeAnswer,
        view: &PartitionView,
        context: &mut PartitionContext,
    ) {
        let Some(hedge) = self.hedges.sent.remove(&answer.request) else { return };
        let watermark = view.watermark(hedge.shard).version;

        let is_usable =
            |state: &&Bytes| hedge.is_usable(state, &answer, watermark) && !context.is_over_answer_budget();
        let Some(bytes) = answer.states.first().filter(is_usable) else {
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

/// Together with the client, this identifies a read. A check of the catalog has no reply id, and is never
/// hedged.
fn first_reply_id(read: &ReadJob) -> ReplyId {
    read.parts.first().map_or(ReplyId::MAX, |part| part.0)
}
