//! The one table of the requests that are made for one read alone. Their answers are used once, and never cached.
//!
//! | Request | It goes to | Because | Its answer |
//! |---|---|---|---|
//! | An uncached query | The source | The links lie too deep in a list to be cached | Comes on the stream |
//! | A patched query | The source | The reader has seen changes that a [fallback](crate::fallback) has undone | Has those changes applied |
//! | A [closed query](super::closed_shards) | The source | A bulk load has closed it, and the region is cut off | Counts if the shard has stood still |
//! | A [hedge](super::hedges) | The region's second copy | The source is slow or silent | Counts if the stream could have given it |
//! | A hedge on a detour | A lagging local replica | The source is remote | The same, once the detour's changes are applied |
//!
//! A [`Query`] holds its read, and may be answered in [pages](super::pages). A [`SentHedge`] only points to a read that goes on
//! waiting for the source, in a fetch or in a query. [`side_answers`](super::side_answers) completes them all.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;

use liana_model::change::Change;
use liana_model::{Key, Millis, NodeId, ShardId, Version};
use liana_protocol::peer::{Hedge, Message};

use super::pages::Pages;
use super::request::{RequestStatus, send};
use crate::context::PartitionContext;
use crate::job::{ClientId, ReadJob, ReplyId};

/// An answer waits before it requests its next page while the other unfinished answers, with the pages that
/// they have requested, take this much memory. A first page that arrives then is dropped, and requested again later.
const MAX_PAGE_BYTES: usize = 4 << 20;

#[derive(Default)]
pub(super) struct SideReads {
    /// Keyed by request number.
    requests: BTreeMap<u64, SideRead>,
    /// How many of those are queries.
    queries: usize,
}

pub(super) enum SideRead {
    Query(Query),
    Hedge(SentHedge),
}

pub(super) struct Query {
    pub read: Box<ReadJob>,
    pub kind: QueryKind,
    pub status: RequestStatus,
    pub asked_at: Millis,
    pub pages: Pages,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum QueryKind {
    Uncached,
    /// The answer must come in one page, with this `margin` of further links. The patched list must reach the version `least`,
    /// and the follower may forget why before the answer comes.
    Patched {
        margin: u64,
        least: Version,
    },
    /// It was first sent at this `watermark`. The answer must count as this `load`, if the shard lacks it.
    Closed {
        watermark: Version,
        load: Option<u64>,
    },
}

pub(super) struct SentHedge {
    pub shard: ShardId,
    pub key: Key,
    pub waiting_at: WaitingAt,
    /// The leader that is blamed if the hedge wins the race.
    pub source: Option<NodeId>,
    /// The follower's watermark when the hedge was sent.
    pub watermark: Version,
    pub asked_at: Millis,
    /// The read's queries, and the changes that the answer may lack.
    pub patch: Option<(Vec<liana_model::query::Query>, Arc<Vec<Change>>)>,
}

/// Where to find the hedged read among the misses.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum WaitingAt {
    Fetch { client: ClientId, reply_id: ReplyId, attempt: u8 },
    Query { request: u64 },
}

impl Query {
    pub fn new(read: Box<ReadJob>, kind: QueryKind) -> Query {
        Query { read, kind, status: RequestStatus::Shed, asked_at: 0, pages: Pages::default() }
    }

    /// Whether the answer is to come on the stream, so that the query shares the stream's fate, as a fetch does.
    pub fn awaits_stream(&self) -> bool {
        !matches!(self.kind, QueryKind::Closed { .. })
    }

    pub fn send(&mut self, request: u64, context: &mut PartitionContext) {
        let Query { read, pages, .. } = &*self;
        let margin = if let QueryKind::Patched { margin, .. } = self.kind { margin } else { 0 };
        let (key, queries) = (read.key, pages.queries(read, margin));
        let message = if let QueryKind::Closed { load, .. } = self.kind {
            let from = context.source(read.shard).position();
            Message::ClosedQuery { hedge: Box::new(Hedge { request, key, queries, from }), load }
        } else {
            Message::Query { request, key, queries, max_bytes: self.page_limit(context) as u32 }
        };
        self.status = send(read.shard, &message, context);
    }

    fn page_limit(&self, context: &PartitionContext) -> usize {
        if !self.awaits_stream() {
            return Hedge::MAX_BYTES;
        }
        let time_left = self.read.deadline.saturating_sub(context.now.steady);
        let round_trip = context.source(self.read.shard).round_trip();
        self.pages.next_page_limit(context.shared.settings.page_bytes, round_trip, time_left)
    }
}

impl SideReads {
    /// How many reads the table holds.
    pub fn len(&self) -> usize {
        self.queries
    }

    pub fn insert(&mut self, request: u64, side_read: SideRead) {
        self.queries += usize::from(matches!(side_read, SideRead::Query(_)));
        self.requests.insert(request, side_read);
    }

