//! No copy is given up, or deleted, while it may be the only one with some write.

use liana_model::Id;
use liana_model::cluster::{Edit, Role, Survive};
use liana_model::recovery::CopyState;
use liana_protocol::peer::Health;
use liana_sim::world::{Latencies, Setup};
use liana_sim::{Checked, Cluster, MS, Operator, SECOND, add_node};
use liana_store::engine::Space;

use crate::damage_fixtures::*;
use crate::fixtures::*;

#[test]
fn a_moving_shard_is_not_called_lost_while_its_intact_voter_is_out_of_reach() -> Checked {
    let (mut cluster, id) = start_cluster(voter_and_learner())?;
    save(&mut cluster, HOME.follower, put(id, "saved"))?;
    cluster.world.kill(NEAR.leader);
    reconfigure(&mut cluster, &[Edit::Home(SHARD, 1)], 5 * SECOND)?;
    assert!(cluster.world.topology().placement(SHARD).is_moving());

    cluster.world.renew_cluster_file(NEAR.leader);
    cluster.world.isolate(&[HOME.leader]);
    wipe(&mut cluster, &[NEAR.leader])?;
    cluster.run_for(10 * SECOND)?;
    assert!(cluster.world.config_at(NEAR.leader).is_some_and(|config| config.placement(SHARD).is_moving()));
    assert!(!cluster.lost_shards(&NEAR.nodes()).contains(&SHARD));
    Ok(())
}

#[test]
fn a_leader_that_was_down_through_a_move_deletes_its_replica_only_if_the_new_holders_still_have_the_shard()
-> Checked {
    for is_lost in [false, true] {
        let (mut cluster, id) = start_cluster(voter_and_learner())?;
        let shards: Vec<_> = cluster.world.topology().shards().collect();
        reconfigure(&mut cluster, &Vec::from_iter(shards.iter().map(|&it| Edit::Home(it, 0))), 20 * SECOND)?;
        save(&mut cluster, HOME.follower, put(id, "saved"))?;
        cluster.run_for(SECOND)?;
        cluster.world.kill(NEAR.leader);
        let add = add_node(cluster.world.topology(), 1, Role::Leader);
        reconfigure(&mut cluster, &[add], 20 * SECOND)?;
        let topology = cluster.world.topology().clone();
        let moved = shards.into_iter().find(|&shard| !topology.group(shard).has(NEAR.leader)).unwrap();

        if is_lost {
            wipe(&mut cluster, &Vec::from_iter(topology.group(moved).replicas()))?;
        }
        cluster.world.start(NEAR.leader)?;
        cluster.run_for(20 * SECOND)?;
        assert_eq!(cluster.world.config_at(NEAR.leader).map(|it| it.epoch()), Some(topology.epoch()));
        assert_eq!(find_copy(&cluster, NEAR.leader, moved, CopyState::Live).is_some(), is_lost);
    }
    Ok(())
}

/// The voter goes back to an old disk while the learner with a later write is down, and then has this many terms.
fn witness_returns_after(terms: usize) -> Checked<(Cluster, Id)> {
    learner_returns_after(terms, voter_and_learner(), true, &[])
}

/// The voter takes the `later` writes before the learner returns.
fn learner_returns_after(
    terms: usize,
    mut setup: Setup,
    is_write_lost: bool,
    later: &[&str],
) -> Checked<(Cluster, Id)> {
    setup.leader.store.log_entries = 2;
    setup.leader.store.log_tail_bytes = 0;
    setup.leader.store.log_summary_entries = 1;
    let (mut cluster, id) = start_cluster(setup)?;
    let old_disk = back_up(&cluster, &[HOME.leader]);
    save(&mut cluster, HOME.follower, put(id, "only on the learner"))?;
    cluster.run_for(SECOND)?;
    cluster.world.kill(HOME.leader);
    cluster.world.start(HOME.leader)?;
    cluster.await_healthy()?;

    cluster.world.kill(NEAR.leader);
    cluster.world.waive_outsiders();
    if is_write_lost {
        restore_old_disks(&mut cluster, old_disk)?;
    }
    restart_followers(&mut cluster)?;
    for _ in 0..terms {
        cluster.world.kill(HOME.leader);
        cluster.world.start(HOME.leader)?;
        let has_committed = |cluster: &Cluster| cluster.health(HOME.leader, SHARD) == Some(Health::Current);
        assert!(cluster.run_until(5 * SECOND, has_committed)?);
    }
    cluster.run_for(5 * SECOND)?;
    later.iter().try_for_each(|data| save(&mut cluster, HOME.follower, put(id, data)))?;
    cluster.world.start(NEAR.leader)?;
    cluster.run_for(5 * SECOND)?;
    Ok((cluster, id))
}

