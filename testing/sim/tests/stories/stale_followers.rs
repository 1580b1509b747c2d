//! A follower that hears of a newer replica must not serve its stale copy, even while no replica is current.

use liana_follower::{ClientId, StreamPolicy};
use liana_model::cluster::{Role, Survive};
use liana_model::recovery::CopyState;
use liana_model::{Id, NodeId};
use liana_sim::clients::{CommandId, Read};
use liana_sim::world::{Latencies, Setup};
use liana_sim::{Checked, Cluster, MS, Micros, SECOND};
use liana_store::engine::MemoryEngine;

use crate::damage_fixtures::*;
use crate::fixtures::*;

/// The far region is cut off, and misses some writes.
pub fn far_region_behind(setup: Setup) -> Checked<(Cluster, Id)> {
    let (mut cluster, id) = start_cluster(setup)?;
    save(&mut cluster, HOME.follower, put(id, "old"))?;
    cluster.run_for(SECOND)?;
    cluster.world.isolate(&FAR.nodes());
    cluster.run_for(5 * SECOND)?;
    save(&mut cluster, HOME.follower, put(id, "new"))?;
    cluster.run_for(SECOND)?;
    Ok((cluster, id))
}

fn restart(cluster: &mut Cluster, nodes: &[NodeId]) -> Checked {
    nodes.iter().for_each(|&node| cluster.world.kill(node));
    nodes.iter().try_for_each(|&node| cluster.world.start(node))
}

/// The far region misses a write, and its disk stalls. The network then heals, but the near leader is down and the home
/// leader has restarted, together with the nodes in `restarted`. So no primary can be elected.
pub fn heal_without_a_majority(stream_policy: StreamPolicy, restarted: &[NodeId]) -> Checked<(Cluster, Id)> {
    let (mut cluster, id) = far_region_behind(Setup { stream_policy, ..three_regions() })?;
    cluster.world.set_latencies(FAR.leader, Latencies { sync: 100 * SECOND, ..three_regions().latencies });
    cluster.world.kill(NEAR.leader);
    restart(&mut cluster, &[&[HOME.leader], restarted].concat())?;
    cluster.world.reconnect_all();
    cluster.run_for(5 * SECOND)?;
    Ok((cluster, id))
}

const STREAM_POLICIES: [StreamPolicy; 2] = [StreamPolicy::AllShards, StreamPolicy::OnDemand { linger: 5000 }];

#[test]
fn a_follower_moves_to_a_newer_replica_although_another_is_silent() -> Checked {
    for stream_policy in STREAM_POLICIES {
        let (mut cluster, id) = heal_without_a_majority(stream_policy, &[])?;
        assert_eq!(data_or_error(cluster.read(FAR.follower, get(id))?), "new");
    }
    Ok(())
}

#[test]
fn a_follower_streams_from_a_newer_restarted_replica_that_it_knew_until_it_is_cut_off() -> Checked {
    let (mut cluster, id) = heal_without_a_majority(StreamPolicy::AllShards, &[HOME.follower])?;
    assert_eq!(data_or_error(cluster.read(FAR.follower, get(id))?), "new");
    assert_eq!(data_or_error(cluster.read(HOME.follower, get(id))?), "UNAVAILABLE");
    cluster.world.isolate(&FAR.nodes());
    cluster.run_for(5 * SECOND)?;
    assert_eq!(data_or_error(cluster.read(FAR.follower, get(id))?), "old");
    Ok(())
}

#[test]
fn a_follower_that_hears_of_a_newer_replica_which_may_not_answer_refuses_until_it_is_cut_off() -> Checked {
    for stream_policy in STREAM_POLICIES {
        let (mut cluster, id) = heal_without_a_majority(stream_policy, &[HOME.follower, FAR.follower])?;
        assert_eq!(data_or_error(cluster.read(FAR.follower, get(id))?), "OVERLOADED");
        assert_eq!(data_or_error(cluster.read(HOME.follower, get(id))?), "UNAVAILABLE");
        cluster.world.isolate(&FAR.nodes());
        assert_eq!(data_or_error(cluster.read(FAR.follower, get(id))?), "old");
    }
    Ok(())
}

