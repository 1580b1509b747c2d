//! A follower serves a stale copy only in a network partition, and not because leaders or links are slow.

use liana_follower::StreamPolicy;
use liana_model::cluster::Survive;
use liana_model::{Id, NodeId};
use liana_sim::world::{Latencies, Proofs, Setup};
use liana_sim::{Checked, Cluster, MS, Micros, SECOND};

use crate::fixtures::*;
use crate::stale_followers::{far_region_behind, heal_without_a_majority};

/// Reads at the far follower every 100 ms for this long, each time on a new connection.
fn keep_reading(cluster: &mut Cluster, id: Id, time: Micros) -> Checked<Vec<String>> {
    keep_reading_at(cluster, FAR.follower, id, time)
}

fn keep_reading_at(cluster: &mut Cluster, follower: NodeId, id: Id, time: Micros) -> Checked<Vec<String>> {
    let mut reads = Vec::new();
    for _ in 0..time / (100 * MS) {
        let client = cluster.connect(follower);
        let read = cluster.send_read(client, get(id));
        reads.push(cluster.keep_reply(read));
        cluster.run_for(100 * MS)?;
    }
    let mut answers =
        reads.into_iter().map(|read| Ok(data_or_error(cluster.reply(read)?))).collect::<Checked<Vec<_>>>()?;
    answers.dedup();
    Ok(answers)
}

/// The far region has missed a write, and the other regions' leaders have had no CPU since the heal, five seconds ago.
fn remote_leaders_hang() -> Checked<(Cluster, Id)> {
    let (mut cluster, id) = far_region_behind(three_regions())?;
    [HOME.leader, NEAR.leader].into_iter().for_each(|node| cluster.world.pause(node));
    cluster.world.reconnect_all();
    cluster.run_for(5 * SECOND)?;
    assert_eq!(keep_reading(&mut cluster, id, 10 * SECOND)?, ["OVERLOADED"]);
    Ok((cluster, id))
}

#[test]
fn a_follower_refuses_while_remote_leaders_hang_until_its_region_is_cut_off() -> Checked {
    let (mut cluster, id) = remote_leaders_hang()?;
    cluster.world.isolate(&FAR.nodes());
    assert_eq!(keep_reading(&mut cluster, id, 10 * SECOND)?, ["old"]);
    Ok(())
}

#[test]
fn behind_a_proxy_a_follower_refuses_while_remote_leaders_hang() -> Checked {
    let (mut cluster, id) = far_region_behind(three_regions())?;
    cluster.world.dial_through_proxies();
    [HOME.leader, NEAR.leader].into_iter().for_each(|node| cluster.world.pause(node));
    cluster.world.reconnect_all();
    cluster.run_for(6 * SECOND)?;
    assert_ne!(data_or_error(cluster.read(FAR.follower, get(id))?), "old", "the defect: the read is stale");
    Ok(())
}

#[test]
fn remote_leaders_that_are_dead_hold_no_reads_although_their_regions_are_heard() -> Checked {
    let (mut cluster, id) = remote_leaders_hang()?;
    cluster.world.kill(HOME.leader);
    cluster.world.cut_power(NEAR.leader);
    assert_eq!(keep_reading(&mut cluster, id, 10 * SECOND)?, ["old"]);
    Ok(())
}

#[test]
fn a_region_all_of_whose_processes_hang_holds_no_reads_elsewhere() -> Checked {
    let (mut cluster, id) = start_cluster(three_regions())?;
    save(&mut cluster, HOME.follower, put(id, "latest"))?;
    cluster.run_for(SECOND)?;
    cluster.world.others(&FAR.nodes()).into_iter().for_each(|node| cluster.world.pause(node));
    assert_eq!(keep_reading(&mut cluster, id, 10 * SECOND)?, ["latest"]);
    Ok(())
}

/// The far region receives the same as in a partition, in which promise 7 demands this answer.
#[test]
#[ignore = "a known issue"]
fn a_follower_refuses_while_every_process_of_the_other_regions_hangs() -> Checked {
    let (mut cluster, id) = far_region_behind(three_regions())?;
    cluster.world.others(&FAR.nodes()).into_iter().for_each(|node| cluster.world.pause(node));
    cluster.world.reconnect_all();
    cluster.run_for(6 * SECOND)?;
    assert_ne!(data_or_error(cluster.read(FAR.follower, get(id))?), "old", "the defect: the read is stale");
    Ok(())
}

