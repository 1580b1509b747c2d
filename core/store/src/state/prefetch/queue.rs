//! The prefetches of all of a store's replicas: their queue, their memory, and the reads themselves.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use liana_model::list::List;
use liana_model::{Map, ShardId};
use smallvec::{SmallVec, smallvec};

use super::rows::Handle;
use crate::engine::{DiskError, Engine, RawKey, Read, Result, Space};

/// One reader thread takes this many lookups at a time.
const BATCH: usize = 64;
/// Misses share the reader threads, so no more of a node's lookups than this may be ahead of a miss.
const MAX_IN_FLIGHT: usize = 2048;
/// A worker prepares no more entries than this. Those of a longer backlog would leave the processor's cache before they
/// were applied.
const MAX_LOOKAHEAD_BYTES: usize = 1 << 20;

pub struct Request {
    pub shard: ShardId,
    /// The number of the entry that waits for it.
    pub entry: u64,
    pub wanted: Wanted,
}

/// Each row is given by its key, and by where the replica will keep it.
pub enum Wanted {
    Row((RawKey, Handle)),
    /// The time is read only if the list is too long for its head.
    Link {
        head: (RawKey, Handle),
        time: (RawKey, Handle),
    },
}

impl Wanted {
    fn first_key(&self) -> &RawKey {
        match self {
            Wanted::Row((key, _)) | Wanted::Link { head: (key, _), .. } => key,
        }
    }
}

/// The answer to one request. It has no rows if they could not be read.
pub struct Fetched {
    pub shard: ShardId,
    pub entry: u64,
    pub rows: SmallVec<[(Handle, Option<Bytes>); 2]>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Memory {
    /// Decoded entries and their keys.
    pub entries: usize,
    pub values: usize,
}

/// As memory runs short, replicas first stop looking more than a little ahead. Then reads go one batch at a time. Only
/// at the limit are values dropped, since each must then be read again while the store waits.
pub struct PrefetchQueue {
    waiting: Waiting,
    in_flight: usize,
    entries: u64,
    max_in_flight: usize,
    /// The memory of each replica that has prepared any entries, and the sum.
    held: Map<ShardId, Memory>,
    total: Memory,
    limit: usize,
}

impl PrefetchQueue {
    /// `limit` is in bytes, for all of the node's `workers`.
    pub fn new(limit: usize, workers: usize) -> PrefetchQueue {
        let (waiting, held, total) = Default::default();
        let (limit, max_in_flight) = (limit / workers, MAX_IN_FLIGHT / workers);
        PrefetchQueue { waiting, in_flight: 0, entries: 0, max_in_flight, held, total, limit }
    }

    /// Whether a replica may prepare entries beyond its small reserve.
    pub fn has_room_for_entries(&self) -> bool {
        self.total.entries < MAX_LOOKAHEAD_BYTES && self.total.entries + self.total.values < self.limit / 4
    }

    pub fn has_room_for_rows(&self) -> bool {
        self.total.values < self.limit
    }

    pub fn note_held(&mut self, shard: ShardId, now: Memory) {
        let before =
            if now == Memory::default() { self.held.remove(&shard) } else { self.held.insert(shard, now) };
        let before = before.unwrap_or_default();
        self.total.entries = self.total.entries - before.entries + now.entries;
        self.total.values = self.total.values - before.values + now.values;
    }

    pub(super) fn next_entry_number(&mut self) -> u64 {
        self.entries += 1;
        self.entries
    }

    pub(super) fn push(&mut self, request: Request) {
        self.waiting.push(request);
    }

    /// The engine must have been given every write of the entries applied so far.
    pub fn start(&mut self, engine: &dyn Engine) -> Vec<PrefetchRead> {
        let (mut reads, mut snapshot) = (Vec::new(), None);
        // A queue that holds no values has none to wait for, however low its limit is.
        let max_in_flight = if self.total.values <= self.limit / 2 { self.max_in_flight } else { 1 };
        while !self.waiting.is_empty() && self.in_flight < max_in_flight {
            let requests = self.waiting.next_batch();
            self.in_flight += requests.len();
            let snapshot = snapshot.get_or_insert_with(|| engine.snapshot()).clone();
            reads.push(PrefetchRead { snapshot, requests });
        }
        reads
    }

