//! The commands that only an operator may give. Each writes to the engine at once, and is durable after the next sync.

use liana_model::history::HistoryId;
use liana_model::recovery::{CopyNumber, CopyReport, Declined, Recovery, Unreadable};
use liana_model::{Now, ShardId};
use liana_protocol::peer::Health;

use super::Store;
use crate::copies::{self, Inventory};
use crate::engine::{CopyPrefix, Read, ReadableRows, Result, Space, WriteBatch};
use crate::raft::MAX_COUNTER;
use crate::replica::Replica;

/// The outer error is the disk's, and ends the store. The inner error declines the command, which then loses nothing.
pub type OperatorResult = Result<std::result::Result<(), Declined>>;

impl Store {
    /// Checks that the store is new. A replica may already have heard of `history` from a peer that was bootstrapped
    /// sooner.
    pub fn may_bootstrap(&self, history: HistoryId) -> std::result::Result<(), Declined> {
        let is_new = |replica: &Replica| {
            [HistoryId::NONE, history].contains(&replica.history())
                && replica.inventory().quarantined().is_empty()
        };
        if !self.is_writable() {
            return Err(Declined::ReadOnly);
        }
        if history == HistoryId::NONE || self.damage.has_lost_history || !self.replicas().all(is_new) {
            return Err(Declined::HasHistory);
        }
        if self.topology().epoch() > 0 {
            return Err(Declined::Reconfigured);
        }
        Ok(())
    }

    /// Declares that the cluster is new, so this node's replicas are empty without having lost anything.
    pub fn bootstrap(&mut self, history: HistoryId) -> Result<()> {
        assert!(self.may_bootstrap(history).is_ok(), "the caller has checked that the store is new");
        for (&shard, replica) in &mut self.replicas {
            let inventory = replica.inventory_mut();
            inventory.history = history;
            inventory.rebuilding = false;
            inventory.save(&mut self.batch);
            self.needs_flush.insert(shard);
        }
        self.write_and_sync()
    }

    /// Every copy on this node, as of the last flush. A replica's live copy is listed even if it is empty.
    pub fn copies(&self) -> Result<Vec<CopyReport>> {
        ReadableRows::with(&**self.batch.engine(), |rows| {
            let mut reports = Vec::new();
            for replica in self.replicas() {
                reports.extend(copies::report(rows, replica.inventory(), self.topology())?);
            }
            Ok(reports)
        })
    }

    /// Starts a new history of a shard from one of this node's copies. Any write that the copy lacks is lost for good,
    /// so the command is declined while the shard is working.
    pub fn recover(&mut self, order: Recovery, now: Now) -> OperatorResult {
        if let Err(declined) = self.check_recovery(&order, now) {
            return Ok(Err(declined));
        }
        self.batch.write()?;
        let Some(accepted) = self.accept_damage(&order)? else {
            return Ok(Err(Declined::MoreDamage));
        };
        let Some(promotion) = self.prepare_promotion(&order, &accepted, now)? else {
            return Ok(Err(Declined::MoreDamage));
        };
        self.close(order.shard);
        self.batch = promotion;
        self.write_and_sync()?;
        tracing::warn!(
            order.shard,
            order.copy,
            "an operator has started a new history from this node's copy"
        );
        let promoted =
            Inventory::load(&**self.batch.engine(), order.shard)?.expect("the promotion saved an inventory");
        self.open_replica(promoted).map(Ok)
    }