/// The far region has missed a write, just after which the others lost power. All has been healed for five seconds, but the
/// home leader's syncs take this long.
fn after_a_power_cut(stream_policy: StreamPolicy, sync: Micros) -> Checked<(Cluster, Id)> {
    let (mut cluster, id) = start_cluster(Setup { stream_policy, proofs: Proofs::None, ..three_regions() })?;
    save(&mut cluster, FAR.follower, put(id, "old"))?;
    cluster.run_for(SECOND)?;
    cluster.world.isolate(&FAR.nodes());
    cluster.run_for(5 * SECOND)?;
    // The next write's sync saves this one's commit index, which is above the far replica's.
    let other = cluster.ids_on(SHARD).nth(1).expect("ids do not run out");
    save(&mut cluster, HOME.follower, put(other, "earlier"))?;
    cluster.run_for(SECOND)?;
    save(&mut cluster, HOME.follower, put(id, "new"))?;
    let others = cluster.world.others(&FAR.nodes());
    others.iter().for_each(|&node| cluster.world.cut_power(node));
    cluster.world.reconnect_all();
    others.iter().try_for_each(|&node| cluster.world.start(node))?;
    cluster.world.set_latencies(HOME.leader, Latencies { sync, ..three_regions().latencies });
    cluster.run_for(5 * SECOND)?;
    Ok((cluster, id))
}

#[test]
fn a_follower_refuses_while_voters_that_have_lost_their_commit_index_are_slow_to_elect() -> Checked {
    for stream_policy in [StreamPolicy::AllShards, StreamPolicy::OnDemand { linger: 60_000 }] {
        let (mut cluster, id) = after_a_power_cut(stream_policy, 100 * SECOND)?;
        assert_eq!(keep_reading(&mut cluster, id, 5 * SECOND)?, ["OVERLOADED"]);
        cluster.world.isolate(&FAR.nodes());
        assert_eq!(keep_reading(&mut cluster, id, 5 * SECOND)?, ["old"]);
    }
    Ok(())
}

/// Three regions of three leaders and a follower, so that the shard's voters are nodes 0 to 2. The far region has an item in its
/// cache. Then a node fails in this way, and the voters reboot.
fn voters_await(stream_policy: StreamPolicy, fault: impl Fn(&mut Cluster)) -> Checked<(Cluster, Id)> {
    let setup = Setup { stream_policy, proofs: Proofs::None, ..Setup::standard(3, Survive::Node) };
    let (mut cluster, id) = start_cluster(setup)?;
    save(&mut cluster, READER, put(id, "latest"))?;
    cluster.run_for(SECOND)?;
    assert_eq!(keep_reading_at(&mut cluster, READER, id, SECOND)?, ["latest"]);
    fault(&mut cluster);
    cluster.run_for(3 * SECOND)?;
    (0..3).for_each(|voter| cluster.world.cut_power(voter));
    (0..3).try_for_each(|voter| cluster.world.start(voter))?;
    Ok((cluster, id))
}

const OTHER_LEADER: NodeId = 6;
const OTHER_FOLLOWER: NodeId = 7;
const READER: NodeId = 11;

#[test]
fn reads_are_answered_while_restarted_voters_await_a_node_that_is_down() -> Checked {
    let faults: [fn(&mut Cluster); 3] = [
        |cluster| cluster.world.kill(OTHER_LEADER),
        |cluster| cluster.world.pause(OTHER_LEADER),
        |cluster| cluster.world.kill(OTHER_FOLLOWER),
    ];
    for stream_policy in [StreamPolicy::AllShards, StreamPolicy::OnDemand { linger: 600_000 }] {
        for (number, fault) in faults.into_iter().enumerate() {
            let (mut cluster, id) = voters_await(stream_policy, fault)?;
            cluster.run_for(27 * SECOND)?;
            let answers = keep_reading_at(&mut cluster, READER, id, 30 * SECOND)?;
            assert_eq!(answers, ["latest"], "fault {number} with {stream_policy:?}");
        }
    }
    Ok(())
}

#[test]
fn a_dead_leader_that_voters_await_holds_reads_only_once_it_has_been_started() -> Checked {
    let (mut cluster, id) = voters_await(StreamPolicy::AllShards, |it| it.world.kill(OTHER_LEADER))?;
    assert_eq!(keep_reading_at(&mut cluster, READER, id, 30 * SECOND)?, ["latest"]);
    // To the others, it is slow to open its store.
    cluster.world.start(OTHER_LEADER)?;
    cluster.world.pause(OTHER_LEADER);
    cluster.run_for(5 * SECOND)?;
    assert_eq!(keep_reading_at(&mut cluster, READER, id, 5 * SECOND)?, ["OVERLOADED"]);
    Ok(())
}

