//! Carries out an operator's orders, and answers each once it is on the disk.

use liana_health::admin::{Action, Inventory, Order, Outcome};
use liana_leader::operator;
use liana_store::engine::Result;

use super::disk_queues::DiskThreads;
use super::node::Node;
use crate::admin::Request;
use crate::clock;
use crate::disk::DataFolder;

/// Lives as long as one opening of the store. If the store fails, the order in hand is dropped unanswered.
pub struct Orders<'a> {
    node: &'a Node<'a>,
    folder: &'a DataFolder,
    disk: DiskThreads,
    boot_nonce: u64,
}

impl<'a> Orders<'a> {
    pub fn new(node: &'a Node, folder: &'a DataFolder, disk: DiskThreads) -> Self {
        Orders { node, folder, disk, boot_nonce: rand::random() }
    }

    pub fn serve(&self, request: Request) -> Result<()> {
        match request {
            Request::Inventory(reply) => _ = reply.send(self.inventory()?),
            // The operator has given up, and may have decided otherwise since.
            Request::Order(_, reply) if reply.is_closed() => {}
            Request::Order(order, reply) => match self.carry_out(order)? {
                Outcome::Done if !self.disk.sync_everything() => {}
                outcome => _ = reply.send(outcome),
            },
        }
        Ok(())
    }

    fn inventory(&self) -> Result<Inventory> {
        let (topology, me) = (self.node.topology(), self.node.context.me);
        Ok(Inventory {
            node: topology.node(me).name.clone(),
            boot_nonce: self.boot_nonce,
            votes_in: topology.shards().filter(|&shard| topology.group(shard).voters.contains(&me)).collect(),
            copies: self.node.with_all_workers(|workers| operator::copies(workers))?,
            seen: Vec::new(),
            damaged_folders: self.folder.damaged_folders(),
        })
    }

    fn carry_out(&self, order: Order) -> Result<Outcome> {
        if order.boot_nonce != self.boot_nonce {
            return Ok(Outcome::Restarted);
        }
        let result = self.node.with_all_workers(|workers| match order.action {
            Action::Bootstrap(history) => operator::bootstrap(workers, history),
            Action::Recover(recovery) => operator::recover(workers, recovery, clock::now()),
            Action::Discard { shard, copy } => operator::discard(workers, shard, copy),
        })?;
        let outcome = result.map_or_else(Outcome::Declined, |()| Outcome::Done);
        tracing::info!(order = ?order.action, ?outcome, "took an operator's order");
        Ok(outcome)
    }
}
