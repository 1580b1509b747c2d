//! Asks the region's second copy for a miss that the shard's source is slow to answer.
//!
//! Machines stall independently, so the second copy nearly always answers. A read is *hedged* once it has
//! waited [`HEDGE_AFTER`]: it keeps waiting for the source too, and the first answer wins. If the source has
//! sent nothing at all in that time, later misses are *diverted*: they go to the second copy at once, and to
//! the source only if that fails. A diverted miss is no extra work for the leaders, so only hedges are
//! charged to the [budget](super::leader_health).
//!
//! A read that waits for [admission](crate::admission) to the source is diverted too, after the same wait. The source is not
//! known to be stalled then, and may just be as busy as the second copy, so the budget pays unless it is silent.
//!
//! The second copy's answer does not come on the stream, so it is never cached. The [gate](crate::gate) lets it be shown only
//! if the stream could have given it.
//!
//! # While the source is remote
//!
//! A follower that has left a lagging local replica hedges to that replica, at once and outside the budget. Such a hedge
//! names the position at which the follower left. The follower applies the item's changes since then to the answer, which is
//! then as good as any other hedge's.

use liana_model::{Millis, NodeId};
use liana_protocol::peer::{Hedge, Message};

use super::leader_health::LeaderHealth;
use super::request::RequestStatus;
use super::side_reads::{SentHedge, WaitingAt};
use crate::context::PartitionContext;
use crate::fallback::HedgeTarget;
use crate::fallback::patched_queries::widened;
use crate::job::{ClientId, ReadJob};
use crate::timeouts::HEDGE_AFTER;

/// With this many misses waiting, the region's leaders may all be overloaded, and hedges would add to that.
pub(super) const MAX_MISSES_FOR_HEDGING: usize = 2048;

/// Decides which of one partition's misses are hedged.
#[derive(Default)]
pub struct Hedges {
    pub leaders: LeaderHealth,
    /// When the misses may next be searched for overdue ones.
    pub(super) search_at: Millis,
    /// Some miss of a shard that is on a detour has yet to be considered.
    pub(super) has_detours: bool,
    /// A hedge has been answered since the queues for admission were last looked at.
    pub(super) has_won: bool,
    /// How many more hedges the present search may send.
    pub(super) allowance: usize,
}

impl Hedges {
    /// Counts a new miss, and returns whether to send it to the second copy in place of the source. `waiting`
    /// is the number of misses.
    pub fn diverts(&mut self, read: &ReadJob, waiting: usize, context: &PartitionContext) -> bool {
        let source = context.source(read.shard);
        if context.fallbacks.detours.is_on(read.shard) {
            self.has_detours = true;
            if waiting < MAX_MISSES_FOR_HEDGING {
                self.search_at = 0;
            }
            // The source is asked too, since only its fill can be cached.
            return false;
        }
        let Some(leader) = source.node().filter(|_| source.has_second_copy()) else { return false };
        self.leaders.note_miss(leader);
        let diverts = (read.is_diverted || self.leaders.is_silent(leader))
            && waiting < MAX_MISSES_FOR_HEDGING
            && self.second_copy(read, context).is_some();
        if diverts {
            self.search_at = 0;
        }
        diverts
    }

    /// Admits the first read of the flow to the second copy, if it is due for that, and its connection has room there.
    pub(super) fn divert_queued(
        &mut self,
        (client, leader): (ClientId, NodeId),
        context: &mut PartitionContext,
    ) -> Option<Box<ReadJob>> {
        let read = context.admission.first_queued((client, leader))?;
        let is_silent = self.leaders.is_silent(leader);
        let is_overdue = read.queued_at.is_some_and(|at| context.now.since(at) >= HEDGE_AFTER);
        let is_due = is_silent || (is_overdue && self.leaders.has_budget());
        let copy = self.second_copy(read, context).filter(|&copy| is_due && copy != leader)?;
        let mut read = context.admission.admit_first_to((client, leader), copy)?;
        if !is_silent {
            self.leaders.spend_budget();
        }
        read.is_diverted = true;
        Some(read)
    }

    /// Moves streams away from the leaders that stay slow.
    pub fn tick(&mut self, context: &mut PartitionContext) {
        let now = context.now;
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

    /// Sends the read to the second copy, if it is due for that and has not been considered before. Returns the request.
    pub(super) fn consider(
        &mut self,
        read: &mut ReadJob,
        waiting_at: WaitingAt,
        (status, asked_at): (RequestStatus, Millis),
        context: &mut PartitionContext,
    ) -> Option<(u64, SentHedge)> {
        if context.fallbacks.detours.is_on(read.shard) {
            return self.consider_on_detour(read, waiting_at, context);
        }
        let is_due = match status {
            RequestStatus::Sent => context.now.since(asked_at) >= HEDGE_AFTER,
            RequestStatus::Diverted | RequestStatus::Unsent => true,
            RequestStatus::Shed => false,
        };
        if !is_due || read.is_hedged {
            return None;
        }
        read.is_hedged = true;
        let source = context.source(read.shard).node();
        let from = context.source(read.shard).position();
        let copy = self.second_copy(read, context)?;
        if let Some(source) = source {
            self.leaders.note_overdue(source, asked_at);
        }
        if self.allowance == 0 {
            // The read may be hedged after all, once the backlog has cleared.
            read.is_hedged = false;
            return None;
        }
        if status != RequestStatus::Sent {
            context.activity.hedges.diverted += 1;
        } else if self.leaders.spend_budget() {
            context.activity.hedges.sent += 1;
        } else {
            context.activity.hedges.over_budget += 1;
            return None;
        }
        self.allowance -= 1;
        if let Some(source) = source {
            self.leaders.note_race(source);
        }
        Some(send(read, waiting_at, source, HedgeTarget { node: copy, from, changes: None }, context))
    }

    fn consider_on_detour(
        &mut self,
        read: &mut ReadJob,
        waiting_at: WaitingAt,
        context: &mut PartitionContext,
    ) -> Option<(u64, SentHedge)> {
        if read.is_hedged || read.parts.is_empty() || self.allowance == 0 {
            return None;
        }
        read.is_hedged = true;
        let copy =
            context.fallbacks.detours.local_copy_of(read.key, context.source(read.shard), context.now)?;
        self.allowance -= 1;
        context.activity.hedges.sent += 1;
        Some(send(read, waiting_at, None, copy, context))
    }
}

fn send(
    read: &ReadJob,
    waiting_at: WaitingAt,
    source: Option<NodeId>,
    HedgeTarget { node, from, changes }: HedgeTarget,
    context: &mut PartitionContext,
) -> (u64, SentHedge) {
    let (request, shard, key) = (context.next_request(), read.shard, read.key);
    let margin = changes.as_ref().map_or(0, |changes| changes.len() as u64);
    let queries = read.parts.iter().map(|(_, query)| widened(query, margin)).collect();
    context.connections.send(node, &Message::Hedge(Hedge { request, key, queries, from }));
    let (watermark, asked_at) = (context.source(shard).position().version, context.now.steady);
    let patch = changes.map(|changes| (read.queries(), changes));
    (request, SentHedge { shard, key, waiting_at, source, watermark, asked_at, patch })
}
