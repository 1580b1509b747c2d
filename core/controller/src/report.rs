//! Tells the operator what the controller is doing, and what it cannot do.

use std::collections::BTreeSet;

use liana_health::{AwayLeader, Busiest, ControllerReport, Outlook};
use liana_model::ShardId;
use liana_model::cluster::{Absence, Measure, Topology};

use crate::balance::shares;
use crate::moves::Evidence;
use crate::reconciler::Reconciler;

/// Keeps the parts of the report that are costly to work out.
#[derive(Default)]
pub struct Reporter {
    epoch: Option<u64>,
    /// The shards that have yet to begin a move that gives up the replica of a leader that is away.
    queued: BTreeSet<ShardId>,
    busiest: Vec<Busiest>,
}

impl Reporter {
    pub fn report(
        &mut self,
        reconciler: &Reconciler,
        evidence: &Evidence,
        has_sampled: bool,
    ) -> ControllerReport {
        let config = reconciler.config();
        let upkeep = config.upkeep();
        let is_new = self.epoch.replace(config.epoch()) != Some(config.epoch());
        if is_new {
            let is_any_overdue = upkeep.away.iter().any(|it| it.is_overdue);
            self.queued = if is_any_overdue { config.wanted_repairs() } else { BTreeSet::new() };
        }
        if is_new || has_sampled {
            self.busiest = busiest(config, evidence);
        }
        ControllerReport {
            away: upkeep.away.iter().map(|absence| self.away_leader(absence, reconciler, evidence)).collect(),
            full: upkeep.full.iter().map(|&leader| config.node(leader).name.clone()).collect(),
            slow: (upkeep.slow.iter().filter(|it| upkeep.is_slow(it.node)))
                .map(|it| config.node(it.node).name.clone())
                .collect(),
            lending: upkeep.lent.iter().map(|&(follower, _)| config.node(follower).name.clone()).collect(),
            moving: config.moving().count(),
            balancing_paused: config.spec().controller.balancing_paused,
            pinned: BTreeSet::from_iter(upkeep.pinned.iter().map(|&(shard, _)| shard)).into_iter().collect(),
            busiest: self.busiest.clone(),
            decisions: Vec::new(),
        }
    }

    fn away_leader(&self, absence: &Absence, reconciler: &Reconciler, evidence: &Evidence) -> AwayLeader {
        let (config, leader) = (reconciler.config(), absence.node);
        let held: Vec<_> =
            config.shards().filter(|&it| config.placement(it).holders().any(|node| node == leader)).collect();
        let has_majority =
            |shard: &ShardId| !reconciler.stalled().contains(shard) && !config.lacks_voters(*shard);
        let is_under_way = |shard: &ShardId| !config.group(*shard).has(leader) || self.queued.contains(shard);
        let is_leaving = !config.changes().is_staying(leader);
        let is_rebuilt = held.is_empty() && absence.is_overdue;
        let outlook = if !is_leaving && !is_rebuilt && evidence.absences.has_mass_absence(leader, config) {
            Outlook::MassAbsence
        } else if held.is_empty() {
            Outlook::Rebuilt
        } else if !absence.is_overdue && !is_leaving {
            Outlook::Waiting
        } else if !held.iter().any(has_majority) {
            Outlook::NoMajority
        } else if is_leaving || held.iter().any(|shard| has_majority(shard) && is_under_way(shard)) {
            Outlook::Rebuilding
        } else {
            Outlook::NoRoom
        };
        let node = config.node(leader);
        let seconds = evidence.absences.duration(absence, evidence.now) / 1000;
        AwayLeader {
            node: node.name.clone(),
            region: node.region.clone(),
            seconds,
            replicas: held.len(),
            outlook,
        }
    }
}

fn busiest(config: &Topology, evidence: &Evidence) -> Vec<Busiest> {
    let mut busiest = Vec::new();
    for (_, shares) in shares(config, &evidence.balance.latest) {
        busiest.extend(Measure::ALL.into_iter().filter_map(|measure| {
            let ratios = shares.leaders().map(|leader| (config.node(leader), shares.ratio(leader, measure)));
            let (node, ratio) = ratios.max_by(|one, other| one.1.total_cmp(&other.1))?;
            Some(Busiest { region: node.region.clone(), measure, node: node.name.clone(), ratio })
        }));
    }
    busiest
}
