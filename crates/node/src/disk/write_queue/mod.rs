//! Writes one worker's batches to the engine on another thread, so that the worker never waits for the engine.
//!
//! To its user it is an engine like any other: a batch shows at once, and batches reach the disk whole and in
//! order. A small one with nothing before it is written on the spot if the engine can take it without waiting, which
//! costs less than waking a thread. When the engine stalls, the queue [backs up](WriteQueue::is_backed_up). The worker
//! then stops making batches and goes on answering misses, since a snapshot's gets look in the waiting batches first.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::{Arc, Condvar, Mutex, MutexGuard, OnceLock};
use std::thread::JoinHandle;

use bytes::Bytes;
use liana_store::disk::{Batch, DiskError, Engine, RawKey, Read, Result, Space, Visit};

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
    Snapshot(Arc<Promised>),
}

/// A snapshot that will be taken once the batches before it are written. Whoever reads it waits for that.
#[derive(Default)]
struct Promised(OnceLock<Result<Arc<dyn Read>>>);

/// A snapshot that was asked for while batches were waiting. Only its scans wait for them.
struct Overlay {
    waiting: Vec<Arc<Batch>>,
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
            Task::Snapshot(_) => None,
        })
    }
}

/// What the newest of the batches that touches the key makes of it.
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

    fn snapshot(&self) -> Arc<dyn Read> {
        let Some(whole) = self.promise() else { return self.shared.engine.snapshot() };
        let state = self.shared.state();
        if state.failure.is_some() {
            return whole;
        }
        let waiting = state.batches().cloned().collect();
        drop(state);
        Arc::new(Overlay { waiting, base: self.shared.engine.snapshot(), whole })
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

impl Read for Overlay {
    fn get(&self, space: Space, key: &[u8]) -> Result<Option<Bytes>> {
        find(self.waiting.iter(), space, key).map_or_else(|| self.base.get(space, key), Ok)
    }

    fn get_many(&self, space: Space, keys: &[RawKey]) -> Result<Vec<Option<Bytes>>> {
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

#[cfg(test)]
mod tests {
    use liana_store::disk::MemoryEngine;

    use super::*;

    fn key(number: usize) -> RawKey {
        number.to_be_bytes()[..].into()
    }

    /// Sets the first `keys` keys to `round`, and clears the next thousand.
    fn batch(keys: usize, round: u8) -> Arc<Batch> {
        let values = (0..keys).map(|number| ((Space::Graph, key(number)), Some(vec![round].into())));
        Arc::new(Batch { cleared: vec![(Space::Graph, key(keys)..key(1000))], values: values.collect() })
    }

    fn everything(view: &dyn Read) -> Vec<u8> {
        let mut values = Vec::new();
        let mut visit = |_: &[u8], value: &[u8]| {
            values.extend(value);
            true
        };
        view.scan(Space::Graph, &key(0)[..]..&key(1000)[..], &mut visit).map(|()| values).unwrap()
    }

    #[test]
    fn a_batch_shows_at_once_and_a_snapshot_shows_no_later_one() {
        let engine = Arc::new(MemoryEngine::default());
        let (queue, mut snapshots) = (WriteQueue::start(engine.clone()), Vec::new());
        for (round, keys) in (0..=200).zip([900, 3, 500, 400, 1].into_iter().cycle()) {
            queue.write(batch(keys, round)).unwrap();
            assert_eq!(queue.get(Space::Graph, &key(keys - 1)).unwrap(), Some(vec![round].into()));
            assert_eq!(queue.get(Space::Graph, &key(keys)).unwrap(), None);
            snapshots.push((queue.snapshot(), vec![round; keys]));
        }
        snapshots.iter().for_each(|(snapshot, expected)| assert_eq!(&everything(&**snapshot), expected));
        queue.write(batch(700, 201)).unwrap();
        drop(queue);
        assert_eq!(everything(&*engine), [201; 700]);
    }

    /// Takes no write while the test holds `gate`.
    #[derive(Default)]
    struct Stalling {
        engine: MemoryEngine,
        gate: Mutex<()>,
    }

    impl Read for Stalling {
        fn get(&self, space: Space, key: &[u8]) -> Result<Option<Bytes>> {
            self.engine.get(space, key)
        }

        fn scan(&self, space: Space, range: Range<&[u8]>, visit: Visit) -> Result<()> {
            self.engine.scan(space, range, visit)
        }
    }

    impl Engine for Stalling {
        fn write(&self, batch: Arc<Batch>) -> Result<()> {
            let _open = self.gate.lock();
            self.engine.write(batch)
        }

        fn try_write(&self, batch: &Arc<Batch>) -> Result<bool> {
            self.gate.try_lock().map_or(Ok(false), |_open| self.engine.try_write(batch))
        }

        fn snapshot(&self) -> Arc<dyn Read> {
            self.engine.snapshot()
        }
    }

    #[test]
    fn while_the_engine_stalls_the_queue_backs_up_and_snapshots_still_answer_gets() {
        let engine = Arc::new(Stalling::default());
        let queue = WriteQueue::start(engine.clone());
        let far = ((Space::Graph, key(2000)), Some(vec![99].into()));
        queue
            .write(Arc::new(Batch { values: [far].into_iter().collect(), ..(*batch(5, 0)).clone() }))
            .unwrap();
        queue.write(batch(5, 0)).unwrap();

        let stall = engine.gate.lock();
        (1..=8).for_each(|round| queue.write(batch(2, round)).unwrap());
        assert!(queue.is_backed_up());
        let snapshot = queue.snapshot();
        queue.write(batch(2, 9)).unwrap();
        let found = snapshot.get_many(Space::Graph, &[key(1), key(2000), key(4), key(3000)]).unwrap();
        assert_eq!(found, [Some(vec![8].into()), Some(vec![99].into()), None, None]);

        drop(stall);
        assert_eq!(everything(&*snapshot), [8, 8]);
    }

    #[test]
    fn after_a_batch_has_failed_nothing_is_written_or_read_or_taken_for_saved() {
        let engine = Arc::new(MemoryEngine::default());
        let queue = WriteQueue::start(engine.clone());
        engine.set_full(true);
        queue.write(batch(500, 1)).unwrap();
        assert!(queue.catch_up().is_err());

        engine.set_full(false);
        assert!(queue.write(batch(1, 2)).is_err() && queue.catch_up().is_err());
        assert!(queue.get(Space::Graph, &key(0)).is_err());
        assert!(queue.snapshot().get(Space::Graph, &key(0)).is_err());
        assert!(everything(&*engine).is_empty());
    }
}
