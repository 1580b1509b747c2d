//! The first state of a history that an operator starts from a surviving copy.
//!
//! The lost part of the old history handed out versions, ids and sequence numbers, and clients and other shards
//! still hold them. No survivor knows how far those counters had come. Versions follow the clock in microseconds, which
//! rises faster than sequence numbers do, so both continue from the new history's first version. The
//! [ids](liana_model::new_ids) continue from a multiple of it.
//!
//! A clock that was once ahead can have taken a lost history's sequence numbers past the present time. Other shards' outbox
//! cursors then still hold such numbers, and would take all lower ones for duplicates. So the sequence numbers also start above
//! every cursor in the cluster.

use std::collections::BTreeMap;

use liana_engine::{Result, Space, WriteBatch};
use liana_model::catalog::LinkType;
use liana_model::cluster::{Members, Topology};
use liana_model::command::{OutboxPayload, OutboxWrite};
use liana_model::format::Format;
use liana_model::history::HistoryId;
use liana_model::isolation::Step;
use liana_model::purge::PurgeDelete;
use liana_model::recovery::BacklogEnd;
use liana_model::survivor::Survivor;
use liana_model::{NodeId, TypeId, Version, new_ids};

use super::{OutboxBacklog, OutboxCursor, StateMachine, outbox_backlog};

/// A replica that could not be reached may have a slightly higher outbox cursor than any that was reported.
const CURSOR_MARGIN: u64 = 1 << 20;

/// What an operator's recovery has chosen for the new history.
pub struct NewHistory {
    pub history: HistoryId,
    /// It is above every term of the old history.
    pub term: u64,
    /// It is above every version of the old history.
    pub version: Version,
    /// The highest outbox cursor that any shard is known to have.
    pub highest_cursor: u64,
    /// The highest link type that any shard is known to have stored.
    pub highest_type: TypeId,
    /// The only voter, until the others have rejoined.
    pub voter: NodeId,
}

impl StateMachine {
    /// Whether the shard has had another history before this one.
    pub fn has_had_earlier_history(&self) -> bool {
        self.applied.outbox_start > 0
    }

    /// Whether the shard has been recovered, or has been restored from another cluster's backup.
    pub fn follows_lost_history(&self) -> bool {
        self.has_had_earlier_history() || new_ids::follows_lost_history(self.applied.last_id)
    }

    /// Copies the outbox's rows into the batch, so that [`StateMachine::begin_history`] need not read them from the disk.
    pub fn stage_outboxes(&self, batch: &mut WriteBatch) -> Result<()> {
        for (&to, backlog) in &self.backlogs {
            for key in
                (backlog.settled + 1..=backlog.issued).map(|number| self.prefix.outbox_write(to, number))
            {
                if let Some(row) = batch.get(key.clone())? {
                    batch.put(Space::Graph, key, row);
                }
            }
        }
        Ok(())
    }

    /// Describes this copy for the repair of links, before a history begins from it. After a recovery that has had no repair yet,
    /// the description of that one stays.
    pub fn save_survivor(&self, is_intact: bool, topology: &Topology, batch: &mut WriteBatch) -> Result<()> {
        if !is_intact {
            batch.delete(Space::Graph, self.prefix.survivor());
        } else if topology.format() >= Format::BOUNDED
            && !topology.awaits_repair(self.prefix.shard, self.applied.history)
        {
            let (end, terms, load) = (self.position(), self.failover_log().clone(), self.load.last_whole());
            let earlier = batch.load(self.prefix.survivor())?.map_or(Vec::new(), Survivor::into_earlier);
            let mut survivor = Survivor { end, terms, earlier, load, deliveries: BTreeMap::new() };
            for from in topology.shards() {
                if let Some(row) = batch.get(self.prefix.outbox_cursor(from))? {
                    survivor.deliveries.insert(from, OutboxCursor::decode(Some(row))?.source);
                }
            }
            batch.save(Space::Graph, self.prefix.survivor(), &survivor);
        }
        Ok(())
    }

    /// Moves the counters past the old history's, and saves the state as if an entry of the new term had been applied.
    pub fn begin_history(
        &mut self,
        new: NewHistory,
        topology: &Topology,
        batch: &mut WriteBatch,
    ) -> Result<()> {
        let applied = &mut self.applied;
        applied.history = new.history;
        applied.index += 1;
        applied.term = new.term;
        let old_version = applied.watermark.version;
        applied.watermark.version = new.version.max(old_version.saturating_add(1));
        let format = topology.format().max(applied.format);
        applied.last_id =
            format.id_clock().above_lost_history(applied.last_id, old_version, applied.watermark.version);
        // The waiting inverse writes are renumbered in place, so their new numbers must also be above their old ones.
        let highest_number = new.highest_cursor.max(applied.last_sequence);
        applied.outbox_start = outbox_start(applied.watermark.version, highest_number);
        self.renumber_outboxes(batch)?;
        self.give_up_undecided_blocks(false, batch);
        self.restart_feed(format, batch);
        self.forget_earliest_deadline(batch);
        if self.prefix.shard == topology.catalog_shard() {
            self.begin_configs(topology, batch)?;
            self.reserve_type_numbers(new.highest_type, batch)?;
        }
        self.terms.clear(batch);
        self.members = Members::sole_voter(new.voter, topology.epoch());
        batch.save(Space::Graph, self.prefix.members(), &self.members);
        self.save_applied_state(batch);
        Ok(())
    }

