//! No copy is given up, or deleted, while it may be the only one with some write.

use liana_model::cluster::Edit;
use liana_sim::{Checked, SECOND};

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
