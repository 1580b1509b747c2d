//! Turns the feed's rows into the records that a backup saves, and those into events to replay.
//!
//! Of a link with an inverse, only [the side that orders it](super::late_writes::is_saved_side) is kept, as in a full backup.

use anyhow::{Context, Result};
use bytes::Bytes;
use liana_client::{Id, Version};
use liana_model::block::BlockWrite;
use liana_model::catalog::Catalog;
use liana_model::cluster::Topology;
use liana_model::feed::FeedChange;
use liana_model::feed_row::{self, Cause, Mark};
use liana_model::origin::Origin;
use liana_model::{Key, Millis};
use serde::{Deserialize, Serialize};

use super::time::Time;
use crate::cluster::Shard;

/// It is stored, so its fields and variants must keep their order.
#[derive(Serialize, Deserialize)]
enum Record {
    /// Begins a row, by how far its log index and its time are from those of the row before it in the run.
    Row(i64, i64),
    Change(FeedChange),
    Mark(Mark),
    /// Stands for [`Mark::Spared`] and the link that it is about, whichever side that is.
    Spared(Key, Id),
    /// From format 12 on, precedes a change that sets a link with an inverse. It is how far the change's version is from the last
    /// such version in the run.
    Version(u64),
}

/// Something that a shard has done, with all that its row says of it.
#[derive(Serialize, Deserialize)]
pub struct Event {
    /// The index and the time of the log entry that made it.
    pub index: u64,
    pub made: Time,
    /// The shard's age at that entry, which format 11 lacks.
    pub age: Option<Millis>,
    /// The highest [pace](super::ages::Pace) at which it can have been made. Only a [history](super::history) knows it.
    pub pace: Millis,
    /// How many of that pace's pauses had surely ended before it.
    pub pauses: usize,
    pub origin: Origin,
    /// Whether it follows [`Mark::Isolated`], so that the two sides of a link are set in either order.
    pub is_isolated: bool,
    pub what: What,
}

#[derive(Serialize, Deserialize)]
pub enum What {
    /// `ttl` is in milliseconds. See [`Cause`] for `is_redone`, and [`Record::Version`] for `version`.
    Change { change: FeedChange, ttl: Option<u64>, version: Option<Version>, is_redone: bool },
    /// Any mark but those that are about the next changes.
    Mark(Mark),
    /// The list's link to this id has been set, and so outlives the purges that have begun.
    Spared(Key, Id),
}

impl Event {
    pub fn decided(&self) -> Time {
        Time(self.origin.time_us)
    }

    /// The id under which the item that the event writes is saved.
    pub fn id(&self) -> Option<Id> {
        match &self.what {
            What::Change { change, .. } => Some(item_of(change).0.id),
            What::Mark(Mark::Unchanged(key, _)) => Some(key.id),
            What::Mark(Mark::Redo(BlockWrite::Object { id, .. })) => Some(*id),
            What::Mark(Mark::Redo(BlockWrite::Link { id1, kind, id2, .. })) => {
                Some(if kind.inverse.is_some() { Topology::ordering_id_first(*id1, *id2).0 } else { *id1 })
            }
            What::Mark(_) | What::Spared(..) => None,
        }
    }
}

/// An object's key and 0, or a link's list and its id2.
pub type Item = (Key, Id);

pub fn item_of(change: &FeedChange) -> Item {
    match *change {
        FeedChange::Put { id, .. } | FeedChange::Delete { id, .. } => (Key::object(id), 0),
        FeedChange::Link { list, id2, .. } | FeedChange::Unlink { list, id2 } => (list, id2),
    }
}

/// Names an item, as in `object 7` or `link 7 follows 9`.
pub fn describe((Key { id, kind }, id2): Item, catalog: &Catalog) -> impl std::fmt::Display {
    catalog.name(kind).map_or_else(|| format!("object {id}"), |name| format!("link {id} {name} {id2}"))
}