    /// Moves the cursors past these backlogs, whose rows a copy with older cursors would apply again.
    pub fn skip_backlogs(&mut self, ends: &[BacklogEnd], batch: &mut WriteBatch) -> Result<()> {
        fail::fail_point!("doubtful-cursor-trusted", |_| Ok(()));
        let shard = self.prefix.shard;
        for end in ends.iter().filter(|end| end.to == shard) {
            let key = self.prefix.outbox_cursor(end.from);
            let mut cursor = OutboxCursor::decode(batch.get(key.clone())?)?;
            // A cursor from an earlier history of the source says nothing of the present numbers.
            if cursor.source.is_some_and(|source| source.history < end.history) {
                cursor = OutboxCursor::default();
            }
            if cursor.received < end.sequence {
                let skipped = OutboxCursor { received: end.sequence, follows_first_numbers: false, ..cursor };
                batch.put(Space::Graph, key, skipped.encode(self.applied.format));
                self.applied.highest_cursor = self.applied.highest_cursor.max(end.sequence);
                self.request_removals(end, batch);
            }
        }
        self.backlog_checksum = outbox_backlog::checksum(&self.backlogs);
        self.save_applied_state(batch);
        Ok(())
    }

    /// The source takes each request as a purge's delete that is older than any write. So it spares a link that it has, and
    /// otherwise sends the removal again, in its order among that link's writes.
    fn request_removals(&mut self, end: &BacklogEnd, batch: &mut WriteBatch) {
        fail::fail_point!("skipped-removals-forgotten", |_| ());
        for &(id1, id, inverse, id2) in &end.removals.0 {
            let delete =
                PurgeDelete { id1, kind: LinkType { id, inverse: Some(inverse) }, id2, newest_version: 0 };
            let backlog =
                self.backlogs.entry(end.from).or_insert(OutboxBacklog::empty_at(self.applied.outbox_start));
            backlog.issued += 1;
            self.applied.last_sequence = self.applied.last_sequence.max(backlog.issued);
            let key = self.prefix.outbox_write(end.from, backlog.issued);
            batch.save(Space::Graph, key, &OutboxWrite::new(OutboxPayload::PurgeDelete(delete)));
        }
    }

    /// A destination would take a reused sequence number for a duplicate, and drop the inverse write. Each waiting
    /// write also keeps its first number, so that the destination can still recognize a real duplicate.
    ///
    /// The lost history may have refused any attempt that was undecided here, so no step towards its commit is sent again.
    fn renumber_outboxes(&mut self, batch: &mut WriteBatch) -> Result<()> {
        let prefix = self.prefix;
        let start = self.applied.outbox_start;
        self.applied.last_sequence = start;
        for (to, backlog) in std::mem::take(&mut self.backlogs) {
            let mut issued = start;
            for number in backlog.settled + 1..=backlog.issued {
                if let Some(mut write) = batch.load::<OutboxWrite>(prefix.outbox_write(to, number))? {
                    write.first_number.get_or_insert(number);
                    if write.step().is_some_and(Step::leads_to_commit) {
                        write = OutboxWrite::empty(write.first_number);
                    }
                    issued += 1;
                    batch.delete(Space::Graph, prefix.outbox_write(to, number));
                    batch.save(Space::Graph, prefix.outbox_write(to, issued), &write);
                }
            }
            if issued > start {
                self.backlogs.insert(to, OutboxBacklog { settled: start, issued });
                self.applied.last_sequence = self.applied.last_sequence.max(issued);
            }
        }
        self.backlog_checksum = outbox_backlog::checksum(&self.backlogs);
        Ok(())
    }

    /// The nodes keep the cluster config that they have adopted, so a catalog that has gone back in time must go on from
    /// that one. The first config of the new history then supersedes all that have been lost.
    fn begin_configs(&mut self, adopted: &Topology, batch: &mut WriteBatch) -> Result<()> {
        let row = self.prefix.cluster_config();
        let saved = if self.applied.config_epoch > adopted.epoch() { batch.get(row.clone())? } else { None };
        let saved = saved.and_then(|bytes| Topology::decode(&bytes).ok());
        let saved = saved.filter(|saved| saved.version().follows(adopted.version()));
        let latest = saved.as_ref().unwrap_or(adopted);
        let next = latest.begin_history(self.position());
        let first = next.as_ref().unwrap_or(latest);
        self.applied.config_epoch = first.epoch();
        batch.put(Space::Graph, row, first.encode());
        Ok(())
    }
}

/// The number after which a new history's inverse writes are numbered.
fn outbox_start(first_version: Version, highest_cursor: u64) -> u64 {
    first_version.max(highest_cursor + CURSOR_MARGIN)
}
