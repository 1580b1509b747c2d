//! Adds to the feed's rows what a continuous backup needs besides the changes: their [origins](liana_model::origin), and other
//! [marks](Mark). A plain write has no mark, so it costs only its share of the row's index, time and age.

// A new kind of write must not get a silent default.
#![deny(clippy::wildcard_enum_match_arm, clippy::match_wildcard_for_single_variants)]

use liana_model::block::BlockWrite;
use liana_model::command::{Command, InverseWrite, LinkEdit, ObjectEdit, OutboxWrite, Outcome};
use liana_model::feed_row::Mark;
use liana_model::format::Format;
use liana_model::origin::{self, Origin};
use liana_model::{Id, Key, Millis, ShardId};

use super::applier::Applier;
use super::entry::{CommandResult, EntryPayload};
use super::feed::ROW_BYTES;

/// About how many bytes a mark takes, besides its data.
const MARK_BYTES: usize = 32;
/// An entry's two clocks are read up to this far apart.
const CLOCK_JITTER: Millis = 100;

impl Applier<'_> {
    /// Sets the entry's time. It must come before the watermark takes the entry's clock.
    pub fn advance_time(&mut self, payload: &EntryPayload) {
        if self.applied.format >= Format::FLEET {
            let origins = payload.commands.iter().flat_map(delivered_by).filter_map(OutboxWrite::cause);
            let times = origins.map(|origin| origin.time_us).chain([self.time_us()]);
            self.applied.lead_us = origin::lead_over(payload.wall_us, times);
        }
    }

    pub fn time_us(&self) -> u64 {
        self.applied.watermark.wall_us.saturating_add(self.applied.lead_us)
    }

    /// The origin of the changes that are being made, if the format has origins.
    pub fn origin(&self) -> Option<Origin> {
        let own =
            Origin { shard: self.prefix.shard, index: self.applied.index, time_us: self.time_us(), block: 0 };
        (self.applied.format >= Format::FLEET).then(|| self.feed.cause.origin.unwrap_or(own))
    }

    /// The block whose changes are being made, if the format has its inverse writes name it.
    pub fn origin_for_inverses(&self) -> Option<Origin> {
        self.feed.cause.origin.filter(|origin| origin.block > 0 && self.applied.format >= Format::BOUNDED)
    }

    /// Must come before each row of a delivery, and with `None` after the last. `marked` is `None` at its start.
    #[inline]
    pub fn mark_inverses_of(&mut self, block: Option<Origin>, marked: &mut Option<Origin>) {
        if std::mem::replace(marked, block) != block {
            self.mark(Mark::InversesOf(block));
        }
    }

    /// Says which entry has decided the changes that follow. `None` stands for this one.
    pub fn set_origin(&mut self, origin: Option<Origin>) {
        fail::fail_point!("origin-not-kept", |_| ());
        self.feed.cause.origin = origin;
    }

    /// Gives the changes that follow, and the parts that are sent meanwhile, the origin of a new block.
    pub fn begin_block(&mut self) {
        self.feed.blocks += 1;
        self.set_origin(self.origin().map(|own| Origin { block: self.feed.blocks, ..own }));
    }

    /// Executes [`AdminCommand::Settle`](liana_model::command::AdminCommand::Settle).
    pub fn settle(&mut self) -> CommandResult {
        if !self.has_marks() {
            return Outcome::Invalid("the shard keeps no change feed, or is not yet in format 11".into())
                .into();
        }
        // A backup settles the catalog again after it has read it, and a row that is trimmed unread would be a gap.
        if self.holds_ids(self.prefix.shard) {
            self.mark_if_strict(Mark::Settled);
        }
        self.after_outbox_has_drained(self.receipt(self.time_us(), self.applied.watermark.version))
    }

    /// Gives the entry a row if the time has outrun the age, as in an outage. Between two rows, a restore can then take the age to
    /// have kept up with the time until it reached the second's. Only a deadline makes that matter.
    pub fn mark_if_age_stood_still(&mut self, (time_us, age): (u64, Millis)) {
        let (passed, aged) =
            (self.time_us().saturating_sub(time_us) / 1000, self.applied.watermark.age - age);
        if passed.saturating_sub(aged) > CLOCK_JITTER && *self.latest_deadline > age {
            self.mark_if_strict(Mark::Settled);
        }
    }

    /// Adds a mark that says something of the next change, and so must be in its row.
    pub fn mark_next_change(&mut self, mark: Mark) {
        if self.has_marks() {
            self.push_mark(mark);
        }
    }

    /// Adds a mark that stands alone. The row may end with it, so it must not come between the changes of one version.
    pub fn mark(&mut self, mark: Mark) {
        if self.has_marks() {
            self.mark_cause();
            self.push_mark(mark);
            if self.feed.unsaved_bytes >= ROW_BYTES {
                self.save_feed_row();
            }
        }
    }

    /// As [`Applier::mark`], for a mark that format 11 lacks.
    pub fn mark_if_strict(&mut self, mark: Mark) {
        if self.applied.format >= Format::STRICT {
            self.mark(mark);
        }
    }

    /// Must follow a write that has left its item as it was. An undo must still honour that write, so it ends a watch too.
    pub fn mark_unchanged(&mut self, key: Key, id2: Id) {
        if self.applied.format >= Format::STRICT {
            self.end_watch(key, id2);
            self.mark(Mark::Unchanged(key, id2));
        }
    }

    /// Must come before each inverse write of a delivery. `has_marked` is false at the start of the delivery.
    pub fn mark_inverse(&mut self, from: ShardId, write: &InverseWrite, has_marked: &mut bool) {
        let mut set = write.assignments.iter().filter(|assignment| assignment.value.is_some());
        if set.any(|assignment| !*has_marked || self.purges.is_purging(assignment.list.id)) {
            *has_marked = true;
            self.mark_if_strict(Mark::Inverse(from, write.source_version));
        }
    }

    /// The marks of the row that is being saved.
    pub fn take_marks(&mut self) -> Vec<(u32, Mark)> {
        let age =
            (self.applied.format >= Format::STRICT).then_some((0, Mark::Age(self.applied.watermark.age)));
        age.into_iter().chain(self.feed.unsaved_marks.drain(..)).collect()
    }

    /// Must come before a write of a block, and [`Applier::end_block_write`] after it.
    pub fn begin_block_write(&mut self, write: &BlockWrite) {
        fail::fail_point!("late-write-not-marked", |_| ());
        let is_delivered = self.feed.cause.origin.is_some_and(|origin| origin.shard != self.prefix.shard);
        if is_delivered && depends_on_what_it_finds(write) {
            let mut write = write.clone();
            if let BlockWrite::Link { edit: LinkEdit::AddWith { time, .. }, .. } = &mut write {
                time.get_or_insert(self.default_link_time());
            }
            self.feed.cause.is_redone = true;
            self.mark(Mark::Redo(write));
        }
    }

    pub fn end_block_write(&mut self) {
        self.feed.cause.is_redone = false;
    }

    /// Must come before each change and each mark that stands alone.
    pub fn mark_cause(&mut self) {
        if self.feed.cause != self.feed.marked_cause {
            self.feed.marked_cause = self.feed.cause;
            self.push_mark(Mark::Cause(self.feed.cause));
        }
    }

    fn push_mark(&mut self, mark: Mark) {
        let data = if let Mark::Redo(write) = &mark { write.access().cost.bytes } else { 0 };
        self.feed.unsaved_bytes += MARK_BYTES + data;
        self.feed.unsaved_marks.push((self.feed.unsaved.len() as u32, mark));
    }

    fn has_marks(&self) -> bool {
        self.applied.format >= Format::FLEET && self.feed.retention.is_some_and(|it| it.keeps_entries())
    }
}

fn delivered_by(command: &Command) -> &[OutboxWrite] {
    if let Command::Delivery { writes, .. } = command { writes } else { &[] }
}

fn depends_on_what_it_finds(write: &BlockWrite) -> bool {
    match write {
        BlockWrite::Add { .. } | BlockWrite::AddWithTtl { .. } | BlockWrite::NewId { .. } => false,
        BlockWrite::Object { edit, .. } => match edit {
            ObjectEdit::Put { .. } | ObjectEdit::PutWithTtl { .. } | ObjectEdit::Check(_) => false,
            ObjectEdit::Update(_) | ObjectEdit::Merge(_) | ObjectEdit::Delete => true,
        },
        BlockWrite::Link { edit, .. } => match edit {
            LinkEdit::Add { .. } | LinkEdit::AddIf { .. } | LinkEdit::Check { .. } => false,
            LinkEdit::AddLimited { if_absent, .. } => *if_absent,
            LinkEdit::AddWith { .. } | LinkEdit::Increment(_) | LinkEdit::Delete | LinkEdit::Retype(_) => {
                true
            }
        },
    }
}
