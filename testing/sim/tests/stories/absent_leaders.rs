//! After a reboot, voters wait for every node that may show their disks to be old, until an operator excuses it.

use liana_follower::StreamPolicy;
use liana_model::cluster::{ClusterSpec, Edit, Role, Survive};
use liana_model::format::Format;
use liana_model::recovery::{CopyState, Declined};
use liana_model::{Id, NodeId, ShardId};
use liana_sim::world::{Proofs, Setup};
use liana_sim::{Checked, Cluster, MS, Operator, SECOND, add_node};

use crate::damage_fixtures::*;
use crate::fixtures::*;

fn reboot(cluster: &mut Cluster, nodes: &[NodeId]) -> Checked {
    nodes.iter().for_each(|&node| cluster.world.cut_power(node));
    nodes.iter().try_for_each(|&node| cluster.world.start(node))
}

/// Nine leaders in one region, and a shard that shares none of them with the catalog.
struct Apart {
    cluster: Cluster,
    shard: ShardId,
    voters: Vec<NodeId>,
    /// A leader that has neither.
    outsider: NodeId,
    follower: NodeId,
}

impl Apart {
    fn new() -> Checked<Apart> {
        let spec = ClusterSpec { shards: 12, ..ClusterSpec::uniform(1, 9, 1, Survive::Node) };
        let mut cluster = Cluster::ready(Setup { spec, proofs: Proofs::None, ..single_server() })?;
        cluster.clients.allow_failures();
        cluster.run_for(3 * SECOND)?;
        let topology = cluster.world.topology().clone();
        let catalog = topology.group(topology.catalog_shard());
        let shard = topology
            .shards()
            .find(|&it| topology.group(it).replicas().all(|node| !catalog.has(node)))
            .unwrap();
        let voters = topology.group(shard).voters.clone();
        let outsider = (0..9).find(|node| !voters.contains(node) && !catalog.has(*node)).unwrap();
        let follower = cluster.world.tier(Role::Follower)[0];
        Ok(Apart { cluster, shard, voters, outsider, follower })
    }

    fn elects_within(&mut self, seconds: u64) -> Checked<bool> {
        let is_primary = |cluster: &Cluster, voter| {
            cluster.world.store(voter).and_then(|it| it.replica(self.shard)).is_some_and(|it| it.is_primary())
        };
        self.cluster.run_until(seconds * SECOND, |cluster| {
            self.voters.iter().any(|&voter| is_primary(cluster, voter))
        })
    }

    fn cut_voters_off_from(&mut self, nodes: &[NodeId]) {
        self.cluster.world.block_packets(&self.voters, nodes);
        self.cluster.world.block_packets(nodes, &self.voters);
    }
}

#[test]
fn rebooted_voters_wait_for_any_absent_node_until_it_returns_or_is_excused() -> Checked {
    for is_leader in [true, false] {
        let mut it = Apart::new()?;
        let absent = if is_leader { it.outsider } else { it.follower };
        it.cluster.world.cut_power(absent);
        reboot(&mut it.cluster, &it.voters)?;
        assert!(!it.elects_within(20)?);
        let world = &it.cluster.world;
        let advice = format!("`liana reconfigure excuse {}`", world.topology().node(absent).name);
        assert!(world.status(&world.nodes()).problems.iter().any(|problem| problem.contains(&advice)));
        it.cluster.world.start(absent)?;
        assert!(it.elects_within(3)?);

        it.cluster.run_for(2 * SECOND)?;
        it.cluster.world.cut_power(absent);
        reboot(&mut it.cluster, &it.voters)?;
        assert!(!it.elects_within(10)?);
        assert_eq!(it.cluster.world.excuse(absent)?, Ok(()));
        assert!(it.elects_within(3)?);
        it.cluster.world.start(it.follower)?;
        it.cluster.run_for(2 * SECOND)?;
        let id = it.cluster.ids_on(it.shard).next().unwrap();
        save(&mut it.cluster, it.follower, put(id, "saved"))?;
    }
    Ok(())
}

