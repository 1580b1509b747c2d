//! Hands the steps of bulk loads to other threads.

use liana_engine::Result;

use super::Store;
use crate::replica::writes::load_steps::{StepBuild, StepBuildResult};

impl Store {
    /// Must be called after each flush. The work may run on any thread, and its results go to
    /// [`Store::finish_step_build`].
    pub fn start_step_builds(&mut self) -> Vec<StepBuild> {
        if self.engine_is_behind {
            return Vec::new();
        }
        let engine = self.batch.engine();
        let shards = std::mem::take(&mut self.awaiting_step_build).into_iter();
        shards.filter_map(|shard| self.replicas.get_mut(&shard)?.start_step_build(engine)).collect()
    }

    /// Lets the next flush apply the step's entry.
    pub fn finish_step_build(&mut self, built: StepBuildResult) -> Result<()> {
        let shard = built.shard;
        let Some(replica) = self.replicas.get_mut(&shard) else { return Ok(()) };
        self.needs_flush.insert(shard);
        let result = replica.finish_step_build(built);
        self.quarantine_if_damaged(shard, result)
    }
}
