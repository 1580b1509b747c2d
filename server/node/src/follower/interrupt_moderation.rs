//! Keeps the iterations of a heavily loaded follower a millisecond apart, as a network card moderates its interrupts.
//!
//! A thread that sleeps between packets wakes with cold CPU caches, so a wake-up costs as much as a dozen hits.
//! Batches grow by themselves only when the thread is saturated: at half its capacity, a tenth of its CPU goes to
//! waking.
//!
//! Moderation slows down a client that waits for each reply. So it applies only when most jobs have tickets, as with
//! the [coalescer](super::coalescer), and only above a high rate of hits. If moderation ever pushed the clients below
//! that rate, it would turn itself off.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Instant;

use liana_model::Millis;

use super::coalescer::JobCounts;
use super::timeouts::{LOAD_INTERVAL, MIN_ITERATION_PERIOD, SHORTEST_SLEEP};

/// The load of each serving thread at which moderation starts. It is about a third of a thread's capacity in the feed
/// benchmark.
const HEAVY_HITS_PER_MS: u64 = 300;

/// Whether moderation is on. The network worker decides for all threads.
#[derive(Default)]
pub struct InterruptModeration(AtomicBool);

impl InterruptModeration {
    pub fn set(&self, is_on: bool) {
        self.0.store(is_on, Relaxed);
    }

    /// Sleeps out the rest of the period, if moderation is on. Call it after an iteration that has left no work.
    pub fn sleep_after_iteration(&self, began: Instant) {
        if self.0.load(Relaxed) {
            let rest = MIN_ITERATION_PERIOD.saturating_sub(began.elapsed());
            if rest >= SHORTEST_SLEEP {
                std::thread::sleep(rest);
            }
        }
    }
}

/// The network worker's measurement of the load in the current interval.
#[derive(Default)]
pub struct LoadMeter {
    began: Millis,
    hits: u64,
    jobs: JobCounts,
}

impl LoadMeter {
    /// At the end of an interval, returns whether moderation should be on in the next. `hits_per_thread` counts from
    /// the node's start, and `jobs` are this iteration's.
    pub fn record(&mut self, hits_per_thread: u64, jobs: JobCounts, now: Millis) -> Option<bool> {
        self.jobs += jobs;
        if now < self.began + LOAD_INTERVAL {
            return None;
        }
        let ended =
            std::mem::replace(self, LoadMeter { began: now, hits: hits_per_thread, ..Self::default() });
        let is_heavy = hits_per_thread - ended.hits >= HEAVY_HITS_PER_MS * (now - ended.began);
        Some(is_heavy && ended.jobs.mostly_have_tickets())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn is_moderated(hits_per_ms: u64, jobs: JobCounts) -> bool {
        LoadMeter::default()
            .record(hits_per_ms * LOAD_INTERVAL, jobs, LOAD_INTERVAL)
            .expect("the interval has ended")
    }

    #[test]
    fn only_a_heavy_load_from_clients_with_tickets_is_moderated() {
        let (ticketed, blocking) = (JobCounts { blocking: 1, all: 10 }, JobCounts { blocking: 9, all: 10 });
        assert!(is_moderated(500, ticketed));
        assert!(!is_moderated(200, ticketed));
        assert!(!is_moderated(500, blocking));
        assert!(!is_moderated(3000, JobCounts::default()), "hits alone may come from a closed loop");
    }
}
