//! An operator's orders. The store carries them out, and its events tell the rest of the leader at the next flush.

use liana_graph::history::HistoryId;
use liana_graph::recovery::{CopyNumber, CopyReport, Recovery};
use liana_graph::{Now, ShardId};
use liana_store::OrderResult;
use liana_store::disk::Result;

use super::Leader;

impl Leader {
    /// See [`liana_store::Store::bootstrap`].
    pub fn bootstrap(&mut self, history: HistoryId) -> OrderResult {
        self.router.store.bootstrap(history)
    }

    /// See [`liana_store::Store::copies`].
    pub fn copies(&self) -> Result<Vec<CopyReport>> {
        self.router.store.copies()
    }

    /// Starts a new history of a shard from one of this node's copies.
    pub fn recover(&mut self, order: Recovery, now: Now) -> OrderResult {
        self.router.store.recover(order, now)
    }

    /// Deletes a copy that was set aside, and with the last one a replica that has moved away.
    pub fn discard(&mut self, shard: ShardId, copy: CopyNumber) -> OrderResult {
        let result = self.router.store.discard(shard, copy)?;
        if result.is_ok() && self.store().replica(shard).is_none() {
            self.stop_serving(shard);
        }
        Ok(result)
    }
}
