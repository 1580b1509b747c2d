//! For how long a follower has known that it is behind.
//!
//! The patience in [`offers`](super::offers) wants a far replica to be well without a break, which one that is short of CPU
//! may never be. So this is the limit behind it, which nothing restarts: a version that some replica has offered must be
//! reached in time, by any stream that will do, or else the shard's old copies are not served.

use std::collections::BTreeMap;

use liana_graph::{Millis, NodeId, Now, Version};

/// Healing may take five seconds, and up to 1.3 of them pass before the first offer.
const MOVE_AFTER: Millis = 2700;
const REFUSE_AFTER: Millis = 3300;
/// A follower that is this young, and this far behind, knows when healing began, however late the offer came. Versions
/// follow the clock, in microseconds.
const YOUNG: Millis = 5000;
const FAR_BEHIND: Version = 5_000_000;

pub struct Lag {
    started_at: Millis,
    /// For each replica, the first version that it offered which the follower has yet to reach, and since when it counts.
    offered: BTreeMap<NodeId, (Version, Millis)>,
}

impl Lag {
    pub fn new(now: Now) -> Lag {
        Lag { started_at: now.steady, offered: BTreeMap::new() }
    }

    /// The watermark must be above `own`.
    pub fn note_offer(&mut self, from: NodeId, watermark: Version, own: Version, now: Now) {
        let restarted = now.since(self.started_at) < YOUNG && own > 0 && watermark - own > FAR_BEHIND;
        self.offered.entry(from).or_insert((watermark, if restarted { self.started_at } else { now.steady }));
    }

    pub fn clear(&mut self) {
        self.offered.clear();
    }

    pub fn note_reached(&mut self, own: Version) {
        self.offered.retain(|_, &mut (offered, _)| offered > own);
    }

    /// Only a replica that can be reached counts, so a region that is cut off goes on serving.
    pub fn forget(&mut self, replica: NodeId) {
        self.offered.remove(&replica);
    }

    /// Whether a stream at that watermark should be taken, whatever its health or distance.
    pub fn calls_for(&self, watermark: Version, now: Now) -> bool {
        let overdue = self.offered.values().filter(|&&(_, at)| now.since(at) >= MOVE_AFTER);
        overdue.map(|&(offered, _)| offered).max().is_some_and(|offered| watermark >= offered)
    }

    pub fn is_too_long(&self, now: Now) -> bool {
        self.offered.values().any(|&(_, at)| now.since(at) >= REFUSE_AFTER)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(steady: Millis) -> Now {
        Now { steady, ..Now::default() }
    }

    fn behind_since_zero() -> Lag {
        let mut lag = Lag::new(at(0));
        lag.note_offer(7, 100, 90, at(0));
        lag.note_offer(7, 120, 90, at(2000));
        lag.note_reached(99);
        lag
    }

    #[test]
    fn a_follower_that_stays_behind_first_moves_and_then_refuses_until_it_has_caught_up() {
        let mut lag = behind_since_zero();
        assert!(!lag.calls_for(120, at(2600)));
        assert!(lag.calls_for(120, at(2700)) && !lag.calls_for(99, at(2700)) && !lag.is_too_long(at(2700)));
        assert!(lag.is_too_long(at(3300)));
        lag.note_reached(100);
        assert!(!lag.is_too_long(at(3300)));
    }

    #[test]
    fn a_follower_that_restarted_on_an_old_replica_counts_from_its_start() {
        for (offered_at, refused_at) in [(2000, 3300), (60_000, 63_300)] {
            let mut lag = Lag::new(at(0));
            lag.note_offer(7, 40_000_000, 1_000_000, at(offered_at));
            assert!(!lag.is_too_long(at(refused_at - 1)) && lag.is_too_long(at(refused_at)));
        }
    }

    #[test]
    fn it_serves_again_once_nothing_newer_can_be_reached() {
        let mut lag = behind_since_zero();
        lag.forget(7);
        assert!(!lag.is_too_long(at(9000)));
    }
}
