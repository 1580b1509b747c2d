//! Carries out an operator's orders in the leader's loop, and answers each once it is on the disk.

use liana_graph::{NodeId, Now};
use liana_health::admin::{Action, Inventory, Order, Outcome};
use liana_leader::Leader;
use liana_store::disk::Result;
use tokio::sync::oneshot;

use crate::admin::{AdminChannel, Request};
use crate::disk::DataFolder;

/// With this many orders waiting for a sync, further requests stay in the channel.
const MAX_UNSYNCED: usize = 16;

/// Lives as long as one opening of the store. If the store fails, the waiting orders are dropped unanswered.
pub struct Orders<'a> {
    me: NodeId,
    folder: &'a DataFolder,
    boot_nonce: u64,
    /// Orders that were carried out in this turn, and are not yet flushed.
    unflushed: Vec<oneshot::Sender<Outcome>>,
    /// Flushed orders, each with the sync that will make it durable.
    unsynced: Vec<(u64, oneshot::Sender<Outcome>)>,
    last_synced: u64,
}

impl<'a> Orders<'a> {
    pub fn new(me: NodeId, folder: &'a DataFolder) -> Self {
        Orders {
            me,
            folder,
            boot_nonce: rand::random(),
            unflushed: Vec::new(),
            unsynced: Vec::new(),
            last_synced: 0,
        }
    }

    /// Takes the waiting requests. A flush of the leader and a call of [`Orders::flushed`] must follow.
    pub fn serve(&mut self, channel: &AdminChannel, leader: &mut Leader, now: Now) -> Result<()> {
        for _ in self.unsynced.len()..MAX_UNSYNCED {
            match channel.next_request() {
                None => break,
                Some(Request::Inventory(reply)) => _ = reply.send(self.inventory(leader)?),
                // The operator has given up, and may have decided otherwise since.
                Some(Request::Order(_, reply)) if reply.is_closed() => {}
                Some(Request::Order(order, reply)) => match self.carry_out(order, leader, now)? {
                    Outcome::Done => self.unflushed.push(reply),
                    refusal => _ = reply.send(refusal),
                },
            }
        }
        Ok(())
    }

    /// `sync_wanted` is the sync that covers everything that has been flushed.
    pub fn flushed(&mut self, sync_wanted: u64) {
        self.unsynced.extend(self.unflushed.drain(..).map(|reply| (sync_wanted, reply)));
        // An order that was repeated writes nothing, so its sync may be over already.
        self.synced(self.last_synced);
    }

    pub fn synced(&mut self, sync: u64) {
        self.last_synced = sync;
        for (_, reply) in self.unsynced.extract_if(.., |(needed, _)| *needed <= sync) {
            _ = reply.send(Outcome::Done);
        }
    }

    fn inventory(&self, leader: &Leader) -> Result<Inventory> {
        let topology = leader.topology();
        Ok(Inventory {
            node: topology.node(self.me).name.clone(),
            boot_nonce: self.boot_nonce,
            votes_in: topology
                .shards()
                .filter(|&shard| topology.group(shard).voters.contains(&self.me))
                .collect(),
            copies: leader.copies()?,
            seen: Vec::new(),
            damaged_folders: self.folder.damaged_folders(),
        })
    }

    fn carry_out(&self, order: Order, leader: &mut Leader, now: Now) -> Result<Outcome> {
        if order.boot_nonce != self.boot_nonce {
            return Ok(Outcome::Restarted);
        }
        let result = match order.action {
            Action::Bootstrap(history) => leader.bootstrap(history)?,
            Action::Recover(recovery) => leader.recover(recovery, now)?,
            Action::Discard { shard, copy } => leader.discard(shard, copy)?,
        };
        let outcome = result.map_or_else(Outcome::Declined, |()| Outcome::Done);
        tracing::info!(order = ?order.action, ?outcome, "took an operator's order");
        Ok(outcome)
    }
}
