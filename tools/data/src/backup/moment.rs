//! Works out the graph at one moment: all that had been decided by then, and nothing else.
//!
//! A shard's entries have rising [times](liana_model::origin), so its changes up to the moment give the very state that it had.
//! Two things remain, as they do for a [cut](liana_model::cut):
//!
//! - The parts of blocks that were still on their way. They have since been made on top of writes that must be left out, so
//!   they are [made again](super::late_writes).
//! - The purges that had begun and not ended. The links that they had yet to delete are left out.

use std::collections::{BTreeMap, HashMap, HashSet};

use anyhow::Result;
use liana_client::{Id, Link, LinkType, Object, Version};
use liana_model::block::BlockWrite;
use liana_model::command::{LinkEdit, ObjectEdit};
use liana_model::feed::FeedChange;
use liana_model::feed_row::Mark;
use liana_model::purge::PurgeTarget;
use liana_model::{Key, Map, TypeId};

use super::history::{History, Slice};
use super::late_writes::Redo;
use super::records::{Event, Item, What, item_of};
use super::time::Time;
use crate::cluster::{LateWrite, Shard};
use crate::row::Row;

pub struct Moment<'h> {
    history: &'h History,
    time: Time,
    link_types: Vec<LinkType>,
    /// The unfinished purges, by their ids.
    purges: HashMap<Id, Vec<OpenPurge>>,
}

struct OpenPurge {
    kind: Option<TypeId>,
    began: Time,
    /// The type and the id2 of each link that the purge's shard has set since.
    spared: HashSet<(TypeId, Id)>,
}

/// What the changes have made of an item.
struct Written {
    at: Time,
    /// The last change and its TTL, or `None` if the full backup has it.
    change: Option<(FeedChange, Option<u64>)>,
}

impl<'h> Moment<'h> {
    pub fn new(history: &'h History, time: Time) -> Result<Moment<'h>> {
        let mut purges = HashMap::new();
        for of_shard in history.for_each_shard(|shard| open_purges(history, shard, time))? {
            of_shard
                .into_iter()
                .for_each(|((id, _), purge)| purges.entry(id).or_insert_with(Vec::new).push(purge));
        }
        let link_type = |(_, name, inverse): (_, &str, Option<&str>)| LinkType {
            name: name.into(),
            inverse: inverse.map(Into::into),
        };
        Ok(Moment { history, time, link_types: history.catalog.names().map(link_type).collect(), purges })
    }

    /// Whether the shard's rows are still exactly those of the full backup.
    pub fn is_unchanged(&self, shard: Shard) -> bool {
        !self.history.has_events(shard)
            && self.purges.is_empty()
            && !self.history.base.rows[usize::from(shard)].has_ttls
    }

    /// Visits the slice's rows, each with its type. A TTL is what was left at the moment.
    pub fn rows(&self, slice: &Slice, mut visit: impl FnMut(&str, Row) -> Result<()>) -> Result<()> {
        let (written, late) = self.replay(slice)?;
        let mut redo = Redo::new(&late, &self.link_types)?;
        let mut offer = |kind: &str, row: Row, written_at: Time| match row {
            Row::Object { id, data, ttl } => {
                let ttl =
                    ttl.map(|ttl| ttl.saturating_sub(self.time.since(written_at).as_millis() as u64).max(1));
                let object = Object { version: 0, kind: kind.into(), data };
                if redo.takes_object(id, &object, ttl) {
                    Ok(())
                } else {
                    visit(kind, Row::Object { id, data: object.data, ttl })
                }
            }
            Row::Link { id1, id2, time, data } => {
                let link = Link { id2, time: time.unwrap_or(0), data };
                let is_doomed = self.is_doomed(id1, kind, id2, written_at);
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
                (_, Row::Object { .. }) => offer(&kind, row, self.history.base.from),
                (before, Row::Link { .. }) => offer(&kind, row, before.map_or(Time::default(), |it| it.at)),
            }
        })?;
        // An interrupted restore can be finished only with the same rows in the same order.
        let mut written = Vec::from_iter(written);
        written.sort_unstable_by_key(|(item, _)| *item);
        for (_, Written { at, change }) in written {
            if let Some((kind, row)) = change.and_then(|(change, ttl)| self.row_of(&change, ttl)) {
                offer(&kind, row, at)?;
            }
        }
        redo.finish()?.into_iter().try_for_each(|(kind, row)| visit(&kind, row))
    }

