//! Nodes that stay away in a cluster that has been told to forget them, while the leaders run the real controller.

use liana_follower::StreamPolicy;
use liana_model::cluster::{AbsenteeStep, ClusterSpec, Edit, Role, Survive};
use liana_model::{Id, NodeId};
use liana_sim::world::{Proofs, Setup};
use liana_sim::{Checked, Cluster, MS, SECOND};

use crate::damage_fixtures::*;
use crate::fixtures::*;

const FORGET_AFTER_SECONDS: u32 = 10;

fn start_with(mut spec: ClusterSpec, forget_after_seconds: Option<u32>) -> Checked<(Cluster, Id)> {
    spec.controller.forget_after_seconds = forget_after_seconds;
    start_in(Setup { spec, ..three_regions() })
}

fn start_in(mut setup: Setup) -> Checked<(Cluster, Id)> {
    setup.proofs = Proofs::None;
    setup.leader.runs_controller = true;
    let (mut cluster, id) = start_cluster(setup)?;
    let follower = cluster.world.tier(Role::Follower)[0];
    save(&mut cluster, follower, put(id, "first"))?;
    cluster.run_for(3 * SECOND)?;
    cluster.clients.allow_failures();
    Ok((cluster, id))
}

fn start() -> Checked<(Cluster, Id)> {
    start_with(three_regions().spec, Some(FORGET_AFTER_SECONDS))
}

fn await_forgotten(cluster: &mut Cluster, nodes: &[NodeId]) -> Checked {
    let is_done = |cluster: &Cluster| nodes.iter().all(|&it| cluster.world.topology().is_forgotten(it));
    assert!(cluster.run_until(25 * SECOND, is_done)?, "{:?}", cluster.world.topology().changes());
    cluster.run_for(3 * SECOND)
}

fn await_return(cluster: &mut Cluster) -> Checked {
    let is_done = |cluster: &Cluster| cluster.world.topology().absentees().muted.is_empty();
    assert!(cluster.run_until(5 * SECOND, is_done)?);
    Ok(())
}

/// Whether every shard takes writes after all the other nodes have lost their power.
fn serves_after_power_cut(cluster: &mut Cluster, absent: &[NodeId], id: Id) -> Checked<bool> {
    let others = cluster.world.others(absent);
    others.iter().for_each(|&node| cluster.world.cut_power(node));
    others.iter().try_for_each(|&node| cluster.world.start(node))?;
    cluster.run_for(8 * SECOND)?;
    let follower = cluster.world.tier(Role::Follower).into_iter().find(|it| !absent.contains(it)).unwrap();
    let data = cluster.world.now();
    let is_saved = cluster.write(follower, put(id, data))?.code().is_none();
    Ok(is_saved && cluster.world.topology().shards().all(|shard| cluster.world.primary_of(shard).is_some()))
}

#[test]
fn by_default_no_node_is_forgotten_and_no_vote_lapses() -> Checked {
    let (mut cluster, id) = start_with(three_regions().spec, None)?;
    let absent = [FAR.leader, FAR.follower];
    absent.iter().for_each(|&node| cluster.world.kill(node));
    cluster.run_for(60 * SECOND)?;
    assert_eq!(cluster.world.topology().group(SHARD).voters.len(), 3);
    assert!(!serves_after_power_cut(&mut cluster, &absent, id)?);
    Ok(())
}

