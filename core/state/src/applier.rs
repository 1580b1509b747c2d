//! Executes the commands of one entry. The sibling modules add a method to [`Applier`] for each kind of command.

use std::collections::BTreeMap;

use liana_engine::{CopyPrefix, Result};
use liana_model::change::Change;
use liana_model::cluster::{Members, Topology};
use liana_model::command::{Command, Digest, Operation, Outcome, Receipt, Refusal, Write};
use liana_model::format::Format;
use liana_model::history::HistoryId;
use liana_model::lanes::Lane;
use liana_model::limit::Limit;
use liana_model::pipeline::{Handling, Pipelining};
use liana_model::{Id, Millis, ShardId, TypeId, Version, Watermark};

use super::AppliedState;
use super::cut::Cut;
use super::entry::{CommandResult, EntryPayload, PendingInverse};
use super::feed_state::FeedWriter;
use super::isolation::Isolation;
use super::load::LoadState;
use super::outbox_backlog::OutboxBacklog;
use super::prefetch::Rows;
use super::unfinished_purges::Purges;
use super::upcoming_ids::UpcomingIds;

/// Once an entry has written this much, the caches drop the items that it changes, instead of being sent their data.
const MAX_BYTES_FOR_CACHES: Limit = Limit::new("an entry's bytes for caches", 32 << 20, 1024);

/// The state machine's fields and outputs, borrowed while one entry is applied.
pub(super) struct Applier<'a> {
    pub prefix: CopyPrefix,
    pub applied: &'a mut AppliedState,
    pub members: &'a Members,
    pub backlogs: &'a mut BTreeMap<ShardId, OutboxBacklog>,
    pub backlog_checksum: &'a mut u64,
    pub highest_type: &'a mut Option<TypeId>,
    pub watches_until: &'a mut Millis,
    pub latest_deadline: &'a mut Millis,
    pub earliest_deadline: &'a mut Millis,
    pub types_reserved_in: &'a mut HistoryId,
    pub purges: &'a mut Purges,
    pub isolation: &'a mut Isolation,
    pub cut: &'a mut Cut,
    pub load: &'a mut LoadState,
    pub topology: &'a Topology,
    pub rows: Rows<'a>,
    pub ids: &'a mut UpcomingIds,
    pub changes: &'a mut Vec<Change>,
    pub feed: &'a mut FeedWriter,
    /// How many bytes of stored data the entry's commands have processed. See [`MAX_COST`](super::MAX_COST).
    pub cost: &'a mut usize,
    /// The strong digest of the command that is being executed, if the prefetch has computed it.
    pub prepared_digest: Option<Digest>,
}

