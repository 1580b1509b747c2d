//! The queue of the threads that read the store, which keeps as few of them awake as can carry the load.
//!
//! A disk needs many readers, since each waits for its batch. But while the store is in the page cache, one reader can
//! do all the work. A channel would pass the batches round all of them, and each batch would then pay for a wake-up and
//! for cold processor caches, which was a quarter of the readers' CPU. So this pool counts the readers that are
//! *runnable*, that is, neither idle nor waiting for the disk, as the concurrency-managed workqueues of Linux do. It wakes
//! another only if none is runnable, or if a backlog has built up for each that is. The last to go idle is woken first.
//!
//! A thread that is about to make batches can also [volunteer](Volunteers) as a reader, so that nobody is woken at all.

use std::collections::VecDeque;
use std::sync::Arc;

use liana_table_io::WaitObserver;
use parking_lot::{Condvar, Mutex};

/// A runnable reader gets through this many batches in about a millisecond.
const BACKLOG_PER_READER: usize = 4;
/// After a wait for the disk, this many batches go to the pool's own readers. A volunteer that has to wait saves nothing.
const BATCHES_AFTER_A_WAIT: usize = 64;

/// The sending end. The readers end when it is dropped and the queue is empty.
pub struct ReaderPool<T>(Arc<Shared<T>>);

/// One reader's end, which gives it its batches.
pub struct Batches<T> {
    shared: Arc<Shared<T>>,
    wake: Arc<Condvar>,
}

/// Lets a thread that has other duties act as a reader for a moment.
pub struct Volunteers<T>(Arc<Shared<T>>);

/// Counts as a runnable reader until it is dropped. The pool's own readers then take the batches that it has left.
pub struct Volunteer<'a, T>(&'a Shared<T>);

struct Shared<T>(Mutex<State<T>>);

struct State<T> {
    queue: VecDeque<T>,
    idle: Vec<Arc<Condvar>>,
    runnable: usize,
    is_closed: bool,
    /// How many more batches must be taken before a thread may volunteer again.
    batches_until_volunteers: usize,
}

impl<T> ReaderPool<T> {
    pub fn new() -> Self {
        let state = State {
            queue: VecDeque::new(),
            idle: Vec::new(),
            runnable: 0,
            is_closed: false,
            batches_until_volunteers: 0,
        };
        ReaderPool(Arc::new(Shared(Mutex::new(state))))
    }

    pub fn add_reader(&self) -> Batches<T> {
        self.0.0.lock().runnable += 1;
        Batches { shared: self.0.clone(), wake: Arc::default() }
    }

    pub fn volunteers(&self) -> Volunteers<T> {
        Volunteers(self.0.clone())
    }

    pub fn push(&self, batch: T) {
        let mut state = self.0.0.lock();
        state.queue.push_back(batch);
        state.wake_if_needed();
    }
}

impl<T> Drop for ReaderPool<T> {
    fn drop(&mut self) {
        let mut state = self.0.0.lock();
        state.is_closed = true;
        while state.wake_one() {}
    }
}

impl<T: Send + 'static> Volunteers<T> {
    /// Returns `None` if a reader is running already, or if reads have lately had to wait for the disk.
    pub fn join(&self) -> Option<Volunteer<'_, T>> {
        let mut state = self.0.0.lock();
        if state.runnable > 0 || state.batches_until_volunteers > 0 {
            return None;
        }
        state.runnable += 1;
        Some(Volunteer(&self.0))
    }

    /// It must be told whenever a volunteer waits during a batch.
    pub fn observer(&self) -> Arc<dyn WaitObserver + Send + Sync> {
        self.0.clone()
    }
}

impl<T> Volunteer<'_, T> {
    /// Never waits.
    pub fn take(&self) -> Option<T> {
        self.0.0.lock().take()
    }
}

impl<T> Drop for Volunteer<'_, T> {
    fn drop(&mut self) {
        let mut state = self.0.0.lock();
        state.runnable -= 1;
        state.wake_if_needed();
    }
}

impl<T> State<T> {
    fn take(&mut self) -> Option<T> {
        let batch = self.queue.pop_front()?;
        self.batches_until_volunteers = self.batches_until_volunteers.saturating_sub(1);
        Some(batch)
    }

    fn wake_if_needed(&mut self) {
        while self.queue.len() > self.runnable * BACKLOG_PER_READER && self.wake_one() {}
    }

