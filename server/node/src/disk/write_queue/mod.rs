//! Writes one worker's batches to the engine on another thread, so that the worker never waits for the engine.
//!
//! The queue implements [`Engine`] itself, with the usual guarantees: a batch is visible to reads at once, and
//! batches reach the disk atomically and in order. Reads keep the first guarantee by looking in the waiting batches
//! before they ask the engine.
//!
//! If the queue is empty and the engine is not stalled, [most batches](direct_writes) are written directly, which
//! costs less than waking a thread. When the engine stalls, the queue [backs up](WriteQueue::is_backed_up). The worker then stops
//! making batches, but goes on answering cache misses.

mod direct_writes;
mod snapshots;
#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::{Arc, Condvar, Mutex, MutexGuard};
use std::thread::JoinHandle;
use std::time::Instant;

use bytes::Bytes;
use liana_model::format::Format;
use liana_store::engine::{
    Batch, DiskError, Engine, RawKey, Read, Result, Space, Spill, SpillFile, Table, TableFile, TableWriter,
    Visit, VisitValue,
};

use self::direct_writes::DirectWrites;
use self::snapshots::{DeferredSnapshot, OverlaySnapshot, find_in_batches, table_covers};

/// With this many tasks or bytes waiting, the worker is told to stop making batches.
const BACKED_UP_TASKS: usize = 8;
const BACKED_UP_BYTES: usize = 16 << 20;
/// With this many tasks waiting, a write blocks. Only a worker that cannot postpone its batches reaches this limit.
const MAX_TASKS: usize = 64;

/// One worker's ordered queue of writes, with the thread that carries them out.
pub struct WriteQueue {
    shared: Arc<Shared>,
    thread: Option<JoinHandle<()>>,
}

struct Shared {
    engine: Arc<dyn Engine>,
    state: Mutex<State>,
    changed: Condvar,
}

#[derive(Default)]
struct State {
    /// A task stays in the queue until it has finished, so that reads find its rows in the meantime.
    tasks: VecDeque<Task>,
    /// The size of the values in the tasks' batches.
    bytes: usize,
    /// The first error. Nothing is written after it, because a batch must never be saved without all earlier batches.
    failure: Option<DiskError>,
    is_closed: bool,
    /// How many changes to the engine have been begun.
    writes: u64,
    direct_writes: DirectWrites,
}

#[derive(Clone)]
enum Task {
    Write(Arc<Batch>),
    Ingest(Arc<dyn TableFile>),
    Snapshot(Arc<DeferredSnapshot>),
}

impl WriteQueue {
    pub fn start(engine: Arc<dyn Engine>) -> WriteQueue {
        let shared = Arc::new(Shared { engine, state: Mutex::default(), changed: Condvar::new() });
        let thread_shared = shared.clone();
        let thread =
            std::thread::Builder::new().name("write".into()).spawn(move || thread_shared.run_tasks());
        WriteQueue { shared, thread: Some(thread.expect("a thread can be started")) }
    }

    pub fn is_backed_up(&self) -> bool {
        let state = self.shared.state();
        state.tasks.len() >= BACKED_UP_TASKS || state.bytes >= BACKED_UP_BYTES
    }

    /// A number that changes before any row does, or `None` while the engine lacks some batch. Only the worker can tell that
    /// no direct write is in progress.
    pub fn finished_writes(&self) -> Option<u64> {
        let state = self.shared.state();
        (state.tasks.is_empty() && state.failure.is_none()).then_some(state.writes)
    }

    /// Blocks until the engine has every batch that has been written so far.
    pub fn catch_up(&self) -> Result<()> {
        self.defer_snapshot().map_or(Ok(()), |deferred| deferred.wait().map(drop))
    }

    /// Queues a snapshot behind the waiting tasks. Returns `None` if the engine already has every batch.
    fn defer_snapshot(&self) -> Option<Arc<DeferredSnapshot>> {
        let mut state = self.shared.state();
        if state.tasks.is_empty() && state.failure.is_none() {
            return None;
        }
        if let Some(Task::Snapshot(deferred)) = state.tasks.back() {
            return Some(deferred.clone());
        }
        let deferred = Arc::<DeferredSnapshot>::default();
        state.tasks.push_back(Task::Snapshot(deferred.clone()));
        self.shared.changed.notify_all();
        Some(deferred)
    }
}

impl Shared {
    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no holder panics")
    }

    fn wait_for_state(&self, is_ready: impl Fn(&State) -> bool) -> MutexGuard<'_, State> {
        self.changed.wait_while(self.state(), |state| !is_ready(state)).expect("no holder panics")
    }

    fn next_task(&self) -> Option<Task> {
        self.wait_for_state(|state| state.is_closed || !state.tasks.is_empty()).tasks.front().cloned()
    }

    fn run_tasks(&self) {
        let mut outcome = Ok(());
        while let Some(task) = self.next_task() {
            match &task {
                Task::Write(batch) => outcome = outcome.and_then(|()| self.engine.write(batch.clone())),
                Task::Ingest(file) => {
                    outcome = outcome.and_then(|()| self.engine.ingest(Table::File(file.clone())))
                }
                Task::Snapshot(deferred) => {
                    deferred.resolve(outcome.clone().map(|()| self.engine.snapshot()))
                }
            }
            let bytes = if let Task::Write(batch) = &task { batch.value_bytes() } else { 0 };
            let mut state = self.state();
            state.bytes -= bytes;
            state.tasks.pop_front();
            state.failure = outcome.clone().err();
            self.changed.notify_all();
        }
    }
}

impl State {
    fn check(&self) -> Result<()> {
        self.failure.clone().map_or(Ok(()), Err)
    }