#[test]
fn a_follower_that_reaches_no_voter_answers_through_another_leader() -> Checked {
    let mut it = Apart::new()?;
    it.cut_voters_off_from(&[it.follower]);
    reboot(&mut it.cluster, &it.voters)?;
    assert!(it.elects_within(5)?);
    Ok(())
}

#[test]
fn a_follower_whose_cell_is_excused_does_not_hold_up_rebooted_voters() -> Checked {
    reboot_voters_beside_excused_cell(StreamPolicy::AllShards)
}

/// Such a follower has no stream, and so no need of any leader outside its cell.
#[test]
fn an_idle_follower_whose_cell_is_excused_does_not_hold_up_rebooted_voters() -> Checked {
    reboot_voters_beside_excused_cell(StreamPolicy::OnDemand { linger: 5000 })
}

fn reboot_voters_beside_excused_cell(stream_policy: StreamPolicy) -> Checked {
    let spec =
        ClusterSpec { shards: 12, cell_size: Some(3), ..ClusterSpec::uniform(1, 9, 45, Survive::Node) };
    let mut cluster = Cluster::ready(Setup { spec, stream_policy, proofs: Proofs::None, ..single_server() })?;
    cluster.clients.allow_failures();
    cluster.run_for(3 * SECOND)?;
    let topology = cluster.world.topology().clone();
    let voters = topology.group(topology.catalog_shard()).voters.clone();
    let gone = topology.cells(0).iter().find(|cell| !cell.contains(&voters[0])).unwrap();
    gone.iter().for_each(|&leader| cluster.world.cut_power(leader));
    // Half of the followers then know no other leader that they would watch.
    let followers = Vec::from_iter(cluster.world.tier(Role::Follower).into_iter().step_by(2));
    reboot(&mut cluster, &followers)?;
    cluster.run_for(45 * SECOND)?;
    gone.iter().try_for_each(|&leader| excuse(&mut cluster, leader))?;

    let is_apart = |leader| !voters.contains(&leader) && !gone.contains(&leader);
    let shard = topology.shards().find(|&it| topology.group(it).replicas().all(is_apart)).unwrap();
    reboot(&mut cluster, &topology.group(shard).voters)?;
    assert!(cluster.run_until(20 * SECOND, |cluster| cluster.world.primary_of(shard).is_some())?);
    Ok(())
}

/// The primary keeps running, but the others may have gone on without it, and then have gone back.
#[test]
fn a_follower_s_answer_does_not_cover_voters_that_restart_afterwards() -> Checked {
    let (mut cluster, id) = start_cluster(Setup { proofs: Proofs::None, ..three_regions() })?;
    cluster.clients.allow_failures();
    reboot(&mut cluster, &VOTERS)?;
    cluster.run_for(10 * SECOND)?;
    assert_eq!(cluster.world.primary_of(SHARD), Some(HOME.leader));

    cluster.world.isolate(&[FAR.follower]);
    reboot(&mut cluster, &[NEAR.leader, FAR.leader])?;
    cluster.run_for(10 * SECOND)?;
    assert_eq!(data_or_error(cluster.read(HOME.follower, get_fresh(id))?), "UNAVAILABLE");
    cluster.world.reconnect_all();
    cluster.run_for(3 * SECOND)?;
    save(&mut cluster, HOME.follower, put(id, "saved"))
}

#[test]
fn old_disks_serve_nothing_while_the_follower_that_alone_shows_their_loss_is_cut_off() -> Checked {
    in_each_format(restore_voters_beside_cut_off_witness)
}

#[test]
#[ignore = "a known issue"]
fn old_disks_are_found_out_although_no_witness_survives() -> Checked {
    let (mut cluster, id) = start_cluster(three_regions())?;
    cluster.run_for(3 * SECOND)?;
    let old = back_up(&cluster, &VOTERS);
    save(&mut cluster, HOME.follower, put(id, "lost"))?;
    cluster.clients.allow_failures();
    let followers = cluster.world.tier(Role::Follower);
    followers.iter().for_each(|&follower| cluster.world.kill(follower));
    restore_old_disks(&mut cluster, old)?;
    followers.iter().try_for_each(|&follower| cluster.world.start(follower))?;
    cluster.run_for(20 * SECOND)?;
    assert!(cluster.lost_shards(&VOTERS).contains(&SHARD), "the defect: the old disks serve");
    Ok(())
}

