//! Some machines of a region are slow, and the real controller takes work from them.

use std::collections::BTreeSet;
use std::sync::Arc;

use liana_leader::DiskUsage;
use liana_model::block::{Block, BlockWrite};
use liana_model::cluster::{ClusterSpec, LENT_PARTS, Role, Survive, Topology};
use liana_model::command::{LinkEdit, Operation};
use liana_model::{NodeId, ShardId};
use liana_protocol::peer::Message;
use liana_protocol::peer::raft::GroupMessage;
use liana_sim::clients::TAG;
use liana_sim::world::{Latencies, Setup};
use liana_sim::{Checked, Cluster, MS, Micros, SECOND};

use crate::fixtures::{data_or_error, get, put, save, three_regions};

const FOLLOWERS: [NodeId; 4] = [4, 5, 6, 7];
const SHARDS: ShardId = 8;

/// Four leaders in a ring, each of which shares shards with its two neighbours.
fn start() -> Checked<Cluster> {
    let spec = ClusterSpec { shards: SHARDS, copies: 2, ..ClusterSpec::uniform(1, 4, 4, Survive::Nothing) };
    let mut setup = Setup { spec, ..three_regions() };
    setup.leader.runs_controller = true;
    let mut cluster = Cluster::ready(setup)?;
    cluster.clients.allow_failures();
    assert_eq!(cluster.world.tier(Role::Follower), FOLLOWERS);
    for shard in 0..SHARDS {
        let id = cluster.ids_on(shard).next().unwrap();
        save(&mut cluster, FOLLOWERS[0], put(id, "before"))?;
    }
    cluster.run_for(3 * SECOND)?;
    Ok(cluster)
}

fn set_slow(cluster: &mut Cluster, nodes: &[NodeId], is_slow: bool) {
    let usual = cluster.world.setup().latencies;
    let latencies = if is_slow { Latencies { iteration: 30 * MS, ..usual } } else { usual };
    nodes.iter().for_each(|&node| cluster.world.set_latencies(node, latencies));
}

fn copies(config: &Topology) -> Vec<BTreeSet<NodeId>> {
    config.shards().map(|shard| config.placement(shard).holders().collect()).collect()
}

fn primaries_on(cluster: &Cluster, leader: NodeId) -> usize {
    cluster.world.topology().shards().filter(|&shard| cluster.world.primary_of(shard) == Some(leader)).count()
}

fn check_data(cluster: &mut Cluster) -> Checked {
    for shard in 0..SHARDS {
        let id = cluster.ids_on(shard).next().unwrap();
        assert_eq!(data_or_error(cluster.read(FOLLOWERS[0], get(id))?), "before");
        let other = cluster.ids_on(shard).nth(1).unwrap();
        save(cluster, FOLLOWERS[0], put(other, "after"))?;
    }
    Ok(())
}

/// Returns each different value that is seen in that time, with when it was first seen.
fn watch<T: PartialEq>(
    cluster: &mut Cluster,
    time: Micros,
    look: impl Fn(&Topology) -> T,
) -> Checked<Vec<(T, Micros)>> {
    let mut seen = Vec::new();
    for step in 0..time / (100 * MS) {
        seen.push((look(cluster.world.topology()), step * 100 * MS));
        cluster.run_for(100 * MS)?;
    }
    seen.dedup_by(|next, earlier| next.0 == earlier.0);
    Ok(seen)
}

fn lent_in(cluster: &mut Cluster, time: Micros, follower: NodeId) -> Checked<Vec<u8>> {
    let seen = watch(cluster, time, |config| config.upkeep().lent_by(follower))?;
    Ok(seen.into_iter().map(|(parts, _)| parts).collect())
}

#[test]
fn a_slow_leader_gives_up_its_primaries_within_seconds_and_gets_them_back_and_nothing_is_copied() -> Checked {
    for leader in 0..4 {
        let mut cluster = start()?;
        let before = copies(cluster.world.topology());
        set_slow(&mut cluster, &[leader], true);
        cluster.run_for(8 * SECOND)?;
        assert_eq!(primaries_on(&cluster, leader), 0);
        let notes = cluster.world.status(&cluster.world.nodes()).notes.join("\n");
        assert!(notes.contains("slow machine"), "{notes}");
        check_data(&mut cluster)?;

        set_slow(&mut cluster, &[leader], false);
        cluster.run_for(25 * SECOND)?;
        assert_eq!(primaries_on(&cluster, leader), 0, "it may be well for only a moment");
        cluster.run_for(15 * SECOND)?;
        assert_eq!(primaries_on(&cluster, leader), 2);
        assert_eq!(copies(cluster.world.topology()), before);
    }
    Ok(())
}

