//! Paces the replays of missed changes, so that they cannot overflow a follower's connection.
//!
//! A follower that changes its source asks for all of its shards at once. After ten seconds on a busy cluster, their
//! replays add up to more than a connection may buffer. The connection would be closed before any replay had
//! arrived, and the follower would then ask for still more.
//!
//! So each follower has a budget of bytes, which is renewed on each tick at which its connection is not congested.
//! A single replay that is too large is never sent, and the follower drops its cache of that shard instead.
//!
//! When a leader fails, all of its followers ask at once, and their connections share one bound. So the replays have a
//! common budget too. Beyond it a replay only names the items that have changed. To wait would let a few slow followers
//! keep the others stale.

use std::collections::{BTreeMap, BTreeSet};

use liana_model::change::Change;
use liana_model::{Key, NodeId};
use liana_protocol::peer::Connections;

/// A follower's budget is the size of the largest replay, divided by this.
const BUDGET_DIVISOR: usize = 12;
/// The same, for the budget of all followers together.
const COMMON_BUDGET_DIVISOR: usize = 2;
/// An encoded change takes at most this many bytes besides its data.
const CHANGE_OVERHEAD: usize = 72;

pub struct ReplayPacer {
    largest_replay_bytes: usize,
    /// How many bytes each follower has been replayed since its budget was last renewed.
    bytes_sent: BTreeMap<NodeId, usize>,
}

impl ReplayPacer {
    pub fn new(largest_replay_bytes: usize) -> ReplayPacer {
        ReplayPacer { largest_replay_bytes, bytes_sent: BTreeMap::new() }
    }

    pub fn is_over_budget(&self, follower: NodeId) -> bool {
        self.bytes_sent.get(&follower).is_some_and(|&sent| sent > self.largest_replay_bytes / BUDGET_DIVISOR)
    }

    /// Charges the replay to the budgets, and returns what may be sent of it. Returns `None` if it is too large to send.
    pub fn admit(&mut self, follower: NodeId, mut changes: Vec<Change>) -> Option<Vec<Change>> {
        let bytes = size_of_replay(&changes);
        if bytes > self.largest_replay_bytes {
            return None;
        }
        let earlier: usize = self.bytes_sent.values().sum();
        if earlier > 0 && earlier + bytes > self.largest_replay_bytes / COMMON_BUDGET_DIVISOR {
            invalidate_each_item_once(&mut changes);
        }
        *self.bytes_sent.entry(follower).or_default() += size_of_replay(&changes);
        Some(changes)
    }

    pub fn tick(&mut self, connections: &Connections) {
        self.bytes_sent.retain(|&follower, _| connections.is_congested(follower));
    }
}

fn size_of_replay(changes: &[Change]) -> usize {
    changes.iter().map(|change| change.data_len() + CHANGE_OVERHEAD).sum()
}

/// Keeps only each item's last change, and of that only the version, unless the item is the catalog.
fn invalidate_each_item_once(changes: &mut Vec<Change>) {
    let mut seen = BTreeSet::new();
    changes.reverse();
    changes.retain(|change| seen.insert(change.key));
    changes.reverse();
    changes.iter_mut().filter(|change| change.key != Key::CATALOG).for_each(Change::make_invalidation);
}

#[cfg(test)]
mod tests {
    use liana_model::change::Effect;

    use super::*;

    #[test]
    fn the_replays_of_many_followers_fit_in_one_bound_and_still_name_every_item_that_has_changed() {
        const LARGEST: usize = 1 << 20;
        let keys = [Key::object(1), Key::CATALOG, Key::object(2)];
        let state = Effect::State(vec![0; 200].into());
        let change = |(version, key)| Change { key, version, effect: state.clone() };
        let missed = Vec::from_iter((1..=300).zip(keys.into_iter().cycle()).map(change));

        let mut pacer = ReplayPacer::new(LARGEST);
        let replays = Vec::from_iter((0..64).map(|follower| pacer.admit(follower, missed.clone()).unwrap()));
        assert!(replays.iter().map(|replay| size_of_replay(replay)).sum::<usize>() < LARGEST);
        assert_eq!(replays[0], missed);
        let last = Vec::from_iter(replays[63].iter().map(|it| (it.key, it.version, it.data_len())));
        assert_eq!(last, [(keys[0], 298, 0), (keys[1], 299, 200), (keys[2], 300, 0)]);

        pacer.tick(&Connections::new(64));
        assert_eq!(pacer.admit(63, missed.clone()), Some(missed));
    }
}
