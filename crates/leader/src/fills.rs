//! Answers followers' misses: from the leader cache, or with one read of the store for all who ask.
//!
//! A read of the store takes time, and the item may change meanwhile. Those changes have already gone
//! down the streams, so the fill is brought up to date with them before it follows. That is why an old
//! version can never arrive after a newer change, even at a follower that ignored the change.

use std::collections::VecDeque;
use std::collections::hash_map::Entry;

use bytes::Bytes;
use liana_cache::{Cache, Stay};
use liana_graph::change::{Change, Effect};
use liana_graph::list::{Capacity, FIRST_PAGE, List};
use liana_graph::query::Query;
use liana_graph::{Key, Map, Millis, NodeId, Now, ShardId};
use liana_store::Store;
use liana_wire::peer::{Links, Message};
use smallvec::SmallVec;

use crate::reads::{ItemReads, ItemsFound, Job, Task};
use crate::replies::Replies;
use crate::rosters::{Rosters, Stretch};
use crate::streams::Streams;

/// With this many reads of the store unfinished, further misses are shed.
const MAX_READS: usize = 16_384;
const MAX_SLOW_READS: usize = 256;
/// Slow answers are begun this many at a time, and dropped once their follower must have given up on them.
const SLOW_AT_ONCE: usize = 4;
const STILL_WANTED: Millis = 4600;
/// A fill that falls this many changes behind is given up.
const MAX_MISSED: usize = 8192;
/// The follower keeps a fill for longer than the leader could, so a leader that kept them all would hold only
/// what nobody will ask for. It keeps a few for long, and the rest just long enough for other followers.
const KEEP_ONE_IN: u64 = 4;
const BATCH: usize = 128;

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
    pub rosters: Rosters,
    pending: Map<Key, Pending>,
    queued: Vec<Job>,
    /// Slow answers that wait their turn, and since when.
    held_back: VecDeque<(Millis, Job)>,
    /// How many quick and slow reads are unfinished.
    reading: [usize; 2],
    pub asked: u64,
    pub store_reads: u64,
}

