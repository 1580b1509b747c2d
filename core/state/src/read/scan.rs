//! Reads all of a shard, in pages of bounded size.

use std::fmt;

use bytes::Bytes;
use liana_engine::{CopyPrefix, Result, Space, keys};
use liana_model::list::{Link, LinkPosition, Links, List};
use liana_model::purge::PurgeTarget;
use liana_model::scan::{Cursor, Page};
use liana_model::{Id, Key, MAX_NUMBER, expiry};

use super::items::Reader;
use crate::Purges;
use crate::list_rows::Head;
use crate::purges::is_newer_than_purge;

/// A page ends once it has this many items and links, or this many bytes.
const PAGE_ENTRIES: usize = 4096;
const PAGE_BYTES: usize = 512 << 10;

/// A shard as it was just after one entry of its log.
#[derive(Clone)]
pub struct ShardView {
    reader: Reader,
    prefix: CopyPrefix,
}

#[derive(Default)]
struct PageSize {
    entries: usize,
    bytes: usize,
}

impl PageSize {
    /// Counts an item or a link, and returns whether the page has room for more.
    fn add(&mut self, bytes: usize) -> bool {
        self.entries += 1;
        self.bytes += bytes;
        self.has_room()
    }

    fn has_room(&self) -> bool {
        self.entries < PAGE_ENTRIES && self.bytes < PAGE_BYTES
    }
}

impl ShardView {
    pub fn new(reader: Reader, prefix: CopyPrefix) -> ShardView {
        ShardView { reader, prefix }
    }

    /// Reads one page of items, in order of their keys. A long list may be spread over several pages.
    pub fn page(&self, from: Cursor) -> Result<Page> {
        let (heads, mut next) = self.heads(from.key)?;
        let mut items = Vec::new();
        let mut size = PageSize::default();
        for (key, head) in heads {
            if !size.has_room() {
                next = Some(Cursor::at(key));
                break;
            }
            if key.is_object() {
                size.add(head.len());
                items.push((key, self.with_time_left(head)?));
                continue;
            }
            let after = if key == from.key { from.after } else { LinkPosition::TOP };
            let (state, stopped_at) = self.links(key, Head::decode(&head).list, after, &mut size)?;
            items.push((key, state));
            if let Some(after) = stopped_at {
                next = Some(Cursor { key, after });
                break;
            }
        }
        Ok(Page::new(items, next))
    }

    /// Reads one page of the links that unfinished purges have yet to delete. The cursor's id2 is the first to look at.
    pub fn purged_links(&self, from: Cursor) -> Result<Page> {
        let mut purges: Vec<_> =
            Purges::read(&*self.reader.view, self.prefix)?.unfinished.into_iter().collect();
        purges.retain(|(_, purge)| purge.target.id >= from.key.id);
        purges.sort_by_key(|&(version, purge)| (purge.target.id, version));
        let mut items = Vec::new();
        let mut room = PAGE_ENTRIES;
        for of_id in purges.chunk_by(|(_, a), (_, b)| a.target.id == b.target.id) {
            let id = of_id[0].1.target.id;
            for (kind, _) in self.reader.lists_of(self.prefix, PurgeTarget { id, kind: None })? {
                let key = Key::list(id, kind.id);
                let newest =
                    of_id.iter().rfind(|(_, purge)| purge.target.kind.is_none_or(|it| it == kind.id));
                let Some(&(purge, _)) = newest.filter(|_| key >= from.key) else { continue };
                let first_id =
                    if key == from.key && from.after != LinkPosition::TOP { from.after.id2 } else { 0 };
                let mut links = self.reader.link_versions(self.prefix, key, first_id, room + 1)?;
                let next = if links.len() > room { links.pop() } else { None };
                room -= links.len();
                links.retain(|&(_, version)| !is_newer_than_purge(version, purge));
                items.push((key, list_of_ids(links.iter().rev().map(|&(id2, _)| id2))));
                if let Some((id2, _)) = next {
                    return Ok(Page::new(items, Some(Cursor { key, after: LinkPosition { time: 0, id2 } })));
                }
            }
        }
        Ok(Page::new(items, None))
    }

    /// A deadline means nothing outside its shard. An object that is overdue has a millisecond left.
    fn with_time_left(&self, row: Bytes) -> Result<Bytes> {
        let (Some(deadline), state) = expiry::split(&row) else { return Ok(row) };
        let age = crate::AppliedState::load(&*self.reader.view, self.prefix)?.watermark.age;
        Ok(expiry::join(deadline.saturating_sub(age).clamp(1, MAX_NUMBER), age, state).into())
    }

    /// At most a page's worth of objects and list heads, and the cursor at which the rest start.
    #[allow(clippy::type_complexity)]
    fn heads(&self, from: Key) -> Result<(Vec<(Key, Bytes)>, Option<Cursor>)> {
        let range = self.prefix.items_from(from);
        let mut size = PageSize::default();
        let mut heads = Vec::new();
        let mut next = None;
        self.reader.view.scan(Space::Graph, keys::borrow(&range), &mut |key, head| {
            if size.has_room() {
                let item = keys::item_of_row(key);
                size.add(head.len());
                // A head's own links take room too, so any further heads would be read in vain.
                if !item.is_object() && item != from {
                    size.entries += Head::decode(head).list.links.count();
                }
                heads.push((item, Bytes::copy_from_slice(head)));
            } else {
                next = Some(Cursor::at(keys::item_of_row(key)));
            }
            next.is_none()
        })?;
        Ok((heads, next))
    }

    /// Returns a list's links after a position, and the position at which it stopped if the page filled up. It reads
    /// the links that exist, whatever the list's count says, so that a check can compare the two.
    fn links(
        &self,
        key: Key,
        list: List,
        after: LinkPosition,
        size: &mut PageSize,
    ) -> Result<(Bytes, Option<LinkPosition>)> {
        let mut bytes = Vec::new();
        let mut held = 0;
        let mut stopped_at = None;
        // The list itself counts as an entry of the page.
        size.add(0);
        let mut take = |link: Link| {
            link.encode(&mut bytes);
            held += 1;
            if !size.add(link.data.len()) {
                stopped_at = Some(link.position);
            }
            stopped_at.is_none()
        };
        if list.links.filter(|link| link.position > after).all(&mut take) && !list.is_whole() {
            let after = list.links.last().map_or(after, |link| link.position.max(after));
            self.reader.scan_links(self.prefix, key, after, take)?;
        }
        Ok((List { held, links: Links(&bytes), ..list }.encode().into(), stopped_at))
    }
}

/// The state of a list whose links have only these ids, which must be in descending order.
fn list_of_ids(ids: impl ExactSizeIterator<Item = Id>) -> Bytes {
    let count = ids.len() as u64;
    let mut bytes = Vec::new();
    ids.for_each(|id2| Link { position: LinkPosition { time: 0, id2 }, data: &[] }.encode(&mut bytes));
    List { version: 1, count, held: count, links: Links(&bytes) }.encode().into()
}

impl fmt::Debug for ShardView {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.prefix.fmt(formatter)
    }
}
