//! A run of [`upkeep`] in which some machines first stay slow for long enough to be relieved of their work. They are still slow
//! when the faults begin, so those meet the moves.

use std::collections::BTreeSet;

use liana_model::NodeId;
use liana_model::cluster::{Role, SlowStage, Survive, Topology};

use super::state::Scenario;
use super::upkeep;
use crate::random::Random;
use crate::time::{MS, Micros, SECOND};
use crate::violation::{Checked, Promise, check};
use crate::world::{Latencies, Setup};

/// Even a shard of the largest size has begun to move within this time.
const RELIEVED_WITHIN: Micros = 80 * SECOND;

pub fn setup(random: &mut Random) -> Setup {
    let shapes = [(3, 4, 2, Survive::Region), (2, 4, 2, Survive::Node), (1, 6, 2, Survive::Node)];
    upkeep::setup_among(&shapes, 2, random)
}

pub fn run(scenario: &mut Scenario) -> Checked {
    upkeep::run_after(slow_down, scenario)
}

/// Usually a region's copies of some shard are all slow, and sometimes most of its leaders are.
fn slow_down(scenario: &mut Scenario) -> Checked {
    let Scenario { cluster, random, .. } = scenario;
    let before = cluster.world.topology().clone();
    let (shard, region) = (random.pick(&Vec::from_iter(before.shards())), before.regions().len() - 1);
    let mut slow = BTreeSet::from_iter(
        before.group(shard).replicas().filter(|&it| usize::from(before.region_of(it)) == region),
    );
    let is_drawn =
        |&node: &NodeId| random.one_in(if before.node(node).role == Role::Leader { 12 } else { 3 });
    slow.extend(cluster.world.nodes().into_iter().filter(is_drawn));
    let usual = cluster.world.setup().latencies;
    for &node in &slow {
        cluster
            .world
            .set_latencies(node, Latencies { iteration: random.in_range(30 * MS..50 * MS), ..usual });
    }
    let is_judged = scenario.operator.is_none() && scenario.rival.is_none() && scenario.random.one_in(2);
    let time = if is_judged { RELIEVED_WITHIN } else { scenario.random.in_range(3 * SECOND..25 * SECOND) };
    scenario.run_for(time)?;
    let config = scenario.cluster.world.topology().clone();
    let upkeep = config.upkeep();
    let is_lasting = |&node: &NodeId| upkeep.slow_stage(node) == SlowStage::Lasting;
    let has_left =
        |shard| before.group(shard).replicas().filter(is_lasting).any(|it| !config.group(shard).has(it));
    for (outcome, has_happened) in [
        ("slow nodes relieved", !upkeep.slow.is_empty()),
        ("slots lent by slow followers", !upkeep.lent.is_empty()),
        ("copies moved off slow leaders", config.shards().any(has_left)),
    ] {
        if has_happened {
            scenario.totals.count_outcome(outcome);
        }
    }
    if is_judged { check_relief(&config, &slow) } else { Ok(()) }
}

fn check_relief(config: &Topology, slow: &BTreeSet<NodeId>) -> Checked {
    for (region, _) in config.present_regions() {
        let leaders = Vec::from_iter(config.present_in(region, Role::Leader));
        let is_minority = 2 * leaders.iter().filter(|it| slow.contains(it)).count() <= leaders.len();
        for &leader in &leaders {
            check!(
                config.upkeep().is_slow(leader) == (is_minority && slow.contains(&leader)),
                Promise::Repair,
                "the nodes {slow:?} are slow, and the config has {:?}",
                config.upkeep().slow
            );
        }
        for shard in config.shards().filter(|_| is_minority) {
            let local = Vec::from_iter(config.group(shard).replicas().filter(|it| leaders.contains(it)));
            check!(
                local.is_sorted_by_key(|it| slow.contains(it)) && !slow.contains(&local[0]),
                Promise::Repair,
                "shard {shard} prefers a slow leader among {local:?}, of which {slow:?} are slow"
            );
        }
    }
    Ok(())
}
