//! Chooses the id of a new object: the next id that lies on this shard, unless a client has already taken it.
//!
//! An import can take millions of ids in a row. So after each id that is taken, the search jumps twice as far, and gets
//! past any such run in a few dozen reads. The ids that the search skips are never handed out.

use liana_engine::Result;
use liana_model::command::Receipt;
use liana_model::{Id, Key};

use super::applier::Applier;

/// This limit keeps a few objects from using up the ids that JavaScript can hold.
const LONGEST_JUMP: Id = 1 << 32;

impl Applier<'_> {
    /// Hands out an id for the client to create later.
    pub fn new_id(&mut self) -> Result<Receipt> {
        let id = self.allocate_id(&[])?;
        Ok(self.receipt(id, 0))
    }

    pub fn allocate_id(&mut self, avoid: &[Id]) -> Result<Id> {
        let mut jump = self.topology.shards().len() as Id;
        loop {
            let id =
                self.ids.upcoming(self.applied.last_id, self.topology).next().expect("the ids never end");
            self.applied.last_id = id;
            if !avoid.contains(&id)
                && !self.is_id_claimed(id)
                && self.rows.get(self.prefix.item(Key::object(id)))?.is_none()
            {
                return Ok(id);
            }
            // The jump varies with the version, which follows the clock, so a client cannot take every id on which it
            // will land.
            self.applied.last_id += jump + self.applied.watermark.version % jump;
            jump = (2 * jump).min(LONGEST_JUMP);
        }
    }
}