#[test]
fn a_shard_whose_copies_are_both_slow_moves_one_and_it_does_not_move_back() -> Checked {
    let mut cluster = start()?;
    let (slow, before) = (BTreeSet::from([0, 1]), copies(cluster.world.topology()));
    assert!(before.contains(&slow));
    set_slow(&mut cluster, &[0, 1], true);
    cluster.run_for(20 * SECOND)?;
    let after = copies(cluster.world.topology());
    for (before, after) in before.iter().zip(&after) {
        assert_eq!(after.difference(before).count(), usize::from(*before == slow), "{before:?} to {after:?}");
    }
    assert_eq!(primaries_on(&cluster, 0) + primaries_on(&cluster, 1), 0);
    check_data(&mut cluster)?;

    set_slow(&mut cluster, &[0, 1], false);
    cluster.run_for(60 * SECOND)?;
    assert_eq!(copies(cluster.world.topology()), after);
    Ok(())
}

#[test]
fn a_large_shard_is_not_copied_for_slowness_that_ends_sooner_than_the_copy_would() -> Checked {
    let mut cluster = start()?;
    let sizes = cluster.world.topology().shards().map(|shard| (shard, 2 << 30)).collect();
    let usage = Arc::new(DiskUsage { sizes });
    for leader in 0..4 {
        _ = cluster.world.run_operator_command(leader, "measures its disk", |workers| {
            workers.iter_mut().for_each(|worker| worker.set_disk_usage(usage.clone()));
            Ok(Ok(()))
        })?;
    }
    cluster.run_for(65 * SECOND)?;
    let before = copies(cluster.world.topology());
    set_slow(&mut cluster, &[0, 1], true);
    cluster.run_for(100 * SECOND)?;
    assert_eq!(copies(cluster.world.topology()), before);
    cluster.run_for(50 * SECOND)?;
    assert_ne!(copies(cluster.world.topology()), before);
    Ok(())
}

#[test]
fn the_other_shards_leave_the_leaders_that_a_hot_shard_keeps_busy() -> Checked {
    let mut cluster = start()?;
    let (before, post) = (cluster.world.topology().clone(), cluster.ids_on(0).nth(2).unwrap());
    let (hot, mut likes) = (&copies(&before)[0], 0);
    let client = cluster.connect(FOLLOWERS[0]);
    let mut like_for = |cluster: &mut Cluster, seconds, busy_percent| {
        let latencies = Latencies { busy_percent, ..cluster.world.setup().latencies };
        hot.iter().for_each(|&leader| cluster.world.set_latencies(leader, latencies));
        for _ in 0..10 * seconds {
            let like = |id2| {
                likes += 1;
                let edit = LinkEdit::Add { time: Some(id2), data: likes.to_string().into() };
                BlockWrite::Link { id1: post, kind: TAG, id2, edit }
            };
            let block = Operation::Block(Block((1..=500).map(like).collect()));
            let write = cluster.model.registry.register(block, false).expect("the write is new");
            cluster.send_write(client, write, None);
            cluster.run_for(100 * MS)?;
        }
        Ok(())
    };
    like_for(&mut cluster, 4, 30)?;
    assert_eq!(cluster.world.topology().epoch(), before.epoch(), "the leaders have room for it");
    like_for(&mut cluster, 4, 95)?;
    like_for(&mut cluster, 8, 60)?;
    let after = cluster.world.topology().clone();
    assert_eq!(after.group(0), before.group(0));
    assert!(
        after.shards().skip(1).all(|shard| !hot.contains(&after.group(shard).voters[0])),
        "{:?}",
        after.changes()
    );
    check_data(&mut cluster)
}

#[test]
fn nothing_moves_while_most_nodes_are_slow() -> Checked {
    let mut cluster = start()?;
    let epoch = cluster.world.topology().epoch();
    set_slow(&mut cluster, &[0, 1, 2, 4, 5, 6], true);
    cluster.run_for(30 * SECOND)?;
    assert_eq!(cluster.world.topology().epoch(), epoch);
    Ok(())
}

