//! A new format begins at an entry of each log, which may reach a replica before the cluster config does.

use liana_model::NodeId;
use liana_model::cluster::ClusterSpec;
use liana_model::format::{Format, Formats};
use liana_protocol::peer::Message;
use liana_sim::world::Setup;
use liana_sim::{Checked, Cluster, MS, SECOND};

use crate::fixtures::*;

const OLD_FORMAT: Format = Formats::PREVIOUS.newest;

pub fn finalise(cluster: &mut Cluster, follower: NodeId) {
    cluster.world.allow_format(NEW_FORMAT);
    let config = cluster.world.topology().finalized(NEW_FORMAT).expect("a format may rise");
    let client = cluster.connect(follower);
    cluster.clients.admin_command(client, &[b"CONFIG.SET", &config.encode()], &mut cluster.world);
}

#[test]
fn a_replica_that_has_not_heard_of_a_new_format_stores_its_entries_as_the_others_do() -> Checked {
    let spec = ClusterSpec { format: OLD_FORMAT, ..three_regions().spec };
    let (mut cluster, id) = start_cluster(Setup { spec, ..three_regions() })?;
    save(&mut cluster, HOME.follower, put(id, "before"))?;

    cluster.world.withhold_configs(FAR.leader);
    finalise(&mut cluster, HOME.follower);
    cluster.run_for(SECOND)?;
    save(&mut cluster, HOME.follower, put(id, "after"))?;
    cluster.run_for(SECOND)?;

    let formats = [HOME.leader, FAR.leader].map(|node| cluster.world.config_at(node).unwrap().format());
    assert_eq!(formats, [NEW_FORMAT, OLD_FORMAT]);
    for node in [HOME.leader, FAR.leader] {
        assert_eq!(cluster.world.store(node).unwrap().replica(SHARD).unwrap().format(), NEW_FORMAT);
    }
    let feed_rows = |cluster: &Cluster, node| {
        let store = cluster.world.store(node).unwrap().of(SHARD).unwrap();
        store.replica(SHARD).unwrap().feed_rows(&store.reader()).unwrap()
    };
    assert_eq!(feed_rows(&cluster, FAR.leader), feed_rows(&cluster, HOME.leader));
    Ok(())
}

/// The transport fails the story if a node is sent a message that its release does not know.
#[test]
fn voters_restart_beside_a_leader_of_the_previous_release() -> Checked {
    let (mut cluster, id) = start_cluster(in_format(OLD_FORMAT, three_regions()))?;
    save(&mut cluster, HOME.follower, put(id, "before"))?;
    cluster.world.install(FAR.leader, Formats::PREVIOUS)?;
    cluster.await_healthy()?;
    for leader in [HOME.leader, NEAR.leader] {
        cluster.world.cut_power(leader);
    }
    cluster.world.heal()?;
    cluster.await_healthy()?;
    save(&mut cluster, HOME.follower, put(id, "after"))?;
    cluster.audit()
}

/// Restarted voters put their question to the old follower through its leader.
#[test]
fn a_leader_that_has_not_heard_of_the_finalising_passes_nothing_new_to_the_previous_release() -> Checked {
    let (mut cluster, id) = start_cluster(in_format(OLD_FORMAT, three_regions()))?;
    let (unaware, old) = (FAR.leader, FAR.follower);
    cluster.world.install(old, Formats::PREVIOUS)?;
    cluster.await_healthy()?;
    cluster.world.withhold_configs(unaware);
    cluster.world.withhold_configs(old);
    finalise(&mut cluster, HOME.follower);
    cluster.run_for(2 * SECOND)?;

    cluster.clients.allow_failures();
    for leader in [HOME.leader, NEAR.leader] {
        cluster.world.cut_power(leader);
        cluster.world.start(leader)?;
    }
    cluster.world.take_captured();
    // A message that the peer could not decode would close the connection, which is soon made again.
    for _ in 0..50_000 {
        cluster.run_for(MS / 10)?;
        assert!(cluster.world.peers_of(unaware).any(|peer| peer == old));
    }
    let is_to_pass_on = |(_, to, message): &(NodeId, NodeId, Message)| {
        *to == unaware && matches!(message, Message::FollowerQuestion(asked) if asked.follower == old)
    };
    assert!(cluster.world.take_captured().iter().any(is_to_pass_on));
    assert_eq!(cluster.world.config_at(unaware).unwrap().format(), OLD_FORMAT);

    cluster.world.install(old, Formats::KNOWN)?;
    cluster.world.release_configs(unaware);
    cluster.world.release_configs(old);
    cluster.await_healthy()?;
    save(&mut cluster, old, put(id, "after"))?;
    cluster.audit()
}
