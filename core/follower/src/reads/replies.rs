//! Ends a read, with its replies or with an error.

use bytes::Bytes;
use liana_model::Key;
use liana_model::catalog::Catalog;
use liana_model::query::{MAX_ANSWER, Query};
use liana_protocol::resp::{Code, Error, Reply};

use super::pages::{Pages, Paging};
use crate::admission::LARGE_ANSWER;
use crate::context::PartitionContext;
use crate::gate::{self, Denial, Facts, ItemState, Origin, Visible};
use crate::job::{AnswerContent, JobKind, PartitionJob, ReadJob, ReplyBytes, error_reply};
use crate::monitoring::Trace;
use crate::shared::{Lookups, PartitionView};

/// A leader takes about as long to walk past a link as to send this many bytes.
const BYTES_PER_LINK_WALKED: u64 = 160;
/// A reply that outgrows its capacity is copied. But a query may want little of a list, so no more than this is reserved.
const MAX_LIST_RESERVATION: usize = 2048;
/// Encoding an object takes at most this much more room than its state.
const FRAMING: usize = 128;

/// What the gate has said of a state.
pub(super) type Verdict<'s> = Result<Visible<'s>, Denial>;

impl ReadJob {
    #[inline]
    pub fn facts<'a>(&self, view: &'a PartitionView, context: &'a PartitionContext) -> Facts<'a> {
        context.facts(self.shard, self.key, view)
    }

