//! Replicas that catch up from each other without a primary must not hide a loss.

use liana_model::cluster::{Role, Survive};
use liana_model::format::Formats;
use liana_model::history::Relation;
use liana_protocol::peer::Message;
use liana_protocol::peer::raft::GroupMessage;
use liana_sim::world::{Latencies, Setup, World};
use liana_sim::{Checked, Cluster, MS, Random, SECOND};

use crate::damage_fixtures::*;
use crate::fixtures::*;

/// Only one learner has the last writes, and the voters go back to old disks. They may write a longer branch before they lose
/// their majority. Only then can the learners be reached, so every replica is first offered a branch without a primary.
#[test]
fn no_replica_that_catches_up_from_a_peer_hides_the_writes_that_the_voters_have_lost() -> Checked {
    for seed in 0..20 {
        let mut random = Random::new(seed);
        let mut setup = Setup::standard(3, Survive::Node);
        if random.one_in(2) {
            setup.leader.store.log_entries = 2;
            setup.leader.store.log_tail_bytes = 0;
        }
        let mut cluster = Cluster::new(World::new(setup, seed));
        cluster.boot()?;
        cluster.clients.allow_failures();
        let id = cluster.ids_on(SHARD).next().expect("ids do not run out");
        let group = cluster.world.topology().group(SHARD).clone();
        let (witness, behind) = (group.learners[0], group.learners[1]);
        let followers = cluster.world.tier(Role::Follower);
        let write = |cluster: &mut Cluster, count| {
            (0..count).try_for_each(|_| cluster.write(followers[0], put(id, cluster.world.now())).map(drop))
        };
        write(&mut cluster, 1)?;
        cluster.world.isolate(&[behind]);
        let mut old_disks = Vec::new();
        for &voter in &group.voters {
            write(&mut cluster, random.in_range(0..3))?;
            old_disks.extend(back_up(&cluster, &[voter]));
        }
        write(&mut cluster, random.in_range(1..10))?;
        cluster.run_for(2 * SECOND)?;
        let lost =
            cluster.world.store(witness).and_then(|store| store.replica(SHARD)).map(|it| it.position());

        cluster.world.isolate(&[witness]);
        restore_old_disks(&mut cluster, old_disks)?;
        followers[1..].iter().for_each(|&follower| cluster.world.kill(follower));
        cluster.world.kill(followers[0]);
        cluster.world.start(followers[0])?;
        if random.one_in(2) {
            cluster.run_for(8 * SECOND)?;
            write(&mut cluster, random.in_range(0..20))?;
        }
        let down = &group.voters[..random.in_range(2..=3) as usize];
        down.iter().for_each(|&voter| cluster.world.kill(voter));
        cluster.run_for(2 * SECOND)?;
        // The learner that is behind may take the voters' branch before it hears of the other.
        if random.one_in(2) {
            cluster.world.reconnect(&[behind], &group.voters);
            cluster.world.reconnect(&group.voters, &[behind]);
            cluster.run_for(5 * SECOND)?;
        }
        cluster.world.reconnect_all();
        cluster.run_for(8 * SECOND)?;
        cluster.world.heal()?;
        cluster.run_for(10 * SECOND)?;

        assert!(cluster.lost_shards(&cluster.world.nodes()).contains(&SHARD), "with seed {seed}");
        let replica = cluster.world.store(witness).and_then(|store| store.replica(SHARD));
        let relation = replica.zip(lost).map(|(replica, lost)| replica.relation(&lost));
        assert_eq!(relation, Some(Relation::Reached), "with seed {seed}");
    }
    Ok(())
}

#[test]
fn the_messages_of_a_catch_up_are_sent_in_every_format() -> Checked {
    for format in [Formats::PREVIOUS.newest, Formats::KNOWN.newest] {
        let mut setup = three_regions();
        setup.spec.format = format;
        let (mut cluster, id) = start_cluster(setup)?;
        cluster.world.isolate(&FAR.nodes());
        save(&mut cluster, HOME.follower, put(id, "new"))?;
        cluster.run_for(5 * SECOND)?;
        [HOME.leader, HOME.follower, NEAR.leader].into_iter().for_each(|node| cluster.world.kill(node));
        cluster.world.start(HOME.leader)?;
        let latencies = Latencies { sync: 100 * SECOND, ..three_regions().latencies };
        cluster.world.set_latencies(FAR.leader, latencies);
        cluster.world.take_captured();
        cluster.world.reconnect_all();
        cluster.run_for(8 * SECOND)?;

        let mut sent = [false; 3];
        for (from, _, message) in cluster.world.take_captured() {
            match message {
                Message::Group { message: GroupMessage::SendSnapshot(order), .. } => {
                    sent[0] |= order.to == from
                }
                Message::LastReported { .. } => sent[1] |= from == FAR.leader,
                Message::Subscribe { from, at_least, .. } => sent[2] |= at_least > from.version,
                _ => {}
            }
        }
        assert_eq!(sent, [true; 3], "in {format:?}");
    }
    Ok(())
}

/// The returning leader applies far more slowly than it saves, and loses power halfway.
#[test]
fn a_leader_that_has_missed_far_more_than_its_memory_for_entries_catches_up_within_that() -> Checked {
    const MEMORY: usize = 64 << 10;
    let mut setup = three_regions();
    (setup.workers, setup.leader.store.unapplied_bytes, setup.leader.store.append_bytes) =
        (1, MEMORY, 32 << 10);
    setup.leader.store.prefetch_bytes = 0;
    let latencies = Latencies { read: 20 * MS, cached_percent: 0, ..setup.latencies };
    let (mut cluster, _) = start_cluster(setup)?;
    cluster.world.kill(FAR.leader);
    let ids = Vec::from_iter((0..2).flat_map(|shard| cluster.ids_on(shard).take(150)));
    for &id in &ids {
        save(&mut cluster, HOME.follower, put(id, format!("{id:8000}")))?;
    }
    cluster.world.set_latencies(FAR.leader, latencies);
    let applied = |cluster: &Cluster, node| {
        [0, 1].map(|shard| {
            cluster.world.store(node).and_then(|it| it.replica(shard)).map(|it| it.applied().index)
        })
    };
    let (end, mut peak) = (applied(&cluster, HOME.leader), 0);
    for goal in [end.map(|index| index.map(|it| it / 2)), end] {
        cluster.world.cut_power(FAR.leader);
        cluster.world.start(FAR.leader)?;
        let deadline = cluster.world.now() + 60 * SECOND;
        while applied(&cluster, FAR.leader).iter().zip(goal).any(|(own, goal)| *own < goal) {
            assert!(cluster.world.now() < deadline, "the leader has not caught up");
            cluster.run_for(MS)?;
            let store = cluster.world.store(FAR.leader).and_then(|it| it.of(SHARD));
            peak = peak.max(store.map_or(0, |store| store.unapplied_memory()));
        }
    }
    assert!((MEMORY / 4..3 * MEMORY).contains(&peak), "it has held {peak} bytes");
    cluster.audit()
}