/// No follower knew the newer replica, so only the far replica can bring the write, from the log or from a snapshot.
#[test]
fn of_two_regions_that_are_cut_off_together_one_catches_up_from_the_others_restarted_replica() -> Checked {
    for (stream_policy, log_entries) in STREAM_POLICIES.into_iter().zip([20_000, 2]) {
        let mut setup = Setup { stream_policy, ..three_regions() };
        setup.leader.store.log_entries = log_entries;
        let (mut cluster, id) = far_region_behind(setup)?;
        cluster.world.kill(NEAR.leader);
        restart(&mut cluster, &[HOME.leader, HOME.follower, FAR.follower])?;
        cluster.world.reconnect_all();
        cluster.world.isolate(&NEAR.nodes());
        cluster.world.start(NEAR.leader)?;
        cluster.run_for(5 * SECOND)?;
        assert_eq!(data_or_error(cluster.read(FAR.follower, get(id))?), "new");

        cluster.world.heal()?;
        cluster.await_healthy()?;
        cluster.audit()?;
    }
    Ok(())
}

type Disks = Vec<(NodeId, MemoryEngine)>;

/// One voter and one learner miss a write, and the other two voters die. Returns their disks from before the write.
fn voter_behind_a_learner(log_entries: usize) -> Checked<(Cluster, Id, Disks)> {
    let mut setup = Setup::standard(3, Survive::Node);
    setup.leader.store.log_entries = log_entries;
    let (mut cluster, id) = start_cluster(setup)?;
    let group = cluster.world.topology().group(SHARD).clone();
    let behind = [group.voters[2], group.learners[1]];
    let writer = cluster.world.tier(Role::Follower)[0];
    save(&mut cluster, writer, put(id, "old"))?;
    cluster.run_for(SECOND)?;
    cluster.world.isolate(&behind);
    let old_disks = back_up(&cluster, &group.voters[..2]);
    cluster.run_for(4 * SECOND)?;
    save(&mut cluster, writer, put(id, "new"))?;
    cluster.run_for(SECOND)?;
    behind.into_iter().for_each(|node| cluster.world.break_all_connections(node));
    group.voters[..2].iter().for_each(|&node| cluster.world.kill(node));
    restart(&mut cluster, &[group.learners[0]])?;
    restart_followers(&mut cluster)?;
    cluster.world.reconnect_all();
    Ok((cluster, id, old_disks))
}

/// The shard's log is short enough for a snapshot in the second case.
const LOG_LENGTHS: [usize; 2] = [20_000, 2];

#[test]
fn a_voter_that_is_cut_off_with_a_restarted_learner_serves_the_learners_writes() -> Checked {
    for log_entries in LOG_LENGTHS {
        let (mut cluster, id, _) = voter_behind_a_learner(log_entries)?;
        cluster.world.isolate(&cluster.world.region(2));
        cluster.run_for(8 * SECOND)?;
        let reader = cluster.world.tier(Role::Follower)[0];
        assert_eq!(data_or_error(cluster.read(reader, get(id))?), "new");

        // The voter must be able to win again, once a primary has given it more.
        cluster.world.heal()?;
        cluster.await_healthy()?;
        let voters = cluster.world.topology().group(SHARD).voters.clone();
        cluster.world.isolate(&[voters[1]]);
        save(&mut cluster, reader, put(id, "newer"))?;
        cluster.world.break_all_connections(voters[1]);
        cluster.world.kill(voters[0]);
        cluster.world.reconnect_all();
        assert!(cluster.run_until(5 * SECOND, |it| it.world.primary_of(SHARD) == Some(voters[2]))?);
    }
    Ok(())
}

#[test]
fn a_learner_catches_up_from_a_learner_but_a_restarted_voter_does_not() -> Checked {
    let (mut cluster, ..) = voter_behind_a_learner(LOG_LENGTHS[0])?;
    let group = cluster.world.topology().group(SHARD).clone();
    restart(&mut cluster, &[group.voters[2]])?;
    cluster.run_for(8 * SECOND)?;

    let version = |node| Some(cluster.world.store(node)?.replica(SHARD)?.watermark().version);
    assert_eq!(version(group.learners[1]), version(group.learners[0]));
    assert!(version(group.voters[2]) < version(group.learners[0]));
    Ok(())
}

