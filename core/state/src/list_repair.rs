//! Brings the [three kinds of row](super::lists) of a long list back into agreement after damage.
//!
//! A link survives if it is in the list's head, or has its link row. The list is repaired in place and a page at a time,
//! so a list of any length takes little memory. No step drops a surviving link, so the work can be cut short and repeated.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::ops::Range;

use bytes::Bytes;
use liana_engine::{CopyPrefix, RawKey, Result, Space, WriteBatch, decode, keys};
use liana_model::list::{Link, LinkPosition, List};
use liana_model::{Id, Key, TypeId, Version};

use super::list_rows::{Head, LinkTime};
use super::list_tails::Tail;
use super::lists::HEAD_CAPACITY;

/// A page is longer than any head.
const PAGE_ROWS: usize = 256;

pub struct ListRepair<'a> {
    pub prefix: CopyPrefix,
    pub list: Key,
    /// It is written after each step, so that the next step's scans see its changes.
    pub batch: &'a mut WriteBatch,
}

/// The number of some links, and the sum of their positions' hashes, which does not depend on their order.
#[derive(Default, PartialEq)]
struct Tally {
    count: u64,
    sum: u64,
}

impl ListRepair<'_> {
    /// Does nothing to a list whose rows agree. Any other list gets this version. So does a link whose own version is
    /// lost, since it may have been added after a purge that is unfinished, or that the damage has brought back.
    pub fn run(mut self, version: Version) -> Result<()> {
        let row = self.batch.get(self.prefix.item(self.list))?.unwrap_or_default();
        let head = Head::decode(&row);
        if self.is_consistent(&head)? {
            return Ok(());
        }
        let first_time = self.page(self.link_times())?.first().map(|(_, row)| decode::<LinkTime>(row));
        let inverse = first_time.transpose()?.map_or(head.inverse, |first| first.inverse);
        self.restore_rows_from(&head, inverse)?;
        self.for_each_row(self.link_rows(), |repair, key, _| {
            repair.index_link(keys::position_of_link_row(key), version, inverse)
        })?;
        self.for_each_row(self.link_times(), Self::drop_time_without_link)?;
        self.rewrite_head(version, inverse)?;
        self.batch.write()
    }

    fn is_consistent(&self, head: &Head) -> Result<bool> {
        let mut held = head.list.links;
        let mut starts_alike = true;
        let (mut tail, mut ends_alike) = (Tail::decode(head.tail), true);
        let links = self.tally(self.link_rows(), |key, data| {
            let position = keys::position_of_link_row(key);
            starts_alike &= held.next().is_none_or(|link| link == Link { position, data });
            ends_alike &= !tail.covers(position) || tail.positions.pop_front() == Some(position);
            Ok(position)
        })?;
        let times = self.tally(self.link_times(), position_of_link_time)?;
        Ok(starts_alike
            && ends_alike
            && tail.positions.is_empty()
            && !head.list.is_whole()
            && head.list.count == links.count
            && links == times)
    }

    fn restore_rows_from(&mut self, head: &Head, inverse: Option<TypeId>) -> Result<()> {
        for (link, version) in head.links() {
            self.drop_rows_older_than(link.position.id2, version)?;
            let key = self.prefix.link_row(self.list, link.position);
            if self.batch.get(key.clone())?.is_none() {
                self.batch.put(Space::Graph, key, Bytes::copy_from_slice(link.data));
            }
            self.index_link(link.position, version, inverse)?;
        }
        self.batch.write()
    }

    /// Rows whose deletion was lost would give a link its old time and data, and a version that an earlier purge deletes.
    fn drop_rows_older_than(&mut self, id2: Id, version: Version) -> Result<()> {
        let key = self.prefix.link_time(self.list, id2);
        if let Some(stale) = self.batch.load::<LinkTime>(key.clone())?.filter(|found| found.version < version)
        {
            self.batch.delete(
                Space::Graph,
                self.prefix.link_row(self.list, LinkPosition { time: stale.time, id2 }),
            );
            self.batch.delete(Space::Graph, key);
        }
        Ok(())
    }

    /// Gives a link row its link time, or deletes the row if the same link survives at the time that its link time names.
    fn index_link(
        &mut self,
        position: LinkPosition,
        version: Version,
        inverse: Option<TypeId>,
    ) -> Result<()> {
        let key = self.prefix.link_time(self.list, position.id2);
        let link_row = |time| self.prefix.link_row(self.list, LinkPosition { time, ..position });
        match self.batch.load::<LinkTime>(key.clone())? {
            Some(found) if found.time == position.time => {}
            Some(found) if self.batch.get(link_row(found.time))?.is_some() => {
                self.batch.delete(Space::Graph, link_row(position.time));
            }
            _ => self.batch.save(Space::Graph, key, &LinkTime { time: position.time, version, inverse }),
        }
        Ok(())
    }

    fn drop_time_without_link(&mut self, key: &[u8], row: &[u8]) -> Result<()> {
        if self.batch.get(self.prefix.link_row(self.list, position_of_link_time(key, row)?))?.is_none() {
            self.batch.delete(Space::Graph, key.into());
        }
        Ok(())
    }

    fn rewrite_head(&mut self, version: Version, inverse: Option<TypeId>) -> Result<()> {
        let count = self.tally(self.link_rows(), |key, _| Ok(keys::position_of_link_row(key)))?.count;
        let newest = self.page(self.link_rows())?;
        let time_key = |position: LinkPosition| self.prefix.link_time(self.list, position.id2);
        let mut row = Vec::new();
        for (key, data) in &newest {
            let position = keys::position_of_link_row(key);
            let link_version =
                self.batch.load::<LinkTime>(time_key(position))?.map_or(version, |time| time.version);
            let mut head = Head::decode(&row);
            head.inverse = inverse;
            let state = head.list.patched(version, None, Some(Link { position, data }), HEAD_CAPACITY);
            let added = Some((position, link_version));
            if !List::decode(&state).is_whole() {
                let state = List { count, ..List::decode(&state) }.encode();
                self.batch.put(
                    Space::Graph,
                    self.prefix.item(self.list),
                    head.encode_successor(state, None, added),
                );
                return Ok(());
            }
            row = head.encode_successor(state, None, added);
        }
        // The list now fits in its head, so it has no other rows.
        for (key, _) in newest {
            self.batch.delete(Space::Graph, time_key(keys::position_of_link_row(&key)));
            self.batch.delete(Space::Graph, key);
        }
        match count {
            0 => self.batch.delete(Space::Graph, self.prefix.item(self.list)),
            _ => self.batch.put(Space::Graph, self.prefix.item(self.list), row),
        }
        Ok(())
    }

    fn link_rows(&self) -> Range<RawKey> {
        let [rows, _] = self.prefix.link_rows_of(&(self.list..=self.list));
        rows
    }

    fn link_times(&self) -> Range<RawKey> {
        self.prefix.link_times_from(self.list, 0)
    }

    fn tally(
        &self,
        range: Range<RawKey>,
        mut position_of: impl FnMut(&[u8], &[u8]) -> Result<LinkPosition>,
    ) -> Result<Tally> {
        let mut tally = Tally::default();
        let mut outcome = Ok(());
        self.batch.engine().scan(Space::Graph, keys::borrow(&range), &mut |key, row| {
            outcome = position_of(key, row).map(|LinkPosition { time, id2 }| {
                let mut hasher = DefaultHasher::new();
                (time, id2).hash(&mut hasher);
                tally = Tally { count: tally.count + 1, sum: tally.sum.wrapping_add(hasher.finish()) };
            });
            outcome.is_ok()
        })?;
        outcome.map(|()| tally)
    }

    /// Returns the first rows of the range.
    fn page(&self, range: Range<RawKey>) -> Result<Vec<(RawKey, Bytes)>> {
        let mut rows = Vec::new();
        self.batch.engine().scan(Space::Graph, keys::borrow(&range), &mut |key, row| {
            rows.push((key.into(), Bytes::copy_from_slice(row)));
            rows.len() < PAGE_ROWS
        })?;
        Ok(rows)
    }

    fn for_each_row(
        &mut self,
        mut range: Range<RawKey>,
        mut visit: impl FnMut(&mut Self, &[u8], &[u8]) -> Result<()>,
    ) -> Result<()> {
        loop {
            let page = self.page(range.clone())?;
            let Some((last, _)) = page.last() else { return Ok(()) };
            range.start = last.iter().copied().chain([0]).collect();
            page.iter().try_for_each(|(key, row)| visit(self, key, row))?;
            self.batch.write()?;
        }
    }
}

fn position_of_link_time(key: &[u8], row: &[u8]) -> Result<LinkPosition> {
    Ok(LinkPosition { time: decode::<LinkTime>(row)?.time, id2: keys::id2_of_link_time(key) })
}
