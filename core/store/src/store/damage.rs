//! Confines damage, and a change of history, to the replica that it concerns. [`crate::copies`] explains how.

use std::collections::BTreeSet;
use std::ops::Range;

use liana_model::ShardId;
use liana_model::history::{HistoryId, ShardPosition};

use super::Store;
use crate::copies::Inventory;
use crate::engine::{DiskError, RawKey, Read, ReadableRows, Result, Space, StoreDamage, keys, overlap};
use crate::event::Event;
use crate::replica::Replica;
use crate::settings::StartMode;

/// How many replicas have been found damaged since the store was opened, and how many have been rebuilt.
#[derive(Default)]
pub struct DamageCount {
    pub found: u64,
    pub repaired: u64,
    unrepaired: BTreeSet<ShardId>,
}

impl DamageCount {
    fn note_found(&mut self, shard: ShardId) {
        self.found += u64::from(self.unrepaired.insert(shard));
    }

    pub(super) fn note_intact(&mut self, shard: ShardId) {
        if self.unrepaired.remove(&shard) {
            self.repaired += 1;
            tracing::info!(shard, "the damaged replica has been repaired");
        }
    }
}

impl Store {
    pub fn damage(&self) -> &DamageCount {
        &self.damage
    }

    /// Turns damage that a replica's work has met into a fresh start for that replica. Other errors pass through.
    pub(super) fn confine<T: Default>(&mut self, shard: ShardId, result: Result<T>) -> Result<T> {
        match result {
            Err(DiskError::Damaged(reason)) => self.replace_damaged(shard, &reason).map(|()| T::default()),
            other => other,
        }
    }

    /// Acts on the damage that the scrub, or a read on another thread, has found.
    pub(super) fn confine_reported_damage(&mut self) -> Result<()> {
        let unreadable = self.draft.engine().unreadable();
        if unreadable.is_empty() {
            return Ok(());
        }
        let is_damaged = |inventory: &Inventory| {
            unreadable.iter().any(|(space, range)| {
                overlap(range, &inventory.live().all()).is_some()
                    || (*space == Space::Log && overlap(range, &keys::inventory(inventory.shard())).is_some())
            })
        };
        let damaged = self.replicas().filter(|replica| is_damaged(replica.inventory()));
        for shard in damaged.map(|replica| replica.shard()).collect::<Vec<_>>() {
            self.replace_damaged(shard, "some of its rows cannot be read")?;
        }
        if self.takes_part() {
            self.clear_unused(&unreadable);
            // A snapshot's tables go straight to the engine, and must not be overtaken by these deletions.
            self.draft.write()?;
        }
        Ok(())
    }

    /// A bad block's range reaches from one readable row to the next, so it can cover keys that no copy uses. Those
    /// would stay listed as unreadable for ever.
    fn clear_unused(&mut self, unreadable: &[(Space, Range<RawKey>)]) {
        for (&shard, replica) in &self.replicas {
            for (space, range) in unreadable {
                let Some(range) = overlap(range, &keys::replica(shard)) else { continue };
                if !uses(replica, *space, &range) {
                    self.draft.clear(*space, range);
                }
            }
        }
    }

    fn replace_damaged(&mut self, shard: ShardId, reason: &str) -> Result<()> {
        // The replica may have stopped in the middle of an entry. The copy keeps only whole ones.
        self.draft.forget(Space::Graph, &self.replicas[&shard].prefix().all());
        let (inventory, position) = self.close(shard);
        self.set_aside_damaged(inventory, position, reason)
    }

    pub(super) fn set_aside_damaged(
        &mut self,
        mut inventory: Inventory,
        position: Option<ShardPosition>,
        reason: &str,
    ) -> Result<()> {
        let shard = inventory.shard();
        tracing::error!(shard, "the replica is damaged ({reason}); its copy is set aside");
        self.damage.note_found(shard);
        inventory.retire_live_copy(position)?;
        self.start_empty(inventory)
    }