#[test]
fn a_learner_exposes_an_old_disk_after_hundreds_of_terms() -> Checked {
    let (mut cluster, id) = witness_returns_after(300)?;
    assert_refuses(&mut cluster, id)
}

#[test]
fn a_learner_exposes_an_old_disk_after_more_terms_than_are_remembered() -> Checked {
    let (cluster, _) = witness_returns_after(1100)?;
    assert!(cluster.lost_shards(&cluster.world.nodes()).contains(&SHARD), "the defect: the shard serves");
    Ok(())
}

fn without_feed() -> Setup {
    let mut setup = voter_and_learner();
    setup.leader.store.feed.age = 0;
    setup
}

#[test]
fn a_learner_that_has_only_missed_more_terms_than_are_remembered_shows_no_loss() -> Checked {
    let (mut cluster, id) = learner_returns_after(1100, without_feed(), false, &["later"])?;
    save(&mut cluster, NEAR.follower, put(id, "still served"))
}

#[test]
fn a_learner_exposes_an_old_disk_without_a_feed_although_the_item_has_been_written_again() -> Checked {
    let (mut cluster, id) = learner_returns_after(1100, without_feed(), true, &["later"])?;
    assert_refuses(&mut cluster, id)
}

/// Damages the position of [`FAR`]'s copy, after the others have perhaps gone back to disks that lack the last write.
fn lose_position(cluster: &mut Cluster, id: Id, others_have_last_write: bool) -> Checked {
    lose_positions(cluster, id, others_have_last_write, false)
}

fn lose_positions(
    cluster: &mut Cluster,
    id: Id,
    others_have_last_write: bool,
    loses_second: bool,
) -> Checked {
    let old_disks = back_up(cluster, &[HOME.leader, NEAR.leader]);
    save(cluster, HOME.follower, put(id, "the last write"))?;
    cluster.run_for(SECOND)?;
    let progress = rows(cluster, FAR.leader, SHARD, Space::Graph).remove(0);
    let second = cluster.world.store(FAR.leader).unwrap().replica(SHARD).unwrap().prefix().second_position();
    cluster.world.kill(FAR.leader);
    flip_bit(cluster, FAR.leader, Space::Graph, &progress);
    if loses_second {
        flip_bit(cluster, FAR.leader, Space::Log, &second);
    }

    if !others_have_last_write {
        restore_old_disks(cluster, old_disks)?;
        restart_followers(cluster)?;
    }
    cluster.world.start(FAR.leader)?;
    cluster.run_for(20 * SECOND)
}

/// Sets every clock this many seconds ahead, and waits until the nodes no longer correct them.
fn set_clocks(cluster: &mut Cluster, skew: i64) -> Checked {
    for node in cluster.world.nodes() {
        cluster.world.set_clock(node, skew * SECOND as i64);
    }
    cluster.run_for(40 * SECOND)
}

/// While the clocks are behind a shard's versions, an entry's time says nothing of its version.
#[test]
fn a_damaged_copy_without_a_position_is_deleted_only_if_the_others_have_its_last_write() -> Checked {
    for (others_have_it, skew) in [(true, 0), (false, 0), (true, -100), (false, -100)] {
        let (mut cluster, id) = start_cluster(three_regions())?;
        save(&mut cluster, HOME.follower, put(id, "on every disk"))?;
        set_clocks(&mut cluster, skew)?;
        lose_position(&mut cluster, id, others_have_it)?;
        assert_eq!(find_copy(&cluster, FAR.leader, SHARD, CopyState::Damaged).is_none(), others_have_it);
    }
    Ok(())
}