    fn batches(&self) -> impl DoubleEndedIterator<Item = &Arc<Batch>> {
        self.tasks.iter().filter_map(|task| match task {
            Task::Write(batch) => Some(batch),
            Task::Ingest(_) | Task::Snapshot(_) => None,
        })
    }

    /// Returns the key range of each table that is waiting to be ingested.
    fn ingesting(&self) -> impl Iterator<Item = Range<RawKey>> {
        self.tasks
            .iter()
            .filter_map(|task| if let Task::Ingest(file) = task { Some(file.keys()) } else { None })
    }
}

impl Read for WriteQueue {
    fn get(&self, space: Space, key: &[u8]) -> Result<Option<Bytes>> {
        let state = self.shared.state();
        if state.ingesting().any(|table| table_covers(&table, space, key)) {
            drop(state);
            return self.catch_up().and_then(|()| self.shared.engine.get(space, key));
        }
        state.check()?;
        let waiting = find_in_batches(state.batches(), space, key);
        drop(state);
        waiting.map_or_else(|| self.shared.engine.get(space, key), Ok)
    }

    fn scan(&self, space: Space, range: Range<&[u8]>, visit: Visit) -> Result<()> {
        self.catch_up()?;
        self.shared.engine.scan(space, range, visit)
    }
}

impl Engine for WriteQueue {
    fn write(&self, batch: Arc<Batch>) -> Result<()> {
        let mut state = self.shared.wait_for_state(|state| state.tasks.len() < MAX_TASKS);
        state.check()?;
        state.writes += 1;
        if state.tasks.is_empty() && state.direct_writes.admit(&batch, Instant::now) {
            drop(state);
            if self.shared.engine.try_write(&batch)? {
                return Ok(());
            }
            state = self.shared.state();
        }
        state.bytes += batch.value_bytes();
        state.tasks.push_back(Task::Write(batch));
        self.shared.changed.notify_all();
        Ok(())
    }

    fn spill_file(&self) -> Result<Box<dyn SpillFile>> {
        self.shared.engine.spill_file()
    }

    /// Reads could not find its values in the queue, so the worker writes it.
    fn write_spilled(&self, batch: Batch, spill: &Spill) -> Result<()> {
        self.catch_up()?;
        self.shared.state().writes += 1;
        let written = self.shared.engine.write_spilled(batch, spill);
        written.inspect_err(|error| self.shared.state().failure = Some(error.clone()))
    }

    fn get_from_memory(&self, keys: &[RawKey], visit: VisitValue) {
        let state = self.shared.state();
        if state.failure.is_some() || state.ingesting().next().is_some() {
            return;
        }
        // The engine may get these batches at any moment, which changes only the keys that they override here.
        let waiting: Vec<_> = state.batches().cloned().collect();
        drop(state);
        self.shared.engine.get_from_memory(keys, &mut |at, stored| {
            let newer = find_in_batches(waiting.iter(), Space::Graph, &keys[at]);
            visit(at, newer.as_ref().map_or(stored, Option::as_deref))
        });
    }

    fn catch_up(&self) -> Result<()> {
        WriteQueue::catch_up(self).inspect(|()| crate::memory::return_freed())
    }

    fn raise_format(&self, format: Format) -> Result<()> {
        self.shared.engine.raise_format(format)
    }

    fn table_writer(&self) -> Box<dyn TableWriter> {
        self.shared.engine.table_writer()
    }

    fn ingest(&self, table: Table) -> Result<()> {
        let file = match table {
            Table::Rows(batch) => return self.write(batch),
            Table::File(file) => file,
        };
        let mut state = self.shared.wait_for_state(|state| state.tasks.len() < MAX_TASKS);
        state.check()?;
        state.writes += 1;
        state.tasks.push_back(Task::Ingest(file));
        self.shared.changed.notify_all();
        Ok(())
    }

    fn snapshot(&self) -> Arc<dyn Read> {
        let Some(complete) = self.defer_snapshot() else { return self.shared.engine.snapshot() };
        let state = self.shared.state();
        if state.failure.is_some() {
            return complete;
        }
        let waiting = state.batches().cloned().collect();
        let ingesting = state.ingesting().collect();
        drop(state);
        Arc::new(OverlaySnapshot { waiting, ingesting, base: self.shared.engine.snapshot(), complete })
    }

    fn unreadable(&self) -> Vec<(Space, Range<RawKey>)> {
        let ranges = self.shared.engine.unreadable();
        let clears = |task: &Task| matches!(task, Task::Write(batch) if !batch.cleared.is_empty());
        if ranges.is_empty() {
            return ranges;
        }
        // A batch is visible at once, so a range that a waiting batch clears must no longer be listed.
        if self.shared.state().tasks.iter().any(clears) {
            _ = self.catch_up();
        }
        self.shared.engine.unreadable()
    }

    fn read_concurrently(&self, count: usize, read: &(dyn Fn(usize) + Sync)) {
        self.shared.engine.read_concurrently(count, read);
    }

    fn probe_read(&self) {
        self.shared.engine.probe_read();
    }

    fn accept_loss(&self, space: Space, range: Range<RawKey>) -> Result<()> {
        self.catch_up()?;
        self.shared.state().writes += 1;
        self.shared.engine.accept_loss(space, range)
    }
}

impl Drop for WriteQueue {
    /// Finishes the waiting tasks and releases the engine, so that the store can be opened again.
    fn drop(&mut self) {
        self.shared.state().is_closed = true;
        self.shared.changed.notify_all();
        _ = self.thread.take().map(JoinHandle::join);
    }
}