/// Only the voter's mark shows the loss, and it must outlast a power cut.
#[test]
fn entries_that_a_voter_took_from_a_learner_still_expose_the_other_voters_old_disks() -> Checked {
    for (log_entries, loses_power) in LOG_LENGTHS.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let (mut cluster, id, old_disks) = voter_behind_a_learner(log_entries)?;
        let voter = cluster.world.topology().group(SHARD).voters[2];
        cluster.run_for(8 * SECOND)?;
        if loses_power {
            cluster.world.cut_power(voter);
            cluster.world.start(voter)?;
        }
        restore_old_disks(&mut cluster, old_disks)?;
        cluster.run_for(2 * SECOND)?;
        assert_refuses(&mut cluster, id)?;

        recover_all(&mut cluster, voter, CopyState::Live)?;
        assert_eq!(data_or_error(cluster.read(cluster.world.tier(Role::Follower)[0], get(id))?), "new");
    }
    Ok(())
}

/// Starts [`voter_behind_a_learner`], and cuts the voter's power this long after it has begun to take the learner's entries.
fn power_cut_while_borrowing(log_entries: usize, delay: Micros) -> Checked<(Cluster, Id, Disks)> {
    let (mut cluster, id, old_disks) = voter_behind_a_learner(log_entries)?;
    let group = cluster.world.topology().group(SHARD).clone();
    let voter = group.voters[2];
    let version = |it: &Cluster, node| Some(it.world.store(node)?.replica(SHARD)?.watermark().version);
    let behind = version(&cluster, voter);
    for _ in 0..8000 {
        if version(&cluster, voter) > behind {
            break;
        }
        cluster.run_for(MS)?;
    }
    assert!(version(&cluster, voter) > behind);
    cluster.run_for(delay)?;
    cluster.world.cut_power(voter);
    cluster.world.start(voter)?;
    Ok((cluster, id, old_disks))
}

#[test]
fn a_voter_that_has_borrowed_reports_no_loss_while_one_other_voter_is_intact() -> Checked {
    for (log_entries, delay) in LOG_LENGTHS.into_iter().flat_map(|it| [(it, 0), (it, SECOND)]) {
        for (outdated, is_empty) in [(0, false), (1, false), (0, true), (1, true)] {
            let (mut cluster, id, old_disks) = power_cut_while_borrowing(log_entries, delay)?;
            let intact = old_disks[1 - outdated].0;
            let (node, disk) = old_disks.into_iter().nth(outdated).expect("there are two disks");
            restart_with_disks(
                &mut cluster,
                vec![(node, if is_empty { MemoryEngine::default() } else { disk })],
            )?;
            cluster.world.cut_power(intact);
            for second in 0..16 {
                if second == 8 {
                    cluster.world.start(intact)?;
                }
                cluster.run_for(SECOND)?;
                assert!(!cluster.lost_shards(&cluster.world.nodes()).contains(&SHARD));
            }
            cluster.await_healthy()?;
            assert_eq!(data_or_error(cluster.read(cluster.world.tier(Role::Follower)[0], get(id))?), "new");
            cluster.audit()?;
        }
    }
    Ok(())
}

#[test]
fn a_power_cut_while_a_voter_borrows_leaves_no_loss_unnamed() -> Checked {
    for log_entries in LOG_LENGTHS {
        for delay in [0, MS, 2 * MS, 5 * MS, 20 * MS, 100 * MS] {
            let (mut cluster, id, old_disks) = power_cut_while_borrowing(log_entries, delay)?;
            restore_old_disks(&mut cluster, old_disks)?;
            cluster.run_for(4 * SECOND)?;
            assert_refuses(&mut cluster, id)?;
        }
    }
    Ok(())
}

/// The far follower has cached "old", and has then read nothing from the leaders since "new" was written six seconds ago.
fn far_follower_starved() -> Checked<(Cluster, Id)> {
    let (mut cluster, id) = start_cluster(three_regions())?;
    save(&mut cluster, HOME.follower, put(id, "old"))?;
    assert_eq!(data_or_error(cluster.read(FAR.follower, get_fresh(id))?), "old");
    cluster.world.set_network_thread_is_starved(FAR.follower, true);
    cluster.run_for(3 * SECOND)?;
    save(&mut cluster, HOME.follower, put(id, "new"))?;
    cluster.run_for(6 * SECOND)?;
    Ok((cluster, id))
}

#[test]
fn a_follower_that_reads_nothing_from_the_leaders_does_not_take_that_for_a_network_partition() -> Checked {
    let (mut cluster, id) = far_follower_starved()?;
    assert_ne!(data_or_error(cluster.read(FAR.follower, get(id))?), "old");
    cluster.world.set_network_thread_is_starved(FAR.follower, false);
    assert_eq!(data_or_error(cluster.read(FAR.follower, get(id))?), "new");
    Ok(())
}