/// Encodes consecutive rows of one shard as a run, and counts its changes. The catalog must be newer than the rows.
pub fn encode(rows: &[(Version, Bytes)], catalog: &Catalog) -> Result<(Bytes, u64)> {
    let (mut run, mut changes) = (Vec::new(), 0);
    let (mut index, mut time_us, mut version) = (0, 0, 0);
    let mut records = Vec::new();
    for (last, row) in rows {
        let (entries, trailer) =
            feed_row::decode_with_trailer(*last, row).context("a row of the feed is garbled")?;
        let is_strict = matches!(trailer.marks.first(), Some((_, Mark::Age(_))));
        let mut marks = trailer.marks.into_iter().peekable();
        for (place, entry) in (0..).zip(entries) {
            while let Some((_, mark)) = marks.next_if(|(before, _)| *before <= place) {
                records.push(match (mark, &entry.change) {
                    (Mark::Spared, FeedChange::Link { list, id2, .. }) => Record::Spared(*list, *id2),
                    (mark, _) => Record::Mark(mark),
                });
            }
            if is_saved(&entry.change, catalog) {
                if let FeedChange::Link { list, .. } = entry.change
                    && is_strict
                    && catalog.inverse_name(list.kind).is_some()
                {
                    let before = std::mem::replace(&mut version, entry.id.version);
                    records.push(Record::Version(version.wrapping_sub(before)));
                }
                changes += 1;
                records.push(Record::Change(entry.change));
            }
        }
        records.extend(marks.map(|(_, mark)| Record::Mark(mark)));
        if !records.is_empty() {
            let step = |from: &mut u64, to: u64| to.wrapping_sub(std::mem::replace(from, to)) as i64;
            let start = Record::Row(step(&mut index, trailer.index), step(&mut time_us, trailer.time_us));
            run = std::iter::once(start)
                .chain(records.drain(..))
                .try_fold(run, |run, it| postcard::to_extend(&it, run))?;
        }
    }
    Ok((run.into(), changes))
}

/// No client can read a list whose type has lost its name, so nothing of it is saved.
fn is_saved(change: &FeedChange, catalog: &Catalog) -> bool {
    let (key, id2) = item_of(change);
    let is_ordering = || Topology::ordering_id_first(key.id, id2).0 == key.id;
    key.is_object()
        || (catalog.name(key.kind).is_some() && (catalog.inverse_name(key.kind).is_none() || is_ordering()))
}

/// Turns the consecutive runs of one shard into events. A run ends with any row, and so may end within a log entry. What a row
/// says of the later ones is therefore kept here, and all else ends with its row.
pub struct Decoder {
    shard: Shard,
    /// The origin of the last [`Mark::Isolated`].
    last_isolated: Option<Origin>,
}

impl Decoder {
    pub fn new(shard: Shard) -> Decoder {
        Decoder { shard, last_isolated: None }
    }

