//! How the model follows a retype whose inverse has been sent without its data.

use bytes::Bytes;
use liana_model::command::{InverseWrite, LinkAssignment, link_digest};
use liana_model::{Key, ShardId};

use super::model::Model;
use super::outbox::{ListEdit, Pending};

impl Model {
    /// Gives a move its data. If the destination lacks that, which only a loss can cause, the move is cut down to its
    /// removal, and the data is asked for.
    pub(super) fn complete_move(
        &mut self,
        (from, to): (ShardId, ShardId),
        write: &mut InverseWrite,
        digest: u64,
    ) {
        if let Some(value) = self.value_with_digest(&write.assignments[0], digest) {
            write.assignments[1].value = Some(value);
        } else {
            let wanted = write.assignments.remove(1);
            self.enqueue(to, from, Pending::LinkWanted(wanted));
        }
    }

    /// The retry of a retype asks for the data again, if the destination still lacks it.
    pub(super) fn check_move(&mut self, (from, to): (ShardId, ShardId), link: &LinkAssignment, digest: u64) {
        if self.value_with_digest(link, digest).is_none() {
            self.enqueue(to, from, Pending::LinkWanted(link.clone()));
        }
    }

    fn value_with_digest(&self, side: &LinkAssignment, digest: u64) -> Option<(u64, Bytes)> {
        let link = self.find_link(&ListEdit { list: side.list, id2: side.id2, link: None, applies: true })?;
        let data = self.registry.link_data(link.data);
        (link_digest(Some((link.time, data))) == digest).then(|| (link.time, data.clone()))
    }

    pub(super) fn send_wanted_link(&mut self, (from, shard): (ShardId, ShardId), wanted: LinkAssignment) {
        let list = Key::list(wanted.id2, wanted.inverse.expect("a move has an inverse"));
        let here = self.find_link(&ListEdit { list, id2: wanted.list.id, link: None, applies: true });
        let link = here.map(|link| super::items::Link { id2: wanted.id2, ..link });
        let edit = ListEdit { list: wanted.list, id2: wanted.id2, link, applies: true };
        let version = self.next_version(shard);
        self.enqueue(shard, from, Pending::PurgeInverse(vec![edit], version));
    }
}
