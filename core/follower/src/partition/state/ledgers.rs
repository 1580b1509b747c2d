//! Holds the first `ATOMIC` reads of a stream until its source has sent the shard's [ledger](liana_model::ledger).

use std::collections::BTreeMap;

use liana_health::Stage;
use liana_model::ShardId;
use liana_model::ledger::{Ledger, Opening};
use liana_protocol::peer::Message;

use super::PartitionState;
use super::read_path::MAX_AWAITING_FRESHNESS;
use crate::job::ReadJob;
use crate::reads::unanswered;
use crate::shared::PartitionView;

/// A shard is here if its ledger has been asked for since the last tick.
pub(super) type AwaitingLedgers = BTreeMap<ShardId, Vec<Box<ReadJob>>>;

impl PartitionState {
    #[cold]
    pub(super) fn await_ledger(&mut self, mut read: Box<ReadJob>) {
        let shard = read.shard;
        if read.deadline <= self.context.now.steady {
            return read.fail(&unanswered(shard, &self.context), &mut self.context);
        }
        let waiting = self.awaiting_ledgers.entry(shard).or_insert_with(|| {
            self.context.send(shard, &Message::OpenLedger { shard });
            Vec::new()
        });
        if waiting.len() >= MAX_AWAITING_FRESHNESS {
            return self.shed(&read);
        }
        read.enter(Stage::Freshness, self.context.now);
        waiting.push(read);
    }

    /// A ledger that has been asked for twice goes on from its first opening.
    pub(super) fn on_ledger_opened(&mut self, shard: ShardId, opening: Opening, view: &mut PartitionView) {
        view.ledger_mut(shard).get_or_insert_with(|| Box::new(Ledger::open(shard, opening)));
        for read in self.awaiting_ledgers.remove(&shard).unwrap_or_default() {
            self.read(read, view);
        }
    }

    /// A new stream does not replay what the ledger has missed.
    pub(super) fn forget_ledger(&mut self, shard: ShardId, view: &mut PartitionView) {
        fail::fail_point!("atomic-ledger-outlives-stream", view.ledger(shard).is_some(), |_| ());
        *view.ledger_mut(shard) = None;
        if self.awaiting_ledgers.contains_key(&shard) {
            self.context.send(shard, &Message::OpenLedger { shard });
        }
    }

    /// Asks again, and fails the reads that have passed their deadline.
    pub(super) fn review_awaiting_ledgers(&mut self, view: &PartitionView) {
        for read in std::mem::take(&mut self.awaiting_ledgers).into_values().flatten() {
            self.read(read, view);
        }
    }
}
