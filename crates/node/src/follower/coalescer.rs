//! Decides when a busy follower's misses may wait for each other.
//!
//! A packet costs its leader several wake-ups and system calls, however few misses it holds. At a region's full rate
//! that is a third of the leader's CPU, and sending a packet only every few milliseconds saves most of it. But a client
//! that waits for a reply before it goes on would lose throughput by any delay. So misses are held only while both of
//! these are true, and otherwise they go at the end of their turn:
//!
//! - The follower is serving many hits, so its clients have work that does not depend on the misses.
//! - Every held miss or write was answered with a ticket, so no reply is queued behind it.

use liana_graph::Millis;

const INTERVAL: Millis = 2;
const BUSY_HITS_PER_MS: u64 = 100;

#[derive(Default)]
pub struct Coalescer {
    /// When the present interval began, and how many hits had been served by then.
    began: Millis,
    hits: u64,
    /// Whether the interval before it was busy.
    is_busy: bool,
}

impl Coalescer {
    /// To be called at the end of each turn. Returns the time until which small packets should be held. `hits` counts
    /// from the start, and `blocks_a_client` is about the jobs of this turn.
    pub fn hold_until(&mut self, hits: u64, blocks_a_client: bool, now: Millis) -> Millis {
        if now >= self.began + INTERVAL {
            let is_busy = hits - self.hits >= BUSY_HITS_PER_MS * (now - self.began);
            *self = Coalescer { began: now, hits, is_busy };
            return now;
        }
        if self.is_busy && !blocks_a_client { self.began + INTERVAL } else { now }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Takes a turn every millisecond, and returns the times at which packets went.
    fn sent(hits_at: impl Fn(Millis) -> u64, blocks_at: impl Fn(Millis) -> bool) -> Vec<Millis> {
        let mut coalescer = Coalescer::default();
        (2..10).filter(|&now| coalescer.hold_until(hits_at(now), blocks_at(now), now) <= now).collect()
    }

    #[test]
    fn a_lightly_loaded_follower_holds_nothing() {
        assert_eq!(sent(|now| 20 * now, |_| false), [2, 3, 4, 5, 6, 7, 8, 9]);
    }

    #[test]
    fn a_busy_follower_holds_misses_but_never_that_of_a_blocking_client() {
        assert_eq!(sent(|now| 500 * now, |now| now == 5), [2, 4, 5, 6, 8]);
    }

    #[test]
    fn once_the_hits_stop_the_holding_stops() {
        assert_eq!(sent(|now| 500 * now.min(4), |_| false), [2, 4, 6, 7, 8, 9]);
    }
}
