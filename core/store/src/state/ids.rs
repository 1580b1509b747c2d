//! Chooses the id of a new object: the next one that lies on this shard, unless a client has already taken it.
//!
//! An import can take millions of ids in a row. So after each id that it finds taken, the search jumps twice as far,
//! and it leaves any such run in a few dozen reads. The ids that it skips are never handed out.

use std::collections::VecDeque;

use liana_model::cluster::Topology;
use liana_model::slot::{BLOCK, ids_in_block};
use liana_model::{Id, Key, ShardId};

use super::writer::Writer;
use crate::engine::Result;

/// Far above the ids that people count up to, and still exact as a JavaScript number.
const FIRST_ID: Id = 1 << 50;
/// Keeps a few objects from using up the ids that JavaScript can hold.
const LONGEST_JUMP: Id = 1 << 32;

/// The shard's next ids. They are found a block at a time, and the prefetch and the write share the work.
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
        (0..).map(move |place| {
            while place == self.ids.len() {
                let slots = topology.slots_of(self.shard);
                assert!(!slots.is_empty(), "the catalog's shard makes no objects");
                self.ids.extend(ids_in_block(self.next_block, slots).into_iter().filter(|&id| id > last));
                self.next_block += 1;
            }
            self.ids[place]
        })
    }
}

impl Writer<'_> {
    pub fn allocate_id(&mut self) -> Result<Id> {
        let mut jump = self.topology.shards().len() as Id;
        loop {
            let id = self.ids.upcoming(self.progress.last_id, self.topology).next().expect("it is endless");
            self.progress.last_id = id;
            if self.rows.get(self.area.item(Key::object(id)))?.is_none() {
                return Ok(id);
            }
            // The version follows the clock, so no set of objects can be laid out to meet every jump.
            self.progress.last_id += jump + self.progress.watermark.version % jump;
            jump = (2 * jump).min(LONGEST_JUMP);
        }
    }
}
