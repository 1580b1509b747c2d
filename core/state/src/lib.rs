//! A shard's state machine, which turns committed log entries into rows, changes and results.
//!
//! It depends on nothing but the log: even the time comes from the entries. So every replica gives each write the same
//! version and the same result. All of its state is rows of the engine, including the index of the last entry applied,
//! and an entry's rows go into one atomic batch. So applying needs no sync of its own: after a crash, the replica
//! applies the log again from wherever the rows say that it was. For the same reason, a snapshot is just a copy of the
//! rows.
//!
//! - [`entry`]: the payload of a log entry, and the result of a command. [`applier`] executes the commands.
//! - [`objects`], [`ids`], [`links`], [`lists`], [`list_rows`]: the writes to the graph.
//! - [`outbox`]: carries a link's inverse, or a block's part, to another shard. [`moves`] keeps a retype's inverse small.
//!   [`outbox_padding`] keeps its numbers the same whatever a command finds.
//! - [`blocks`], [`conditions`]: several writes that take effect together.
//! - [`isolation`]: the locks and the two-phase commit of isolated blocks.
//! - [`pipeline`]: keeps a connection's writes in order, and relays those that follow a block.
//! - [`purges`]: deletes whole lists in the background.
//! - [`cut`]: makes a backup's read views consistent. A [`pause`] holds blocks and purges back.
//! - [`once`]: recognizes a retried write.
//! - [`fences`], [`link_watches`]: keep a tool's write from overwriting a later one.
//! - [`feed`]: records every change for `XREAD`, and trims the oldest. [`feed_marks`] adds what a backup needs.
//! - [`load`](mod@load): stages, checks and ingests a bulk load.
//! - [`admin_commands`]: the operator's commands.
//! - [`read`]: reads items and scans shards, on any thread.
//! - [`old_rules`]: how the entries of formats 8 and 9 differ.
//! - [`prefetch`]: reads an entry's rows before it is applied.
//! - [`salvage`], [`new_history`]: what `liana recover` does to a surviving copy.

#![expect(missing_docs, reason = "only the store uses this crate, and many names say all")]
#![allow(rustdoc::private_intra_doc_links, reason = "the documentation is built with the private items")]

mod admin_commands;
mod age;
mod applier;
mod assignments;
mod blocks;
mod conditions;
mod cut;
mod entry;
mod expiry;
pub(crate) mod feed;
mod feed_marks;
mod feed_state;
mod fences;
mod ids;
mod isolation;
pub mod large_entries;
mod link_checks;
mod link_watches;
mod links;
mod list_caps;
mod list_repair;
mod list_replacement;
pub(crate) mod list_rows;
mod list_tails;
pub(crate) mod lists;
mod load;
mod moves;
mod new_history;
mod object_head;
mod objects;
mod old_rules;
mod once;
pub mod once_periods;
mod outbox;
mod outbox_backlog;
mod outbox_cursor;
mod outbox_padding;
mod pause;
mod pipeline;
pub mod prefetch;
pub(crate) mod purges;
pub mod read;
mod salvage;
#[cfg(test)]
mod tests;
mod type_numbers;
mod unfinished_purges;
mod unjudged;
mod upcoming_ids;

use std::collections::BTreeMap;
use std::sync::Arc;

use liana_engine::row_versions::Fields;
use liana_engine::{CopyPrefix, RawKey, Read, Result, Space, WriteBatch, decode};
use liana_lineage::{ProposedEntry, TermTable};
use liana_model::change::Change;
use liana_model::cluster::{LogPosition, Members, Topology};
use liana_model::feed::FeedId;
use liana_model::format::Format;
use liana_model::gaps::VersionGaps;
use liana_model::history::{FailoverLog, HistoryId, ShardPosition};
use liana_model::object::Object;
use liana_model::{Id, Key, Millis, ShardId, TypeId, Version, Watermark, lanes};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

pub use self::age::AgeRecord;
use self::applier::Applier;
pub use self::entry::{CommandResult, EntryPayload, PendingBlock, PendingInverse, Resumed, Sequels};
use self::feed_state::{FeedCounters, FeedWriter};
use self::isolation::Isolation;
use self::load::LoadState;
pub use self::load::{BuiltStep, LoadStep, preview_tables};
pub use self::new_history::NewHistory;
pub use self::outbox_backlog::OutboxBacklog;
pub use self::outbox_cursor::OutboxCursor;
use self::pause::Pause;
pub use self::prefetch::{FetchedRows, PrefetchQueue};
use self::prefetch::{Lookahead, Rows};
pub use self::unfinished_purges::Purges;
use self::upcoming_ids::UpcomingIds;

