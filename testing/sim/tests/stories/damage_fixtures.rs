//! Helpers for the stories of damage and recovery, which damage disks and check lost shards.

use liana_model::cluster::{Role, Survive};
use liana_model::recovery::{CopyNumber, CopyState};
use liana_model::{Id, Key, NodeId, ShardId};
use liana_sim::world::{BadBlock, Setup};
use liana_sim::{Checked, Cluster, SECOND};
use liana_store::engine::{MemoryEngine, RawKey, Space};

use crate::fixtures::*;

pub const VOTERS: [NodeId; 3] = [HOME.leader, NEAR.leader, FAR.leader];

/// One voter at [`HOME`], and one learner at [`NEAR`].
pub fn voter_and_learner() -> Setup {
    Setup::standard(2, Survive::Nothing)
}

pub fn single_server() -> Setup {
    Setup::standard(1, Survive::Nothing)
}

/// A recovery would restore unreadable rows from a log that is still complete.
pub fn without_log_tail(mut setup: Setup) -> Setup {
    setup.leader.store.log_tail_bytes = 0;
    setup
}

/// The keys of the node's live copy, in order. The first in the graph space records the copy's progress.
pub fn rows(cluster: &Cluster, node: NodeId, shard: ShardId, space: Space) -> Vec<RawKey> {
    let prefix = cluster
        .world
        .store(node)
        .and_then(|store| store.replica(shard))
        .expect("the node has a replica")
        .prefix();
    cluster.world.disk(node).keys(space).into_iter().filter(|key| prefix.all().contains(key)).collect()
}

/// Makes one row unreadable, and lets the scrub find it.
pub fn flip_bit(cluster: &mut Cluster, node: NodeId, space: Space, key: &RawKey) {
    cluster.world.damage(node, BadBlock::between(space, key, key));
    cluster.world.scrub(node);
}

pub fn flip_bit_in_object(cluster: &mut Cluster, node: NodeId, id: Id) {
    let rows = rows(cluster, node, cluster.world.topology().shard_of(id), Space::Graph);
    let key = [&id.to_be_bytes()[..], &[0, 0]].concat();
    flip_bit(
        cluster,
        node,
        Space::Graph,
        rows.iter().find(|row| row[4..] == key).expect("the object was written"),
    );
}

pub fn back_up(cluster: &Cluster, nodes: &[NodeId]) -> Vec<(NodeId, MemoryEngine)> {
    nodes.iter().map(|&node| (node, cluster.world.back_up(node))).collect()
}

/// Cuts each node's power, and starts it again with the given disk.
pub fn restart_with_disks(cluster: &mut Cluster, disks: Vec<(NodeId, MemoryEngine)>) -> Checked {
    for (node, disk) in disks {
        cluster.world.swap_disk(node, disk);
        cluster.world.start(node)?;
    }
    Ok(())
}

pub fn wipe(cluster: &mut Cluster, nodes: &[NodeId]) -> Checked {
    restart_with_disks(cluster, nodes.iter().map(|&node| (node, MemoryEngine::default())).collect())
}

/// Restarts the nodes with these old disks, on which nothing shows the loss, and allows every shard to fork.
pub fn restore_old_disks(cluster: &mut Cluster, disks: Vec<(NodeId, MemoryEngine)>) -> Checked {
    cluster.model.data_loss.may_fork.extend(cluster.world.topology().shards());
    restart_with_disks(cluster, disks)
}

/// Makes the followers forget all that they have seen.
pub fn restart_followers(cluster: &mut Cluster) -> Checked {
    for follower in cluster.world.tier(Role::Follower) {
        cluster.world.kill(follower);
        cluster.world.start(follower)?;
    }
    Ok(())
}

/// Asserts that after five seconds the status names the id's shard as lost, and that every follower refuses
/// to read or write the id.
pub fn assert_refuses(cluster: &mut Cluster, id: Id) -> Checked {
    cluster.run_for(5 * SECOND)?;
    assert!(cluster.lost_shards(&cluster.world.nodes()).contains(&cluster.world.topology().shard_of(id)));
    for follower in cluster.world.tier(Role::Follower) {
        assert_eq!(data_or_error(cluster.read(follower, get(id))?), "UNAVAILABLE");
        assert_eq!(data_or_error(cluster.write(follower, put(id, cluster.world.now()))?), "UNAVAILABLE");
    }
    Ok(())
}

pub fn find_copy(cluster: &Cluster, node: NodeId, shard: ShardId, state: CopyState) -> Option<CopyNumber> {
    let copies = cluster.world.copies(node, shard).expect("a node can list its copies");
    copies.iter().find(|copy| copy.state == state).map(|copy| copy.number)
}

/// Recovers each lost shard from the node's copy in that state, and waits until the cluster is healthy. From then
/// on, no answer may come from an old history.
pub fn recover_all(cluster: &mut Cluster, node: NodeId, state: CopyState) -> Checked {
    let nodes = cluster.world.nodes();
    for shard in cluster.lost_shards(&nodes) {
        let copy = find_copy(cluster, node, shard, state).expect("the node has such a copy");
        cluster.recover(shard, (node, copy), &nodes)?;
    }
    cluster.await_healthy()?;
    // A shard that lost only empty entries may have forked with no survivor to show it, and so was not
    // recovered. The answers of a forked shard are not checked, so such a shard must hold no item.
    let forked = std::mem::take(&mut cluster.model.data_loss.forked);
    let is_in_fork = |key: &Key| forked.contains_key(&cluster.model.shard_of(*key));
    assert!(!forked.contains_key(&SHARD), "the story's shard has forked, and was not named as lost");
    assert_eq!(
        cluster.model.items.keys().find(is_in_fork),
        None,
        "this item is in a fork that was not recovered"
    );
    cluster.model.data_loss = Default::default();
    cluster.model.data_loss.forked = forked;
    cluster.audit()
}
