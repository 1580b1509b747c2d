//! Has another thread build each [step of a bulk load](liana_state::LoadStep), while the step's committed entry waits.

use std::sync::Arc;

use liana_engine::{DiskError, Engine, Read, Result, WriteBatch};
use liana_model::command::{Command, Operation};
use liana_model::load::{LoadStatus, OpenedLoad};
use liana_model::{Millis, Now, ShardId};
use liana_state::{BuiltStep, LoadStep};

use crate::replica::Replica;

/// The work for the next entry's step.
#[derive(Default)]
pub enum StepWork {
    #[default]
    NotBegun,
    /// The id tells its result from that of work for a copy that has since been replaced.
    Running(u64),
    Built(Box<BuiltStep>),
}

/// The building of one step, which may run on any thread. It changes nothing in the engine.
pub struct StepBuild {
    shard: ShardId,
    id: u64,
    step: Box<LoadStep>,
    view: Arc<dyn Read>,
    engine: Arc<dyn Engine>,
}

/// What a [`StepBuild`] has made, for [`Store::finish_step_build`](crate::Store::finish_step_build).
pub struct StepBuildResult {
    pub(crate) shard: ShardId,
    id: u64,
    /// The only error is damage.
    built: Result<Box<BuiltStep>>,
}

impl StepBuild {
    /// Reads the chunks and writes the tables, and may block.
    pub fn run(self) -> Result<StepBuildResult> {
        let built = match self.step.build(self.view, &*self.engine) {
            Err(damage @ DiskError::Damaged(_)) => Err(damage),
            built => Ok(Box::new(built?)),
        };
        Ok(StepBuildResult { shard: self.shard, id: self.id, built })
    }
}

impl Replica {
    /// The shard's latest bulk load, as of the last entry applied.
    pub fn load_status(&self) -> LoadStatus {
        self.state.load_status()
    }

    /// The last bulk load whose items the replica may show.
    #[inline]
    pub fn opened_load(&self) -> OpenedLoad {
        self.state.opened_load()
    }

    /// Whether a bulk load is at work on the replica's items, so that none may be read.
    #[inline]
    pub fn is_closed_for_load(&self) -> bool {
        fail::fail_point!("load-answers-reads", |_| false);
        self.load_status().phase.is_closed()
    }

    /// Whether the shard has been recovered, which may have taken it back to before a load's commit.
    pub fn is_recovered(&self) -> bool {
        self.state.has_had_earlier_history()
    }

    /// When the replica last applied a command of the load that was under way.
    pub fn load_attended_at(&self) -> Millis {
        self.writes.load_attended_at
    }

    #[inline]
    pub(super) fn note_load_commands(&mut self, commands: &[Command], now: Now) {
        let LoadStatus { number, phase, .. } = self.load_status();
        let mut operations = commands.iter().filter_map(Command::as_write).map(|write| &write.operation);
        if phase.is_under_way()
            && operations.any(|it| matches!(it, Operation::Load(load) if load.number == number))
        {
            self.writes.load_attended_at = now.steady;
        }
    }

    /// Whether the next entry is committed, and has a step that is not built yet.
    #[inline]
    pub(crate) fn awaits_step_build(&self) -> bool {
        self.state.next_entry_has_load_step()
            && self.is_next_entry_prepared()
            && !matches!(self.writes.step_work, StepWork::Built(_))
    }

    /// The store's write batch must have been written.
    pub(crate) fn start_step_build(&mut self, engine: &Arc<dyn Engine>) -> Option<StepBuild> {
        if !self.awaits_step_build() || matches!(self.writes.step_work, StepWork::Running(_)) {
            return None;
        }
        let step = Box::new(self.state.next_load_step(&self.node.topology)?);
        let id = self.snapshots.next_id(self.consensus.boot_nonce());
        self.writes.step_work = StepWork::Running(id);
        Some(StepBuild { shard: self.shard, id, step, view: engine.snapshot(), engine: engine.clone() })
    }

    pub(crate) fn finish_step_build(&mut self, result: StepBuildResult) -> Result<()> {
        if matches!(self.writes.step_work, StepWork::Running(id) if id == result.id) {
            self.writes.step_work = StepWork::NotBegun;
            self.writes.step_work = StepWork::Built(result.built?);
        }
        Ok(())
    }

    /// Must come just before each entry is applied.
    pub(super) fn ingest_built_step(&mut self, batch: &mut WriteBatch) -> Result<()> {
        match std::mem::take(&mut self.writes.step_work) {
            StepWork::Built(step) => self.state.take_built_step(*step, batch),
            StepWork::NotBegun | StepWork::Running(_) => Ok(()),
        }
    }
}