impl Fills {
    pub fn new(cache_bytes: usize, shards: usize, heat: u64, seed: u64) -> Fills {
        let cache = Cache::new(cache_bytes, shards, seed);
        Fills {
            cache,
            rosters: Rosters::new(heat),
            pending: Map::default(),
            queued: Vec::new(),
            held_back: VecDeque::new(),
            reading: [0; 2],
            asked: 0,
            store_reads: 0,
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
        queries: Vec<Query>,
        replies: &mut Replies,
    ) {
        self.asked += 1;
        let shard = replies.shard;
        let list = self.cache.get(shard, key).map(List::decode);
        if let states @ Some(_) = list.and_then(|list| self.rosters.answer(key, &list, &queries)) {
            return replies.answer(follower, (key, request), states, &self.cache);
        }
        if self.rosters.deserves(key, &queries) || (list.is_none() && self.rosters.has(key)) {
            self.begin_roster(shard, key);
        }
        if !self.enqueue(Job { shard, key, task: Task::Answer { follower, request, queries } }) {
            replies.shed(follower, key, Some(request));
        }
    }

    pub fn consult(
        &mut self,
        shard: ShardId,
        (follower, request): (NodeId, u64),
        key: Key,
        queries: Vec<Query>,
    ) {
        self.asked += 1;
        self.enqueue(Job { shard, key, task: Task::Consult { follower, request, queries, watermark: 0 } });
    }

    /// A long list that is both read and much written will soon be asked about, and its roster is slow to make.
    pub fn note_hot(&mut self, shard: ShardId, key: Key) {
        self.keep_cached(shard, key);
        let list = self.cache.peek(shard, key).filter(|_| !key.is_object()).map(List::decode);
        if list.is_some_and(|list| self.rosters.foresee(key, list.count)) {
            self.begin_roster(shard, key);
        }
    }

    pub fn apply(&mut self, shard: ShardId, change: &Change) {
        self.cache.apply(shard, change);
        self.rosters.apply(change);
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
        self.cache.distrust(shard);
        self.rosters.distrust(shard);
        self.pending.retain(|_, pending| pending.shard != shard);
    }

    /// Must come straight after the store's flush: the reads see the store as it is then.
    pub fn start_reads(&mut self, store: &Store, now: Now) -> Vec<ItemReads> {
        self.ration_slow_answers(now);
        let mut batches: Vec<ItemReads> = Vec::new();
        let Some(reader) = (!self.queued.is_empty()).then(|| store.reader()) else { return batches };
        self.queued.sort_by_key(Job::is_slow);
        for mut job in self.queued.drain(..) {
            let Some(replica) = store.replica(job.shard) else {
                // It has moved away since, and its stream has closed.
                self.reading[usize::from(job.is_slow())] -= 1;
                continue;
            };
            if let Task::Consult { watermark, .. } = &mut job.task {
                *watermark = replica.watermark().version;
            }
            let area = replica.area();
            match batches.last_mut().filter(|batch| batch.jobs.len() < BATCH && !job.is_slow()) {
                Some(batch) => batch.jobs.push((area, job)),
                None => batches.push(ItemReads { reader: reader.clone(), jobs: vec![(area, job)] }),
            }
        }
        batches
    }

    pub fn finish(&mut self, results: ItemsFound, streams: &mut Streams, links: &mut Links) {
        for ((_, job), states) in results.jobs.into_iter().zip(results.found) {
            self.reading[usize::from(job.is_slow())] -= 1;
            let Job { shard, key, task } = job;
            let replies = &mut Replies { shard, streams, links };
            match task {
                Task::Fill { number, .. } => {
                    self.finish_fill(key, number, states.and_then(|mut s| s.pop()), replies)
                }
                Task::Answer { follower, request, .. } if replies.streams.has(shard, follower) => {
                    replies.answer(follower, (key, request), states.map(SmallVec::into_vec), &self.cache)
                }
                Task::Answer { .. } => {}
                Task::Consult { follower, request, watermark, .. } => {
                    if let Some(states) =
                        states.filter(|_| !links.is_congested(follower)).map(SmallVec::into_vec)
                    {
                        links.send(follower, &Message::Consulted { request, watermark, states });
                    }
                }
                Task::Roster(stretch) => {
                    let next = self.rosters.walked(key, stretch, states.as_ref().and_then(|s| s.first()));
                    self.walk(shard, key, next)
                }
            }
        }
    }

    /// Merged changes and rosters need the item's state, though no follower may be missing it.
    fn keep_cached(&mut self, shard: ShardId, key: Key) {
        if self.cache.get(shard, key).is_none() && !self.pending.contains_key(&key) {
            self.begin_fill(shard, key, 2 * FIRST_PAGE);
        }
    }

    fn ration_slow_answers(&mut self, now: Now) {
        let slow = self.queued.extract_if(.., |job| job.is_slow() && !matches!(job.task, Task::Roster(_)));
        self.held_back.extend(slow.map(|job| (now.steady, job)));
        let [_, unfinished] = &mut self.reading;
        while *unfinished - self.held_back.len() < SLOW_AT_ONCE {
            match self.held_back.pop_front() {
                Some((since, job)) if now.since(since) < STILL_WANTED => self.queued.push(job),
                Some(_) => *unfinished -= 1,
                None => break,
            }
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
        let number = self.store_reads;
        let pending = Pending { shard, number, depth, waiters: SmallVec::new(), missed: Vec::new() };
        self.enqueue(Job { shard, key, task: Task::Fill { number, depth } })
            .then(|| self.pending.entry(key).or_insert(pending))
    }

    fn begin_roster(&mut self, shard: ShardId, key: Key) {
        let Some(state) = self.cache.peek(shard, key) else { return self.keep_cached(shard, key) };
        let first = self.rosters.begin(shard, key, &List::decode(state), self.store_reads);
        self.walk(shard, key, first);
    }

    fn walk(&mut self, shard: ShardId, key: Key, stretch: Option<Stretch>) {
        if let Some(stretch) = stretch
            && !self.enqueue(Job { shard, key, task: Task::Roster(stretch) })
        {
            self.rosters.walked(key, stretch, None);
        }
    }

    fn enqueue(&mut self, job: Job) -> bool {
        let reading = &mut self.reading[usize::from(job.is_slow())];
        if *reading >= if job.is_slow() { MAX_SLOW_READS } else { MAX_READS } {
            return false;
        }
        *reading += 1;
        self.store_reads += 1;
        self.queued.push(job);
        true
    }

    fn finish_fill(&mut self, key: Key, number: u64, state: Option<Bytes>, replies: &mut Replies) {
        let Pending { shard, depth: read, waiters, missed, .. } = match self.pending.entry(key) {
            Entry::Occupied(pending) if pending.get().number == number => pending.remove(),
            _ => return,
        };
        let state = state.and_then(|state| catch_up(state, &missed));
        if let Some(state) = &state {
            let stay = if number.is_multiple_of(KEEP_ONE_IN) { Stay::Full } else { Stay::Brief };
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
