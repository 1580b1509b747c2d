//! Chooses the id of a new object: the next id that lies on this shard, unless a client has already taken it.
//!
//! An import can take millions of ids in a row. So after each id that is taken, the search jumps twice as far, and gets
//! past any such run in a few dozen reads. The ids that the search skips are never handed out.

use std::collections::VecDeque;

use liana_model::cluster::Topology;
use liana_model::command::Receipt;
use liana_model::slot::{BLOCK, ids_in_block};
use liana_model::{Id, Key, ShardId};

use super::applier::Applier;
use crate::engine::Result;

/// Generated ids start here: far above the ids that people count up to, and still exact as a JavaScript number.
const FIRST_ID: Id = 1 << 50;
/// This limit keeps a few objects from using up the ids that JavaScript can hold.
const LONGEST_JUMP: Id = 1 << 32;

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

impl Applier<'_> {
    /// Hands out an id for the client to create later.
    pub fn new_id(&mut self) -> Result<Receipt> {
        let id = self.allocate_id()?;
        Ok(self.receipt(id, 0))
    }

    pub fn allocate_id(&mut self) -> Result<Id> {
        let mut jump = self.topology.shards().len() as Id;
        loop {
            let id =
                self.ids.upcoming(self.applied.last_id, self.topology).next().expect("the ids never end");
            self.applied.last_id = id;
            if self.rows.get(self.prefix.item(Key::object(id)))?.is_none() {
                return Ok(id);
            }
            // The jump varies with the version, which follows the clock, so a client cannot take every id on which it
            // will land.
            self.applied.last_id += jump + self.applied.watermark.version % jump;
            jump = (2 * jump).min(LONGEST_JUMP);
        }
    }
}
