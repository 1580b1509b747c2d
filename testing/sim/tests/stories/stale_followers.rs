//! A follower that hears of a newer replica must not serve its stale copy, even while no replica is current.

use liana_follower::StreamPolicy;
use liana_model::{Id, NodeId};
use liana_sim::world::Setup;
use liana_sim::{Checked, Cluster, SECOND};

use crate::fixtures::*;

/// The far region misses a write. The network then heals, but the near leader is down and the home leader has
/// restarted, together with the nodes in `restarted`. So no primary can be elected.
fn heal_without_a_majority(stream_policy: StreamPolicy, restarted: &[NodeId]) -> Checked<(Cluster, Id)> {
    let (mut cluster, id) = start_cluster(Setup { stream_policy, ..three_regions() })?;
    save(&mut cluster, HOME.follower, put(id, "old"))?;
    cluster.run_for(SECOND)?;
    cluster.world.isolate(&FAR.nodes());
    cluster.run_for(5 * SECOND)?;
    save(&mut cluster, HOME.follower, put(id, "new"))?;
    cluster.run_for(SECOND)?;
    cluster.world.kill(NEAR.leader);
    for &node in [HOME.leader].iter().chain(restarted) {
        cluster.world.kill(node);
        cluster.world.start(node)?;
    }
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
fn a_follower_that_hears_of_a_newer_replica_which_may_not_answer_refuses_until_it_is_cut_off() -> Checked {
    for stream_policy in STREAM_POLICIES {
        let (mut cluster, id) = heal_without_a_majority(stream_policy, &[HOME.follower])?;
        assert_eq!(data_or_error(cluster.read(FAR.follower, get(id))?), "OVERLOADED");
        assert_eq!(data_or_error(cluster.read(HOME.follower, get(id))?), "UNAVAILABLE");
        cluster.world.isolate(&FAR.nodes());
        assert_eq!(data_or_error(cluster.read(FAR.follower, get(id))?), "old");
    }
    Ok(())
}
