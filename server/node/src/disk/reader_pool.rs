//! The work queue of the *readers*, the threads that read the store. It keeps as few of them awake as can carry the
//! load.
//!
//! A disk needs many readers, since each waits for its batch. But while the store is in the page cache, one reader
//! can do all the work. A plain channel would rotate the batches among all readers, and each batch would then pay for
//! a wake-up and for cold processor caches, which took a quarter of the readers' CPU.
//!
//! This pool therefore counts the readers that are *runnable*, which means neither idle nor waiting for the disk, as
//! Linux's concurrency-managed workqueues do. It wakes another reader only if none is runnable, or if a backlog has
//! built up for each runnable reader. The idle reader with the lowest number is woken first. So the same few readers do
//! nearly all the work, even after a burst, and they are the ones with warm caches and with buffers that io_uring has registered.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use liana_table_io::WaitObserver;
use parking_lot::{Condvar, Mutex};

/// A runnable reader gets through this many batches in about a millisecond.
const BACKLOG_PER_READER: usize = 4;

/// The sending end of the queue. After it has been dropped, the readers empty the queue and then end.
pub struct ReaderPool<T> {
    shared: Arc<Shared<T>>,
}

/// One reader's end of the queue. Its iterator sleeps until there is a batch for that reader.
pub struct Batches<T> {
    shared: Arc<Shared<T>>,
    number: usize,
    wake: Arc<Condvar>,
}

struct Shared<T> {
    state: Mutex<State<T>>,
}

struct State<T> {
    queue: VecDeque<T>,
    /// The condition variables on which idle readers sleep, by the readers' numbers.
    idle: BTreeMap<usize, Arc<Condvar>>,
    readers: usize,
    runnable: usize,
    is_closed: bool,
}

impl<T> ReaderPool<T> {
    pub fn new() -> Self {
        let state = State {
            queue: VecDeque::new(),
            idle: BTreeMap::new(),
            readers: 0,
            runnable: 0,
            is_closed: false,
        };
        ReaderPool { shared: Arc::new(Shared { state: Mutex::new(state) }) }
    }

    pub fn add_reader(&self) -> Batches<T> {
        let mut state = self.shared.state.lock();
        state.runnable += 1;
        state.readers += 1;
        Batches { shared: self.shared.clone(), number: state.readers, wake: Arc::default() }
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

impl<T> State<T> {
    fn wake_if_needed(&mut self) {
        while self.queue.len() > self.runnable * BACKLOG_PER_READER && self.wake_one() {}
    }

    /// Returns false if no reader is idle.
    fn wake_one(&mut self) -> bool {
        let Some((_, reader)) = self.idle.pop_first() else { return false };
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
            state.idle.insert(self.number, self.wake.clone());
            // `parking_lot` has no spurious wake-ups, so the thread that woke this reader has counted it as runnable.
            self.wake.wait(&mut state);
        }
        state.queue.pop_front()
    }
}

impl<T> WaitObserver for Shared<T> {
    fn begins_waiting(&self) {
        let mut state = self.state.lock();
        state.runnable -= 1;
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
    fn the_same_reader_has_the_light_load_after_a_burst() {
        let pool = pool_of(2);
        let first = push_quick_task(&pool).recv().unwrap();
        wait_until_idle(&pool);
        let (started, has_started) = channel();
        let disks = [(); 2].map(|()| {
            let ((finish, disk), started) = (channel::<()>(), started.clone());
            pool.push(Box::new(move || _ = liana_table_io::waiting(|| (started.send(()), disk.recv()))));
            has_started.recv().unwrap();
            finish
        });
        for (idle, disk) in (1..).zip(disks) {
            drop(disk);
            while pool.shared.state.lock().idle.len() < idle {
                thread::yield_now();
            }
        }
        assert_eq!(push_quick_task(&pool).recv().unwrap(), first);
    }

    #[test]
    fn a_batch_does_not_queue_behind_a_reader_that_waits_for_the_disk() {
        let pool = pool_of(2);
        let (_never, disk) = channel::<()>();
        pool.push(Box::new(move || _ = liana_table_io::waiting(|| disk.recv())));
        push_quick_task(&pool).recv().unwrap();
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
