//! Gives up what a follower hears about and no longer serves: an item that was hot and has cooled, one that was evicted,
//! or a slot where it stood in for another follower.
//!
//! A change is *wasted* if its entry is gone, or has not been read since the change before. A subscription ends when a run
//! of wasted changes has cost about as much as it would to fill it again. The follower only asks, and drops the entries
//! when its source says so on the stream. So no release can race with a fill.

use liana_cache::Cache;
use liana_model::change::Change;
use liana_model::cluster::{Role, Topology};
use liana_model::subscriptions::{Subscription, Subscriptions};
use liana_model::{Key, Map, Millis, NodeId, ShardId};

use super::unsubscribe_policy::UnsubscribePolicy;

const CHANGES_PER_FILL: u64 = 2;
/// So that even a slot that was served for months is given up in the end.
const LONGEST_RUN: u64 = 1 << 16;
/// Past this, they are all forgotten, which only puts their releases off.
const MAX_RUNS: usize = 1 << 16;

pub(crate) struct Unsubscriber {
    unsubscribe_policy: UnsubscribePolicy,
    /// The region has enough followers for waste to be worth watching.
    is_enabled: bool,
    runs: Map<(ShardId, Subscription), Run>,
}

/// Wasted changes, with no fill or useful change among them.
#[derive(Clone, Copy)]
struct Run {
    began: Millis,
    changes: u64,
    /// How many fills the subscription had had when the run began.
    fills: u64,
}

impl Unsubscriber {
    pub fn new(unsubscribe_policy: UnsubscribePolicy, topology: &Topology, me: NodeId) -> Unsubscriber {
        let mut unsubscriber = Unsubscriber { unsubscribe_policy, is_enabled: false, runs: Map::default() };
        unsubscriber.reconfigure(topology, me);
        unsubscriber
    }

    pub fn reconfigure(&mut self, topology: &Topology, me: NodeId) {
        let region = &topology.node(me).region;
        let followers =
            topology.present_nodes().filter(|node| node.role == Role::Follower && node.region == *region);
        self.is_enabled = followers.count() > self.unsubscribe_policy.few_followers;
    }

    /// To be called with the changes that a stream brings, before they are applied.
    pub fn observe_changes(
        &mut self,
        shard: ShardId,
        changes: &[Change],
        cache: &Cache,
        subscriptions: &Subscriptions,
        now: Millis,
        mut unsubscribe: impl FnMut(Subscription),
    ) {
        if !self.is_enabled {
            return;
        }
        for key in changes.iter().map(|change| change.key).filter(|&key| key != Key::CATALOG) {
            let Some((subscription, fills)) = subscriptions.find(key) else { continue };
            if cache.take_was_read(shard, key) {
                self.runs.remove(&(shard, subscription));
            } else if self.count_wasted_change((shard, subscription), fills, now) {
                self.runs.remove(&(shard, subscription));
                unsubscribe(subscription);
            }
        }
    }

    /// Counts a wasted change, and returns whether the subscription should now go.
    fn count_wasted_change(&mut self, of: (ShardId, Subscription), fills: u64, now: Millis) -> bool {
        if self.runs.len() >= MAX_RUNS {
            self.runs.clear();
        }
        let new = Run { began: now, changes: 0, fills };
        let run = self.runs.entry(of).or_insert(new);
        if run.fills != fills {
            *run = new;
        }
        run.changes += 1;
        run.changes >= fills.saturating_mul(CHANGES_PER_FILL).min(LONGEST_RUN)
            && now >= run.began + self.unsubscribe_policy.grace
    }
}
