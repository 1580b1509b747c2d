//! Makes a damaged copy consistent again, without the rows that cannot be read.
//!
//! An object or a short list is one row, so it is whole even if it is stale. A long list has a head and two rows for
//! each link, and damage can leave those at odds. So in a copy that could not be verified, each long list is
//! [repaired](super::list_repair).

use std::collections::BTreeSet;

use liana_engine::{CopyPrefix, Read, ReadableRows, Result, Space, WriteBatch, keys};
use liana_model::list::List;
use liana_model::object::Object;
use liana_model::{Id, Key, Version, expiry};

use super::list_repair::ListRepair;
use super::{AgeRecord, StateMachine};

/// Rows of the outbox whose numbers lie further apart than this were never in one backlog.
const MAX_GAP_IN_BACKLOG: u64 = 1 << 20;

impl StateMachine {
    /// The highest version in the copy. If the row that records it is missing or may be stale, every item is read.
    pub fn latest_version(&self, rows: &ReadableRows, is_unverified: bool) -> Result<Version> {
        let mut latest = self.watermark().version;
        if is_unverified || latest == 0 {
            latest = self.purges.unfinished.keys().copied().fold(latest, Version::max);
            self.visit_item_versions(rows, |version| latest = latest.max(version))?;
        }
        Ok(latest)
    }

    fn visit_item_versions(&self, rows: &ReadableRows, mut visit: impl FnMut(Version)) -> Result<()> {
        let heads = self.prefix.items_from(Key::object(0));
        rows.scan(Space::Graph, keys::borrow(&heads), &mut |row, head| {
            visit(if keys::item_of_row(row).is_object() {
                Object::decode(expiry::split(head).1).map_or(0, |object| object.version)
            } else {
                List::decode(head).version
            });
            true
        })
    }

    /// Repairs the long lists, and gives `version` to those that change. That is written to the engine at once, and is
    /// harmless if nothing follows it. All else, such as the deletion of the unreadable ranges, is left in `batch`.
    ///
    /// `second_age` is what the log's side of the disk records of the shard's [age](super::age).
    pub fn salvage(
        &mut self,
        rows: &ReadableRows,
        is_unverified: bool,
        version: Version,
        second_age: AgeRecord,
        batch: &mut WriteBatch,
    ) -> Result<()> {
        let prefix = self.prefix;
        if is_unverified {
            for list in find_long_lists(rows, prefix)? {
                ListRepair { prefix, list, batch }.run(version)?;
            }
            self.drop_old_backlogs(rows, batch)?;
            self.give_up_undecided_blocks(true, batch);
        }
        for range in rows.skipped_in(Space::Graph, &prefix.all()) {
            batch.clear(Space::Graph, range);
        }
        if is_unverified || !rows.skipped_in(Space::Graph, &prefix.all()).is_empty() {
            let in_objects = self.restore_deadlines(rows, batch)?;
            self.restore_age(rows, in_objects.max(second_age))?;
        }
        Ok(())
    }

    /// Rows that were trimmed from the outbox return if their deletion is lost. Their numbers may lie far below those of
    /// the present backlog, whose every number is visited. They have been delivered, so they are deleted again.
    fn drop_old_backlogs(&mut self, rows: &ReadableRows, batch: &mut WriteBatch) -> Result<()> {
        let prefix = self.prefix;
        let mut previous = None;
        rows.scan(Space::Graph, keys::borrow(&prefix.outbox()), &mut |key, _| {
            let (to, sequence) = keys::parse_outbox_key(key);
            if let Some((previous_to, previous_sequence)) = previous.replace((to, sequence))
                && previous_to == to
                && sequence - previous_sequence > MAX_GAP_IN_BACKLOG
                && let Some(backlog) = self.backlogs.get_mut(&to)
            {
                let old = prefix.outbox_write(to, backlog.settled)..prefix.outbox_write(to, sequence);
                batch.clear(Space::Graph, old);
                backlog.settled = sequence - 1;
            }
            // The counter may be lost, and the rows are renumbered from above it.
            self.applied.last_sequence = self.applied.last_sequence.max(sequence);
            true
        })
    }
}

/// Any of a long list's three kinds of row may be the only kind that is left.
fn find_long_lists(rows: &ReadableRows, prefix: CopyPrefix) -> Result<BTreeSet<Key>> {
    let mut found = BTreeSet::new();
    fail::fail_point!("salvage-skips-long-lists", |_| Ok(BTreeSet::new()));
    let every_list = Key::list(0, 0)..=Key::list(Id::MAX, u16::MAX);
    rows.scan(Space::Graph, keys::borrow(&prefix.heads_of(&every_list)), &mut |row, head| {
        let key = keys::item_of_row(row);
        if !key.is_object() && !List::decode(head).is_whole() {
            found.insert(key);
        }
        true
    })?;
    for range in prefix.link_rows_of(&every_list) {
        rows.scan(Space::Graph, keys::borrow(&range), &mut |row, _| {
            found.insert(keys::item_of_row(row));
            true
        })?;
    }
    Ok(found)
}
