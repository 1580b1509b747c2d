//! The transactional outbox, which carries the inverse of a link to the shard of the link's other end.
//!
//! # A write with an inverse
//!
//! "Alice follows Bob" changes two lists: Alice's `follows` and Bob's `followed_by`. They usually lie on two shards,
//! with two Raft logs. Liana uses no two-phase commit. Instead, one of the two shards is the *source* for that pair of
//! ids, whichever direction a client writes, so all writes to the link have one order. The other shard is the
//! *destination*.
//!
//! ```text
//!   source shard                                     destination shard
//!   1. entry: write its own list, and save the
//!      inverse write as row N of the outbox
//!   2. the primary delivers row N  --------------->  3. entry: if N is the next after the cursor,
//!                                                       write the other list, and set the cursor to N
//!   4. the primary replies to the client  <--------     "applied through N"
//!   5. a later entry trims the outbox through N
//! ```
//!
//! Step 1 is atomic, so a committed write always has its inverse write on disk, and step 3 cannot refuse it. If the
//! source's primary fails, the next primary finds the row and delivers it again. The destination keeps a *cursor* for
//! each source, so it applies the inverse writes in order, and each exactly once. The client is answered only after
//! step 3, so an acknowledged write is in both lists. This module has steps 1, 3 and 5, and `liana-leader` has the
//! other two.
//!
//! The outbox carries the parts of a [block](liana_model::block) and the deletes of a [purge](liana_model::purge) in the
//! same way, and numbers them together with the inverse writes.
//!
//! # Sequence numbers
//!
//! Thousands of shards make millions of pairs, so a pair with nothing on its way must cost no memory and no work:
//!
//! - A source keeps only an [`OutboxBacklog`] for each destination that has rows, and finds those at a start by
//!   scanning the outbox. It forgets a backlog that is empty, and so it also forgets the last number that it used for
//!   that destination. A new backlog is therefore numbered from above every number that the shard has used for any
//!   destination.
//! - So numbers rise, and are consecutive within a backlog, but jump between backlogs. Each delivery says which number
//!   is the last confirmed, and the cursor jumps there.
//! - A cursor is a row like any other, and is prefetched when a delivery needs it.
//!
//! # Numbers that are used again
//!
//! A source whose voters have all gone back to old disks would use its numbers again, and so may one that was recovered
//! without knowledge of every cursor. Its new writes would pass for duplicates. So a cursor also keeps the source's
//! position, and a delivery is applied only if its [`Lineage`] follows from that position. A new history moves the
//! cursor back if it must. Any other delivery is answered with the position, which the source then judges as it would a
//! follower's report.

use std::collections::BTreeMap;

use liana_engine::Result;
use liana_model::block::BlockPart;
use liana_model::command::{
    Delivered, InverseWrite, Lineage, LinkAssignment, OutboxPayload, OutboxWrite, Outcome, Receipt,
    VersionRequest,
};
use liana_model::cut::LateWrite;
use liana_model::format::Format;
use liana_model::history::ShardPosition;
use liana_model::isolation::Step;
use liana_model::origin::Origin;
use liana_model::{Key, ShardId, Version};

use super::StateMachine;
use super::applier::Applier;
use super::entry::{CommandResult, PendingBlock, PendingInverse};
use super::once::FirstAttempt;
use super::outbox_backlog::OutboxBacklog;
use super::outbox_cursor::OutboxCursor;

/// How many of its ended terms a delivery names. After more elections than this, the first delivery takes two attempts.
const TERMS_IN_LINEAGE: usize = 4;

/// What the rows of one delivery have given so far. A result has its row's sequence number.
#[derive(Default)]
struct Made {
    versions: Vec<(u64, Version)>,
    parts: Vec<(u64, PendingBlock)>,
    late: Vec<LateWrite>,
    /// See [`Applier::mark_inverse`].
    has_marked: bool,
}

impl StateMachine {
    /// The backlogs that are not empty, by destination.
    pub fn outbox_backlogs(&self) -> &BTreeMap<ShardId, OutboxBacklog> {
        &self.backlogs
    }

