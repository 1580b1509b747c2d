//! Keeps a link type's number from being used again after the [catalog](liana_model::catalog) has lost it.
//!
//! A recovery reserves all numbers up to [`MAX_TYPES`] anyway. Higher ones exist only after a recovery, and each shard
//! records the highest of those that it has stored, for the next.

use liana_model::catalog::{Catalog, MAX_TYPES};
use liana_model::format::Format;
use liana_model::object::Object;
use liana_model::{Key, TypeId};

use super::applier::Applier;
use super::{StateMachine, load};
use crate::engine::{Read, Result, Space, WriteBatch};

impl Applier<'_> {
    /// Must be called for each write to a list of this type.
    pub fn note_type_used(&mut self, kind: TypeId) -> Result<()> {
        if kind <= MAX_TYPES || self.applied.format < Format::SAFEGUARDS {
            return Ok(());
        }
        let highest = match *self.highest_type {
            Some(highest) => highest,
            None => self.rows.load(self.prefix.highest_type())?.unwrap_or(0),
        };
        if kind > highest {
            self.rows.save(self.prefix.highest_type(), &kind);
        }
        *self.highest_type = Some(kind.max(highest));
        Ok(())
    }
}

impl StateMachine {
    /// The highest type number that the shard has stored, if that is above [`MAX_TYPES`], and otherwise 0.
    pub fn highest_type(&self, engine: &dyn Read) -> Result<TypeId> {
        Ok(load(engine, &self.prefix.highest_type())?.unwrap_or(0))
    }

    /// On the catalog's shard, reserves the numbers that the history which has just ended may have used.
    pub(super) fn reserve_type_numbers(&self, highest_stored: TypeId, batch: &mut WriteBatch) -> Result<()> {
        fail::fail_point!("type-numbers-used-again", |_| Ok(()));
        let row = self.prefix.item(Key::CATALOG);
        let mut catalog = Catalog::decode(&batch.get(row.clone())?.unwrap_or_default());
        catalog.reserve_lost_numbers(highest_stored);
        let object = Object { version: self.watermark().version, kind: Catalog::KIND, data: &catalog.data() };
        batch.put(Space::Graph, row, object.encode());
        Ok(())
    }
}
