//! A follower that is stopped and started again keeps its cache, as far as its streams can prove it.

use liana_follower::StreamPolicy;
use liana_model::command::Operation;
use liana_model::purge::PurgeTarget;
use liana_model::recovery::CopyState;
use liana_model::{Id, Key, NodeId};
use liana_protocol::peer::Message;
use liana_sim::clients::{Read, TAG};
use liana_sim::world::{SavedShards, Setup};
use liana_sim::{Checked, Cluster, Loader, MS, Round, SECOND};

use crate::damage_fixtures::*;
use crate::everyday_writes::story;
use crate::fixtures::*;
use crate::purges::add;

const KEPT: SavedShards = SavedShards { kept: 1, dropped: 0 };
const DROPPED: SavedShards = SavedShards { kept: 0, dropped: 1 };

/// [`FAR`]'s follower has cached objects of [`SHARD`] with the data "old", and has been stopped.
fn stopped_with<const N: usize>(setup: Setup) -> Checked<(Cluster, [Id; N])> {
    let mut cluster = Cluster::ready(setup)?;
    let mut ids = cluster.ids_on(SHARD);
    let ids = [(); N].map(|()| ids.next().unwrap());
    for id in ids {
        save(&mut cluster, HOME.follower, put(id, "old"))?;
        assert_eq!(data_or_error(cluster.read(FAR.follower, get_fresh(id))?), "old");
    }
    cluster.world.stop(FAR.follower);
    Ok((cluster, ids))
}

/// Returns the object's data, and whether it was a hit.
fn read(cluster: &mut Cluster, follower: NodeId, id: Id) -> Checked<(String, bool)> {
    cluster.world.take_captured();
    let data = data_or_error(cluster.read(follower, get(id))?);
    let is_fetch = |(from, _, message): &(_, _, Message)| {
        *from == follower && matches!(message, Message::Fetch { key, .. } if *key == Key::object(id))
    };
    Ok((data, !cluster.world.take_captured().iter().any(is_fetch)))
}

/// The read is sent before the follower has any stream.
fn start_and_read(cluster: &mut Cluster, id: Id) -> Checked<(String, bool)> {
    cluster.run_for(SECOND)?;
    cluster.world.start(FAR.follower)?;
    let answer = read(cluster, FAR.follower, id)?;
    cluster.run_for(200 * MS)?;
    Ok(answer)
}

#[test]
fn a_restarted_follower_hits_with_the_changes_that_it_has_missed_and_gets_the_later_ones() -> Checked {
    for stream_policy in [StreamPolicy::AllShards, StreamPolicy::OnDemand { linger: 60_000 }] {
        let (mut cluster, [changed, same]) =
            stopped_with(Setup { stream_policy, workers: 3, ..three_regions() })?;
        save(&mut cluster, HOME.follower, put(changed, "new"))?;
        assert_eq!(start_and_read(&mut cluster, changed)?, ("new".into(), true));
        assert_eq!(read(&mut cluster, FAR.follower, same)?, ("old".into(), true));
        assert_eq!(cluster.world.saved_shards(), KEPT);

        cluster.run_for(10 * SECOND)?;
        save(&mut cluster, HOME.follower, put(same, "later"))?;
        cluster.run_for(SECOND)?;
        assert_eq!(read(&mut cluster, FAR.follower, same)?, ("later".into(), true));
    }
    Ok(())
}

#[test]
fn a_saved_cache_that_the_replay_buffer_does_not_reach_is_dropped() -> Checked {
    let mut setup = three_regions();
    setup.leader.replay_bytes = 0;
    let (mut cluster, [id]) = stopped_with(setup)?;
    save(&mut cluster, HOME.follower, put(id, "new"))?;
    assert_eq!(start_and_read(&mut cluster, id)?, ("new".into(), false));
    assert_eq!(cluster.world.saved_shards(), DROPPED);
    Ok(())
}