#[test]
fn a_damaged_copy_without_a_position_or_a_feed_is_kept() -> Checked {
    let mut setup = three_regions();
    setup.leader.store.feed.age = 0;
    let (mut cluster, id) = start_cluster(setup)?;
    set_clocks(&mut cluster, -100)?;
    lose_position(&mut cluster, id, false)?;
    assert!(find_copy(&cluster, FAR.leader, SHARD, CopyState::Damaged).is_some());
    Ok(())
}

#[test]
fn a_damaged_copy_without_a_position_exposes_old_disks() -> Checked {
    // The second copy of the position shows the loss, so no feed is needed.
    for (format, skew) in FORMATS.map(|it| [(it, 0), (it, -100)]).concat() {
        let mut setup = three_regions();
        setup.spec.format = format;
        setup.leader.store.feed.age = 0;
        let (mut cluster, id) = start_cluster(setup)?;
        set_clocks(&mut cluster, skew)?;
        lose_position(&mut cluster, id, false)?;
        assert!(cluster.lost_shards(&cluster.world.nodes()).contains(&SHARD), "the defect: the shard serves");
    }
    Ok(())
}

/// The copy is kept in any case, and its feed shows the loss if it has one.
#[test]
fn a_damaged_copy_without_either_position_is_kept_and_its_feed_exposes_old_disks() -> Checked {
    for (has_feed, skew) in [(true, 0), (true, -100), (false, 0), (false, -100)] {
        let mut setup = three_regions();
        if !has_feed {
            setup.leader.store.feed.age = 0;
        }
        let (mut cluster, id) = start_cluster(setup)?;
        set_clocks(&mut cluster, skew)?;
        lose_positions(&mut cluster, id, false, true)?;
        assert!(find_copy(&cluster, FAR.leader, SHARD, CopyState::Damaged).is_some());
        assert!(!has_feed || cluster.lost_shards(&cluster.world.nodes()).contains(&SHARD));
    }
    Ok(())
}

/// The voter acknowledges the write, and stops before it hears of the commit. The others then go back to old disks.
#[test]
fn a_damaged_copy_is_kept_if_it_alone_has_a_write_that_it_had_not_applied() -> Checked {
    for (format, loses_position) in FORMATS.map(|it| [(it, false), (it, true)]).concat() {
        let mut setup = three_regions();
        setup.spec.format = format;
        let (mut cluster, id) = start_cluster(setup)?;
        save(&mut cluster, HOME.follower, put(id, "on every disk"))?;
        set_clocks(&mut cluster, -100)?;
        let old_disks = back_up(&cluster, &[HOME.leader, FAR.leader]);
        let graph = rows(&cluster, NEAR.leader, SHARD, Space::Graph);
        let log_end =
            |cluster: &Cluster| Some(cluster.world.store(NEAR.leader)?.replica(SHARD)?.log_span().end);
        let before = log_end(&cluster);

        let write = cluster.model.registry.register(put(id, "never applied"), false).unwrap();
        let client = cluster.connect(HOME.follower);
        cluster.send_write(client, write, None);
        while log_end(&cluster) == before {
            cluster.run_for(MS)?;
        }
        cluster.world.block_packets(&[HOME.leader], &[NEAR.leader]);
        cluster.run_for(500 * MS)?;
        cluster.world.kill(NEAR.leader);
        let row = if loses_position { graph.first() } else { graph.last() };
        flip_bit(&mut cluster, NEAR.leader, Space::Graph, row.unwrap());

        restore_old_disks(&mut cluster, old_disks)?;
        restart_followers(&mut cluster)?;
        cluster.world.reconnect_all();
        cluster.world.start(NEAR.leader)?;
        cluster.run_for(20 * SECOND)?;
        assert!(find_copy(&cluster, NEAR.leader, SHARD, CopyState::Damaged).is_some());
    }
    Ok(())
}