#[test]
fn a_power_cut_does_not_wait_for_forgotten_nodes_and_they_get_their_places_back() -> Checked {
    let by_region = |regions, leaders, copies| ClusterSpec {
        shards: 5,
        copies,
        ..ClusterSpec::uniform(regions, leaders, 1, Survive::Region)
    };
    let by_node = |regions| ClusterSpec { shards: 4, ..ClusterSpec::uniform(regions, 3, 1, Survive::Node) };
    // Each cluster loses these nodes, counted from its last: a follower, a leader, or a whole region.
    let cases = [
        (by_region(3, 1, 1), 0..1),
        (by_region(3, 1, 1), 1..2),
        (by_region(3, 1, 1), 0..2),
        (by_region(5, 1, 1), 0..2),
        (by_region(3, 2, 2), 0..3),
        (by_node(1), 1..2),
        (by_node(2), 1..2),
    ];
    for (spec, from_last) in cases {
        let absent = Vec::from_iter(from_last.map(|at| (spec.nodes.len() - 1 - at) as NodeId));
        let (mut cluster, id) = start_with(spec, Some(FORGET_AFTER_SECONDS))?;
        let usual = cluster.world.topology().group(SHARD).voters.len();
        absent.iter().for_each(|&node| cluster.world.kill(node));
        cluster.run_for(u64::from(FORGET_AFTER_SECONDS - 1) * SECOND)?;
        assert!(cluster.world.topology().absentees().muted.is_empty());
        await_forgotten(&mut cluster, &absent)?;
        let warnings = cluster.world.status(&cluster.world.others(&absent)).warnings;
        assert!(!warnings.iter().any(|it| it.contains("reboot now")), "{warnings:?}");
        assert!(serves_after_power_cut(&mut cluster, &absent, id)?, "without {absent:?}");

        absent.iter().try_for_each(|&node| cluster.world.start(node))?;
        await_return(&mut cluster)?;
        let is_whole = |cluster: &Cluster| {
            let config = cluster.world.topology();
            config.moving().count() == 0 && config.shards().all(|it| config.group(it).voters.len() == usual)
        };
        assert!(cluster.run_until(30 * SECOND, is_whole)?);
        absent.iter().for_each(|&node| cluster.world.kill(node));
        assert!(!serves_after_power_cut(&mut cluster, &absent, id)?, "they are awaited again");
    }
    Ok(())
}

#[test]
fn the_time_away_outlasts_a_change_of_controller() -> Checked {
    let (mut cluster, _) = start()?;
    cluster.world.kill(FAR.follower);
    cluster.run_for(9 * SECOND)?;
    let controller = cluster.world.primary_of(cluster.world.topology().catalog_shard()).unwrap();
    cluster.world.kill(controller);
    assert!(cluster.run_until(10 * SECOND, |cluster| cluster.world.topology().is_forgotten(FAR.follower))?);
    Ok(())
}

#[test]
fn old_disks_serve_nothing_although_the_only_witness_of_their_loss_is_forgotten() -> Checked {
    let (mut cluster, id) = start()?;
    let old = back_up(&cluster, &VOTERS);
    save(&mut cluster, FAR.follower, put(id, "lost"))?;
    cluster.world.isolate(&[FAR.follower]);
    await_forgotten(&mut cluster, &[FAR.follower])?;
    cluster.world.renew_cluster_files();
    let others = cluster.world.others(&[FAR.follower]);
    others.iter().for_each(|&node| cluster.world.kill(node));
    restore_old_disks(&mut cluster, old)?;
    others.iter().try_for_each(|&node| cluster.world.start(node))?;
    cluster.run_for(20 * SECOND)?;
    assert_eq!(data_or_error(cluster.read(HOME.follower, get_fresh(id))?), "UNAVAILABLE");
    assert!(cluster.lost_shards(&VOTERS).contains(&SHARD));
    Ok(())
}

/// [`FAR`]'s leader is forgotten, and learns of a write from its follower. Every other node then loses that write, and is started
/// again. Only the nodes `in_reach` can talk to that leader.
fn lose_write_that_a_forgotten_leader_knows_of(
    in_reach: &[NodeId],
    stream_policy: StreamPolicy,
) -> Checked<(Cluster, Id)> {
    let mut setup = Setup { stream_policy, ..three_regions() };
    setup.spec.controller.forget_after_seconds = Some(FORGET_AFTER_SECONDS);
    let (mut cluster, id) = start_in(setup)?;
    cluster.world.isolate(&[FAR.leader]);
    connect_to_witness(&mut cluster, &[FAR.follower]);
    await_forgotten(&mut cluster, &[FAR.leader])?;
    let old = back_up(&cluster, &[HOME.leader, NEAR.leader]);
    save(&mut cluster, FAR.follower, put(id, "lost"))?;
    cluster.run_for(3 * SECOND)?;
    cluster.world.isolate(&[FAR.leader]);
    let others = cluster.world.others(&[FAR.leader]);
    others.iter().for_each(|&node| cluster.world.kill(node));
    restore_old_disks(&mut cluster, old)?;
    others.iter().try_for_each(|&node| cluster.world.start(node))?;
    connect_to_witness(&mut cluster, in_reach);
    Ok((cluster, id))
}

fn connect_to_witness(cluster: &mut Cluster, nodes: &[NodeId]) {
    cluster.world.reconnect(&[FAR.leader], nodes);
    cluster.world.reconnect(nodes, &[FAR.leader]);
}