impl Applier<'_> {
    /// The version follows the proposer's wall clock, but rises with every entry even if that clock has gone back.
    pub fn advance_clocks(&mut self, payload: &EntryPayload) -> Result<()> {
        let elapsed =
            if self.load.stops_age(self.applied.format) { 0 } else { self.time_to_age(payload.elapsed)? };
        let before = self.applied.watermark;
        self.applied.watermark = Watermark {
            version: payload.wall_us.max(before.version.saturating_add(1)),
            wall_us: payload.wall_us,
            age: before.age.saturating_add(elapsed),
        };
        self.expire_once_keys(before.age);
        Ok(())
    }

    pub fn execute(&mut self, command: Command) -> Result<CommandResult> {
        if self.is_refused_by_load(&command) {
            return Ok(Outcome::Refused(Refusal::Loading).into());
        }
        match command {
            Command::Write(write) => self.write_or_park(write, None),
            Command::Pipelined(write, pipelining) => self.write_or_park(write, Some(pipelining)),
            Command::Hurried(write, pipelining, waited) => {
                self.having_waited(waited, |it| it.write_or_park(write, pipelining))
            }
            Command::OutboxWrites { from, confirmed, first, writes } => {
                self.receive_outbox_writes(from, confirmed, first, writes, None)
            }
            Command::Delivery { from, confirmed, first, writes, lineage } => {
                self.receive_outbox_writes(from, confirmed, first, writes, Some(&lineage))
            }
            Command::PurgeSteps(steps) => {
                self.apply_purge_steps(steps)?;
                Ok(self.receipt(0, 0).into())
            }
            Command::Expire(due) => {
                self.expire(due)?;
                Ok(self.receipt(0, 0).into())
            }
            Command::ExpiredUpTo(deadline) => {
                self.note_expired_up_to(deadline);
                Ok(self.receipt(0, 0).into())
            }
            Command::HighestType => Ok(Outcome::HighestType(self.highest_type()?).into()),
            Command::ReserveTypes(highest_stored) => {
                self.reserve_types(highest_stored)?;
                Ok(self.receipt(0, 0).into())
            }
            Command::Barrier => Ok(self.receipt(0, 0).into()),
            Command::TrimOutboxAt { to, through, version } => {
                self.note_confirmed(to, through, version);
                self.execute(Command::TrimOutbox { to, through })
            }
            Command::TrimOutbox { to, through } => {
                self.trim_outbox(to, through);
                self.isolation.note_outbox_trimmed();
                Ok(self.receipt(0, 0).into())
            }
        }
    }

    /// Executes a follower's write that meets no lock.
    pub fn execute_write(&mut self, write: Write, pipelining: Option<Pipelining>) -> Result<CommandResult> {
        let destinations =
            self.destinations_of(&write.operation, pipelining.map_or(Handling::Own, |it| it.handling));
        self.with_padding(destinations, |applier| match pipelining {
            Some(pipelining) => applier.write_in_turn(write, pipelining),
            None => applier.write(write),
        })
    }

    pub fn write(&mut self, write: Write) -> Result<CommandResult> {
        if write.lacks_key_hash(self.applied.format) {
            return Ok(Outcome::Refused(Refusal::Overloaded).into());
        }
        let Write { operation, once, expires } = write;
        if self.applied.watermark.age > expires {
            return Ok(Outcome::Refused(Refusal::Expired).into());
        }
        let (shard, inverse_shard) =
            self.topology.shards_for(&operation).unwrap_or((self.prefix.shard, None));
        // No id lies on the catalog's shard, so an `OBJ.ADD` there would search for one for ever.
        let fits_catalog = operation.access().needs_admin();
        if shard != self.prefix.shard || (shard == self.topology.catalog_shard() && !fits_catalog) {
            return Ok(Outcome::Invalid("the write was sent to the wrong shard".into()).into());
        }
        if self.applied.has_old_rules() && operation.is_fence_or_watch() {
            return Ok(Outcome::Refused(Refusal::Overloaded).into());
        }
        if let Some(write) = operation.access().single() {
            self.expire_overdue(write.target)?;
        }
        let operation = match operation {
            Operation::Fenced { fence, write } => match self.pass_fence(fence)? {
                Some(refusal) => return Ok(refusal.into()),
                None => write.to_operation(),
            },
            Operation::Watched { watch, write } => match self.watch_refusal(watch, &write)? {
                Some(refusal) => return Ok(refusal.into()),
                None => write.to_operation(),
            },
            operation => operation,
        };
        let once = self.once_key_of(once, &operation)?;
        if let Some(digest) = once.filter(|_| operation.new_ids() > 0)
            && let Some(shards) = self.renew_placement(digest)?
        {
            return Ok(Outcome::Placed(shards).into());
        }
        match operation {
            Operation::Block(block) => self.decide_block(block, once),
            // Only a faulty primary logs this.
            Operation::Isolated(_) if self.applied.format < Format::EXACT => {
                Ok(Outcome::Refused(Refusal::Overloaded).into())
            }
            Operation::Isolated(block) => self.open_block(block, once),
            Operation::Place(placement) => Ok(self.place(placement, once)?.into()),
            single => self.write_single(single, inverse_shard, once),
        }
    }

    #[deny(clippy::wildcard_enum_match_arm, clippy::match_wildcard_for_single_variants)]
    fn write_single(
        &mut self,
        operation: Operation,
        inverse_shard: Option<ShardId>,
        once: Option<Digest>,
    ) -> Result<CommandResult> {
        if let Some(digest) = once
            && let Some(first) = self.find_once_key(digest)?
        {
            return self.answer_retry(
                self.receipt(first.result, first.version),
                &operation,
                inverse_shard,
                digest,
            );
        }
        let result = match operation {
            Operation::Add { kind, data } => self.add_object(&kind, &data, None, &[])?.into(),
            Operation::AddWithTtl { kind, data, ttl } => {
                self.add_object(&kind, &data, Some(ttl), &[])?.into()
            }
            Operation::NewId => self.new_id()?.into(),
            Operation::Block(_)
            | Operation::Isolated(_)
            | Operation::Place(_)
            | Operation::Fenced { .. }
            | Operation::Watched { .. } => {
                unreachable!("the caller handles these")
            }
            Operation::Object { id, if_version, edit } => self.edit_object(id, if_version, edit)?.into(),
            Operation::Replace(replacement) => self.replace_list(replacement)?.into(),
            Operation::Purge(target) => self.start_purge(target)?.into(),
            Operation::Define { name, inverse } => self.define(&name, inverse.as_deref(), None)?.into(),
            Operation::DefineLost { name, inverse, number } => {
                self.define(&name, inverse.as_deref(), Some(number))?.into()
            }
            Operation::Load(load) => self.load_command(load)?,
            Operation::Reconfigure { config } => self.reconfigure(config)?.into(),
            Operation::AdminCommand { admin_command, .. } => self.admin_command(admin_command)?,
            Operation::Link { id1, kind, id2, edit } => match self.link_refusal((id1, kind, id2), &edit)? {
                Some(refusal) => refusal.into(),
                None => self.edit_link((id1, kind, id2), edit, inverse_shard, once)?,
            },
        };
        self.remember_reply(once, &result);
        Ok(result)
    }

    /// Saves the write's `ONCE` key, unless the write was refused.
    pub fn remember_reply(&mut self, once: Option<Digest>, result: &CommandResult) {
        if let CommandResult::Final(Outcome::Done(receipt))
        | CommandResult::AwaitsInverse(PendingInverse { receipt, .. }) = result
        {
            self.save_once_key(once, receipt.result, receipt.version);
        }
    }

    /// Advances the watermark, and returns the version for the next write.
    pub fn next_version(&mut self) -> Version {
        let has_lanes = !self.applied.has_old_rules();
        let AppliedState { history, outbox_start, last_id, watermark, .. } = self.applied;
        watermark.version = if has_lanes {
            Lane::of((*outbox_start > 0).then_some(*history), *last_id).next_after(watermark.version)
        } else {
            watermark.version.saturating_add(1)
        };
        watermark.version
    }

    /// Makes a write's result, which is called its receipt. `result` is the number in the client's reply, and `version`
    /// is that of the item which the client named.
    pub fn receipt(&self, result: u64, version: Version) -> Receipt {
        Receipt { result, version, watermark: self.applied.watermark.version, inverse: None }
    }

    /// The changes stay in memory until the entry has ended, so their data must have a bound.
    #[inline]
    pub fn tell_caches(&mut self, mut change: Change) {
        if MAX_BYTES_FOR_CACHES.is_passed_by(self.rows.written()) && change.is_worth_invalidating() {
            change.make_invalidation();
        }
        self.changes.push(change);
    }

    /// Whether the id's object and lists lie on this shard.
    pub fn is_local(&self, id: Id) -> bool {
        self.topology.shard_of(id) == self.prefix.shard
    }
}