/// A command of a few bytes, such as a merge, can rewrite a megabyte, so the *cost* of an entry is counted in bytes of
/// stored data. Once an entry has cost this much, its other expensive commands are refused, and their followers send
/// them again. Once a flush has cost this much, its other entries wait for the next flush.
pub const MAX_COST: usize = 512 << 10;

/// The state machine's counters. They are one row, which every entry rewrites.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct AppliedState {
    /// The newest format of any entry applied. It alone decides what the state machine writes, and it is
    /// this row's [version](liana_engine::row_versions).
    format: Format,
    history: HistoryId,
    /// The nonce of the primary that proposed the last entry with a payload.
    nonce: u32,
    /// The index and the term of the last entry applied.
    index: u64,
    term: u64,
    watermark: Watermark,
    /// The last id that `OBJ.ADD` handed out.
    last_id: Id,
    /// On the catalog's shard, the epoch of the last cluster config that was committed.
    config_epoch: u64,
    /// In this history, the sequence numbers of inverse writes start after this number. It is 0 in a shard's first
    /// history.
    outbox_start: u64,
    /// The highest sequence number that an inverse write has had.
    last_sequence: u64,
    /// The highest number that any of this shard's outbox cursors has reached.
    highest_cursor: u64,
    feed: FeedCounters,
    pause: Pause,
    /// On the catalog's shard, the catalog's last version of format 10 or later. It follows the other fields in the row.
    #[serde(skip)]
    catalog_version: Version,
    /// From format 10 on, the [checksum](outbox_backlog::checksum) of the backlogs. It follows `catalog_version`. Up to
    /// format 12, the row leaves out the fields that would end it with 0.
    #[serde(skip)]
    backlog_checksum: u64,
    /// From format 11 on, how far the last entry's [time](liana_model::origin) is ahead of its primary's clock. It follows
    /// `backlog_checksum`, in the same way.
    #[serde(skip)]
    lead_us: u64,
    /// From format 13 on, the version of the feed's last id from before that format. It ends the row.
    #[serde(skip)]
    last_unstamped: Version,
}

impl AppliedState {
    fn position(&self) -> ShardPosition {
        let AppliedState { history, nonce, term, index, watermark, .. } = *self;
        ShardPosition { history, nonce, entry: LogPosition { term, index }, version: watermark.version }
    }

    fn load(engine: &dyn Read, prefix: CopyPrefix) -> Result<AppliedState> {
        let Some(row) = engine.get(Space::Graph, &prefix.applied_state())? else {
            return Ok(Self::default());
        };
        let mut fields = Fields(&row);
        let state: AppliedState = fields.take()?;
        if state.format >= Format::EXACT {
            let [catalog_version, backlog_checksum, lead_us, last_unstamped] = fields.take()?;
            return Ok(AppliedState { catalog_version, backlog_checksum, lead_us, last_unstamped, ..state });
        }
        let mut next = || fields.take_if_any().map(Option::unwrap_or_default);
        Ok(AppliedState { catalog_version: next()?, backlog_checksum: next()?, lead_us: next()?, ..state })
    }

    fn save(&self, prefix: CopyPrefix, batch: &mut WriteBatch) {
        match (self.catalog_version, self.backlog_checksum) {
            (version, checksum) if self.format >= Format::EXACT => {
                let later = [version, checksum, self.lead_us, self.last_unstamped];
                batch.save(Space::Graph, prefix.applied_state(), &(self, later))
            }
            (version, checksum) if self.lead_us > 0 => {
                batch.save(Space::Graph, prefix.applied_state(), &(self, version, checksum, self.lead_us))
            }
            (0, 0) => batch.save(Space::Graph, prefix.applied_state(), self),
            (version, 0) => batch.save(Space::Graph, prefix.applied_state(), &(self, version)),
            (version, checksum) => {
                batch.save(Space::Graph, prefix.applied_state(), &(self, version, checksum))
            }
        }
    }
}

/// The state of one copy of a shard. Its fields cache the few rows that every entry needs.
pub struct StateMachine {
    prefix: CopyPrefix,
    applied: AppliedState,
    members: Members,
    terms: TermTable,
    backlogs: BTreeMap<ShardId, OutboxBacklog>,
    /// Their [checksum](outbox_backlog::checksum). It follows each change, since there may be a backlog for every shard.
    backlog_checksum: u64,
    /// See [`type_numbers`]. It is read when it is first needed.
    highest_type: Option<TypeId>,
    /// See [`link_watches`]. No link is watched once the shard has this age.
    watches_until: Millis,
    /// See [`StateMachine::latest_deadline`].
    latest_deadline: Millis,
    /// See [`StateMachine::earliest_deadline`].
    earliest_deadline: Millis,
    /// See [`StateMachine::review_uncached_deadlines`]. It is 0 if there is none.
    latest_uncached_deadline: Millis,
    /// On the catalog's shard, the last history in which every shard has reported its highest type.
    types_reserved_in: HistoryId,
    purges: Purges,
    isolation: Isolation,
    cut: cut::Cut,
    load: LoadState,
    /// The result of the next entry's step, if that has been built ahead of it.
    load_after_step: Option<LoadState>,
    ids: UpcomingIds,
    feed: FeedWriter,
    pub lookahead: Lookahead,
    last_entry_cost: usize,
}

