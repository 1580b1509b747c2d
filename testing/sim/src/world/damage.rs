//! Injects damage into a disk, in the form in which the storage engine would show it to the store.
//!
//! | On a real disk | Here |
//! |---|---|
//! | A flipped bit, or a missing table | A range of keys that cannot be read: a [`BadBlock`] |
//! | Synced writes that are lost | An earlier image of the disk, and the engine's report of a rollback |
//! | A lost manifest | An image that lacks some rows, and the engine's report of a salvage |
//! | A torn end of the write-ahead log | A power cut |

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use liana_model::NodeId;
use liana_store::engine::{Batch, Engine, MemoryEngine, RawKey, Space, StoreDamage};

use super::state::World;

/// A range of keys that cannot be read.
#[derive(Clone, Debug)]
pub struct BadBlock {
    /// Whether the block is in the graph's rows or in the log's.
    pub space: Space,
    /// The unreadable keys.
    pub range: Range<RawKey>,
}

impl BadBlock {
    /// A block that covers these two keys and all that lie between them.
    pub fn between(space: Space, first: &RawKey, last: &RawKey) -> BadBlock {
        let end = last.iter().copied().chain([0]).collect();
        BadBlock { space, range: first.clone()..end }
    }

    /// The part of the block that lies within `keys`.
    pub fn within(self, keys: &Range<RawKey>) -> BadBlock {
        let range = self.range.start.max(keys.start.clone())..self.range.end.min(keys.end.clone());
        BadBlock { range, ..self }
    }
}

impl World {
    /// The node's disk, which outlives its process.
    pub fn disk(&self, node: NodeId) -> &MemoryEngine {
        &self.machine(node).disk
    }

    /// Makes the block unreadable. The node learns of the damage only when it reads there, or scrubs.
    pub fn damage(&mut self, node: NodeId, block: BadBlock) {
        let disk = self.log_fault(node, &format!("has {block:?}")).0.disk.clone();
        let hides = |damage: StoreDamage| {
            let (space, key) = damage.row();
            space == block.space && block.range.contains(&key) && disk.keys(space).contains(&key)
        };
        let hides_report = hides(StoreDamage::RolledBack) || hides(StoreDamage::Salvaged);
        disk.damage(block.space, block.range);
        // The real engine keeps its own reports of damage in rows, and reads them when it starts. If such a
        // row is unreadable, the engine salvages the whole store.
        if hides_report {
            self.report_damage(node, StoreDamage::Salvaged, Batch::default());
        }
    }

    /// Completes a scrub at once, so that the node finds every bad block.
    pub fn scrub(&mut self, node: NodeId) {
        self.log_fault(node, "finishes a scrub").0.disk.scrub();
    }

    /// The node loses power, and also everything that it has written since `old` was copied. Its engine will
    /// notice.
    pub fn lose_writes(&mut self, node: NodeId, old: MemoryEngine) {
        self.swap_disk(node, old);
        self.report_damage(node, StoreDamage::RolledBack, Batch::default());
    }

    /// The node loses power, and its engine's manifest. The engine will salvage every row except those in
    /// `missing`.
    pub fn lose_manifest(&mut self, node: NodeId, missing: &[BadBlock]) {
        self.cut_power(node);
        let cleared = missing.iter().map(|block| (block.space, block.range.clone())).collect();
        self.report_damage(node, StoreDamage::Salvaged, Batch { cleared, ..Batch::default() });
    }

    fn report_damage(&mut self, node: NodeId, damage: StoreDamage, mut batch: Batch) {
        let disk = &self.log_fault(node, &format!("will find its store {damage:?}, with {batch:?}")).0.disk;
        // The engine writes its report to a new file, so no bad block can hide the report.
        let (space, key) = damage.row();
        batch.cleared.push((space, BadBlock::between(space, &key, &key).range));
        batch.values.insert((space, key), Some(Bytes::new()));
        let was_full = disk.is_full();
        disk.set_full(false);
        disk.write(Arc::new(batch)).expect("only a full disk refuses a write");
        disk.set_full(was_full);
        disk.sync(usize::MAX);
    }
}
