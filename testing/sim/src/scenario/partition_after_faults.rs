//! A region or two are cut off before they have got over a storm, so their followers may be ahead of their replicas.
//! Half the time, one of their leaders loses power as well.
//!
//! Promise 8 may then forbid an answer to a connection that has seen too much, but never to a new one. A new one
//! is refused only where a replica has restarted, and no follower can show that its disk is not an old one.

use liana_model::cluster::{Role, Survive};
use liana_model::{NodeId, RegionId};

use super::faults::Fault::{self, *};
use super::random_faults;
use super::state::Scenario;
use crate::clients::{Expectations, Read};
use crate::cluster::Cluster;
use crate::time::{MS, Micros, SECOND};
use crate::violation::{Checked, Promise};

/// Those that leave every region with a copy of every shard.
#[rustfmt::skip]
const FAULTS: &[Fault] = &[
    Kill, PowerCut, SlowDisk, SlowNode, Pause, Partition, Partition, OneWayPartition, BrokenConnections, Congestion, PacketLoss,
];
const READS: u64 = 16;
const READ_INTERVAL: Micros = 300 * MS;
const ANSWER_WITHIN: Micros = 5 * SECOND;

pub fn run(scenario: &mut Scenario) -> Checked {
    let topology = scenario.cluster.world.topology().clone();
    if topology.spec().survive == Survive::Nothing || topology.regions().len() < 2 {
        return Ok(());
    }
    random_faults::run_with(FAULTS, scenario)?;
    scenario.cluster.world.heal()?;
    let healed_time = scenario.random.skewed(5 * SECOND);
    scenario.run_for(healed_time)?;

    let (leaders, followers) = cut_off(scenario);
    let power_cut_at = scenario.random.in_range(..2 * READS);
    for count in 0..if followers.is_empty() { 0 } else { READS } {
        if count == power_cut_at {
            let leader = scenario.random.pick(&leaders);
            scenario.cluster.world.cut_power(leader);
            scenario.cluster.world.start(leader)?;
            scenario.totals.count(PowerCut);
        }
        read_on_new_connection(scenario.random.pick(&followers), &mut scenario.cluster);
        scenario.run_for(READ_INTERVAL)?;
    }
    scenario.run_for(ANSWER_WITHIN)
}

/// Returns the leaders that were, and their followers. A region whose last leader was removed has no copy to answer from.
fn cut_off(scenario: &mut Scenario) -> (Vec<NodeId>, Vec<NodeId>) {
    let (world, random) = (&mut scenario.cluster.world, &mut scenario.random);
    let regions = world.topology().regions().len() as u64;
    let count = random.pick(&[1, 1, 2]).min(regions - 1);
    let nodes: Vec<_> =
        (0..count).flat_map(|_| world.region(random.in_range(..regions) as RegionId)).collect();
    world.isolate(&nodes);
    scenario.totals.count(Partition);
    let (mut leaders, mut followers) = (world.tier(Role::Leader), world.tier(Role::Follower));
    let (topology, region_of) = (world.topology(), |node| world.topology().region_of(node));
    leaders.retain(|&node| nodes.contains(&node) && !topology.is_removed(node));
    followers.retain(|&node| leaders.iter().any(|&leader| region_of(leader) == region_of(node)));
    (leaders, followers)
}

/// A new connection reads objects, since a follower that has just started may not know the link types.
fn read_on_new_connection(follower: NodeId, cluster: &mut Cluster) {
    let objects = cluster.model.items.keys().filter(|key| key.is_object());
    let items: Vec<_> = objects.flat_map(|key| Read::whole(key).items).take(100).collect();
    if !items.is_empty() {
        let (client, reads) = (cluster.connect(follower), Some(Promise::ReadsOutliveTheWan));
        cluster.clients.expect(Expectations { reads, ..Expectations::default() });
        cluster.send_read(client, Read { items, options: Default::default() });
        cluster.clients.expect(Expectations::default());
    }
}