    /// Returns the items that had been written by the moment, and the writes that had only been decided.
    fn replay(&self, slice: &Slice) -> Result<(Map<Item, Written>, Vec<LateWrite>)> {
        let (mut written, mut late) = (Map::default(), Vec::new());
        let mut is_past = false;
        slice.events(|event| {
            let (is_in_base, is_decided) =
                (self.history.is_in_base(slice.shard, &event), event.decided() <= self.time);
            is_past |= !is_in_base && (event.made > self.time || !is_decided);
            match event.what {
                What::Change { change, ttl, .. } if !is_past => {
                    let item = item_of(&change);
                    written.insert(
                        item,
                        Written { at: event.made, change: (!is_in_base).then_some((change, ttl)) },
                    );
                }
                What::Change { change, ttl, is_redone: false } if is_decided => {
                    late.extend(self.late_change(change, ttl))
                }
                What::Mark(Mark::Redo(write)) if is_past && is_decided => late.extend(self.late_write(write)),
                _ => {}
            }
            Ok(())
        })?;
        Ok((written, late))
    }

    /// Whether an unfinished purge of either of the link's lists will delete it. A link whose inverse was still on its way to
    /// the purge's shard is told by its time.
    fn is_doomed(&self, id1: Id, kind: &str, id2: Id, written_at: Time) -> bool {
        let dooms = |id, kind, other| {
            self.purges.get(&id).into_iter().flatten().any(|purge| {
                purge.kind.is_none_or(|it| it == kind)
                    && written_at <= purge.began
                    && !purge.spared.contains(&(kind, other))
            })
        };
        !self.purges.is_empty()
            && self.history.catalog.find(kind.as_bytes()).is_some_and(|kind| {
                dooms(id1, kind.id, id2) || kind.inverse.is_some_and(|inverse| dooms(id2, inverse, id1))
            })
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

    /// The row that the change leaves, with its type.
    pub fn row_of(&self, change: &FeedChange, ttl: Option<u64>) -> Option<(String, Row)> {
        match *change {
            FeedChange::Put { id, ref kind, ref data } => {
                Some((String::from_utf8_lossy(kind).into(), Row::Object { id, data: data.to_vec(), ttl }))
            }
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
            // A merge is a condition, so its own shard decides its block.
            BlockWrite::Object {
                edit: ObjectEdit::Put { .. } | ObjectEdit::PutWithTtl { .. } | ObjectEdit::Merge(_),
                ..
            }
            | BlockWrite::Link {
                edit: LinkEdit::Add { .. } | LinkEdit::AddIf { .. } | LinkEdit::Check { .. },
                ..
            }
            | BlockWrite::Add { .. }
            | BlockWrite::AddWithTtl { .. }
            | BlockWrite::NewId { .. } => return None,
        };
        Some(LateWrite { operation: operation.into(), id, kind, link: Link { id2, time, data }, limit })
    }
}

/// The purges that the shard had begun since the full backup, and had not ended by `time`. The full backup has finished the others.
fn open_purges(history: &History, shard: Shard, time: Time) -> Result<BTreeMap<(Id, Version), OpenPurge>> {
    let (mut open, mut ids) = (BTreeMap::new(), HashMap::new());
    history.events(shard, |event: Event| {
        match event.what {
            _ if event.made > time || history.is_in_base(shard, &event) => {}
            What::Mark(Mark::PurgeBegun(version, PurgeTarget { id, kind })) => {
                ids.insert(version, id);
                open.insert((id, version), OpenPurge { kind, began: event.made, spared: HashSet::new() });
            }
            What::Mark(Mark::PurgeEnded(version)) => {
                _ = ids.remove(&version).map(|id| open.remove(&(id, version)))
            }
            What::Spared(list, id2) => {
                let of_id = open.range_mut((list.id, 0)..=(list.id, Version::MAX));
                of_id.for_each(|(_, purge)| _ = purge.spared.insert((list.kind, id2)));
            }
            _ => {}
        }
        Ok(())
    })?;
    Ok(open)
}
