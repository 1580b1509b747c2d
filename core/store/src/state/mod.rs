//! A shard's state machine: turns committed log entries into rows, changes and outcomes.
//!
//! It depends on nothing but the log, so every replica gives each write the same version.

mod admin_commands;
mod ids;
mod links;
mod lists;
mod members;
mod new_history;
mod objects;
mod once;
mod outbox;
pub mod prefetch;
#[cfg(test)]
mod recovery_tests;
mod salvage;
mod writer;

use std::collections::BTreeMap;

use liana_model::change::Change;
use liana_model::cluster::{LogPosition, Topology};
use liana_model::command::{Command, Operation, Outcome, Receipt, Refusal, Write};
use liana_model::history::{FailoverLog, HistoryId, ShardPosition};
use liana_model::{Id, Millis, ShardId, Watermark};
use serde::{Deserialize, Serialize};

pub use self::admin_commands::is_pin;
use self::ids::UpcomingIds;
pub use self::members::Members;
pub use self::new_history::NewHistory;
pub use self::outbox::{OutboxBacklog, OutboxCursor};
pub use self::prefetch::{Fetched, PrefetchQueue};
use self::prefetch::{Lookahead, Rows};
pub use self::writer::{CommandResult, PendingInverse};
use self::writer::{Progress, Writer};
use crate::engine::{CopyPrefix, Draft, Read, Result, Space, decode};

/// A command of a few bytes, such as a merge, can rewrite a megabyte. Past this much, an entry's other such
/// commands are refused, to be sent again, and a turn's other entries wait for the next.
pub const MAX_EFFORT: usize = 512 << 10;

/// The data of a log entry. One with no commands is a *tick*, which only moves the watermark.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct EntryPayload {
    /// The group from this entry on. It comes first, so that [`EntryPayload::regroups`] need decode nothing.
    pub members: Option<Members>,
    /// The nonce of the proposer's term, and the nonce in the entry before this one. They chain the entries, so a
    /// replica never applies an entry on top of another history's.
    pub nonce: u32,
    pub previous_nonce: u32,
    pub wall_us: u64,
    /// The steady time since the proposer's last entry of this term.
    pub elapsed: Millis,
    /// The boot nonces of the replicas that the proposer knew to be recovering.
    pub recovery_nonces: Vec<u64>,
    pub commands: Vec<Command>,
}

impl EntryPayload {
    pub fn regroups(data: &[u8]) -> bool {
        data.first() == Some(&1)
    }
}

pub struct Machine {
    area: CopyPrefix,
    progress: Progress,
    members: Members,
    failover_log: FailoverLog,
    backlogs: BTreeMap<ShardId, OutboxBacklog>,
    ids: UpcomingIds,
    pub lookahead: Lookahead,
    /// Of the last entry applied; see [`MAX_EFFORT`].
    pub effort: usize,
}

impl Machine {
    pub fn open(engine: &dyn Read, area: CopyPrefix, topology: &Topology) -> Result<Machine> {
        let members = match engine.get(Space::Graph, &area.members())? {
            Some(bytes) => decode(&bytes)?,
            None => Members::first(topology.first_group(area.shard)),
        };
        let progress = engine.get(Space::Graph, &area.progress())?.map(|bytes| decode(&bytes)).transpose()?;
        let failover_log = engine.get(Space::Graph, &area.failover_log())?;
        let failover_log = failover_log.map(|bytes| decode(&bytes)).transpose()?.unwrap_or_default();
        Ok(Machine {
            area,
            progress: progress.unwrap_or_default(),
            members,
            failover_log,
            backlogs: outbox::read_backlogs(engine, area)?,
            ids: UpcomingIds::new(area.shard),
            lookahead: Lookahead::default(),
            effort: 0,
        })
    }

    pub fn prefix(&self) -> CopyPrefix {
        self.area
    }

    /// The index and term of the last entry applied.
    pub fn applied(&self) -> (u64, u64) {
        (self.progress.index, self.progress.term)
    }

    pub fn position(&self) -> ShardPosition {
        let Progress { history, nonce, index, term, watermark, .. } = self.progress;
        ShardPosition { history, nonce, entry: LogPosition { term, index }, version: watermark.version }
    }

    /// The state records its history too, so that a copy can be identified without its inventory.
    pub fn set_history(&mut self, history: HistoryId) {
        self.progress.history = history;
    }

    pub fn failover_log(&self) -> &FailoverLog {
        &self.failover_log
    }

    pub fn is_followed_by(&self, entry: &EntryPayload) -> bool {
        entry.previous_nonce == self.progress.nonce
    }

    pub fn watermark(&self) -> Watermark {
        self.progress.watermark
    }

