//! Decides which nodes are slow, and when they have recovered.
//!
//! A node *stands out* if its [scheduling delay](Vitals::delay_us) is far above the median of its region's nodes of the same role.
//! So nothing stands out when most of them are slow, and there would be nowhere to put the work.
//!
//! A leader also stands out if it is busy with the writes of a *hot* shard. That shard stays, and the others leave it.
//!
//! Work cannot swing back and forth. The delay is the machine's, and hardly follows the node's load. A node recovers only after it
//! has long been about as prompt as those that have taken its work, and that time doubles with each relapse. No copy moves back
//! because of a recovery.

use std::collections::{BTreeMap, BTreeSet};

use liana_model::cluster::{Edit, Role, SlowStage, Slowness, Topology, Vitals};
use liana_model::{Millis, NodeId, Now, ShardId};

use crate::controller::Change;
use crate::observations::Observations;

/// A node stands out with half as much delay again as the median has, and this much more.
const MARGIN_US: u32 = 3000;
/// A node that is relieved *lags* with a quarter more delay than the median of the others has, and this much more.
const LAG_MARGIN_US: u32 = 1000;
/// A leader with many threads is not this busy because of one shard, and keeps its other shards.
const BUSY_WITH_WRITES_PERCENT: u8 = 80;
/// The delay is a mean over a few seconds already.
const SLOW_AFTER: Millis = 2000;
/// Nothing is copied before a leader has been slow for about as long as a copy would take, so the copies cost at most as much
/// time as the waiting did.
const COPIED_BYTES_PER_MS: u64 = 16 << 10;
const LASTING_AFTER: std::ops::RangeInclusive<Millis> = 2000..=300_000;
const RECOVERED_AFTER: Millis = 30_000;
/// The time to recover then is about half an hour.
const MAX_RELAPSES: u8 = 6;
/// A node that becomes slow within this time of its recovery has relapsed.
const RELAPSE_WITHIN: Millis = 600_000;

#[derive(Default)]
pub struct SlowNodes {
    watches: BTreeMap<NodeId, Watch>,
}

#[derive(Default)]
struct Watch {
    /// The time for which it has stood out, less the time for which it has not since.
    slow_for: Millis,
    /// For how long it has been prompt, since it last stood out. The time in which it lags does not count.
    prompt_for: Millis,
    stands_out: bool,
    hot_shard: Option<ShardId>,
}

/// The nodes among which work can move.
fn peer_groups(config: &Topology) -> impl Iterator<Item = Vec<NodeId>> + '_ {
    let group = |region, role| {
        let is_able = |&node: &NodeId| {
            config.changes().is_staying(node) && !config.upkeep().is_away(node) && !config.is_vacant(node)
        };
        Vec::from_iter(config.present_in(region, role).filter(is_able))
    };
    config
        .present_regions()
        .flat_map(move |(region, _)| [Role::Leader, Role::Follower].map(|role| group(region, role)))
}

/// The `nodes` whose delays are over the `limit` that the median of the `peers` gives.
fn over(
    limit: fn(u32) -> u32,
    nodes: &[NodeId],
    peers: &[NodeId],
    vitals: &BTreeMap<NodeId, Vitals>,
) -> Vec<NodeId> {
    let delay = |node: &NodeId| vitals.get(node).map(|it| it.delay_us);
    let mut delays = Vec::from_iter(peers.iter().filter_map(delay));
    delays.sort_unstable();
    let Some(&median) = delays.get(delays.len().saturating_sub(1) / 2) else { return Vec::new() };
    nodes.iter().copied().filter(|node| delay(node) > Some(limit(median))).collect()
}

/// The leaders that a hot shard keeps busy, each with that shard, unless they are most of the group.
fn busy_with_writes(group: &[NodeId], config: &Topology, seen: &Observations) -> Vec<(NodeId, ShardId)> {
    let hot_shard = |&leader: &NodeId| {
        let details = seen.answer(leader)?.details.as_ref()?;
        // Relief makes the leader less busy, which must not end it.
        let known =
            config.upkeep().slow.iter().find(|it| it.node == leader && it.stage > SlowStage::Recovered);
        let known = known.and_then(|it| it.hot_shard).filter(|shard| details.hot.contains(shard));
        let is_busy =
            details.vitals.iter().any(|it| it.0 == leader && it.1.busy_percent >= BUSY_WITH_WRITES_PERCENT);
        Some((leader, known.or(details.hot.first().copied().filter(|_| is_busy))?))
    };
    let busy = Vec::from_iter(group.iter().filter_map(hot_shard));
    if 2 * busy.len() > group.len() { Vec::new() } else { busy }
}

fn limit(median_us: u32) -> u32 {
    fail::fail_point!("slow-majority-is-relieved", |_| 2 * MARGIN_US);
    median_us.saturating_add(median_us / 2).saturating_add(MARGIN_US)
}

fn lag_limit(median_us: u32) -> u32 {
    fail::fail_point!("node-near-the-limit-recovers", |_| u32::MAX);
    median_us.saturating_add(median_us / 4).saturating_add(LAG_MARGIN_US)
}

