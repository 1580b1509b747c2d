//! A follower is sent only the changes that it has subscribed to.

use liana_follower::{StreamPolicy, UnsubscribePolicy};
use liana_model::Id;
use liana_protocol::peer::{Message, StreamEvent};
use liana_sim::world::Setup;
use liana_sim::{Checked, Cluster, MS, SECOND};

use crate::fixtures::*;

/// Writes the object at home, and returns whether the far follower was told of it.
fn is_sent_to_far_follower(cluster: &mut Cluster, id: Id, data: usize) -> Checked<bool> {
    cluster.world.take_captured();
    save(cluster, HOME.follower, put(id, data))?;
    cluster.run_for(600 * MS)?;
    Ok(cluster.world.take_captured().into_iter().any(|(_, to, message)| match message {
        Message::Stream { event: StreamEvent::Advance { changes, .. }, .. } => {
            to == FAR.follower && changes.iter().any(|change| change.key.id == id)
        }
        _ => false,
    }))
}

#[test]
fn a_follower_is_sent_the_changes_to_an_item_only_while_the_item_is_being_read() -> Checked {
    // With no room for subscriptions to single items, the follower subscribes to a whole slot.
    for items_per_slot in [32, 0] {
        let unsubscribe_policy = UnsubscribePolicy { items_per_slot, grace: 500, few_followers: 0 };
        let (mut cluster, id) = start_cluster(Setup { unsubscribe_policy, ..three_regions() })?;
        assert!(!is_sent_to_far_follower(&mut cluster, id, 0)?);

        for data in 1..10 {
            (0..2).try_for_each(|_| cluster.read(FAR.follower, get(id)).map(drop))?;
            assert!(is_sent_to_far_follower(&mut cluster, id, data)?);
        }
        (10..70).try_for_each(|data| is_sent_to_far_follower(&mut cluster, id, data).map(drop))?;
        assert!(!is_sent_to_far_follower(&mut cluster, id, 70)?);
        assert_eq!(data_or_error(cluster.read(FAR.follower, get(id))?), "70");
        assert!(is_sent_to_far_follower(&mut cluster, id, 71)?);
    }
    Ok(())
}

#[test]
fn in_a_region_that_is_cut_off_a_stream_opens_on_demand_at_once() -> Checked {
    let (mut cluster, id) =
        start_cluster(Setup { stream_policy: StreamPolicy::OnDemand { linger: 5000 }, ..three_regions() })?;
    save(&mut cluster, HOME.follower, put(id, "before"))?;
    cluster.run_for(SECOND)?;
    cluster.world.isolate(&FAR.nodes());
    cluster.run_for(3 * SECOND)?;

    let asked_at = cluster.world.now();
    assert_eq!(data_or_error(cluster.read(FAR.follower, get(id))?), "before");
    assert!(cluster.world.now() - asked_at < 100 * MS);
    Ok(())
}

#[test]
fn a_follower_stops_asking_other_regions_about_an_unhealthy_shard_that_it_only_wrote_to() -> Checked {
    let (mut cluster, id) =
        start_cluster(Setup { stream_policy: StreamPolicy::OnDemand { linger: 60_000 }, ..three_regions() })?;
    save(&mut cluster, FAR.follower, put(id, "written"))?;
    cluster.world.kill(HOME.leader);
    cluster.world.kill(FAR.leader);

    cluster.run_for(4 * SECOND)?;
    assert!(far_follower_asks_about_the_shard(&mut cluster)?);
    cluster.run_for(3 * SECOND)?;
    assert!(!far_follower_asks_about_the_shard(&mut cluster)?);
    Ok(())
}

/// Whether, in the next half second, the far follower asks for a heartbeat of the shard.
fn far_follower_asks_about_the_shard(cluster: &mut Cluster) -> Checked<bool> {
    cluster.world.take_captured();
    cluster.run_for(500 * MS)?;
    Ok(cluster.world.take_captured().into_iter().any(|(from, _, message)| match message {
        Message::HeartbeatRequest { shards, .. } => from == FAR.follower && shards.contains(&SHARD),
        _ => false,
    }))
}
