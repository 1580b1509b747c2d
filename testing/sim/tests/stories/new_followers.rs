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
