//! A replica that has restarted answers nothing until it has caught up, or until a follower confirms that its
//! disk is not an old one.

use liana_follower::StreamPolicy;
use liana_model::Id;
use liana_model::cluster::{ClusterSpec, Survive};
use liana_sim::world::Setup;
use liana_sim::{Checked, Cluster, MS, SECOND};
use liana_store::engine::MemoryEngine;

use crate::fixtures::*;

/// Kills the far region, and then changes an object from "before" to "during".
fn far_region_down() -> Checked<(Cluster, Id)> {
    let (mut cluster, id) = start_cluster(three_regions())?;
    save(&mut cluster, HOME.follower, put(id, "before"))?;
    cluster.run_for(2 * SECOND)?;
    FAR.nodes().into_iter().for_each(|node| cluster.world.kill(node));
    cluster.run_for(20 * SECOND)?;
    save(&mut cluster, HOME.follower, put(id, "during"))?;
    Ok((cluster, id))
}

#[test]
fn a_restarted_replica_does_not_serve_its_old_copy_while_the_other_voters_are_paused() -> Checked {
    let (mut cluster, id) = far_region_down()?;
    [HOME.leader, NEAR.leader].into_iter().for_each(|node| cluster.world.pause(node));
    FAR.nodes().into_iter().try_for_each(|node| cluster.world.start(node))?;
    cluster.run_for(5100 * MS)?;

    let client = cluster.connect(FAR.follower);
    let read = cluster.send_read(client, get(id));
    cluster.keep_reply(read);
    cluster.run_for(300 * MS)?;
    [HOME.leader, NEAR.leader].into_iter().for_each(|node| cluster.world.resume(node));
    let answer = data_or_error(cluster.reply(read)?);
    assert!(["during", "OVERLOADED"].contains(&answer.as_str()), "{answer}");
    Ok(())
}

/// A commit index is not synced, so after a power cut the last write is in every log, but is applied nowhere.
fn just_elected_after_a_power_cut() -> Checked<(Cluster, Id)> {
    let (mut cluster, id) = start_cluster(three_regions())?;
    save(&mut cluster, HOME.follower, put(id, "overwritten"))?;
    save(&mut cluster, HOME.follower, put(id, "last"))?;
    let nodes = cluster.world.nodes();
    nodes.iter().for_each(|&node| cluster.world.cut_power(node));
    nodes.iter().try_for_each(|&node| cluster.world.start(node))?;

    assert!(cluster.run_until(5 * SECOND, |cluster| cluster.world.primary_of(SHARD).is_some())?);
    Ok((cluster, id))
}

#[test]
fn a_restarted_replica_that_wins_an_election_applies_its_log_before_it_answers() -> Checked {
    let (mut cluster, id) = just_elected_after_a_power_cut()?;
    let others = cluster.world.others(&HOME.nodes());
    others.iter().for_each(|&node| cluster.world.pause(node));
    cluster.run_for(300 * MS)?;
    let client = cluster.connect(HOME.follower);
    let read = cluster.send_read(client, get(id));
    cluster.keep_reply(read);
    cluster.run_for(300 * MS)?;
    others.iter().for_each(|&node| cluster.world.resume(node));
    assert_eq!(data_or_error(cluster.reply(read)?), "last");
    Ok(())
}

/// Such a primary is not current, but a region that is cut off would fall back to it if it were only behind.
#[test]
fn a_restarted_replica_that_is_cut_off_as_it_wins_an_election_answers_nothing() -> Checked {
    let (mut cluster, id) = just_elected_after_a_power_cut()?;
    assert_eq!(cluster.world.primary_of(SHARD), Some(HOME.leader));
    cluster.world.isolate(&HOME.nodes());
    cluster.run_for(10 * SECOND)?;
    assert_eq!(data_or_error(cluster.read(HOME.follower, get(id))?), "UNAVAILABLE");

    cluster.world.reconnect_all();
    cluster.run_for(10 * SECOND)?;
    assert_eq!(data_or_error(cluster.read(HOME.follower, get(id))?), "last");
    Ok(())
}

#[test]
fn a_restarted_region_that_is_cut_off_answers_nothing_however_many_reads_come() -> Checked {
    let (mut cluster, id) = far_region_down()?;
    cluster.world.isolate(&FAR.nodes());
    FAR.nodes().into_iter().try_for_each(|node| cluster.world.start(node))?;
    cluster.run_for(3100 * MS)?;

    let client = cluster.connect(FAR.follower);
    let failed = cluster.clients.counts.failed;
    let last = (0..12_000).map(|_| cluster.send_read(client, get(id))).last().expect("some were sent");
    assert_eq!(data_or_error(cluster.reply(last)?), "UNAVAILABLE");
    assert_eq!(cluster.clients.counts.failed, failed + 12_000);
    Ok(())
}

#[test]
fn a_follower_that_restarts_alone_in_a_network_partition_refuses_nothing_however_many_reads_come() -> Checked
{
    let (mut cluster, id) = start_cluster(three_regions())?;
    save(&mut cluster, FAR.follower, put(id, "before"))?;
    cluster.world.isolate(&FAR.nodes());
    cluster.world.kill(FAR.follower);
    cluster.run_for(5 * SECOND)?;
    cluster.world.start(FAR.follower)?;

    let client = cluster.connect(FAR.follower);
    let failed = cluster.clients.counts.failed;
    let last = (0..12_000).map(|_| cluster.send_read(client, get(id))).last().expect("some were sent");
    assert_eq!(data_or_error(cluster.reply(last)?), "before");
    assert_eq!(cluster.clients.counts.failed, failed);
    Ok(())
}

