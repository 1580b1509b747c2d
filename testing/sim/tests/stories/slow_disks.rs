//! A primary whose disk hangs, or is far slower than the others, hands over. If every disk is slow, it stays.

use liana_model::Id;
use liana_model::cluster::Edit;
use liana_sim::world::Latencies;
use liana_sim::{Checked, Cluster, MS, Micros, SECOND};

use crate::fixtures::*;

const FOR_EVER: Micros = 1000 * SECOND;

fn usual() -> Latencies {
    three_regions().latencies
}

fn term(cluster: &Cluster) -> Option<u64> {
    Some(cluster.world.store(NEAR.leader)?.replica(SHARD)?.primary()?.term)
}

/// Sends two writes a second, and does not wait for their replies.
fn keep_writing(cluster: &mut Cluster, id: Id, seconds: u64) -> Checked {
    cluster.clients.allow_failures();
    for _ in 0..2 * seconds {
        let client = cluster.connect(NEAR.follower);
        let write = cluster.model.registry.register(put(id, cluster.world.now()), false).unwrap();
        cluster.send_write(client, write, None);
        cluster.run_for(500 * MS)?;
    }
    Ok(())
}

#[test]
fn writes_resume_within_five_seconds_when_the_primarys_syncs_or_reads_hang() -> Checked {
    for hung in [Latencies { sync: FOR_EVER, ..usual() }, Latencies { read: FOR_EVER, ..usual() }] {
        let (mut cluster, id) = start_cluster(three_regions())?;
        cluster.world.set_latencies(HOME.leader, hung);
        let hung_at = cluster.world.now();
        keep_writing(&mut cluster, id, 3)?;
        save(&mut cluster, HOME.follower, put(id, "from the same region"))?;
        save(&mut cluster, FAR.follower, put(id, "from another region"))?;
        assert!(cluster.world.now() - hung_at < 5 * SECOND);
    }
    Ok(())
}

#[test]
fn an_idle_primary_hands_over_once_another_shard_has_shown_that_its_reads_hang() -> Checked {
    let (mut cluster, id, idle) = start_with_idle_shard(1)?;
    cluster.world.set_latencies(HOME.leader, Latencies { read: FOR_EVER, ..usual() });
    keep_writing(&mut cluster, id, 10)?;
    let reply = cluster.write(NEAR.follower, put(idle, "the first in a while"))?;
    assert_eq!(reply.code(), None, "the defect: a write fails ten seconds after the reads hung");
    Ok(())
}

#[test]
fn an_idle_primary_whose_syncs_hang_hands_over_before_a_write_meets_it() -> Checked {
    let (mut cluster, id) = start_cluster(three_regions())?;
    cluster.run_for(2 * SECOND)?;
    cluster.world.set_latencies(HOME.leader, Latencies { sync: FOR_EVER, ..usual() });
    cluster.run_for(4500 * MS)?;
    save(&mut cluster, HOME.follower, put(id, "the first in a while"))
}

#[test]
fn a_primary_with_a_far_slower_disk_hands_over_once_and_returns_when_the_disk_is_fast() -> Checked {
    let (mut cluster, id) = start_cluster(three_regions())?;
    let first_term = term(&cluster);
    cluster.world.set_latencies(HOME.leader, Latencies { sync: 1300 * MS, ..usual() });
    keep_writing(&mut cluster, id, 40)?;
    assert_eq!(term(&cluster), first_term.map(|term| term + 1));

    cluster.world.set_latencies(HOME.leader, usual());
    cluster.run_for(10 * SECOND)?;
    assert_eq!(cluster.world.primary_of(SHARD), Some(HOME.leader));
    cluster.audit()
}

#[test]
fn a_cluster_whose_disks_are_all_slow_keeps_its_primaries() -> Checked {
    for slow in [Latencies { sync: 3 * SECOND, ..usual() }, Latencies { read: 3 * SECOND, ..usual() }] {
        let (mut cluster, id) = start_cluster(three_regions())?;
        let first_term = term(&cluster);
        [HOME, NEAR, FAR].iter().for_each(|region| cluster.world.set_latencies(region.leader, slow));
        keep_writing(&mut cluster, id, 60)?;
        assert_eq!(term(&cluster), first_term);
    }
    Ok(())
}

