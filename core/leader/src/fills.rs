//! Answers followers' misses: from the leader cache, or with one read of the store for all who ask.
//!
//! A read of the store takes time, and the item may change meanwhile. Those changes have already gone
//! down the streams, so the fill is brought up to date with them before it follows. That is why an old
//! version can never arrive after a newer change, even at a follower that ignored the change.

use std::collections::BTreeMap;
use std::collections::hash_map::Entry;

use bytes::Bytes;
use liana_cache::{Cache, Retention};
use liana_model::change::{Change, Effect};
use liana_model::list::{Capacity, FIRST_PAGE, List};
use liana_model::query::Query;
use liana_model::{Key, Map, NodeId, ShardId};
use liana_protocol::peer::Connections;
use liana_store::Store;
use smallvec::SmallVec;

use crate::list_filters::{ListFilters, Stretch};
use crate::queue::ReadQueue;
use crate::reads::{ItemsFound, Job, Task, exceeds};
use crate::replies::Replies;
use crate::streams::Streams;

/// A fill that falls this many changes behind is given up.
const MAX_MISSED: usize = 8192;
/// The follower keeps a fill for longer than the leader could, so a leader that kept them all would hold only
/// what nobody will ask for. It keeps a few for long, and the rest just long enough for other followers.
const KEEP_ONE_IN: u64 = 4;

/// A fill that is being read from the store.
struct Pending {
    shard: ShardId,
    /// Tells its read from that of an earlier, abandoned fill.
    number: u64,
    depth: u64,
    /// Who asked, and how deep.
    waiters: SmallVec<[(NodeId, u64); 2]>,
    missed: Vec<Change>,
}

pub struct Fills {
    pub cache: Cache,
    pub list_filters: ListFilters,
    pub reads: ReadQueue,
    pending: Map<Key, Pending>,
    /// The hedges that wait for the store, by follower and request.
    pub hedges: BTreeMap<(NodeId, u64), ShardId>,
    pub asked: u64,
}

impl Fills {
    pub fn new(cache_bytes: usize, shards: usize, heat: u64, seed: u64) -> Fills {
        Fills {
            cache: Cache::new(cache_bytes, shards, seed),
            list_filters: ListFilters::new(heat),
            reads: ReadQueue::default(),
            pending: Map::default(),
            hedges: BTreeMap::new(),
            asked: 0,
        }
    }

    pub fn fetch(&mut self, follower: NodeId, key: Key, depth: u64, replies: &mut Replies) {
        self.asked += 1;
        match self.cache.get(replies.shard, key) {
            Some(state) if is_deep_enough(key, state, depth) => {
                replies.fill(follower, (key, depth, state), &self.cache)
            }
            _ => self.await_store(follower, key, depth, replies),
        }
    }

    pub fn ask(
        &mut self,
        follower: NodeId,
        request: u64,
        key: Key,
        (queries, room): (Vec<Query>, usize),
        replies: &mut Replies,
    ) {
        self.asked += 1;
        let shard = replies.shard;
        let list = self.cache.get(shard, key).map(List::decode);
        if let states @ Some(_) = list.and_then(|list| self.list_filters.answer(key, &list, &queries)) {
            return replies.answer(follower, (key, request), states, false, &self.cache);
        }
        if self.list_filters.deserves(key, &queries) || (list.is_none() && self.list_filters.has(key)) {
            self.begin_list_filter(shard, key);
        }
        if !self.reads.push(Job { shard, key, task: Task::Answer { follower, request, queries, room } }) {
            replies.shed(follower, key, Some(request));
        }
    }

    /// A long list that is both read and much written will soon be asked about, and its Bloom filter is slow to make.
    pub fn note_hot(&mut self, shard: ShardId, key: Key) {
        self.keep_cached(shard, key);
        let list = self.cache.peek(shard, key).filter(|_| !key.is_object()).map(List::decode);
        if list.is_some_and(|list| self.list_filters.foresee(key, list.count)) {
            self.begin_list_filter(shard, key);
        }
    }

    pub fn apply(&mut self, shard: ShardId, change: &Change) {
        self.cache.apply(shard, change);
        self.list_filters.apply(change);
        let Some(pending) = self.pending.get_mut(&change.key) else { return };
        if change.key.is_object() {
            pending.missed.clear();
        }
        // With changes left out, the fill fails to follow the last one, and is shed.
        pending.missed.truncate(MAX_MISSED);
        pending.missed.push(change.clone());
    }

    /// The shard's state was replaced. Its followers will ask again on their new streams.
    pub fn distrust(&mut self, shard: ShardId) {
        self.cache.invalidate_shard(shard);
        self.list_filters.distrust(shard);
        self.pending.retain(|_, pending| pending.shard != shard);
        self.hedges.retain(|_, of| *of != shard);
    }

