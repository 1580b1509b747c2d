//! Drops the subscriptions whose changes no client reads: to an item that has cooled or was evicted, or to a
//! slot that this follower served while another follower was down.
//!
//! A change is *wasted* if its entry is no longer cached, or has not been read since the previous change. A
//! subscription is dropped when a run of wasted changes has cost about as much as filling its entries again
//! would.
//!
//! The follower only asks its source to drop the subscription. It invalidates the entries when the
//! confirmation arrives on the stream, in order with the fills. So a fill can never be cached without a
//! subscription that keeps it up to date.

use liana_cache::Cache;
use liana_model::change::Change;
use liana_model::cluster::{Role, Topology};
use liana_model::subscriptions::{Subscription, Subscriptions};
use liana_model::{Key, Map, Millis, NodeId, ShardId};

use super::unsubscribe_policy::UnsubscribePolicy;

/// One fill costs about as much as this many changes.
const CHANGES_PER_FILL: u64 = 2;
/// A run this long always ends its subscription, even for a slot that has had months of fills.
const LONGEST_RUN: u64 = 1 << 16;
/// When this many runs are being counted, all are forgotten. That only delays the end of their subscriptions.
const MAX_RUNS: usize = 1 << 16;

/// Counts the wasted changes of each subscription of one partition.
pub(crate) struct Unsubscriber {
    unsubscribe_policy: UnsubscribePolicy,
    /// The region has enough followers for wasted changes to be worth counting.
    is_enabled: bool,
    runs: Map<(ShardId, Subscription), Run>,
}

/// Consecutive wasted changes, with no fill or useful change among them.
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

    /// Calls `unsubscribe` for each subscription that should be dropped. Call this before the changes are
    /// applied to the cache.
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

    /// Counts a wasted change, and returns whether the subscription should now be dropped.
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
