//! The row that records a replica's history, how far the replica can be trusted, and which copy is which.

use liana_engine::row_versions::Fields;
use liana_engine::{CopyPrefix, DiskError, Read, ReadableRows, Result, Space, WriteBatch, keys};
use liana_model::ShardId;
use liana_model::cluster::{LogPosition, Topology};
use liana_model::history::{HistoryId, ShardPosition};
use liana_model::recovery::CopyNumber;
use serde::{Deserialize, Serialize};

/// What a node knows about its copies of one shard. It is saved as one row, outside all of the copies.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Inventory {
    shard: ShardId,
    /// The history of the live copy.
    pub history: HistoryId,
    /// The replica knows that it may lack entries that it has acknowledged, and it has not caught up since.
    pub rebuilding: bool,
    /// A node has shown that this history has lost committed writes. Only a new history clears this flag.
    pub diverged: bool,
    live: CopyNumber,
    spare: CopyNumber,
    quarantined: Vec<QuarantinedCopy>,
    /// The copy that a recovery is working on. Its rows must stay, and its number must not be used again.
    #[serde(skip)]
    pub pinned: Option<CopyNumber>,
    /// The last entry that the replica has taken from a learner while it was a voter. It is saved
    /// after the other fields, if at all.
    #[serde(skip)]
    pub borrowed: Option<(HistoryId, LogPosition)>,
    /// The history in which the replica last heard that one of its voters is excused. From format 12 on, it is saved after `borrowed`.
    #[serde(skip)]
    pub excused_in: Option<HistoryId>,
}

/// A damaged or superseded copy that the node keeps, and does not use.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct QuarantinedCopy {
    pub number: CopyNumber,
    /// How far the copy had come. It may be the only evidence that the other replicas have lost writes.
    pub position: ShardPosition,
    /// Rows may be missing outside the unreadable ranges too, so the copy's contents cannot be trusted.
    pub unverified: bool,
}

impl Inventory {
    /// A replica that has nothing on disk cannot tell whether it is new or has lost everything.
    pub(crate) fn empty(shard: ShardId) -> Inventory {
        Inventory {
            shard,
            history: HistoryId::NONE,
            rebuilding: true,
            diverged: false,
            live: 0,
            spare: 1,
            quarantined: Vec::new(),
            pinned: None,
            borrowed: None,
            excused_in: None,
        }
    }

    pub(crate) fn load(engine: &dyn Read, shard: ShardId) -> Result<Option<Inventory>> {
        let Some(bytes) = engine.get(Space::Log, &keys::inventory(shard).start)? else { return Ok(None) };
        let mut fields = Fields(&bytes);
        let inventory = fields.take()?;
        let (borrowed, excused_in): (Option<(HistoryId, _)>, Option<_>) =
            (fields.take_if_any()?, fields.take_if_any()?);
        // A blank one only keeps the place before `excused_in`.
        let borrowed = borrowed.filter(|(history, _)| excused_in.is_none() || *history != HistoryId::NONE);
        Ok(Some(Inventory { borrowed, excused_in, ..inventory }))
    }

    /// Replaces an inventory that cannot be read or trusted. Every prefix that has a row counts as a copy, and is
    /// quarantined. `salvaged` says that the engine may have dropped rows without a trace.
    pub(crate) fn reconstruct(
        rows: &ReadableRows,
        shard: ShardId,
        topology: &Topology,
        salvaged: bool,
    ) -> Result<Inventory> {
        let mut inventory = Inventory::empty(shard);
        for number in 0..=CopyNumber::MAX {
            let prefix = inventory.prefix_of(number);
            if rows.has_rows(Space::Graph, &prefix.all())? || rows.has_rows(Space::Log, &prefix.all())? {
                let mut position = super::read_position(rows, prefix, topology)?;
                inventory.history = inventory.history.max(position.history);
                position.history = position.history.max(HistoryId::UNKNOWN);
                // A snapshot that has only partly arrived has no log header.
                let unverified = salvaged || rows.get(Space::Log, &prefix.log_header())?.is_none();
                inventory.quarantined.push(QuarantinedCopy { number, position, unverified });
            }
        }
        inventory.live = inventory.unused_number(None)?;
        inventory.spare = inventory.unused_number(Some(inventory.live))?;
        Ok(inventory)
    }

