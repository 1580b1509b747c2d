//! A region or two are cut off before they have got over a storm, so their followers may be ahead of their replicas.
//! Half the time, one of their leaders loses power as well.
//!
//! Promise 8 may then forbid an answer to a connection that has seen too much, but never to a new one. A new one
//! is refused only where a replica has restarted, and no follower can show that its disk is not an old one.

use liana_model::cluster::{Role, Survive};
use liana_model::{NodeId, RegionId};

use super::faults::Fault::{self, *};
use super::stage::Stage;
use super::storm;
use crate::clients::{Expectations, Read};
use crate::cluster::Cluster;
use crate::time::{MS, Micros, SECOND};
use crate::violation::{Checked, Promise};

/// Those that leave every region with a copy of every shard.
#[rustfmt::skip]
const FAULTS: &[Fault] = &[
    Kill, PowerCut, SlowDisk, SlowNode, Pause, Partition, Partition, OneWayCut, BrokenConnections, Congestion, Loss,
];
const VISITS: u64 = 16;
const VISIT_EVERY: Micros = 300 * MS;
const ANSWER_WITHIN: Micros = 5 * SECOND;

pub fn suffer(stage: &mut Stage) -> Checked {
    let topology = stage.cluster.world.topology().clone();
    if topology.spec().survive == Survive::Nothing || topology.regions().len() < 2 {
        return Ok(());
    }
    storm::rage_with(FAULTS, stage)?;
    stage.cluster.world.heal()?;
    let respite = stage.dice.skewed(5 * SECOND);
    stage.run_for(respite)?;

    let (leaders, followers) = cut_off(stage);
    let power_cut_at = stage.dice.roll(..2 * VISITS);
    for count in 0..if followers.is_empty() { 0 } else { VISITS } {
        if count == power_cut_at {
            let leader = stage.dice.pick(&leaders);
            stage.cluster.world.cut_power(leader);
            stage.cluster.world.start(leader)?;
            stage.tally.count(PowerCut);
        }
        visit(stage.dice.pick(&followers), &mut stage.cluster);
        stage.run_for(VISIT_EVERY)?;
    }
    stage.run_for(ANSWER_WITHIN)
}

/// Returns the leaders that were, and their followers. A region whose last leader was removed has no copy to answer from.
fn cut_off(stage: &mut Stage) -> (Vec<NodeId>, Vec<NodeId>) {
    let (world, dice) = (&mut stage.cluster.world, &mut stage.dice);
    let regions = world.topology().regions().len() as u64;
    let count = dice.pick(&[1, 1, 2]).min(regions - 1);
    let nodes: Vec<_> = (0..count).flat_map(|_| world.region(dice.roll(..regions) as RegionId)).collect();
    world.isolate(&nodes);
    stage.tally.count(Partition);
    let (mut leaders, mut followers) = (world.tier(Role::Leader), world.tier(Role::Follower));
    let (topology, region_of) = (world.topology(), |node| world.topology().region_of(node));
    leaders.retain(|&node| nodes.contains(&node) && !topology.is_removed(node));
    followers.retain(|&node| leaders.iter().any(|&leader| region_of(leader) == region_of(node)));
    (leaders, followers)
}

/// A new connection reads objects, since a follower that has just started may not know the link types.
fn visit(follower: NodeId, cluster: &mut Cluster) {
    let objects = cluster.model.items.keys().filter(|key| key.is_object());
    let items: Vec<_> = objects.flat_map(|key| Read::whole(key).items).take(100).collect();
    if !items.is_empty() {
        let (client, reads) = (cluster.connect(follower), Some(Promise::ReadsOutliveTheWan));
        cluster.clients.expect(Expectations { reads, ..Expectations::default() });
        cluster.send_read(client, Read { items, options: Default::default() });
        cluster.clients.expect(Expectations::default());
    }
}
