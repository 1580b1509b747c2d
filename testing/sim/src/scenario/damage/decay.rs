//! Injures disks at random times, as far as promise 1 allows: a majority of each shard's voters must have that
//! shard intact. Every node may be damaged at once, each in different shards.

use std::collections::BTreeMap;

use liana_model::cluster::Role;
use liana_model::{NodeId, ShardId};
use liana_protocol::peer::Health;
use liana_store::engine::{MemoryEngine, keys_of_replica};

use super::injury::{Injury, draw_block, is_damaged};
use crate::cluster::Cluster;
use crate::dice::Dice;
use crate::scenario::tally::Tally;
use crate::time::{MS, Micros, SECOND};
use crate::violation::Checked;
use crate::world::BadBlock;

/// A replica that is current this long after its injury has not been taking in a damaged snapshot since then.
const SHORTEST_INJURY: Micros = 2 * SECOND;

pub struct Decay {
    dice: Dice,
    gap: Micros,
    next_at: Micros,
    /// Any node may become a voter if the shape changes, so the damage on every node then counts.
    reshapes: bool,
    backups: BTreeMap<NodeId, MemoryEngine>,
    /// The replicas that are not known to be intact, and when each was last injured.
    injured: BTreeMap<(ShardId, NodeId), Micros>,
}

impl Decay {
    pub fn new(mut dice: Dice, reshapes: bool) -> Decay {
        let gap = dice.pick(&[300 * MS, 2 * SECOND, 6 * SECOND]);
        Decay { dice, gap, next_at: 0, reshapes, backups: BTreeMap::new(), injured: BTreeMap::new() }
    }

    pub fn act(&mut self, cluster: &mut Cluster, tally: &mut Tally) -> Checked {
        let now = cluster.world.now();
        if now < self.next_at {
            return Ok(());
        }
        self.next_at = now + self.dice.skewed(self.gap);
        self.injured.retain(|&replica, at| now < *at + SHORTEST_INJURY || !is_intact(replica, cluster));

        let node = self.dice.pick(&cluster.world.tier(Role::Leader));
        match self.dice.roll(..16) {
            _ if !self.backups.contains_key(&node) => {
                _ = self.backups.insert(node, cluster.world.back_up(node))
            }
            0 => _ = self.backups.insert(node, cluster.world.back_up(node)),
            1..=4 => cluster.world.scrub(node),
            5..=7 => self.injure_disk(node, cluster, tally)?,
            _ => self.injure_block(node, cluster, tally),
        }
        Ok(())
    }

    fn injure_disk(&mut self, node: NodeId, cluster: &mut Cluster, tally: &mut Tally) -> Checked {
        use Injury::*;
        let injury =
            self.dice.pick(&[LostWrites, LostWrites, LostManifest, LostManifest, OldDisk, EmptyDisk]);
        if self.admit(node, &cluster.world.topology().shards().collect::<Vec<_>>(), cluster) {
            injury.strike(node, &self.backups[&node], &mut cluster.world, &mut self.dice)?;
            tally.count(injury);
        }
        Ok(())
    }

    fn injure_block(&mut self, node: NodeId, cluster: &mut Cluster, tally: &mut Tally) {
        let Some(block) = draw_block(cluster.world.disk(node), |_| true, &mut self.dice) else { return };
        let shards: Vec<_> =
            cluster.world.topology().shards().filter(|&shard| touches(&block, shard)).collect();
        if self.admit(node, &shards, cluster) {
            cluster.world.damage(node, block);
            tally.count(Injury::BadBlock);
        }
    }

    /// Records that the node's replicas of these shards are injured, unless promise 1 forbids that.
    fn admit(&mut self, node: NodeId, shards: &[ShardId], cluster: &Cluster) -> bool {
        let is_safe = |&shard: &ShardId| {
            let may_vote =
                |node: &NodeId| self.reshapes || cluster.world.topology().group(shard).voters.contains(node);
            let others = self.injured.keys().filter(|&&(of, other)| of == shard && other != node);
            let injured = others.map(|&(_, other)| other).chain([node]).filter(may_vote).count();
            2 * injured < cluster.world.topology().group(shard).voters.len()
        };
        let is_admitted = shards.iter().all(is_safe);
        if is_admitted {
            self.injured.extend(shards.iter().map(|&shard| ((shard, node), cluster.world.now())));
        }
        is_admitted
    }
}

fn touches(block: &BadBlock, shard: ShardId) -> bool {
    let keys = keys_of_replica(shard);
    block.range.start < keys.end && keys.start < block.range.end
}

fn is_intact((shard, node): (ShardId, NodeId), cluster: &Cluster) -> bool {
    let (world, shape) = (&cluster.world, cluster.world.topology());
    let has_no_part = || {
        world.shape_at(node).is_some_and(|known| known.epoch() == shape.epoch())
            && !shape.placement(shard).holders().any(|holder| holder == node)
    };
    let is_current = cluster.health(node, shard).map_or_else(has_no_part, |health| health == Health::Current);
    is_current && !is_damaged(shard, node, world)
}
