//! Nodes that have missed a change of the cluster, or have forgotten it with their disks.

use liana_model::cluster::{Edit, Role, Survive};
use liana_sim::world::Setup;
use liana_sim::{Checked, SECOND, add_node};

use crate::fixtures::*;

#[test]
fn a_region_that_was_retired_while_it_was_cut_off_learns_so_within_five_seconds_of_the_heal() -> Checked {
    let (mut cluster, _) = start_cluster(Setup::standard(4, Survive::Region))?;
    cluster.world.isolate(&FAR.nodes());
    reconfigure(&mut cluster, &[Edit::RetireRegion(2)], 60 * SECOND)?;
    assert!(FAR.nodes().iter().all(|&node| cluster.world.topology().is_removed(node)));

    cluster.world.heal()?;
    cluster.run_for(5 * SECOND)?;
    assert!(FAR.nodes().iter().all(|&node| cluster.world.config_at(node).unwrap().is_removed(node)));
    Ok(())
}

#[test]
fn an_empty_leader_whose_cluster_file_names_none_of_its_peers_is_rebuilt_by_them() -> Checked {
    let (mut cluster, id) = start_cluster(three_regions())?;
    save(&mut cluster, HOME.follower, put(id, "kept"))?;
    for (region, old) in [(1, NEAR.leader), (2, FAR.leader)] {
        let add = add_node(cluster.world.topology(), region, Role::Leader);
        reconfigure(&mut cluster, &[add, Edit::Remove(old)], 30 * SECOND)?;
        cluster.world.destroy(old);
    }
    cluster.world.swap_disk(HOME.leader, Default::default());
    cluster.world.start(HOME.leader)?;
    cluster.await_healthy()?;
    assert_eq!(data_or_error(cluster.read(HOME.follower, get_fresh(id))?), "kept");
    Ok(())
}