fn assert_never_serves(cluster: &mut Cluster, id: Id) -> Checked {
    for _ in 0..10 {
        let shown = data_or_error(cluster.read(HOME.follower, get_fresh(id))?);
        assert_eq!(shown, "UNAVAILABLE", "the defect: the old disks serve");
        cluster.run_for(SECOND)?;
    }
    assert!(cluster.lost_shards(&[HOME.leader, NEAR.leader]).contains(&SHARD));
    Ok(())
}

#[test]
fn old_disks_serve_nothing_while_any_follower_can_reach_a_forgotten_witness() -> Checked {
    // The last follower has no reason of its own to ask a remote replica about the shard.
    let (all, on_demand) = (StreamPolicy::AllShards, StreamPolicy::OnDemand { linger: 60_000 });
    for (follower, policy) in [(FAR.follower, all), (HOME.follower, all), (NEAR.follower, on_demand)] {
        let (mut cluster, id) = lose_write_that_a_forgotten_leader_knows_of(&[follower], policy)?;
        assert_never_serves(&mut cluster, id)?;
    }
    Ok(())
}

#[test]
fn old_disks_stop_as_soon_as_a_follower_reaches_a_forgotten_witness() -> Checked {
    let (mut cluster, id) = lose_write_that_a_forgotten_leader_knows_of(&[], StreamPolicy::AllShards)?;
    cluster.run_for(15 * SECOND)?;
    connect_to_witness(&mut cluster, &[FAR.follower]);
    cluster.run_for(5 * SECOND)?;
    assert_never_serves(&mut cluster, id)
}

#[test]
#[ignore = "a known issue"]
fn old_disks_serve_nothing_although_no_node_can_reach_a_forgotten_witness() -> Checked {
    let (mut cluster, id) = lose_write_that_a_forgotten_leader_knows_of(&[], StreamPolicy::AllShards)?;
    assert_never_serves(&mut cluster, id)
}

#[test]
fn one_old_disk_from_the_time_of_a_lapse_loses_no_write_of_the_returned_voter() -> Checked {
    let (mut cluster, id) = start()?;
    cluster.world.kill(FAR.leader);
    await_forgotten(&mut cluster, &[FAR.leader])?;
    let old = back_up(&cluster, &[HOME.leader]);
    cluster.world.start(FAR.leader)?;
    cluster.run_for(20 * SECOND)?;
    cluster.world.kill(NEAR.leader);
    cluster.run_for(3 * SECOND)?;
    save(&mut cluster, HOME.follower, put(id, "kept"))?;

    cluster.world.isolate(&[FAR.leader, FAR.follower]);
    restart_with_disks(&mut cluster, old)?;
    cluster.world.start(NEAR.leader)?;
    for follower in [HOME.follower, NEAR.follower] {
        cluster.world.kill(follower);
        cluster.world.start(follower)?;
    }
    cluster.run_for(30 * SECOND)?;
    assert_eq!(data_or_error(cluster.read(HOME.follower, get_fresh(id))?), "UNAVAILABLE");
    cluster.world.reconnect_all();
    cluster.run_for(10 * SECOND)?;
    assert_eq!(data_or_error(cluster.read(HOME.follower, get_fresh(id))?), "kept");
    Ok(())
}

#[test]
fn a_forgotten_leader_learns_nothing_until_every_voter_has_saved_its_return() -> Checked {
    let spec = ClusterSpec { shards: 5, ..ClusterSpec::uniform(5, 1, 1, Survive::Region) };
    let (mut cluster, id) = start_with(spec, Some(FORGET_AFTER_SECONDS))?;
    let [.., silent, absent] = cluster.world.tier(Role::Leader)[..] else { unreachable!() };
    cluster.world.kill(absent);
    await_forgotten(&mut cluster, &[absent])?;
    cluster.world.isolate(&[silent]);
    cluster.run_for(SECOND)?;
    cluster.world.start(absent)?;
    save(&mut cluster, HOME.follower, put(id, "later"))?;
    cluster.run_for(6 * SECOND)?;
    let applied = |cluster: &Cluster| {
        let stores = cluster.world.store(absent).unwrap();
        stores.iter().find_map(|store| store.replica(SHARD)).unwrap().applied().index
    };
    let floor = cluster.world.topology().absentees().floors[usize::from(SHARD)].entry.index;
    assert!(applied(&cluster) <= floor);
    let problems = cluster.world.status(&cluster.world.others(&[silent])).problems;
    assert!(problems.iter().any(|it| it.contains("is not served yet")), "{problems:?}");

    cluster.world.reconnect_all();
    assert!(cluster.run_until(8 * SECOND, |cluster| applied(cluster) > floor)?);
    Ok(())
}