    pub(crate) fn save(&self, batch: &mut WriteBatch) {
        let key = keys::inventory(self.shard).start;
        match (self.borrowed, self.excused_in) {
            (borrowed, Some(history)) => {
                batch.save(Space::Log, key, &(self, borrowed.unwrap_or_default(), history))
            }
            (Some(borrowed), None) => batch.save(Space::Log, key, &(self, borrowed)),
            (None, None) => batch.save(Space::Log, key, self),
        }
    }

    /// Saves an inventory whose row may be damaged. Clearing its range first makes the row readable.
    pub(crate) fn overwrite(&self, batch: &mut WriteBatch) {
        batch.clear(Space::Log, keys::inventory(self.shard));
        self.save(batch);
    }

    pub(crate) fn shard(&self) -> ShardId {
        self.shard
    }

    pub(crate) fn prefix_of(&self, copy: CopyNumber) -> CopyPrefix {
        CopyPrefix { shard: self.shard, copy }
    }

    pub(crate) fn live(&self) -> CopyPrefix {
        self.prefix_of(self.live)
    }

    pub(crate) fn spare(&self) -> CopyPrefix {
        self.prefix_of(self.spare)
    }

    pub(crate) fn quarantined(&self) -> &[QuarantinedCopy] {
        &self.quarantined
    }

    /// Deletes the spare copy, and takes a fresh number for it, after all that are in use. A number must not be reused:
    /// a salvage of the engine's files treats a snapshot's table files as older than all other writes, so an earlier
    /// deletion of the same prefix would hide their rows.
    pub(crate) fn renew_spare(&mut self, batch: &mut WriteBatch) {
        self.clear_spare(batch);
        self.spare = self.fresh_number().unwrap_or(self.spare);
        batch.clear(Space::Log, self.spare().all());
        self.save(batch);
    }

    /// Takes a fresh number for a [scratch copy](super::replay). It counts as quarantined, so that nothing else uses the
    /// number, and a crash leaves no rows that the inventory does not list.
    pub(crate) fn add_scratch_copy(&mut self, source: CopyNumber) -> Result<CopyPrefix> {
        let number = self.fresh_number().filter(|&it| it != self.spare).ok_or_else(|| self.full_error())?;
        let position = self.scratch_position(source);
        self.quarantined.push(QuarantinedCopy { number, position, unverified: true });
        Ok(self.prefix_of(number))
    }

    /// What an unfinished replay of the copy `source` has left behind.
    pub(crate) fn scratch_copy_of(&self, source: CopyNumber) -> Option<CopyPrefix> {
        let position = self.scratch_position(source);
        self.quarantined.iter().find(|copy| copy.position == position).map(|copy| self.prefix_of(copy.number))
    }

    /// Makes the spare copy, which holds a whole snapshot, the live one.
    pub(crate) fn switch_to_spare(&mut self) {
        std::mem::swap(&mut self.live, &mut self.spare);
    }

    /// Deletes what is left of a snapshot that was never installed. If those rows outlived their history, a
    /// [reconstructed](Inventory::reconstruct) inventory would take them for a superseded copy, and keep them.
    pub(crate) fn clear_spare(&self, batch: &mut WriteBatch) {
        batch.clear_copy(self.spare());
    }

    /// Quarantines the live copy, which had reached `position`, and takes another number for the new live copy. A live
    /// copy that is empty has no position, and is simply used again.
    pub(crate) fn quarantine_live_copy(&mut self, position: Option<ShardPosition>) -> Result<()> {
        self.rebuilding = true;
        if let Some(position) = position {
            self.quarantined.push(QuarantinedCopy { number: self.live, position, unverified: false });
            self.live = self.unused_number(Some(self.spare))?;
        }
        Ok(())
    }

