//! Works out the graph at one moment: all that had been decided by then, and nothing else.
//!
//! A shard's changes up to the moment's [boundary](super::boundary) give the very state that it had.
//! Two things remain, as they do for a [cut](liana_model::cut):
//!
//! - The parts of blocks that were still on their way. They have since been made on top of writes that must be left out, so
//!   they are [made again](super::late_writes).
//! - The [purges](super::open_purges) that had begun and not ended. The links that they had yet to delete are left out.

use anyhow::Result;
use liana_client::{Link, LinkType, Object};
use liana_model::block::BlockWrite;
use liana_model::command::{LinkEdit, ObjectEdit};
use liana_model::feed::FeedChange;
use liana_model::feed_row::Mark;
use liana_model::origin::Origin;
use liana_model::{Key, Map, Millis, TypeId};

use super::ages::{Ages, Deadline};
use super::boundary::Boundary;
use super::guesses::Guess;
use super::history::{History, Slice};
use super::late_writes::Redo;
use super::open_purges::{Doom, LinkWrites, OpenPurges};
use super::records::{Item, What, item_of};
use super::time::Time;
use crate::cluster::{LateWrite, Shard};
use crate::row::Row;

/// An expiry is at most this late.
const EXPIRY_DELAY: Millis = 5_000;

pub struct Moment<'h> {
    history: &'h History,
    boundary: &'h Boundary,
    link_types: Vec<LinkType>,
    purges: OpenPurges,
    /// By shard.
    pub ages: Vec<Ages>,
}

/// What the changes have made of an item.
struct Written {
    writes: LinkWrites,
    /// The last change and the deadline that it has left, or `None` if the full backup has it.
    change: Option<(FeedChange, Option<Deadline>)>,
}