impl StateMachine {
    /// A prefix with no rows opens as an empty shard, whose members are those of the first cluster config.
    pub fn open(engine: &dyn Read, prefix: CopyPrefix, topology: &Topology) -> Result<StateMachine> {
        let members = load(engine, &prefix.members())?;
        let backlogs = outbox_backlog::read_backlogs(engine, prefix)?;
        Ok(StateMachine {
            prefix,
            members: members.unwrap_or_else(|| Members::first(topology.first_group(prefix.shard))),
            applied: AppliedState::load(engine, prefix)?,
            terms: TermTable::open(engine, prefix)?,
            backlog_checksum: outbox_backlog::checksum(&backlogs),
            backlogs,
            highest_type: None,
            latest_deadline: load(engine, &prefix.latest_deadline())?.unwrap_or(0),
            earliest_deadline: load(engine, &prefix.earliest_deadline())?.unwrap_or(0),
            latest_uncached_deadline: load(engine, &prefix.latest_uncached_deadline())?.unwrap_or(0),
            watches_until: load(engine, &prefix.watches_until())?.unwrap_or(0),
            types_reserved_in: type_numbers::read_reserved_in(engine, prefix, topology)?,
            purges: Purges::read(engine, prefix)?,
            isolation: Isolation::read(engine, prefix, topology)?,
            cut: load(engine, &prefix.cut())?.unwrap_or_default(),
            load: load(engine, &prefix.load())?.unwrap_or_default(),
            load_after_step: None,
            ids: UpcomingIds::new(prefix.shard),
            feed: FeedWriter::open(engine, prefix)?,
            lookahead: Lookahead::default(),
            last_entry_cost: 0,
        })
    }

    /// Where a copy's feed ends, the version of its last write, and its failover log. It reads less than [`StateMachine::open`].
    pub fn read_ends_and_terms(
        engine: &dyn Read,
        prefix: CopyPrefix,
    ) -> Result<(FeedId, Version, FailoverLog)> {
        let applied = AppliedState::load(engine, prefix)?;
        let feed_end = applied.feed.info.last;
        let last_purge = Purges::read(engine, prefix)?.unfinished.into_keys().next_back();
        let link_types = engine.get(Space::Graph, &prefix.item(Key::CATALOG))?.unwrap_or_default();
        let last_definition = Object::decode(&link_types).map(|it| it.version);
        let last_write = feed_end.version.max(last_purge.max(last_definition).unwrap_or(0));
        Ok((feed_end, last_write, TermTable::read_failover_log(engine, prefix)?))
    }

    pub fn prefix(&self) -> CopyPrefix {
        self.prefix
    }

    /// The last entry applied.
    pub fn applied(&self) -> LogPosition {
        LogPosition { term: self.applied.term, index: self.applied.index }
    }

    pub fn position(&self) -> ShardPosition {
        self.applied.position()
    }

    /// The rows record their history too, so that a copy can be identified without its inventory.
    pub fn set_history(&mut self, history: HistoryId) {
        self.applied.history = history;
    }

    pub fn format(&self) -> Format {
        self.applied.format
    }

    pub fn terms(&self) -> &TermTable {
        &self.terms
    }

    pub fn failover_log(&self) -> &FailoverLog {
        self.terms.failover_log()
    }

    pub fn version_gaps(&self) -> &Arc<VersionGaps> {
        self.terms.version_gaps()
    }

    /// Whether the entry was proposed on top of the last entry that this state machine has applied.
    pub fn is_followed_by(&self, payload: &EntryPayload) -> bool {
        payload.previous_nonce == self.applied.nonce
    }

    pub fn watermark(&self) -> Watermark {
        self.applied.watermark
    }

    pub fn last_id(&self) -> Id {
        self.applied.last_id
    }

    pub fn members(&self) -> &Members {
        &self.members
    }

    /// Only the catalog's shard holds a cluster config.
    pub fn config_epoch(&self) -> u64 {
        self.applied.config_epoch
    }

    /// See [`MAX_COST`].
    pub fn last_entry_cost(&self) -> usize {
        self.last_entry_cost
    }

