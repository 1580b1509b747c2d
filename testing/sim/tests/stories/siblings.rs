//! Two recoveries of one shard, of which neither knew of the other.

use liana_model::format::Format;
use liana_model::recovery::CopyState;
use liana_model::{Id, NodeId};
use liana_sim::{Checked, Cluster, SECOND};

use crate::damage_fixtures::*;
use crate::fixtures::*;

fn recover_from(cluster: &mut Cluster, node: NodeId, state: CopyState, reachable: &[NodeId]) -> Checked {
    let copy = find_copy(cluster, node, SHARD, state).expect("the node has such a copy");
    cluster.recover(SHARD, (node, copy), reachable)?;
    cluster.run_for(10 * SECOND)
}

/// Every voter's copy is damaged, and [`FAR`] is then cut off.
fn lose_shard(format: Format) -> Checked<(Cluster, Id)> {
    let (mut cluster, id) = start_cluster(in_format(format, three_regions()))?;
    save(&mut cluster, HOME.follower, put(id, "old"))?;
    cluster.run_for(SECOND)?;
    VOTERS.into_iter().for_each(|node| flip_bit_in_object(&mut cluster, node, id));
    assert_refuses(&mut cluster, id)?;
    cluster.world.isolate(&FAR.nodes());
    Ok((cluster, id))
}

#[test]
fn a_later_sibling_stops_the_shard_until_one_more_recovery_which_can_keep_every_write() -> Checked {
    in_each_format(|format| {
        for recoveries in [1, 3] {
            let (mut cluster, id) = lose_shard(format)?;
            let (all, near) = (cluster.world.nodes(), cluster.world.others(&FAR.nodes()));
            for round in 0..recoveries {
                if round > 0 {
                    [HOME, NEAR].into_iter().for_each(|it| flip_bit_in_object(&mut cluster, it.leader, id));
                    cluster.run_for(5 * SECOND)?;
                }
                recover_from(&mut cluster, HOME.leader, CopyState::Damaged, &near)?;
                save(&mut cluster, HOME.follower, put(id, round))?;
                cluster.run_for(SECOND)?;
            }
            save(&mut cluster, HOME.follower, put(id, "new"))?;
            recover_from(&mut cluster, FAR.leader, CopyState::Damaged, &FAR.nodes())?;
            for read in [get(id), get_fresh(id)] {
                assert_eq!(data_or_error(cluster.read(FAR.follower, read)?), "UNAVAILABLE");
            }

            cluster.world.reconnect_all();
            assert_refuses(&mut cluster, id)?;
            for voter in VOTERS {
                assert_eq!(cluster.lost_shards(&[voter]), [SHARD], "{voter} does not report the loss");
                assert!(find_copy(&cluster, voter, SHARD, CopyState::Live).is_some());
            }

            recover_from(&mut cluster, HOME.leader, CopyState::Live, &all)?;
            cluster.await_healthy()?;
            assert_eq!(data_or_error(cluster.read(FAR.follower, get_fresh(id))?), "new");
            save(&mut cluster, FAR.follower, put(id, "recovered"))?;
        }
        Ok(())
    })
}

/// A recovery must be repeated if its leader restarts before the other voters have joined.
fn repeat_far_recovery(cluster: &mut Cluster, reachable: &[NodeId]) -> Checked {
    cluster.world.kill(FAR.leader);
    cluster.world.start(FAR.leader)?;
    cluster.run_for(3 * SECOND)?;
    recover_from(cluster, FAR.leader, CopyState::Rebuilding, reachable)
}

#[test]
fn a_recovery_that_is_repeated_out_of_reach_does_not_supersede_a_sibling_with_writes() -> Checked {
    in_each_format(|format| {
        let (mut cluster, id) = lose_shard(format)?;
        let (all, near) = (cluster.world.nodes(), cluster.world.others(&FAR.nodes()));
        recover_from(&mut cluster, HOME.leader, CopyState::Damaged, &near)?;
        save(&mut cluster, HOME.follower, put(id, "new"))?;
        recover_from(&mut cluster, FAR.leader, CopyState::Damaged, &FAR.nodes())?;
        (0..2).try_for_each(|_| repeat_far_recovery(&mut cluster, &FAR.nodes()))?;
        // A witness has only the two ids to go by.
        let history = |node| cluster.world.store(node).unwrap().replica(SHARD).unwrap().history();
        assert!(history(FAR.leader).is_sibling_of(history(HOME.leader)));

        cluster.world.reconnect_all();
        assert_refuses(&mut cluster, id)?;
        recover_from(&mut cluster, HOME.leader, CopyState::Live, &all)?;
        cluster.await_healthy()?;
        assert_eq!(data_or_error(cluster.read(FAR.follower, get_fresh(id))?), "new");
        Ok(())
    })
}

#[test]
fn an_operator_who_sees_both_siblings_may_choose_the_one_that_no_voter_has_joined() -> Checked {
    in_each_format(|format| {
        let (mut cluster, id) = lose_shard(format)?;
        let (all, near) = (cluster.world.nodes(), cluster.world.others(&FAR.nodes()));
        recover_from(&mut cluster, HOME.leader, CopyState::Damaged, &near)?;
        recover_from(&mut cluster, FAR.leader, CopyState::Damaged, &FAR.nodes())?;
        repeat_far_recovery(&mut cluster, &all)?;
        cluster.world.reconnect_all();
        cluster.run_for(10 * SECOND)?;
        save(&mut cluster, HOME.follower, put(id, "recovered"))
    })
}

