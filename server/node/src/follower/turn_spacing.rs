//! Keeps the turns of a heavily loaded follower a millisecond apart, as a network card moderates its interrupts.
//!
//! A thread that sleeps between packets wakes with cold caches, and a wake-up then costs as much as a dozen hits. Turns
//! grow by themselves only when the thread is saturated, so at half its capacity a tenth of its CPU goes to waking.
//! Spacing slows a client that waits for its replies. So it applies only where the [coalescer](super::coalescer) would
//! hold packets for clients with tickets, and only above a rate that spacing can therefore never push them below.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use liana_model::Millis;

use super::coalescer::JobCounts;

const GAP: Duration = Duration::from_millis(1);
/// A sleep shorter than this costs more than it saves.
const SHORTEST_SLEEP: Duration = Duration::from_micros(100);
const INTERVAL: Millis = 20;
/// For each thread that serves clients. It is about a third of what a thread can serve in the main job.
const HEAVY_HITS_PER_MS: u64 = 300;

/// What the hub has decided, for all threads.
#[derive(Default)]
pub struct TurnSpacing(AtomicBool);

impl TurnSpacing {
    pub fn set(&self, is_on: bool) {
        self.0.store(is_on, Relaxed);
    }

    /// To be called after a turn that has left no work.
    pub fn sleep_after_turn(&self, began: Instant) {
        if self.0.load(Relaxed) {
            let rest = GAP.saturating_sub(began.elapsed());
            if rest >= SHORTEST_SLEEP {
                std::thread::sleep(rest);
            }
        }
    }
}

/// The hub's measure of the load, over the present interval.
#[derive(Default)]
pub struct LoadMeter {
    began: Millis,
    hits: u64,
    jobs: JobCounts,
}

impl LoadMeter {
    /// At the end of an interval, returns whether turns should be spaced in the next. `hits_per_thread` counts from the
    /// start, and `jobs` are those of this turn.
    pub fn note(&mut self, hits_per_thread: u64, jobs: JobCounts, now: Millis) -> Option<bool> {
        self.jobs += jobs;
        if now < self.began + INTERVAL {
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

    fn spaces(hits_per_ms: u64, jobs: JobCounts) -> bool {
        LoadMeter::default().note(hits_per_ms * INTERVAL, jobs, INTERVAL).expect("the interval has ended")
    }

    #[test]
    fn only_a_heavy_load_from_clients_with_tickets_has_its_turns_spaced() {
        let (ticketed, blocking) = (JobCounts { blocking: 1, all: 10 }, JobCounts { blocking: 9, all: 10 });
        assert!(spaces(500, ticketed));
        assert!(!spaces(200, ticketed));
        assert!(!spaces(500, blocking));
        assert!(!spaces(3000, JobCounts::default()), "hits alone may come from a closed loop");
    }
}
