//! A follower that starts on an empty folder decides nothing by its cluster file that a later config has changed.

use liana_model::cluster::Edit;
use liana_sim::clients::Reply;
use liana_sim::{Checked, Cluster, MS, SECOND};

use crate::fixtures::*;

#[test]
fn a_new_follower_gives_ids_that_are_homed_by_the_leaders_config() -> Checked {
    let mut setup = three_regions();
    setup.spec.shards = 6;
    let (mut cluster, _) = start_cluster(setup)?;
    let first_config = cluster.world.topology().clone();
    reconfigure(&mut cluster, &[Edit::Home(SHARD, 1)], 15 * SECOND)?;
    cluster.stop_modelling();
    cluster.world.kill(HOME.follower);
    cluster.world.restore_cluster_file(HOME.follower, first_config);
    cluster.world.withhold_configs(HOME.follower);
    cluster.world.start(HOME.follower)?;
    let add = |cluster: &mut Cluster| {
        let client = cluster.connect(HOME.follower);
        cluster.send_words(client, &["OBJ.ADD", "post", "x"])
    };
    let adds = [(); 8].map(|()| add(&mut cluster));
    cluster.run_for(500 * MS)?;
    cluster.world.release_configs(HOME.follower);

    for command in adds {
        let reply = cluster.reply(command)?;
        let [Reply::Integer(id), ..] = *reply.parts() else { panic!("{reply:?}") };
        let topology = cluster.world.topology();
        assert_eq!(topology.home(topology.shard_of(id)), 0);
    }
    Ok(())
}

/// The follower's region is cut off during the change, and the adds wait for the heal.
#[test]
#[ignore = "a known issue"]
fn a_follower_whose_leader_has_missed_a_change_gives_ids_that_are_homed_by_it() -> Checked {
    let mut setup = three_regions();
    setup.spec.shards = 6;
    let (mut cluster, _) = start_cluster(setup)?;
    cluster.stop_modelling();
    cluster.clients.allow_failures();
    let first_config = cluster.world.topology().clone();
    cluster.world.isolate(&FAR.nodes());
    let next = first_config.edited(&[Edit::Home(SHARD, 1)]).unwrap().expect("the home changes");
    cluster.run_for(5 * SECOND)?;
    assert_eq!(cluster.admin(HOME.follower, &[b"CONFIG.SET", &next.encode()])?.code(), None);
    cluster.run_for(5 * SECOND)?;
    cluster.world.kill(FAR.follower);
    cluster.world.restore_cluster_file(FAR.follower, first_config.clone());
    cluster.world.start(FAR.follower)?;
    cluster.run_for(500 * MS)?;
    let add = |cluster: &mut Cluster| {
        let client = cluster.connect(FAR.follower);
        cluster.send_words(client, &["OBJ.ADD", "post", "x", "HOME", &first_config.regions()[0]])
    };
    let adds = [(); 8].map(|()| add(&mut cluster));
    cluster.run_for(200 * MS)?;
    cluster.world.reconnect_all();

    for command in adds {
        if let [Reply::Integer(id), ..] = *cluster.reply(command)?.parts() {
            assert_eq!(next.placement(next.shard_of(id)).home, 0, "the defect: the id is homed elsewhere");
        }
    }
    Ok(())
}
