//! Notices an operation of the disk that does not return. The event loops never wait for the disk, so they go on
//! reporting while it hangs.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, Weak};

use liana_model::Millis;

use crate::clock;
use crate::mutex::lock;

/// The start time of a thread that is between two operations.
const IDLE: Millis = Millis::MAX;

#[derive(Default)]
pub struct Watchdog {
    /// When each thread's present operation began.
    threads: Mutex<Vec<Weak<AtomicU64>>>,
}

/// One thread's entry in a [`Watchdog`].
pub struct Watch(Arc<AtomicU64>);

impl Watchdog {
    pub fn add_thread(&self) -> Watch {
        let began = Arc::new(AtomicU64::new(IDLE));
        let mut threads = lock(&self.threads);
        threads.retain(|thread| thread.strong_count() > 0);
        threads.push(Arc::downgrade(&began));
        Watch(began)
    }

    /// For how long the oldest unfinished operation has been running.
    pub fn longest_wait(&self, now: Millis) -> Millis {
        let threads = lock(&self.threads);
        let began = threads.iter().filter_map(Weak::upgrade).map(|began| began.load(Ordering::Relaxed));
        now.saturating_sub(began.min().unwrap_or(IDLE))
    }
}

impl Watch {
    pub fn run<T>(&self, operation: impl FnOnce() -> T) -> T {
        self.0.store(clock::now().steady, Ordering::Relaxed);
        let result = operation();
        self.0.store(IDLE, Ordering::Relaxed);
        result
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_operation_counts_until_it_returns_whatever_the_other_threads_do() {
        let watchdog = Watchdog::default();
        let (hung, working) = (watchdog.add_thread(), watchdog.add_thread());
        let a_minute_later = || clock::now().steady + 60_000;
        hung.run(|| {
            working.run(|| ());
            assert!(watchdog.longest_wait(a_minute_later()) >= 60_000);
        });
        assert_eq!(watchdog.longest_wait(a_minute_later()), 0);
    }
}
