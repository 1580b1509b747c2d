//! Decides when a busy follower may delay its misses and writes, in order to send them in fewer packets.
//!
//! A packet costs the leader several wake-ups and system calls, however few misses it holds. At a region's full rate,
//! sending a packet only every few milliseconds saves a fifth of the servers' CPU. But any delay lowers the
//! throughput of a client that waits for each reply. So packets are sent at the end of their iteration, unless both
//! of these conditions held in the previous interval:
//!
//! - The follower served many hits, so its clients have work that does not depend on the misses.
//! - Most jobs were answered with tickets, so few replies are queued behind a delayed job.

use std::ops::AddAssign;

use liana_follower::PartitionJob;
use liana_model::Millis;

use super::interrupt_moderation::Load;
use super::timeouts::{COALESCING_INTERVAL, LONG_COALESCING_INTERVAL};

/// A follower that serves at least this many hits a millisecond counts as busy.
const BUSY_HITS_PER_MS: u64 = 100;
/// An interval is not prolonged beyond this many jobs. More would save little, and would only queue for the leader's disk.
const MANY_JOBS: usize = 384;

/// How many jobs the partitions took, and how many of those had no ticket.
#[derive(Clone, Copy, Default)]
pub struct JobCounts {
    /// The jobs for which a client's later replies must wait.
    pub blocking: usize,
    pub all: usize,
}

impl JobCounts {
    pub fn of(jobs: &[PartitionJob]) -> JobCounts {
        JobCounts { blocking: jobs.iter().filter(|job| job.blocks_its_client()).count(), all: jobs.len() }
    }

    pub fn mostly_have_tickets(self) -> bool {
        2 * self.blocking < self.all
    }

    pub fn has_blocking(self) -> bool {
        self.blocking > 0
    }
}

impl AddAssign for JobCounts {
    fn add_assign(&mut self, more: JobCounts) {
        self.blocking += more.blocking;
        self.all += more.all;
    }
}

#[derive(Default)]
pub struct Coalescer {
    pub load: Load,
    /// When the current interval began, and how many hits had been served by then.
    began: Millis,
    hits: u64,
    /// The jobs of the current interval.
    jobs: JobCounts,
    is_holding: bool,
}

impl Coalescer {
    /// Returns the time until which small packets should be held. Call it at the end of each iteration. `hits` counts
    /// from the node's start, and `jobs` are this iteration's.
    pub fn hold_until(&mut self, hits: u64, jobs: JobCounts, now: Millis) -> Millis {
        self.jobs += jobs;
        let is_long = self.load == Load::VeryHeavy && self.jobs.all < MANY_JOBS;
        let end = self.began + if is_long { LONG_COALESCING_INTERVAL } else { COALESCING_INTERVAL };
        if now >= end {
            let is_busy = hits - self.hits >= BUSY_HITS_PER_MS * (now - self.began);
            let is_holding = is_busy && self.jobs.mostly_have_tickets();
            *self = Coalescer { began: now, hits, jobs: JobCounts::default(), is_holding, ..*self };
            return now;
        }
        if self.is_holding { end } else { now }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Runs an iteration with ten jobs every millisecond, and returns the times at which packets were sent.
    fn sent(hits_at: impl Fn(Millis) -> u64, blocking: usize) -> Vec<Millis> {
        let (mut coalescer, jobs) = (Coalescer::default(), JobCounts { blocking, all: 10 });
        (5..18).filter(|&now| coalescer.hold_until(hits_at(now), jobs, now) <= now).collect()
    }

    #[test]
    fn a_lightly_loaded_follower_holds_nothing() {
        assert_eq!(sent(|now| 20 * now, 0), Vec::from_iter(5..18));
    }

    #[test]
    fn a_busy_follower_holds_its_packets_although_a_few_of_its_clients_block() {
        assert_eq!(sent(|now| 500 * now, 2), [5, 10, 15]);
    }

    #[test]
    fn a_busy_follower_whose_clients_mostly_block_holds_nothing() {
        assert_eq!(sent(|now| 500 * now, 5), Vec::from_iter(5..18));
    }

    #[test]
    fn a_very_heavy_load_prolongs_the_holding_unless_there_are_many_jobs() {
        for (all, expected) in [(10, &[9, 18][..]), (100, &[5, 10, 15])] {
            let mut coalescer = Coalescer { load: Load::VeryHeavy, is_holding: true, ..Coalescer::default() };
            let is_sent =
                |&now: &Millis| coalescer.hold_until(500 * now, JobCounts { blocking: 0, all }, now) <= now;
            assert_eq!(Vec::from_iter((1..20).filter(is_sent)), expected);
        }
    }

    #[test]
    fn once_the_hits_stop_the_holding_stops() {
        assert_eq!(sent(|now| 500 * now.min(10), 0), [5, 10, 15, 16, 17]);
    }
}