fn restore_voters_beside_cut_off_witness(format: Format) -> Checked {
    let (mut cluster, id) = start_cluster(in_format(format, three_regions()))?;
    save(&mut cluster, HOME.follower, put(id, "old"))?;
    cluster.run_for(3 * SECOND)?;
    let old = back_up(&cluster, &VOTERS);
    save(&mut cluster, HOME.follower, put(id, "lost"))?;
    cluster.run_for(SECOND)?;
    cluster.clients.allow_failures();
    cluster.world.isolate(&[FAR.follower]);
    restore_old_disks(&mut cluster, old)?;
    reboot(&mut cluster, &[HOME.follower, NEAR.follower])?;
    cluster.run_for(20 * SECOND)?;
    for read in [get(id), get_fresh(id)] {
        let answer = data_or_error(cluster.read(HOME.follower, read)?);
        assert_eq!(answer, "UNAVAILABLE", "the defect: the old disks serve");
    }

    cluster.world.reconnect_all();
    cluster.run_for(5 * SECOND)?;
    assert!(cluster.lost_shards(&VOTERS).contains(&SHARD));
    assert_refuses(&mut cluster, id)
}

#[test]
fn old_disks_serve_nothing_while_the_leader_that_alone_shows_their_loss_is_cut_off_and_leaving() -> Checked {
    let (mut cluster, id) = start_cluster(Setup::standard(3, Survive::Node))?;
    let config = cluster.world.topology().clone();
    let (witness, follower) = (config.group(SHARD).learners[0], cluster.world.tier(Role::Follower)[0]);
    let mut others = cluster.world.tier(Role::Leader);
    others.retain(|&leader| leader != witness);
    cluster.run_for(SECOND)?;
    let old = back_up(&cluster, &others);
    save(&mut cluster, follower, put(id, "lost"))?;
    cluster.run_for(SECOND)?;
    cluster.clients.allow_failures();
    cluster.world.isolate(&[witness]);
    let replace =
        [add_node(&config, config.region_of(witness), Role::Leader), Edit::Remove(witness), Edit::Hold];
    reconfigure(&mut cluster, &replace, 300 * MS)?;
    assert!(cluster.world.topology().changes().leaving.contains(&witness));

    cluster.world.renew_cluster_files();
    let followers = cluster.world.tier(Role::Follower);
    followers.iter().for_each(|&node| cluster.world.kill(node));
    restore_old_disks(&mut cluster, old)?;
    followers.iter().try_for_each(|&node| cluster.world.start(node))?;
    cluster.run_for(20 * SECOND)?;
    assert_eq!(data_or_error(cluster.read(follower, get_fresh(id))?), "UNAVAILABLE");

    cluster.world.reconnect_all();
    cluster.run_for(5 * SECOND)?;
    assert!(cluster.lost_shards(&cluster.world.nodes()).contains(&SHARD));
    Ok(())
}

