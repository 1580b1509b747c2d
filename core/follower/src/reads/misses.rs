//! Gets what the cache lacks.
//!
//! Reads of one item share one fetch. That is safe for any of them that has passed its gate, because a
//! fill is true at the point of the stream where it arrives, however long ago it was asked for. Links
//! that lie too deep to cache are *asked* for instead, and those answers are neither shared nor kept.

use std::collections::BTreeMap;
use std::collections::hash_map::Entry;

use bytes::Bytes;
use liana_model::list::List;
use liana_model::query::LONG_WALK;
use liana_model::{Key, Map, Millis, NodeId, Now, ShardId, Version};
use liana_protocol::peer::Message;
use liana_protocol::resp::{Code, Error};
use smallvec::SmallVec;

use super::hedges::Hedges;
use super::pages::{Pages, Paging};
use super::replies::{Origin, too_large};
use crate::context::PartitionContext;
use crate::job::ReadJob;
use crate::shared::{Gauge, ItemState, PartitionView};

/// Reads that wait for a current stream must leave room for the other shards' misses.
const MAX_HELD: usize = 32_768;
/// With this much in other unfinished answers and in the pages that they have asked for, an answer waits before it asks for its next page.
const MAX_PAGE_BYTES: usize = 4 << 20;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum RequestState {
    Sent,
    /// The source is silent, so only the [second copy](super::hedges) has been asked.
    Diverted,
    /// There was no stream to send it on.
    Unsent,
    Shed,
}

pub(super) struct Fetch {
    shard: ShardId,
    depth: u64,
    pub progress: RequestState,
    pub asked_at: Millis,
    pub readers: SmallVec<[ReadJob; 1]>,
}

pub(super) struct UncachedQuery {
    pub progress: RequestState,
    pub asked_at: Millis,
    pub read: ReadJob,
    pages: Pages,
}

#[derive(Default)]
pub struct Misses {
    pub(super) hedges: Hedges,
    pub(super) fetches: Map<Key, Fetch>,
    pub(super) uncached_queries: BTreeMap<u64, UncachedQuery>,
    /// Put off to the next tick, because too much was answered in one turn, or to wait for a current stream.
    deferred: Vec<ReadJob>,
    waiting: usize,
}

impl Misses {
    pub fn len(&self) -> usize {
        self.waiting + self.uncached_queries.len() + self.deferred.len()
    }

    pub fn deferred(&self) -> usize {
        self.deferred.len()
    }

    #[inline]
    pub fn note_heard(&mut self, leader: NodeId, now: Now) {
        self.hedges.leaders.note_heard(leader, now);
    }

    /// The read must have passed its gate.
    pub fn read(&mut self, read: ReadJob, view: &PartitionView, context: &mut PartitionContext) {
        let shard = view.shard(read.shard);
        if shard.reads_held.contains(&context.now.steady) {
            return match self.deferred.len() + context.usage.others(Gauge::Deferred) < MAX_HELD {
                true => self.deferred.push(read),
                false => read.fail(&catching_up(read.shard), context),
            };
        }
        if shard.has_fallen_back && read.min_version(context) > shard.watermark.version {
            return self.answer_newer_or_refuse(read, view, context);
        }
        match view.cache.get(read.shard, read.key) {
            Some(bytes) => self.answer_or_fetch_more(
                read,
                ItemState { bytes, true_at: shard.watermark.version },
                None,
                context,
            ),
            None => self.fetch(depth(&read, None).unwrap_or(0), read, context),
        }
    }

    /// Returns the time at which the fill was asked for, if any read still waits for it.
    pub fn filled(
        &mut self,
        key: Key,
        depth: u64,
        state: ItemState,
        context: &mut PartitionContext,
    ) -> Option<Millis> {
        let fetch = self.fetches.remove(&key)?;
        self.waiting -= fetch.readers.len();
        fetch
            .readers
            .into_iter()
            .for_each(|read| self.answer_or_fetch_more(read, state, Some(depth), context));
        Some(fetch.asked_at)
    }

