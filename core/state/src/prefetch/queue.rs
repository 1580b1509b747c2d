//! The prefetches of all of a store's replicas: their queue, their memory, and the reads themselves.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use liana_engine::{CopyPrefix, DiskError, Engine, RawKey, Read, Result, Space, WriteBatch};
use liana_model::list::List;
use liana_model::{Map, ShardId};
use smallvec::{SmallVec, smallvec};

use super::memory_tries::MemoryTries;
use super::once_filter::OncePage;
use super::rows::RowHandle;
use crate::object_head::ObjectHead;

/// One reader thread takes this many lookups at a time.
const LOOKUPS_PER_READ: usize = 64;
/// Cache misses use the same reader threads, so no more of a node's lookups than this may be ahead of a miss.
const MAX_IN_FLIGHT: usize = 2048;
/// An object may have a megabyte, and its size is not known before it has been read. So a batch stops reading at a limit, and
/// its first object counts as this many lookups, for the row that passes the limit. So does each object that a batch has left unread.
const OBJECT_WEIGHT: usize = 16;
/// The limit gives each lookup this part of the node's memory for prefetches, which is 64 KiB at most.
const LOOKUPS_PER_LIMIT: usize = 512;
/// A worker prepares no more bytes of entries than this. The entries of a longer backlog would leave the processor's
/// cache before they were applied.
const MAX_LOOKAHEAD_BYTES: usize = 1 << 20;
/// A replica reads no more than this itself, which takes about half a millisecond. More is worth the help of other threads.
const MAX_OWN_LOOKUPS: usize = 192;
const MAX_OWN_BYTES: usize = 1 << 20;

/// One lookup that a log entry waits for.
pub struct Request {
    pub shard: ShardId,
    /// The number of the prepared entry that waits for it.
    pub entry: u64,
    pub wanted: WantedRows,
}

/// A page of `ONCE` keys that a replica's filter lacks. No entry waits for it.
pub struct PageRequest {
    pub prefix: CopyPrefix,
    pub number: u64,
    pub first: RawKey,
}

/// A row's key, and the place in the replica's cache that is reserved for its value.
pub struct ReservedRow {
    pub key: RawKey,
    pub handle: RowHandle,
}

pub enum WantedRows {
    Row(ReservedRow),
    Object(ReservedRow),
    /// An object that a batch has had no room for.
    LeftObject(ReservedRow),
    /// The link time is read only if the list turns out to be too long for its head.
    Link {
        head: ReservedRow,
        time: ReservedRow,
    },
}

impl WantedRows {
    fn first_key(&self) -> &RawKey {
        match self {
            WantedRows::Row(row)
            | WantedRows::Object(row)
            | WantedRows::LeftObject(row)
            | WantedRows::Link { head: row, .. } => &row.key,
        }
    }

    fn is_object(&self) -> bool {
        matches!(self, WantedRows::Object(_) | WantedRows::LeftObject(_))
    }
}

/// The requests of one read.
#[derive(Default)]
struct Lookups {
    requests: Vec<Request>,
    weight: usize,
    has_object: bool,
    /// Whether the weight leaves out some object, so that the read needs a limit.
    is_limited: bool,
}

impl Lookups {
    fn push(&mut self, request: Request) {
        let is_uncounted = self.has_object && matches!(request.wanted, WantedRows::Object(_));
        self.weight += if request.wanted.is_object() && !is_uncounted { OBJECT_WEIGHT } else { 1 };
        self.has_object |= request.wanted.is_object();
        self.is_limited |= is_uncounted;
        self.requests.push(request);
    }
}

/// The answer to one request. It has no rows if they could not be read.
pub struct FetchedRows {
    pub shard: ShardId,
    pub entry: u64,
    pub(super) rows: SmallVec<[(RowHandle, Option<Bytes>); 2]>,
    is_object: bool,
    /// Takes the place of an object's row, if there was no room for that.
    pub(super) head: Option<(RowHandle, Box<ObjectHead>)>,
    /// Set if this answers a [`PageRequest`], whose number is then in `entry`.
    pub(super) once_page: Option<Box<OncePage>>,
}

