//! Remembers where the change feed has lately ended, so that a follower can tell what `$` meant when its command began.

use liana_model::feed::{EarlierEnd, FeedId};
use liana_model::{Millis, Now};

/// No command waits for this long.
const KEPT_FOR: Millis = 10_000;
/// With this many ends, those that are close together for their age are merged.
const MERGE_AT: usize = 64;

/// The feed's recent ends, as this replica has applied them.
#[derive(Default)]
pub(crate) struct FeedEnds {
    /// Oldest first. Each has the time until which the feed had come no further.
    earlier: Vec<(FeedId, Now)>,
    /// It may be behind the feed, as after a snapshot.
    latest: FeedId,
}

impl FeedEnds {
    /// Notes where the feed ends now.
    pub fn note(&mut self, end: FeedId, now: Now) {
        if end != self.latest {
            self.earlier.push((std::mem::replace(&mut self.latest, end), now));
        }
        if self.earlier.len() >= MERGE_AT {
            self.earlier.retain(|&(_, until)| now.since(until.steady) < KEPT_FOR);
            self.merge(now);
        }
    }

    /// Of two merged ends the lower stays, for the time of both, so that no change seems older than it is. That time is
    /// never longer than its age.
    fn merge(&mut self, now: Now) {
        let age = |time: Now| *now.micros_since(time).start();
        for (end, until) in std::mem::take(&mut self.earlier) {
            match &mut self.earlier[..] {
                [.., (_, from), last] if age(*from) <= 2 * age(until) => last.1 = until,
                _ => self.earlier.push((end, until)),
            }
        }
    }

    /// Oldest first. The last one has lasted until now.
    pub fn as_of(&self, now: Now) -> Vec<EarlierEnd> {
        let recent = self.earlier.iter().filter(|(_, until)| now.since(until.steady) < KEPT_FOR);
        let aged = recent.map(|&(end, until)| EarlierEnd { end, age_us: *now.micros_since(until).start() });
        aged.chain([EarlierEnd { end: self.latest, age_us: 0 }]).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_busy_feed_keeps_few_ends_and_no_change_seems_older_than_it_is() {
        let at = |us: u64| Now { steady: us / 1000, wall_us: us };
        let mut ends = FeedEnds::default();
        (1..=50_000)
            .map(|step| step * 100)
            .for_each(|us| ends.note(FeedId { version: us, sequence: 0 }, at(us)));
        let ends = ends.as_of(at(5_000_000));
        assert!(ends.len() <= MERGE_AT);
        for waited_us in [0, 150, 1000, 30_000, 1_000_000] {
            let age_us = 5_000_000 - EarlierEnd::before(&ends, waited_us).version;
            assert!((waited_us..=4 * waited_us + 100).contains(&age_us), "{waited_us}: {age_us}");
        }
    }
}
