//! The reads that the store's caller runs for it, so that entries are applied from memory.

use liana_state::prefetch::{PrefetchRead, PrefetchResults};

use super::Store;
use crate::replica::Replica;

impl Store {
    /// Must be called after each flush. The reads may run on any thread and finish in any order, but entries wait
    /// until their results have been given to [`Store::finish_prefetch`].
    pub fn start_prefetches(&mut self) -> Vec<PrefetchRead> {
        self.prefetches.start(&**self.batch.engine())
    }

    /// Gives the rows to their replicas. The next flush applies the entries that were waiting for them.
    pub fn finish_prefetch(&mut self, results: PrefetchResults) {
        for fetched in self.prefetches.finish(results) {
            if let Some(replica) = self.replicas.get_mut(&fetched.shard)
                && replica.finish_prefetch(fetched, &mut self.prefetches)
            {
                self.needs_flush.insert(replica.shard());
            }
        }
    }

    /// Must be called on each tick.
    pub(super) fn renew_prefetch_share(&mut self) {
        let backlog = self.replicas.values().map(Replica::apply_backlog_bytes).sum();
        let (worker, workers) = (self.shards.worker(), self.shards.workers());
        self.prefetches.set_share(self.shards.prefetch_shares().renew(worker, workers, backlog));
    }

    /// What the replicas' unapplied entries take, apart from those that are prepared.
    pub fn unapplied_memory(&self) -> usize {
        self.node.log_memory.used()
    }

    /// How many rows the store has read from the engine on its own thread, because no prefetch had supplied them.
    pub fn blocking_reads(&self) -> u64 {
        self.batch.engine_reads()
    }
}
