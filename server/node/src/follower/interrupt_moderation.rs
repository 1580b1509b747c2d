//! Keeps the wake-ups of a heavily loaded follower 1 to 3 ms apart, as a network card moderates its interrupts.
//!
//! A thread that sleeps between packets wakes with cold CPU caches, so a wake-up costs as much as a dozen hits.
//! Batches grow by themselves only when the thread is saturated: at half its capacity, a tenth of its CPU goes to
//! waking.
//!
//! Moderation slows down a client that waits for each reply. So it applies only when most jobs have tickets, as with
//! the [coalescer](super::coalescer), and only above a high rate of hits. If moderation ever pushed the clients below
//! that rate, it would turn itself off.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use liana_model::Millis;

use super::coalescer::JobCounts;
use super::timeouts::{BATCHING_PAUSE, LOAD_INTERVAL, LONG_WAKING_PERIOD, SHORTEST_SLEEP, WAKING_PERIOD};

/// The load of each serving thread at which moderation starts. It is about a third of a thread's capacity in the feed
/// benchmark.
const HEAVY_HITS_PER_MS: u64 = 300;
/// From this load on, the period is long.
const VERY_HEAVY_HITS_PER_MS: u64 = 450;

/// The load from clients that accept tickets.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Load {
    #[default]
    Light,
    Heavy,
    VeryHeavy,
}

/// The network worker decides for all threads.
#[derive(Default)]
pub struct InterruptModeration {
    /// It is zero while moderation is off.
    period_us: AtomicU64,
    suspended_until: AtomicU64,
}

impl InterruptModeration {
    /// Stops both kinds of delay for a while, because the follower is falling behind. A delayed miss keeps its place in its
    /// leader's window, and its wait looks like an overload, so a thread would shed reads while it sleeps.
    pub fn suspend(&self, now: Millis) {
        self.suspended_until.store(now + BATCHING_PAUSE, Relaxed);
    }

    /// While the delays are suspended, every job counts as one that keeps others waiting.
    pub fn count(&self, jobs: JobCounts, now: Millis) -> JobCounts {
        if now < self.suspended_until.load(Relaxed) { JobCounts { blocking: jobs.all, ..jobs } } else { jobs }
    }

    pub fn set(&self, load: Load) {
        let period = match load {
            Load::Light => Duration::ZERO,
            Load::Heavy => WAKING_PERIOD,
            Load::VeryHeavy => LONG_WAKING_PERIOD,
        };
        self.period_us.store(period.as_micros() as u64, Relaxed);
    }

    /// Sleeps out the rest of the period. Call it after an iteration that has left no work.
    pub fn sleep_after_iteration(&self, woke_at: Instant) {
        let period = Duration::from_micros(self.period_us.load(Relaxed));
        if !period.is_zero() {
            let rest = period.saturating_sub(woke_at.elapsed());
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
    /// At the end of an interval, returns its load. `hits_per_thread` counts from
    /// the node's start, and `jobs` are this iteration's.
    pub fn record(&mut self, hits_per_thread: u64, jobs: JobCounts, now: Millis) -> Option<Load> {
        self.jobs += jobs;
        if now < self.began + LOAD_INTERVAL {
            return None;
        }
        let ended =
            std::mem::replace(self, LoadMeter { began: now, hits: hits_per_thread, ..Self::default() });
        Some(match (hits_per_thread - ended.hits) / (now - ended.began) {
            _ if !ended.jobs.mostly_have_tickets() => Load::Light,
            VERY_HEAVY_HITS_PER_MS.. => Load::VeryHeavy,
            HEAVY_HITS_PER_MS.. => Load::Heavy,
            _ => Load::Light,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::super::coalescer::Coalescer;
    use super::*;

    fn load(hits_per_ms: u64, jobs: JobCounts) -> Load {
        LoadMeter::default()
            .record(hits_per_ms * LOAD_INTERVAL, jobs, LOAD_INTERVAL)
            .expect("the interval has ended")
    }

    #[test]
    fn only_a_heavy_load_from_clients_with_tickets_is_moderated() {
        let (ticketed, blocking) = (JobCounts { blocking: 1, all: 10 }, JobCounts { blocking: 9, all: 10 });
        assert_eq!(load(500, ticketed), Load::VeryHeavy);
        assert_eq!(load(350, ticketed), Load::Heavy);
        assert_eq!(load(200, ticketed), Load::Light);
        assert_eq!(load(500, blocking), Load::Light);
        assert_eq!(load(3000, JobCounts::default()), Load::Light, "hits alone may come from a closed loop");
    }

    #[test]
    fn a_follower_that_falls_behind_delays_nothing_for_a_while() {
        let moderation = InterruptModeration::default();
        moderation.suspend(0);
        let delays_at = |now| {
            let (jobs, mut coalescer) =
                (moderation.count(JobCounts { blocking: 0, all: 10 }, now), Coalescer::default());
            coalescer.hold_until(500 * now, jobs, now);
            (load(500, jobs), coalescer.hold_until(500 * now, jobs, now) > now)
        };
        assert_eq!([10, BATCHING_PAUSE].map(delays_at), [(Load::Light, false), (Load::VeryHeavy, true)]);
    }
}
