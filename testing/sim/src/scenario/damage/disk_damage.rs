//! The kinds of damage that one disk can suffer.

use std::collections::BTreeMap;

use liana_model::{NodeId, ShardId};
use liana_store::engine::{MemoryEngine, RawKey, Space, keys_of_inventory, keys_of_replica};

use crate::random::Random;
use crate::violation::Checked;
use crate::world::{BadBlock, World};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DiskDamage {
    /// A range of keys becomes unreadable.
    BadBlock,
    /// The disk goes back to a backup, and the storage engine notices.
    LostWrites,
    /// The storage engine loses its list of files, and salvages most of the rows.
    LostManifest,
    /// The disk goes back to a backup, and nothing on the node shows it.
    OldDisk,
    EmptyDisk,
}

impl DiskDamage {
    /// Injects damage that concerns the whole disk. The node loses power, and starts again.
    pub fn inject(
        self,
        node: NodeId,
        backup: &MemoryEngine,
        world: &mut World,
        random: &mut Random,
    ) -> Checked {
        match self {
            DiskDamage::BadBlock => unreachable!("a bad block concerns a range of keys"),
            DiskDamage::LostWrites => world.lose_writes(node, backup.after_power_cut()),
            DiskDamage::OldDisk => world.swap_disk(node, backup.after_power_cut()),
            DiskDamage::EmptyDisk => world.swap_disk(node, MemoryEngine::default()),
            DiskDamage::LostManifest => {
                let blocks =
                    (0..random.in_range(..6)).filter_map(|_| draw_block(world.disk(node), |_| true, random));
                world.lose_manifest(node, &blocks.collect::<Vec<_>>())
            }
        }
        world.start(node)
    }
}

/// Draws a block that covers one of the wanted keys. Each key prefix is as likely as any other, however few
/// rows it has, so that single rows such as an inventory, a log's header or a copy's progress are hit often.
pub fn draw_block(
    disk: &MemoryEngine,
    is_wanted: impl Fn(&RawKey) -> bool,
    random: &mut Random,
) -> Option<BadBlock> {
    let space = random.pick(&[Space::Graph, Space::Graph, Space::Graph, Space::Log, Space::Log, Space::Feed]);
    let keys = disk.keys(space);
    let mut tables = BTreeMap::<_, Vec<usize>>::new();
    for (index, key) in keys.iter().enumerate().filter(|(_, key)| is_wanted(key)) {
        tables.entry(&key[..key.len().min(4)]).or_default().push(index);
    }
    let table = tables.values().nth(random.in_range(..tables.len().max(1) as u64) as usize)?;
    let index = random.pick(table);
    let reach = random.pick(&[0, 0, 4, 30, keys.len() as u64]);
    let first = index.saturating_sub(random.skewed(reach) as usize);
    let last = (index + random.skewed(reach) as usize).min(keys.len() - 1);
    Some(BadBlock::between(space, &keys[first], &keys[last]))
}

/// Draws a block that lies in one shard, and covers some of the node's live copy of it, or its inventory.
pub fn draw_block_in(shard: ShardId, node: NodeId, world: &World, random: &mut Random) -> Option<BadBlock> {
    let live = world.store(node)?.replica(shard)?.prefix().all();
    let all = keys_of_replica(shard);
    let is_live = |key: &RawKey| live.contains(key) || keys_of_inventory(shard).contains(key);
    Some(draw_block(world.disk(node), is_live, random)?.within(&all))
}

/// Whether a bad block, found or not, covers some of the node's replica of the shard.
pub fn is_damaged(shard: ShardId, node: NodeId, world: &World) -> bool {
    let disk = world.disk(node);
    let replica = world.store(node).and_then(|store| store.replica(shard));
    let rows = replica.map_or(keys_of_replica(shard), |replica| replica.prefix().all());
    Space::ALL.into_iter().any(|space| disk.is_damaged(space, &rows))
        || disk.is_damaged(Space::Log, &keys_of_inventory(shard))
}
