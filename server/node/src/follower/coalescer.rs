//! Decides when a busy follower's misses and writes may wait for each other.
//!
//! A packet costs its leader several wake-ups and system calls, however few misses it holds. At a region's full rate,
//! sending a packet only every few milliseconds saves a fifth of the servers' CPU. But a client that waits for a reply
//! before it goes on would lose throughput by any delay. So packets are held only if both of these were true of the
//! previous interval, and otherwise they go at the end of their turn:
//!
//! - The follower served many hits, so its clients have work that does not depend on the misses.
//! - Most of its jobs were answered with tickets, so few replies are queued behind a held one.

use std::ops::AddAssign;

use liana_follower::PartitionJob;
use liana_model::Millis;

const INTERVAL: Millis = 5;
const BUSY_HITS_PER_MS: u64 = 100;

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
    /// When the present interval began, and how many hits had been served by then.
    began: Millis,
    hits: u64,
    /// The jobs of the present interval.
    jobs: JobCounts,
    is_holding: bool,
}

impl Coalescer {
    /// To be called at the end of each turn. Returns the time until which small packets should be held. `hits` counts
    /// from the start, and `jobs` are those of this turn.
    pub fn hold_until(&mut self, hits: u64, jobs: JobCounts, now: Millis) -> Millis {
        self.jobs += jobs;
        if now >= self.began + INTERVAL {
            let is_busy = hits - self.hits >= BUSY_HITS_PER_MS * (now - self.began);
            let is_holding = is_busy && self.jobs.mostly_have_tickets();
            *self = Coalescer { began: now, hits, jobs: JobCounts::default(), is_holding };
            return now;
        }
        if self.is_holding { self.began + INTERVAL } else { now }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Takes a turn of ten jobs every millisecond, and returns the times at which packets went.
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
