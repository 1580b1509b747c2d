//! How the model follows a retype whose inverse has been sent without its data.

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
        let old = &write.assignments[0];
        let found = self.find_link(&ListEdit { list: old.list, id2: old.id2, link: None, applies: true });
        let value = found.map(|link| (link.time, self.registry.link_data(link.data).clone()));
        if link_digest(value.as_ref().map(|(time, data)| (*time, &data[..]))) == digest {
            write.assignments[1].value = value;
        } else {
            let wanted = write.assignments.remove(1);
            self.enqueue(to, from, Pending::LinkWanted(wanted));
        }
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
