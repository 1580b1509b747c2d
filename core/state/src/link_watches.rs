//! Lets a repair make sure that nobody has written a link since it looked, and an undo the same of a link or an object.
//!
//! The link itself cannot show that: a delete changes nothing on the side that lacks the link, and an add may write the
//! same value again. So the repair first sets a *watch*, which is a row that any write to that side deletes. Watches are
//! filed with the [`ONCE` keys](super::once), and are dropped with them.
//!
//! An object's expiry purges its links. So from [`Format::BOUNDED`] on, its watch has a second row for all of its lists, which a
//! write needs only if it brings the deadline forward.

use liana_engine::Result;
use liana_model::block::BlockWrite;
use liana_model::command::{InverseWrite, ObjectEdit, Outcome};
use liana_model::expiry::SAME_DEADLINE;
use liana_model::feed_row::Mark;
use liana_model::format::Format;
use liana_model::{Id, Key, Millis, Version};
use serde::{Deserialize, Serialize};

use super::applier::Applier;
use super::once_periods::{period_of, periods_remembered};

/// How long a watch lasts, by the shard's age. While any does, each write to a link costs up to four more deletions.
const WATCH_DURATION: Millis = 30_000;
/// Stands in the place of id2 in the row that watches an object's lists. The object's own row has 0.
const LISTS: Id = 1;

#[derive(Serialize, Deserialize)]
pub struct Watch {
    number: u64,
    until: Millis,
}

impl Applier<'_> {
    /// Executes [`AdminCommand::WatchLink`](liana_model::command::AdminCommand::WatchLink).
    pub fn watch_link(&mut self, list: Key, id2: Id) -> Outcome {
        let age = self.applied.watermark.age;
        // Digests are even, so a condition can hold either.
        let number = self.next_version().saturating_mul(2) | 1;
        let until = age.saturating_add(WATCH_DURATION);
        let lists = (list.is_object() && self.watches_lists()).then_some(LISTS);
        for id2 in std::iter::once(id2).chain(lists) {
            self.rows.save(self.prefix.link_watch(period_of(age), list, id2), &Watch { number, until });
        }
        self.rows.save(self.prefix.watches_until(), &until);
        *self.watches_until = until;
        Outcome::Done(self.receipt(number, 0))
    }

    /// Whether this side of the link still has the watch with this number.
    pub fn is_watched(&self, list: Key, id2: Id, number: u64) -> Result<bool> {
        let age = self.applied.watermark.age;
        for period in periods_remembered(age) {
            let watch: Option<Watch> = self.rows.load(self.prefix.link_watch(period, list, id2))?;
            if watch.is_some_and(|watch| watch.number == number && age < watch.until.min(*self.watches_until))
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Returns a conflict unless the item that the write names has this watch. So does the retry of a write that has been made.
    pub fn watch_refusal(&mut self, watch: u64, write: &BlockWrite) -> Result<Option<Outcome>> {
        let is_watched = match *write {
            BlockWrite::Object { id, ref edit, .. } => {
                self.is_watched(Key::object(id), 0, watch)?
                    && (!self.needs_lists_watched(id, edit)?
                        || self.is_watched(Key::object(id), LISTS, watch)?)
            }
            BlockWrite::Link { id1, kind, id2, .. } => {
                let list = Key::list(id1, kind.id);
                let is_watched = self.is_watched(list, id2, watch)?;
                if is_watched {
                    self.mark_if_strict(Mark::Undoing(list, id2));
                }
                is_watched
            }
            _ => false,
        };
        Ok((!is_watched).then_some(Outcome::Conflict(0)))
    }

    pub fn watches_lists(&self) -> bool {
        self.applied.format >= Format::BOUNDED
    }

    /// Whether the edit would have the object's links purged sooner. A busy object's other edits must not wait for a lull.
    fn needs_lists_watched(&self, id: Id, edit: &ObjectEdit) -> Result<bool> {
        let (ObjectEdit::PutWithTtl { ttl, .. }, true) = (edit, self.watches_lists()) else {
            return Ok(false);
        };
        let present = self.object_head(id)?.and_then(|head| head.deadline);
        Ok(present.is_none_or(|present| present.saturating_sub(self.deadline_after(*ttl)) >= SAME_DEADLINE))
    }

    /// Must be called for each write that sets a link in a list of this id, or that counts on one which it has found there.
    pub fn end_watch_of_lists(&mut self, id: Id) {
        if self.watches_lists() {
            self.end_watch(Key::object(id), LISTS);
        }
    }

    /// Must be called for each write to an object, even if it changes nothing.
    pub fn end_object_watch(&mut self, object: Key) {
        if self.applied.format >= Format::FLEET {
            self.end_watch(object, 0);
        }
    }

    /// Applies the inverse write of a repair, and returns the version that it asks for, or 0.
    pub fn apply_repair(&mut self, mut write: InverseWrite) -> Result<Version> {
        let version = self.next_version();
        for assignment in std::mem::take(&mut write.assignments) {
            self.repair_link(assignment, version)?;
        }
        Ok(self.apply_inverse_write(write)?.unwrap_or(0))
    }

    /// Must be called for each write to a side of a link, even if it changes nothing.
    pub fn end_watch(&mut self, list: Key, id2: Id) {
        let age = self.applied.watermark.age;
        if age < *self.watches_until {
            for period in periods_remembered(age) {
                self.rows.delete(self.prefix.link_watch(period, list, id2));
            }
        }
    }
}