    /// Returns false if no reader is idle.
    fn wake_one(&mut self) -> bool {
        let Some(reader) = self.idle.pop() else { return false };
        self.runnable += 1;
        reader.notify_one();
        true
    }
}

impl<T: 'static> Batches<T> {
    /// It must be told whenever this reader waits for anything but its next batch.
    pub fn observer(&self) -> Arc<dyn WaitObserver> {
        self.shared.clone()
    }
}

impl<T> Iterator for Batches<T> {
    type Item = T;

    fn next(&mut self) -> Option<T> {
        let mut state = self.shared.0.lock();
        while state.queue.is_empty() && !state.is_closed {
            state.runnable -= 1;
            state.idle.push(self.wake.clone());
            // This kind of condition variable never wakes spuriously, so whoever wakes a reader has counted it.
            self.wake.wait(&mut state);
        }
        state.take()
    }
}

impl<T> WaitObserver for Shared<T> {
    fn begins_waiting(&self) {
        let mut state = self.0.lock();
        state.runnable -= 1;
        state.batches_until_volunteers = BATCHES_AFTER_A_WAIT;
        state.wake_if_needed();
    }

    fn ends_waiting(&self) {
        self.0.lock().runnable += 1;
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc::{Receiver, channel};
    use std::thread::{self, ThreadId};

    use super::*;

    type Task = Box<dyn FnOnce() + Send>;

    fn pool_of(readers: usize) -> ReaderPool<Task> {
        let pool = ReaderPool::<Task>::new();
        for _ in 0..readers {
            let batches = pool.add_reader();
            thread::spawn(move || {
                liana_table_io::observe_waits(batches.observer());
                batches.for_each(|task| task());
            });
        }
        wait_until_idle(&pool);
        pool
    }

    fn wait_until_idle(pool: &ReaderPool<Task>) {
        while pool.0.0.lock().runnable > 0 {
            thread::yield_now();
        }
    }

    /// The task says which thread has run it.
    fn push_quick_task(pool: &ReaderPool<Task>) -> Receiver<ThreadId> {
        let (done, finished) = channel();
        pool.push(Box::new(move || _ = done.send(thread::current().id())));
        finished
    }

    #[test]
    fn a_light_load_stays_on_one_reader() {
        let pool = pool_of(3);
        let first = push_quick_task(&pool).recv().unwrap();
        for _ in 0..10 {
            wait_until_idle(&pool);
            assert_eq!(push_quick_task(&pool).recv().unwrap(), first);
        }
    }

    #[test]
    fn a_batch_does_not_queue_behind_a_reader_that_waits_for_the_disk() {
        let (pool, (_never, disk)) = (pool_of(2), channel::<()>());
        pool.push(Box::new(move || _ = liana_table_io::waiting(|| disk.recv())));
        push_quick_task(&pool).recv().unwrap();
    }

    #[test]
    fn a_volunteer_gets_the_first_batch_and_a_reader_gets_the_one_that_it_leaves() {
        let pool = pool_of(1);
        let volunteers = pool.volunteers();
        let volunteer = volunteers.join().unwrap();
        let (first, second) = (push_quick_task(&pool), push_quick_task(&pool));
        volunteer.take().unwrap()();
        drop(volunteer);
        assert_eq!(first.recv().unwrap(), thread::current().id());
        assert_ne!(second.recv().unwrap(), thread::current().id());
    }

    #[test]
    fn nobody_may_volunteer_until_reads_have_stopped_waiting_for_the_disk() {
        let pool = pool_of(1);
        pool.push(Box::new(|| liana_table_io::waiting(|| ())));
        for _ in 0..BATCHES_AFTER_A_WAIT {
            wait_until_idle(&pool);
            assert!(pool.volunteers().join().is_none());
            push_quick_task(&pool).recv().unwrap();
        }
        wait_until_idle(&pool);
        assert!(pool.volunteers().join().is_some());
    }

    #[test]
    fn a_backlog_behind_a_busy_reader_wakes_another() {
        let (pool, (_never, busy)) = (pool_of(2), channel::<()>());
        pool.push(Box::new(move || _ = busy.recv()));
        let backlog: Vec<_> = (0..=BACKLOG_PER_READER).map(|_| push_quick_task(&pool)).collect();
        backlog[0].recv().unwrap();
    }
}
