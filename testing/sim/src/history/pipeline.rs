//! How the model follows runs, relayed writes and delegated blocks.
//!
//! The model takes every attempt after the first for a retry, whichever way it has come. So a write that is made once on
//! each of two paths disagrees with it.

use liana_model::ShardId;
use liana_model::block::digest_at_delegate;
use liana_model::command::{Digest, Operation, Write};
use liana_model::once::strong_digest;
use liana_model::pipeline::{Handling, Pipelining};

use super::items::WriteId;
use super::model::Model;
use super::outbox::Pending;
use crate::violation::Checked;

impl Model {
    pub(super) fn write_in_turn(
        &mut self,
        shard: ShardId,
        write: Write,
        Pipelining { run, handling }: Pipelining,
        entry_cost: &mut usize,
    ) -> Checked {
        if !run.is_first && self.broken_runs.contains(&(shard, run.id)) {
            return Ok(());
        }
        let format = self.shards[usize::from(shard)].format;
        let is_taken = self.is_in_time(shard, &write)
            && !format.is_some_and(|format| write.lacks_key_hash(format))
            && match handling {
                Handling::Own => match write.operation {
                    Operation::Place(placement) => self.place(shard, placement, write.once, true),
                    operation => {
                        self.charge(&operation, entry_cost)
                            && self.write_unless_placed(shard, operation, write.once)?
                    }
                },
                Handling::InLine => unreachable!("the model has no locks"),
                Handling::Delegated => self.write_passed_on(shard, write, false)?,
                Handling::Relayed { to, expires } => {
                    self.enqueue(shard, to, Pending::Relayed(Write { expires, ..write }));
                    true
                }
            };
        if !is_taken {
            self.broken_runs.insert((shard, run.id));
        }
        Ok(())
    }

    /// `is_from_copy` says that the write comes from a recovered copy's outbox, or from a fork's.
    pub(super) fn apply_relayed(&mut self, shard: ShardId, write: Write, is_from_copy: bool) -> Checked {
        self.write_passed_on(shard, write, is_from_copy).map(drop)
    }

    /// Returns false if the shard turns the write away.
    fn write_passed_on(&mut self, shard: ShardId, write: Write, is_from_copy: bool) -> Checked<bool> {
        if !self.is_in_time(shard, &write) || self.is_block_refused_by_load(shard, &write.operation) {
            return Ok(false);
        }
        if let Operation::Place(placement) = write.operation {
            return Ok(self.place(shard, placement, write.once, true));
        }
        let key = write.once.map(|once| strong_digest(once, &write.operation));
        let key =
            if matches!(write.operation, Operation::Block(_)) { key.map(digest_at_delegate) } else { key };
        if key.is_some_and(|key| self.is_placed.get(&(shard, key)) == Some(&true)) {
            return Ok(false);
        }
        let known = self.keys_since_recovery.get(&shard);
        if is_from_copy || known.is_some() {
            // An outbox may deliver a write again that a recovery has lost, together with its key.
            let is_lost = key.is_none_or(|key| known.is_some_and(|known| !known.contains(&key)));
            self.registry.expect_again(&write.operation, is_lost);
        }
        let id = self.write(shard, write.operation)?;
        self.note_key(shard, id, key);
        if self.registry.writes[id].effect.is_some() {
            self.is_placed.extend(key.map(|key| ((shard, key), false)));
        }
        Ok(true)
    }

    /// Notes the key that a recovered shard has filed, if the write has taken effect.
    pub(super) fn note_key(&mut self, shard: ShardId, id: WriteId, key: Option<Digest>) {
        if let Some(known) = self.keys_since_recovery.get_mut(&shard) {
            known.extend(key.filter(|_| self.registry.writes[id].effect.is_some()));
        }
    }

    fn is_in_time(&self, shard: ShardId, write: &Write) -> bool {
        self.shards[usize::from(shard)].age <= write.expires
    }
}
