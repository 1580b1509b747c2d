//! A trial in which one or two regions are cut off before they have caught up after random faults, so that
//! their followers may be ahead of their replicas. Half the time, one of their leaders loses power as well.
//!
//! Promise 8 (monotonic reads) may then forbid an answer to a connection that has seen a newer version, but never
//! to a new connection. A new connection may be refused only if a replica has restarted, and no follower can
//! confirm that the replica's disk is not an old one.

use liana_model::cluster::{Role, Survive};
use liana_model::{NodeId, RegionId};

use super::faults::Fault::{self, *};
use super::random_faults;
use super::state::Scenario;
use crate::clients::{Expectations, Read};
use crate::cluster::Cluster;
use crate::time::{MS, Micros, SECOND};
use crate::violation::{Checked, Promise};

/// The faults that leave every region with a copy of every shard.
#[rustfmt::skip]
const FAULTS: &[Fault] = &[
    Kill, PowerCut, SlowDisk, SlowNode, Pause, Partition, Partition, OneWayPartition, BrokenConnections, Congestion, PacketLoss,
];
/// How many new connections read during the network partition.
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
    let reads = if followers.is_empty() { 0 } else { READS };
    for count in 0..reads {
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

/// Isolates one or two regions, and returns their leaders and their followers. The followers of a region
/// whose last leader was removed are left out, because they have no copy to answer from.
fn cut_off(scenario: &mut Scenario) -> (Vec<NodeId>, Vec<NodeId>) {
    let world = &mut scenario.cluster.world;
    let random = &mut scenario.random;
    let regions = world.topology().regions().len() as u64;
    let count = random.pick(&[1, 1, 2]).min(regions - 1);
    let nodes: Vec<_> =
        (0..count).flat_map(|_| world.region(random.in_range(..regions) as RegionId)).collect();
    world.isolate(&nodes);
    scenario.totals.count(Partition);
    let mut leaders = world.tier(Role::Leader);
    let mut followers = world.tier(Role::Follower);
    let topology = world.topology();
    let region_of = |node| topology.region_of(node);
    leaders.retain(|&node| nodes.contains(&node) && !topology.is_removed(node));
    followers.retain(|&node| leaders.iter().any(|&leader| region_of(leader) == region_of(node)));
    (leaders, followers)
}

/// Sends a read that must be answered. It names only objects, because a follower that has just started may
/// not know the link types.
fn read_on_new_connection(follower: NodeId, cluster: &mut Cluster) {
    let objects = cluster.model.items.keys().filter(|key| key.is_object());
    let items: Vec<_> = objects.flat_map(|key| Read::whole(key).items).take(100).collect();
    if !items.is_empty() {
        let client = cluster.connect(follower);
        let reads = Some(Promise::ReadsOutliveTheWan);
        cluster.clients.expect(Expectations { reads, ..Expectations::default() });
        cluster.send_read(client, Read { items, options: Default::default() });
        cluster.clients.expect(Expectations::default());
    }
}