    /// Makes the copy's objects, links and unfinished work readable again. The range of a lost table or block can span many rows that lie
    /// in intact tables, and those must be kept. Returns the damage that remains, or `None` if the scrub has found more
    /// than the operator has accepted.
    fn accept_damage(&mut self, order: &Recovery) -> Result<Option<Vec<Unreadable>>> {
        let engine = self.batch.engine().clone();
        let inventory = self.replicas[&order.shard].inventory();
        let (prefix, is_unverified) = (inventory.prefix_of(order.copy), inventory.is_unverified(order.copy));
        let (mut damage, ranges, is_replayable) = ReadableRows::with(&*engine, |rows| {
            let ranges = prefix.kept_by_recovery().map(|kept| rows.skipped_in(Space::Graph, &kept));
            Ok((copies::unreadable_parts(rows, prefix), ranges.concat(), can_replay_whole_log(rows, prefix)?))
        })?;
        if Unreadable::digest(&damage) != order.accepted_damage {
            return Ok(None);
        }
        // Any row that was kept would prevent the replay, which restores the lost rows too.
        if is_replayable && !is_unverified {
            return Ok(Some(damage));
        }
        if !ranges.is_empty() {
            // If the promotion does not follow, the copy must not pass for an intact one.
            self.quarantine_reported_damage()?;
            let inventory = self.replicas.get_mut(&order.shard).expect("it was checked").inventory_mut();
            inventory.mark_unverified(order.copy);
            inventory.save(&mut self.batch);
            self.write_and_sync()?;
            ranges.into_iter().try_for_each(|range| engine.accept_loss(Space::Graph, range))?;
        }
        damage.retain(|part| !matches!(part, Unreadable::Items { .. } | Unreadable::Links { .. }));
        Ok(Some(damage))
    }

    /// Returns `None` if the promotion's own reads find damage that has not been `accepted`.
    fn prepare_promotion(
        &self,
        order: &Recovery,
        accepted: &[Unreadable],
        now: Now,
    ) -> Result<Option<WriteBatch>> {
        let replica = &self.replicas[&order.shard];
        let engine = self.batch.engine();
        let mut inventory = replica.inventory().clone();
        let is_unverified = inventory.is_unverified(order.copy);
        if inventory.live().copy != order.copy {
            inventory.quarantine_live_copy(replica.position_unless_empty())?;
            inventory.reinstate(order.copy);
        }
        ReadableRows::with(&**engine, |rows| {
            if !copies::unreadable_parts(rows, inventory.live()).iter().all(|part| accepted.contains(part)) {
                return Ok(None);
            }
            let mut batch = WriteBatch::new(engine.clone());
            let node = (self.node.id, &*self.node.topology);
            copies::promote(rows, inventory.clone(), is_unverified, order, node, now, &mut batch)?;
            Ok(Some(batch))
        })
    }

    fn check_recovery(&self, order: &Recovery, now: Now) -> std::result::Result<(), Declined> {
        // The shard may have moved away. A copy that is kept here may still be its best one, or its last.
        let replica = self.replica(order.shard).ok_or(Declined::NoSuchCopy)?;
        if replica.prefix().copy != order.copy && !has_quarantined(replica, order.copy) {
            return Err(Declined::NoSuchCopy);
        }
        if order.above_term.max(order.above_version).max(order.above_cursor) >= MAX_COUNTER - 1 {
            return Err(Declined::OutOfRange);
        }
        if order.above_history < replica.history() {
            return Err(Declined::Outdated);
        }
        match replica.health(now) {
            Health::ReadOnly => Err(Declined::ReadOnly),
            Health::Current => Err(Declined::ShardIsWorking),
            _ => Ok(()),
        }
    }

    /// Deletes a quarantined copy, unless it may be the shard's last.
    pub fn discard(&mut self, shard: ShardId, copy: CopyNumber) -> OperatorResult {
        if !self.is_writable() {
            return Ok(Err(Declined::ReadOnly));
        }
        let Some(replica) = self.replicas.get_mut(&shard).filter(|replica| has_quarantined(replica, copy))
        else {
            return Ok(Err(Declined::NoSuchCopy));
        };
        let has_moved_away = !self.node.topology.placement(shard).holders().any(|node| node == self.node.id);
        if !has_moved_away && (replica.is_rebuilding() || replica.inventory().diverged) {
            return Ok(Err(Declined::MayBeLastCopy));
        }
        replica.inventory_mut().delete_copy(copy, &mut self.batch);
        replica.inventory().save(&mut self.batch);
        self.needs_flush.insert(shard);
        self.deleted.push(shard);
        // The copy may have been all that kept a replica here.
        self.adopt_config(self.topology().clone())?;
        self.write_and_sync().map(Ok)
    }
}

