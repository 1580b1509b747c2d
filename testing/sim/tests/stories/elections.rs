//! Elections end quickly and do not split the vote, even over slow networks and with slow disks.

use liana_model::cluster::{Role, Survive};
use liana_model::{Id, NodeId};
use liana_sim::world::{Latencies, Setup, World};
use liana_sim::{Checked, Cluster, MS, Micros, SECOND};

use crate::fixtures::*;

#[test]
fn a_primary_that_can_send_but_not_receive_is_soon_replaced_and_later_gets_its_shard_back() -> Checked {
    for phase in 0..10 {
        let (mut cluster, _) = start_cluster(three_regions())?;
        cluster.run_for(phase * 100 * MS)?;
        let others = cluster.world.others(&HOME.nodes());
        cluster.world.block_packets(&others, &HOME.nodes());
        cluster.run_for(3 * SECOND)?;
        assert_eq!(cluster.world.primary_of(SHARD), Some(NEAR.leader), "in phase {phase}");

        cluster.world.heal()?;
        cluster.await_healthy()?;
        assert_eq!(cluster.world.primary_of(SHARD), Some(HOME.leader));
    }
    Ok(())
}

/// The home voter's election timeout is the shortest. If it starts late by just the difference, two voters
/// campaign at once.
#[test]
fn recovering_voters_do_not_split_the_vote_whenever_they_start() -> Checked {
    for lateness in (300..700).step_by(5) {
        let (mut cluster, _) = start_cluster(three_regions())?;
        [HOME, NEAR, FAR].into_iter().for_each(|region| cluster.world.kill(region.leader));
        cluster.world.start(NEAR.leader)?;
        cluster.world.start(FAR.leader)?;
        cluster.run_for(lateness * MS)?;
        cluster.world.start(HOME.leader)?;
        cluster.run_for(1700 * MS)?;
        assert!(cluster.world.primary_of(SHARD).is_some(), "home started {lateness} ms late");
    }
    Ok(())
}

#[test]
fn writes_resume_within_five_seconds_though_every_round_trip_takes_600_ms() -> Checked {
    for phase in 0..6 {
        let mut setup = three_regions();
        setup.spec.rtt_ms.iter_mut().flatten().filter(|trip| **trip > 0.0).for_each(|trip| *trip = 600.0);
        let (mut cluster, id) = start_cluster(setup)?;
        cluster.run_for(SECOND + phase * 50 * MS)?;
        cluster.world.isolate(&HOME.nodes());
        let lost_at = cluster.world.now();
        cluster.run_for(3 * SECOND)?;
        save(&mut cluster, FAR.follower, put(id, "after"))?;
        assert!(cluster.world.now() - lost_at < 5 * SECOND, "in phase {phase}");
    }
    Ok(())
}

fn set_sync_time(cluster: &mut Cluster, nodes: &[NodeId], sync: Micros) {
    let latencies = Latencies { sync, ..cluster.world.setup().latencies };
    nodes.iter().for_each(|&node| cluster.world.set_latencies(node, latencies));
}

/// Each sync takes between a quarter of the time given and all of it, and most wait for an earlier one too.
#[test]
fn voters_whose_syncs_take_seconds_elect_a_primary_and_keep_it() -> Checked {
    for (regions, seed) in [3, 5].into_iter().flat_map(|regions| (0..10).map(move |seed| (regions, seed))) {
        let mut cluster = Cluster::new(World::new(Setup::standard(regions, Survive::Region), seed));
        cluster.boot()?;
        let leaders = cluster.world.tier(Role::Leader);
        let is_slow = |node: &NodeId| seed % 2 == 0 || *node != leaders[seed as usize % regions];
        set_sync_time(&mut cluster, &leaders.iter().copied().filter(is_slow).collect::<Vec<_>>(), 2 * SECOND);
        for &node in &leaders {
            cluster.world.cut_power(node);
            cluster.world.start(node)?;
        }

        let has_primary = |cluster: &Cluster| cluster.world.primary_of(SHARD).is_some();
        assert!(cluster.run_until(12 * SECOND, has_primary)?, "{regions} regions, seed {seed}");
        let first = term(&cluster).expect("the shard has a primary");
        cluster.run_for(60 * SECOND)?;
        // The primary may move back to the home region once.
        assert!(term(&cluster).is_some_and(|term| term <= first + 1), "{regions} regions, seed {seed}");
    }
    Ok(())
}

/// If a handover is slow, the primary takes writes again, and its successor's log would then be too short to
/// win.
#[test]
fn a_primary_returns_home_in_one_election_though_syncs_take_seconds() -> Checked {
    for seed in 0..10 {
        let mut cluster = Cluster::new(World::new(three_regions(), seed));
        cluster.boot()?;
        cluster.world.kill(HOME.leader);
        cluster.run_for(4 * SECOND)?;
        let before = term(&cluster).expect("another voter has taken over");
        set_sync_time(&mut cluster, &[HOME.leader, NEAR.leader, FAR.leader], 1600 * MS);
        cluster.world.start(HOME.leader)?;

        cluster.run_for(40 * SECOND)?;
        assert_eq!((cluster.world.primary_of(SHARD), term(&cluster)), (Some(HOME.leader), Some(before + 1)));
    }
    Ok(())
}