/// The clocks are behind, so a new primary's versions leap. The voter has applied none of that primary's entries.
#[test]
fn a_damaged_copy_is_kept_if_it_alone_has_a_write_that_follows_a_leap() -> Checked {
    let (mut cluster, id) = start_cluster(three_regions())?;
    save(&mut cluster, HOME.follower, put(id, "on every disk"))?;
    set_clocks(&mut cluster, -100)?;
    let graph = rows(&cluster, FAR.leader, SHARD, Space::Graph);
    let latencies = three_regions().latencies;
    cluster.world.set_latencies(FAR.leader, Latencies { read: 1000 * SECOND, ..latencies });
    save(&mut cluster, HOME.follower, put(id, "holds up the voter"))?;
    cluster.world.kill(HOME.leader);
    cluster.world.start(HOME.leader)?;
    cluster.run_for(10 * SECOND)?;

    let old_disks = back_up(&cluster, &[HOME.leader, NEAR.leader]);
    save(&mut cluster, HOME.follower, put(id, "never applied"))?;
    cluster.run_for(500 * MS)?;
    cluster.world.kill(FAR.leader);
    cluster.world.set_latencies(FAR.leader, latencies);
    flip_bit(&mut cluster, FAR.leader, Space::Graph, graph.last().unwrap());
    restore_old_disks(&mut cluster, old_disks)?;
    restart_followers(&mut cluster)?;
    cluster.world.start(FAR.leader)?;
    cluster.world.scrub(FAR.leader);
    cluster.run_for(20 * SECOND)?;
    assert_eq!(cluster.health(FAR.leader, SHARD), Some(Health::Current));
    assert!(find_copy(&cluster, FAR.leader, SHARD, CopyState::Damaged).is_some());
    Ok(())
}

/// The follower that has seen the lost write restarts, and then the leader does.
#[test]
fn the_evidence_that_a_read_only_leader_cannot_save_outlives_its_restart() -> Checked {
    let (mut cluster, id) = start_cluster(single_server())?;
    let old_disk = back_up(&cluster, &[HOME.leader]);
    save(&mut cluster, HOME.follower, put(id, "lost"))?;
    cluster.world.isolate(&[HOME.follower]);
    restore_old_disks(&mut cluster, old_disk)?;
    cluster.run_for(5 * SECOND)?;
    cluster.world.fill_disk(HOME.leader);
    cluster.run_for(5 * SECOND)?;
    cluster.world.reconnect_all();
    cluster.run_for(5 * SECOND)?;

    restart_followers(&mut cluster)?;
    cluster.run_for(5 * SECOND)?;
    cluster.world.kill(HOME.leader);
    cluster.world.free_disk(HOME.leader)?;
    cluster.world.start(HOME.leader)?;
    assert_refuses(&mut cluster, id)
}

#[test]
fn a_learner_exposes_an_old_disk_that_has_become_read_only() -> Checked {
    for has_forked in [false, true] {
        let (mut cluster, id) = start_cluster(voter_and_learner())?;
        let old_disk = back_up(&cluster, &[HOME.leader]);
        save(&mut cluster, HOME.follower, put(id, "lost"))?;
        cluster.run_for(SECOND)?;
        cluster.world.kill(NEAR.leader);
        restore_old_disks(&mut cluster, old_disk)?;
        restart_followers(&mut cluster)?;
        cluster.run_for(if has_forked { 10 * SECOND } else { 0 })?;
        cluster.world.fill_disk(HOME.leader);
        cluster.run_for(5 * SECOND)?;
        cluster.world.start(NEAR.leader)?;
        assert_refuses(&mut cluster, id)?;
    }
    Ok(())
}

/// The old voter cannot win, because its log is the shorter one.
#[test]
fn an_incoming_sole_voter_that_is_rebuilding_is_elected_if_it_has_the_longer_log() -> Checked {
    let (mut cluster, id) = start_cluster(voter_and_learner())?;
    cluster.clients.allow_failures();
    let mut operator = Operator::new(0, &cluster);
    operator.edits = vec![Edit::Home(SHARD, 1)];
    let is_joint = |cluster: &Cluster| {
        let replica = cluster.world.store(HOME.leader).and_then(|store| store.replica(SHARD));
        replica.is_some_and(|replica| !replica.members().outgoing.is_empty())
    };
    while !is_joint(&cluster) {
        operator.act(&mut cluster)?;
        cluster.run_for(10 * MS)?;
    }
    for data in ["tells the new voter of the change", "syncs that it has applied the change"] {
        save(&mut cluster, HOME.follower, put(id, data))?;
    }
    let synced = back_up(&cluster, &[HOME.leader]);
    cluster
        .world
        .set_latencies(HOME.leader, Latencies { sync: 1000 * SECOND, ..voter_and_learner().latencies });
    let write = cluster.model.registry.register(put(id, "never synced at home"), false).unwrap();
    let client = cluster.connect(HOME.follower);
    cluster.send_write(client, write, None);
    cluster.run_for(60 * MS)?;

    cluster.world.lose_writes(NEAR.leader, cluster.world.back_up(NEAR.leader));
    cluster.world.set_latencies(HOME.leader, voter_and_learner().latencies);
    restart_with_disks(&mut cluster, synced)?;
    cluster.world.start(NEAR.leader)?;
    assert!(cluster.run_until(10 * SECOND, |cluster| cluster.world.primary_of(SHARD).is_some())?);
    Ok(())
}

