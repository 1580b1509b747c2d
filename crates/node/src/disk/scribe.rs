//! Writes large batches to an engine on a thread of its own, while the turn thread applies the next entries.
//!
//! To its user it is an engine like any other: a batch shows at once, and batches reach the disk whole and in
//! order. A small one, with nothing before it, is written on the spot, which costs less than waking a thread.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::{Arc, Condvar, Mutex, MutexGuard, OnceLock};
use std::thread::JoinHandle;

use bytes::Bytes;
use liana_store::disk::{Batch, DiskError, Engine, RawKey, Read, Result, Space, Visit};

/// A batch of no more keys than this is small.
const FEW_KEYS: usize = 128;
/// With this many tasks waiting, a write waits too.
const MAX_TASKS: usize = 8;

pub struct Scribe {
    desk: Arc<Desk>,
    thread: Option<JoinHandle<()>>,
}

struct Desk {
    engine: Arc<dyn Engine>,
    tray: Mutex<Tray>,
    changed: Condvar,
}

#[derive(Default)]
struct Tray {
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

impl Scribe {
    pub fn start(engine: Arc<dyn Engine>) -> Scribe {
        let desk = Arc::new(Desk { engine, tray: Mutex::default(), changed: Condvar::new() });
        let own = desk.clone();
        let thread = std::thread::Builder::new().name("scribe".into()).spawn(move || own.work());
        Scribe { desk, thread: Some(thread.expect("a thread can be started")) }
    }

    /// Waits until the engine has every batch so far.
    pub fn catch_up(&self) -> Result<()> {
        self.promise().map_or(Ok(()), |promised| promised.view().map(drop))
    }

    /// `None` if the engine has every batch already.
    fn promise(&self) -> Option<Arc<Promised>> {
        let mut tray = self.desk.tray();
        if tray.tasks.is_empty() && tray.failure.is_none() {
            return None;
        }
        if let Some(Task::Snapshot(promised)) = tray.tasks.back() {
            return Some(promised.clone());
        }
        let promised = Arc::<Promised>::default();
        tray.tasks.push_back(Task::Snapshot(promised.clone()));
        self.desk.changed.notify_all();
        Some(promised)
    }
}

impl Desk {
    fn tray(&self) -> MutexGuard<'_, Tray> {
        self.tray.lock().expect("no holder panics")
    }

    fn tray_once(&self, is_ready: impl Fn(&Tray) -> bool) -> MutexGuard<'_, Tray> {
        self.changed.wait_while(self.tray(), |tray| !is_ready(tray)).expect("no holder panics")
    }

    fn next_task(&self) -> Option<Task> {
        self.tray_once(|tray| tray.closed || !tray.tasks.is_empty()).tasks.front().cloned()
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
            let mut tray = self.tray();
            tray.tasks.pop_front();
            tray.failure = health.clone().err();
            self.changed.notify_all();
        }
    }
}

impl Tray {
    fn check(&self) -> Result<()> {
        self.failure.clone().map_or(Ok(()), Err)
    }

    /// What the newest waiting batch that touches the key makes of it.
    fn find(&self, space: Space, key: &[u8]) -> Option<Option<Bytes>> {
        let key = (!self.tasks.is_empty()).then(|| (space, key.into()))?;
        self.tasks.iter().rev().find_map(|task| match task {
            Task::Write(batch) => batch.find(&key),
            Task::Snapshot(_) => None,
        })
    }
}

impl Read for Scribe {
    fn get(&self, space: Space, key: &[u8]) -> Result<Option<Bytes>> {
        let tray = self.desk.tray();
        let waiting = tray.check().map(|()| tray.find(space, key))?;
        drop(tray);
        waiting.map_or_else(|| self.desk.engine.get(space, key), Ok)
    }

    fn scan(&self, space: Space, range: Range<&[u8]>, visit: Visit) -> Result<()> {
        self.catch_up()?;
        self.desk.engine.scan(space, range, visit)
    }
}

impl Engine for Scribe {
    fn write(&self, batch: Arc<Batch>) -> Result<()> {
        let mut tray = self.desk.tray_once(|tray| tray.tasks.len() < MAX_TASKS);
        tray.check()?;
        if tray.tasks.is_empty() && batch.values.len() <= FEW_KEYS {
            drop(tray);
            return self.desk.engine.write(batch);
        }
        tray.tasks.push_back(Task::Write(batch));
        self.desk.changed.notify_all();
        Ok(())
    }

    fn snapshot(&self) -> Arc<dyn Read> {
        match self.promise() {
            Some(promised) => promised,
            None => self.desk.engine.snapshot(),
        }
    }

    fn unreadable(&self) -> Vec<(Space, Range<RawKey>)> {
        let ranges = self.desk.engine.unreadable();
        let clears = |task: &Task| matches!(task, Task::Write(batch) if !batch.cleared.is_empty());
        if ranges.is_empty() {
            return ranges;
        }
        // A batch shows at once, so a range that a waiting batch clears must not be listed.
        if self.desk.tray().tasks.iter().any(clears) {
            _ = self.catch_up();
        }
        self.desk.engine.unreadable()
    }
}

impl Drop for Scribe {
    /// Finishes its tasks, and lets go of the engine, so that the same store can be opened again.
    fn drop(&mut self) {
        self.desk.tray().closed = true;
        self.desk.changed.notify_all();
        _ = self.thread.take().map(JoinHandle::join);
    }
}

impl Promised {
    fn view(&self) -> Result<&dyn Read> {
        self.0.wait().as_deref().map_err(DiskError::clone)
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
        let (scribe, mut snapshots) = (Scribe::start(engine.clone()), Vec::new());
        for (round, keys) in (0..=200).zip([900, 3, 500, 400, 1].into_iter().cycle()) {
            scribe.write(batch(keys, round)).unwrap();
            assert_eq!(scribe.get(Space::Graph, &key(keys - 1)).unwrap(), Some(vec![round].into()));
            assert_eq!(scribe.get(Space::Graph, &key(keys)).unwrap(), None);
            snapshots.push((scribe.snapshot(), vec![round; keys]));
        }
        snapshots.iter().for_each(|(snapshot, expected)| assert_eq!(&everything(&**snapshot), expected));
        scribe.write(batch(700, 201)).unwrap();
        drop(scribe);
        assert_eq!(everything(&*engine), [201; 700]);
    }

    #[test]
    fn after_a_batch_has_failed_nothing_is_written_or_read_or_taken_for_saved() {
        let engine = Arc::new(MemoryEngine::default());
        let scribe = Scribe::start(engine.clone());
        engine.set_full(true);
        scribe.write(batch(500, 1)).unwrap();
        assert!(scribe.catch_up().is_err());

        engine.set_full(false);
        assert!(scribe.write(batch(1, 2)).is_err() && scribe.catch_up().is_err());
        assert!(scribe.get(Space::Graph, &key(0)).is_err());
        assert!(scribe.snapshot().get(Space::Graph, &key(0)).is_err());
        assert!(everything(&*engine).is_empty());
    }
}