impl FetchedRows {
    /// Keeps only what takes hardly more room than its key: an object's head, or that the object is absent.
    pub fn drop_values(&mut self) {
        match &self.rows[..] {
            [(_, None)] if self.is_object => return,
            [(handle, Some(row))] if self.is_object => {
                self.head = ObjectHead::of(row).map(|head| (*handle, head.into()))
            }
            _ => {}
        }
        self.rows.clear();
    }
}

/// The bytes that prepared entries hold.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct PrefetchMemory {
    /// The decoded entries and the keys of their rows.
    pub entries: usize,
    /// The rows' values.
    pub values: usize,
    /// The filters of `ONCE` keys, which outlast the entries.
    pub filters: usize,
}

/// The lookups that a store's replicas wait for, and the memory that they hold.
///
/// As memory runs short, replicas first stop looking more than a little ahead. Then reads go one batch at a time. Only
/// at the limit are values dropped, since each must then be read again while the store waits.
pub struct PrefetchQueue {
    waiting: RequestQueues,
    /// A replica asks for one page at a time. Each batch of lookups takes one along.
    pages: VecDeque<PageRequest>,
    /// The weight of the lookups that have been started and not finished.
    in_flight: usize,
    /// The numbers of the reads that have been started and not finished, in rising order.
    unfinished: VecDeque<u64>,
    reads_numbered: u64,
    entries_numbered: u64,
    memory_tries: MemoryTries,
    max_in_flight: usize,
    /// The memory of each replica that has prepared any entries, and the sum.
    held: Map<ShardId, PrefetchMemory>,
    total: PrefetchMemory,
    /// This worker's share of `node_limit`.
    limit: usize,
    node_limit: usize,
    filter_limit: usize,
}

impl PrefetchQueue {
    /// The limits are in bytes, for all of the node's `workers`.
    pub fn new(limit: usize, filter_limit: usize, workers: usize) -> PrefetchQueue {
        PrefetchQueue {
            waiting: RequestQueues::default(),
            pages: VecDeque::new(),
            in_flight: 0,
            unfinished: VecDeque::new(),
            reads_numbered: 0,
            entries_numbered: 0,
            memory_tries: MemoryTries::default(),
            max_in_flight: MAX_IN_FLIGHT / workers,
            held: Map::default(),
            total: PrefetchMemory::default(),
            limit: limit / workers,
            node_limit: limit,
            filter_limit: filter_limit / workers,
        }
    }

    /// Gives this worker that part of the node's lookups in flight, and of its memory for entries and rows. The parts are equal at first.
    pub fn set_share(&mut self, share: f64) {
        self.max_in_flight = (MAX_IN_FLIGHT as f64 * share).ceil() as usize;
        self.limit = (self.node_limit as f64 * share) as usize;
    }

    /// Whether a replica may prepare entries beyond its small reserve.
    pub fn has_room_for_entries(&self) -> bool {
        self.total.entries < MAX_LOOKAHEAD_BYTES && self.total.entries + self.total.values < self.limit / 4
    }

    pub fn has_room_for_rows(&self) -> bool {
        self.total.values < self.limit
    }

    pub(super) fn has_room_for_filters(&self) -> bool {
        self.total.filters <= self.filter_limit
    }

    /// Records how much a replica holds now.
    pub fn note_memory(&mut self, shard: ShardId, memory: PrefetchMemory) {
        let before = if memory == PrefetchMemory::default() {
            self.held.remove(&shard)
        } else {
            self.held.insert(shard, memory)
        };
        let before = before.unwrap_or_default();
        self.total.entries = self.total.entries - before.entries + memory.entries;
        self.total.values = self.total.values - before.values + memory.values;
        self.total.filters = self.total.filters - before.filters + memory.filters;
    }

    pub(super) fn next_entry_number(&mut self) -> u64 {
        self.entries_numbered += 1;
        self.entries_numbered
    }

    pub(super) fn push(&mut self, request: Request) {
        self.waiting.push(request);
    }

