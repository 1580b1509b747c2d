//! Keeps a recovery from deciding the end of a copy's log by rows that the copy has lost.
//!
//! The log holds commands and not their outcomes. A lost row looks like one that never existed, so a condition that was
//! refused could now pass, and a link type could get the number of another. Such commands are refused.
//!
//! A block that is refused so may have been made. Its other items are then unknown too, and so are the next new id and
//! the outcome of its retries.
//!
//! A write that is left out still uses up its version. Later writes of its entry would otherwise get lower versions than they
//! first had, which clients may know for other data.
//!
//! If the end of a backlog or a cursor is lost, later rows of the outbox may get other numbers than they first had. One whose
//! number is too high would be applied twice, over a healthy shard's newer data. So those rows are left empty, as if they had
//! been lost too. Any whose write was acknowledged have arrived already, except for the deletes of a purge.

use std::collections::BTreeSet;
use std::ops::Range;

use liana_model::block::{BlockWrite, WriteIndex};
use liana_model::catalog::Catalog;
use liana_model::command::{Digest, OutboxPayload, OutboxWrite};
use liana_model::format::Format;
use liana_model::{Id, Key, Version, lanes};

use super::StateMachine;
use super::applier::Applier;
use crate::engine::{RawKey, Read, ReadableRows, Result, Space, keys};

/// What the end of a log cannot rely on. It is empty outside a recovery.
#[derive(Default)]
pub(super) struct LostRows {
    ranges: Vec<Range<RawKey>>,
    /// The objects whose state does not depend on those ranges, even if they lie in one.
    known: BTreeSet<Key>,
    undecided: Effects,
    /// How many writes have been left out. Any that had been refused make later versions too high.
    skipped_versions: u64,
    /// The versions that may be too high. Each range begins at a skipped version, and ends where the clock has overtaken it.
    shifts: Vec<Range<Version>>,
    /// The outbox's next rows may not get the numbers that they first had.
    pub are_numbers_unknown: bool,
}

/// What blocks may have changed.
#[derive(Default)]
pub(super) struct Effects {
    objects: BTreeSet<Id>,
    /// The ids whose lists may have changed.
    lists: BTreeSet<Id>,
    /// Their `ONCE` keys.
    keys: BTreeSet<Digest>,
    /// If they take new ids, the last id before those.
    new_ids_above: Option<Id>,
}

impl LostRows {
    /// What the writes would change. It is not worked out unless rows are lost.
    pub fn effects_of(
        &self,
        writes: &[(WriteIndex, BlockWrite)],
        key: Option<Digest>,
        last_id: Id,
    ) -> Effects {
        let mut effects = Effects::default();
        if self.ranges.is_empty() {
            return effects;
        }
        effects.keys.extend(key);
        for (_, write) in writes {
            match *write {
                BlockWrite::Add { .. } | BlockWrite::NewId { .. } => effects.new_ids_above = Some(last_id),
                BlockWrite::Object { id, .. } => effects.objects.extend([id]),
                BlockWrite::Link { id1, id2, .. } => effects.lists.extend([id1, id2]),
            }
        }
        effects
    }

    pub fn note_undecided(&mut self, block: Effects) {
        self.undecided.objects.extend(block.objects);
        self.undecided.lists.extend(block.lists);
        self.undecided.keys.extend(block.keys);
        self.undecided.new_ids_above = self.undecided.new_ids_above.or(block.new_ids_above);
    }

    /// A conditional write to the object has been left out, but may have been made.
    pub fn note_undecided_write(&mut self, object: Id) {
        self.undecided.objects.insert(object);
    }

    /// Whether an object that has the `present` version may first have had the `expected` one.
    pub fn may_be_shifted(&self, expected: Option<Version>, present: Version) -> bool {
        let Some(shift) = self.shifts.iter().find(|shift| shift.contains(&present)) else { return false };
        let lowest = present.saturating_sub(self.skipped_versions * lanes::PERIOD).max(shift.start);
        expected.is_some_and(|expected| (lowest..present).contains(&expected))
    }

    /// An entry takes this version from its clock, so it first had the same one.
    pub fn end_shift(&mut self, version: Version) {
        if let Some(shift) = self.shifts.last_mut() {
            shift.end = shift.end.min(version);
        }
    }

    /// A link of this id has been moved without its data.
    pub fn note_lost_move(&mut self, id: Id) {
        self.undecided.lists.insert(id);
    }

