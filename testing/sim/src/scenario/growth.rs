//! A run in which a cluster gains and loses regions, and changes its copies and the failure that it survives.
//!
//! The stages come one or two at a time. Most of them meet random faults; in the others no command may fail.

use std::collections::BTreeSet;

use liana_model::RegionId;
use liana_model::cluster::{ClusterSpec, Role, Survive};

use super::disk_rollbacks::DiskRollbacks;
use super::operator::Operator;
use super::stages::Stage;
use super::state::Scenario;
use super::{random_faults, reconfiguration};
use crate::cluster::REPLY_TIMEOUT;
use crate::random::Random;
use crate::time::SECOND;
use crate::violation::Checked;

const MAX_REGIONS: usize = 5;

/// Draws the cluster to start from, which is usually as small as a standalone server.
pub fn spec(random: &mut Random) -> ClusterSpec {
    let (regions, survive) = random.pick(&[
        (1, Survive::Nothing),
        (1, Survive::Nothing),
        (2, Survive::Node),
        (3, Survive::Region),
    ]);
    let spec = ClusterSpec::uniform(regions, survive.leaders_needed(1), 1, survive);
    let planned_regions = random.pick(&[None, Some(3), Some(MAX_REGIONS)]);
    ClusterSpec { shards: MAX_REGIONS as u16, planned_regions, ..spec }
}

pub fn run(scenario: &mut Scenario) -> Checked {
    scenario.cluster.boot()?;
    scenario.traffic.load(&mut scenario.cluster);
    let mut plan = Plan::of(scenario.cluster.world.topology().spec());
    for _ in 0..scenario.random.in_range(2..=5) {
        scenario.run_without_faults()?;
        let first = plan.draw(&mut scenario.random, None);
        let second = scenario.random.one_in(2).then(|| plan.draw(&mut scenario.random, Some(first)));
        carry_out([first].into_iter().chain(second).collect(), scenario)?;
    }
    scenario.run_without_faults()?;
    scenario.check_final_state()
}

fn carry_out(stages: Vec<Stage>, scenario: &mut Scenario) -> Checked {
    let old_disks = DiskRollbacks::new(&scenario.cluster);
    for stage in &stages {
        if let Stage::RetireRegion(region) = *stage {
            move_clients_from(region, scenario)?;
        }
    }
    let mut operator = Operator::new(scenario.random.in_range(..), &scenario.cluster);
    operator.stages = stages.into();
    scenario.operator = Some(operator);
    if !scenario.random.one_in(3) {
        let head_start = scenario.random.in_range(..3 * SECOND);
        scenario.run_for(head_start)?;
        random_faults::run(scenario)?;
        scenario.cluster.world.heal()?;
    }
    reconfiguration::finish(scenario)?;
    scenario.check_convergence()?;
    reconfiguration::check_removed_followers(scenario)?;
    reconfiguration::check_members(scenario)?;
    scenario.traffic.use_followers(&scenario.cluster.world.tier(Role::Follower));
    reconfiguration::restore_regions(old_disks, scenario)
}

/// The runbook asks for this before a region is retired, because its followers stop at once.
fn move_clients_from(region: RegionId, scenario: &mut Scenario) -> Checked {
    let world = &scenario.cluster.world;
    let mut followers = world.tier(Role::Follower);
    followers.retain(|&follower| world.topology().region_of(follower) != region);
    scenario.traffic.use_followers(&followers);
    scenario.run_for(REPLY_TIMEOUT)
}

/// What the cluster will be once the stages that have been drawn are done.
struct Plan {
    regions: BTreeSet<RegionId>,
    survive: Survive,
    copies: usize,
}

impl Plan {
    fn of(spec: &ClusterSpec) -> Plan {
        let regions = (0..spec.regions.len() as RegionId).collect();
        Plan { regions, survive: spec.survive, copies: spec.copies }
    }

    /// Draws a stage that the cluster will accept. A region is retired only as the first of two stages, so that the
    /// clients have a running follower to move to. The second never undoes the first, which the operator could not tell
    /// from not having begun.
    fn draw(&mut self, random: &mut Random, first: Option<Stage>) -> Stage {
        let fewest_regions = if self.survive == Survive::Region { 3 } else { 1 };
        let is_retiring = matches!(first, Some(Stage::RetireRegion(_)));
        loop {
            let region = random.pick(&Vec::from_iter(self.regions.iter().copied()));
            let unused = (0..).find(|region| !self.regions.contains(region)).expect("few regions are used");
            match random.in_range(..8) {
                0..=2 if self.regions.len() < MAX_REGIONS && !is_retiring => {
                    self.regions.insert(unused);
                    return Stage::AddRegion(unused, random.pick(&[10, 60, 200]));
                }
                3..=4 if self.regions.len() > fewest_regions && first.is_none() => {
                    self.regions.remove(&region);
                    return Stage::RetireRegion(region);
                }
                5..=6 if !matches!(first, Some(Stage::Survive(_))) => {
                    let may_span = self.regions.len() >= 3 && self.survive != Survive::Region;
                    let survive = if may_span { Survive::Region } else { Survive::Node };
                    if std::mem::replace(&mut self.survive, survive) != survive {
                        return Stage::Survive(survive);
                    }
                }
                7 if first.is_none() && random.one_in(2) => {
                    return Stage::RegionCopies(region, random.pick(&[1, 2, 3, 3]));
                }
                7 if !matches!(first, Some(Stage::Copies(_) | Stage::RegionCopies(..))) => {
                    self.copies = 3 - self.copies;
                    return Stage::Copies(self.copies);
                }
                _ => {}
            }
        }
    }
}
