//! Answers followers' misses: from the leader cache, or with one read of the store for all who ask.
//!
//! A read of the store takes time, and the item may change meanwhile. Those changes have already gone
//! down the streams, so the fill is brought up to date with them before it follows. That is why an old
//! version can never arrive after a newer change, even at a follower that ignored the change.

use std::collections::hash_map::Entry;

use bytes::Bytes;
use liana_cache::{Cache, Stay};
use liana_graph::change::{Change, Effect};
use liana_graph::list::{Capacity, FIRST_PAGE, List};
use liana_graph::query::Query;
use liana_graph::{Key, Map, NodeId, ShardId};
use liana_store::Store;
use liana_wire::peer::{Links, Message, StreamEvent};
use smallvec::SmallVec;

use crate::reads::{ItemReads, ItemsFound, Job, Task};
use crate::streams::Streams;

/// With this many reads of the store unfinished, further misses are shed.
const MAX_READS: usize = 16_384;
const MAX_SLOW_READS: usize = 256;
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
    pending: Map<Key, Pending>,
    queued: Vec<Job>,
    /// How many quick and slow reads are unfinished.
    reading: [usize; 2],
    pub asked: u64,
    pub store_reads: u64,
}

impl Fills {
    pub fn new(cache_bytes: usize, shards: usize, seed: u64) -> Fills {
        let cache = Cache::new(cache_bytes, shards, seed);
        Fills {
            cache,
            pending: Map::default(),
            queued: Vec::new(),
            reading: [0; 2],
            asked: 0,
            store_reads: 0,
        }
    }

    pub fn fetch(&mut self, shard: ShardId, follower: NodeId, key: Key, depth: u64, links: &mut Links) {
        self.asked += 1;
        match self.cache.get(shard, key) {
            Some(state) if is_deep_enough(key, state, depth) => {
                send_fill(shard, follower, key, depth, state, links)
            }
            _ => self.await_store(shard, follower, key, depth, links),
        }
    }

    pub fn ask(
        &mut self,
        shard: ShardId,
        follower: NodeId,
        request: u64,
        key: Key,
        queries: Vec<Query>,
        links: &mut Links,
    ) {
        self.asked += 1;
        if !self.enqueue(Job { shard, key, task: Task::Answer { follower, request, queries } }) {
            send(shard, follower, StreamEvent::Busy { key, request: Some(request) }, links);
        }
    }

    pub fn apply(&mut self, shard: ShardId, change: &Change) {
        self.cache.apply(shard, change);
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
        self.pending.retain(|_, pending| pending.shard != shard);
    }

    /// Must come straight after the store's flush: the reads see the store as it is then.
    pub fn start_reads(&mut self, store: &Store) -> Vec<ItemReads> {
        let mut batches: Vec<ItemReads> = Vec::new();
        let Some(reader) = (!self.queued.is_empty()).then(|| store.reader()) else { return batches };
        self.queued.sort_by_key(Job::is_slow);
        for job in self.queued.drain(..) {
            let area = store.replica(job.shard).expect("it has a stream").area();
            match batches.last_mut().filter(|batch| batch.jobs.len() < BATCH && !job.is_slow()) {
                Some(batch) => batch.jobs.push((area, job)),
                None => batches.push(ItemReads { reader: reader.clone(), jobs: vec![(area, job)] }),
            }
        }
        batches
    }

    pub fn finish(&mut self, results: ItemsFound, streams: &Streams, links: &mut Links) {
        for (job, states) in results.0 {
            self.reading[usize::from(job.is_slow())] -= 1;
            let Job { shard, key, task } = job;
            match task {
                Task::Fill { number, .. } => {
                    self.finish_fill(key, number, states.and_then(|mut s| s.pop()), streams, links)
                }
                Task::Answer { follower, request, .. } if streams.has(shard, follower) => {
                    let event = match states.filter(|_| !links.is_congested(follower)) {
                        Some(states) => StreamEvent::Answer { request, states },
                        None => StreamEvent::Busy { key, request: Some(request) },
                    };
                    send(shard, follower, event, links);
                }
                Task::Answer { .. } => {}
            }
        }
    }

    fn await_store(&mut self, shard: ShardId, follower: NodeId, key: Key, depth: u64, links: &mut Links) {
        if let Some(pending) = self.pending.get_mut(&key) {
            pending.waiters.retain(|waiter| waiter.0 != follower || waiter.1 != depth);
            return pending.waiters.push((follower, depth));
        }
        let number = self.store_reads;
        if self.enqueue(Job { shard, key, task: Task::Fill { number, depth } }) {
            let waiters = smallvec::smallvec![(follower, depth)];
            self.pending.insert(key, Pending { shard, number, depth, waiters, missed: Vec::new() });
        } else {
            send(shard, follower, StreamEvent::Busy { key, request: None }, links);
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

    fn finish_fill(
        &mut self,
        key: Key,
        number: u64,
        state: Option<Bytes>,
        streams: &Streams,
        links: &mut Links,
    ) {
        let Pending { shard, depth: read, waiters, missed, .. } = match self.pending.entry(key) {
            Entry::Occupied(pending) if pending.get().number == number => pending.remove(),
            _ => return,
        };
        let state = state.and_then(|state| catch_up(state, &missed));
        if let Some(state) = &state {
            let stay = if number.is_multiple_of(KEEP_ONE_IN) { Stay::Full } else { Stay::Brief };
            self.cache.insert_for(stay, shard, key, state);
        }
        for (follower, depth) in waiters.into_iter().filter(|waiter| streams.has(shard, waiter.0)) {
            match &state {
                Some(state) if depth <= read || is_deep_enough(key, state, depth) => {
                    send_fill(shard, follower, key, depth, state, links);
                }
                Some(_) => self.await_store(shard, follower, key, depth, links),
                None => send(shard, follower, StreamEvent::Busy { key, request: None }, links),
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

fn send_fill(shard: ShardId, follower: NodeId, key: Key, depth: u64, state: &[u8], links: &mut Links) {
    let (list, links_wanted) = (List::decode(state), depth.max(2 * FIRST_PAGE));
    let event = if links.is_congested(follower) {
        StreamEvent::Busy { key, request: None }
    } else if key.is_object() || list.held <= links_wanted {
        StreamEvent::Fill { key, depth, state: Bytes::copy_from_slice(state) }
    } else {
        StreamEvent::Fill {
            key,
            depth,
            state: list.trimmed(Capacity { links: links_wanted, ..Capacity::CACHE }).encode().into(),
        }
    };
    send(shard, follower, event, links);
}

fn send(shard: ShardId, follower: NodeId, event: StreamEvent, links: &mut Links) {
    links.send(follower, &Message::Stream { shard, event });
}