/// The follower has had the write on its stream, at one of the moments between two heartbeats.
#[test]
fn a_disk_that_lacks_only_a_write_since_the_last_heartbeat_does_not_pass_for_intact() -> Checked {
    for wait in (0..250).step_by(50) {
        let (mut cluster, id) = start_cluster(three_regions())?;
        save(&mut cluster, FAR.follower, put(id, "old"))?;
        cluster.run_for(SECOND + wait * MS)?;
        let old_disk = cluster.world.back_up(FAR.leader);
        save(&mut cluster, FAR.follower, put(id, "new"))?;
        cluster.run_for(10 * MS)?;

        cluster.clients.allow_failures();
        cluster.world.isolate(&FAR.nodes());
        cluster.world.swap_disk(FAR.leader, old_disk);
        cluster.world.start(FAR.leader)?;
        cluster.run_for(10 * SECOND)?;
        assert_eq!(data_or_error(cluster.read(FAR.follower, get(id))?), "UNAVAILABLE");
    }
    Ok(())
}

#[test]
fn a_leader_that_comes_back_in_a_network_partition_answers_from_its_own_disk_and_not_from_an_old_one()
-> Checked {
    let on_demand = StreamPolicy::OnDemand { linger: 5000 };
    for (stream_policy, is_old) in
        [StreamPolicy::AllShards, on_demand].into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        let (mut cluster, id) = start_cluster(Setup { stream_policy, ..three_regions() })?;
        save(&mut cluster, HOME.follower, put(id, "old"))?;
        cluster.run_for(SECOND)?;
        let old_disk = cluster.world.back_up(FAR.leader);
        save(&mut cluster, HOME.follower, put(id, "new"))?;
        cluster.run_for(SECOND)?;

        cluster.world.isolate(&FAR.nodes());
        cluster.world.cut_power(FAR.leader);
        if is_old {
            cluster.world.swap_disk(FAR.leader, old_disk);
        }
        cluster.world.start(FAR.leader)?;
        cluster.run_for(5 * SECOND)?;
        assert_eq!(
            data_or_error(cluster.read(FAR.follower, get(id))?),
            if is_old { "UNAVAILABLE" } else { "new" }
        );
    }
    Ok(())
}

#[test]
fn a_disk_that_is_seconds_old_is_noticed_in_every_one_of_many_shards_that_have_no_stream() -> Checked {
    let mut setup = Setup { stream_policy: StreamPolicy::OnDemand { linger: 5000 }, ..three_regions() };
    setup.spec.shards = 300;
    let (mut cluster, _) = start_cluster(setup)?;
    cluster.run_for(8 * SECOND)?;
    let old_disk = cluster.world.back_up(FAR.leader);
    let ids = Vec::from_iter((0..300).step_by(75).flat_map(|shard| cluster.ids_on(shard).next()));
    ids.iter().try_for_each(|&id| save(&mut cluster, HOME.follower, put(id, "new")))?;
    cluster.run_for(2 * SECOND)?;

    cluster.world.isolate(&FAR.nodes());
    cluster.world.swap_disk(FAR.leader, old_disk);
    cluster.world.start(FAR.leader)?;
    for id in ids {
        assert_eq!(data_or_error(cluster.read(FAR.follower, get(id))?), "UNAVAILABLE");
    }
    Ok(())
}

#[test]
fn one_follower_that_knew_the_replica_is_enough_for_the_whole_region() -> Checked {
    let spec = ClusterSpec::uniform(3, 1, 2, Survive::Region);
    let (mut cluster, id) =
        start_cluster(Setup { spec: ClusterSpec { shards: 3, ..spec }, ..three_regions() })?;
    let [leader, restarted, _survivor] = cluster.world.region(2)[..] else {
        panic!("the region has three nodes")
    };
    save(&mut cluster, restarted, put(id, "before"))?;
    cluster.run_for(SECOND)?;

    cluster.world.isolate(&cluster.world.region(2));
    for node in [leader, restarted] {
        cluster.world.cut_power(node);
        cluster.world.start(node)?;
    }
    assert_eq!(data_or_error(cluster.read(restarted, get(id))?), "before");
    Ok(())
}

/// A restarted voter may not campaign until it has heard every leader, and has no need to dial them while it has a primary.
#[test]
fn a_restarted_voter_seeks_the_other_leaders_when_the_primary_that_it_followed_is_gone() -> Checked {
    for rank_behind in 0..3 {
        let spec = ClusterSpec { shards: 2, ..ClusterSpec::uniform(2, 3, 1, Survive::Node) };
        let (mut cluster, id) = start_cluster(Setup { spec, ..three_regions() })?;
        let mut voters = cluster.world.topology().group(SHARD).voters.clone();
        let follower = *cluster.world.region(0).last().expect("the region has a follower");
        cluster.clients.allow_failures();
        cluster.world.kill(voters.remove(rank_behind));
        cluster.run_for(5 * SECOND)?;
        save(&mut cluster, follower, put(id, "kept"))?;

        // This voter hears the primary, but stays recovering, since nothing can be committed. Only its log can then win.
        let (primary, ahead) = (voters[0], voters[1]);
        assert_eq!(cluster.world.primary_of(SHARD), Some(primary));
        cluster.world.kill(ahead);
        cluster.world.start(ahead)?;
        cluster.run_for(400 * MS)?;
        cluster.world.swap_disk(primary, MemoryEngine::default());
        cluster.world.heal()?;

        let is_elected = |cluster: &Cluster| cluster.world.primary_of(SHARD).is_some();
        assert!(cluster.run_until(10 * SECOND, is_elected)?, "the shard has no primary");
        cluster.await_healthy()?;
        assert_eq!(data_or_error(cluster.read(follower, get_fresh(id))?), "kept");
    }
    Ok(())
}