/// The primary of five voters has been dead for a second. The disk of the next voter in rank hangs just
/// before that voter campaigns.
fn next_in_rank_hangs() -> Checked<(Cluster, Id, Vec<NodeId>)> {
    let (mut cluster, id) = start_cluster(Setup::standard(5, Survive::Region))?;
    let voters = cluster.world.topology().group(SHARD).voters.clone();
    cluster.world.kill(voters[0]);
    cluster.run_for(SECOND)?;
    set_sync_time(&mut cluster, &voters[1..2], 600 * SECOND);
    Ok((cluster, id, voters))
}

/// A power cut would make the candidate forget that vote, and it could then help another candidate to win the
/// same term.
#[test]
fn a_candidate_does_not_win_before_its_own_vote_is_saved() -> Checked {
    let (mut cluster, _, voters) = next_in_rank_hangs()?;
    assert!(!cluster.run_until(10 * SECOND, |cluster| cluster.world.primary_of(SHARD) == Some(voters[1]))?);
    Ok(())
}

#[test]
fn a_candidate_whose_disk_hangs_does_not_hold_up_the_election() -> Checked {
    let (mut cluster, id, voters) = next_in_rank_hangs()?;
    cluster.run_for(2 * SECOND)?;
    save(&mut cluster, voters[4] + 1, put(id, "after"))?;
    assert_eq!(cluster.world.primary_of(SHARD), Some(voters[2]));
    Ok(())
}

/// The next voter in rank is delayed by about its head start, so that it campaigns together with the voter
/// after it.
#[test]
fn voters_that_need_each_other_do_not_split_the_vote() -> Checked {
    for regions in [3, 5] {
        for lateness in (300..800).step_by(20) {
            let mut setup = Setup::standard(regions, Survive::Region);
            setup.spec.rtt_ms.iter_mut().flatten().filter(|trip| **trip > 0.0).for_each(|trip| *trip = 200.0);
            let (mut cluster, _) = start_cluster(setup)?;
            let voters = cluster.world.topology().group(SHARD).voters.clone();
            voters.iter().step_by(4).for_each(|&voter| cluster.world.kill(voter));
            cluster.run_for(200 * MS)?;
            cluster.world.pause(voters[1]);
            cluster.run_for(lateness * MS)?;
            cluster.world.resume(voters[1]);

            let has_primary = |cluster: &Cluster| cluster.world.primary_of(SHARD).is_some();
            let is_in_time = cluster.run_until((2800 - lateness) * MS, has_primary)?;
            assert!(is_in_time, "{regions} voters, one of them {lateness} ms late");
        }
    }
    Ok(())
}

/// The writes that waited for one change of primary would run out of time if a second followed at once.
#[test]
fn a_new_primary_keeps_its_shard_for_a_while_though_the_home_voter_is_back_at_once() -> Checked {
    let (mut cluster, _) = start_cluster(three_regions())?;
    cluster.run_for(2 * SECOND)?;
    cluster.world.pause(HOME.leader);
    let is_primary = |cluster: &Cluster| cluster.world.primary_of(SHARD) == Some(NEAR.leader);
    assert!(cluster.run_until(5 * SECOND, is_primary)?);
    let elected_at = cluster.world.now();

    cluster.world.resume(HOME.leader);
    assert!(cluster.run_until(5 * SECOND, |cluster| !is_primary(cluster))?);
    let tenure = cluster.world.now() - elected_at;
    assert!(tenure >= 1500 * MS, "the primary handed over after {tenure} us");
    Ok(())
}

#[test]
fn a_stopping_primary_passes_over_a_successor_that_is_stopping_too() -> Checked {
    let (mut cluster, _) = start_cluster(three_regions())?;
    [HOME.leader, NEAR.leader].into_iter().for_each(|leader| cluster.world.begin_shutdown(leader));
    assert!(cluster.run_until(2 * SECOND, |cluster| cluster.world.primary_of(SHARD) == Some(FAR.leader))?);
    Ok(())
}

#[test]
fn a_region_that_the_primary_cannot_hear_soon_writes_through_another_with_no_election() -> Checked {
    for delay in (0..500).step_by(100) {
        let (mut cluster, id) = start_cluster(three_regions())?;
        cluster.run_for(3 * SECOND + delay * MS)?;
        cluster.clients.allow_failures();
        let term = |cluster: &Cluster| {
            let stores = cluster.world.store(HOME.leader).unwrap();
            stores.iter().find_map(|store| store.replica(SHARD)).unwrap().applied().term
        };
        let (began, first_term) = (cluster.world.now(), term(&cluster));
        cluster.world.block_packets(&[NEAR.leader, NEAR.follower], &[HOME.leader]);
        while cluster.write(NEAR.follower, put(id, cluster.world.now()))?.code().is_some() {
            assert!(cluster.world.now() - began < 5 * SECOND);
            cluster.run_for(30 * MS)?;
        }
        let pause = cluster.world.now() - began;
        assert!(pause < 3500 * MS, "{pause}");
        assert_eq!(term(&cluster), first_term);
    }
    Ok(())
}