    pub(super) fn push_page(&mut self, request: PageRequest) {
        self.pages.push_back(request);
    }

    /// Whether an entry's rows can probably be read at the last moment, without a wait for the disk.
    pub fn are_rows_in_memory(&self) -> bool {
        self.memory_tries.has_succeeded()
    }

    /// Answers the shard's waiting lookups on this thread, if they are few and all their rows are in memory. Otherwise it
    /// returns nothing, and leaves them for [`PrefetchQueue::start`].
    pub fn read_from_memory(&mut self, shard: ShardId, batch: &WriteBatch) -> Vec<FetchedRows> {
        // To ask for a page that is not in memory can block while the disk is stalled.
        let may_try = self.memory_tries.is_due(self.entries_numbered)
            && (self.are_rows_in_memory() || self.unfinished.is_empty());
        if !may_try || !self.pages.is_empty() || !self.has_room_for_rows() {
            return Vec::new();
        }
        let few = self.waiting.by_shard.get_mut(&shard).filter(|requests| requests.len() <= MAX_OWN_LOOKUPS);
        let Some(requests) = few else { return Vec::new() };
        let get_many = |keys: &[RawKey], _| batch.get_from_memory(keys, MAX_OWN_BYTES).ok_or(());
        let values = read_rows(requests.make_contiguous(), usize::MAX, get_many);
        fail::fail_point!("row-on-disk-taken-for-absent", values.is_err(), |_| {
            let requests = self.waiting.take_all(shard);
            let absent = vec![[None, None]; requests.len()];
            answer(requests, absent)
        });
        self.memory_tries.note(self.entries_numbered, values.is_ok());
        values.map_or_else(|()| Vec::new(), |values| answer(self.waiting.take_all(shard), values))
    }

    /// The engine must have been given every write of the entries applied so far.
    pub fn start(&mut self, engine: &dyn Engine) -> Vec<PrefetchRead> {
        let mut reads = Vec::new();
        let mut snapshot = None;
        // The comparison includes equality, so that a queue which holds no values is not slowed by a limit of 0.
        let max_in_flight = if self.total.values <= self.limit / 2 { self.max_in_flight } else { 1 };
        while !self.waiting.is_empty() && self.in_flight < max_in_flight {
            let Lookups { requests, weight, is_limited, .. } =
                self.waiting.next_batch(self.max_in_flight - self.in_flight);
            let max_bytes =
                if is_limited { requests.len() * (self.node_limit / LOOKUPS_PER_LIMIT) } else { usize::MAX };
            self.in_flight += weight;
            let snapshot = snapshot.get_or_insert_with(|| engine.snapshot()).clone();
            let page = self.pages.pop_front();
            reads.push(PrefetchRead {
                number: self.reads_numbered,
                snapshot,
                requests,
                page,
                weight,
                max_bytes,
            });
            self.unfinished.push_back(self.reads_numbered);
            self.reads_numbered += 1;
        }
        reads
    }

    pub fn finish(&mut self, results: PrefetchResults) -> Vec<FetchedRows> {
        self.in_flight -= results.weight;
        self.unfinished.retain(|&number| number != results.number);
        results.unread.into_iter().rev().for_each(|request| self.waiting.put_back(request));
        results.rows
    }

    /// The numbers from that of the oldest unfinished read to that of the next read.
    pub fn unfinished_reads(&self) -> Range<u64> {
        self.unfinished.front().copied().unwrap_or(self.reads_numbered)..self.reads_numbered
    }
}

/// The requests that have not been started. Shards are served round-robin, so that one entry with thousands of lookups
/// does not hold up the entries of every other shard.
#[derive(Default)]
struct RequestQueues {
    /// Each request is for an entry that a replica holds, which bounds these queues. An empty queue is removed.
    by_shard: Map<ShardId, VecDeque<Request>>,
    /// The shards that have a queue, in the order in which they will be served.
    rotation: VecDeque<ShardId>,
}

impl RequestQueues {
    fn is_empty(&self) -> bool {
        self.rotation.is_empty()
    }

