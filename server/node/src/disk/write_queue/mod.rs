//! Writes one worker's batches to the engine on another thread, so that the worker never waits for the engine.
//!
//! To its user it is an engine like any other: a batch shows at once, and batches reach the disk whole and in
//! order. A small one with nothing before it is written on the spot if the engine can take it without waiting, which
//! costs less than waking a thread. When the engine stalls, the queue [backs up](WriteQueue::is_backed_up). The worker
//! then stops making batches and goes on answering misses, since a snapshot's gets look in the waiting batches first.

#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::{Arc, Condvar, Mutex, MutexGuard, OnceLock};
use std::thread::JoinHandle;

use bytes::Bytes;
use liana_store::engine::{
    Batch, DiskError, Engine, RawKey, Read, Result, Space, Table, TableFile, TableWriter, Visit,
};

/// A batch of no more keys than this is small.
const FEW_KEYS: usize = 128;
const BACKED_UP_TASKS: usize = 8;
/// With this many tasks waiting, a write waits too. Only a worker that cannot hold its batches back comes this far.
const MAX_TASKS: usize = 64;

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
    /// Each stays here until it is done.
    tasks: VecDeque<Task>,
    /// Nothing is written after it, since a later batch must never be saved without an earlier one.
    failure: Option<DiskError>,
    closed: bool,
}

#[derive(Clone)]
enum Task {
    Write(Arc<Batch>),
    Ingest(Arc<dyn TableFile>),
    Snapshot(Arc<Promised>),
}

/// A snapshot that will be taken once the batches before it are written. Whoever reads it waits for that.
#[derive(Default)]
struct Promised(OnceLock<Result<Arc<dyn Read>>>);

/// A snapshot that was asked for while batches were waiting. Only its scans wait for them, and its gets
/// of rows that a waiting table may have.
struct Overlay {
    waiting: Vec<Arc<Batch>>,
    ingesting: Vec<Range<RawKey>>,
    /// Has every earlier batch, and perhaps some of the waiting ones.
    base: Arc<dyn Read>,
    whole: Arc<Promised>,
}

impl WriteQueue {
    pub fn start(engine: Arc<dyn Engine>) -> WriteQueue {
        let shared = Arc::new(Shared { engine, state: Mutex::default(), changed: Condvar::new() });
        let own = shared.clone();
        let thread = std::thread::Builder::new().name("write".into()).spawn(move || own.work());
        WriteQueue { shared, thread: Some(thread.expect("a thread can be started")) }
    }

    pub fn is_backed_up(&self) -> bool {
        self.shared.state().tasks.len() >= BACKED_UP_TASKS
    }

    /// Waits until the engine has every batch so far.
    pub fn catch_up(&self) -> Result<()> {
        self.promise().map_or(Ok(()), |promised| promised.view().map(drop))
    }

    /// `None` if the engine has every batch already.
    fn promise(&self) -> Option<Arc<Promised>> {
        let mut state = self.shared.state();
        if state.tasks.is_empty() && state.failure.is_none() {
            return None;
        }
        if let Some(Task::Snapshot(promised)) = state.tasks.back() {
            return Some(promised.clone());
        }
        let promised = Arc::<Promised>::default();
        state.tasks.push_back(Task::Snapshot(promised.clone()));
        self.shared.changed.notify_all();
        Some(promised)
    }
}

impl Shared {
    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no holder panics")
    }

    fn state_once(&self, is_ready: impl Fn(&State) -> bool) -> MutexGuard<'_, State> {
        self.changed.wait_while(self.state(), |state| !is_ready(state)).expect("no holder panics")
    }

    fn next_task(&self) -> Option<Task> {
        self.state_once(|state| state.closed || !state.tasks.is_empty()).tasks.front().cloned()
    }

    fn work(&self) {
        let mut health = Ok(());
        while let Some(task) = self.next_task() {
            match &task {
                Task::Write(batch) => health = health.and_then(|()| self.engine.write(batch.clone())),
                Task::Ingest(file) => {
                    health = health.and_then(|()| self.engine.ingest(Table::File(file.clone())))
                }
                Task::Snapshot(promised) => {
                    _ = promised.0.set(health.clone().map(|()| self.engine.snapshot()))
                }
            }
            let mut state = self.state();
            state.tasks.pop_front();
            state.failure = health.clone().err();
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

    /// The keys of each waiting table.
    fn ingesting(&self) -> impl Iterator<Item = Range<RawKey>> {
        self.tasks
            .iter()
            .filter_map(|task| if let Task::Ingest(file) = task { Some(file.keys()) } else { None })
    }
}

fn covers(table: &Range<RawKey>, space: Space, key: &[u8]) -> bool {
    space == Space::Graph && (&table.start[..]..&table.end[..]).contains(&key)
}

/// The key's value in the newest waiting batch that touches it.
fn find<'a>(
    batches: impl DoubleEndedIterator<Item = &'a Arc<Batch>>,
    space: Space,
    key: &[u8],
) -> Option<Option<Bytes>> {
    let mut batches = batches.rev().peekable();
    batches.peek()?;
    let key = (space, key.into());
    batches.find_map(|batch| batch.find(&key))
}

