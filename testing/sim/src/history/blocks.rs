//! How the model executes a block.
//!
//! The coordinator's entry decides the whole block. From then on, the model owes each other shard its part, in the same
//! outbox as inverse writes. A run ends only when every outbox is empty and every replica agrees with the model, so a
//! store that applies half of a block cannot pass.

use std::collections::BTreeMap;

use liana_model::block::{Block, BlockPart, digest_of_write};
use liana_model::command::{Digest, ObjectEdit, Operation};
use liana_model::format::Format;
use liana_model::{Id, Key, Millis, ShardId, Version};

use super::items::{Value, WriteId};
use super::model::Model;
use super::outbox::Pending;
use super::registry::Effect;

/// A shard keeps a `ONCE` key to the end of the period of its age that follows the key's own. The model has its own copy
/// of this number, so that a store that forgets a key sooner disagrees with it.
const ONCE_KEY_PERIOD: Millis = 7 * 60_000;

impl Model {
    /// Executes a block on its coordinator. `block` is as the log has it, which says where each new id goes.
    pub(super) fn decide_block(&mut self, id: WriteId, shard: ShardId, block: &Block) {
        let is_retry = self.registry.writes[id].effect.is_some();
        let mut parts = BTreeMap::<ShardId, Vec<WriteId>>::new();
        for (write, &member) in block.0.iter().zip(&self.registry.writes[id].members) {
            parts.entry(write.shards(&self.topology).0).or_default().push(member);
        }
        if !is_retry {
            for &member in parts.get(&shard).into_iter().flatten() {
                self.purge_overdue_named_by(shard, &self.registry.writes[member].operation.clone());
            }
            let members = &self.registry.writes[id].members;
            if !self.conditions_hold(members) || !self.link_checks_hold(shard, members) {
                return self.record(id, None);
            }
            self.record(id, Some(Effect::default()));
        }
        self.apply_part(shard, &parts.remove(&shard).unwrap_or_default(), is_retry);
        for (to, writes) in parts {
            self.enqueue(shard, to, Pending::BlockPart { writes, is_retry });
        }
    }

    /// Makes the writes of a block that this shard orders. A retry only uses up the numbers of their inverse writes.
    pub(super) fn apply_part(&mut self, shard: ShardId, writes: &[WriteId], is_retry: bool) {
        for &id in writes {
            let mut operation = self.registry.writes[id].operation.clone();
            if is_retry {
                self.repeat(shard, &operation);
                continue;
            }
            if let Operation::Object { if_version, .. } = &mut operation {
                *if_version = None;
            }
            self.purge_overdue_named_by(shard, &operation);
            self.execute(id, shard, operation);
        }
    }

    /// Executes a part as the log gives it, because the model never saw it issued.
    pub(super) fn apply_logged_part(&mut self, shard: ShardId, part: BlockPart) {
        let mut writes: Vec<_> =
            part.writes.iter().map(|(_, write)| self.registry.adopt(write.to_operation())).collect();
        self.track_once_keys(shard, &part, &mut writes);
        self.apply_part(shard, &writes, part.is_retry);
    }

    /// The retry of a write whose key is gone makes no row, so it is taken out of `writes`. In format 12 it takes the same
    /// numbers as any other retry. Those then say nothing of the key, so the key is looked up.
    pub(super) fn track_once_keys(&mut self, shard: ShardId, part: &BlockPart, writes: &mut Vec<WriteId>) {
        let Some(once) = part.once else { return };
        let period = self.shards[usize::from(shard)].age / ONCE_KEY_PERIOD;
        let keys = part.writes.iter().map(|&(index, _)| digest_of_write(once, index));
        if part.is_retry {
            if self.shards[usize::from(shard)].format >= Some(Format::EXACT) {
                let mut keys = keys.clone();
                writes.retain(|_| keys.next().is_some_and(|key| self.has_part_key(shard, key)));
            }
            let with_inverses =
                keys.zip(&part.writes).filter(|(_, it)| it.1.shards(&self.topology).1.is_some());
            self.keys_to_look_up.extend(with_inverses.map(|(key, _)| key));
        } else {
            self.part_key_periods.extend(keys.clone().map(|key| ((shard, key), period)));
            if let Some(known) = self.keys_since_recovery.get_mut(&shard) {
                known.extend(keys);
            }
        }
    }

    /// A shard can lack the key of a part's write in two ways. A recovery can lose the first attempt together with its
    /// keys, and the keys can expire before the retry is delivered. The shard must know every other key.
    pub(super) fn has_part_key(&self, shard: ShardId, key: Digest) -> bool {
        let period = self.shards[usize::from(shard)].age / ONCE_KEY_PERIOD;
        let is_lost = self.keys_since_recovery.get(&shard).is_some_and(|known| !known.contains(&key));
        let is_expired = self.part_key_periods.get(&(shard, key)).is_some_and(|saved| period > saved + 1);
        !is_lost && !is_expired
    }

    /// Each condition sees the block's earlier writes to its object.
    fn conditions_hold(&self, writes: &[WriteId]) -> bool {
        /// Stands for the version that an earlier write of the block gives, which no client can name.
        const NEW: Version = Version::MAX;
        let mut versions = BTreeMap::<Id, Version>::new();
        for &write in writes {
            let Operation::Object { id, if_version, edit } = &self.registry.writes[write].operation else {
                continue;
            };
            let stored = self.items.latest(Key::object(*id));
            let version = versions.entry(*id).or_insert(if stored.value == Value::Nothing {
                0
            } else {
                stored.version
            });
            if if_version.is_some_and(|expected| expected != *version) {
                return false;
            }
            match edit {
                ObjectEdit::Put { .. } | ObjectEdit::PutWithTtl { .. } => *version = NEW,
                ObjectEdit::Update(_) | ObjectEdit::Merge(_) if *version != 0 => *version = NEW,
                ObjectEdit::Update(_) | ObjectEdit::Merge(_) | ObjectEdit::Delete => *version = 0,
                ObjectEdit::Check(_) => unreachable!("the model has no isolated blocks"),
            }
        }
        true
    }
}