    /// Removes the request, if it is `wanted`.
    pub fn remove_if(&mut self, request: u64, wanted: impl Fn(&SideRead) -> bool) -> Option<SideRead> {
        self.requests.get(&request).filter(|it| wanted(it))?;
        let side_read = self.requests.remove(&request)?;
        self.queries -= usize::from(matches!(side_read, SideRead::Query(_)));
        Some(side_read)
    }

    /// Removes all the requests that are `wanted`, and returns the queries among them.
    pub fn extract_if(&mut self, wanted: impl Fn(&SideRead) -> bool) -> Vec<Query> {
        let requests =
            Vec::from_iter(self.requests.iter().filter(|(_, it)| wanted(it)).map(|(&request, _)| request));
        requests.into_iter().filter_map(|request| self.remove_if(request, |_| true)?.into_query()).collect()
    }

    pub fn remove_query(&mut self, request: u64) -> Option<Query> {
        self.remove_if(request, |it| it.query().is_some())?.into_query()
    }

    pub fn query(&self, request: u64) -> Option<&Query> {
        self.requests.get(&request)?.query()
    }

    pub fn query_mut(&mut self, request: u64) -> Option<&mut Query> {
        self.requests.get_mut(&request)?.query_mut()
    }

    pub fn queries(&self) -> impl Iterator<Item = (u64, &Query)> {
        self.requests.iter().filter_map(|(&request, it)| Some((request, it.query()?)))
    }

    pub fn queries_mut(&mut self) -> impl Iterator<Item = (u64, &mut Query)> {
        self.requests.iter_mut().filter_map(|(&request, it)| Some((request, it.query_mut()?)))
    }

    /// Sends a new query, or asks for its next page if there is room for that.
    pub fn ask(&mut self, query: Query, context: &mut PartitionContext) {
        let may_send = !query.pages.is_large() || self.has_room_for_page(&query.pages, context);
        self.add(query, may_send, context);
    }

    /// Sends the `wanted` queries again. The large answers among them take their turns.
    pub fn resend(&mut self, wanted: impl Fn(&Query) -> bool, context: &mut PartitionContext) {
        for query in self.extract_if(|it| it.query().is_some_and(&wanted)) {
            let may_send = !query.pages.is_large();
            self.add(query, may_send, context);
        }
        self.ask_for_waiting_pages(context);
    }

    /// Gives the query a new number, so that a late answer to an old request is not mistaken for an answer to this one.
    fn add(&mut self, query: Query, may_send: bool, context: &mut PartitionContext) {
        let request = context.next_request();
        let mut query = Query { status: RequestStatus::Shed, asked_at: context.now.steady, ..query };
        if may_send {
            query.send(request, context);
        }
        self.insert(request, SideRead::Query(query));
    }

    fn large_queries(&self) -> impl Iterator<Item = (u64, &Query)> {
        self.queries().filter(|(_, query)| query.pages.is_large())
    }

    /// Whether the unfinished answers hold too much memory, with what the pages that they have requested may need.
    pub fn is_full(&self, context: &PartitionContext) -> bool {
        let bytes = |(_, query): (_, &Query)| match query.status {
            RequestStatus::Sent => query.pages.bytes() + query.page_limit(context),
            _ => query.pages.bytes(),
        };
        self.large_queries().map(bytes).sum::<usize>() >= MAX_PAGE_BYTES
    }

    /// Past [`MAX_PAGE_BYTES`], only the largest answer proceeds. It requests its next page as soon as it has the
    /// previous one, so it runs to its end and frees its memory for the others.
    fn has_room_for_page(&self, pages: &Pages, context: &PartitionContext) -> bool {
        let goes_after = |(_, other): (_, &Query)| {
            other.status != RequestStatus::Sent && other.pages.bytes() <= pages.bytes()
        };
        !self.is_full(context) || self.large_queries().all(goes_after)
    }

    /// Resumes the unfinished answers for which there is now room, the largest first, and then the most urgent.
    pub fn ask_for_waiting_pages(&mut self, context: &mut PartitionContext) {
        while let Some((request, _)) = self
            .large_queries()
            .filter(|(_, query)| query.status == RequestStatus::Shed)
            .min_by_key(|(_, query)| (Reverse(query.pages.bytes()), query.read.deadline))
        {
            let query = self.remove_query(request).expect("it was just found");
            if !self.has_room_for_page(&query.pages, context) {
                return self.insert(request, SideRead::Query(query));
            }
            self.add(query, true, context);
        }
    }
}

impl SideRead {
    pub fn awaits_stream(&self) -> bool {
        self.query().is_some_and(Query::awaits_stream)
    }

    fn query(&self) -> Option<&Query> {
        if let SideRead::Query(query) = self { Some(query) } else { None }
    }

    fn query_mut(&mut self) -> Option<&mut Query> {
        if let SideRead::Query(query) = self { Some(query) } else { None }
    }

    fn into_query(self) -> Option<Query> {
        if let SideRead::Query(query) = self { Some(query) } else { None }
    }
}