/// The cut stands for a backlog on the local connection. A remote heartbeat comes two round trips before a remote stream.
#[test]
fn the_first_heartbeat_after_a_stall_does_not_lift_the_hold_on_reads() -> Checked {
    let (mut cluster, id) = far_follower_starved()?;
    cluster.world.block_packets(&[FAR.leader], &[FAR.follower]);
    cluster.world.break_all_connections(FAR.follower);
    cluster.world.set_network_thread_is_starved(FAR.follower, false);
    assert_eq!(data_or_error(cluster.read(FAR.follower, get(id))?), "new");
    Ok(())
}

/// The cut stands for handshakes that time out, since a real one takes more iterations than a simulated one.
#[test]
fn a_follower_that_is_too_starved_to_finish_a_handshake_serves_no_stale_hit() -> Checked {
    let (mut cluster, id) = far_follower_starved()?;
    cluster.world.isolate(&[FAR.follower]);
    let mut reads = Vec::new();
    for _ in 0..8 {
        cluster.world.set_network_thread_is_starved(FAR.follower, false);
        cluster.run_for(60 * MS)?;
        cluster.world.set_network_thread_is_starved(FAR.follower, true);
        let client = cluster.connect(FAR.follower);
        let read = cluster.send_read(client, get(id));
        reads.push(cluster.keep_reply(read));
        cluster.run_for(SECOND)?;
    }
    for read in reads {
        assert_ne!(data_or_error(cluster.reply(read)?), "old");
    }
    Ok(())
}

/// Stops the far follower's network thread again and again for ten seconds. Returns the answers to a read in each stop, from
/// the fifth second on.
fn read_between_turns(cluster: &mut Cluster, id: Id, runs: Micros, stops: Micros) -> Checked<Vec<String>> {
    let (began, mut reads) = (cluster.world.now(), Vec::new());
    while cluster.world.now() < began + 10 * SECOND {
        cluster.world.set_network_thread_is_starved(FAR.follower, true);
        cluster.run_for(stops)?;
        if cluster.world.now() >= began + 5 * SECOND {
            let client = cluster.connect(FAR.follower);
            let read = cluster.send_read(client, get(id));
            reads.push(cluster.keep_reply(read));
        }
        cluster.world.set_network_thread_is_starved(FAR.follower, false);
        cluster.run_for(runs)?;
    }
    reads.into_iter().map(|read| Ok(data_or_error(cluster.reply(read)?))).collect()
}

/// The cut stands for handshakes that time out, as above.
#[test]
fn a_follower_that_is_never_long_without_the_cpu_but_seldom_has_it_serves_no_stale_hit() -> Checked {
    for stops in [450 * MS, 900 * MS, 1300 * MS] {
        let (mut cluster, id) = far_region_behind(three_regions())?;
        assert_eq!(data_or_error(cluster.read(FAR.follower, get(id))?), "old");
        cluster.world.isolate(&[FAR.follower]);
        let answers = read_between_turns(&mut cluster, id, 60 * MS, stops)?;
        // The last reads are answered once the thread runs steadily, and finds that it is cut off.
        assert_ne!(answers[0], "old");
    }
    Ok(())
}

#[test]
fn a_follower_that_often_lacks_the_cpu_still_answers_if_it_is_current_or_has_had_time_to_connect() -> Checked
{
    for stops in [450 * MS, 900 * MS, 1300 * MS] {
        let (mut cluster, id) = far_region_behind(three_regions())?;
        let answers = read_between_turns(&mut cluster, id, 600 * MS, stops)?;
        assert!(answers.iter().all(|answer| answer == "old"), "{answers:?}");

        cluster.world.heal()?;
        cluster.await_healthy()?;
        let answers = read_between_turns(&mut cluster, id, 60 * MS, stops)?;
        assert!(answers.iter().all(|answer| answer == "new"), "{answers:?}");
    }
    Ok(())
}

/// Sends 200 misses, and returns the last.
fn send_deep_pipeline(cluster: &mut Cluster, client: ClientId) -> CommandId {
    let last = cluster.ids_on(SHARD).skip(1).take(200).map(|id| cluster.send_read(client, get(id))).max();
    cluster.keep_reply(last.expect("a read was sent"))
}

