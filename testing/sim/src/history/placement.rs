//! How the model follows a key shard that sends a write's new ids elsewhere.
//!
//! The model only skips the attempts that such a shard turns away. It still takes every other attempt after the first for
//! a retry, on whichever shard, so a write that is made twice disagrees with it.

use liana_model::ShardId;
use liana_model::command::Operation;
use liana_model::once::{Once, Placement, strong_digest};

use super::model::Model;
use crate::violation::Checked;

impl Model {
    /// Returns false if the shard answers with a placement, which turns the rest of a run away.
    pub(super) fn place(
        &mut self,
        shard: ShardId,
        placement: Placement,
        once: Option<Once>,
        is_in_time: bool,
    ) -> bool {
        let was_made_before_upgrade =
            once.is_some_and(|once| self.is_placed.contains_key(&(shard, once.digest)));
        // A placement that proposes nothing only looks for an earlier attempt, and does not use up the key.
        let is_proposal = placement.delegate.is_some() || !placement.shards.is_empty();
        if is_in_time && is_proposal {
            self.is_placed.entry((shard, placement.key)).or_insert(!was_made_before_upgrade);
        }
        !was_made_before_upgrade && !self.is_placed.contains_key(&(shard, placement.key))
    }

    /// Returns false if the shard turns the write away.
    pub(super) fn write_unless_placed(
        &mut self,
        shard: ShardId,
        operation: Operation,
        once: Option<Once>,
    ) -> Checked<bool> {
        let may_be_placed = operation.new_ids() > 0 || matches!(operation, Operation::Block(_));
        let key = once.filter(|_| may_be_placed).map(|once| (shard, strong_digest(once, &operation)));
        if key.is_some_and(|key| self.is_placed.get(&key) == Some(&true)) {
            return Ok(false);
        }
        let filed = once.map(|once| strong_digest(once, &operation));
        let id = self.write(shard, operation)?;
        self.note_key(shard, id, filed);
        if self.registry.writes[id].effect.is_some() {
            self.is_placed.extend(key.map(|key| (key, false)));
            // Its retries will have another strong digest, once they carry the key's hash.
            let unhashed = once.filter(|once| may_be_placed && once.key_hash.is_none());
            self.is_placed.extend(unhashed.map(|once| ((shard, once.digest), false)));
        }
        Ok(true)
    }
}
