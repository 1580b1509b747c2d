//! Keeps a link type's number from being used again after the [catalog](liana_model::catalog) has lost it.
//!
//! A recovery reserves all numbers up to [`MAX_TYPES`] anyway. Higher ones exist only after a recovery, and each shard
//! records the highest of those that it has stored, for the next.
//!
//! A recovery may be unable to reach a shard, and in an older format it reserves nothing. So a recovered catalog defines no
//! new type until its primary has asked every shard for its highest type, and has committed the answer.

use liana_engine::{CopyPrefix, Read, Result, Space, WriteBatch};
use liana_model::catalog::{Catalog, MAX_TYPES};
use liana_model::cluster::Topology;
use liana_model::history::HistoryId;
use liana_model::object::Object;
use liana_model::{Key, TypeId};

use super::applier::Applier;
use super::{StateMachine, load};

impl Applier<'_> {
    /// Must be called for each write to a list of this type.
    pub fn note_type_used(&mut self, kind: TypeId) -> Result<()> {
        if kind <= MAX_TYPES || self.applied.has_old_rules() {
            return Ok(());
        }
        let highest = self.highest_type()?;
        if kind > highest {
            self.rows.save(self.prefix.highest_type(), &kind);
        }
        *self.highest_type = Some(kind.max(highest));
        Ok(())
    }

    pub fn highest_type(&self) -> Result<TypeId> {
        match *self.highest_type {
            Some(highest) => Ok(highest),
            None => Ok(self.rows.load(self.prefix.highest_type())?.unwrap_or(0)),
        }
    }

    /// On the catalog's shard, takes the highest type that any shard has stored.
    pub fn reserve_types(&mut self, highest_stored: TypeId) -> Result<()> {
        let mut catalog =
            Catalog::decode(&self.rows.get(self.prefix.item(Key::CATALOG))?.unwrap_or_default());
        catalog.reserve_through(highest_stored);
        self.set_object(Key::CATALOG, Catalog::KIND, &catalog.data(), None);
        *self.types_reserved_in = self.applied.history;
        self.rows.save(self.prefix.types_reserved_in(), &self.applied.history);
        Ok(())
    }
}

pub(super) fn read_reserved_in(
    engine: &dyn Read,
    prefix: CopyPrefix,
    topology: &Topology,
) -> Result<HistoryId> {
    if prefix.shard != topology.catalog_shard() {
        return Ok(HistoryId::NONE);
    }
    Ok(load(engine, &prefix.types_reserved_in())?.unwrap_or_default())
}

impl StateMachine {
    /// On the catalog's shard, whether the next number may be that of a lost type.
    pub fn may_reuse_type_numbers(&self) -> bool {
        fail::fail_point!("type-defined-before-shards-report", |_| false);
        self.has_had_earlier_history() && self.types_reserved_in != self.applied.history
    }

    /// The highest type number that the shard has stored, if that is above [`MAX_TYPES`], and otherwise 0.
    pub fn highest_type(&self, engine: &dyn Read) -> Result<TypeId> {
        Ok(load(engine, &self.prefix.highest_type())?.unwrap_or(0))
    }

    /// On the catalog's shard, reserves the numbers that the history which has just ended may have used.
    pub(super) fn reserve_type_numbers(&self, highest_stored: TypeId, batch: &mut WriteBatch) -> Result<()> {
        let row = self.prefix.item(Key::CATALOG);
        let mut catalog = Catalog::decode(&batch.get(row.clone())?.unwrap_or_default());
        catalog.reserve_lost_numbers(highest_stored);
        let object = Object { version: self.watermark().version, kind: Catalog::KIND, data: &catalog.data() };
        batch.put(Space::Graph, row, object.encode());
        Ok(())
    }
}