/// Whether all of the copy's state lies in unreadable ranges, and its log is intact from the first entry on.
fn can_replay_whole_log(rows: &ReadableRows, prefix: CopyPrefix) -> Result<bool> {
    Ok(rows.skipped_in(Space::Log, &prefix.all()).is_empty()
        && rows.get(Space::Log, &prefix.log_entry(1))?.is_some()
        && !rows.has_rows(Space::Graph, &prefix.all())?)
}

fn has_quarantined(replica: &Replica, number: CopyNumber) -> bool {
    replica.inventory().quarantined().iter().any(|copy| copy.number == number)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use liana_model::Key;
    use liana_model::cluster::{ClusterSpec, Survive, Topology};

    use super::*;
    use crate::engine::MemoryEngine;
    use crate::settings::Settings;

    fn one_leader() -> Topology {
        Topology::new(ClusterSpec::uniform(1, 1, 1, Survive::Nothing)).unwrap()
    }

    fn open(topology: Topology) -> (Store, Arc<MemoryEngine>) {
        let engine = Arc::new(MemoryEngine::default());
        let store =
            Store::open(engine.clone(), topology.into(), (0, crate::ShardSet::all()), 1, Settings::default());
        (store.unwrap(), engine)
    }

    fn order_for(listed: &CopyReport) -> Recovery {
        Recovery {
            shard: listed.shard,
            copy: listed.number,
            above_history: listed.position.history,
            above_term: 0,
            above_version: 0,
            above_cursor: 0,
            above_type: 0,
            accepted_damage: Unreadable::digest(&listed.unreadable),
        }
    }

    #[test]
    fn an_order_is_declined_if_the_node_has_heard_of_a_later_history_since_the_copy_was_listed() {
        let (mut store, _) = open(one_leader());
        let late = order_for(&store.copies().unwrap()[0]);
        store.follow_history(late.shard, HistoryId(7)).unwrap();
        assert_eq!(store.recover(late, Now::default()).unwrap(), Err(Declined::Outdated));
    }

    #[test]
    fn a_replica_that_was_damaged_before_its_first_entry_obeys_no_second_request_to_bootstrap() {
        let (mut store, engine) = open(one_leader());
        store.bootstrap(HistoryId(7)).unwrap();
        assert_eq!(store.may_bootstrap(HistoryId(7)), Ok(()));

        engine.damage(Space::Log, store.replica(0).unwrap().prefix().all());
        engine.scrub();
        store.quarantine_reported_damage().unwrap();
        assert_eq!(store.may_bootstrap(HistoryId(7)), Err(Declined::HasHistory));
    }

    #[test]
    fn a_cluster_that_has_been_reconfigured_is_not_bootstrapped() {
        let (store, _) = open(one_leader().finalized(one_leader().format()).unwrap());
        assert_eq!(store.may_bootstrap(HistoryId(7)), Err(Declined::Reconfigured));
    }

    #[test]
    fn an_order_is_declined_if_more_damage_has_been_found_since_the_copy_was_listed() {
        let (mut store, engine) = open(one_leader());
        let early = order_for(&store.copies().unwrap()[0]);

        let prefix = store.replica(early.shard).unwrap().prefix();
        engine.damage(Space::Graph, prefix.item(Key::object(1))..prefix.item(Key::object(9)));
        engine.scrub();
        assert_eq!(store.recover(early, Now::default()).unwrap(), Err(Declined::MoreDamage));

        let informed = order_for(&store.copies().unwrap()[0]);
        assert_eq!(store.recover(informed, Now::default()).unwrap(), Ok(()));
    }
}
