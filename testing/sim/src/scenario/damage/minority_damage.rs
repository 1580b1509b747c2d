//! Damages disks at random times, as far as promise 1 allows: a majority of each shard's voters must keep
//! that shard intact. Every node may be damaged at once, each in different shards.

use std::collections::BTreeMap;

use liana_model::cluster::Role;
use liana_model::{NodeId, ShardId};
use liana_protocol::peer::Health;
use liana_store::engine::{MemoryEngine, keys_of_replica};

use super::disk_damage::{DiskDamage, draw_block, is_damaged};
use crate::cluster::Cluster;
use crate::random::Random;
use crate::scenario::totals::Totals;
use crate::time::{MS, Micros, SECOND};
use crate::violation::Checked;
use crate::world::BadBlock;

/// A replica counts as damaged for at least this long, in case the damage hit a snapshot that it is
/// receiving.
const MIN_REPAIR_TIME: Micros = 2 * SECOND;

/// Background activity that damages, backs up and scrubs the leaders' disks.
pub struct MinorityDamage {
    random: Random,
    /// The longest time between two actions.
    gap: Micros,
    next_at: Micros,
    /// Whether the cluster config is changing. Any node may then become a voter, so the damage on every node
    /// counts.
    reconfigures: bool,
    backups: BTreeMap<NodeId, MemoryEngine>,
    /// The replicas that are not known to be intact, and when each was last damaged.
    damaged: BTreeMap<(ShardId, NodeId), Micros>,
}

impl MinorityDamage {
    pub fn new(mut random: Random, reconfigures: bool) -> MinorityDamage {
        let gap = random.pick(&[300 * MS, 2 * SECOND, 6 * SECOND]);
        MinorityDamage {
            random,
            gap,
            next_at: 0,
            reconfigures,
            backups: BTreeMap::new(),
            damaged: BTreeMap::new(),
        }
    }

    pub fn act(&mut self, cluster: &mut Cluster, totals: &mut Totals) -> Checked {
        let now = cluster.world.now();
        if now < self.next_at {
            return Ok(());
        }
        self.next_at = now + self.random.skewed(self.gap);
        self.damaged.retain(|&replica, at| now < *at + MIN_REPAIR_TIME || !is_intact(replica, cluster));

        let node = self.random.pick(&cluster.world.tier(Role::Leader));
        match self.random.in_range(..16) {
            _ if !self.backups.contains_key(&node) => self.back_up(node, cluster),
            0 => self.back_up(node, cluster),
            1..=4 => cluster.world.scrub(node),
            5..=7 => self.damage_disk(node, cluster, totals)?,
            _ => self.damage_block(node, cluster, totals),
        }
        Ok(())
    }

    fn back_up(&mut self, node: NodeId, cluster: &Cluster) {
        self.backups.insert(node, cluster.world.back_up(node));
    }

    fn damage_disk(&mut self, node: NodeId, cluster: &mut Cluster, totals: &mut Totals) -> Checked {
        use DiskDamage::*;
        let disk_damage =
            self.random.pick(&[LostWrites, LostWrites, LostManifest, LostManifest, OldDisk, EmptyDisk]);
        if self.admit(node, &cluster.world.topology().shards().collect::<Vec<_>>(), cluster) {
            disk_damage.inject(node, &self.backups[&node], &mut cluster.world, &mut self.random)?;
            totals.count(disk_damage);
        }
        Ok(())
    }

    fn damage_block(&mut self, node: NodeId, cluster: &mut Cluster, totals: &mut Totals) {
        let Some(block) = draw_block(cluster.world.disk(node), |_| true, &mut self.random) else { return };
        let shards: Vec<_> =
            cluster.world.topology().shards().filter(|&shard| touches(&block, shard)).collect();
        if self.admit(node, &shards, cluster) {
            cluster.world.damage(node, block);
            totals.count(DiskDamage::BadBlock);
        }
    }

    /// Records the node's replicas of these shards as damaged and returns true, unless promise 1 forbids that
    /// damage.
    fn admit(&mut self, node: NodeId, shards: &[ShardId], cluster: &Cluster) -> bool {
        let is_safe = |&shard: &ShardId| {
            let may_vote = |node: &NodeId| {
                self.reconfigures || cluster.world.topology().group(shard).voters.contains(node)
            };
            let others = self.damaged.keys().filter(|&&(of, other)| of == shard && other != node);
            let damaged = others.map(|&(_, other)| other).chain([node]).filter(may_vote).count();
            2 * damaged < cluster.world.topology().group(shard).voters.len()
        };
        let is_admitted = shards.iter().all(is_safe);
        if is_admitted {
            self.damaged.extend(shards.iter().map(|&shard| ((shard, node), cluster.world.now())));
        }
        is_admitted
    }
}

fn touches(block: &BadBlock, shard: ShardId) -> bool {
    let keys = keys_of_replica(shard);
    block.range.start < keys.end && keys.start < block.range.end
}

/// Whether the replica is current and has no bad block, or has been deleted because the node no longer needs
/// it.
fn is_intact((shard, node): (ShardId, NodeId), cluster: &Cluster) -> bool {
    let world = &cluster.world;
    let config = cluster.world.topology();
    let has_no_part = || {
        world.config_at(node).is_some_and(|known| known.epoch() == config.epoch())
            && !config.placement(shard).holders().any(|holder| holder == node)
    };
    let is_current = cluster.health(node, shard).map_or_else(has_no_part, |health| health == Health::Current);
    is_current && !is_damaged(shard, node, world)
}