impl<'h> Moment<'h> {
    pub fn new(history: &'h History, boundary: &'h Boundary) -> Result<Moment<'h>> {
        let purges = OpenPurges::read(history, boundary)?;
        let ages = history.for_each_shard(|shard| Ages::read(history, shard, boundary))?;
        let link_type = |(_, name, inverse): (_, &str, Option<&str>)| LinkType {
            name: name.into(),
            inverse: inverse.map(Into::into),
        };
        Ok(Moment {
            history,
            boundary,
            link_types: history.catalog.names().map(link_type).collect(),
            purges,
            ages,
        })
    }

    /// Whether the shard's rows are still exactly those of the full backup.
    pub fn is_unchanged(&self, shard: Shard) -> bool {
        !self.history.has_events(shard)
            && self.purges.is_empty()
            && !self.history.base.rows[usize::from(shard)].has_ttls
    }

    /// Visits the slice's rows, each with its type. A TTL is what was left at the moment. Returns what it has had to guess.
    pub fn rows(&self, slice: &Slice, mut visit: impl FnMut(&str, Row) -> Result<()>) -> Result<Vec<Guess>> {
        let mut guesses = Vec::new();
        let mut origins = Vec::new();
        let (written, late) = self.replay(slice, &mut origins)?;
        let mut redo = Redo::new(&late, &self.link_types)?;
        let ages = self.ages[usize::from(slice.shard)];
        let mut offer = |kind: &str, row: Row, deadline: Option<Deadline>, writes: LinkWrites| match row {
            Row::Object { id, data, .. } => {
                let ttl = deadline.map(|deadline| deadline.left_at(ages.moment));
                // One that has expired without the pause has expired with it too.
                if let Some(pause) = deadline.and_then(|deadline| deadline.pause)
                    && let Some(left) = ttl.filter(|&left| left != Row::EXPIRED)
                {
                    let after = self.history.pace(slice.shard).start_of_pause(pause);
                    let until = self.boundary.time.plus_millis(left.saturating_add(EXPIRY_DELAY));
                    guesses.push(Guess { item: (Key::object(id), 0), after, until });
                }
                let object = Object { version: 0, kind: kind.into(), data };
                if redo.takes_object(id, &object, ttl) {
                    Ok(())
                } else {
                    visit(kind, Row::Object { id, data: object.data, ttl })
                }
            }
            Row::Link { id1, id2, time, data } => {
                let link = Link { id2, time: time.unwrap_or(0), data };
                let mut is_doomed = false;
                if !self.purges.is_empty()
                    && let Some(kind) = self.history.catalog.find(kind.as_bytes())
                {
                    let doubt;
                    Doom { is_doomed, doubt } = self.purges.doom(slice.shard, (id1, kind, id2), writes);
                    guesses.extend(doubt.map(|(began, ended)| Guess {
                        item: (Key::list(id1, kind.id), id2),
                        after: Time(began.0 - 1),
                        until: ended.unwrap_or(self.history.complete_until()),
                    }));
                }
                if redo.takes_link_in_any_order(id1, kind, &link, is_doomed) || is_doomed {
                    Ok(())
                } else {
                    visit(kind, Row::link(id1, link))
                }
            }
        };
        slice.rows(|kind, row| {
            match (self.item_of_row(&kind, &row).and_then(|item| written.get(&item)), &row) {
                (Some(Written { change: Some(_), .. }), _) => Ok(()),
                (_, &Row::Object { ttl, .. }) => {
                    offer(&kind, row, ttl.map(|ttl| ages.deadline_in_view(ttl)), LinkWrites::default())
                }
                (before, Row::Link { .. }) => {
                    offer(&kind, row, None, before.map(|it| it.writes).unwrap_or_default())
                }
            }
        })?;
        // An interrupted restore can be finished only with the same rows in the same order.
        let mut written = Vec::from_iter(written);
        written.sort_unstable_by_key(|(item, _)| *item);
        for (_, Written { writes, change }) in written {
            if let Some((change, deadline)) = change
                && let Some((kind, row)) = self.row_of(&change)
            {
                offer(&kind, row, deadline, writes)?;
            }
        }
        let is_purged = |place: usize, id1, kind: &str, id2| {
            let kind = self.history.catalog.find(kind.as_bytes());
            kind.is_some_and(|kind| self.purges.dooms_isolated(slice.shard, (id1, kind, id2), origins[place]))
        };
        redo.finish(is_purged)?.into_iter().try_for_each(|(kind, row)| visit(&kind, row))?;
        Ok(guesses)
    }

    /// Returns the items that had been written by the moment, and the writes that had only been decided. `origins` gets that of
    /// each such write.
    fn replay(
        &self,
        slice: &Slice,
        origins: &mut Vec<Origin>,
    ) -> Result<(Map<Item, Written>, Vec<LateWrite>)> {
        let (mut written, mut late) = (Map::<Item, Written>::default(), Vec::new());
        let ages = self.ages[usize::from(slice.shard)];
        // As in a cut, an update or a retype is made again only if it has found its item in the cluster.
        let mut if_found = None;
        slice.events(|event| {
            let (is_made, is_decided) =
                (self.boundary.has_made(slice.shard, &event), self.boundary.has_decided(&event));
            let (is_isolated, mut write) = (event.is_isolated, None);
            match event.what {
                What::Change { ref change, ttl, version, .. } if is_made => {
                    let writes = LinkWrites {
                        last: Some((event.made, version)),
                        isolated: is_isolated.then_some(event.origin),
                        ..LinkWrites::default()
                    };
                    let deadline = ttl.map(|ttl| ages.deadline_after(&event, ttl));
                    let is_new = !self.history.is_in_base(slice.shard, &event);
                    written.insert(
                        item_of(change),
                        Written { writes, change: is_new.then(|| (change.clone(), deadline)) },
                    );
                }
                What::Change { change, ttl, is_redone, .. } => {
                    written.entry(item_of(&change)).and_modify(|it| match change {
                        FeedChange::Link { .. } => it.writes.later_adds += 1,
                        _ => {
                            it.writes.is_deleted_anyway |= is_decided && it.writes.later_adds == 0;
                            it.writes.has_later_delete = true;
                        }
                    });
                    if is_decided {
                        write = if is_redone { if_found.take() } else { self.late_change(change, ttl) };
                    }
                }
                What::Mark(Mark::Redo(redone)) if !is_made && is_decided => {
                    if_found = self.late_write(redone);
                    write = if_found.take_if(|write| !matches!(&*write.operation, "update" | "retype"));
                }
                _ => {}
            }
            late.extend(
                write.is_some().then(LateWrite::isolated).filter(|_| is_isolated).into_iter().chain(write),
            );
            origins.resize(late.len(), event.origin);
            Ok(())
        })?;
        Ok((written, late))
    }

    /// Returns `None` for a type that no change can have.
    pub fn item_of_row(&self, kind: &str, row: &Row) -> Option<Item> {
        match *row {
            Row::Object { id, .. } => Some((Key::object(id), 0)),
            Row::Link { id1, id2, .. } => {
                Some((Key::list(id1, self.history.catalog.find(kind.as_bytes())?.id), id2))
            }
        }
    }

    /// The row that the change leaves, with its type and without its TTL.
    fn row_of(&self, change: &FeedChange) -> Option<(String, Row)> {
        match *change {
            FeedChange::Put { id, ref kind, ref data } => Some((
                String::from_utf8_lossy(kind).into(),
                Row::Object { id, data: data.to_vec(), ttl: None },
            )),
            FeedChange::Link { list, id2, time, ref data } => {
                Some((self.name(list.kind)?, Row::link(list.id, Link { id2, time, data: data.to_vec() })))
            }
            FeedChange::Delete { .. } | FeedChange::Unlink { .. } => None,
        }
    }

    fn name(&self, kind: TypeId) -> Option<String> {
        self.history.catalog.name(kind).map(Into::into)
    }

    fn late_change(&self, change: FeedChange, ttl: Option<u64>) -> Option<LateWrite> {
        let (key, id2) = item_of(&change);
        let (operation, kind, time, data) = match &change {
            FeedChange::Put { kind, data, .. } => ("put", String::from_utf8_lossy(kind).into(), 0, &data[..]),
            FeedChange::Delete { .. } => ("del", String::new(), 0, &[][..]),
            FeedChange::Link { time, data, .. } => ("link", self.name(key.kind)?, *time, &data[..]),
            FeedChange::Unlink { .. } => ("unlink", self.name(key.kind)?, 0, &[][..]),
        };
        Some(LateWrite {
            operation: operation.into(),
            id: key.id,
            kind,
            link: Link { id2, time, data: data.into() },
            limit: ttl,
        })
    }

    /// Returns `None` for the kinds of write that never have [`Mark::Redo`].
    #[deny(clippy::wildcard_enum_match_arm)]
    fn late_write(&self, write: BlockWrite) -> Option<LateWrite> {
        let (id, kind, id2) = match write {
            BlockWrite::Object { id, .. } => (id, String::new(), 0),
            BlockWrite::Link { id1, kind, id2, .. } => (id1, self.name(kind.id)?, id2),
            BlockWrite::Add { .. } | BlockWrite::AddWithTtl { .. } | BlockWrite::NewId { .. } => return None,
        };
        let (operation, time, data, limit) = match write {
            BlockWrite::Object { edit: ObjectEdit::Update(data), .. } => ("update", 0, data.into(), None),
            BlockWrite::Object { edit: ObjectEdit::Delete, .. } => ("del", 0, Vec::new(), None),
            BlockWrite::Link { edit: LinkEdit::Delete, .. } => ("unlink", 0, Vec::new(), None),
            BlockWrite::Link { edit: LinkEdit::Retype(new), .. } => {
                ("retype", 0, self.name(new.id)?.into(), None)
            }
            BlockWrite::Link { edit: LinkEdit::Increment(delta), .. } => (
                if delta < 0 { "decr" } else { "incr" },
                delta.saturating_abs().unsigned_abs(),
                Vec::new(),
                None,
            ),
            BlockWrite::Link { edit: LinkEdit::AddWith { time, data, if_absent, keep }, .. } => {
                (if if_absent { "linknx" } else { "link" }, time?, data.into(), keep)
            }
            // A merge is made as an update, and a limit is taken off once it has been judged.
            BlockWrite::Object {
                edit:
                    ObjectEdit::Put { .. }
                    | ObjectEdit::PutWithTtl { .. }
                    | ObjectEdit::Merge(_)
                    | ObjectEdit::Check(_),
                ..
            }
            | BlockWrite::Link {
                edit:
                    LinkEdit::Add { .. }
                    | LinkEdit::AddIf { .. }
                    | LinkEdit::AddLimited { .. }
                    | LinkEdit::Check { .. },
                ..
            }
            | BlockWrite::Add { .. }
            | BlockWrite::AddWithTtl { .. }
            | BlockWrite::NewId { .. } => return None,
        };
        Some(LateWrite { operation: operation.into(), id, kind, link: Link { id2, time, data }, limit })
    }
}
