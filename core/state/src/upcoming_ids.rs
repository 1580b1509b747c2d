//! Lists the ids that lie on a shard, from which [`ids`](super::ids) chooses those of new objects.

use std::collections::VecDeque;

use liana_model::cluster::Topology;
use liana_model::new_ids::FIRST_ID;
use liana_model::slot::{BLOCK, ids_in_block};
use liana_model::{Id, ShardId};

/// The shard's next ids. They are computed for a *block* of 10,000 consecutive numbers at a time, and the prefetch and
/// the write share the result.
pub struct UpcomingIds {
    shard: ShardId,
    ids: VecDeque<Id>,
    /// The ids of the blocks below this one have all been listed, or passed over.
    next_block: Id,
}

impl UpcomingIds {
    pub fn new(shard: ShardId) -> UpcomingIds {
        UpcomingIds { shard, ids: VecDeque::new(), next_block: 0 }
    }

    /// The shard's ids above `last`, in order. `last` must never fall from one call to the next.
    pub fn upcoming<'a>(&'a mut self, last: Id, topology: &'a Topology) -> impl Iterator<Item = Id> + 'a {
        let last = last.max(FIRST_ID);
        self.ids.drain(..self.ids.partition_point(|&id| id <= last));
        self.next_block = self.next_block.max(last / BLOCK);
        (0..).map(move |offset| {
            while offset == self.ids.len() {
                let slots = topology.slots_of(self.shard);
                assert!(!slots.is_empty(), "the catalog's shard makes no objects");
                self.ids.extend(ids_in_block(self.next_block, slots).into_iter().filter(|&id| id > last));
                self.next_block += 1;
            }
            self.ids[offset]
        })
    }
}
