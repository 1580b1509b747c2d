//! For how long a follower has known that it is behind.
//!
//! The patience in [`offers`](super::offers) wants a far replica to be well without a break, which one that is short of CPU
//! may never be. So this is the limit behind it: each version that a replica offers must be reached in time, by any stream
//! that will do, or else the shard's old copies are not served. Only the loss of that replica ends the duty.

use std::collections::{BTreeMap, VecDeque};

use liana_graph::{Millis, NodeId, Now, Version};

/// Healing may take five seconds, and up to 1.3 of them pass before a dial gets through. The rest is slack.
pub const MOVE_AFTER: Millis = 2400;
const REFUSE_AFTER: Millis = 3000;
/// A follower that is this far behind has been through a fault.
const FAR_BEHIND: Millis = 4000;
/// If it is also this young, it knows when healing began, however late the offer came.
const YOUNG: Millis = 5000;
/// One that merely fell behind asked nobody until its replica admitted it, so some of that time counts too.
const MAX_UNNOTICED: Millis = 1000;
/// For each replica. It is twice what probes bring before the oldest is overdue.
const MAX_OWED: usize = 32;

/// It takes two round trips to dial a replica, and one to probe it.
pub fn dial_and_probe(round_trip: Millis) -> Millis {
    3 * round_trip
}

#[derive(Clone, Copy)]
struct Owed {
    version: Version,
    since: Millis,
}

pub struct Lag {
    started_at: Millis,
    /// For each replica, the versions that it offered which the follower has yet to reach, lowest first.
    owed: BTreeMap<NodeId, VecDeque<Owed>>,
}

impl Lag {
    pub fn new(now: Now) -> Lag {
        Lag { started_at: now.steady, owed: BTreeMap::new() }
    }

    /// The version must be above `own`.
    pub fn note_offer(&mut self, from: NodeId, round_trip: Millis, version: Version, own: Version, now: Now) {
        // Versions follow the clock, in microseconds.
        let gap = if own == 0 { 0 } else { (version - own) / 1000 };
        let since = now.steady.saturating_sub(self.time_gone(gap, round_trip, now));
        let owed = self.owed.entry(from).or_default();
        // Of those that are overdue, the highest speaks for all.
        while owed.get(1).is_some_and(|next| now.since(next.since) >= REFUSE_AFTER) {
            owed.pop_front();
        }
        if owed.len() < MAX_OWED && owed.back().is_none_or(|last| version > last.version) {
            owed.push_back(Owed { version, since });
        }
    }

    pub fn clear(&mut self) {
        self.owed.clear();
    }

    pub fn note_reached(&mut self, own: Version) {
        self.owed.retain(|_, owed| {
            owed.retain(|it| it.version > own);
            !owed.is_empty()
        });
    }

    /// Only a replica that can be reached counts, so a region that is cut off goes on serving.
    pub fn forget(&mut self, replica: NodeId) {
        self.owed.remove(&replica);
    }

    /// Whether a stream at that watermark should be taken, whatever its health or distance.
    pub fn calls_for(&self, watermark: Version, now: Now) -> bool {
        let overdue = self.all().filter(|owed| now.since(owed.since) >= MOVE_AFTER);
        overdue.map(|owed| owed.version).max().is_some_and(|version| watermark >= version)
    }

    pub fn too_long_at(&self) -> Option<Millis> {
        self.all().map(|owed| owed.since + REFUSE_AFTER).min()
    }

    pub fn is_overdue_to(&self, replica: NodeId, now: Now) -> bool {
        self.owed.get(&replica).into_iter().flatten().any(|owed| now.since(owed.since) >= REFUSE_AFTER)
    }

    /// How much of its time a follower that is `gap` behind has used, when it learns so.
    fn time_gone(&self, gap: Millis, round_trip: Millis, now: Now) -> Millis {
        match gap > FAR_BEHIND {
            true if now.since(self.started_at) < YOUNG => now.since(self.started_at),
            true => dial_and_probe(round_trip),
            false if self.owed.is_empty() => (gap / 2).min(MAX_UNNOTICED),
            false => 0,
        }
    }

    fn all(&self) -> impl Iterator<Item = &Owed> {
        self.owed.values().flatten()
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
        lag.note_offer(7, 100, 100, 90, at(0));
        lag.note_offer(7, 100, 120, 90, at(2000));
        lag.note_reached(99);
        lag
    }

    #[test]
    fn a_follower_that_stays_behind_first_moves_and_then_refuses() {
        let lag = behind_since_zero();
        assert!(!lag.calls_for(120, at(2300)));
        assert!(lag.calls_for(120, at(2400)) && !lag.calls_for(99, at(2400)));
        assert_eq!(lag.too_long_at(), Some(3000));
    }

    #[test]
    fn catching_up_in_steps_buys_no_time_for_the_later_offers() {
        let mut lag = behind_since_zero();
        lag.note_reached(100);
        assert_eq!(lag.too_long_at(), Some(5000));
        lag.note_reached(120);
        assert_eq!(lag.too_long_at(), None);
    }

    #[test]
    fn a_follower_that_stays_behind_for_long_still_owes_the_latest_offers() {
        let mut lag = Lag::new(at(0));
        (1..=300).for_each(|round| lag.note_offer(7, 100, 100 + round, 90, at(200 * round)));
        lag.note_reached(380);
        assert!(lag.too_long_at().is_some_and(|at| at <= 60_000));
        lag.note_reached(390);
        assert_eq!(lag.too_long_at(), Some(200 * 291 + 3000));
    }

    #[test]
    fn a_follower_that_is_far_behind_counts_from_its_start_or_from_when_the_dial_began() {
        for (offered_at, refused_at) in [(2000, 3000), (60_000, 62_700)] {
            let mut lag = Lag::new(at(0));
            lag.note_offer(7, 100, 40_000_000, 1_000_000, at(offered_at));
            assert_eq!(lag.too_long_at(), Some(refused_at));
        }
    }

    #[test]
    fn a_follower_that_fell_behind_unawares_has_less_time_for_the_first_offer() {
        let mut lag = Lag::new(at(0));
        lag.note_offer(7, 100, 3_500_000, 1_000_000, at(60_000));
        assert_eq!(lag.too_long_at(), Some(62_000));
    }

    #[test]
    fn it_serves_again_once_nothing_newer_can_be_reached() {
        let mut lag = behind_since_zero();
        lag.forget(7);
        assert_eq!(lag.too_long_at(), None);
    }
}