    /// Returns the time at which the question was asked, if its read still waits and is of a kind that leaders answer quickly.
    pub fn answered(
        &mut self,
        request: u64,
        (states, is_truncated): (&[Bytes], bool),
        true_at: Version,
        context: &mut PartitionContext,
    ) -> Option<Millis> {
        let UncachedQuery { read, asked_at, mut pages, .. } = self.uncached_queries.remove(&request)?;
        let is_quick = read.links_walked() <= LONG_WALK && !is_truncated;
        let was_unfinished = pages.bytes() > 0;
        match pages.add(&read, states, is_truncated, context.now.since(asked_at)) {
            Paging::Done(replies) => {
                read.answer_each(replies, ItemState { bytes: &states[0], true_at }, context)
            }
            Paging::More => {
                context.admission.note_cost(&read, pages.bytes());
                self.query(read, pages, context)
            }
            Paging::TooLarge => read.fail(&too_large(), context),
        }
        if was_unfinished {
            self.ask_for_waiting_pages(context);
        }
        is_quick.then_some(asked_at)
    }

    /// Gives back all of the shard's reads. Whatever was asked for them will be ignored if it comes.
    pub fn take(&mut self, shard: ShardId) -> Vec<ReadJob> {
        self.hedges.forget_shard(shard);
        let fetches = self.fetches.extract_if(|_, fetch| fetch.shard == shard);
        let mut reads: Vec<ReadJob> = fetches.flat_map(|(_, fetch)| fetch.readers).collect();
        self.waiting -= reads.len();
        let (taken, kept): (BTreeMap<_, _>, _) = std::mem::take(&mut self.uncached_queries)
            .into_iter()
            .partition(|(_, query)| query.read.shard == shard);
        self.uncached_queries = kept;
        reads.extend(taken.into_values().map(|query| query.read));
        reads.extend(self.deferred.extract_if(.., |read| read.shard == shard));
        reads
    }

    pub fn shed(&mut self, key: Key, request: Option<u64>) {
        self.hedges.leaders.note_overload();
        let progress = match request {
            Some(request) => self.uncached_queries.get_mut(&request).map(|query| &mut query.progress),
            None => self.fetches.get_mut(&key).map(|fetch| &mut fetch.progress),
        };
        progress.into_iter().for_each(|progress| *progress = RequestState::Shed);
    }

    /// Whatever was sent on the shard's earlier stream will not be answered on the new one. Nor does the time that
    /// it has waited say how busy the new one's leader is.
    pub fn resume(&mut self, shard: ShardId, context: &mut PartitionContext) {
        let fetches = self.fetches.values_mut().filter(|fetch| fetch.shard == shard);
        fetches.for_each(|fetch| fetch.asked_at = context.now.steady);
        self.resend(context, |of, _| of == shard);
    }

    pub fn tick(&mut self, view: &PartitionView, context: &mut PartitionContext, now: Now) {
        self.hedges.tick(context);
        self.end_overdue_diversions(context);
        self.fetches.retain(|_, fetch| {
            let before = fetch.readers.len();
            fetch.readers.retain(|read| !expire(read, fetch.progress, context, now));
            self.waiting -= before - fetch.readers.len();
            !fetch.readers.is_empty()
        });
        self.fetches.shrink_to(1024);
        self.uncached_queries.retain(|_, query| !expire(&query.read, query.progress, context, now));
        self.resend_shed(context);
        for read in std::mem::take(&mut self.deferred) {
            let is_held = view.shard(read.shard).reads_held.contains(&now.steady);
            let progress = if is_held { RequestState::Unsent } else { RequestState::Shed };
            if !expire(&read, progress, context, now) {
                self.read(read, view, context);
            }
        }
    }

    /// The source is behind what the reader has seen of the item, so only an entry from before the fallback can answer.
    #[cold]
    fn answer_newer_or_refuse(
        &mut self,
        read: ReadJob,
        view: &PartitionView,
        context: &mut PartitionContext,
    ) {
        let least = read.min_version(context);
        let Some(state) = entry_from_before_fallback(&read, least, view) else {
            return read.refuse_older(context);
        };
        if context.is_over_answer_budget() {
            self.deferred.push(read);
        } else if !read.answer_from(state, Origin::Cache, context) {
            read.refuse_older(context);
        }
    }

