//! The commands that only an operator may give. Each writes to the engine at once, and is durable after the next sync.

use liana_engine::{ReadableRows, Result};
use liana_model::ShardId;
use liana_model::history::HistoryId;
use liana_model::recovery::{CopyNumber, CopyReport, Declined};

use super::Store;
use crate::copies;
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
            replica.bootstrap(history, &mut self.batch);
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

    /// Takes an operator's word that one shard, or all, have gone back to old disks, which no node may be able to tell. They
    /// then refuse until they are recovered.
    pub fn declare_restored(&mut self, only: Option<ShardId>) -> OperatorResult {
        if !self.is_writable() {
            return Ok(Err(Declined::ReadOnly));
        }
        for (&shard, replica) in &mut self.replicas {
            // A replica without a history has nothing to stop, and would carry the verdict into the history that it adopts.
            if only.is_none_or(|only| only == shard) && replica.history() != HistoryId::NONE {
                replica.mark_diverged();
                replica.inventory().save(&mut self.batch);
                self.needs_flush.insert(shard);
            }
        }
        self.batch.write().map(Ok)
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

pub(super) fn has_quarantined(replica: &Replica, number: CopyNumber) -> bool {
    replica.inventory().quarantined().iter().any(|copy| copy.number == number)
}

#[cfg(test)]
mod tests {
    use std::ops::Range;
    use std::sync::Arc;
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    use bytes::Bytes;
    use liana_model::cluster::{ClusterSpec, Survive, Topology};
    use liana_model::format::Format;
    use liana_model::object::Object;
    use liana_model::recovery::{Recovery, Remedies, Unreadable};
    use liana_model::{Key, Now};

    use super::*;
    use crate::settings::Settings;
    use liana_engine::{Batch, Engine, MemoryEngine, RawKey, Read, Space, Visit};

    impl Store {
        fn recover(&mut self, order: Recovery, now: Now) -> OperatorResult {
            match self.begin_recovery(order, now)? {
                Ok(mut recovery) => {
                    recovery.note_writes_saved();
                    self.finish_recovery(recovery, now)
                }
                Err(declined) => Ok(Err(declined)),
            }
        }
    }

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
            remedies: Remedies { accepted: listed.doubt, allows_duplicates: true, ..Remedies::default() },
        }
    }

    #[test]
    fn an_order_is_declined_if_the_node_has_heard_of_a_later_history_since_the_copy_was_listed() {
        let (mut store, _) = open(one_leader());
        let late = order_for(&store.copies().unwrap()[0]);
        store.follow_history(late.shard, HistoryId(7)).unwrap();
        assert_eq!(store.recover(late, Now::default()).unwrap(), Err(Declined::Outdated));
        let listed_again = order_for(&store.copies().unwrap()[0]);
        assert_eq!(store.recover(listed_again, Now::default()).unwrap(), Ok(()));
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

    /// Counts the rows that scans visit.
    #[derive(Default)]
    struct CountingEngine(MemoryEngine, AtomicUsize);

    impl Read for CountingEngine {
        fn get(&self, space: Space, key: &[u8]) -> Result<Option<Bytes>> {
            self.0.get(space, key)
        }

        fn scan(&self, space: Space, range: Range<&[u8]>, visit: Visit) -> Result<()> {
            self.0.scan(space, range, &mut |key, row| {
                self.1.fetch_add(1, Relaxed);
                visit(key, row)
            })
        }
    }

    impl Engine for CountingEngine {
        fn write(&self, batch: Arc<Batch>) -> Result<()> {
            self.0.write(batch)
        }

        fn raise_format(&self, format: Format) -> Result<()> {
            self.0.raise_format(format)
        }

        fn snapshot(&self) -> Arc<dyn Read> {
            self.0.snapshot()
        }

        fn unreadable(&self) -> Vec<(Space, Range<RawKey>)> {
            self.0.unreadable()
        }
    }

    #[test]
    fn a_recovery_scans_its_copy_without_the_store() {
        let engine = Arc::new(CountingEngine::default());
        let worker = (0, crate::ShardSet::all());
        let mut store =
            Store::open(engine.clone(), one_leader().into(), worker, 1, Settings::default()).unwrap();
        let prefix = store.replica(0).unwrap().prefix();
        let object = Object { version: 1, kind: b"item", data: b"" }.encode();
        (0..1000).for_each(|id| store.batch.put(Space::Graph, prefix.item(Key::object(id)), object.clone()));
        store.bootstrap(HistoryId(7)).unwrap();
        engine.0.damage(Space::Graph, prefix.item(Key::object(1))..prefix.item(Key::object(9)));
        engine.0.scrub();
        let (inventory, _) = store.close(0);
        store.quarantine_damaged(inventory, Some(Default::default()), "a test").unwrap();
        let order = Recovery { above_history: HistoryId(7), ..order_for(&store.copies().unwrap()[1]) };

        let mut recovery = store.begin_recovery(order, Now::default()).unwrap().ok().unwrap();
        assert!(engine.1.swap(0, Relaxed) < 10);
        recovery.repair_copy(Now::default(), &mut drop).unwrap();
        recovery.note_writes_saved();
        assert!(engine.1.swap(0, Relaxed) > 900);
        assert_eq!(store.finish_recovery(recovery, Now::default()).unwrap(), Ok(()));
        assert!(engine.1.swap(0, Relaxed) < 10);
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
