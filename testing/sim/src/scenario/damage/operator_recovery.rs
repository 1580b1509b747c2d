//! An operator recovers the lost shards, from any copy and not only the best one, while faults may continue.

use liana_model::cluster::Role;
use liana_model::recovery::{CopyReport, CopyState, UnappliedWrite};
use liana_model::{NodeId, ShardId};
use liana_store::engine::keys_of_replica;

use super::disk_damage::draw_block;
use super::majority_damage::{Aftermath, heal_except};
use super::repair::{check_repaired, discard_left_behind};
use crate::history::DataLoss;
use crate::scenario::faults::Fault::{self, *};
use crate::scenario::state::Scenario;
use crate::scenario::{random_faults, reconfiguration};
use crate::time::{Micros, SECOND};
use crate::violation::{Checked, Promise, check};

#[rustfmt::skip]
const FAULTS: &[Fault] = &[
    Kill, PowerCut, TotalPowerCut, FullDisk, SlowDisk, SlowNode, Pause, Partition, OneWayPartition, BrokenConnections, PacketLoss,
];
/// With no fault, a recovered shard has its voters back within this time.
const REJOIN_WITHIN: Micros = 10 * SECOND;

/// Recovers shards until none is lost, and checks the cluster. Returns false if the run cannot continue,
/// because the model no longer knows what the cluster should hold.
pub fn recover_lost_shards(
    Aftermath { mut lost, mut away, is_undetectable }: Aftermath,
    scenario: &mut Scenario,
) -> Checked<bool> {
    if is_undetectable {
        return Ok(false);
    }
    let mut has_faults = scenario.random.one_in(2);
    // A restart of the chosen node undoes an unfinished recovery, and a node that returns may reveal a loss.
    while !(lost.is_empty() && away.is_empty()) {
        for &shard in &lost {
            recover(shard, &scenario.cluster.world.others(&away), has_faults, scenario)?;
        }
        if !scenario.cluster.model.has_link_types() {
            away.clear();
            if !restore_link_types(scenario)? {
                return Ok(false);
            }
        }
        let had_faults = std::mem::take(&mut has_faults);
        if had_faults {
            let delay = scenario.random.skewed(2 * SECOND);
            scenario.run_for(delay)?;
            random_faults::run_with(FAULTS, scenario)?;
        }
        if lost.is_empty() || scenario.random.one_in(2) {
            away.clear();
        }
        heal_except(&away, scenario)?;
        scenario.run_for(REJOIN_WITHIN)?;
        let recovered =
            std::mem::replace(&mut lost, scenario.cluster.lost_shards(&scenario.cluster.world.others(&away)));
        let again = lost.iter().find(|shard| recovered.contains(shard));
        check!(
            had_faults || again.is_none(),
            Promise::NoSilentLoss,
            "shard {again:?} is lost despite a recovery"
        );
        if !had_faults {
            recovered.into_iter().try_for_each(|shard| check_writable(shard, &away, scenario))?;
        }
    }
    check_recovered(scenario)?;
    Ok(true)
}

/// Restores every check, and demands a healthy cluster with no damage left.
fn check_recovered(scenario: &mut Scenario) -> Checked {
    let cluster = &mut scenario.cluster;
    cluster.clients.disconnect_all(&mut cluster.world);
    cluster.model.data_loss = DataLoss::default();
    scenario.traffic.retries_paused = false;
    let has_reconfigured = scenario.operator.is_some();
    if has_reconfigured {
        reconfiguration::finish(scenario)?;
    }
    // Another change of the config may come first.
    let mut attempts = 0..10;
    while !scenario.cluster.record_repair()? {
        check!(attempts.next().is_some(), Promise::WritesResume, "the repair cannot be recorded");
        scenario.cluster.run_for(SECOND)?;
    }
    scenario.check_convergence()?;
    discard_superseded(scenario)?;
    discard_left_behind(&mut scenario.cluster)?;
    if has_reconfigured {
        reconfiguration::check_members(scenario)?;
    }
    check_repaired(&scenario.cluster)
}

