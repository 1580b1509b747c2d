//! The row that records a replica's history, how far the replica can be trusted, and which copy is which.

use liana_model::ShardId;
use liana_model::cluster::Topology;
use liana_model::history::{HistoryId, ShardPosition};
use liana_model::recovery::CopyNumber;
use serde::{Deserialize, Serialize};

use crate::engine::{CopyPrefix, DiskError, Draft, Read, ReadableRows, Result, Space, decode, keys};
use crate::state::Machine;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Inventory {
    shard: ShardId,
    pub history: HistoryId,
    /// The replica knows that it may lack entries that it has acknowledged, and it has not caught up since.
    pub rebuilding: bool,
    /// A node has shown that this history has lost committed writes. Only a new history clears this flag.
    pub diverged: bool,
    live: CopyNumber,
    spare: CopyNumber,
    set_aside: Vec<SetAside>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SetAside {
    pub number: CopyNumber,
    /// How far the copy had come. It may be the only evidence that the other replicas have lost writes.
    pub position: ShardPosition,
    /// Rows may be missing outside the unreadable ranges too.
    pub unverified: bool,
}

impl Inventory {
    /// A replica that has nothing on disk cannot tell whether it is new or has lost everything.
    pub fn empty(shard: ShardId) -> Inventory {
        let (history, set_aside) = (HistoryId::NONE, Vec::new());
        Inventory { shard, history, rebuilding: true, diverged: false, live: 0, spare: 1, set_aside }
    }

    pub fn load(engine: &dyn Read, shard: ShardId) -> Result<Option<Inventory>> {
        engine.get(Space::Log, &keys::inventory(shard).start)?.map(|bytes| decode(&bytes)).transpose()
    }

    /// Replaces an inventory that cannot be read or trusted. Every area that has a row counts as a copy, and is
    /// set aside. `salvaged` says that the engine may have dropped rows without a trace.
    pub fn reconstruct(
        rows: &ReadableRows,
        shard: ShardId,
        topology: &Topology,
        salvaged: bool,
    ) -> Result<Inventory> {
        let mut inventory = Inventory::empty(shard);
        for number in 0..=CopyNumber::MAX {
            let area = inventory.area(number);
            if rows.has_rows(Space::Graph, &area.all())? || rows.has_rows(Space::Log, &area.all())? {
                let mut position = Machine::open(rows, area, topology)?.position();
                inventory.history = inventory.history.max(position.history);
                position.history = position.history.max(HistoryId::UNKNOWN);
                // A snapshot that has only partly arrived has no log header.
                let unverified = salvaged || rows.get(Space::Log, &area.log_header())?.is_none();
                inventory.set_aside.push(SetAside { number, position, unverified });
            }
        }
        inventory.live = inventory.unused_number(None)?;
        inventory.spare = inventory.unused_number(Some(inventory.live))?;
        Ok(inventory)
    }

    pub fn save(&self, draft: &mut Draft) {
        draft.save(Space::Log, keys::inventory(self.shard).start, self);
    }

    /// Saves an inventory whose row may be damaged. Clearing its range first makes the row readable.
    pub fn overwrite(&self, draft: &mut Draft) {
        draft.clear(Space::Log, keys::inventory(self.shard));
        self.save(draft);
    }

    pub fn shard(&self) -> ShardId {
        self.shard
    }

    pub fn area(&self, copy: CopyNumber) -> CopyPrefix {
        CopyPrefix { shard: self.shard, copy }
    }

    pub fn live(&self) -> CopyPrefix {
        self.area(self.live)
    }

    pub fn spare(&self) -> CopyPrefix {
        self.area(self.spare)
    }

    pub fn set_aside(&self) -> &[SetAside] {
        &self.set_aside
    }

    /// Empties the spare area and takes the one after all that are in use. A salvage takes a snapshot's tables for the
    /// oldest, so an earlier deletion of their area would hide their rows.
    pub fn renew_spare(&mut self, draft: &mut Draft) {
        self.clear_spare(draft);
        let is_free = |&number: &CopyNumber| {
            number != self.live && self.set_aside.iter().all(|copy| copy.number != number)
        };
        let last =
            self.set_aside.iter().map(|copy| copy.number).fold(self.live.max(self.spare), CopyNumber::max);
        let mut later = (1..=CopyNumber::MAX).map(|step| last.wrapping_add(step));
        self.spare = later.find(is_free).unwrap_or(self.spare);
        draft.clear(Space::Log, self.spare().all());
        self.save(draft);
    }

    /// The spare area holds a whole snapshot, which becomes the live copy.
    pub fn switch_to_spare(&mut self) {
        std::mem::swap(&mut self.live, &mut self.spare);
    }

    /// Deletes what is left of a snapshot that was never installed. If those rows outlived their history, a
    /// [reconstructed](Inventory::reconstruct) inventory would take them for a superseded copy, and keep them.
    pub fn clear_spare(&self, draft: &mut Draft) {
        draft.clear_area(self.spare());
    }

    /// Takes another area for the live copy. The present one is set aside, unless it is empty and so has no
    /// `position`.
    pub fn retire_live_copy(&mut self, position: Option<ShardPosition>) -> Result<()> {
        self.rebuilding = true;
        if let Some(position) = position {
            self.set_aside.push(SetAside { number: self.live, position, unverified: false });
            self.live = self.unused_number(Some(self.spare))?;
        }
        Ok(())
    }

    /// Makes a copy that was set aside the live one. The live copy must have been retired first.
    pub fn reinstate(&mut self, number: CopyNumber) {
        self.set_aside.retain(|copy| copy.number != number);
        self.live = number;
    }

    pub fn delete_copy(&mut self, number: CopyNumber, draft: &mut Draft) {
        assert!(number != self.live, "only a copy that was set aside may be deleted");
        self.set_aside.retain(|copy| copy.number != number);
        draft.clear_area(self.area(number));
    }

    /// The furthest position in the present history that a damaged copy had reached.
    pub fn furthest_set_aside(&self) -> Option<ShardPosition> {
        let positions = self.set_aside.iter().map(|copy| copy.position);
        positions.filter(|position| position.history == self.history).max_by_key(|position| position.version)
    }

    fn unused_number(&self, except: Option<CopyNumber>) -> Result<CopyNumber> {
        let is_unused = |&number: &CopyNumber| {
            Some(number) != except && self.set_aside.iter().all(|copy| copy.number != number)
        };
        let full = || DiskError::Failed(format!("shard {} has too many copies set aside", self.shard));
        (0..=CopyNumber::MAX).find(is_unused).ok_or_else(full)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;
    use std::sync::Arc;

    use super::*;
    use crate::engine::MemoryEngine;

    #[test]
    fn each_snapshot_arrives_in_an_area_that_has_never_been_deleted() {
        let mut draft = Draft::new(Arc::new(MemoryEngine::default()));
        let mut inventory = Inventory::empty(0);
        let mut used = BTreeSet::from([inventory.live, inventory.spare]);
        for snapshot in 0..200 {
            inventory.renew_spare(&mut draft);
            assert!(used.insert(inventory.spare), "snapshot {snapshot} reuses area {}", inventory.spare);
            if snapshot % 3 != 2 {
                inventory.switch_to_spare();
            }
        }
    }
}