    fn push(&mut self, request: Request) {
        self.queue_of(request.shard).push_back(request);
    }

    /// Takes a request that a batch has left unread.
    fn put_back(&mut self, mut request: Request) {
        if let WantedRows::Object(row) = request.wanted {
            request.wanted = WantedRows::LeftObject(row);
        }
        self.queue_of(request.shard).push_front(request);
    }

    /// The caller must add a request.
    fn queue_of(&mut self, shard: ShardId) -> &mut VecDeque<Request> {
        let queue = self.by_shard.entry(shard).or_default();
        if queue.is_empty() {
            self.rotation.push_back(shard);
        }
        queue
    }

    fn take_all(&mut self, shard: ShardId) -> VecDeque<Request> {
        self.rotation.retain(|&other| other != shard);
        self.by_shard.remove(&shard).unwrap_or_default()
    }

    /// The batch's weight exceeds `room` only by its last request.
    fn next_batch(&mut self, room: usize) -> Lookups {
        let mut batch = Lookups::default();
        let has_room = |batch: &Lookups| batch.requests.len() < LOOKUPS_PER_READ && batch.weight < room;
        while has_room(&batch)
            && let Some(shard) = self.rotation.pop_front()
        {
            let queue = self.by_shard.get_mut(&shard).expect("a shard in the rotation has a queue");
            while has_room(&batch)
                && let Some(request) = queue.pop_front()
            {
                batch.push(request);
            }
            if queue.is_empty() {
                self.by_shard.remove(&shard);
            } else {
                self.rotation.push_back(shard);
            }
        }
        batch
    }
}

/// A batch of prefetches, to be run on any thread.
pub struct PrefetchRead {
    number: u64,
    snapshot: Arc<dyn Read>,
    requests: Vec<Request>,
    page: Option<PageRequest>,
    weight: usize,
    max_bytes: usize,
}

/// The rows that a [`PrefetchRead`] has read, for `Store::finish_prefetch`.
pub struct PrefetchResults {
    number: u64,
    rows: Vec<FetchedRows>,
    unread: Vec<Request>,
    weight: usize,
}

impl PrefetchRead {
    /// How many lookups the batch has, as a measure of its work.
    pub fn lookups(&self) -> usize {
        self.requests.len()
    }

    /// Whether the batch may [run together](PrefetchRead::run_together) with others.
    pub fn may_join(&self) -> bool {
        self.page.is_none()
    }

    /// Runs the batches as one, and returns the results of each. If one has a limit, all get as much for each lookup.
    pub fn run_together(
        mut reads: Vec<PrefetchRead>,
        snapshot: Arc<dyn Read>,
    ) -> Result<Vec<PrefetchResults>> {
        let lengths: Vec<_> = reads.iter().map(PrefetchRead::lookups).collect();
        let limited = reads.iter().filter(|read| read.max_bytes < usize::MAX);
        let each = limited.map(|read| read.max_bytes / read.lookups()).min();
        let requests: Vec<_> = reads.iter_mut().flat_map(|read| std::mem::take(&mut read.requests)).collect();
        let max_bytes = each.map_or(usize::MAX, |each| each * requests.len());
        let all = PrefetchRead { number: 0, snapshot, requests, page: None, weight: 0, max_bytes }.run()?;
        let (mut rows, mut unread) = (all.rows.into_iter(), all.unread.into_iter());
        let take_part = |(read, length): (PrefetchRead, usize)| {
            let rows: Vec<_> = rows.by_ref().take(length).collect();
            let unread = unread.by_ref().take(length - rows.len()).collect();
            PrefetchResults { number: read.number, rows, unread, weight: read.weight }
        };
        Ok(reads.into_iter().zip(lengths).map(take_part).collect())
    }