    /// Moves the replica to `history` if that is later than its own. Only an operator can have started it.
    pub(super) fn follow_history(&mut self, shard: ShardId, history: HistoryId) -> Result<()> {
        let Some(replica) = self.replicas.get_mut(&shard).filter(|it| it.history() < history) else {
            return Ok(());
        };
        if replica.history() == HistoryId::NONE {
            if self.host.settings.start != StartMode::ReadOnly {
                replica.inventory_mut().history = history;
                self.touched.insert(shard);
            }
            return Ok(());
        }
        tracing::warn!(shard, %history, "an operator has started a new history; this node's copy is set aside");
        let (mut inventory, position) = self.close(shard);
        inventory.retire_live_copy(position)?;
        (inventory.history, inventory.diverged) = (history, false);
        self.start_empty(inventory)
    }

    /// Takes a replica out of service. Returns its inventory, and its position unless it is empty.
    pub(super) fn close(&mut self, shard: ShardId) -> (Inventory, Option<ShardPosition>) {
        let replica = self.remove(shard);
        let (inventory, position) = (replica.inventory().clone(), replica.position_unless_empty());
        replica.close(&mut self.events);
        self.events.push(Event::Reset { shard });
        (inventory, position)
    }

    /// A node that cannot write to its disk goes without the replica until it can.
    fn start_empty(&mut self, inventory: Inventory) -> Result<()> {
        if !self.takes_part() {
            return Ok(());
        }
        self.draft.clear_area(inventory.live());
        inventory.clear_spare(&mut self.draft);
        inventory.overwrite(&mut self.draft);
        self.write_and_sync()?;
        self.open_replica(inventory)
    }

    /// Opens every replica that is on the disk, and marks those affected by the damage that the engine found while it opened.
    pub(super) fn open_saved_replicas(&mut self) -> Result<()> {
        let engine = self.draft.engine().clone();
        let is_reported = |damage: StoreDamage| {
            let (space, key) = damage.row();
            ReadableRows::with(&*engine, |rows| Ok(rows.get(space, &key)?.is_some()))
        };
        let (rolled_back, salvaged) =
            (is_reported(StoreDamage::RolledBack)?, is_reported(StoreDamage::Salvaged)?);
        let shards = self.shards.clone();
        for shard in self.topology().shards().filter(|&shard| shards.contains(shard)) {
            match Inventory::load(&*engine, shard) {
                Ok(_) if salvaged => self.reconstruct(shard, true)?,
                Err(DiskError::Damaged(_)) => self.reconstruct(shard, salvaged)?,
                Ok(Some(inventory)) if rolled_back => self.open_rolled_back(inventory)?,
                Ok(Some(inventory)) => self.open_replica(inventory)?,
                Ok(None) => {}
                Err(error) => return Err(error),
            }
            if let Some(replica) = self.replicas.get_mut(&shard) {
                replica.distrust_unfinished_recovery();
            }
        }
        if (rolled_back || salvaged) && self.takes_part() {
            // The engine's report stays until every worker has marked its replicas.
            if shards.is_last() {
                for (space, key) in [StoreDamage::RolledBack.row(), StoreDamage::Salvaged.row()] {
                    self.draft.delete(space, key);
                }
            }
            self.write_and_sync()?;
        }
        Ok(())
    }

    /// The copy is consistent, so it can catch up from the log. But it may have forgotten what it acknowledged.
    fn open_rolled_back(&mut self, mut inventory: Inventory) -> Result<()> {
        self.damage.note_found(inventory.shard());
        if !self.takes_part() {
            return Ok(());
        }
        inventory.rebuilding = true;
        inventory.save(&mut self.draft);
        self.open_replica(inventory)
    }

    fn reconstruct(&mut self, shard: ShardId, salvaged: bool) -> Result<()> {
        let topology = self.topology();
        let inventory = ReadableRows::with(&**self.draft.engine(), |rows| {
            Inventory::reconstruct(rows, shard, topology, salvaged)
        })?;
        if inventory.set_aside().is_empty() && !self.is_holder(shard) {
            if self.takes_part() {
                self.draft.clear_shard(shard);
            }
            return Ok(());
        }
        self.set_aside_damaged(inventory, None, "its inventory cannot be trusted")
    }
}

fn uses(replica: &Replica, space: Space, range: &Range<RawKey>) -> bool {
    let inventory = replica.inventory();
    let set_aside = inventory.set_aside().iter().map(|copy| inventory.area(copy.number));
    let spare = Some(inventory.spare()).filter(|_| replica.is_receiving());
    set_aside.chain([inventory.live()]).chain(spare).any(|area| overlap(range, &area.all()).is_some())
        || (space == Space::Log && overlap(range, &keys::inventory(replica.shard())).is_some())
}
