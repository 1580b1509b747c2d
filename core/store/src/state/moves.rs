//! Applies a [move](OutboxPayload::Move), which is the inverse of a `LINK.RETYPE` without the link's data.

use liana_model::command::{OutboxPayload, link_digest};

use super::applier::Applier;
use crate::engine::Result;

impl Applier<'_> {
    /// Gives a move its data from this shard's old list. Returns false if the list has other data or none. Any other kind
    /// of row is complete as it is.
    pub fn complete_move(&mut self, payload: &mut OutboxPayload) -> Result<bool> {
        let OutboxPayload::Move { inverse, digest } = payload else { return Ok(true) };
        let [old, new] = &mut inverse.assignments[..] else { return Ok(false) };
        let found = self.find_link(old.list, old.id2)?;
        if link_digest(found.as_ref().map(|(time, data)| (*time, &data[..]))) != *digest {
            return Ok(false);
        }
        *self.cost += found.as_ref().map_or(0, |(_, data)| data.len());
        new.value = found;
        Ok(true)
    }
}