    /// Reads from the engine, and may block. Damage is no error here: the rows are just left unread.
    pub fn run(mut self) -> Result<PrefetchResults> {
        let get_many = |keys: &[RawKey], bytes| self.snapshot.get_many_within(Space::Graph, keys, bytes);
        let (values, unread) = match read_rows(&self.requests, self.max_bytes, get_many) {
            // Each replica then reads its rows for itself, and the replica whose copy is damaged is quarantined.
            Err(DiskError::Damaged(_)) => (Vec::new(), Vec::new()),
            Err(error) => return Err(error),
            Ok(values) => {
                let unread = self.requests.split_off(values.len());
                (values, unread)
            }
        };
        let mut rows = answer(self.requests, values);
        if let Some(PageRequest { prefix, number, first }) = self.page {
            match OncePage::read(&*self.snapshot, prefix, &first) {
                // The filter then never answers.
                Err(DiskError::Damaged(_)) => {}
                page => rows.push(FetchedRows {
                    shard: prefix.shard,
                    entry: number,
                    rows: SmallVec::new(),
                    is_object: false,
                    head: None,
                    once_page: Some(page?.into()),
                }),
            }
        }
        Ok(PrefetchResults { number: self.number, rows, unread, weight: self.weight })
    }
}

/// For each request, its row or its list's head, and then its link's time. The requests after `max_bytes` are left out.
fn read_rows<E>(
    requests: &[Request],
    max_bytes: usize,
    get_many: impl Fn(&[RawKey], usize) -> std::result::Result<Vec<Option<Bytes>>, E>,
) -> std::result::Result<Vec<[Option<Bytes>; 2]>, E> {
    // Several links of one list often come together.
    let runs = || requests.chunk_by(|a, b| a.wanted.first_key() == b.wanted.first_key());
    let keys: Vec<_> = runs().map(|run| RawKey::from_slice(run[0].wanted.first_key())).collect();
    let mut values = Vec::with_capacity(requests.len());
    for (run, first) in runs().zip(get_many(&keys, max_bytes)?) {
        values.extend(std::iter::repeat_n([first, None], run.len()));
    }

    let mut time_keys = Vec::new();
    let mut times = Vec::new();
    for (request, [first, second]) in requests.iter().zip(&mut values) {
        if let (WantedRows::Link { time, .. }, Some(head)) = (&request.wanted, first)
            && !List::decode(head).is_whole()
        {
            time_keys.push(time.key.clone());
            times.push(second);
        }
    }
    if !time_keys.is_empty() {
        for (slot, time) in times.into_iter().zip(get_many(&time_keys, usize::MAX)?) {
            *slot = time;
        }
    }
    Ok(values)
}

/// Pairs the requests with the results of [`read_rows`]. If there are none, the answers have no rows.
fn answer(requests: impl IntoIterator<Item = Request>, values: Vec<[Option<Bytes>; 2]>) -> Vec<FetchedRows> {
    let mut values = values.into_iter();
    let answer_one = |Request { shard, entry, wanted }| {
        let is_object = wanted.is_object();
        let rows = match (wanted, values.next()) {
            (_, None) => SmallVec::new(),
            (
                WantedRows::Row(row) | WantedRows::Object(row) | WantedRows::LeftObject(row),
                Some([value, _]),
            ) => {
                smallvec![(row.handle, value)]
            }
            (WantedRows::Link { head, time }, Some([first, second])) => {
                smallvec![(head.handle, first), (time.handle, second)]
            }
        };
        FetchedRows { shard, entry, rows, is_object, head: None, once_page: None }
    };
    requests.into_iter().map(answer_one).collect()
}

#[cfg(test)]
mod tests {
    use super::super::RowCache;
    use super::*;