    pub fn finish(&mut self, results: PrefetchResults) -> Vec<Fetched> {
        self.in_flight -= results.0.len();
        results.0
    }
}

/// The requests that have not been started. Shards are served round-robin, so that one entry with thousands of lookups
/// does not hold up the entries of every other shard.
#[derive(Default)]
struct Waiting {
    /// Each request is for an entry that a replica holds, which bounds these queues. None is empty.
    by_shard: Map<ShardId, VecDeque<Request>>,
    /// The shards that have a queue, in the order in which they will be served.
    turns: VecDeque<ShardId>,
}

impl Waiting {
    fn is_empty(&self) -> bool {
        self.turns.is_empty()
    }

    fn push(&mut self, request: Request) {
        let queue = self.by_shard.entry(request.shard).or_default();
        if queue.is_empty() {
            self.turns.push_back(request.shard);
        }
        queue.push_back(request);
    }

    fn next_batch(&mut self) -> Vec<Request> {
        let mut batch = Vec::new();
        while batch.len() < BATCH
            && let Some(shard) = self.turns.pop_front()
        {
            let queue = self.by_shard.get_mut(&shard).expect("a shard with a turn has a queue");
            batch.extend(queue.drain(..queue.len().min(BATCH - batch.len())));
            if queue.is_empty() {
                self.by_shard.remove(&shard);
            } else {
                self.turns.push_back(shard);
            }
        }
        batch
    }
}

/// A batch of prefetches, to be run on any thread.
pub struct PrefetchRead {
    snapshot: Arc<dyn Read>,
    requests: Vec<Request>,
}

pub struct PrefetchResults(Vec<Fetched>);

impl PrefetchRead {
    pub fn lookups(&self) -> usize {
        self.requests.len()
    }

    pub fn run(self) -> Result<PrefetchResults> {
        let values = match self.read() {
            // Each replica reads its rows for itself, and the one that owns the damage then deals with it.
            Err(DiskError::Damaged(_)) => Vec::new(),
            values => values?,
        };
        let mut values = values.into_iter();
        let answer = |Request { shard, entry, wanted }| {
            let rows = match (wanted, values.next()) {
                (_, None) => SmallVec::new(),
                (Wanted::Row(row), Some([value, _])) => smallvec![(row.1, value)],
                (Wanted::Link { head, time }, Some([first, second])) => {
                    smallvec![(head.1, first), (time.1, second)]
                }
            };
            Fetched { shard, entry, rows }
        };
        Ok(PrefetchResults(self.requests.into_iter().map(answer).collect()))
    }

    /// For each request, its row or its list's head, and then its link's time.
    fn read(&self) -> Result<Vec<[Option<Bytes>; 2]>> {
        // Several links of one list often come together.
        let runs = || self.requests.chunk_by(|a, b| a.wanted.first_key() == b.wanted.first_key());
        let keys: Vec<_> = runs().map(|run| RawKey::from_slice(run[0].wanted.first_key())).collect();
        let mut values = Vec::with_capacity(self.requests.len());
        for (run, first) in runs().zip(self.snapshot.get_many(Space::Graph, &keys)?) {
            values.extend(std::iter::repeat_n([first, None], run.len()));
        }

        let (mut time_keys, mut times) = (Vec::new(), Vec::new());
        for (request, [first, second]) in self.requests.iter().zip(&mut values) {
            if let (Wanted::Link { time: (time, _), .. }, Some(head)) = (&request.wanted, first)
                && !List::decode(head).is_whole()
            {
                time_keys.push(time.clone());
                times.push(second);
            }
        }
        if !time_keys.is_empty() {
            for (slot, time) in times.into_iter().zip(self.snapshot.get_many(Space::Graph, &time_keys)?) {
                *slot = time;
            }
        }
        Ok(values)
    }
}

#[cfg(test)]
mod tests {
    use super::super::RowCache;
    use super::*;

    #[test]
    fn a_small_entry_does_not_wait_for_all_the_lookups_of_another_shard() {
        let (handle, _) = RowCache::default().reserve(&RawKey::default());
        let request =
            |shard, entry| Request { shard, entry, wanted: Wanted::Row((RawKey::default(), handle)) };
        let mut waiting = Waiting::default();
        (0..10 * BATCH).for_each(|_| waiting.push(request(1, 1)));
        waiting.push(request(2, 2));

        let mut served = waiting.next_batch();
        served.extend(waiting.next_batch());
        assert!(served.iter().any(|request| request.shard == 2));

        while !waiting.is_empty() {
            served.extend(waiting.next_batch());
        }
        assert_eq!(served.len(), 10 * BATCH + 1);
    }
}