#[test]
fn a_damaged_cache_is_not_served() -> Checked {
    let (mut cluster, [id]) = stopped_with(three_regions())?;
    let file = &mut cluster.world.saved_cache(FAR.follower)[0];
    let at = file.windows(3).rposition(|bytes| bytes == b"old").unwrap();
    file[at] = b'O';
    assert_eq!(start_and_read(&mut cluster, id)?, ("old".into(), false));
    Ok(())
}

#[test]
fn another_followers_cache_is_not_taken() -> Checked {
    let (mut cluster, [id]) = stopped_with(three_regions())?;
    cluster.world.kill(NEAR.follower);
    *cluster.world.saved_cache(NEAR.follower) = cluster.world.saved_cache(FAR.follower).clone();
    cluster.world.start(NEAR.follower)?;
    assert_eq!(read(&mut cluster, NEAR.follower, id)?, ("old".into(), false));
    Ok(())
}

#[test]
fn a_cache_that_comes_back_from_an_earlier_stop_is_brought_up_to_date_too() -> Checked {
    let (mut cluster, [id]) = stopped_with(three_regions())?;
    let earlier = cluster.world.saved_cache(FAR.follower).clone();
    start_and_read(&mut cluster, id)?;
    save(&mut cluster, FAR.follower, put(id, "new"))?;
    cluster.world.stop(FAR.follower);
    *cluster.world.saved_cache(FAR.follower) = earlier;
    assert_eq!(start_and_read(&mut cluster, id)?, ("new".into(), true));
    Ok(())
}

#[test]
fn a_saved_cache_does_not_outlive_its_history() -> Checked {
    let (mut cluster, [id]) = stopped_with(without_log_tail(three_regions()))?;
    cluster.world.start(FAR.follower)?;
    cluster.run_for(SECOND)?;
    cluster.world.stop(FAR.follower);
    VOTERS.into_iter().for_each(|node| flip_bit_in_object(&mut cluster, node, id));
    cluster.run_for(5 * SECOND)?;
    let copy = find_copy(&cluster, HOME.leader, SHARD, CopyState::Damaged).expect("the copy was quarantined");
    cluster.recover(SHARD, (HOME.leader, copy), &VOTERS)?;
    cluster.run_for(5 * SECOND)?;
    assert_eq!(start_and_read(&mut cluster, id)?, ("nil".into(), false));
    assert_eq!(cluster.world.saved_shards(), SavedShards { kept: 1, dropped: 1 });
    Ok(())
}

#[test]
fn a_saved_cache_of_a_lost_shard_answers_nothing() -> Checked {
    let (mut cluster, [id]) = stopped_with(three_regions())?;
    wipe(&mut cluster, &[HOME.leader, NEAR.leader])?;
    cluster.run_for(5 * SECOND)?;
    assert_eq!(start_and_read(&mut cluster, id)?.0, "UNAVAILABLE");
    assert_refuses(&mut cluster, id)
}

/// Every disk and every other follower has lost a write, and [`FAR`]'s follower has just been stopped with it in its cache.
fn lose_all_but_saved_cache(setup: Setup) -> Checked<(Cluster, Id, Vec<Vec<u8>>)> {
    let (mut cluster, id) = start_cluster(setup)?;
    save(&mut cluster, HOME.follower, put(id, "kept"))?;
    cluster.run_for(SECOND)?;
    let disks = back_up(&cluster, &VOTERS);
    save(&mut cluster, FAR.follower, put(id, "lost"))?;
    assert_eq!(read(&mut cluster, FAR.follower, id)?.0, "lost");
    cluster.world.stop(FAR.follower);
    let saved = std::mem::take(cluster.world.saved_cache(FAR.follower));
    restart_followers(&mut cluster)?;
    restore_old_disks(&mut cluster, disks)?;
    restart_followers(&mut cluster)?;
    Ok((cluster, id, saved))
}

/// The history is the same, and the next primary has gone on beyond the saved version.
#[test]
fn a_saved_write_that_every_disk_has_lost_stops_its_shard() -> Checked {
    for stream_policy in [StreamPolicy::AllShards, StreamPolicy::OnDemand { linger: 60_000 }] {
        let (mut cluster, id, saved) = lose_all_but_saved_cache(Setup { stream_policy, ..three_regions() })?;
        cluster.run_for(10 * SECOND)?;
        cluster.world.kill(FAR.follower);
        *cluster.world.saved_cache(FAR.follower) = saved;
        assert_eq!(start_and_read(&mut cluster, id)?.0, "UNAVAILABLE");
        assert_refuses(&mut cluster, id)?;
    }
    Ok(())
}