    /// Reads a thousand objects of this size for one of four workers. Returns how many were read in each round.
    fn objects_in_each_round(bytes: usize) -> Vec<usize> {
        let engine = Arc::new(liana_engine::MemoryEngine::default());
        let (mut batch, row) = (WriteBatch::new(engine.clone()), Bytes::from(vec![1; bytes]));
        let (mut cache, mut queue) = (RowCache::default(), PrefetchQueue::new(32 << 20, 0, 4));
        for entry in 0..1000 {
            let key = CopyPrefix { shard: 1, copy: 0 }.item(liana_model::Key::object(entry));
            batch.put(Space::Graph, key.clone(), row.clone());
            let wanted = WantedRows::Object(ReservedRow { handle: cache.reserve(&key).0, key });
            queue.push(Request { shard: 1, entry, wanted });
        }
        batch.write().unwrap();
        let (mut rounds, mut entries) = (Vec::new(), Vec::new());
        while let reads = queue.start(&*engine)
            && !reads.is_empty()
        {
            let fetched: Vec<_> = reads.into_iter().flat_map(|it| queue.finish(it.run().unwrap())).collect();
            assert!(fetched.iter().all(|it| it.rows[0].1.as_ref().is_some_and(|row| row.len() == bytes)));
            rounds.push(fetched.len());
            entries.extend(fetched.iter().map(|it| it.entry));
        }
        entries.sort_unstable();
        assert!(entries.into_iter().eq(0..1000));
        rounds
    }

    #[test]
    fn a_node_reads_no_more_than_128_of_the_largest_objects_at_a_time() {
        let rounds = objects_in_each_round(1 << 20);
        assert_eq!(rounds.iter().max(), Some(&(128 / 4)));
        assert!(rounds.len() <= 34, "{rounds:?}");
    }

    #[test]
    fn batches_that_run_together_get_their_own_rows_and_take_back_what_had_no_room() {
        let engine = Arc::new(liana_engine::MemoryEngine::default());
        let (mut batch, mut cache) = (WriteBatch::new(engine.clone()), RowCache::default());
        let mut queues = [0, 1, 2].map(|_| PrefetchQueue::new(32 << 20, 0, 3));
        for entry in 0..15 {
            let shard = entry as ShardId % 3;
            let key = CopyPrefix { shard, copy: 0 }.item(liana_model::Key::object(entry));
            batch.put(Space::Graph, key.clone(), Bytes::from(vec![entry as u8; 150 << 10]));
            let wanted = WantedRows::Object(ReservedRow { handle: cache.reserve(&key).0, key });
            queues[usize::from(shard)].push(Request { shard, entry, wanted });
        }
        batch.write().unwrap();
        let reads = queues.iter_mut().flat_map(|queue| queue.start(&*engine)).collect();
        let results = PrefetchRead::run_together(reads, engine.snapshot()).unwrap();
        assert_eq!(Vec::from_iter(results.iter().map(|it| it.rows.len())), [5, 2, 0]);
        for ((shard, queue), results) in (0..).zip(&mut queues).zip(results) {
            let mut fetched = queue.finish(results);
            for read in queue.start(&*engine) {
                fetched.extend(queue.finish(read.run().unwrap()));
            }
            assert!(fetched.iter().all(|it| it.rows[0].1.as_ref().unwrap()[0] == it.entry as u8));
            assert!(fetched.iter().map(|it| it.entry).eq((shard..15).step_by(3)));
            assert_eq!(queue.in_flight, 0);
        }
    }

    #[test]
    fn small_objects_are_read_hundreds_at_a_time() {
        assert_eq!(objects_in_each_round(1 << 10).len(), 3);
    }

    #[test]
    fn a_small_entry_does_not_wait_for_all_the_lookups_of_another_shard() {
        let (handle, _) = RowCache::default().reserve(&RawKey::default());
        let request = |shard, entry| Request {
            shard,
            entry,
            wanted: WantedRows::Row(ReservedRow { key: RawKey::default(), handle }),
        };
        let mut waiting = RequestQueues::default();
        (0..10 * LOOKUPS_PER_READ).for_each(|_| waiting.push(request(1, 1)));
        waiting.push(request(2, 2));

        let mut served = waiting.next_batch(MAX_IN_FLIGHT).requests;
        served.extend(waiting.next_batch(MAX_IN_FLIGHT).requests);
        assert!(served.iter().any(|request| request.shard == 2));

        while !waiting.is_empty() {
            served.extend(waiting.next_batch(MAX_IN_FLIGHT).requests);
        }
        assert_eq!(served.len(), 10 * LOOKUPS_PER_READ + 1);
    }
}
