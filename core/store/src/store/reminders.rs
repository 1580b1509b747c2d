//! Takes followers' reminders, and keeps the key by which true ones are
//! [recognised](liana_model::seal).

use liana_model::ShardId;
use liana_model::format::Format;
use liana_model::history::ShardPosition;
use liana_model::seal::{SealKey, SealedPosition};

use super::Store;
use crate::engine::{DiskError, Result, Space, decode, keys};

impl Store {
    /// Takes a reminder that has no proof, which is all that the formats before [`Format::SAFEGUARDS`] have.
    pub fn receive_reminder(&mut self, shard: ShardId, reported: ShardPosition) {
        if self.topology().format() < Format::SAFEGUARDS {
            self.remind(shard, reported, true);
        }
    }

    /// Takes a follower's reminder that the replica had reported this position before it restarted. A replica that
    /// still has the position's entry may then answer reads, even if it cannot reach its primary.
    pub fn receive_sealed_reminder(&mut self, shard: ShardId, reported: SealedPosition) {
        if !self.node.settings.seal_key.has_sealed(shard, &reported) {
            // A power cut may have undone the adoption of the format, and of the key with it.
            return self.receive_reminder(shard, reported.position);
        }
        let Some(replica) = self.replicas.get_mut(&shard) else { return };
        replica.check_log_against(reported.position);
        let may_commit = !replica.has_other_proposal_at(reported.position.entry.index, reported.wall_us);
        self.remind(shard, reported.position, may_commit);
    }

    fn remind(&mut self, shard: ShardId, reported: ShardPosition, may_commit: bool) {
        let is_writable = self.is_writable();
        let Some(replica) = self.replicas.get_mut(&shard) else { return };
        if replica.history() != reported.history {
            return;
        }
        replica.note_reported(reported);
        if is_writable && may_commit {
            replica.commit_reported(reported.entry);
            self.needs_flush.insert(shard);
        }
    }

    /// A damaged key is given up. The replicas then answer only once they have caught up.
    pub(super) fn saved_seal_key(&mut self) -> Result<Option<SealKey>> {
        match self.batch.engine().get(Space::Log, &keys::seal_key().start) {
            Err(DiskError::Damaged(_)) if self.is_writable() => {
                self.batch.clear(Space::Log, keys::seal_key());
                self.batch.write().map(|()| None)
            }
            Err(DiskError::Damaged(_)) => Ok(None),
            row => row?.map(|row| decode(&row)).transpose(),
        }
    }

    /// All of a node's workers have the same key, so it does not matter which of them saves it last.
    pub(super) fn save_seal_key(&mut self) {
        if !self.is_seal_key_saved && self.topology().format() >= Format::SAFEGUARDS && self.is_writable() {
            self.batch.save(Space::Log, keys::seal_key().start, &self.node.settings.seal_key);
            self.is_seal_key_saved = true;
        }
    }
}