/// A quota of CPU makes a node slow only while it has work. This one has the catalog's primary, so each swing changes the controller.
#[test]
fn a_leader_that_is_slow_whenever_it_has_work_is_given_it_ever_more_seldom() -> Checked {
    let mut cluster = start()?;
    let leader = cluster.world.primary_of(cluster.world.topology().catalog_shard()).unwrap();
    let mut relieved_for = vec![0];
    for _ in 0..260 {
        let is_relieved = cluster.world.topology().upkeep().is_slow(leader);
        set_slow(&mut cluster, &[leader], !is_relieved);
        cluster.run_for(SECOND)?;
        match is_relieved {
            true => *relieved_for.last_mut().unwrap() += 1,
            false => relieved_for.push(0),
        }
    }
    relieved_for.retain(|&seconds| seconds > 0);
    assert!(matches!(relieved_for[..], [30..40, 60..70, 120..130, _]), "{relieved_for:?}");
    Ok(())
}

fn set_delay(cluster: &mut Cluster, node: NodeId, delay: Micros) {
    cluster.world.set_latencies(node, Latencies { iteration: 2 * delay, ..cluster.world.setup().latencies });
}

/// A host that takes half of the CPU adds about as much delay as the limit allows.
#[test]
fn a_node_whose_delay_stays_near_the_limit_is_relieved_once() -> Checked {
    let mut cluster = start()?;
    let (starved, mut relieved) = ([0, 5], Vec::new());
    for (delay, seconds) in [(3500, 6), (2500, 20), (800, 6), (2000, 50)].repeat(4) {
        starved.into_iter().for_each(|node| set_delay(&mut cluster, node, delay));
        let seen = watch(&mut cluster, seconds * SECOND, |it| starved.map(|node| it.upkeep().is_slow(node)))?;
        relieved.extend(seen.into_iter().map(|(nodes, _)| nodes));
    }
    relieved.dedup();
    assert!(relieved.is_sorted() && relieved.ends_with(&[[true, true]]), "{relieved:?}");
    starved.into_iter().for_each(|node| set_delay(&mut cluster, node, 500));
    let is_well = |it: &Cluster| starved.iter().all(|&node| !it.world.topology().upkeep().is_slow(node));
    assert!(cluster.run_until(35 * SECOND, is_well)?);
    Ok(())
}

/// Three regions of three leaders, as on the hosts that showed this.
fn start_in_three_regions() -> Checked<Cluster> {
    let spec = ClusterSpec { shards: SHARDS, copies: 2, ..ClusterSpec::uniform(3, 3, 1, Survive::Region) };
    let mut setup = Setup { spec, ..three_regions() };
    setup.leader.runs_controller = true;
    let mut cluster = Cluster::ready(setup)?;
    cluster.clients.allow_failures();
    Ok(cluster)
}

#[test]
fn a_slow_leader_does_not_recover_because_another_has_slowed_down() -> Checked {
    let mut cluster = start_in_three_regions()?;
    set_delay(&mut cluster, 0, 6 * MS);
    cluster.run_for(20 * SECOND)?;
    let epoch = cluster.world.topology().epoch();
    for delay in [5 * MS, 0] {
        set_delay(&mut cluster, 1, delay);
        cluster.run_for(45 * SECOND)?;
        assert!(cluster.world.topology().upkeep().is_slow(0) && cluster.world.topology().epoch() == epoch);
    }
    Ok(())
}

#[test]
fn a_leader_that_is_a_little_slow_makes_room_for_one_that_stands_out() -> Checked {
    let mut cluster = start_in_three_regions()?;
    set_delay(&mut cluster, 0, 6 * MS);
    cluster.run_for(10 * SECOND)?;
    set_delay(&mut cluster, 0, 2 * MS);
    set_delay(&mut cluster, 1, 15 * MS);
    cluster.run_for(40 * SECOND)?;
    assert_eq!([0, 1].map(|leader| cluster.world.topology().upkeep().is_slow(leader)), [false, true]);
    Ok(())
}

#[test]
fn a_slow_leader_is_not_asked_for_the_copy_that_relieves_it() -> Checked {
    let spec = ClusterSpec { shards: SHARDS, copies: 2, ..ClusterSpec::uniform(3, 4, 1, Survive::Region) };
    let mut setup = Setup { spec, ..three_regions() };
    (setup.leader.runs_controller, setup.leader.store.log_entries) = (true, 32);
    let mut cluster = Cluster::ready(setup)?;
    cluster.clients.allow_failures();
    let before = copies(cluster.world.topology());
    let shard =
        (0..SHARDS).find(|&it| [0, 1].iter().all(|node| before[usize::from(it)].contains(node))).unwrap();
    let follower = cluster.world.tier(Role::Follower)[0];
    for id in cluster.ids_on(shard).take(200) {
        save(&mut cluster, follower, put(id, "before"))?;
    }
    cluster.world.take_captured();
    set_slow(&mut cluster, &[0, 1], true);
    cluster.run_for(20 * SECOND)?;
    let sent = cluster
        .world
        .take_captured()
        .into_iter()
        .filter(|it| matches!(it.2, Message::Group { message: GroupMessage::Snapshot(_), .. }));
    let senders = BTreeSet::from_iter(sent.map(|(from, ..)| from));
    assert!(!senders.is_empty() && senders.is_disjoint(&[0, 1].into()), "{senders:?}");
    Ok(())
}