/// Returns an id of the busy shard, and one of an idle shard that has the same primary.
fn start_with_idle_shard(workers: u64) -> Checked<(Cluster, Id, Id)> {
    let mut setup = three_regions();
    setup.workers = workers;
    let (mut cluster, id) = start_cluster(setup)?;
    let idle = cluster.ids_on(SHARD + 1).next().expect("ids do not run out");
    reconfigure(&mut cluster, &[Edit::Home(SHARD + 1, 0)], 20 * SECOND)?;
    assert_eq!(cluster.world.primary_of(SHARD + 1), Some(HOME.leader));
    Ok((cluster, id, idle))
}

fn idle_term(cluster: &Cluster) -> Option<u64> {
    Some(cluster.world.store(NEAR.leader)?.replica(SHARD + 1)?.primary()?.term)
}

#[test]
fn an_idle_primary_hands_over_within_five_seconds_of_a_hung_read_and_only_once() -> Checked {
    for workers in [1, 3, 8] {
        let (mut cluster, id, idle) = start_with_idle_shard(workers)?;
        let first_term = idle_term(&cluster);
        cluster.world.set_latencies(HOME.leader, Latencies { read: FOR_EVER, ..usual() });
        keep_writing(&mut cluster, id, 5)?;
        assert_eq!(idle_term(&cluster), first_term.map(|term| term + 1));
        keep_writing(&mut cluster, id, 30)?;
        assert_eq!(idle_term(&cluster), first_term.map(|term| term + 1));
        save(&mut cluster, HOME.follower, put(idle, "the first in a while"))?;
    }
    Ok(())
}

#[test]
fn an_idle_primary_stays_when_the_reads_of_all_disks_are_slow() -> Checked {
    for read in [3 * SECOND, 8 * SECOND] {
        let (mut cluster, id, _) = start_with_idle_shard(1)?;
        let first_term = idle_term(&cluster);
        for region in [HOME, NEAR, FAR] {
            cluster.world.set_latencies(region.leader, Latencies { read, ..usual() });
        }
        keep_writing(&mut cluster, id, 60)?;
        assert_eq!(idle_term(&cluster), first_term);
    }
    Ok(())
}

#[test]
fn a_node_that_takes_no_writes_finds_out_that_its_reads_hang() -> Checked {
    let (mut cluster, id) = start_cluster(three_regions())?;
    cluster.clients.allow_failures();
    cluster.world.set_latencies(HOME.leader, Latencies { read: FOR_EVER, ..usual() });
    cluster.run_for(10 * SECOND)?;
    let reply = cluster.write(NEAR.follower, put(id, "the first in a while"))?;
    assert_eq!(reply.code(), None, "the defect: a write fails ten seconds after the reads hung");
    Ok(())
}

#[test]
fn the_first_write_to_an_idle_node_succeeds_five_seconds_after_its_reads_hung() -> Checked {
    for workers in [1, 3] {
        let (mut cluster, id, _) = start_with_idle_shard(workers)?;
        cluster.world.set_latencies(HOME.leader, Latencies { read: FOR_EVER, ..usual() });
        cluster.run_for(4500 * MS)?;
        save(&mut cluster, NEAR.follower, put(id, "the first in a while"))?;
    }
    Ok(())
}

#[test]
fn no_primary_moves_between_bursts_of_writes_however_slow_all_disks_are() -> Checked {
    let waits = [4, 8, 20, 60].map(|seconds| seconds * SECOND);
    let reads = waits.map(|read| Latencies { read, ..usual() });
    for slow in reads.into_iter().chain(waits.map(|sync| Latencies { sync, ..usual() })) {
        let (mut cluster, id, _) = start_with_idle_shard(1)?;
        let first_terms = (term(&cluster), idle_term(&cluster));
        for region in [HOME, NEAR, FAR] {
            cluster.world.set_latencies(region.leader, slow);
        }
        for _ in 0..12 {
            keep_writing(&mut cluster, id, 1)?;
            cluster.run_for(15 * SECOND)?;
        }
        assert_eq!((term(&cluster), idle_term(&cluster)), first_terms, "{slow:?}");
    }
    Ok(())
}
