//! Ends a read, with its replies or with an error.

use liana_model::catalog::Catalog;
use liana_model::query::{MAX_ANSWER, Query};
use liana_model::{Key, Version, Watermark, expiry};
use liana_protocol::resp::{Code, Error, Reply};

use super::pages::{Pages, Paging};
use crate::admission::LARGE_ANSWER;
use crate::context::PartitionContext;
use crate::fallback::SeenVersion;
use crate::job::{AnswerContent, JobKind, PartitionJob, ReadJob, ReplyBytes, error_reply};
use crate::monitoring::Trace;
use crate::shared::ItemState;

/// A leader takes about as long to walk past a link as to send this many bytes.
const BYTES_PER_LINK_WALKED: u64 = 160;
/// A reply that outgrows its capacity is copied. But a query may want little of a list, so no more than this is reserved.
const MAX_LIST_RESERVATION: usize = 2048;
/// Encoding an object takes at most this much more room than its state.
const FRAMING: usize = 128;

/// Where the state that answers a read came from.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Origin {
    Cache,
    Stream,
    /// A replica that was asked outside the stream, whose state may be older than the version that comes with it.
    Hedge,
}

impl ReadJob {
    /// Answers every part (query) of the read from `state`. Returns false, and answers none, if the state
    /// holds too few of the list's links.
    pub fn answer_from(&self, state: ItemState, origin: Origin, context: &mut PartitionContext) -> bool {
        if self.parts.len() > 1 && state.bytes.len() > LARGE_ANSWER {
            return self.answer_sharing_replies(state, origin, context);
        }
        self.answer_with(state, origin, 0, context, |query| Some(self.encode(query, state)?.into()))
    }

    /// A command of a few hundred bytes can ask for one large object 64 times. Equal parts share one reply.
    #[cold]
    fn answer_sharing_replies(
        &self,
        state: ItemState,
        origin: Origin,
        context: &mut PartitionContext,
    ) -> bool {
        let mut large_replies: Vec<(Query, ReplyBytes)> = Vec::new();
        self.answer_with(state, origin, 0, context, |query| {
            if let Some((_, reply)) = large_replies.iter().find(|(earlier, _)| earlier == query) {
                return Some(reply.clone());
            }
            let bytes = self.encode(query, state)?;
            if bytes.len() <= LARGE_ANSWER {
                return Some(bytes.into());
            }
            let reply = ReplyBytes::shared(vec![bytes]);
            large_replies.push((query.clone(), reply.clone()));
            Some(reply)
        })
    }

    /// Returns `None` if the state does not hold enough of the list.
    #[inline]
    fn encode(&self, query: &Query, state: ItemState) -> Option<Vec<u8>> {
        let size = state.bytes.len();
        let expected = if self.key.is_object() { size } else { (2 * size).min(MAX_LIST_RESERVATION) };
        let mut bytes = Vec::with_capacity(expected + FRAMING);
        Reply::new(&mut bytes, self.protocol)
            .answer(query, state.bytes, self.absent_at(state))
            .then_some(bytes)
    }

    #[inline]
    fn absent_at(&self, state: ItemState) -> Option<Version> {
        fail::fail_point!("absence-dated-early", |_| self
            .dates_absences
            .then_some(state.as_of.saturating_sub(1)));
        self.dates_absences.then_some(state.as_of)
    }

    /// Answers with `replies`, one for each part, which were built from a leader's answers. `state` is one of
    /// those answers.
    pub fn answer_each(&self, replies: Vec<ReplyBytes>, state: ItemState, context: &mut PartitionContext) {
        let walk = self.links_walked().saturating_mul(BYTES_PER_LINK_WALKED);
        let mut replies = replies.into_iter();
        let answered = self.answer_with(state, Origin::Stream, walk as usize, context, |_| replies.next());
        assert!(answered, "there is a reply for each part");
    }

    /// `states` is as in a [`HedgeAnswer`](liana_protocol::peer::HedgeAnswer), and `first` is the first of
    /// them.
    pub fn answer_from_states(
        &self,
        first: ItemState,
        states: &[bytes::Bytes],
        context: &mut PartitionContext,
    ) {
        if self.key.is_object() {
            self.answer_from(first, Origin::Hedge, context);
        } else {
            match Pages::default().add(self, states, false, 0) {
                Paging::Done(replies) => self.answer_each(replies, first, context),
                Paging::More | Paging::TooLarge => self.fail(&too_large(), context),
            }
        }
    }

    /// The lowest watermark at which the item may be shown to this reader, whatever its state.
    pub fn min_version(&self, context: &PartitionContext) -> Version {
        let must_see = |seen: SeenVersion| if seen.is_absent { 0 } else { seen.version };
        let version = must_see(self.seen).max(must_see(self.written(context)));
        context.fallbacks.version_at(self.shard, self.key, version)
    }

