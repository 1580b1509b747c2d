//! Carries out an operator's orders, and answers each order only after its effect is durable.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::time::Duration;

use liana_health::admin::{Action, Inventory, Order, Outcome};
use liana_leader::operator;
use liana_model::ShardId;
use liana_model::recovery::{CopyNumber, Declined, KeptCopy, Recovery};
use liana_store::engine::{DiskError, Result};
use liana_store::{OperatorResult, TICK};

use super::disk_queues::DiskSenders;
use super::shared::LeaderNode;
use super::unapplied_writes::UnappliedFile;
use crate::admin::Request;
use crate::clock;
use crate::disk::DataFolder;

/// Handles admin requests until the store is closed. If the store fails, the current order gets no answer.
pub struct OrderHandler<'a> {
    node: &'a LeaderNode<'a>,
    folder: &'a DataFolder,
    disk: DiskSenders,
    /// A random number that each order must repeat from the inventory. It keeps a delayed or replayed order from
    /// acting on a store that has been reopened since the operator saw it.
    boot_nonce: u64,
    /// From the last recovery of each shard, for the operator's command to read afterwards.
    kept_copies: RefCell<BTreeMap<ShardId, Option<KeptCopy>>>,
}

impl<'a> OrderHandler<'a> {
    pub fn new(node: &'a LeaderNode, folder: &'a DataFolder, disk: DiskSenders) -> Self {
        OrderHandler { node, folder, disk, boot_nonce: rand::random(), kept_copies: RefCell::default() }
    }

    /// Serves one request at a time, until the leader's threads end.
    pub fn run(self) -> Result<()> {
        while self.node.is_running() {
            if let Some(request) = self.node.context.admin.next_request(Duration::from_millis(TICK)) {
                self.serve(request)?;
            }
        }
        Ok(())
    }

    fn serve(&self, request: Request) -> Result<()> {
        match request {
            Request::Inventory(reply) => _ = reply.send(self.inventory()?),
            // The operator has stopped waiting, and may have made a different decision since.
            Request::Order(_, reply) if reply.is_closed() => {}
            Request::Order(order, reply) => match self.carry_out(order)? {
                // If the sync fails, the order must not be reported as done.
                Outcome::Done if !self.disk.sync_everything() => {}
                outcome => _ = reply.send(outcome),
            },
        }
        Ok(())
    }

    fn inventory(&self) -> Result<Inventory> {
        let (topology, me) = (self.node.topology(), self.node.context.me);
        let unapplied_writes = self.folder.unapplied_writes();
        // A guard in a field below lives until the end of the statement, so a second one there would wait for ever.
        let excused = self.node.leaders[0].lock().store().excused().collect();
        Ok(Inventory {
            node: topology.node(me).name.clone(),
            boot_nonce: self.boot_nonce,
            votes_in: topology.shards().filter(|&shard| topology.group(shard).voters.contains(&me)).collect(),
            copies: self.node.with_all_workers(|workers| operator::copies(workers))?,
            seen: Vec::new(),
            damaged_folders: self.folder.damaged_folders(),
            unapplied_writes: unapplied_writes.exists().then(|| unapplied_writes.display().to_string()),
            connected: self.node.leaders[0].lock().connections().connected(),
            excused,
            kept_copies: self.kept_copies.borrow().values().flatten().cloned().collect(),
        })
    }

    fn carry_out(&self, order: Order) -> Result<Outcome> {
        if order.boot_nonce != self.boot_nonce {
            return Ok(Outcome::Restarted);
        }
        let node = self.node;
        let result = match order.action.clone() {
            Action::Bootstrap(history) => {
                node.with_all_workers(|workers| operator::bootstrap(workers, history))
            }
            Action::Recover(recovery) if recovery.remedies.are_outdated() => Ok(Err(Declined::OlderCommand)),
            Action::Recover(recovery) => self.recover(recovery),
            Action::DeclareRestored(only) => {
                node.with_all_workers(|workers| operator::declare_restored(workers, only))
            }
            Action::Excuse(leader) => node.with_all_workers(|workers| operator::excuse(workers, leader)),
            Action::SaveBacklogs { copies, destinations } => {
                return self.save_backlogs(&copies, &destinations);
            }
            Action::Discard { shard, copy } => {
                node.with_all_workers(|workers| operator::discard(workers, shard, copy))
            }
        }?;
        let outcome = result.map_or_else(Outcome::Declined, |()| Outcome::Done);
        tracing::info!(order = ?order.action, ?outcome, "took an operator's order");
        Ok(outcome)
    }

    fn save_backlogs(&self, copies: &[(ShardId, CopyNumber)], destinations: &[ShardId]) -> Result<Outcome> {
        let mut file = UnappliedFile::new(self.folder.unapplied_writes(), "outboxes");
        let ends = self.node.with_all_workers(|workers| {
            operator::list_backlogs(workers, copies, destinations, &mut |write| file.add(write))
        })?;
        Ok(match ends {
            Ok(ends) if file.save() => Outcome::Backlogs(ends),
            Ok(_) => Outcome::Declined(Declined::WritesNotSaved),
            Err(declined) => Outcome::Declined(declined),
        })
    }

    /// Reading the copy may take minutes, so the workers are paused only before and after it.
    fn recover(&self, order: Recovery) -> OperatorResult {
        let node = self.node;
        let begun = node.with_all_workers(|workers| operator::begin_recovery(workers, order, clock::now()));
        let mut recovery = match begun? {
            Ok(recovery) => recovery,
            Err(declined) => return Ok(Err(declined)),
        };
        let mut file =
            UnappliedFile::new(self.folder.unapplied_writes(), &format!("log-{}", recovery.order().shard));
        recovery.repair_copy(clock::now(), &mut |write| file.add(write))?;
        if file.save() {
            recovery.note_writes_saved();
        }
        node.with_all_workers(|workers| {
            if node.outcome.get().is_some() {
                return Err(DiskError::Failed("the store was closed during a recovery".into()));
            }
            let shard = recovery.order().shard;
            let result = operator::finish_recovery(workers, recovery, clock::now())?;
            Ok(result.map(|()| {
                _ = self.kept_copies.borrow_mut().insert(shard, operator::kept_copy(workers, shard))
            }))
        })
    }
}