#[test]
fn a_moving_shard_is_called_lost_only_if_its_voter_is_among_the_wiped() -> Checked {
    for wiped in [&[NEAR.leader][..], &[HOME.leader], &[HOME.leader, NEAR.leader], &[NEAR.leader, FAR.leader]]
    {
        let (mut cluster, id) = start_cluster(Setup::standard(3, Survive::Nothing))?;
        save(&mut cluster, HOME.follower, put(id, "saved"))?;
        cluster.clients.allow_failures();
        cluster.world.kill(NEAR.leader);
        reconfigure(&mut cluster, &[Edit::Home(SHARD, 1)], 5 * SECOND)?;
        assert!(cluster.world.topology().placement(SHARD).is_moving());
        wiped.iter().for_each(|&node| cluster.world.renew_cluster_file(node));
        wipe(&mut cluster, wiped)?;
        cluster.world.heal()?;
        cluster.run_for(15 * SECOND)?;
        let is_lost = cluster.lost_shards(&cluster.world.nodes()).contains(&SHARD);
        assert_eq!(is_lost, wiped.contains(&HOME.leader), "{wiped:?}");
    }
    Ok(())
}

/// The learner does not follow a history that only empty replicas name, since it could be a fork of former voters.
#[test]
fn a_moving_shard_is_called_lost_if_its_only_intact_holder_is_in_an_earlier_history() -> Checked {
    let (learner, voter, target) = (HOME.leader, NEAR.leader, FAR.leader);
    let (mut cluster, id) = start_cluster(Setup::standard(3, Survive::Nothing))?;
    reconfigure(&mut cluster, &[Edit::Home(SHARD, 1)], 20 * SECOND)?;
    save(&mut cluster, HOME.follower, put(id, "saved"))?;
    cluster.run_for(SECOND)?;
    cluster.clients.allow_failures();
    cluster.world.kill(target);
    reconfigure(&mut cluster, &[Edit::Home(SHARD, 2)], 5 * SECOND)?;
    assert!(cluster.world.topology().placement(SHARD).is_moving());
    [voter, target].into_iter().for_each(|node| cluster.world.renew_cluster_file(node));
    wipe(&mut cluster, &[voter])?;
    cluster.world.start(target)?;
    assert_refuses(&mut cluster, id)?;

    cluster.world.kill(learner);
    let copy = find_copy(&cluster, target, SHARD, CopyState::Live).expect("the copy is intact");
    cluster.recover(SHARD, (target, copy), &[voter, target])?;
    let history = |cluster: &Cluster, node| Some(cluster.world.store(node)?.replica(SHARD)?.history());
    assert!(cluster.run_until(5 * SECOND, |cluster| history(cluster, voter) == history(cluster, target))?);
    wipe(&mut cluster, &[target])?;
    cluster.world.start(learner)?;
    cluster.run_for(10 * SECOND)?;
    assert!(history(&cluster, learner) < history(&cluster, voter));
    assert_refuses(&mut cluster, id)?;

    let copy = find_copy(&cluster, learner, SHARD, CopyState::Live).expect("the copy is intact");
    cluster.recover(SHARD, (learner, copy), &VOTERS)?;
    cluster.run_for(10 * SECOND)?;
    assert_eq!(data_or_error(cluster.read(HOME.follower, get_fresh(id))?), "saved");
    Ok(())
}