    pub fn last_id(&self) -> Id {
        self.progress.last_id
    }

    pub fn members(&self) -> &Members {
        &self.members
    }

    /// Only the catalog's shard holds a shape.
    pub fn shape_epoch(&self) -> u64 {
        self.progress.shape_epoch
    }

    /// Returns a verdict for each of the entry's commands. `entry` is `None` for the empty one with
    /// which Raft opens a term.
    pub fn apply(
        &mut self,
        (index, term): (u64, u64),
        entry: Option<EntryPayload>,
        topology: &Topology,
        draft: &mut Draft,
        changes: &mut Vec<Change>,
    ) -> Result<Vec<CommandResult>> {
        (self.progress.index, self.progress.term, self.effort) = (index, term, 0);
        let mut verdicts = Vec::new();
        if let Some(mut entry) = entry {
            if let Some(members) = entry.members.take() {
                draft.save(Space::Graph, self.area.members(), &members);
                self.members = members;
            }
            if entry.nonce != self.progress.nonce {
                self.failover_log.end_term(self.progress.nonce, self.progress.watermark.version);
                self.progress.nonce = entry.nonce;
                draft.save(Space::Graph, self.area.failover_log(), &self.failover_log);
            }
            let mut writer = self.writer(topology, draft, changes);
            writer.advance_clocks(&entry);
            for command in entry.commands {
                verdicts.push(writer.execute(command)?);
            }
        }
        // In the same batch as the data, so that a crash keeps both or neither.
        draft.save(Space::Graph, self.area.progress(), &self.progress);
        self.lookahead.advance();
        Ok(verdicts)
    }

    fn writer<'a>(
        &'a mut self,
        topology: &'a Topology,
        draft: &'a mut Draft,
        changes: &'a mut Vec<Change>,
    ) -> Writer<'a> {
        let Machine { area, progress, members, backlogs, ids, lookahead, effort, .. } = self;
        let rows = Rows::new(draft, &mut lookahead.rows);
        Writer { area: *area, progress, members, backlogs, topology, rows, ids, changes, effort }
    }
}

impl Writer<'_> {
    fn advance_clocks(&mut self, entry: &EntryPayload) {
        let Watermark { version, age, .. } = self.progress.watermark;
        let version = entry.wall_us.max(version.saturating_add(1));
        self.progress.watermark =
            Watermark { version, wall_us: entry.wall_us, age: age.saturating_add(entry.elapsed) };
        self.forget_old_keys(age);
    }

    fn execute(&mut self, command: Command) -> Result<CommandResult> {
        Ok(match command {
            Command::Write(write) => return self.write(write),
            Command::InverseWrites { from, confirmed, first, writes } => {
                self.receive(from, confirmed, first, writes)?.into()
            }
            Command::Barrier => self.receipt(0, 0).into(),
            Command::TrimOutbox { to, through } => {
                self.settle(to, through);
                self.receipt(0, 0).into()
            }
        })
    }

    fn write(&mut self, Write { operation, once, expires }: Write) -> Result<CommandResult> {
        if self.progress.watermark.age > expires {
            return Ok(Outcome::Refused(Refusal::Expired).into());
        }
        let (shard, far) = self.topology.shards_for(&operation).unwrap_or((self.area.shard, None));
        // No id lies on the catalog's shard, so an `OBJ.ADD` there would look for one for ever.
        let fits_catalog = matches!(
            operation,
            Operation::Define { .. } | Operation::AdminCommand { .. } | Operation::Reconfigure { .. }
        );
        if shard != self.area.shard || (shard == self.topology.catalog_shard() && !fits_catalog) {
            return Ok(Outcome::Invalid("the write was sent to the wrong shard".into()).into());
        }
        if let Some((digest, (result, version))) = self.recall(once)? {
            return Ok(self.replay(self.receipt(result, version), &operation, far, digest));
        }
        let verdict = match operation {
            Operation::Add { kind, data } => self.add_object(&kind, &data)?.into(),
            Operation::Object { id, if_version, edit } => self.edit_object(id, if_version, edit)?.into(),
            Operation::Define { name, inverse } => self.define(&name, inverse.as_deref())?.into(),
            Operation::Reconfigure { config: shape } => self.reshape(shape).into(),
            Operation::AdminCommand { admin_command, .. } => self.admin_command(admin_command),
            Operation::Link { id1, kind, id2, edit } => self.edit_link((id1, kind, id2), edit, far, once)?,
        };
        if let CommandResult::Final(Outcome::Done(receipt))
        | CommandResult::AwaitsInverse(PendingInverse { receipt, .. }) = &verdict
        {
            let Receipt { result, version, .. } = *receipt;
            self.remember(once, result, version);
        }
        Ok(verdict)
    }
}
