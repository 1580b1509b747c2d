//! What a recovery makes of a damaged copy, and what may happen while it reads that copy.

use liana_leader::operator;
use liana_model::recovery::{CopyState, Declined, Recovery, Unreadable};
use liana_sim::{Checked, SECOND};

use crate::damage_fixtures::*;
use crate::fixtures::*;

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
fn a_copy_stays_while_a_recovery_reads_it_and_is_not_promoted_if_the_shard_works_by_then() -> Checked {
    let (mut cluster, id) = start_cluster(three_regions())?;
    save(&mut cluster, HOME.follower, put(id, "saved"))?;
    cluster.run_for(SECOND)?;
    flip_bit_in_object(&mut cluster, FAR.leader, id);
    while find_copy(&cluster, FAR.leader, SHARD, CopyState::Damaged).is_none() {
        cluster.run_for(SECOND / 1000)?;
    }
    let copy = cluster.world.copies(FAR.leader, SHARD)?.remove(1);
    let order = Recovery {
        shard: SHARD,
        copy: copy.number,
        above_history: copy.position.history,
        above_term: copy.term,
        above_version: copy.position.version,
        above_cursor: 0,
        above_type: 0,
        accepted_damage: Unreadable::digest(&copy.unreadable),
    };
    let now = cluster.world.clocks(FAR.leader);
    let mut pending = None;
    let begun = cluster.world.run_operator_command(FAR.leader, "begins a recovery", |workers| {
        Ok(operator::begin_recovery(workers, order, now)?.map(|recovery| pending = Some(recovery)))
    });
    assert_eq!(begun?, Ok(()));

    cluster.run_for(10 * SECOND)?;
    assert_eq!(find_copy(&cluster, FAR.leader, SHARD, CopyState::Damaged), Some(copy.number));
    let mut recovery = pending.expect("it has begun");
    recovery.mend_copy(now).expect("the disk works");
    let now = cluster.world.clocks(FAR.leader);
    let finished = cluster.world.run_operator_command(FAR.leader, "finishes it", |workers| {
        operator::finish_recovery(workers, recovery, now)
    });
    assert_eq!(finished?, Err(Declined::ShardIsWorking));
    cluster.run_for(5 * SECOND)?;
    assert_eq!(find_copy(&cluster, FAR.leader, SHARD, CopyState::Damaged), None);
    cluster.audit()
}
