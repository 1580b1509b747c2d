//! A shard's part of a [bulk load](liana_model::load): its phase, and the commands that change it. [`step`] checks and
//! ingests the chunks, and [`rows`] turns their records into rows.

mod rows;
mod search;
mod step;

use liana_engine::{Result, Space, WriteBatch, keys};
use liana_model::catalog::LinkType;
use liana_model::command::{Command, Outcome, Refusal, Write};
use liana_model::format::Format;
use liana_model::load::chunk::RecordKey;
use liana_model::load::{Load, LoadCommand, LoadStatus, OpenedLoad, Phase};
use liana_model::{Millis, Version};
use serde::{Deserialize, Serialize};

pub use self::rows::preview_tables;
pub use self::search::leaves_alone;
pub use self::step::{BuiltStep, LoadStep};
use super::StateMachine;
use super::applier::Applier;
use super::entry::CommandResult;

/// The shard's latest load. It is also a row.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct LoadState {
    pub status: LoadStatus,
    chunks: u64,
    types: Vec<LinkType>,
    /// The version of every loaded item, and the age from which the TTLs count. The commit sets both, and the age
    /// then follows the shard's until that [stops](LoadState::stops_age).
    version: Version,
    age: Millis,
    /// Where the check or the ingestion goes on.
    cursor: LoadCursor,
    /// Why the check has failed, or why some chunks could not be ingested.
    problem: Option<String>,
    /// This may be an earlier load.
    opened: OpenedLoad,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct LoadCursor {
    next_chunk: u64,
    last_record: Option<RecordKey>,
    /// The state of the last record's list, which may go on in the next chunk. Its row cannot be asked, because a crash may
    /// have kept a step's tables without the step's entry.
    last_list: Vec<u8>,
    latest_deadline: Millis,
}

impl LoadState {
    /// The number of the last load that has changed the items, unless the shard may have only a part of one.
    pub fn last_whole(&self) -> Option<u64> {
        (!self.status.phase.is_closed() && self.status.phase != Phase::Incomplete)
            .then_some(self.opened.number)
    }

    /// The TTLs of a load's objects must not run down before anyone can read those. From format 12 on, a load that has brought no
    /// TTL does not delay those of the shard's other objects.
    pub fn stops_age(&self, format: Format) -> bool {
        self.status.phase.must_finish() && (format < Format::STRICT || self.cursor.latest_deadline > 0)
    }
}

impl StateMachine {
    pub fn load_status(&self) -> LoadStatus {
        self.load.status
    }

    pub fn opened_load(&self) -> OpenedLoad {
        self.load.opened
    }

    /// Deletes the feed's rows. The chunks lie behind them, and a load that is under way keeps those that can be read.
    pub(super) fn clear_feed_space(&self, batch: &mut WriteBatch) {
        let (all, chunks) = (self.prefix.all(), self.prefix.staged_chunks());
        if !self.load.status.phase.is_under_way() {
            return batch.clear(Space::Feed, all);
        }
        batch.clear(Space::Feed, all.start..chunks.start.clone());
        batch.clear(Space::Feed, chunks.end.clone()..all.end);
        for (space, range) in batch.engine().unreadable() {
            if let (Space::Feed, Some(lost)) = (space, keys::overlap(&range, &chunks)) {
                batch.clear(Space::Feed, lost);
            }
        }
    }
}

impl Applier<'_> {
    /// Whether a load keeps the command from changing or showing any item.
    #[inline]
    pub fn is_refused_by_load(&self, command: &Command) -> bool {
        fail::fail_point!("load-takes-writes", |_| false);
        let phase = self.load.status.phase;
        phase.is_closed()
            && match command.as_write() {
                Some(write) => self.is_write_refused_by_load(write),
                None => phase > Phase::Closed && command.may_change_data(),
            }
    }

    pub fn is_write_refused_by_load(&self, write: &Write) -> bool {
        self.load.status.phase.is_closed()
            && (!write.operation.access().needs_admin() || write.operation.opens_view())
    }

    pub fn load_command(&mut self, Load { shard, number, command }: Load) -> Result<CommandResult> {
        if shard == self.topology.catalog_shard() || !command.is_valid() {
            return Ok(Outcome::Invalid("the shard cannot take this part of a load".into()).into());
        }
        let LoadStatus { number: latest, phase, .. } = self.load.status;
        let may_replace = number > latest && !phase.must_finish();
        let own_phase = (number == latest).then_some(phase);
        let is_close = matches!(command, LoadCommand::Close { .. });
        match (command, own_phase) {
            (LoadCommand::Begin(fingerprint), _) if may_replace => {
                self.replace_load(LoadStatus { number, fingerprint, phase: Phase::Staging });
            }
            // A load that is abandoned before it has begun here must not begin later.
            (LoadCommand::Abandon, _)
                if may_replace || own_phase.is_some_and(|phase| phase < Phase::Ingesting) =>
            {
                self.replace_load(LoadStatus { number, ..LoadStatus::default() });
            }
            (LoadCommand::Stage(index, chunk), Some(Phase::Staging)) => {
                self.rows.put_in_feed_space(self.prefix.staged_chunk(index), chunk);
            }
            (LoadCommand::Close { chunks, types }, Some(Phase::Staging)) => {
                (self.load.chunks, self.load.types) = (chunks, types);
                self.enter_phase(Phase::Closed);
            }
            (LoadCommand::Advance(_), Some(Phase::Rejected)) => {
                return Ok(Outcome::Invalid(self.load.problem.clone().unwrap_or_default()).into());
            }
            (LoadCommand::Commit, Some(Phase::Checked)) => self.commit_load()?,
            (LoadCommand::Open, Some(Phase::Ingested)) => {
                let phase = if self.load.problem.is_some() { Phase::Incomplete } else { Phase::Done };
                self.trim_whole_feed();
                self.load.opened = OpenedLoad { number, version: self.applied.watermark.version };
                self.replace_load(LoadStatus { phase, ..self.load.status });
            }
            // The work of an `Advance` has been done ahead of its entry's commands.
            _ => {}
        }
        let (result, version) = self.load.status.to_reply();
        let receipt = self.receipt(result, version);
        let drains = is_close && self.load.status.phase == Phase::Closed;
        // The other shards close only after this answer, and until then their blocks keep taking locks here.
        let closes_first = shard == 0 && own_phase == Some(Phase::Staging);
        // The follower asks again, until the blocks that have voted here have ended. No other is accepted now.
        if drains && !closes_first && self.isolation.has_locks() {
            return Ok(Outcome::Refused(Refusal::Overloaded).into());
        }
        Ok(if drains { self.after_outbox_has_drained(receipt) } else { receipt.into() })
    }

    fn commit_load(&mut self) -> Result<()> {
        let highest_type = self.load.types.iter().map(|kind| kind.id).max();
        self.note_type_used(highest_type.unwrap_or(0))?;
        self.load.version = self.next_version();
        self.load.age = self.applied.watermark.age;
        self.load.cursor = LoadCursor::default();
        self.enter_phase(Phase::Ingesting);
        Ok(())
    }

    fn replace_load(&mut self, status: LoadStatus) {
        if self.load.status.phase.is_under_way() {
            self.rows.trim_feed(self.prefix.staged_chunks());
        }
        *self.load = LoadState { status, opened: self.load.opened, ..LoadState::default() };
        self.rows.save(self.prefix.load(), self.load);
    }

    fn enter_phase(&mut self, phase: Phase) {
        self.load.status.phase = phase;
        self.rows.save(self.prefix.load(), self.load);
    }
}
