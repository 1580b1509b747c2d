//! The work queue of the threads that read the store. It keeps as few of them awake as can carry the load.
//!
//! A disk needs many readers, since each waits for its batch. But while the store is in the page cache, one reader
//! can do all the work. A plain channel would rotate the batches among all readers, and each batch would then pay for
//! a wake-up and for cold processor caches, which took a quarter of the readers' CPU.
//!
//! This pool therefore counts the readers that are *runnable*, which means neither idle nor waiting for the disk, as
//! Linux's concurrency-managed workqueues do. It wakes another reader only if none is runnable, or if a backlog has
//! built up for each runnable reader. The reader that went idle last is woken first, because its caches are warmest.
//!
//! A thread that is about to make batches can also [volunteer](Volunteers) as a reader, so that no thread is woken.

use std::collections::VecDeque;
use std::sync::Arc;

use liana_table_io::WaitObserver;
use parking_lot::{Condvar, Mutex};

/// A runnable reader gets through this many batches in about a millisecond.
const BACKLOG_PER_READER: usize = 4;
/// After any read has waited for the disk, this many batches go to the pool's own readers, because a volunteer that
/// has to wait saves nothing.
const BATCHES_AFTER_A_WAIT: usize = 64;

/// The sending end of the queue. After it has been dropped, the readers empty the queue and then end.
pub struct ReaderPool<T> {
    shared: Arc<Shared<T>>,
}

/// One reader's end of the queue. Its iterator sleeps until there is a batch for that reader.
pub struct Batches<T> {
    shared: Arc<Shared<T>>,
    wake: Arc<Condvar>,
}

/// Lets a thread that has other work act as a reader for a moment.
pub struct Volunteers<T> {
    shared: Arc<Shared<T>>,
}

/// A volunteering thread, which counts as a runnable reader. When this value is dropped, the pool's own readers take
/// the batches that remain.
pub struct Volunteer<'a, T> {
    shared: &'a Shared<T>,
}

struct Shared<T> {
    state: Mutex<State<T>>,
}

struct State<T> {
    queue: VecDeque<T>,
    /// The condition variables on which idle readers sleep, with the most recently idle last.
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
        ReaderPool { shared: Arc::new(Shared { state: Mutex::new(state) }) }
    }

    pub fn add_reader(&self) -> Batches<T> {
        self.shared.state.lock().runnable += 1;
        Batches { shared: self.shared.clone(), wake: Arc::default() }
    }

    pub fn volunteers(&self) -> Volunteers<T> {
        Volunteers { shared: self.shared.clone() }
    }

    pub fn push(&self, batch: T) {
        let mut state = self.shared.state.lock();
        state.queue.push_back(batch);
        state.wake_if_needed();
    }
}

impl<T> Drop for ReaderPool<T> {
    fn drop(&mut self) {
        let mut state = self.shared.state.lock();
        state.is_closed = true;
        while state.wake_one() {}
    }
}

impl<T: Send + 'static> Volunteers<T> {
    /// Returns `None` if a reader is running already, or if reads have lately had to wait for the disk.
    pub fn join(&self) -> Option<Volunteer<'_, T>> {
        let mut state = self.shared.state.lock();
        if state.runnable > 0 || state.batches_until_volunteers > 0 {
            return None;
        }
        state.runnable += 1;
        Some(Volunteer { shared: &self.shared })
    }

    /// Returns the observer that must be told whenever a volunteer waits during a batch.
    pub fn observer(&self) -> Arc<dyn WaitObserver + Send + Sync> {
        self.shared.clone()
    }
}

impl<T> Volunteer<'_, T> {
    /// Returns the next batch without waiting.
    pub fn take(&self) -> Option<T> {
        self.shared.state.lock().take()
    }
}

impl<T> Drop for Volunteer<'_, T> {
    fn drop(&mut self) {
        let mut state = self.shared.state.lock();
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
    /// Returns the observer that must be told whenever this reader waits for anything but its next batch.
    pub fn observer(&self) -> Arc<dyn WaitObserver> {
        self.shared.clone()
    }
}

impl<T> Iterator for Batches<T> {
    type Item = T;

    fn next(&mut self) -> Option<T> {
        let mut state = self.shared.state.lock();
        while state.queue.is_empty() && !state.is_closed {
            state.runnable -= 1;
            state.idle.push(self.wake.clone());
            // `parking_lot` has no spurious wake-ups, so the thread that woke this reader has counted it as runnable.
            self.wake.wait(&mut state);
        }
        state.take()
    }
}

impl<T> WaitObserver for Shared<T> {
    fn begins_waiting(&self) {
        let mut state = self.state.lock();
        state.runnable -= 1;
        state.batches_until_volunteers = BATCHES_AFTER_A_WAIT;
        state.wake_if_needed();
    }

    fn ends_waiting(&self) {
        self.state.lock().runnable += 1;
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
        while pool.shared.state.lock().runnable > 0 {
            thread::yield_now();
        }
    }

    /// Pushes a task that reports which thread has run it.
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
        let pool = pool_of(2);
        let (_never, disk) = channel::<()>();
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
        let pool = pool_of(2);
        let (_never, busy) = channel::<()>();
        pool.push(Box::new(move || _ = busy.recv()));
        let backlog: Vec<_> = (0..=BACKLOG_PER_READER).map(|_| push_quick_task(&pool)).collect();
        backlog[0].recv().unwrap();
    }
}