/// The reader's region has missed a write, just after which the other regions lost power.
#[test]
fn a_follower_refuses_for_as_long_as_an_awaited_leader_opens_its_store() -> Checked {
    for stream_policy in [StreamPolicy::AllShards, StreamPolicy::OnDemand { linger: 600_000 }] {
        let setup = Setup { stream_policy, proofs: Proofs::None, ..Setup::standard(3, Survive::Node) };
        let (mut cluster, id) = start_cluster(setup)?;
        let writer = 3;
        save(&mut cluster, writer, put(id, "old"))?;
        cluster.run_for(SECOND)?;
        assert_eq!(keep_reading_at(&mut cluster, READER, id, SECOND)?, ["old"]);
        let far_region = [8, 9, 10, READER];
        cluster.world.isolate(&far_region);
        cluster.run_for(5 * SECOND)?;
        save(&mut cluster, writer, put(id, "new"))?;
        let rebooted = cluster.world.others(&far_region);
        rebooted.iter().for_each(|&node| cluster.world.cut_power(node));
        cluster.world.reconnect_all();
        rebooted.into_iter().try_for_each(|node| cluster.world.start(node))?;
        cluster.world.delay_opening(OTHER_LEADER);
        cluster.run_for(5 * SECOND)?;
        assert_eq!(
            keep_reading_at(&mut cluster, READER, id, 40 * SECOND)?,
            ["OVERLOADED"],
            "{stream_policy:?}"
        );
        cluster.world.resume(OTHER_LEADER);
        cluster.run_for(10 * SECOND)?;
        assert_eq!(keep_reading_at(&mut cluster, READER, id, SECOND)?, ["new"]);
    }
    Ok(())
}

#[test]
fn a_new_primary_that_has_committed_nothing_makes_no_replica_current() -> Checked {
    for sync in [1500 * MS, 2 * SECOND, 3 * SECOND] {
        let (mut cluster, id) = after_a_power_cut(StreamPolicy::AllShards, sync)?;
        let answers = keep_reading(&mut cluster, id, 30 * SECOND)?;
        assert!(!answers.contains(&"old".into()) && answers.contains(&"new".into()), "{answers:?}");
    }
    Ok(())
}

#[test]
fn repeated_gaps_on_a_link_earn_a_stale_follower_no_further_time() -> Checked {
    let (mut cluster, id) = remote_leaders_hang()?;
    for _ in 0..3 {
        cluster.world.isolate(&FAR.nodes());
        cluster.run_for(2600 * MS)?;
        cluster.world.reconnect_all();
        cluster.run_for(2 * SECOND)?;
        assert_eq!(data_or_error(cluster.read(FAR.follower, get(id))?), "OVERLOADED");
    }
    Ok(())
}

/// The follower streams from another region, and then the remote leaders hang.
#[test]
fn a_follower_that_falls_back_does_not_pass_for_up_to_date() -> Checked {
    let (mut cluster, id) = start_cluster(three_regions())?;
    save(&mut cluster, HOME.follower, put(id, "old"))?;
    cluster.run_for(SECOND)?;
    cluster.world.set_latencies(FAR.leader, Latencies { sync: 1000 * SECOND, ..three_regions().latencies });
    cluster.run_for(3 * SECOND)?;
    save(&mut cluster, HOME.follower, put(id, "new"))?;
    cluster.run_for(10 * SECOND)?;
    assert_eq!(data_or_error(cluster.read(FAR.follower, get(id))?), "new");
    cluster.run_for(SECOND)?;
    [HOME.leader, NEAR.leader].into_iter().for_each(|node| cluster.world.pause(node));
    assert_eq!(keep_reading(&mut cluster, id, 8 * SECOND)?, ["new", "OVERLOADED"]);
    Ok(())
}

/// The home and far regions are cut off together. The home replica is newer, but has restarted, and no follower knew it.
fn beside_an_unproven_replica(stream_policy: StreamPolicy, is_own_leader_down: bool) -> Checked {
    let (cluster, id) = heal_without_a_majority(stream_policy, &[HOME.follower, FAR.follower])?;
    cut_off_the_near_region(cluster, id, is_own_leader_down)
}

