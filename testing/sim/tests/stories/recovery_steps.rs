//! What a recovery makes of a damaged copy, and what may happen while it reads that copy.

use liana_leader::operator;
use liana_model::NodeId;
use liana_model::recovery::{CopyState, Declined, Recovery, Remedies, Unreadable};
use liana_sim::world::BadBlock;
use liana_sim::{Checked, Cluster, SECOND};
use liana_store::PendingRecovery;
use liana_store::engine::Space;

use crate::damage_fixtures::*;
use crate::fixtures::*;

/// An order to recover from the node's quarantined copy.
fn order_for(cluster: &Cluster, node: NodeId) -> Checked<Recovery> {
    let copy = cluster.world.copies(node, SHARD)?.remove(1);
    Ok(Recovery {
        shard: SHARD,
        copy: copy.number,
        above_history: copy.position.history,
        above_term: copy.term,
        above_version: copy.position.version,
        above_cursor: 0,
        above_type: 0,
        accepted_damage: Unreadable::digest(&copy.unreadable),
        remedies: Remedies { accepted: copy.doubt, ..Remedies::default() },
    })
}

/// Takes the first step of that recovery, without the wait for its keys.
fn begin_recovery(cluster: &mut Cluster, node: NodeId) -> Checked<PendingRecovery> {
    let (mut order, now) = (order_for(cluster, node)?, cluster.world.clocks(node));
    order.remedies.allows_duplicates = true;
    let mut pending = None;
    let begun = cluster.world.run_operator_command(node, "begins a recovery", |workers| {
        Ok(operator::begin_recovery(workers, order, now)?.map(|recovery| pending = Some(recovery)))
    });
    assert_eq!(begun?, Ok(()));
    Ok(pending.expect("it has begun"))
}

fn finish_recovery(
    cluster: &mut Cluster,
    node: NodeId,
    recovery: PendingRecovery,
) -> Checked<Result<(), Declined>> {
    let now = cluster.world.clocks(node);
    cluster.world.run_operator_command(node, "finishes it", |workers| {
        operator::finish_recovery(workers, recovery, now)
    })
}

#[test]
fn a_recovery_replays_a_complete_log_although_most_of_the_copy_can_be_read() -> Checked {
    let (mut cluster, id) = start_cluster(single_server())?;
    save(&mut cluster, HOME.follower, put(id, "only in the log"))?;
    flip_bit_in_object(&mut cluster, HOME.leader, id);
    assert_refuses(&mut cluster, id)?;

    recover_all(&mut cluster, HOME.leader, CopyState::Damaged)?;
    assert_eq!(data_or_error(cluster.read(HOME.follower, get(id))?), "only in the log");
    Ok(())
}

#[test]
fn rows_that_the_log_restores_are_not_listed_as_a_loss() -> Checked {
    let (mut cluster, id) = start_cluster(single_server())?;
    save(&mut cluster, HOME.follower, put(id, "only in the log"))?;
    cluster.run_for(SECOND)?;
    let before = cluster.world.copies(HOME.leader, SHARD)?.remove(0).position;
    let progress = rows(&cluster, HOME.leader, SHARD, Space::Graph).remove(0);
    flip_bit(&mut cluster, HOME.leader, Space::Graph, &progress);
    assert_refuses(&mut cluster, id)?;

    let copy = cluster.world.copies(HOME.leader, SHARD)?.remove(1);
    assert_eq!(copy.unreadable, []);
    assert!(copy.position.version >= before.version && copy.last_entry >= before.entry);
    Ok(())
}

