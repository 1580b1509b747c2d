//! Takes followers' reminders, and keeps the key by which true ones are
//! [recognised](liana_model::seal).

use liana_engine::{DiskError, Result, Space, decode, keys};
use liana_model::ShardId;
use liana_model::seal::{SealKey, SealedPosition};

use super::Store;

impl Store {
    /// Takes a follower's reminder that the replica had reported this position before it restarted. A replica that
    /// still has the position's entry may then answer reads, even if it cannot reach its primary.
    pub fn receive_sealed_reminder(&mut self, shard: ShardId, reported: SealedPosition) {
        if !self.settings.seal_key.has_sealed(shard, &reported) {
            return;
        }
        let is_writable = self.is_writable();
        let Some(replica) = self.replicas.get_mut(&shard) else { return };
        let SealedPosition { position: reported, wall_us, .. } = reported;
        replica.check_log_against(reported);
        let may_commit = !replica.consensus().has_other_proposal_at(reported.entry.index, wall_us);
        if replica.history() != reported.history {
            return;
        }
        replica.note_reported(reported);
        if is_writable && may_commit {
            replica.consensus_mut().commit_reported(reported.entry);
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
        if !self.is_seal_key_saved && self.is_writable() {
            self.batch.save(Space::Log, keys::seal_key().start, &self.settings.seal_key);
            self.is_seal_key_saved = true;
        }
    }
}
