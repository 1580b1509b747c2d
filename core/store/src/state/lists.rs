//! How a list is stored.
//!
//! A list's *head* is one row that holds its version, its count and its newest links, in the format that the caches
//! use. So most cache misses are one lookup. Most lists fit in their head, and have no other rows.
//!
//! Exactly while a list is too long for its head, each of its links also has two rows of its own:
//!
//! - A *link row* holds the link's data. Its key has the time and id2, so the rows sort in list order.
//! - A *link time* holds the link's time. Its key has only id2, so it is the index by which a write finds the link row.

use bytes::Bytes;
use liana_model::change::{Change, Effect};
use liana_model::command::LinkAssignment;
use liana_model::feed::FeedChange;
use liana_model::list::{Capacity, Link, LinkPosition, List};
use liana_model::{Id, Key, Version};

use super::applier::Applier;
use crate::engine::Result;

/// A head holds no more than this, since every write to the list rewrites it.
const HEAD_CAPACITY: Capacity = Capacity { links: 64, bytes: 4 << 10 };

impl Applier<'_> {
    pub fn list_version(&self, list: Key) -> Result<Version> {
        Ok(List::decode(&self.head(list)?).version)
    }

    /// The link's time and data.
    pub fn find_link(&self, list: Key, id2: Id) -> Result<Option<(u64, Bytes)>> {
        let head = self.head(list)?;
        let Some(position) = self.position(list, &List::decode(&head), id2)? else { return Ok(None) };
        let data = match List::decode(&head).links.find(|link| link.position == position) {
            Some(link) => head.slice_ref(link.data),
            None => self.rows.get(self.prefix.link_row(list, position))?.unwrap_or_default(),
        };
        Ok(Some((position.time, data)))
    }

    /// Sets or removes one link, and returns whether the link existed before. Removing a link that is absent changes
    /// nothing.
    pub fn assign(
        &mut self,
        LinkAssignment { list: key, id2, value }: LinkAssignment,
        version: Version,
    ) -> Result<bool> {
        let head = self.head(key)?;
        let old = List::decode(&head);
        let removed = self.position(key, &old, id2)?;
        let added = value.map(|(time, data)| (LinkPosition { time, id2 }, data));
        if removed.is_none() && added.is_none() {
            return Ok(false);
        }
        let link = added.as_ref().map(|(position, data)| Link { position: *position, data });
        let state = old.patched(version, removed, link, HEAD_CAPACITY);
        self.update_rows(key, &old, List::decode(&state).is_whole(), removed, link);
        self.rows.put(self.prefix.item(key), state);
        let feed_change = match &added {
            Some((position, data)) => {
                FeedChange::Link { list: key, id2, time: position.time, data: data.clone() }
            }
            None => FeedChange::Unlink { list: key, id2 },
        };
        self.record_in_feed(version, feed_change);
        self.changes.push(Change {
            key,
            version,
            effect: Effect::List { follows: old.version, removed, added },
        });
        Ok(removed.is_some())
    }

    fn head(&self, list: Key) -> Result<Bytes> {
        Ok(self.rows.get(self.prefix.item(list))?.unwrap_or_default())
    }

    /// Where the link to `id2` is in the list, if it exists.
    fn position(&self, key: Key, list: &List, id2: Id) -> Result<Option<LinkPosition>> {
        match list.links.map(|link| link.position).find(|position| position.id2 == id2) {
            None if !list.is_whole() => {
                Ok(self.rows.load(self.prefix.link_time(key, id2))?.map(|time| LinkPosition { time, id2 }))
            }
            found => Ok(found),
        }
    }

    /// Keeps the link rows in step with the head. `old` is the head before the write, and `now_fits` says whether the
    /// whole list fits in the head after it.
    fn update_rows(
        &mut self,
        key: Key,
        old: &List,
        now_fits: bool,
        removed: Option<LinkPosition>,
        added: Option<Link>,
    ) {
        match (old.is_whole(), now_fits) {
            (true, true) => return,
            (true, false) => old.links.for_each(|link| self.put_row(key, link)),
            (false, true) => old.links.for_each(|link| self.delete_row(key, link.position)),
            (false, false) => {}
        }
        if let Some(position) = removed {
            self.delete_row(key, position);
        }
        if !now_fits && let Some(link) = added {
            self.put_row(key, link);
        }
    }

    fn put_row(&mut self, list: Key, Link { position, data }: Link) {
        self.rows.put(self.prefix.link_row(list, position), Bytes::copy_from_slice(data));
        self.rows.save(self.prefix.link_time(list, position.id2), &position.time);
    }

    fn delete_row(&mut self, list: Key, position: LinkPosition) {
        self.rows.delete(self.prefix.link_row(list, position));
        self.rows.delete(self.prefix.link_time(list, position.id2));
    }
}
