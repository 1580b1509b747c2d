//! Finds the waiting misses that are due for a [hedge](super::hedges), and finds each again when its hedge is answered.

use liana_model::{Key, Millis};

use super::hedges::{Hedges, MAX_MISSES_FOR_HEDGING};
use super::misses::Misses;
use super::request::RequestStatus;
use super::side_reads::{SentHedge, SideRead, WaitingAt};
use crate::context::PartitionContext;
use crate::job::{ReadJob, ReplyId};
use crate::timeouts::{BACKLOG_SEARCH_EVERY, HEDGE_AFTER, HEDGE_SEARCH_EVERY};

/// A backlog of misses may mean overload or one slow leader, and only a hedge can tell the two cases apart. So each
/// search of a backlog still sends this many, as probes.
const PROBES_PER_SEARCH: usize = 4;

impl Misses {
    /// Returns the reads that have waited for admission to a slow source, and are now admitted to the second copy. The caller
    /// must resume them before it calls [`Misses::hedge`].
    #[inline]
    pub fn divert_queued(&mut self, context: &mut PartitionContext) -> Vec<Box<ReadJob>> {
        let queued = context.admission.queued();
        // An answer of the second copy makes room at both leaders, and the overdue reads should not go to the slow one.
        let is_due = std::mem::take(&mut self.hedges.has_won)
            || (context.has_second_copies && context.now.steady >= self.hedges.search_at);
        let mut diverted = Vec::new();
        if queued > 0 && is_due && self.len() + queued < MAX_MISSES_FOR_HEDGING {
            for flow in context.admission.short_queues() {
                diverted.extend(std::iter::from_fn(|| self.hedges.divert_queued(flow, context)));
            }
        }
        diverted
    }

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
        let mut sent = Vec::new();
        self.visit_waiting(|hedges, read, waiting_at, wait| {
            sent.extend(hedges.consider(read, waiting_at, wait, context))
        });
        sent.into_iter().for_each(|(request, hedge)| self.side_reads.insert(request, SideRead::Hedge(hedge)));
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
                let waiting_at = in_fetch(read);
                visit(&mut self.hedges, read, waiting_at, (fetch.status, fetch.asked_at));
            }
        }
        for (request, query) in self.side_reads.queries_mut().filter(|(_, query)| query.awaits_stream()) {
            visit(
                &mut self.hedges,
                &mut query.read,
                WaitingAt::Query { request },
                (query.status, query.asked_at),
            );
        }
    }

    /// Sends a diverted miss to the source, because the second copy has not answered it.
    pub(super) fn send_diverted(&mut self, key: Key, waiting_at: WaitingAt, context: &mut PartitionContext) {
        match waiting_at {
            WaitingAt::Fetch { .. } => self.send_diverted_fetch(key, context),
            WaitingAt::Query { request } => {
                if let Some(query) =
                    self.side_reads.query_mut(request).filter(|it| it.status == RequestStatus::Diverted)
                {
                    query.send(request, context);
                }
            }
        }
    }

    /// Returns `None` if the source has answered first.
    pub(super) fn hedged_read(&self, hedge: &SentHedge) -> Option<&ReadJob> {
        match hedge.waiting_at {
            WaitingAt::Fetch { .. } => {
                let readers = &self.fetches.get(&hedge.key)?.readers;
                readers.iter().map(Box::as_ref).find(|read| in_fetch(read) == hedge.waiting_at)
            }
            WaitingAt::Query { request } => Some(&self.side_reads.query(request)?.read),
        }
    }

    pub(super) fn take_hedged_read(
        &mut self,
        hedge: &SentHedge,
        context: &PartitionContext,
    ) -> Option<Box<ReadJob>> {
        match hedge.waiting_at {
            WaitingAt::Fetch { .. } => {
                self.take_reader(hedge.key, context, |read| in_fetch(read) == hedge.waiting_at)
            }
            WaitingAt::Query { request } => Some(self.side_reads.remove_query(request)?.read),
        }
    }
}

/// A read is known by its client, its first reply and its attempt. A refresh of the catalog has no reply, and is never hedged.
fn in_fetch(read: &ReadJob) -> WaitingAt {
    let (client, reply_id) = (read.client, read.parts.first().map_or(ReplyId::MAX, |part| part.0));
    WaitingAt::Fetch { client, reply_id, attempt: read.attempt }
}

#[cfg(test)]
mod tests {
    use liana_model::query::Query;

    use super::*;

    #[test]
    fn the_hedge_of_one_attempt_does_not_find_the_read_of_the_next() {
        let [first, second] = [0, 1].map(|attempt| {
            let mut read = ReadJob::new(1, Default::default(), 0, Key::object(7), 0);
            read.parts.push((5, Query::Object));
            read.attempt = attempt;
            in_fetch(&read)
        });
        assert!(first != second);
    }
}