    /// Records that a quarantined copy may have stale rows, or lack rows, outside its unreadable ranges.
    pub(crate) fn mark_unverified(&mut self, number: CopyNumber) {
        let copies = self.quarantined.iter_mut().filter(|copy| copy.number == number);
        copies.for_each(|copy| copy.unverified = true);
    }

    pub(crate) fn is_unverified(&self, number: CopyNumber) -> bool {
        self.quarantined.iter().any(|copy| copy.number == number && copy.unverified)
    }

    /// Quarantines the copy that a snapshot has just replaced, which had reached `position`.
    pub(crate) fn quarantine_spare(&mut self, position: ShardPosition) -> Result<QuarantinedCopy> {
        let copy = QuarantinedCopy { number: self.spare, position, unverified: false };
        self.quarantined.push(copy);
        self.spare = self.unused_number(Some(self.live))?;
        Ok(copy)
    }

    /// Makes a quarantined copy the live one. The former live copy must have been quarantined first.
    pub(crate) fn reinstate(&mut self, number: CopyNumber) {
        self.quarantined.retain(|copy| copy.number != number);
        self.live = number;
    }

    pub(crate) fn delete_copy(&mut self, number: CopyNumber, batch: &mut WriteBatch) {
        assert!(number != self.live, "only a quarantined copy may be deleted");
        self.quarantined.retain(|copy| copy.number != number);
        batch.clear_copy(self.prefix_of(number));
    }

    /// The furthest position in the present history that a quarantined copy had reached.
    pub(crate) fn furthest_quarantined(&self) -> Option<ShardPosition> {
        let positions = self.quarantined.iter().map(|copy| copy.position);
        positions.filter(|position| position.history == self.history).max_by_key(|position| position.version)
    }

    /// A scratch copy is recorded without a version, and with its source in place of a nonce. No true position has a nonce
    /// and no version.
    fn scratch_position(&self, source: CopyNumber) -> ShardPosition {
        let copy = self.quarantined.iter().find(|copy| copy.number == source);
        let history = copy.map_or(self.history, |copy| copy.position.history);
        ShardPosition { history, nonce: u32::from(source) + 1, ..ShardPosition::default() }
    }

    /// The first free number after all that are in use.
    fn fresh_number(&self) -> Option<CopyNumber> {
        let is_free = |&number: &CopyNumber| {
            number != self.live && self.quarantined.iter().all(|copy| copy.number != number)
        };
        let last =
            self.quarantined.iter().map(|copy| copy.number).fold(self.live.max(self.spare), CopyNumber::max);
        (1..=CopyNumber::MAX).map(|step| last.wrapping_add(step)).find(is_free)
    }

    fn unused_number(&self, except: Option<CopyNumber>) -> Result<CopyNumber> {
        let is_unused = |&number: &CopyNumber| {
            Some(number) != except && self.quarantined.iter().all(|copy| copy.number != number)
        };
        (0..=CopyNumber::MAX).find(is_unused).ok_or_else(|| self.full_error())
    }

    fn full_error(&self) -> DiskError {
        DiskError::Failed(format!("shard {} has too many quarantined copies", self.shard))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;
    use std::sync::Arc;

    use super::*;
    use liana_engine::MemoryEngine;

    #[test]
    fn each_snapshot_arrives_under_a_prefix_that_has_never_been_deleted() {
        let mut batch = WriteBatch::new(Arc::new(MemoryEngine::default()));
        let mut inventory = Inventory::empty(0);
        let mut used = BTreeSet::from([inventory.live, inventory.spare]);
        for snapshot in 0..200 {
            inventory.renew_spare(&mut batch);
            assert!(used.insert(inventory.spare), "snapshot {snapshot} reuses copy {}", inventory.spare);
            if snapshot % 3 != 2 {
                inventory.switch_to_spare();
            }
        }
    }
}