#[test]
fn a_saved_position_outlasts_further_restarts_and_is_heard_before_old_disks_serve() -> Checked {
    let (mut cluster, id, saved) = lose_all_but_saved_cache(three_regions())?;
    cluster.world.kill(FAR.follower);
    *cluster.world.saved_cache(FAR.follower) = saved;
    cluster.world.isolate(&[FAR.follower]);
    cluster.world.start(FAR.follower)?;
    cluster.run_for(SECOND)?;
    cluster.world.stop(FAR.follower);
    cluster.world.reconnect_all();
    cluster.world.start(FAR.follower)?;
    assert_eq!(data_or_error(cluster.read(HOME.follower, get_fresh(id))?), "UNAVAILABLE");
    assert_refuses(&mut cluster, id)
}

#[test]
fn an_absence_from_before_a_bulk_load_is_not_served() -> Checked {
    let (mut cluster, _) = start_cluster(three_regions())?;
    assert_eq!(read(&mut cluster, FAR.follower, 100)?.0, "nil");
    cluster.world.stop(FAR.follower);
    let mut loader = Loader::new(1, 100, 5, &mut cluster);
    // A load waits for every follower.
    let saved = std::mem::take(cluster.world.saved_cache(FAR.follower));
    cluster.world.start(FAR.follower)?;
    crate::loads::run_until(Round::Done, &mut loader, &mut cluster)?;
    cluster.world.kill(FAR.follower);
    *cluster.world.saved_cache(FAR.follower) = saved;
    assert_eq!(start_and_read(&mut cluster, 100)?.0, r#"{"loaded by load":"1"}"#);
    assert_eq!(cluster.world.saved_shards(), DROPPED);
    Ok(())
}

#[test]
fn what_was_purged_or_has_expired_during_the_stop_is_gone() -> Checked {
    let (mut cluster, [purged, expired]) = stopped_with(three_regions())?;
    start_and_read(&mut cluster, purged)?;
    save(&mut cluster, FAR.follower, add(purged, TAG, 5, "tag"))?;
    save(&mut cluster, FAR.follower, story(expired, 3000))?;
    let links = |cluster: &mut Cluster| cluster.read(FAR.follower, Read::whole(Key::list(purged, TAG.id)));
    let before = links(&mut cluster)?;
    cluster.world.stop(FAR.follower);
    save(&mut cluster, HOME.follower, Operation::Purge(PurgeTarget { id: purged, kind: None }))?;
    cluster.run_for(8 * SECOND)?;
    assert_eq!(start_and_read(&mut cluster, purged)?.0, "nil");
    assert_eq!(read(&mut cluster, FAR.follower, expired)?.0, "nil");
    assert_ne!(links(&mut cluster)?, before);
    assert_eq!(cluster.world.saved_shards(), SavedShards { kept: 2, dropped: 0 });
    Ok(())
}

#[test]
fn a_region_that_is_cut_off_keeps_the_cache_unless_it_is_ahead_of_the_replica() -> Checked {
    let (mut cluster, [id]) = stopped_with(three_regions())?;
    cluster.world.isolate(&FAR.nodes());
    assert_eq!(start_and_read(&mut cluster, id)?, ("old".into(), true));

    cluster.world.reconnect_all();
    cluster.world.isolate(&[FAR.leader]);
    cluster.run_for(5 * SECOND)?;
    save(&mut cluster, FAR.follower, put(id, "ahead"))?;
    assert_eq!(read(&mut cluster, FAR.follower, id)?.0, "ahead");
    cluster.world.stop(FAR.follower);
    cluster.world.isolate(&FAR.nodes());
    cluster.world.reconnect(&FAR.nodes(), &FAR.nodes());
    assert_eq!(start_and_read(&mut cluster, id)?, ("old".into(), false));
    Ok(())
}