    /// The newest version that this reader must see, and whether that is a deletion.
    pub fn newest_seen(&self, context: &PartitionContext) -> SeenVersion {
        self.seen.and(self.written(context))
    }

    /// The item's writes through this follower, if this reader must see them all.
    fn written(&self, context: &PartitionContext) -> SeenVersion {
        if self.sees_all_writes {
            context.fallbacks.written.get(self.shard, self.key)
        } else {
            SeenVersion::default()
        }
    }

    /// Fails the read, because the follower has fallen back to an older version of the item than this reader
    /// has written or seen.
    pub fn refuse_older(&self, context: &mut PartitionContext) {
        let reason = format!(
            "shard {} has no current copy within reach, and this item was written or read at a newer version; try again",
            self.shard
        );
        self.fail(&Code::Unavailable.because(reason), context);
    }

    pub fn fail(&self, error: &Error, context: &mut PartitionContext) {
        if self.key == Key::CATALOG {
            self.report_catalog(Err(error.clone()), context);
        }
        context.hit_counts.misses += self.parts.len() as u64;
        for (reply_id, _) in &self.parts {
            context.answer(self.client, AnswerContent::Read(*reply_id, error_reply(error).into()))
        }
        self.finish(Err(error.code), context);
    }

    /// Answers each part with `reply_to`, or refuses the read if `state` is older than what its connection
    /// has seen. Returns false, and answers nothing, if `reply_to` has no reply for some part.
    fn answer_with(
        &self,
        state: ItemState,
        origin: Origin,
        walk_cost: usize,
        context: &mut PartitionContext,
        mut reply_to: impl FnMut(&Query) -> Option<ReplyBytes>,
    ) -> bool {
        let mark = context.answers.len();
        let mut size = 0;
        let mut seen = SeenVersion::in_state(self.shard, self.key, state.bytes, state.as_of);
        seen.is_exact_absence &= origin != Origin::Hedge;
        // An object is hidden when it is overdue, with no change.
        let was_hidden = |from: &Watermark| expiry::is_hidden(self.key, state.bytes, from.age);
        let goes_back = |known: SeenVersion| {
            known.version > state.as_of
                && !(seen.is_absent && known.is_absent)
                && (context.fallbacks.version_at(self.shard, self.key, known.version) > state.as_of
                    || context.fallbacks.fell_from(self.shard).is_some_and(was_hidden))
        };
        let written = self.written(context);
        if goes_back(self.seen) || (written.is_absent && goes_back(written)) {
            self.refuse_older(context);
            return true;
        }
        if let Some(&(reply_id, _)) = self.parts.first().filter(|_| self.key != Key::CATALOG) {
            context.note_shown(self.client, reply_id, self.key, seen);
        }
        for (reply_id, query) in &self.parts {
            let reply =
                if size > MAX_ANSWER { Some(error_reply(&too_large()).into()) } else { reply_to(query) };
            let Some(bytes) = reply else {
                context.answers.truncate(mark);
                return false;
            };
            size += bytes.len();
            context.answer_query(self.client, self.shard, *reply_id, bytes);
        }
        if self.key == Key::CATALOG {
            self.report_catalog(Ok(state.bytes), context);
        }
        match origin {
            Origin::Cache => context.hit_counts.hits += self.parts.len() as u64,
            Origin::Stream | Origin::Hedge => context.hit_counts.misses += self.parts.len() as u64,
        }
        self.finish(Ok(walk_cost.saturating_add(size.max(state.bytes.len()))), context);
        true
    }

    /// Tells whoever asked for a refresh of the catalog, a session or a partition, that it has ended.
    fn report_catalog(&self, state: Result<&[u8], Error>, context: &mut PartitionContext) {
        let Some(request) = self.catalog_check else {
            return context.answer(self.client, AnswerContent::Catalog(state.map(drop)));
        };
        let catalog = state.ok().map(|state| Catalog::decode(state).into());
        context.jobs.push(PartitionJob(JobKind::CatalogChecked(request, catalog)));
    }

    /// Releases the read's place in the admission window, and counts it. Its answers must just have been queued.
    /// A read that was answered reports its cost in bytes.
    fn finish(&self, result: Result<usize, Code>, context: &mut PartitionContext) {
        context.admission.release(self, result.ok());
        let waits = self.waits.until(context.now.since(self.arrived_at()));
        context.activity.read(self.parts.len(), &waits, result.err());
        let node = context.source(self.shard).node();
        if self.catalog_check.is_none() {
            context.trace_last_answer(Trace { waits, id: Some(self.key.id), shard: Some(self.shard), node });
        }
    }
}

pub fn too_large() -> Error {
    Code::Err.because("the answer would be over 64 MiB; ask for less at a time")
}