    /// `fetched` is the depth of the fill that brought the state, if one just did.
    fn answer_or_fetch_more(
        &mut self,
        mut read: ReadJob,
        state: ItemState,
        fetched: Option<u64>,
        context: &mut PartitionContext,
    ) {
        if context.should_defer(state.bytes.len() * read.parts.len()) {
            return self.deferred.push(read);
        }
        if !read.answer_from(state, fetched.map_or(Origin::Cache, |_| Origin::Stream), context) {
            read.is_hedged = false;
            match depth(&read, Some(&List::decode(state.bytes))) {
                Some(depth) if Some(depth) > fetched => self.fetch(depth, read, context),
                _ => self.query_or_divert(read, context),
            }
        }
    }

    fn fetch(&mut self, depth: u64, read: ReadJob, context: &mut PartitionContext) {
        self.waiting += 1;
        let waiting = self.len();
        match self.fetches.entry(read.key) {
            Entry::Occupied(fetch) => fetch.into_mut().readers.push(read),
            Entry::Vacant(vacant) => {
                let progress = match self.hedges.diverts(&read, waiting, context) {
                    true => RequestState::Diverted,
                    false => send(read.shard, &Message::Fetch { key: read.key, depth }, context),
                };
                vacant.insert(Fetch {
                    shard: read.shard,
                    depth,
                    progress,
                    asked_at: context.now.steady,
                    readers: smallvec::smallvec![read],
                });
            }
        }
    }

    fn query_or_divert(&mut self, read: ReadJob, context: &mut PartitionContext) {
        if self.hedges.diverts(&read, self.len(), context) {
            let query = UncachedQuery {
                progress: RequestState::Diverted,
                asked_at: context.now.steady,
                read,
                pages: Pages::default(),
            };
            self.uncached_queries.insert(context.next_request(), query);
        } else {
            self.query(read, Pages::default(), context);
        }
    }

    fn query(&mut self, read: ReadJob, pages: Pages, context: &mut PartitionContext) {
        let request = context.next_request();
        let progress = match self.has_room_for_page(&pages, context) {
            true => send_query(request, &read, &pages, context),
            false => RequestState::Shed,
        };
        self.uncached_queries
            .insert(request, UncachedQuery { progress, asked_at: context.now.steady, read, pages });
    }

    /// Past the limit, answers go on one at a time. An answer asks for its next page as soon as it has the last, so it
    /// keeps its turn until it ends, and so makes room for the others.
    fn has_room_for_page(&self, pages: &Pages, context: &PartitionContext) -> bool {
        let others = || self.uncached_queries.values().filter(|query| query.pages.bytes() > 0);
        let bytes = |query: &UncachedQuery| match query.progress {
            RequestState::Sent => query.pages.bytes() + page_room(&query.read, &query.pages, context),
            _ => query.pages.bytes(),
        };
        pages.bytes() == 0
            || others().map(bytes).sum::<usize>() < MAX_PAGE_BYTES
            || others().all(|query| query.progress != RequestState::Sent)
    }

    /// Lets the unfinished answers go on as far as there is room now, so that they need not wait for the next tick.
    fn ask_for_waiting_pages(&mut self, context: &mut PartitionContext) {
        let is_waiting =
            |query: &UncachedQuery| query.progress == RequestState::Shed && query.pages.bytes() > 0;
        while let Some((&request, query)) = self.uncached_queries.iter().find(|(_, query)| is_waiting(query))
            && self.has_room_for_page(&query.pages, context)
        {
            let UncachedQuery { read, pages, .. } =
                self.uncached_queries.remove(&request).expect("it was just found");
            self.query(read, pages, context);
        }
    }

    pub(super) fn send_diverted_fetch(&mut self, key: Key, context: &mut PartitionContext) {
        if let Some(fetch) =
            self.fetches.get_mut(&key).filter(|fetch| fetch.progress == RequestState::Diverted)
        {
            fetch.progress = send(fetch.shard, &Message::Fetch { key, depth: fetch.depth }, context);
        }
    }

