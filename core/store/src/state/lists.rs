//! How a list is kept.
//!
//! Its *head* is a state like those in the caches, so most fills are one lookup. Most lists fit in
//! their head, and have nothing else. Exactly while a list does not, each of its links also has a
//! *row*, in list order, and a *time* under its id2.

use bytes::Bytes;
use liana_model::change::{Change, Effect};
use liana_model::command::LinkAssignment;
use liana_model::list::{Capacity, Link, LinkPosition, List};
use liana_model::{Id, Key, Version};

use super::writer::Writer;
use crate::engine::Result;

const HEAD: Capacity = Capacity { links: 64, bytes: 4 << 10 };

impl Writer<'_> {
    pub fn list_version(&self, list: Key) -> Result<Version> {
        Ok(List::decode(&self.head(list)?).version)
    }

    /// The link's time and data.
    pub fn find_link(&self, list: Key, id2: Id) -> Result<Option<(u64, Bytes)>> {
        let head = self.head(list)?;
        let Some(position) = self.position(list, &List::decode(&head), id2)? else { return Ok(None) };
        let data = match List::decode(&head).links.find(|link| link.position == position) {
            Some(link) => head.slice_ref(link.data),
            None => self.rows.get(self.area.row(list, position))?.unwrap_or_default(),
        };
        Ok(Some((position.time, data)))
    }

    /// Returns whether the link was there before. Removing one that was not changes nothing.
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
        let state = old.patched(version, removed, link, HEAD);
        self.update_rows(key, &old, List::decode(&state).is_whole(), removed, link);
        self.rows.put(self.area.item(key), state);
        self.changes.push(Change {
            key,
            version,
            effect: Effect::List { follows: old.version, removed, added },
        });
        Ok(removed.is_some())
    }

    fn head(&self, list: Key) -> Result<Bytes> {
        Ok(self.rows.get(self.area.item(list))?.unwrap_or_default())
    }

    fn position(&self, key: Key, list: &List, id2: Id) -> Result<Option<LinkPosition>> {
        match list.links.map(|link| link.position).find(|position| position.id2 == id2) {
            None if !list.is_whole() => {
                Ok(self.rows.load(self.area.time(key, id2))?.map(|time| LinkPosition { time, id2 }))
            }
            found => Ok(found),
        }
    }

    fn update_rows(
        &mut self,
        key: Key,
        old: &List,
        fits: bool,
        removed: Option<LinkPosition>,
        added: Option<Link>,
    ) {
        match (old.is_whole(), fits) {
            (true, true) => return,
            (true, false) => old.links.for_each(|link| self.put_row(key, link)),
            (false, true) => old.links.for_each(|link| self.delete_row(key, link.position)),
            (false, false) => {}
        }
        if let Some(position) = removed {
            self.delete_row(key, position);
        }
        if let Some(link) = added.filter(|_| !fits) {
            self.put_row(key, link);
        }
    }

    fn put_row(&mut self, list: Key, Link { position, data }: Link) {
        self.rows.put(self.area.row(list, position), Bytes::copy_from_slice(data));
        self.rows.save(self.area.time(list, position.id2), &position.time);
    }

    fn delete_row(&mut self, list: Key, position: LinkPosition) {
        self.rows.delete(self.area.row(list, position));
        self.rows.delete(self.area.time(list, position.id2));
    }
}