#[test]
fn a_region_that_is_cut_off_and_forgotten_keeps_answering_and_is_current_soon_after_the_heal() -> Checked {
    let (mut cluster, id) = start()?;
    cluster.world.isolate(&[FAR.leader, FAR.follower]);
    await_forgotten(&mut cluster, &[FAR.leader, FAR.follower])?;
    save(&mut cluster, HOME.follower, put(id, "second"))?;
    assert_eq!(data_or_error(cluster.read(FAR.follower, get(id))?), "first");
    cluster.world.reconnect_all();
    cluster.run_for(5 * SECOND)?;
    assert_eq!(data_or_error(cluster.read(FAR.follower, get(id))?), "second");
    Ok(())
}

#[test]
fn a_power_cut_at_any_moment_of_a_leader_s_leaving_or_return_needs_no_operator_once_it_runs() -> Checked {
    for delay in (0..3000).step_by(500) {
        let (mut cluster, id) = start()?;
        cluster.world.kill(FAR.leader);
        assert!(cluster.run_until(20 * SECOND, |cluster| cluster.world.topology().is_muted(FAR.leader))?);
        cluster.run_for(delay * MS)?;
        assert!(serves_after_power_cut(&mut cluster, &[], id)?, "{delay} ms after the muting");

        cluster.world.kill(FAR.leader);
        await_forgotten(&mut cluster, &[FAR.leader])?;
        cluster.world.start(FAR.leader)?;
        cluster.run_for(delay * MS)?;
        assert!(serves_after_power_cut(&mut cluster, &[], id)?, "{delay} ms after the return");
    }
    Ok(())
}

/// No controller runs, so the receiver never counts as away, and its copy takes for ever.
#[test]
fn a_lapsed_vote_comes_back_while_another_voters_copy_is_being_built() -> Checked {
    let spec = ClusterSpec { shards: 3, ..ClusterSpec::uniform(3, 2, 1, Survive::Region) };
    let (mut cluster, id) = start_cluster(Setup { spec, ..three_regions() })?;
    cluster.clients.allow_failures();
    let config = cluster.world.topology().clone();
    let [home, near, far] = config.group(SHARD).voters[..] else { unreachable!() };
    let step = |step| Edit::Absentees(step, [far].into());
    reconfigure(&mut cluster, &[Edit::Away(far, 0), step(AbsenteeStep::Mute)], 10 * SECOND)?;
    assert_eq!(cluster.world.topology().group(SHARD).voters, [home, near]);

    let to = config.present_in(config.region_of(near), Role::Leader).find(|&it| it != near).unwrap();
    cluster.world.isolate(&[to]);
    let edits = [Edit::Move { shard: SHARD, from: near, to }, step(AbsenteeStep::Unmute), Edit::Back(far)];
    let edited = cluster.world.topology().edited(&edits).unwrap().unwrap();
    let redirected = edited.next_step(&Default::default(), 0).unwrap();
    assert_eq!(redirected.group(SHARD).voters, [home, to, far]);
    let follower = cluster.world.tier(Role::Follower)[0];
    for config in [edited, redirected] {
        assert_eq!(cluster.admin(follower, &[b"CONFIG.SET", &config.encode()])?.code(), None);
        cluster.run_for(4 * SECOND)?;
    }
    cluster.world.kill(near);
    cluster.run_for(5 * SECOND)?;
    save(&mut cluster, follower, put(id, "after"))
}

#[test]
#[ignore = "a known issue"]
fn a_forgotten_leader_that_returns_makes_a_majority_with_one_of_the_two_voters() -> Checked {
    let (mut cluster, id) = start()?;
    cluster.world.isolate(&[FAR.leader]);
    await_forgotten(&mut cluster, &[FAR.leader])?;
    save(&mut cluster, HOME.follower, put(id, "second"))?;
    cluster.world.kill(NEAR.leader);
    cluster.world.reconnect_all();
    cluster.run_for(60 * SECOND)?;
    let reply = cluster.write(HOME.follower, put(id, "third"))?;
    assert_eq!(reply.code(), None, "the defect: two of three leaders run, and take no write");
    Ok(())
}