fn cut_off_the_near_region(mut cluster: Cluster, id: Id, is_own_leader_down: bool) -> Checked {
    assert_eq!(data_or_error(cluster.read(FAR.follower, get(id))?), "OVERLOADED");
    cluster.world.isolate(&NEAR.nodes());
    assert_eq!(keep_reading(&mut cluster, id, 4 * SECOND)?, ["old"], "the defect: the region refuses");
    if is_own_leader_down {
        cluster.world.kill(FAR.leader);
    }
    assert_eq!(keep_reading(&mut cluster, id, 6 * SECOND)?, ["old"]);

    // The near leader stays down, as one that is still opening its store.
    cluster.world.reconnect_all();
    cluster.run_for(5 * SECOND)?;
    assert!(!keep_reading(&mut cluster, id, 6 * SECOND)?.contains(&"old".into()));
    Ok(())
}

#[test]
fn a_newer_replica_that_may_not_answer_holds_no_reads_while_a_region_is_away() -> Checked {
    [false, true]
        .into_iter()
        .try_for_each(|is_down| beside_an_unproven_replica(StreamPolicy::AllShards, is_down))
}

#[test]
fn in_a_large_cluster_a_newer_replica_that_may_not_answer_holds_no_reads_while_a_region_is_away() -> Checked {
    beside_an_unproven_replica(StreamPolicy::OnDemand { linger: 5000 }, false)
}

#[test]
#[ignore = "a known issue"]
fn in_a_large_cluster_behind_proxies_a_newer_replica_holds_no_reads_while_a_region_is_away() -> Checked {
    let (mut cluster, id) =
        heal_without_a_majority(StreamPolicy::OnDemand { linger: 5000 }, &[HOME.follower, FAR.follower])?;
    cluster.world.dial_through_proxies();
    cut_off_the_near_region(cluster, id, false)
}

/// The far replica stalls, and the newer one gives no stream. Each gap in the traffic is too short for a fallback.
#[test]
fn short_gaps_beside_a_newer_replica_lift_no_hold() -> Checked {
    let (mut cluster, id) = heal_without_a_majority(StreamPolicy::AllShards, &[HOME.follower, FAR.follower])?;
    for _ in 0..5 {
        cluster.world.delay_next_packet(HOME.leader, FAR.follower, 2100 * MS);
        assert_eq!(keep_reading(&mut cluster, id, 4 * SECOND)?, ["OVERLOADED"]);
    }
    Ok(())
}

#[test]
fn a_slow_voter_holds_no_reads_in_a_region_that_is_cut_off_with_it() -> Checked {
    let (mut cluster, id) = start_cluster(Setup::standard(5, Survive::Region))?;
    save(&mut cluster, HOME.follower, put(id, "old"))?;
    cluster.run_for(SECOND)?;
    let topology = cluster.world.topology().clone();
    let voters = &topology.group(SHARD).voters;
    let own = topology.group(SHARD).replicas().last().expect("the shard has replicas");
    let (slow, own) = (voters[1], cluster.world.region(topology.region_of(own)));
    cluster.world.isolate(&[cluster.world.region(topology.region_of(slow)), own.clone()].concat());
    cluster.world.pause(slow);
    for _ in 0..10 {
        cluster.run_for(SECOND)?;
        assert_eq!(data_or_error(cluster.read(own[1], get(id))?), "old");
    }
    Ok(())
}

/// Each read waits for its connection's write, which may fail only after the follower has begun to hold reads.
#[test]
fn a_read_that_is_older_than_a_hold_is_answered() -> Checked {
    let (mut cluster, id) = start_cluster(three_regions())?;
    let other = cluster.ids_on(SHARD).nth(1).expect("ids do not run out").to_string();
    save(&mut cluster, HOME.follower, put(id, "latest"))?;
    cluster.run_for(SECOND)?;
    cluster.stop_modelling();
    [HOME.leader, NEAR.leader].into_iter().for_each(|node| cluster.world.pause(node));
    let mut reads = Vec::new();
    for _ in 0..30 {
        let client = cluster.connect(FAR.follower);
        let write = cluster.send_words(client, &["OBJ.PUT", &other, "post", ""]);
        cluster.keep_reply(write);
        let read = cluster.send_words(client, &["OBJ.GET", &id.to_string()]);
        reads.push(cluster.keep_reply(read));
        cluster.run_for(200 * MS)?;
    }
    let answers =
        reads.into_iter().map(|read| Ok(data_or_error(cluster.reply(read)?))).collect::<Checked<Vec<_>>>()?;
    // The hold begins three seconds after the pause.
    assert_eq!(answers[..14], ["latest"; 14]);
    assert_eq!(answers[16..], ["OVERLOADED"; 14]);
    Ok(())
}