#[test]
fn a_slow_follower_lends_its_slots_in_steps_and_takes_the_same_ones_back() -> Checked {
    let mut cluster = start()?;
    let before = cluster.world.topology().slot_owners(0).by_follower();
    set_slow(&mut cluster, &[5], true);
    assert_eq!(lent_in(&mut cluster, 10 * SECOND, 5)?, [0, 1, 2, 3, 4]);
    set_slow(&mut cluster, &[5], false);
    assert_eq!(lent_in(&mut cluster, 50 * SECOND, 5)?, [4, 3, 2, 1, 0]);
    assert_eq!(cluster.world.topology().slot_owners(0).by_follower(), before);
    Ok(())
}

#[test]
fn a_slow_follower_lends_only_what_the_others_can_carry() -> Checked {
    let mut cluster = start()?;
    let set_busy = |cluster: &mut Cluster, busy_percent| {
        let latencies = Latencies { busy_percent, ..cluster.world.setup().latencies };
        [4, 6, 7].into_iter().for_each(|node| cluster.world.set_latencies(node, latencies));
    };
    set_slow(&mut cluster, &[5], true);
    set_busy(&mut cluster, 80);
    assert_eq!(lent_in(&mut cluster, 10 * SECOND, 5)?, [0]);
    set_busy(&mut cluster, 50);
    assert_eq!(lent_in(&mut cluster, 10 * SECOND, 5)?, [0, 1, 2, 3, 4]);
    set_busy(&mut cluster, 80);
    assert_eq!(lent_in(&mut cluster, 10 * SECOND, 5)?, [4]);
    set_busy(&mut cluster, 95);
    assert_eq!(lent_in(&mut cluster, 20 * SECOND, 5)?, [4, 3, 2, 1, 0]);
    Ok(())
}

#[test]
fn a_follower_that_returns_with_an_empty_cache_gets_its_slots_back_in_steps() -> Checked {
    let mut cluster = start()?;
    cluster.world.kill(5);
    assert_eq!(lent_in(&mut cluster, 6 * SECOND, 5)?, [0, LENT_PARTS]);
    cluster.world.start(5)?;
    let steps = watch(&mut cluster, 25 * SECOND, |config| config.upkeep().lent_by(5))?;
    assert!(steps.iter().map(|step| step.0).eq([4, 3, 2, 1, 0]), "{steps:?}");
    assert!(steps[1..].windows(2).all(|pair| pair[1].1 - pair[0].1 >= 3900 * MS), "{steps:?}");
    check_data(&mut cluster)
}

#[test]
fn a_follower_that_returns_with_its_cache_gets_its_slots_back_at_once() -> Checked {
    let mut cluster = start()?;
    cluster.read(5, crate::fixtures::get(1))?;
    cluster.world.stop(5);
    assert_eq!(lent_in(&mut cluster, 6 * SECOND, 5)?, [0, LENT_PARTS]);
    cluster.world.start(5)?;
    let steps = lent_in(&mut cluster, 6 * SECOND, 5)?;
    // The first part may return before any stream has proved the cache.
    assert!(steps == [LENT_PARTS, 0] || steps == [LENT_PARTS, LENT_PARTS - 1, 0], "{steps:?}");
    check_data(&mut cluster)
}

#[test]
fn no_follower_lends_when_all_of_them_restart() -> Checked {
    let mut cluster = start()?;
    FOLLOWERS.into_iter().for_each(|follower| cluster.world.kill(follower));
    cluster.run_for(6 * SECOND)?;
    FOLLOWERS.into_iter().try_for_each(|follower| cluster.world.start(follower))?;
    let lenders = watch(&mut cluster, 25 * SECOND, |config| config.upkeep().lent.len())?;
    assert!(lenders.iter().all(|&(count, _)| count == 0), "{lenders:?}");
    Ok(())
}