#[test]
fn a_deep_pipeline_gives_up_on_a_long_hold_only_if_its_region_has_not_been_cut_off() -> Checked {
    for stream_policy in STREAM_POLICIES {
        let (mut cluster, id) = heal_without_a_majority(stream_policy, &[HOME.follower, FAR.follower])?;
        assert_eq!(data_or_error(cluster.read(FAR.follower, get(id))?), "OVERLOADED");
        let began = cluster.world.now();
        let client = cluster.connect(FAR.follower);
        for _window in 0..3 {
            let last = send_deep_pipeline(&mut cluster, client);
            assert_eq!(data_or_error(cluster.reply(last)?), "OVERLOADED");
        }
        assert!(cluster.world.now() - began < 5 * SECOND);

        cluster.world.isolate(&FAR.nodes());
        let last = send_deep_pipeline(&mut cluster, client);
        assert_eq!(data_or_error(cluster.reply(last)?), "nil");
    }
    Ok(())
}

/// The reads are held until 2.4 s after the cut. The single one shows that the leader is back in time.
#[test]
fn a_deep_pipeline_that_has_been_held_waits_for_a_leader_that_restarts_at_once() -> Checked {
    let (mut cluster, id) = heal_without_a_majority(STREAM_POLICIES[0], &[HOME.follower, FAR.follower])?;
    assert_eq!(data_or_error(cluster.read(FAR.follower, get(id))?), "OVERLOADED");
    cluster.world.isolate(&FAR.nodes());
    let (single, deep) = (cluster.connect(FAR.follower), cluster.connect(FAR.follower));
    let absent = cluster.ids_on(SHARD).find(|&other| other != id).expect("a shard has many ids");
    let only = cluster.send_read(single, get(absent));
    cluster.keep_reply(only);
    let last = send_deep_pipeline(&mut cluster, deep);
    cluster.run_for(1800 * MS)?;
    cluster.world.cut_power(FAR.leader);
    cluster.world.start(FAR.leader)?;

    assert_eq!(data_or_error(cluster.reply(only)?), "nil");
    assert_eq!(data_or_error(cluster.reply(last)?), "nil", "the defect: the pipeline gave up");
    Ok(())
}

#[test]
fn a_deep_pipeline_does_not_give_up_on_a_replica_that_its_follower_has_not_listened_to() -> Checked {
    let (mut cluster, _) = start_cluster(three_regions())?;
    cluster.world.isolate(&FAR.nodes());
    cluster.run_for(8 * SECOND)?;
    cluster.world.set_network_thread_is_starved(FAR.follower, true);
    cluster.run_for(2 * SECOND)?;
    let client = cluster.connect(FAR.follower);
    let last = send_deep_pipeline(&mut cluster, client);
    cluster.run_for(1800 * MS)?;
    cluster.world.set_network_thread_is_starved(FAR.follower, false);
    assert_eq!(data_or_error(cluster.reply(last)?), "nil");
    Ok(())
}

/// The region's replica counts as current although its disk keeps it a moment behind the remote one.
#[test]
fn a_follower_that_returns_to_its_regions_replica_shows_no_older_version() -> Checked {
    let setup = three_regions();
    let (mut cluster, id) = start_cluster(setup.clone())?;
    cluster.world.kill(FAR.leader);
    cluster.run_for(5 * SECOND)?;
    cluster.world.set_latencies(FAR.leader, Latencies { sync: 200 * MS, ..setup.latencies });
    cluster.world.start(FAR.leader)?;

    let writer = cluster.connect(HOME.follower);
    let mut shown = Vec::new();
    for number in 0..1000 {
        let write = cluster.model.registry.register(put(id, number), false).unwrap();
        cluster.send_write(writer, write, None);
        cluster.run_for(10 * MS)?;
        // Each read has a new connection, which only the follower's watermark keeps from going back.
        shown.push(data_or_error(cluster.read(FAR.follower, get(id))?).parse::<u64>().ok());
    }
    assert!(shown.is_sorted() && shown[999] > Some(900), "{shown:?}");
    Ok(())
}

