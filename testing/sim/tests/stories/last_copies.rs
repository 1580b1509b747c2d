//! No copy is given up, or deleted, while it may be the only one with some write.

use liana_model::cluster::{Edit, Role};
use liana_model::recovery::CopyState;
use liana_sim::{Checked, SECOND, add_node};

use crate::damage_fixtures::*;
use crate::fixtures::*;

#[test]
fn a_moving_shard_is_not_called_lost_while_its_intact_voter_is_out_of_reach() -> Checked {
    let (mut cluster, id) = start_cluster(voter_and_learner())?;
    save(&mut cluster, HOME.follower, put(id, "saved"))?;
    cluster.world.kill(NEAR.leader);
    reconfigure(&mut cluster, &[Edit::Home(SHARD, 1)], 5 * SECOND)?;
    assert!(cluster.world.topology().placement(SHARD).is_moving());

    cluster.world.renew_cluster_file(NEAR.leader);
    cluster.world.isolate(&[HOME.leader]);
    wipe(&mut cluster, &[NEAR.leader])?;
    cluster.run_for(10 * SECOND)?;
    assert!(cluster.world.config_at(NEAR.leader).is_some_and(|config| config.placement(SHARD).is_moving()));
    assert!(!cluster.lost_shards(&NEAR.nodes()).contains(&SHARD));
    Ok(())
}

#[test]
fn a_leader_that_was_down_through_a_move_deletes_its_replica_only_if_the_new_holders_still_have_the_shard()
-> Checked {
    for is_lost in [false, true] {
        let (mut cluster, id) = start_cluster(voter_and_learner())?;
        let shards: Vec<_> = cluster.world.topology().shards().collect();
        reconfigure(&mut cluster, &Vec::from_iter(shards.iter().map(|&it| Edit::Home(it, 0))), 20 * SECOND)?;
        save(&mut cluster, HOME.follower, put(id, "saved"))?;
        cluster.run_for(SECOND)?;
        cluster.world.kill(NEAR.leader);
        let add = add_node(cluster.world.topology(), 1, Role::Leader);
        reconfigure(&mut cluster, &[add], 20 * SECOND)?;
        let topology = cluster.world.topology().clone();
        let moved = shards.into_iter().find(|&shard| !topology.group(shard).has(NEAR.leader)).unwrap();

        if is_lost {
            wipe(&mut cluster, &Vec::from_iter(topology.group(moved).replicas()))?;
        }
        cluster.world.start(NEAR.leader)?;
        cluster.run_for(20 * SECOND)?;
        assert_eq!(cluster.world.config_at(NEAR.leader).map(|it| it.epoch()), Some(topology.epoch()));
        assert_eq!(find_copy(&cluster, NEAR.leader, moved, CopyState::Live).is_some(), is_lost);
    }
    Ok(())
}