/// Recovers one shard from a random copy.
fn recover(shard: ShardId, reachable: &[NodeId], has_faults: bool, scenario: &mut Scenario) -> Checked {
    let mut copies = scenario.cluster.list_copies(shard, reachable)?;
    let is_catalog = shard == scenario.cluster.world.topology().catalog_shard();
    if is_catalog || scenario.random.one_in(3) {
        // Keep only the best copy.
        let rank = |copy: &CopyReport| (!is_catalog || copy.unreadable.is_empty(), copy.position.version);
        copies.sort_by_key(|(_, copy)| (copy.position.version > 0, rank(copy)));
        copies.drain(..copies.len() - 1);
    } else if copies.iter().any(|(_, copy)| copy.state != CopyState::Rebuilding) && !scenario.random.one_in(8)
    {
        copies.retain(|(_, copy)| copy.state != CopyState::Rebuilding || copy.position.version > 0);
    }
    let (node, copy) = copies.swap_remove(scenario.random.in_range(..copies.len() as u64) as usize);
    let is_voter = scenario.cluster.world.topology().group(shard).voters.contains(&node);
    scenario.totals.count_outcome(match copy.state {
        CopyState::Damaged => "recoveries from a damaged copy",
        CopyState::Superseded => "recoveries from a superseded copy",
        CopyState::Rebuilding => "recoveries from a rolled-back or empty copy",
        CopyState::Live if is_voter => "recoveries from a voter's live copy",
        CopyState::Live => "recoveries from a learner's live copy",
    });
    if has_faults && !is_catalog && scenario.random.one_in(3) {
        let keys = keys_of_replica(shard);
        let unknown_damage =
            draw_block(scenario.cluster.world.disk(node), |key| keys.contains(key), &mut scenario.random);
        if let Some(block) = unknown_damage {
            scenario.cluster.world.damage(node, block.within(&keys));
        }
    }
    let listed = scenario.cluster.recover(shard, (node, copy.number), reachable)?;
    if listed.iter().any(|write| matches!(write, UnappliedWrite::Logged { was_applied: false, .. })) {
        scenario.totals.count_outcome("recoveries that set aside the end of a log");
    }
    if listed.iter().any(|write| matches!(write, UnappliedWrite::Skipped { .. })) {
        scenario.totals.count_outcome("recoveries that skipped a backlog");
    }
    if is_catalog {
        scenario.cluster.world.forget_lost_config();
    }
    Ok(())
}

/// Gives a recovered catalog its link types back, while the traffic, which needs them, is paused. Returns false if that
/// cannot be done.
fn restore_link_types(scenario: &mut Scenario) -> Checked<bool> {
    heal_except(&[], scenario)?;
    scenario.cluster.run_for(REJOIN_WITHIN)?;
    let follower = scenario.cluster.world.tier(Role::Follower)[0];
    let is_restored = scenario.cluster.define_lost_types(follower)?;
    scenario.totals.count_outcome(match is_restored {
        true => "catalogs were given their link types back",
        false => "runs ended with a catalog that had lost its link types",
    });
    Ok(is_restored)
}

/// Demands that a recovered shard takes writes while a minority of its voters is cut off, since those may be
/// gone for good.
fn check_writable(shard: ShardId, away: &[NodeId], scenario: &mut Scenario) -> Checked {
    let cluster = &mut scenario.cluster;
    let followers = cluster.world.tier(Role::Follower);
    let Some(follower) = followers.into_iter().find(|follower| !away.contains(follower)) else {
        return Ok(());
    };
    let config = cluster.world.topology();
    let voters = &config.group(shard).voters;
    let has_majority = 2 * voters.iter().filter(|voter| away.contains(voter)).count() < voters.len();
    if !has_majority || shard == config.catalog_shard() {
        return Ok(());
    }
    let put = scenario.traffic.commands.put(cluster.ids_on(shard).next().expect("ids do not run out"));
    let reply = cluster.write(follower, put)?;
    check!(
        reply.code().is_none(),
        Promise::WritesResume,
        "shard {shard} answers {reply:?} after its recovery"
    );
    Ok(())
}

fn discard_superseded(scenario: &mut Scenario) -> Checked {
    let cluster = &mut scenario.cluster;
    for shard in cluster.world.topology().shards() {
        for (node, copy) in cluster.list_copies(shard, &cluster.world.tier(Role::Leader))? {
            if copy.state == CopyState::Superseded {
                cluster.discard(node, &copy)?;
            }
        }
    }
    Ok(())
}