    /// Applies the next entry, and returns a result for each of its commands. The entry with which Raft opens a term
    /// has no payload. After an error the state machine must be dropped, since the entry may be half applied.
    pub fn apply(
        &mut self,
        position: LogPosition,
        payload: Option<EntryPayload>,
        topology: &Topology,
        batch: &mut WriteBatch,
        changes: &mut Vec<Change>,
    ) -> Result<Vec<CommandResult>> {
        if position.term != self.applied.term {
            self.terms.end_term(self.position(), self.applied.format, batch);
        }
        self.applied.index = position.index;
        self.applied.term = position.term;
        self.last_entry_cost = 0;
        self.take_sequels();
        let mut results = Vec::new();
        if let Some(mut payload) = payload {
            if self.applied.format < Format::EXACT {
                self.applied.last_unstamped = self.applied.feed.info.last.version;
            }
            self.applied.format = self.applied.format.max(payload.format);
            if let Some(members) = payload.members.take() {
                batch.save(Space::Graph, self.prefix.members(), &members);
                self.members = members;
            }
            self.follow_proposer(&payload, batch);
            self.advance_load(&payload, topology, batch)?;
            let begun_cut = self.cut_begun_by(&payload);
            let mut digests = self.lookahead.take_digests(position).into_iter();
            let mut applier = self.applier(topology, batch, changes);
            let clocks_before = (applier.time_us(), applier.applied.watermark.age);
            let lock_clock_before = applier.lock_clock();
            applier.advance_time(&payload);
            applier.advance_clocks(&payload)?;
            applier.begin_or_expire_cut(begun_cut);
            applier.begin_feed_entries(payload.feed_retention);
            applier.mark_if_age_stood_still(clocks_before);
            for command in payload.commands {
                applier.prepared_digest = digests.next().flatten();
                results.push(applier.execute(command)?);
            }
            applier.prepared_digest = None;
            applier.serve_queue(lock_clock_before)?;
            applier.end_feed_entries();
        }
        // This row is in the same batch as the data, so that a crash keeps both or neither.
        self.save_applied_state(batch);
        self.lookahead.advance();
        Ok(results)
    }

    /// What the last entry has done after its commands.
    pub fn take_sequels(&mut self) -> Sequels {
        std::mem::take(&mut self.isolation.sequels)
    }

    fn save_applied_state(&mut self, batch: &mut WriteBatch) {
        if !self.applied.has_old_rules() {
            self.applied.backlog_checksum = self.backlog_checksum;
        }
        self.applied.save(self.prefix, batch);
    }

    /// Records the entry's primary, and continues from the first of its versions if it is a new one.
    fn follow_proposer(&mut self, payload: &EntryPayload, batch: &mut WriteBatch) {
        let version = self.version_after_leap(payload);
        let entry = ProposedEntry {
            format: self.applied.format,
            term: self.applied.term,
            nonce: payload.nonce,
            first_version: payload.wall_us.max(version.saturating_add(1)),
            voters: self.members.voters.len(),
            recovering_peers: payload.recovery_nonces.len(),
        };
        self.terms.note_entry(self.position(), &entry, batch);
        self.applied.watermark.version = version;
        self.applied.nonce = payload.nonce;
    }

    /// The version from which the entry continues. See [`lanes`].
    fn version_after_leap(&self, payload: &EntryPayload) -> Version {
        let version = self.applied.watermark.version;
        let leaps = !self.applied.has_old_rules() && payload.nonce != self.applied.nonce;
        version.saturating_add(if leaps { lanes::leap(version, payload.wall_us, payload.nonce) } else { 0 })
    }

    fn applier<'a>(
        &'a mut self,
        topology: &'a Topology,
        batch: &'a mut WriteBatch,
        changes: &'a mut Vec<Change>,
    ) -> Applier<'a> {
        Applier {
            prefix: self.prefix,
            applied: &mut self.applied,
            members: &self.members,
            backlogs: &mut self.backlogs,
            backlog_checksum: &mut self.backlog_checksum,
            highest_type: &mut self.highest_type,
            latest_deadline: &mut self.latest_deadline,
            earliest_deadline: &mut self.earliest_deadline,
            watches_until: &mut self.watches_until,
            types_reserved_in: &mut self.types_reserved_in,
            purges: &mut self.purges,
            isolation: &mut self.isolation,
            cut: &mut self.cut,
            load: &mut self.load,
            topology,
            rows: Rows::new(batch, &mut self.lookahead),
            ids: &mut self.ids,
            changes,
            feed: &mut self.feed,
            cost: &mut self.last_entry_cost,
            prepared_digest: None,
        }
    }
}

fn load<T: DeserializeOwned>(engine: &dyn Read, key: &RawKey) -> Result<Option<T>> {
    engine.get(Space::Graph, key)?.map(|bytes| decode(&bytes)).transpose()
}