#[test]
fn a_history_that_no_voter_has_joined_gives_way_to_its_sibling() -> Checked {
    in_each_format(|format| {
        let (mut cluster, id) = lose_shard(format)?;
        recover_from(&mut cluster, FAR.leader, CopyState::Damaged, &FAR.nodes())?;
        let near = cluster.world.others(&FAR.nodes());
        recover_from(&mut cluster, HOME.leader, CopyState::Damaged, &near)?;
        save(&mut cluster, HOME.follower, put(id, "new"))?;

        cluster.world.reconnect_all();
        cluster.await_healthy()?;
        assert_eq!(data_or_error(cluster.read(FAR.follower, get_fresh(id))?), "new");
        Ok(())
    })
}

/// The first recovery's only surviving replica is away while the second is made, and both acknowledge a write.
#[test]
fn an_absent_replica_of_an_abandoned_sibling_stops_the_shard_and_can_then_be_discarded() -> Checked {
    in_each_format(|format| {
        let (mut cluster, id) = lose_shard(format)?;
        let (all, near) = (cluster.world.nodes(), cluster.world.others(&FAR.nodes()));
        recover_from(&mut cluster, HOME.leader, CopyState::Damaged, &near)?;
        save(&mut cluster, HOME.follower, put(id, "abandoned"))?;

        near.iter().for_each(|&node| cluster.world.cut_power(node));
        wipe(&mut cluster, &[NEAR.leader])?;
        cluster.world.reconnect_all();
        recover_from(&mut cluster, FAR.leader, CopyState::Damaged, &FAR.nodes())?;
        save(&mut cluster, FAR.follower, put(id, "kept"))?;

        cluster.world.heal()?;
        assert_refuses(&mut cluster, id)?;
        recover_from(&mut cluster, FAR.leader, CopyState::Live, &all)?;
        cluster.await_healthy()?;
        assert_eq!(data_or_error(cluster.read(HOME.follower, get_fresh(id))?), "kept");

        let copies = cluster.world.copies(HOME.leader, SHARD)?;
        let abandoned = copies.iter().find(|copy| copy.state == CopyState::Superseded).expect("it is kept");
        cluster.discard(HOME.leader, abandoned)?;
        assert_eq!(cluster.world.copies(HOME.leader, SHARD)?.len(), 1);
        Ok(())
    })
}

/// The second branch is joined, lost and recovered again, so it counts more recoveries. None of its operators has seen the first.
#[test]
fn a_branch_that_is_recovered_twice_does_not_supersede_a_sibling_that_no_operator_has_seen() -> Checked {
    let (mut cluster, id) = lose_shard(Format::EXACT)?;
    let (all, near) = (cluster.world.nodes(), cluster.world.others(&FAR.nodes()));
    recover_from(&mut cluster, HOME.leader, CopyState::Damaged, &near)?;
    save(&mut cluster, HOME.follower, put(id, "unseen"))?;

    near.iter().for_each(|&node| cluster.world.cut_power(node));
    wipe(&mut cluster, &[NEAR.leader])?;
    cluster.world.reconnect_all();
    let reachable = [FAR.leader, FAR.follower, NEAR.leader];
    for round in 0..2 {
        if round > 0 {
            [FAR, NEAR].into_iter().for_each(|it| flip_bit_in_object(&mut cluster, it.leader, id));
            cluster.run_for(5 * SECOND)?;
        }
        recover_from(&mut cluster, FAR.leader, CopyState::Damaged, &reachable)?;
        save(&mut cluster, FAR.follower, put(id, round))?;
        cluster.run_for(SECOND)?;
    }

    cluster.world.heal()?;
    assert_refuses(&mut cluster, id)?;
    recover_from(&mut cluster, HOME.leader, CopyState::Live, &all)?;
    cluster.await_healthy()?;
    assert_eq!(data_or_error(cluster.read(FAR.follower, get_fresh(id))?), "unseen");
    Ok(())
}

/// No copy of the first recovery is left for the third's operator to see, but the second's operator has given it up.
#[test]
fn a_replica_follows_a_history_that_supersedes_its_own_through_another() -> Checked {
    in_each_format(|format| {
        let (mut cluster, id) = lose_shard(format)?;
        let (all, near) = (cluster.world.nodes(), cluster.world.others(&FAR.nodes()));
        cluster.world.reconnect_all();
        recover_from(&mut cluster, HOME.leader, CopyState::Damaged, &all)?;
        FAR.nodes().into_iter().for_each(|node| cluster.world.kill(node));
        for round in 0..2 {
            [HOME, NEAR].into_iter().for_each(|it| flip_bit_in_object(&mut cluster, it.leader, id));
            cluster.run_for(5 * SECOND)?;
            recover_from(&mut cluster, HOME.leader, CopyState::Damaged, &near)?;
            save(&mut cluster, HOME.follower, put(id, round))?;
            cluster.run_for(SECOND)?;
            for (node, copy) in cluster.list_copies(SHARD, &near)? {
                if copy.state == CopyState::Superseded {
                    cluster.discard(node, &copy)?;
                }
            }
        }
        cluster.world.heal()?;
        cluster.await_healthy()?;
        assert_eq!(data_or_error(cluster.read(FAR.follower, get_fresh(id))?), "1");
        Ok(())
    })
}