#[test]
fn restored_former_voters_do_not_go_on_while_the_catalog_s_later_config_is_on_its_way() -> Checked {
    let spec = ClusterSpec { shards: 8, ..ClusterSpec::uniform(2, 2, 1, Survive::Nothing) };
    let mut cluster = Cluster::ready(Setup { spec, proofs: Proofs::None, ..single_server() })?;
    cluster.clients.allow_failures();
    cluster.run_for(3 * SECOND)?;
    let first = cluster.world.topology().clone();
    let catalog_home = first.home(first.catalog_shard());
    let catalog_voter = first.group(first.catalog_shard()).voters[0];
    let shard = first
        .shards()
        .find(|&shard| first.home(shard) != catalog_home && !first.group(shard).has(catalog_voter))
        .unwrap();
    let holders: Vec<_> = first.group(shard).replicas().collect();
    let disks = back_up(&cluster, &holders);
    reconfigure(&mut cluster, &[Edit::Home(shard, catalog_home)], 25 * SECOND)?;
    assert_eq!(cluster.world.topology().home(shard), catalog_home);

    for &node in &holders {
        cluster.world.restore_cluster_file(node, first.clone());
        cluster.world.withhold_configs(node);
    }
    restart_with_disks(&mut cluster, disks)?;
    let is_primary = |cluster: &Cluster, voter| {
        cluster.world.store(voter).and_then(|it| it.replica(shard)).is_some_and(|it| it.is_primary())
    };
    let has_forked =
        |cluster: &Cluster| first.group(shard).voters.iter().any(|&voter| is_primary(cluster, voter));
    assert!(!cluster.run_until(20 * SECOND, has_forked)?);
    Ok(())
}

/// Writes an object, and cuts the power of every machine. [`FAR`]'s leader stays down.
fn power_cut_without_far_leader() -> Checked<(Cluster, Id)> {
    let (mut cluster, id) = start_cluster(Setup { proofs: Proofs::None, ..three_regions() })?;
    save(&mut cluster, HOME.follower, put(id, "before"))?;
    cluster.run_for(3 * SECOND)?;
    assert_eq!(cluster.world.excuse(FAR.leader)?, Err(Declined::LeaderIsHeard));
    assert_eq!(cluster.world.excuse(FAR.follower)?, Err(Declined::LeaderIsHeard));
    cluster.clients.allow_failures();
    cluster.world.cut_power(FAR.leader);
    let others = cluster.world.others(&[FAR.leader]);
    reboot(&mut cluster, &others)?;
    cluster.run_for(10 * SECOND)?;
    assert_eq!(cluster.world.primary_of(SHARD), None);
    Ok((cluster, id))
}

fn excuse(cluster: &mut Cluster, leader: NodeId) -> Checked {
    assert_eq!(cluster.world.excuse(leader)?, Ok(()));
    cluster.run_for(5 * SECOND)
}

#[test]
fn an_excuse_ends_the_wait_and_outlasts_a_power_cut_and_the_leader_never_votes_again() -> Checked {
    let (mut cluster, id) = power_cut_without_far_leader()?;
    excuse(&mut cluster, FAR.leader)?;
    assert_eq!(data_or_error(cluster.read(FAR.follower, get(id))?), "before");
    reboot(&mut cluster, &[HOME.leader, NEAR.leader])?;
    cluster.run_for(5 * SECOND)?;
    save(&mut cluster, FAR.follower, put(id, "after"))?;

    cluster.world.start(FAR.leader)?;
    cluster.run_for(10 * SECOND)?;
    assert_eq!(data_or_error(cluster.read(FAR.follower, get(id))?), "after");
    cluster.world.kill(NEAR.leader);
    cluster.run_for(10 * SECOND)?;
    assert_eq!(data_or_error(cluster.write(HOME.follower, put(id, "refused"))?), "UNAVAILABLE");
    Ok(())
}

#[test]
fn a_leader_that_was_down_hears_of_an_excuse_from_its_peers() -> Checked {
    let (mut cluster, id) = power_cut_without_far_leader()?;
    cluster.world.kill(HOME.leader);
    excuse(&mut cluster, FAR.leader)?;
    assert_eq!(cluster.world.primary_of(SHARD), None);
    cluster.world.start(HOME.leader)?;
    cluster.run_for(5 * SECOND)?;
    assert!(cluster.world.store(HOME.leader).unwrap().iter().all(|store| store.excused().eq([FAR.leader])));
    save(&mut cluster, HOME.follower, put(id, "after"))
}