    /// Whether an undecided block had this key. If it was made, a second attempt would make it twice on other shards.
    pub fn may_be_retry(&self, key: Option<Digest>) -> bool {
        key.is_some_and(|key| self.undecided.keys.contains(&key))
    }

    /// Follows a delivery of these rows. Without the cursor, nothing says which of them were applied, and made rows here.
    pub fn note_delivery(&mut self, cursor: &RawKey, writes: &[OutboxWrite]) {
        let may_make_rows = |write: &OutboxWrite| {
            use OutboxPayload::{BlockPart, PurgeDelete, Relayed};
            matches!(write.payload, BlockPart(_) | PurgeDelete(_) | Relayed(_))
        };
        self.are_numbers_unknown |=
            self.ranges.iter().any(|lost| lost.contains(cursor)) && writes.iter().any(may_make_rows);
    }

    /// The object has been put or deleted, so it no longer matters what it was.
    pub fn note_replaced(&mut self, object: Id) {
        self.undecided.objects.remove(&object);
        if !self.ranges.is_empty() {
            self.known.insert(Key::object(object));
        }
    }

    /// Whether a new object could get the id that a client was given for another.
    pub fn is_next_id_unknown(&self) -> bool {
        self.undecided.new_ids_above.is_some()
    }
}

impl StateMachine {
    /// The rows that cannot be read, and the catalog if it is older than the counters say. A missing table leaves no
    /// unreadable range, but may uncover an older row.
    pub(super) fn find_lost_rows(&self, rows: &ReadableRows) -> Result<LostRows> {
        let mut lost = rows.skipped_in(Space::Graph, &self.prefix.all());
        let catalog = rows.get(Space::Graph, &self.prefix.item(Key::CATALOG))?.unwrap_or_default();
        let version = Catalog::decode(&catalog).version;
        let mut known = BTreeSet::new();
        if version < self.applied.catalog_version {
            lost.push(self.prefix.heads_of(&(Key::CATALOG..=Key::CATALOG)));
        } else if version > 0 && version == self.applied.catalog_version {
            known.insert(Key::CATALOG);
        }
        let are_numbers_unknown = self.has_lost_backlog_ends(&lost);
        Ok(LostRows { ranges: lost, known, are_numbers_unknown, ..LostRows::default() })
    }

    /// Follows a [salvage](StateMachine::salvage), which cannot see the losses in ranges that have been made readable again.
    pub fn note_lost_ranges(&mut self, lost: &[Range<RawKey>]) {
        self.lost_rows.are_numbers_unknown |= self.has_lost_backlog_ends(lost);
        self.lost_rows.ranges.extend_from_slice(lost);
    }

    fn has_lost_backlog_ends(&self, lost: &[Range<RawKey>]) -> bool {
        if self.applied.format >= Format::SAFEGUARDS {
            self.applied.backlog_checksum != self.backlog_checksum
        } else {
            lost.iter().any(|range| keys::overlap(range, &self.prefix.outbox()).is_some())
        }
    }
}

impl Applier<'_> {
    /// Whether a condition may have found the item otherwise than it is now. That is never so outside a recovery.
    /// `is_present` says that the item is a single row, which is there.
    pub fn is_unknown(&self, item: Key, is_present: bool) -> bool {
        let Effects { objects, lists, new_ids_above, .. } = &self.lost_rows.undecided;
        let may_have_been_added = item.is_object() && new_ids_above.is_some_and(|last| item.id > last);
        let undecided = if item.is_object() { objects } else { lists };
        undecided.contains(&item.id) || (!is_present && (may_have_been_added || self.has_lost_rows_of(item)))
    }

    /// Uses up the version of a write that is left out, but may have been made.
    pub fn skip_version(&mut self) {
        let version = self.next_version();
        self.lost_rows.skipped_versions += 1;
        if self.lost_rows.shifts.last().is_none_or(|shift| shift.end <= version) {
            self.lost_rows.shifts.push(version..Version::MAX);
        }
    }

    /// Follows a write that has found nothing to change in the item.
    pub fn skip_version_if_unknown(&mut self, item: Key) {
        if self.is_unknown(item, false) {
            self.skip_version();
        }
    }

    pub fn has_lost_rows_of(&self, item: Key) -> bool {
        self.lost_rows.ranges.iter().any(|lost| {
            let mut ranges = vec![self.prefix.heads_of(&(item..=item))];
            if !item.is_object() {
                ranges.extend(self.prefix.link_rows_of(&(item..=item)));
            }
            ranges.iter().any(|range| keys::overlap(lost, range).is_some())
        }) && !self.lost_rows.known.contains(&item)
    }
}