    /// Visits the events of the next run.
    pub fn read(&mut self, mut run: &[u8], mut visit: impl FnMut(Event) -> Result<()>) -> Result<()> {
        let mut own = Origin { shard: self.shard, ..Origin::default() };
        let (mut cause, mut ttl, mut age) = (Cause::default(), None, None);
        let (mut version, mut last_version) = (None, 0u64);
        while !run.is_empty() {
            let record;
            (record, run) = postcard::take_from_bytes(run)?;
            let what = match record {
                Record::Row(index, time_us) => {
                    own.index = own.index.wrapping_add_signed(index);
                    own.time_us = own.time_us.wrapping_add_signed(time_us);
                    (cause, ttl, age) = (Cause::default(), None, None);
                    continue;
                }
                Record::Mark(Mark::Cause(next)) => {
                    cause = next;
                    continue;
                }
                Record::Mark(Mark::Ttl(millis)) => {
                    ttl = Some(millis);
                    continue;
                }
                Record::Mark(Mark::Age(millis)) => {
                    age = Some(millis);
                    continue;
                }
                Record::Version(step) => {
                    last_version = last_version.wrapping_add(step);
                    version = Some(last_version);
                    continue;
                }
                Record::Mark(Mark::Isolated) => {
                    self.last_isolated = cause.origin;
                    What::Mark(Mark::Isolated)
                }
                Record::Mark(mark) => What::Mark(mark),
                Record::Spared(list, id2) => What::Spared(list, id2),
                Record::Change(change) => What::Change {
                    change,
                    ttl: ttl.take(),
                    version: version.take(),
                    is_redone: cause.is_redone,
                },
            };
            visit(Event {
                index: own.index,
                made: Time(own.time_us),
                age,
                pace: 0,
                pauses: 0,
                origin: cause.origin.unwrap_or(own),
                is_isolated: cause.origin.is_some() && cause.origin == self.last_isolated,
                what,
            })?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use liana_model::feed::{FeedEntry, FeedId};
    use liana_model::feed_row::Trailer;
    use liana_model::format::Format;

    use super::*;

    /// A mark or a change, as a shard adds them to its row.
    type Piece = Result<FeedChange, Mark>;

    fn row(index: u64, pieces: &[Piece]) -> (Version, Bytes) {
        let (id, mut entries) = (FeedId { version: 1000 * index, sequence: 0 }, Vec::new());
        let mut trailer = Trailer { index, time_us: id.version, marks: vec![(0, Mark::Age(index))] };
        for piece in pieces.iter().cloned() {
            match piece {
                Ok(change) => entries.push(FeedEntry { id, change }),
                Err(mark) => trailer.marks.push((entries.len() as u32, mark)),
            }
        }
        let row = feed_row::encode(id.version, &mut entries, &mut trailer, Format::EXACT);
        (id.version, postcard::to_stdvec(&row).unwrap().into())
    }

    #[test]
    fn the_events_are_the_same_wherever_the_runs_end() -> Result<()> {
        let mut catalog = Catalog::default();
        catalog.define("likes", Some("fans"), None).unwrap();
        let (user, post) = Topology::ordering_id_first(1, 2);
        let list = Key::list(user, catalog.find(b"likes").unwrap().id);
        let link = || Ok(FeedChange::Link { list, id2: post, time: 5, data: Bytes::new() });
        let put = || Ok(FeedChange::Put { id: 7, kind: "draft".into(), data: Bytes::new() });
        let of_block = |block, is_redone| {
            let origin = Some(Origin { shard: 1, index: 9, time_us: 9, block });
            Err(Mark::Cause(Cause { origin, is_redone }))
        };
        let delete =
            BlockWrite::Object { id: 7, if_version: None, edit: liana_model::command::ObjectEdit::Delete };
        let rows = [
            row(1, &[link(), of_block(1, false), Err(Mark::Isolated)]),
            row(1, &[of_block(1, false), Err(Mark::Ttl(60)), put()]),
            row(
                1,
                &[of_block(1, false), Err(Mark::Spared), link(), of_block(1, true), Err(Mark::Redo(delete))],
            ),
            row(1, &[of_block(1, true), Ok(FeedChange::Delete { id: 7, kind: "draft".into() })]),
            row(1, &[of_block(2, false), link(), of_block(3, false), Err(Mark::Isolated), put()]),
            row(1, &[of_block(3, false), link()]),
            row(2, &[put(), link()]),
        ];
        // Each bit says whether a run ends with that row.
        let events = |ends: usize| {
            let (mut decoder, mut events, mut first) = (Decoder::new(0), Vec::new(), 0);
            for last in (0..rows.len()).filter(|&row| ends >> row & 1 == 1 || row + 1 == rows.len()) {
                let (run, _) = encode(&rows[std::mem::replace(&mut first, last + 1)..=last], &catalog)?;
                decoder.read(&run, |event| {
                    events.push((event.is_isolated, postcard::to_stdvec(&event)?));
                    Ok(())
                })?;
            }
            anyhow::Ok(events)
        };
        let whole = events(0)?;
        assert_eq!((whole.len(), whole.iter().filter(|(is_isolated, _)| *is_isolated).count()), (13, 9));
        for ends in 1..1 << (rows.len() - 1) {
            assert_eq!(events(ends)?, whole, "{ends:b}");
        }
        Ok(())
    }
}
