//! The orders that only an operator may give. Each writes to the engine at once, and is durable after the next sync.

use liana_model::history::HistoryId;
use liana_model::recovery::{CopyNumber, CopyReport, Declined, Recovery, Unreadable};
use liana_model::{Now, ShardId};
use liana_protocol::peer::Health;

use super::Store;
use crate::copies::{self, Inventory};
use crate::engine::{Draft, ReadableRows, Result};
use crate::replica::{MAX_COUNTER, Replica};

/// The outer error is the disk's, and ends the store. The inner one refuses the order, and changes nothing.
pub type OperatorResult = Result<std::result::Result<(), Declined>>;

impl Store {
    /// A replica may already have heard of `history` from a peer that got the order sooner.
    pub fn may_bootstrap(&self, history: HistoryId) -> std::result::Result<(), Declined> {
        let is_new = |replica: &Replica| {
            [HistoryId::NONE, history].contains(&replica.history())
                && replica.inventory().set_aside().is_empty()
        };
        if !self.takes_part() {
            return Err(Declined::ReadOnly);
        }
        if history == HistoryId::NONE || !self.replicas().all(is_new) {
            return Err(Declined::HasHistory);
        }
        Ok(())
    }

    /// Declares that the cluster is new, so this node's replicas are empty without having lost anything.
    pub fn bootstrap(&mut self, history: HistoryId) -> Result<()> {
        assert!(self.may_bootstrap(history).is_ok(), "the caller has checked that the store is new");
        for (&shard, replica) in &mut self.replicas {
            let inventory = replica.inventory_mut();
            (inventory.history, inventory.rebuilding) = (history, false);
            inventory.save(&mut self.draft);
            self.touched.insert(shard);
        }
        self.write_and_sync()
    }

    /// Every copy on this node, as of the last flush. A replica's live copy is listed even if it is empty.
    pub fn copies(&self) -> Result<Vec<CopyReport>> {
        ReadableRows::with(&**self.draft.engine(), |rows| {
            let mut reports = Vec::new();
            for replica in self.replicas() {
                reports.extend(copies::report(rows, replica.inventory(), self.topology())?);
            }
            Ok(reports)
        })
    }

    pub fn recover(&mut self, order: Recovery, now: Now) -> OperatorResult {
        if let Err(declined) = self.check_recovery(&order, now) {
            return Ok(Err(declined));
        }
        self.draft.write()?;
        let Some(promotion) = self.draft_promotion(&order, now)? else {
            return Ok(Err(Declined::MoreDamage));
        };
        self.close(order.shard);
        self.draft = promotion;
        self.write_and_sync()?;
        tracing::warn!(
            order.shard,
            order.copy,
            "an operator has started a new history from this node's copy"
        );
        let promoted =
            Inventory::load(&**self.draft.engine(), order.shard)?.expect("the promotion saved an inventory");
        self.open_replica(promoted).map(Ok)
    }

    /// Returns `None` if the promotion would lose more than the operator has accepted. The scrub may have found more
    /// damage since the copy was listed, and so may the promotion's own reads.
    fn draft_promotion(&self, order: &Recovery, now: Now) -> Result<Option<Draft>> {
        let (replica, engine) = (&self.replicas[&order.shard], self.draft.engine());
        let mut inventory = replica.inventory().clone();
        let is_unverified =
            inventory.set_aside().iter().any(|copy| copy.number == order.copy && copy.unverified);
        if inventory.live().copy != order.copy {
            inventory.retire_live_copy(replica.position_unless_empty())?;
            inventory.reinstate(order.copy);
        }
        ReadableRows::with(&**engine, |rows| {
            if Unreadable::digest(&copies::unreadable_parts(rows, inventory.live())) != order.accepted_damage
            {
                return Ok(None);
            }
            let (mut draft, node) = (Draft::new(engine.clone()), (self.host.me, &*self.host.topology));
            copies::promote(rows, inventory.clone(), is_unverified, order, node, now, &mut draft)?;
            Ok(Some(draft))
        })
    }

    fn check_recovery(&self, order: &Recovery, now: Now) -> std::result::Result<(), Declined> {
        // The shard may have moved away. A copy that is kept here may still be its best one, or its last.
        let replica = self.replica(order.shard).ok_or(Declined::NoSuchCopy)?;
        if replica.prefix().copy != order.copy && !has_set_aside(replica, order.copy) {
            return Err(Declined::NoSuchCopy);
        }
        if order.above_term.max(order.above_version) >= MAX_COUNTER - 1 {
            return Err(Declined::OutOfRange);
        }
        match replica.health(now) {
            Health::ReadOnly => Err(Declined::ReadOnly),
            Health::Current => Err(Declined::ShardIsWorking),
            _ => Ok(()),
        }
    }

    /// Deletes a copy that was set aside.
    pub fn discard(&mut self, shard: ShardId, copy: CopyNumber) -> OperatorResult {
        if !self.takes_part() {
            return Ok(Err(Declined::ReadOnly));
        }
        let Some(replica) = self.replicas.get_mut(&shard).filter(|replica| has_set_aside(replica, copy))
        else {
            return Ok(Err(Declined::NoSuchCopy));
        };
        let has_moved_away = !self.host.topology.placement(shard).holders().any(|node| node == self.host.me);
        if !has_moved_away && (replica.is_rebuilding() || replica.inventory().diverged) {
            return Ok(Err(Declined::MayBeLastCopy));
        }
        replica.inventory_mut().delete_copy(copy, &mut self.draft);
        replica.inventory().save(&mut self.draft);
        self.touched.insert(shard);
        self.deleted.push(shard);
        // The copy may have been all that kept a replica here.
        self.adopt_config(self.topology().clone())?;
        self.write_and_sync().map(Ok)
    }
}

fn has_set_aside(replica: &Replica, number: CopyNumber) -> bool {
    replica.inventory().set_aside().iter().any(|copy| copy.number == number)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use liana_model::Key;
    use liana_model::cluster::{ClusterSpec, Survive, Topology};

    use super::*;
    use crate::engine::{MemoryEngine, Space};
    use crate::settings::Settings;

    #[test]
    fn an_order_is_declined_if_more_damage_has_been_found_since_the_copy_was_listed() {
        let topology = Topology::new(ClusterSpec::uniform(1, 1, 1, Survive::Nothing)).unwrap();
        let engine = Arc::new(MemoryEngine::default());
        let mut store =
            Store::open(engine.clone(), topology.into(), (0, crate::ShardSet::all()), 1, Settings::default())
                .unwrap();
        let order_for = |listed: &CopyReport| Recovery {
            shard: listed.shard,
            copy: listed.number,
            above_history: HistoryId::NONE,
            above_term: 0,
            above_version: 0,
            accepted_damage: Unreadable::digest(&listed.unreadable),
        };
        let early = order_for(&store.copies().unwrap()[0]);

        let area = store.replica(early.shard).unwrap().prefix();
        engine.damage(Space::Graph, area.item(Key::object(1))..area.item(Key::object(9)));
        engine.scrub();
        assert_eq!(store.recover(early, Now::default()).unwrap(), Err(Declined::MoreDamage));

        let informed = order_for(&store.copies().unwrap()[0]);
        assert_eq!(store.recover(informed, Now::default()).unwrap(), Ok(()));
    }
}