    /// Asks the gate whether this reader may see the state.
    #[inline]
    pub fn may_see<'s>(
        &self,
        state: ItemState<'s>,
        view: &PartitionView,
        context: &PartitionContext,
    ) -> Verdict<'s> {
        gate::may_show(&self.demand, &self.facts(view, context), state)
    }

    /// Answers every part (query) of the read from the state, or refuses the read. Returns false, and does neither, if the
    /// state holds too few of the list's links.
    pub fn answer_from(
        &self,
        verdict: Verdict,
        lookups: Option<&Lookups>,
        context: &mut PartitionContext,
    ) -> bool {
        // A command of a few hundred bytes can ask for one large object 64 times. Equal parts share one reply.
        let mut large_replies: Vec<(Query, ReplyBytes)> = Vec::new();
        self.answer_with(verdict, 0, context, |query, visible| {
            if let Some((_, reply)) = large_replies.iter().find(|(earlier, _)| earlier == query) {
                return Some(reply.clone());
            }
            let bytes = self.encode(query, visible, lookups)?;
            if self.parts.len() == 1 || bytes.len().min(visible.state().bytes.len()) <= LARGE_ANSWER {
                return Some(bytes.into());
            }
            let reply = ReplyBytes::shared(vec![bytes]);
            large_replies.push((query.clone(), reply.clone()));
            Some(reply)
        })
    }

    /// Returns `None` if the state does not hold enough of the list.
    #[inline]
    fn encode(&self, query: &Query, visible: &Visible, lookups: Option<&Lookups>) -> Option<Vec<u8>> {
        let size = visible.state().bytes.len();
        let expected = if self.key.is_object() { size } else { (2 * size).min(MAX_LIST_RESERVATION) };
        let mut bytes = Vec::with_capacity(expected + FRAMING);
        let is_answered = visible.answer(query, Reply::new(&mut bytes, self.protocol))
            || lookups.is_some_and(|it| {
                visible.answer_lookup(self.shard, self.key, query, it, Reply::new(&mut bytes, self.protocol))
            });
        is_answered.then_some(bytes)
    }

    /// The same for one page of a side read's answer, on whose first state the verdict is. Returns false if another page is
    /// needed, which is never so unless one has been truncated.
    pub fn answer_from_page(
        &self,
        verdict: Verdict,
        pages: &mut Pages,
        states: &[Bytes],
        is_truncated: bool,
        context: &mut PartitionContext,
    ) -> bool {
        if self.key.is_object() {
            return self.answer_from(verdict, None, context);
        }
        match pages.add(self, states, is_truncated) {
            Paging::Done(replies) => {
                let walk = self.links_walked().saturating_mul(BYTES_PER_LINK_WALKED);
                let mut replies = replies.into_iter();
                let answered = self.answer_with(verdict, walk as usize, context, |_, _| replies.next());
                assert!(answered, "there is a reply for each part");
            }
            Paging::More => return false,
            Paging::TooLarge => self.fail(&too_large(), context),
        }
        true
    }

    /// Fails a read that is refused, or that can wait no longer.
    pub fn deny(&self, denial: impl Into<Denial>, context: &mut PartitionContext) {
        self.fail(&denial.into().error(self.shard), context)
    }

    pub fn fail(&self, error: &Error, context: &mut PartitionContext) {
        if self.key == Key::CATALOG {
            self.report_catalog(Err(error.clone()), context);
        } else if let Some(request) = self.for_request {
            context.jobs.push(PartitionJob(JobKind::ScanRefused(request, error.clone().into())));
        }
        context.hit_counts.misses += self.parts.len() as u64;
        for (reply_id, _) in &self.parts {
            context.answer(self.client, AnswerContent::Read(*reply_id, error_reply(error).into()))
        }
        self.finish(Err(error.code), context);
    }

    /// Answers each part with `reply_to`, or refuses the read. Returns false, and does neither, if `reply_to` has no reply
    /// for some part.
    fn answer_with(
        &self,
        verdict: Verdict,
        walk_cost: usize,
        context: &mut PartitionContext,
        mut reply_to: impl FnMut(&Query, &Visible) -> Option<ReplyBytes>,
    ) -> bool {
        let Ok(visible) = verdict.map_err(|denial| self.deny(denial, context)) else { return true };
        let (state, mark) = (visible.state(), context.answers.len());
        let mut size = 0;
        if let Some(&(reply_id, _)) = self.parts.first().filter(|_| self.key != Key::CATALOG) {
            context.note_shown(self.client, reply_id, self.key, visible.seen(self.shard, self.key));
            if let Some(asked_at) = self.atomic_from {
                let sighting = visible.sighting(self.shard, self.key, asked_at);
                let history = context.source(self.shard).position().history;
                context.answer(self.client, AnswerContent::Sighted(reply_id, sighting, history));
            }
        }
        for (reply_id, query) in &self.parts {
            let reply = if size > MAX_ANSWER {
                Some(error_reply(&too_large()).into())
            } else {
                reply_to(query, &visible)
            };
            let Some(bytes) = reply else {
                context.answers.truncate(mark);
                return false;
            };
            size += bytes.len();
            context.answer_query(self.client, *reply_id, bytes, visible.summary());
        }
        if self.key == Key::CATALOG {
            self.report_catalog(Ok(state.bytes), context);
        }
        match state.origin {
            Origin::Cache | Origin::Kept => context.hit_counts.hits += self.parts.len() as u64,
            _ => context.hit_counts.misses += self.parts.len() as u64,
        }
        self.finish(Ok(walk_cost.saturating_add(size.max(state.bytes.len()))), context);
        true
    }

    /// Tells whoever asked for a refresh of the catalog, a session or a partition, that it has ended.
    fn report_catalog(&self, state: Result<&[u8], Error>, context: &mut PartitionContext) {
        let Some(request) = self.for_request else {
            return context.answer(self.client, AnswerContent::Catalog(state.map(drop)));
        };
        let catalog = state.ok().map(|state| Catalog::decode(state).into());
        context.jobs.push(PartitionJob(JobKind::CatalogChecked(request, catalog)));
    }

    /// Releases the read's place in the admission window, and counts it. Its answers must just have been queued.
    /// A read that was answered reports its cost in bytes.
    fn finish(&self, result: Result<usize, Code>, context: &mut PartitionContext) {
        context.admission.release(self, result.ok());
        let waits = self.waits.until(context.now.since(self.arrived_at));
        context.activity.read(self.parts.len(), &waits, result.err());
        let node = context.source(self.shard).node();
        if self.for_request.is_none() {
            context.trace_last_answer(Trace { waits, id: Some(self.key.id), shard: Some(self.shard), node });
        }
    }
}

fn too_large() -> Error {
    Code::Err.because("the answer would be over 64 MiB; ask for less at a time")
}
