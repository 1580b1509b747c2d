//! Gives nodes old or empty disks, as far as promise 1 (durability) allows.
//!
//! The promises hold while only a minority of each shard's voters has lost data. A node counts towards that
//! minority until it has caught up. A shard has both its old and its new voters until a change is done, and from then
//! on its former voters may all lose their data.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use liana_model::cluster::{Role, Topology};
use liana_model::{NodeId, ShardId};
use liana_protocol::peer::Health;
use liana_store::engine::MemoryEngine;

use crate::cluster::Cluster;

pub struct DiskRollbacks {
    /// The old disk that each leader would go back to.
    backups: BTreeMap<NodeId, MemoryEngine>,
    /// The cluster config when the first backups were made.
    config: Arc<Topology>,
    /// The nodes that have lost data, and have not been seen to catch up since.
    rolled_back: BTreeSet<NodeId>,
    /// The nodes that have ever been rolled back.
    restored: BTreeSet<NodeId>,
}

impl DiskRollbacks {
    /// Backs up every leader.
    pub fn new(cluster: &Cluster) -> DiskRollbacks {
        let leaders = cluster.world.tier(Role::Leader).into_iter();
        let backups = leaders.map(|node| (node, cluster.world.back_up(node))).collect();
        DiskRollbacks {
            backups,
            config: cluster.world.topology().clone(),
            rolled_back: BTreeSet::new(),
            restored: BTreeSet::new(),
        }
    }

    /// Cuts the node's power, and also gives it an old or an `empty` disk if that is safe. Returns whether it
    /// was safe.
    pub fn roll_back(&mut self, node: NodeId, empty: bool, cluster: &mut Cluster) -> bool {
        if !self.may_roll_back(node, cluster) {
            cluster.world.cut_power(node);
            return false;
        }
        let old = self.backups.insert(node, cluster.world.back_up(node)).filter(|_| !empty);
        cluster.world.swap_disk(node, old.unwrap_or_default());
        self.rolled_back.insert(node);
        self.restored.insert(node);
        true
    }

    /// Gives the nodes that have been rolled back their old cluster files too. If no other leader of that time is left,
    /// nothing could keep them from forking, so they keep their files.
    pub fn restore_cluster_files(&self, cluster: &mut Cluster) {
        if self.config.staying_leaders().iter().any(|leader| !self.restored.contains(leader)) {
            self.restored
                .iter()
                .for_each(|&node| cluster.world.restore_cluster_file(node, self.config.clone()));
        }
    }

    fn may_roll_back(&mut self, node: NodeId, cluster: &Cluster) -> bool {
        let world = &cluster.world;
        let topology = cluster.world.topology();
        let voter_sets = |shard: ShardId| world.voter_sets[usize::from(shard)].iter();
        // A former voter has caught up once it knows that it no longer votes, and has deleted its replica.
        let has_not_caught_up = |node, shard| match cluster.health(node, shard) {
            Some(health) => health <= Health::Recovering,
            // A node with an empty disk that is also full runs without any replica.
            None if topology.placement(shard).holders().any(|holder| holder == node) => true,
            None => world.config_at(node).is_none_or(|config| config.epoch() < topology.epoch()),
        };
        self.rolled_back.retain(|&node| {
            let votes_in = |shard| voter_sets(shard).any(|voters| voters.contains(&node));
            topology.shards().any(|shard| votes_in(shard) && has_not_caught_up(node, shard))
        });
        let keeps_majority = |voters: &Vec<NodeId>| {
            let is_rolled_back = |voter: &&NodeId| **voter == node || self.rolled_back.contains(voter);
            2 * voters.iter().filter(is_rolled_back).count() < voters.len()
        };
        self.backups.contains_key(&node) && topology.shards().flat_map(voter_sets).all(keeps_majority)
    }
}