/// Packets that were lost just before the cut hold up the local replica's stream for three seconds. The first of them arrives
/// in between, so the connection is not dropped.
#[test]
fn a_region_that_is_cut_off_answers_a_wide_read_once_its_own_late_stream_has_arrived() -> Checked {
    let (mut cluster, id) = start_cluster(three_regions())?;
    save(&mut cluster, HOME.follower, put(id, "old"))?;
    cluster.clients.allow_failures();
    cluster.run_for(SECOND)?;
    for delay in [1500 * MS, 3000 * MS] {
        cluster.world.delay_next_packet(FAR.leader, FAR.follower, delay);
        cluster.run_for(270 * MS)?;
    }
    save(&mut cluster, HOME.follower, put(id, "new"))?;
    cluster.run_for(100 * MS)?;
    cluster.world.isolate(&FAR.nodes());

    let items = cluster.ids_on(SHARD).take(40).flat_map(|id| get(id).items).collect();
    let reply = cluster.read(FAR.follower, Read { items, ..get(id) })?;
    assert_eq!(reply.parts().len(), 40);
    assert_eq!(
        reply.parts().iter().find(|item| item.code().is_some()),
        None,
        "the defect: an item is refused"
    );
    Ok(())
}

/// All voters restart, so the first commit needs the far one, which needs a snapshot. Its answers to the chunks must be among
/// the packets that are delayed, so several moments are tried.
#[test]
fn a_restarted_shard_resumes_soon_after_a_snapshots_receiver_was_briefly_unheard() -> Checked {
    resume_after_delay_in_snapshot(FAR.leader, HOME.leader)
}

/// The receiver's fence then drops the chunks themselves.
#[test]
fn a_restarted_shard_resumes_soon_after_a_snapshots_sender_was_briefly_unheard() -> Checked {
    resume_after_delay_in_snapshot(HOME.leader, FAR.leader)
}

fn resume_after_delay_in_snapshot(from: NodeId, to: NodeId) -> Checked {
    for moment in (0..20).map(|step| step * 50 * MS) {
        let mut setup = three_regions();
        (setup.leader.store.log_entries, setup.leader.store.log_age) = (2, 1000);
        let (mut cluster, id) = start_cluster(setup)?;
        cluster.world.kill(FAR.leader);
        (0..40).try_for_each(|number| save(&mut cluster, HOME.follower, put(id, number)))?;
        cluster.run_for(5 * SECOND)?;
        cluster.clients.allow_failures();
        restart(&mut cluster, &[HOME.leader, NEAR.leader])?;
        cluster.world.start(FAR.leader)?;
        cluster.run_for(moment)?;
        cluster.world.delay_next_packet(from, to, 1700 * MS);
        cluster.run_for(6700 * MS)?;
        assert!(cluster.health_problem().is_none(), "the defect: stalled after {moment} µs");
    }
    Ok(())
}

/// The network heals while the remote leaders get no CPU. Their regions' followers run, so the far region is not cut off.
/// The leaders then run again, perhaps for only a tenth of the time.
#[test]
fn a_follower_serves_no_stale_copy_once_starved_remote_leaders_are_heard_again() -> Checked {
    for (stream_policy, stops) in STREAM_POLICIES.into_iter().flat_map(|it| [(it, 0), (it, 900 * MS)]) {
        let (mut cluster, id) = far_region_behind(Setup { stream_policy, ..three_regions() })?;
        let remote = [HOME.leader, NEAR.leader];
        remote.into_iter().for_each(|node| cluster.world.pause(node));
        cluster.world.reconnect_all();
        cluster.run_for(6 * SECOND)?;
        assert_ne!(data_or_error(cluster.read(FAR.follower, get(id))?), "old");

        let (resumed_at, mut reads) = (cluster.world.now(), Vec::new());
        while cluster.world.now() < resumed_at + 15 * SECOND {
            let elapsed = cluster.world.now() - resumed_at;
            for node in remote {
                match elapsed % SECOND < SECOND - stops {
                    true => cluster.world.resume(node),
                    false => cluster.world.pause(node),
                }
            }
            if elapsed >= 5 * SECOND {
                let client = cluster.connect(FAR.follower);
                let read = cluster.send_read(client, get(id));
                reads.push(cluster.keep_reply(read));
            }
            cluster.run_for(100 * MS)?;
        }
        for read in reads {
            let answer = data_or_error(cluster.reply(read)?);
            assert!(
                answer == "new" || (stops > 0 && answer == "OVERLOADED"),
                "{answer} with {stream_policy:?}, {stops}"
            );
        }
    }
    Ok(())
}