#[test]
fn an_excused_voter_and_an_empty_one_leave_no_intact_majority() -> Checked {
    let (mut cluster, id) = power_cut_without_far_leader()?;
    wipe(&mut cluster, &[NEAR.leader])?;
    excuse(&mut cluster, FAR.leader)?;
    cluster.run_for(10 * SECOND)?;
    assert!(cluster.lost_shards(&cluster.world.nodes()).contains(&SHARD));
    assert_eq!(data_or_error(cluster.write(HOME.follower, put(id, "refused"))?), "UNAVAILABLE");
    Ok(())
}

#[test]
fn a_shard_is_recovered_although_most_of_its_voters_were_excused_and_they_can_then_be_replaced() -> Checked {
    let (mut cluster, id) = power_cut_without_far_leader()?;
    let gone = [NEAR.leader, FAR.leader];
    cluster.world.cut_power(NEAR.leader);
    cluster.run_for(5 * SECOND)?;
    gone.into_iter().try_for_each(|leader| excuse(&mut cluster, leader))?;
    wipe(&mut cluster, &gone)?;
    cluster.run_for(5 * SECOND)?;
    for shard in cluster.lost_shards(&cluster.world.nodes()) {
        let copy = find_copy(&cluster, HOME.leader, shard, CopyState::Live).unwrap();
        cluster.recover(shard, (HOME.leader, copy), &cluster.world.nodes())?;
    }
    cluster.run_for(20 * SECOND)?;
    assert_eq!(data_or_error(cluster.read(HOME.follower, get_fresh(id))?), "before");

    for leader in gone {
        let topology = cluster.world.topology();
        let add = add_node(topology, topology.region_of(leader), Role::Leader);
        reconfigure(&mut cluster, &[add, Edit::Remove(leader)], 40 * SECOND)?;
        assert!(cluster.world.topology().is_removed(leader));
    }
    save(&mut cluster, HOME.follower, put(id, "after"))
}

#[test]
fn excused_disks_do_not_vote_in_a_shard_that_was_recovered_before_the_excuse() -> Checked {
    in_each_format(excuse_voters_of_recovered_shard)
}

fn excuse_voters_of_recovered_shard(format: Format) -> Checked {
    let (mut cluster, id) = start_cluster(in_format(format, three_regions()))?;
    cluster.clients.allow_failures();
    let gone = [NEAR.leader, FAR.leader];
    cluster.world.cut_power(HOME.leader);
    wipe(&mut cluster, &gone)?;
    cluster.world.heal()?;
    cluster.run_for(10 * SECOND)?;
    recover_all(&mut cluster, HOME.leader, CopyState::Live)?;

    gone.into_iter().for_each(|leader| cluster.world.kill(leader));
    cluster.run_for(10 * SECOND)?;
    gone.into_iter().try_for_each(|leader| excuse(&mut cluster, leader))?;
    gone.into_iter().try_for_each(|leader| cluster.world.start(leader))?;
    cluster.run_for(10 * SECOND)?;
    cluster.clients.allow_failures();
    let reply = data_or_error(cluster.write(HOME.follower, put(id, "with their votes"))?);
    assert_eq!(reply, "UNAVAILABLE", "the defect: the excused disks have voted");

    [HOME.leader, NEAR.leader, FAR.leader].into_iter().for_each(|leader| cluster.world.cut_power(leader));
    cluster.world.heal()?;
    cluster.run_for(10 * SECOND)?;
    assert_eq!(data_or_error(cluster.write(HOME.follower, put(id, "after a restart"))?), "UNAVAILABLE");

    for shard in cluster.lost_shards(&cluster.world.nodes()) {
        let copy = find_copy(&cluster, HOME.leader, shard, CopyState::Live).unwrap();
        cluster.recover(shard, (HOME.leader, copy), &cluster.world.nodes())?;
    }
    cluster.run_for(20 * SECOND)?;
    save(&mut cluster, HOME.follower, put(id, "after another recovery"))?;
    Ok(())
}

