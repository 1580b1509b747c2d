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

use super::timeouts::COALESCING_INTERVAL;

/// A follower that serves at least this many hits a millisecond counts as busy.
const BUSY_HITS_PER_MS: u64 = 100;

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
        if now >= self.began + COALESCING_INTERVAL {
            let is_busy = hits - self.hits >= BUSY_HITS_PER_MS * (now - self.began);
            let is_holding = is_busy && self.jobs.mostly_have_tickets();
            *self = Coalescer { began: now, hits, jobs: JobCounts::default(), is_holding };
            return now;
        }
        if self.is_holding { self.began + COALESCING_INTERVAL } else { now }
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
    fn once_the_hits_stop_the_holding_stops() {
        assert_eq!(sent(|now| 500 * now.min(10), 0), [5, 10, 15, 16, 17]);
    }
}