impl SlowNodes {
    /// Must be called in each round.
    pub fn observe(&mut self, config: &Topology, seen: &Observations) {
        let vitals = seen.vitals();
        let (mut standing_out, mut lagging) = (BTreeMap::new(), BTreeSet::new());
        for group in peer_groups(config) {
            standing_out.extend(over(limit, &group, &group, &vitals).into_iter().map(|node| (node, None)));
            standing_out.extend(
                busy_with_writes(&group, config, seen).into_iter().map(|(node, shard)| (node, Some(shard))),
            );
            let (relieved, others): (Vec<_>, Vec<_>) =
                group.iter().partition(|&&it| config.upkeep().is_slow(it));
            // Only half of the group can be relieved, so one that merely lags must make room for one that stands out.
            if !others.iter().any(|node| standing_out.contains_key(node)) {
                lagging.extend(over(lag_limit, &relieved, &others, &vitals));
            }
        }
        for node in standing_out.keys().copied().chain(config.upkeep().slow.iter().map(|it| it.node)) {
            self.watches.entry(node).or_default();
        }
        self.watches.retain(|&node, watch| {
            *watch = match standing_out.get(&node) {
                Some(&hot_shard) => Watch {
                    slow_for: (watch.slow_for + seen.step).min(*LASTING_AFTER.end()),
                    prompt_for: 0,
                    stands_out: true,
                    hot_shard,
                },
                None => Watch {
                    hot_shard: None,
                    slow_for: watch.slow_for.saturating_sub(seen.step),
                    prompt_for: watch.prompt_for + if lagging.contains(&node) { 0 } else { seen.step },
                    stands_out: false,
                },
            };
            if watch.prompt_for >= RECOVERED_AFTER.min(config.spec().controller.repair_after()) {
                watch.slow_for = 0;
            }
            standing_out.contains_key(&node) || watch.slow_for > 0 || config.upkeep().is_slow(node)
        });
    }

    pub fn next(&self, config: &Topology, largest_shard_bytes: u64, now: Now) -> Option<Change> {
        let (upkeep, since) = (config.upkeep(), now.wall_us / 1000);
        let copying_time = largest_shard_bytes / COPIED_BYTES_PER_MS;
        let lasting_after = (SLOW_AFTER + copying_time.max(*LASTING_AFTER.start())).min(*LASTING_AFTER.end());
        let mut changed = Vec::new();
        let recover = |it: &Slowness| Slowness { stage: SlowStage::Recovered, since, ..*it };
        changed.extend(upkeep.slow.iter().filter(|it| self.has_recovered(it, config)).map(recover));
        for group in peer_groups(config).filter(|_| !config.spec().controller.balancing_paused) {
            // The others must be able to carry the work, even if a different few have stood out each time.
            let mut room =
                (group.len() / 2).saturating_sub(group.iter().filter(|&&it| upkeep.is_slow(it)).count());
            for node in group {
                let Some(watch) = self.watches.get(&node).filter(|it| it.stands_out) else { continue };
                let earlier = upkeep.slow.iter().find(|it| it.node == node);
                match earlier.filter(|it| it.stage > SlowStage::Recovered) {
                    None if watch.slow_for >= SLOW_AFTER && room > 0 => {
                        room -= 1;
                        let relapse = earlier.filter(|it| since.saturating_sub(it.since) < RELAPSE_WITHIN);
                        let relapses =
                            relapse.map_or(0, |it| it.relapses.saturating_add(1).min(MAX_RELAPSES));
                        changed.push(Slowness {
                            node,
                            stage: SlowStage::Slow,
                            since,
                            relapses,
                            hot_shard: watch.hot_shard,
                        });
                    }
                    Some(it) if it.stage == SlowStage::Slow && watch.slow_for >= lasting_after => {
                        let is_leader = config.node(node).role == Role::Leader;
                        changed.extend(is_leader.then_some(Slowness {
                            stage: SlowStage::Lasting,
                            since,
                            ..*it
                        }));
                    }
                    _ => {}
                }
            }
        }
        let stage = changed.iter().map(|it| it.stage).min()?;
        let what = match stage {
            SlowStage::Recovered => "no longer slow",
            SlowStage::Slow => "on a slow machine, or busy with a hot shard, so other nodes take the work",
            SlowStage::Lasting => "still slow, so a shard with no prompt copy in the region is given one",
        };
        let edits = changed.into_iter().filter(|it| it.stage == stage).map(|it| (it.node, Edit::Slow(it)));
        Change::about(edits.collect(), what, config)
    }

    fn has_recovered(&self, slowness: &Slowness, config: &Topology) -> bool {
        let policy = config.spec().controller;
        let prompt_for = self.watches.get(&slowness.node).map_or(0, |watch| watch.prompt_for);
        slowness.stage > SlowStage::Recovered
            && (policy.balancing_paused
                || prompt_for >= RECOVERED_AFTER.min(policy.repair_after()) << doublings(slowness))
    }
}

fn doublings(slowness: &Slowness) -> u8 {
    fail::fail_point!("relapse-is-forgotten", |_| 0);
    slowness.relapses.min(MAX_RELAPSES)
}
