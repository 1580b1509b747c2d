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
fn a_follower_whose_leader_has_missed_a_change_gives_no_id_that_is_homed_elsewhere() -> Checked {
    for (is_new, has_key) in [(true, false), (true, true), (false, false), (false, true)] {
        let mut setup = three_regions();
        setup.spec.shards = 6;
        let (mut cluster, _) = start_cluster(setup)?;
        cluster.stop_modelling();
        cluster.clients.allow_failures();
        let first = cluster.world.topology().clone();
        let next = first.edited(&[Edit::Home(SHARD, 1)]).unwrap().expect("the home changes");
        let next = next.next_step(&Default::default(), usize::MAX).map(|moving| [next, moving]).unwrap();
        cluster.world.isolate(&FAR.nodes());
        for config in &next {
            assert_eq!(cluster.admin(HOME.follower, &[b"CONFIG.SET", &config.encode()])?.code(), None);
            cluster.run_for(SECOND)?;
        }
        cluster.run_for(5 * SECOND)?;
        assert_eq!(cluster.world.primary_of(SHARD), Some(NEAR.leader));
        if is_new {
            cluster.world.kill(FAR.follower);
            cluster.world.restore_cluster_file(FAR.follower, first.clone());
            cluster.world.start(FAR.follower)?;
            cluster.run_for(500 * MS)?;
        }
        let add = |cluster: &mut Cluster, number: u32| {
            let (client, key) = (cluster.connect(FAR.follower), format!("key-{number}"));
            let words = ["OBJ.ADD", "post", "x", "HOME", &first.regions()[0], "ONCE", &key];
            cluster.send_words(client, &words[..if has_key { 7 } else { 5 }])
        };
        cluster.world.withhold_configs(FAR.leader);
        cluster.world.withhold_configs(FAR.follower);
        cluster.world.reconnect_all();
        cluster.run_for(3 * SECOND)?;
        let adds = Vec::from_iter((0..8).map(|number| add(&mut cluster, number)));
        adds.iter().for_each(|&command| _ = cluster.keep_reply(command));
        cluster.run_for(500 * MS)?;
        cluster.world.release_configs(FAR.leader);
        cluster.world.release_configs(FAR.follower);

        for (number, command) in (0..).zip(adds) {
            let mut reply = cluster.reply(command)?;
            if reply.code() == Some("UNAVAILABLE") {
                let retry = add(&mut cluster, number);
                reply = cluster.reply(retry)?;
            }
            let [Reply::Integer(id), ..] = *reply.parts() else { panic!("{reply:?}") };
            assert_eq!(next[1].home(first.shard_of(id)), 0, "new: {is_new}, with a key: {has_key}");
        }
    }
    Ok(())
}