impl Read for WriteQueue {
    fn get(&self, space: Space, key: &[u8]) -> Result<Option<Bytes>> {
        let state = self.shared.state();
        if state.ingesting().any(|table| covers(&table, space, key)) {
            drop(state);
            return self.catch_up().and_then(|()| self.shared.engine.get(space, key));
        }
        let waiting = state.check().map(|()| find(state.batches(), space, key))?;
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
        let mut state = self.shared.state_once(|state| state.tasks.len() < MAX_TASKS);
        state.check()?;
        if state.tasks.is_empty() && batch.values.len() <= FEW_KEYS {
            drop(state);
            if self.shared.engine.try_write(&batch)? {
                return Ok(());
            }
            state = self.shared.state();
        }
        state.tasks.push_back(Task::Write(batch));
        self.shared.changed.notify_all();
        Ok(())
    }

    fn table_writer(&self) -> Box<dyn TableWriter> {
        self.shared.engine.table_writer()
    }

    fn ingest(&self, table: Table) -> Result<()> {
        let file = match table {
            Table::Rows(batch) => return self.write(batch),
            Table::File(file) => file,
        };
        let mut state = self.shared.state_once(|state| state.tasks.len() < MAX_TASKS);
        state.check()?;
        state.tasks.push_back(Task::Ingest(file));
        self.shared.changed.notify_all();
        Ok(())
    }

    fn snapshot(&self) -> Arc<dyn Read> {
        let Some(whole) = self.promise() else { return self.shared.engine.snapshot() };
        let state = self.shared.state();
        if state.failure.is_some() {
            return whole;
        }
        let (waiting, ingesting) = (state.batches().cloned().collect(), state.ingesting().collect());
        drop(state);
        Arc::new(Overlay { waiting, ingesting, base: self.shared.engine.snapshot(), whole })
    }

    fn unreadable(&self) -> Vec<(Space, Range<RawKey>)> {
        let ranges = self.shared.engine.unreadable();
        let clears = |task: &Task| matches!(task, Task::Write(batch) if !batch.cleared.is_empty());
        if ranges.is_empty() {
            return ranges;
        }
        // A batch shows at once, so a range that a waiting batch clears must not be listed.
        if self.shared.state().tasks.iter().any(clears) {
            _ = self.catch_up();
        }
        self.shared.engine.unreadable()
    }
}

impl Drop for WriteQueue {
    /// Finishes its tasks, and lets go of the engine, so that the same store can be opened again.
    fn drop(&mut self) {
        self.shared.state().closed = true;
        self.shared.changed.notify_all();
        _ = self.thread.take().map(JoinHandle::join);
    }
}

impl Promised {
    fn view(&self) -> Result<&dyn Read> {
        self.0
            .get()
            .unwrap_or_else(|| liana_table_io::waiting(|| self.0.wait()))
            .as_deref()
            .map_err(DiskError::clone)
    }
}

impl Read for Promised {
    fn get(&self, space: Space, key: &[u8]) -> Result<Option<Bytes>> {
        self.view()?.get(space, key)
    }

    fn get_many(&self, space: Space, keys: &[RawKey]) -> Result<Vec<Option<Bytes>>> {
        self.view()?.get_many(space, keys)
    }

    fn scan(&self, space: Space, range: Range<&[u8]>, visit: Visit) -> Result<()> {
        self.view()?.scan(space, range, visit)
    }
}

impl Overlay {
    fn must_wait_for(&self, space: Space, key: &[u8]) -> bool {
        self.ingesting.iter().any(|table| covers(table, space, key))
    }
}

impl Read for Overlay {
    fn get(&self, space: Space, key: &[u8]) -> Result<Option<Bytes>> {
        if self.must_wait_for(space, key) {
            return self.whole.get(space, key);
        }
        find(self.waiting.iter(), space, key).map_or_else(|| self.base.get(space, key), Ok)
    }

    fn get_many(&self, space: Space, keys: &[RawKey]) -> Result<Vec<Option<Bytes>>> {
        if keys.iter().any(|key| self.must_wait_for(space, key)) {
            return self.whole.get_many(space, keys);
        }
        let found: Vec<_> = keys.iter().map(|key| find(self.waiting.iter(), space, key)).collect();
        let others = keys.iter().zip(&found).filter(|(_, found)| found.is_none());
        let others: Vec<_> = others.map(|(key, _)| key.clone()).collect();
        let mut read = self.base.get_many(space, &others)?.into_iter();
        Ok(found
            .into_iter()
            .map(|found| found.unwrap_or_else(|| read.next().expect("each key was read")))
            .collect())
    }

    fn scan(&self, space: Space, range: Range<&[u8]>, visit: Visit) -> Result<()> {
        self.whole.scan(space, range, visit)
    }
}
