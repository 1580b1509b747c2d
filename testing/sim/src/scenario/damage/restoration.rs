//! An operator recovers the lost shards, from any copy and not only the best, while faults may go on.

use liana_model::cluster::Role;
use liana_model::recovery::{CopyReport, CopyState};
use liana_model::{NodeId, ShardId};
use liana_store::engine::keys_of_replica;

use super::disaster::{Aftermath, heal_except};
use super::injury::draw_block;
use super::repair::{check_repaired, discard_left_behind};
use crate::history::Losses;
use crate::scenario::faults::Fault::{self, *};
use crate::scenario::stage::Stage;
use crate::scenario::{reshaping, storm};
use crate::time::{Micros, SECOND};
use crate::violation::{Checked, Promise, demand};

#[rustfmt::skip]
const FAULTS: &[Fault] = &[
    Kill, PowerCut, Blackout, FullDisk, SlowDisk, SlowNode, Pause, Partition, OneWayCut, BrokenConnections, Loss,
];
/// With no fault, a recovered shard has its voters back within this time.
const REJOIN_WITHIN: Micros = 10 * SECOND;

/// Returns false if the run cannot go on, because the model no longer knows what the cluster should hold.
pub fn restore(
    Aftermath { mut lost, mut away, is_undetectable }: Aftermath,
    stage: &mut Stage,
) -> Checked<bool> {
    if is_undetectable {
        return Ok(false);
    }
    let mut has_faults = stage.dice.one_in(2);
    // A restart of the chosen node undoes an unfinished recovery, and a node that returns may reveal a loss.
    while !(lost.is_empty() && away.is_empty()) {
        for &shard in &lost {
            if !recover(shard, &stage.cluster.world.others(&away), has_faults, stage)? {
                return Ok(false);
            }
        }
        let had_faults = std::mem::take(&mut has_faults);
        if had_faults {
            let delay = stage.dice.skewed(2 * SECOND);
            stage.run_for(delay)?;
            storm::rage_with(FAULTS, stage)?;
        }
        if lost.is_empty() || stage.dice.one_in(2) {
            away.clear();
        }
        heal_except(&away, stage)?;
        stage.run_for(REJOIN_WITHIN)?;
        let ordered =
            std::mem::replace(&mut lost, stage.cluster.lost_shards(&stage.cluster.world.others(&away)));
        let again = lost.iter().find(|shard| ordered.contains(shard));
        demand!(
            had_faults || again.is_none(),
            Promise::NoSilentLoss,
            "shard {again:?} is lost despite a recovery"
        );
        if !had_faults {
            ordered.into_iter().try_for_each(|shard| check_writable(shard, &away, stage))?;
        }
    }
    let cluster = &mut stage.cluster;
    cluster.clients.hang_up_all(&mut cluster.world);
    cluster.model.losses = Losses::default();
    stage.traffic.forgets_keys = false;
    let has_reshaped = stage.operator.is_some();
    if has_reshaped {
        reshaping::finish(stage)?;
    }
    stage.check_convergence()?;
    discard_superseded(stage)?;
    discard_left_behind(&mut stage.cluster)?;
    if has_reshaped {
        reshaping::check_subscriptions(stage)?;
    }
    check_repaired(&stage.cluster).map(|()| true)
}

/// Returns false if the link types are gone, without which the traffic makes no sense.
fn recover(shard: ShardId, reachable: &[NodeId], has_faults: bool, stage: &mut Stage) -> Checked<bool> {
    let mut copies = stage.cluster.survey(shard, reachable)?;
    let is_catalog = shard == stage.cluster.world.topology().catalog_shard();
    if is_catalog || stage.dice.one_in(3) {
        let merit = |copy: &CopyReport| (!is_catalog || copy.unreadable.is_empty(), copy.position.version);
        copies.sort_by_key(|(_, copy)| (copy.position.version > 0, merit(copy)));
        copies.drain(..copies.len() - 1);
    } else if copies.iter().any(|(_, copy)| copy.state != CopyState::Rebuilding) && !stage.dice.one_in(8) {
        copies.retain(|(_, copy)| copy.state != CopyState::Rebuilding || copy.position.version > 0);
    }
    let (node, copy) = copies.swap_remove(stage.dice.roll(..copies.len() as u64) as usize);
    let is_voter = stage.cluster.world.topology().group(shard).voters.contains(&node);
    stage.tally.note(match copy.state {
        CopyState::Damaged => "recoveries from a damaged copy",
        CopyState::Superseded => "recoveries from a superseded copy",
        CopyState::Rebuilding => "recoveries from a rolled-back or empty copy",
        CopyState::Live if is_voter => "recoveries from a voter's live copy",
        CopyState::Live => "recoveries from a learner's live copy",
    });
    if has_faults && !is_catalog && stage.dice.one_in(3) {
        let keys = keys_of_replica(shard);
        let unknown_damage =
            draw_block(stage.cluster.world.disk(node), |key| keys.contains(key), &mut stage.dice);
        unknown_damage.into_iter().for_each(|block| stage.cluster.world.damage(node, block.within(&keys)));
    }
    stage.cluster.recover(shard, (node, copy.number), reachable)?;
    if is_catalog && !stage.cluster.has_link_types(node) {
        stage.tally.note("runs ended with a catalog that had lost its link types");
        return Ok(false);
    }
    Ok(true)
}

/// A recovered shard takes writes even while a minority of its voters is away, since they may be gone for good.
fn check_writable(shard: ShardId, away: &[NodeId], stage: &mut Stage) -> Checked {
    let (followers, cluster) = (stage.cluster.world.tier(Role::Follower), &mut stage.cluster);
    let follower = followers.into_iter().find(|follower| !away.contains(follower));
    let (shape, voters) = (cluster.world.topology(), &cluster.world.topology().group(shard).voters);
    let has_majority = 2 * voters.iter().filter(|voter| away.contains(voter)).count() < voters.len();
    let Some(follower) = follower.filter(|_| has_majority && shard != shape.catalog_shard()) else {
        return Ok(());
    };
    let put = stage.traffic.commands.put(cluster.ids_on(shard).next().expect("ids do not run out"));
    let reply = cluster.write(follower, put)?;
    demand!(
        reply.code().is_none(),
        Promise::WritesResume,
        "shard {shard} answers {reply:?} after its recovery"
    );
    Ok(())
}

fn discard_superseded(stage: &mut Stage) -> Checked {
    let cluster = &mut stage.cluster;
    for shard in cluster.world.topology().shards() {
        for (node, copy) in cluster.survey(shard, &cluster.world.tier(Role::Leader))? {
            if copy.state == CopyState::Superseded {
                cluster.discard(node, &copy)?;
            }
        }
    }
    Ok(())
}