#[test]
fn a_recovery_that_counted_on_the_log_is_declined_if_the_log_is_damaged_meanwhile() -> Checked {
    let (mut cluster, id) = start_cluster(single_server())?;
    save(&mut cluster, HOME.follower, put(id, "only in the log"))?;
    let progress = rows(&cluster, HOME.leader, SHARD, Space::Graph).remove(0);
    let last_entry = rows(&cluster, HOME.leader, SHARD, Space::Log).pop().expect("the log has entries");
    flip_bit(&mut cluster, HOME.leader, Space::Graph, &progress);
    assert_refuses(&mut cluster, id)?;

    let mut recovery = begin_recovery(&mut cluster, HOME.leader)?;
    flip_bit(&mut cluster, HOME.leader, Space::Log, &last_entry);
    recovery.repair_copy(cluster.world.clocks(HOME.leader), &mut drop).expect("the disk works");
    recovery.note_writes_saved();
    assert_eq!(finish_recovery(&mut cluster, HOME.leader, recovery)?, Err(Declined::MoreDamage));
    Ok(())
}

#[test]
fn a_copy_stays_while_a_recovery_reads_it_and_is_not_promoted_if_the_shard_works_by_then() -> Checked {
    let (mut cluster, id) = start_cluster(three_regions())?;
    save(&mut cluster, HOME.follower, put(id, "saved"))?;
    cluster.run_for(SECOND)?;
    flip_bit_in_object(&mut cluster, FAR.leader, id);
    while find_copy(&cluster, FAR.leader, SHARD, CopyState::Damaged).is_none() {
        cluster.run_for(SECOND / 1000)?;
    }
    let mut recovery = begin_recovery(&mut cluster, FAR.leader)?;

    cluster.run_for(10 * SECOND)?;
    assert_eq!(find_copy(&cluster, FAR.leader, SHARD, CopyState::Damaged), Some(recovery.order().copy));
    recovery.repair_copy(cluster.world.clocks(FAR.leader), &mut drop).expect("the disk works");
    recovery.note_writes_saved();
    assert_eq!(finish_recovery(&mut cluster, FAR.leader, recovery)?, Err(Declined::ShardIsWorking));
    cluster.run_for(5 * SECOND)?;
    assert_eq!(find_copy(&cluster, FAR.leader, SHARD, CopyState::Damaged), None);
    cluster.audit()
}

#[test]
fn a_salvaged_shard_stays_stopped_until_its_keys_have_run_out_whatever_the_wall_clock_says() -> Checked {
    let (mut cluster, id) = start_cluster(single_server())?;
    save(&mut cluster, HOME.follower, put(id, "saved"))?;
    cluster.world.lose_manifest(HOME.leader, &[]);
    cluster.world.start(HOME.leader)?;
    cluster.run_for(SECOND)?;
    set_all_clocks(&mut cluster, 3600 * SECOND as i64)?;
    cluster.run_for(340 * SECOND)?;

    let order = order_for(&cluster, HOME.leader)?;
    let early = cluster.world.recover(HOME.leader, &order, &mut Vec::new())?;
    assert!(matches!(early, Err(Declined::KeysInUse(..=20_000))), "{early:?}");
    cluster.run_for(20 * SECOND)?;
    assert_eq!(cluster.world.recover(HOME.leader, &order, &mut Vec::new())?, Ok(()));
    Ok(())
}

/// Before its bootstrap, the shard counts as lost too.
#[test]
fn the_time_in_which_a_shard_has_served_does_not_count_towards_outliving_its_keys() -> Checked {
    let (mut cluster, id) = start_cluster(without_log_tail(single_server()))?;
    cluster.run_for(400 * SECOND)?;
    save(&mut cluster, HOME.follower, put(id, "saved"))?;
    cluster.run_for(SECOND)?;
    let graph = rows(&cluster, HOME.leader, SHARD, Space::Graph);
    cluster.world.damage(HOME.leader, BadBlock::between(Space::Graph, &graph[1], &graph[graph.len() - 1]));
    cluster.world.scrub(HOME.leader);
    assert_refuses(&mut cluster, id)?;

    let early = cluster.world.recover(HOME.leader, &order_for(&cluster, HOME.leader)?, &mut Vec::new())?;
    assert!(matches!(early, Err(Declined::KeysInUse(340_000..))), "{early:?}");
    Ok(())
}