#[test]
fn an_excused_sole_voter_that_returns_during_a_move_takes_no_write() -> Checked {
    let spec = ClusterSpec { shards: 4, ..ClusterSpec::uniform(2, 2, 1, Survive::Nothing) };
    let mut cluster = Cluster::ready(Setup { spec, ..single_server() })?;
    cluster.clients.allow_failures();
    let topology = cluster.world.topology().clone();
    let catalog = topology.catalog_shard();
    let voter_of = |shard| topology.group(shard).voters[0];
    let shard = topology.shards().find(|&it| !topology.group(catalog).has(voter_of(it))).unwrap();
    let mut operator = Operator::new(0, &cluster);
    operator.edits = vec![Edit::Home(shard, 1 - topology.home(shard))];
    let is_joint = |cluster: &Cluster| {
        let replica = cluster.world.store(voter_of(shard)).and_then(|store| store.replica(shard));
        replica.is_some_and(|replica| !replica.members().outgoing.is_empty())
    };
    while !is_joint(&cluster) {
        assert!(cluster.world.now() < 60 * SECOND, "the move has not begun");
        operator.act(&mut cluster)?;
        cluster.run_for(10 * MS)?;
    }
    cluster.world.kill(voter_of(shard));
    cluster.run_for(10 * SECOND)?;
    excuse(&mut cluster, voter_of(shard))?;
    cluster.world.start(voter_of(shard))?;
    cluster.run_for(20 * SECOND)?;

    let (id, follower) = (cluster.ids_on(shard).next().unwrap(), cluster.world.tier(Role::Follower)[0]);
    cluster.clients.allow_failures();
    assert_eq!(data_or_error(cluster.write(follower, put(id, "by the excused disk"))?), "UNAVAILABLE");
    Ok(())
}

#[test]
fn an_excused_disk_shows_that_the_others_were_old_and_the_shard_is_recovered_from_it() -> Checked {
    let (mut cluster, id) = start_cluster(three_regions())?;
    cluster.run_for(3 * SECOND)?;
    let old = back_up(&cluster, &[HOME.leader, NEAR.leader]);
    save(&mut cluster, HOME.follower, put(id, "only on the excused disk"))?;
    cluster.run_for(3 * SECOND)?;
    cluster.clients.allow_failures();
    cluster.world.cut_power(FAR.leader);
    restore_old_disks(&mut cluster, old)?;
    restart_followers(&mut cluster)?;
    cluster.run_for(500 * MS)?;
    excuse(&mut cluster, FAR.leader)?;
    assert!(cluster.world.primary_of(SHARD).is_some());

    cluster.world.start(FAR.leader)?;
    cluster.run_for(5 * SECOND)?;
    assert_refuses(&mut cluster, id)?;
    for shard in cluster.lost_shards(&cluster.world.nodes()) {
        let copy = find_copy(&cluster, FAR.leader, shard, CopyState::Live).unwrap();
        cluster.recover(shard, (FAR.leader, copy), &cluster.world.nodes())?;
    }
    cluster.run_for(20 * SECOND)?;
    assert!([Some(HOME.leader), Some(NEAR.leader)].contains(&cluster.world.primary_of(SHARD)));
    assert_eq!(data_or_error(cluster.read(FAR.follower, get_fresh(id))?), "only on the excused disk");
    save(&mut cluster, FAR.follower, put(id, "after"))
}

#[test]
#[ignore = "a known issue"]
fn a_write_outlasts_the_home_region_of_a_cluster_that_survives_only_a_node() -> Checked {
    let (mut cluster, id) = start_cluster(Setup::standard(2, Survive::Node))?;
    let (home, [inside, outside]) =
        (cluster.world.region(0), cluster.world.tier(Role::Follower)[..].try_into().unwrap());
    save(&mut cluster, inside, put(id, "old"))?;
    cluster.run_for(SECOND)?;
    cluster.clients.allow_failures();
    cluster.world.isolate(&home);
    save(&mut cluster, inside, put(id, "new"))?;
    home.into_iter().for_each(|node| cluster.world.destroy(node));
    cluster.run_for(10 * SECOND)?;
    assert_eq!(
        data_or_error(cluster.read(outside, get(id))?),
        "new",
        "the defect: no other region has the write"
    );
    Ok(())
}
