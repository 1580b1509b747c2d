//! Leaders that lose their disks go back to the cluster config in their files, which lacks the nodes added since.

use liana_model::cluster::Role;
use liana_model::recovery::CopyState;
use liana_sim::{Checked, SECOND, add_node};

use crate::damage_fixtures::*;
use crate::fixtures::*;

#[test]
fn leaders_that_have_all_lost_the_config_get_it_from_the_followers_so_a_new_follower_refuses_too() -> Checked
{
    let (mut cluster, id) = start_cluster(three_regions())?;
    let add = add_node(cluster.world.topology(), 0, Role::Follower);
    reconfigure(&mut cluster, &[add], 20 * SECOND)?;
    let new_follower = *cluster.world.tier(Role::Follower).last().unwrap();
    save(&mut cluster, new_follower, put(id, "lost"))?;
    assert_eq!(data_or_error(cluster.read(new_follower, get(id))?), "lost");

    wipe(&mut cluster, &VOTERS)?;
    assert_refuses(&mut cluster, id)?;

    recover_all(&mut cluster, HOME.leader, CopyState::Rebuilding)?;
    save(&mut cluster, new_follower, put(id, "recovered"))
}