    pub(super) fn send_diverted_query(&mut self, request: u64, context: &mut PartitionContext) {
        if let Some(query) =
            self.uncached_queries.get_mut(&request).filter(|query| query.progress == RequestState::Diverted)
        {
            query.progress = send_query(request, &query.read, &query.pages, context);
        }
    }

    /// Takes one reader from the item's fetch. A fill that comes when no reader is left is still cached.
    pub(super) fn take_reader(&mut self, key: Key, is_wanted: impl Fn(&ReadJob) -> bool) -> Option<ReadJob> {
        let readers = &mut self.fetches.get_mut(&key)?.readers;
        let read = readers.remove(readers.iter().position(is_wanted)?);
        if readers.is_empty() {
            self.fetches.remove(&key);
        }
        self.waiting -= 1;
        Some(read)
    }

    fn resend_shed(&mut self, context: &mut PartitionContext) {
        fail::fail_point!("shed-miss-not-resent", |_| ());
        self.resend(context, |_, progress| progress == RequestState::Shed);
    }

    fn resend(&mut self, context: &mut PartitionContext, wanted: impl Fn(ShardId, RequestState) -> bool) {
        for (&key, fetch) in self.fetches.iter_mut().filter(|(_, fetch)| wanted(fetch.shard, fetch.progress))
        {
            fetch.progress = send(fetch.shard, &Message::Fetch { key, depth: fetch.depth }, context);
        }
        // Under new numbers, so that a late answer to the old question is not taken for the new.
        let uncached_queries =
            self.uncached_queries.iter().filter(|(_, query)| wanted(query.read.shard, query.progress));
        for request in uncached_queries.map(|(&request, _)| request).collect::<Vec<_>>() {
            let UncachedQuery { read, pages, .. } =
                self.uncached_queries.remove(&request).expect("it was just listed");
            self.query(read, pages, context);
        }
    }
}

/// How deep a fill would serve every part of the read, if any would.
fn depth(read: &ReadJob, known: Option<&List>) -> Option<u64> {
    let mut unanswered =
        read.parts.iter().filter(|(_, query)| known.is_none_or(|list| query.select(list).is_none()));
    unanswered.try_fold(0, |depth, (_, query)| Some(query.depth(known)?.max(depth)))
}

fn send(shard: ShardId, message: &Message, context: &mut PartitionContext) -> RequestState {
    if context.send(shard, message) { RequestState::Sent } else { RequestState::Unsent }
}

fn page_room(read: &ReadJob, pages: &Pages, context: &PartitionContext) -> usize {
    pages.room(context.shared.settings.page_bytes, context.source(read.shard).round_trip())
}

fn send_query(request: u64, read: &ReadJob, pages: &Pages, context: &mut PartitionContext) -> RequestState {
    let room = page_room(read, pages, context) as u32;
    send(
        read.shard,
        &Message::Query { request, key: read.key, queries: pages.queries(read), max_bytes: room },
        context,
    )
}

fn catching_up(shard: ShardId) -> Error {
    Code::Overloaded.because(format!("this follower is catching up with shard {shard}; try again later"))
}

/// Fails the read if its time is up.
fn expire(read: &ReadJob, progress: RequestState, context: &mut PartitionContext, now: Now) -> bool {
    if now.steady < read.deadline {
        return false;
    }
    let error = if progress != RequestState::Unsent && context.source(read.shard).node().is_some() {
        Code::Overloaded.because(format!("the leader of shard {} is too busy; try again later", read.shard))
    } else if context.source(read.shard).knows_current_replica(now) {
        catching_up(read.shard)
    } else {
        let shard = read.shard;
        Code::Unavailable
            .because(format!("no copy of shard {shard} that has caught up can be reached; try again"))
    };
    read.fail(&error, context);
    true
}

/// The item's entry from before the shard fell back, if it is still in memory and has at least version `least`.
fn entry_from_before_fallback<'a>(
    read: &ReadJob,
    least: Version,
    view: &'a PartitionView,
) -> Option<ItemState<'a>> {
    let state = view.state_before_fallback(read.shard, read.key)?;
    fail::fail_point!("old-entry-after-fallback", |_| Some(ItemState { true_at: least, ..state }));
    if state.true_at >= least { Some(state) } else { None }
}