    pub fn outbox_backlog(&self, to: ShardId) -> OutboxBacklog {
        self.backlogs.get(&to).copied().unwrap_or(OutboxBacklog::empty_at(self.applied.last_sequence))
    }

    /// The highest number that any source's writes have reached on this shard.
    pub fn highest_cursor(&self) -> u64 {
        self.applied.highest_cursor
    }

    pub fn last_sequence(&self) -> u64 {
        self.applied.last_sequence
    }

    /// What a delivery from this copy says of its history.
    pub fn lineage(&self, to: ShardId, accepted: Option<ShardPosition>) -> Lineage {
        Lineage {
            position: self.position(),
            ended_terms: self.failover_log().last_terms(TERMS_IN_LINEAGE),
            accepted,
            cut: self.cut_marker(to),
        }
    }
}

impl Applier<'_> {
    /// Saves an inverse write for the shard `to`. `receipt` is the write's result, which the client is sent only once
    /// that shard has applied the inverse write.
    pub fn add_to_outbox(&mut self, to: ShardId, write: InverseWrite, receipt: Receipt) -> CommandResult {
        self.add_row(to, OutboxPayload::Inverse(write.clone()), write, receipt)
    }

    /// The same, for any `payload` that carries the write.
    pub fn add_row(
        &mut self,
        to: ShardId,
        payload: OutboxPayload,
        write: InverseWrite,
        receipt: Receipt,
    ) -> CommandResult {
        let is_whole_row = matches!(payload, OutboxPayload::Inverse(_));
        let (origin, sequence) = (self.origin_of(&payload), self.push_to_outbox(to, payload));
        CommandResult::AwaitsInverse(PendingInverse { receipt, to, sequence, write, origin, is_whole_row })
    }

    fn origin_of(&self, payload: &OutboxPayload) -> Option<Origin> {
        match payload {
            OutboxPayload::Inverse(inverse)
            | OutboxPayload::Move { inverse, .. }
            | OutboxPayload::Unjudged(inverse)
                if !inverse.assignments.is_empty() =>
            {
                self.origin_for_inverses()
            }
            _ => self.origin().filter(|_| payload.has_origin()),
        }
    }

    /// Saves a row for the shard `to`, and returns its sequence number.
    pub fn push_to_outbox(&mut self, to: ShardId, payload: OutboxPayload) -> u64 {
        let backlog = self.backlogs.entry(to).or_insert(OutboxBacklog::empty_at(self.applied.last_sequence));
        let others = self.backlog_checksum.wrapping_sub(backlog.hash_of_end(to));
        backlog.issued = backlog.issued.saturating_add(1);
        *self.backlog_checksum = others.wrapping_add(backlog.hash_of_end(to));
        let sequence = backlog.issued;
        self.note_sequence_used(sequence);
        let write = OutboxWrite { origin: self.origin_of(&payload), ..OutboxWrite::new(payload) };
        self.rows.save(self.prefix.outbox_write(to, sequence), &write);
        sequence
    }

    /// Deletes the inverse writes up to the number `through`, which the destination has confirmed.
    pub fn trim_outbox(&mut self, to: ShardId, through: u64) {
        let Some(backlog) = self.backlogs.get_mut(&to) else { return };
        let others = self.backlog_checksum.wrapping_sub(backlog.hash_of_end(to));
        while backlog.settled < through.min(backlog.issued) {
            backlog.settled += 1;
            self.rows.delete(self.prefix.outbox_write(to, backlog.settled));
        }
        if backlog.count() == 0 {
            self.backlogs.remove(&to);
            *self.backlog_checksum = others;
        }
    }

    fn note_sequence_used(&mut self, sequence: u64) {
        fail::fail_point!("backlog-reuses-numbers", |_| ());
        self.applied.last_sequence = self.applied.last_sequence.max(sequence);
    }

    /// Applies a delivery from the shard `from`, whose writes are numbered from `first`. `confirmed` is the last number
    /// that the source no longer needs to deliver. Writes that were applied before are skipped. If some writes before
    /// `first` are missing, none is applied, and the outcome tells the source where to start again.
    pub fn receive_outbox_writes(
        &mut self,
        from: ShardId,
        confirmed: u64,
        first: u64,
        writes: Vec<OutboxWrite>,
        lineage: Option<&Lineage>,
    ) -> Result<CommandResult> {
        let mut cursor = OutboxCursor::decode(self.rows.get(self.prefix.outbox_cursor(from))?)?;
        let history = |cursor: &OutboxCursor| cursor.source.map(|source| source.history);
        let history_before = history(&cursor);
        if let Err(position) = cursor.begin_delivery(confirmed, lineage) {
            return Ok(Outcome::LineageUnproven(position).into());
        }
        if history(&cursor) != history_before && self.applied.format >= Format::BOUNDED {
            self.distrust_votes_of(from);
        }
        let (mut made, mut needs_data, mut marked_block) = (Made::default(), false, None);
        let next_expected = cursor.received.saturating_add(1);
        if first <= next_expected {
            let duplicates = (next_expected - first) as usize;
            for mut write in writes.into_iter().skip(duplicates) {
                cursor.received = cursor.received.saturating_add(1);
                // A source that was recovered from an old copy does not know which of its writes have arrived. To apply
                // one again would undo the later writes to the link, of which this shard may have the last copy.
                if write.first_number.is_some_and(|number| number <= cursor.received_before_jump) {
                    continue;
                }
                if write.step().is_some_and(|step| self.must_put_off(step))
                    || !self.complete_move(&mut write.payload)?
                {
                    cursor.received -= 1;
                    needs_data = true;
                    break;
                }
                self.judge_by_own_side(&mut write.payload)?;
                cursor.note_applied(write.first_number);
                self.set_origin(write.cause());
                self.mark_inverses_of(write.inverse_of(), &mut marked_block);
                self.apply_row(write.payload, (from, lineage), &mut cursor, &mut made)?;
            }
            self.set_origin(None);
            self.mark_inverses_of(None, &mut marked_block);
            self.save_late_writes(made.late);
            self.rows.put(self.prefix.outbox_cursor(from), cursor.encode(self.applied.format));
            self.applied.highest_cursor = self.applied.highest_cursor.max(cursor.received);
        }
        let Made { versions, parts, .. } = made;
        let outcome = self.confirmation(&cursor, versions, needs_data);
        Ok(if parts.is_empty() { outcome.into() } else { CommandResult::AppliedParts(outcome, parts) })
    }

    /// Applies the row at which the cursor stands.
    fn apply_row(
        &mut self,
        payload: OutboxPayload,
        (from, lineage): (ShardId, Option<&Lineage>),
        cursor: &mut OutboxCursor,
        Made { versions, parts, late, has_marked }: &mut Made,
    ) -> Result<()> {
        let is_late = self.is_late(lineage.map(|lineage| lineage.cut).unwrap_or_default(), cursor.received);
        if let OutboxPayload::Inverse(inverse)
        | OutboxPayload::Move { inverse, .. }
        | OutboxPayload::Unjudged(inverse) = &payload
        {
            self.before_inverse(from, inverse, has_marked)?;
            if is_late {
                late.extend(self.late_inverse(&inverse.assignments));
            }
        }
        if let OutboxPayload::Move { inverse, .. } = &payload {
            self.record_if_bare(inverse, lineage, cursor);
        }
        match payload {
            OutboxPayload::PurgeDelete(delete) if self.parks_purge_delete(delete)? => {}
            OutboxPayload::PurgeDelete(delete) => self.apply_purge_delete(delete)?,
            OutboxPayload::Inverse(inverse) => {
                cursor.source_version = cursor.source_version.max(inverse.source_version);
                if let Some(version) = self.apply_inverse_write(inverse)? {
                    versions.push((cursor.received, version));
                }
            }
            OutboxPayload::Repair(inverse) => {
                cursor.source_version = cursor.source_version.max(inverse.source_version);
                versions.push((cursor.received, self.apply_repair(inverse)?));
            }
            OutboxPayload::Move { inverse, .. } | OutboxPayload::Unjudged(inverse) => {
                cursor.source_version = cursor.source_version.max(inverse.source_version);
                versions.extend(self.apply_inverse_write(inverse)?.map(|it| (cursor.received, it)));
                self.rows.make_room()?;
            }
            OutboxPayload::Relayed(write) => {
                parts.push((cursor.received, self.apply_or_park_relayed(*write)?))
            }
            OutboxPayload::BlockPart(part) => {
                parts.push((cursor.received, self.receive_part(part, is_late.then_some(late))?))
            }
            OutboxPayload::Step(step) => {
                if let Step::Commit { version, .. } = *step {
                    cursor.source_version = cursor.source_version.max(version);
                }
                self.metered(|it| it.take_step(from, *step, late))?;
            }
        }
        Ok(())
    }

    fn before_inverse(&mut self, from: ShardId, inverse: &InverseWrite, has_marked: &mut bool) -> Result<()> {
        for assignment in inverse.assignments.iter().filter(|it| it.value.is_some()) {
            self.expire_if_overdue(assignment.list.id)?;
        }
        self.mark_inverse(from, inverse, has_marked);
        self.note_peaks(inverse)
    }

    /// `late` is given if a backup's cut includes the part's block.
    fn receive_part(
        &mut self,
        mut part: BlockPart,
        late: Option<&mut Vec<LateWrite>>,
    ) -> Result<PendingBlock> {
        let parked = self.park_locked_writes(&mut part, late.is_some())?;
        let mut pending = match late {
            Some(late) => self.apply_late_part(part, late)?,
            None => self.apply_block_part(part)?,
        };
        pending.writes.extend(parked);
        Ok(pending)
    }

    fn confirmation(
        &self,
        cursor: &OutboxCursor,
        versions: Vec<(u64, Version)>,
        needs_data: bool,
    ) -> Outcome {
        let (through, watermark) = (cursor.received, self.applied.watermark.version);
        match needs_data {
            _ if self.applied.format >= Format::FLEET => Outcome::Delivered(Delivered {
                through,
                watermark,
                versions,
                needs_data,
                bare_move: cursor.bare_move,
            }),
            true => Outcome::OutboxNeedsData { through, watermark, versions },
            false => Outcome::OutboxApplied { through, watermark, versions },
        }
    }

    /// Makes the inverse write's assignments, each of which sets or removes one link. Returns a version if the write
    /// asks for one. It does when the list that the client named is on this shard, because the client's reply carries
    /// that list's version. The version also says whether a link was [found](VersionRequest::FOUND) here.
    pub fn apply_inverse_write(&mut self, write: InverseWrite) -> Result<Option<Version>> {
        match write.version_request {
            Some(VersionRequest::Kept(id) | VersionRequest::Version { list: Key { id, .. }, .. })
                if write.assignments.is_empty() =>
            {
                self.end_watch_of_lists(id)
            }
            _ => {}
        }
        let (has_removed, version) = self.assign_links(write.assignments)?;
        let result = u64::from(has_removed && !self.applied.has_old_rules());
        let answer = |FirstAttempt { result, version }| version | (result.min(1) * VersionRequest::FOUND);
        let (once, version) = match write.version_request {
            None | Some(VersionRequest::Kept(_)) => return Ok(None),
            Some(VersionRequest::Retry(digest)) => return Ok(self.find_once_key(digest)?.map(answer)),
            // A first attempt from before the upgrade has not asked.
            Some(VersionRequest::RetryFound(digest)) => {
                return Ok(Some(self.find_once_key(digest)?.map_or(0, answer)));
            }
            Some(VersionRequest::Version { list, once }) => (once, self.list_version(list)?),
            Some(VersionRequest::Found(once)) => (once, version),
        };
        self.save_once_key(once, result, version);
        Ok(Some(answer(FirstAttempt { result, version })))
    }

    /// Makes the other side of one write. Returns whether that has removed a link, and its version.
    pub fn assign_links(
        &mut self,
        assignments: impl IntoIterator<Item = LinkAssignment>,
    ) -> Result<(bool, Version)> {
        let version = self.next_version();
        let mut has_removed = false;
        for assignment in assignments {
            let is_add = assignment.value.is_some();
            has_removed |= self.set_or_remove_link(assignment, version)? && !is_add;
        }
        Ok((has_removed, version))
    }
}
