//! Decides when a reconfiguration takes its next step.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use liana_model::cluster::{Arrival, Topology};
use liana_model::{Millis, ShardId};

/// How many shards move at once, unless an operator says otherwise.
pub const DEFAULT_AT_ONCE: u16 = 32;

/// The time that followers get to switch to a new replica before the old replica is deleted.
const SWITCHOVER_DELAY: Millis = 600;
/// An arrival waits this much longer for others, since every node must be sent each config.
const BATCHING_DELAY: Millis = 600;

/// Collects the arrivals of the moving shards, and turns them into further configs. Its times are of any steady clock.
pub struct Reconciler {
    config: Arc<Topology>,
    moves: BTreeMap<ShardId, Move>,
    stalled: BTreeSet<ShardId>,
    /// With this config and these stalled shards, and so many moves at once, only an arrival can lead to a step.
    idle_at: Option<usize>,
}

struct Move {
    /// The shard is known to have had its present placement in every config since this epoch.
    since: u64,
    /// Its arrival, and when that was reported.
    arrival: Option<(Arrival, Millis)>,
}

impl Reconciler {
    /// Knows of no arrival yet.
    pub fn new(config: Arc<Topology>) -> Reconciler {
        let moves =
            config.moving().map(|shard| (shard, Move { since: config.epoch(), arrival: None })).collect();
        Reconciler { config, moves, stalled: BTreeSet::new(), idle_at: None }
    }

    /// The config that the next step will follow.
    pub fn config(&self) -> &Arc<Topology> {
        &self.config
    }

    /// Takes the latest config, whoever has made it.
    pub fn adopt(&mut self, config: Arc<Topology>) {
        if config.epoch() == self.config.epoch() {
            return;
        }
        let earlier = std::mem::replace(self, Reconciler::new(config));
        self.stalled = earlier.stalled;
        // In a config that was skipped, a shard may have had another target, and have left the present one.
        let is_next = self.config.epoch() == earlier.config.epoch() + 1;
        let is_unchanged = |shard: ShardId| {
            fail::fail_point!("arrival-outlives-its-target", |_| self.config.placement(shard).is_moving());
            is_next && self.config.placement(shard) == earlier.config.placement(shard)
        };
        let kept: Vec<_> = earlier.moves.into_iter().filter(|&(shard, _)| is_unchanged(shard)).collect();
        self.moves.extend(kept);
    }

    /// The moving shards that have a majority, and have not been seen to arrive.
    pub fn awaited(&self) -> impl Iterator<Item = ShardId> + '_ {
        let awaited =
            self.moves.iter().filter(|(shard, it)| it.arrival.is_none() && !self.stalled.contains(shard));
        awaited.map(|(&shard, _)| shard)
    }

    /// Whether any shard is moving that has a majority, and waits for no leader that is away.
    pub fn awaits_working_shard(&self) -> bool {
        let waits =
            |shard| self.config.placement(shard).awaited_copies().any(|it| self.config.upkeep().is_away(it));
        self.moves.keys().any(|&shard| !self.stalled.contains(&shard) && !waits(shard))
    }

    /// Notes that the shard has reached the target that it has in the config of this epoch.
    pub fn note_arrival(&mut self, shard: ShardId, epoch: u64, arrival: Arrival, now: Millis) {
        let is_of = |it: &&mut Move| (it.since..=self.config.epoch()).contains(&epoch);
        if let Some(it) = self.moves.get_mut(&shard).filter(is_of).filter(|_| !self.stalled.contains(&shard))
        {
            it.arrival.get_or_insert((arrival, now));
        }
    }

    /// The shards that are left where they are.
    pub fn stalled(&self) -> &BTreeSet<ShardId> {
        &self.stalled
    }

    /// Says which shards have no working majority. Their arrivals are forgotten, because an old replica may now be needed.
    pub fn set_stalled(&mut self, stalled: BTreeSet<ShardId>) {
        if stalled != self.stalled {
            self.moves
                .iter_mut()
                .filter(|(shard, _)| stalled.contains(shard))
                .for_each(|(_, it)| it.arrival = None);
            (self.stalled, self.idle_at) = (stalled, None);
        }
    }

    /// The config that should now be proposed, if any. Until that is adopted, further calls return such a config again.
    pub fn next_step(&mut self, at_once: usize, now: Millis) -> Option<Topology> {
        let waited = |delay: Millis| {
            let arrivals = self.moves.iter().filter_map(|(&shard, it)| Some((shard, it.arrival?)));
            arrivals
                .filter(move |(_, (_, at))| now.saturating_sub(*at) >= delay)
                .map(|(shard, (it, _))| (shard, it))
        };
        let mut arrivals: BTreeMap<_, _> = waited(SWITCHOVER_DELAY).collect();
        let have_all_arrived =
            self.moves.keys().all(|it| arrivals.contains_key(it) || self.stalled.contains(it));
        if !have_all_arrived && waited(SWITCHOVER_DELAY + BATCHING_DELAY).next().is_none() {
            arrivals.clear();
        }
        if arrivals.is_empty() && self.idle_at == Some(at_once) {
            return None;
        }
        let next = self.config.next_moves(&self.stalled, &arrivals, at_once);
        self.idle_at = next.is_none().then_some(at_once);
        next
    }
}