    pub fn finish(
        &mut self,
        results: ItemsFound,
        store: &Store,
        streams: &mut Streams,
        links: &mut Connections,
    ) {
        for ((_, job), states) in results.jobs.into_iter().zip(results.found) {
            self.reads.finish(&job);
            let Job { shard, key, task } = job;
            let replies = &mut Replies { shard, streams, links };
            match task {
                Task::Fill { number, .. } => {
                    self.finish_fill(key, number, states.and_then(|mut s| s.pop()), replies)
                }
                Task::Answer { follower, request, room, .. } if replies.streams.has(shard, follower) => {
                    let is_cut = states.as_ref().is_some_and(|states| exceeds(states, room));
                    replies.answer(
                        follower,
                        (key, request),
                        states.map(SmallVec::into_vec),
                        is_cut,
                        &self.cache,
                    )
                }
                Task::Answer { .. } => {}
                Task::Hedge { follower, request, .. } => self.finish_hedge(
                    (follower, request),
                    states.map(SmallVec::into_vec),
                    store.replica(shard),
                    links,
                ),
                Task::ListFilter(stretch) => {
                    let next =
                        self.list_filters.walked(key, stretch, states.as_ref().and_then(|s| s.first()));
                    self.walk(shard, key, next)
                }
            }
        }
    }

    /// Merged changes and Bloom filters need the item's state, though no follower may be missing it.
    fn keep_cached(&mut self, shard: ShardId, key: Key) {
        if self.cache.get(shard, key).is_none() && !self.pending.contains_key(&key) {
            self.begin_fill(shard, key, 2 * FIRST_PAGE);
        }
    }

    fn await_store(&mut self, follower: NodeId, key: Key, depth: u64, replies: &mut Replies) {
        let pending = match self.pending.get_mut(&key) {
            Some(pending) => Some(pending),
            None => self.begin_fill(replies.shard, key, depth),
        };
        let Some(pending) = pending else { return replies.shed(follower, key, None) };
        pending.waiters.retain(|waiter| *waiter != (follower, depth));
        pending.waiters.push((follower, depth));
    }

    fn begin_fill(&mut self, shard: ShardId, key: Key, depth: u64) -> Option<&mut Pending> {
        let number = self.reads.taken;
        let pending = Pending { shard, number, depth, waiters: SmallVec::new(), missed: Vec::new() };
        self.reads
            .push(Job { shard, key, task: Task::Fill { number, depth } })
            .then(|| self.pending.entry(key).or_insert(pending))
    }

    fn begin_list_filter(&mut self, shard: ShardId, key: Key) {
        let Some(state) = self.cache.peek(shard, key) else { return self.keep_cached(shard, key) };
        let first = self.list_filters.begin(shard, key, &List::decode(state), self.reads.taken);
        self.walk(shard, key, first);
    }

    fn walk(&mut self, shard: ShardId, key: Key, stretch: Option<Stretch>) {
        if let Some(stretch) = stretch
            && !self.reads.push(Job { shard, key, task: Task::ListFilter(stretch) })
        {
            self.list_filters.walked(key, stretch, None);
        }
    }

    fn finish_fill(&mut self, key: Key, number: u64, state: Option<Bytes>, replies: &mut Replies) {
        let Pending { shard, depth: read, waiters, missed, .. } = match self.pending.entry(key) {
            Entry::Occupied(pending) if pending.get().number == number => pending.remove(),
            _ => return,
        };
        let state = state.and_then(|state| catch_up(state, &missed));
        if let Some(state) = &state {
            let stay = if number.is_multiple_of(KEEP_ONE_IN) { Retention::Full } else { Retention::Brief };
            self.cache.insert_for(stay, shard, key, state);
        }
        for (follower, depth) in waiters {
            match &state {
                _ if !replies.streams.has(shard, follower) => {}
                Some(state) if depth <= read || is_deep_enough(key, state, depth) => {
                    replies.fill(follower, (key, depth, state), &self.cache)
                }
                Some(_) => self.await_store(follower, key, depth, replies),
                None => replies.shed(follower, key, None),
            }
        }
    }
}

/// `changes` may start with some that the state already has.
fn catch_up(state: Bytes, changes: &[Change]) -> Option<Bytes> {
    changes.iter().try_fold(state, |state, change| match change.effect {
        Effect::List { .. } if change.version <= List::decode(&state).version => Some(state),
        _ => change.patch(&state, Capacity::CACHE),
    })
}

fn is_deep_enough(key: Key, state: &[u8], depth: u64) -> bool {
    let list = List::decode(state);
    key.is_object() || list.held >= depth.min(list.count)
}
