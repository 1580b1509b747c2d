//! How a list is stored.
//!
//! A list's *head* is one row that holds its version, its count and its newest links, in the format that the caches
//! use. So most cache misses are one lookup. Most lists fit in their head, and have no other rows.
//!
//! Exactly while a list is too long for its head, each of its links also has two rows of its own:
//!
//! - A *link row* holds the link's data. Its key has the time and id2, so the rows sort in list order.
//! - A *link time* holds the link's time. Its key has only id2, so it is the index by which a write finds the link row.
//!
//! The head and the link times also hold each link's version. [`super::list_rows`] has their formats.

use bytes::Bytes;
use liana_engine::Result;
use liana_model::change::{Change, Effect};
use liana_model::command::LinkAssignment;
use liana_model::feed::FeedChange;
use liana_model::list::{Capacity, Link, LinkPosition, List};
use liana_model::{Id, Key, TypeId, Version};

use super::applier::Applier;
use super::list_rows::{Head, LinkTime, with_tail};
use super::list_tails::Tail;

/// A head holds no more than this, since every write to the list rewrites it.
pub const HEAD_CAPACITY: Capacity = Capacity { links: 64, bytes: 4 << 10 };
/// What each link that `KEEP` or a replacement deletes adds to its entry's cost.
pub(super) const COST_PER_DELETED_LINK: usize = 128;

impl Applier<'_> {
    pub fn list_version(&self, list: Key) -> Result<Version> {
        Ok(List::decode(&self.head(list)?).version)
    }

    pub fn list_length(&self, list: Key) -> Result<u64> {
        Ok(List::decode(&self.head(list)?).count)
    }

    /// The link's time and data.
    pub fn find_link(&self, list: Key, id2: Id) -> Result<Option<(u64, Bytes)>> {
        let row = self.head(list)?;
        let head = Head::decode(&row);
        let Some((position, _)) = self.locate(list, &head, id2)? else { return Ok(None) };
        let data = match head.links().find(|(link, _)| link.position == position) {
            Some((link, _)) => row.slice_ref(link.data),
            None => self.rows.get(self.prefix.link_row(list, position))?.unwrap_or_default(),
        };
        Ok(Some((position.time, data)))
    }

    /// The version of the write that last set the link, if the link exists.
    pub fn link_version(&self, list: Key, id2: Id) -> Result<Option<Version>> {
        Ok(self.locate(list, &Head::decode(&self.head(list)?), id2)?.map(|(_, version)| version))
    }

    /// Sets or removes one link, and returns whether the link existed before. Removing a link that is absent changes
    /// nothing.
    pub fn set_or_remove_link(&mut self, assignment: LinkAssignment, version: Version) -> Result<bool> {
        self.write_link(assignment, version, version)
    }

    /// As [`Applier::set_or_remove_link`], but a link that exists keeps the version by which purges judge it.
    pub fn repair_link(&mut self, assignment: LinkAssignment, version: Version) -> Result<bool> {
        let link_version = self.link_version(assignment.list, assignment.id2)?.unwrap_or(version);
        self.write_link(assignment, version, link_version)
    }

    fn write_link(
        &mut self,
        assignment: LinkAssignment,
        version: Version,
        link_version: Version,
    ) -> Result<bool> {
        let LinkAssignment { list: key, inverse, id2, value } = assignment;
        self.end_watch(key, id2);
        let row = self.head(key)?;
        let mut old = Head::decode(&row);
        old.inverse = inverse;
        let removed = self.locate(key, &old, id2)?.map(|(position, _)| position);
        let added = value.map(|(time, data)| (LinkPosition { time, id2 }, data));
        if removed.is_none() && added.is_none() {
            return Ok(false);
        }
        self.note_type_used(key.kind)?;
        let mut tail = Tail::decode(old.tail);
        tail.patch(removed, added.as_ref().map(|(position, _)| *position));
        if added.is_some() && link_version == version {
            self.mark_if_spared(key.id);
        }
        self.record_in_feed(version, feed_change(key, id2, &added));
        let head = self.change_list(key, &old, removed, added, (version, link_version));
        self.rows.put(self.prefix.item(key), with_tail(head, &tail));
        Ok(removed.is_some())
    }

    /// Changes the link rows and tells the caches. Returns the new head, which the caller must save.
    pub(super) fn change_list(
        &mut self,
        key: Key,
        old: &Head,
        removed: Option<LinkPosition>,
        added: Option<(LinkPosition, Bytes)>,
        (version, link_version): (Version, Version),
    ) -> Vec<u8> {
        let link = added.as_ref().map(|(position, data)| Link { position: *position, data });
        let state =
            old.list.patched_with_room(version, removed, link, HEAD_CAPACITY, old.next_trailer_bytes());
        self.update_rows(
            key,
            old,
            List::decode(&state).is_whole(),
            removed,
            added.clone().map(|(position, data)| (position, data, link_version)),
        );
        let head = old.encode_successor(state, removed, link.map(|link| (link.position, link_version)));
        self.tell_caches(Change {
            key,
            version,
            effect: Effect::List { follows: old.list.version, removed, added },
        });
        head
    }

    pub(crate) fn head(&self, list: Key) -> Result<Bytes> {
        Ok(self.rows.get(self.prefix.item(list))?.unwrap_or_default())
    }

    /// Where the link to `id2` is in the list, and the link's version, if it exists.
    pub(crate) fn locate(&self, key: Key, head: &Head, id2: Id) -> Result<Option<(LinkPosition, Version)>> {
        if let Some((link, version)) = head.links().find(|(link, _)| link.position.id2 == id2) {
            return Ok(Some((link.position, version)));
        }
        if head.list.is_whole() {
            return Ok(None);
        }
        let row = self.rows.load(self.prefix.link_time(key, id2))?;
        Ok(row.map(|LinkTime { time, version, .. }| (LinkPosition { time, id2 }, version)))
    }

    /// Keeps the link rows in step with the head. `old` is the head before the write, and `now_fits` says whether the
    /// whole list fits in the head after it.
    fn update_rows(
        &mut self,
        key: Key,
        old: &Head,
        now_fits: bool,
        removed: Option<LinkPosition>,
        added: Option<(LinkPosition, Bytes, Version)>,
    ) {
        match (old.list.is_whole(), now_fits) {
            (true, true) => return,
            (true, false) => old.links().for_each(|(link, version)| {
                self.put_row(key, old.inverse, (link.position, Bytes::copy_from_slice(link.data), version))
            }),
            (false, true) => old.links().for_each(|(link, _)| self.delete_row(key, link.position)),
            (false, false) => {}
        }
        if let Some(position) = removed {
            self.delete_row(key, position);
        }
        if !now_fits && let Some(link) = added {
            self.put_row(key, old.inverse, link);
        }
    }

    fn put_row(&mut self, list: Key, inverse: Option<TypeId>, link: (LinkPosition, Bytes, Version)) {
        let (position, data, version) = link;
        self.rows.put(self.prefix.link_row(list, position), data);
        self.rows.save(
            self.prefix.link_time(list, position.id2),
            &LinkTime { time: position.time, version, inverse },
        );
    }

    fn delete_row(&mut self, list: Key, position: LinkPosition) {
        self.rows.delete(self.prefix.link_row(list, position));
        self.rows.delete(self.prefix.link_time(list, position.id2));
    }
}

pub(super) fn feed_change(list: Key, id2: Id, added: &Option<(LinkPosition, Bytes)>) -> FeedChange {
    match added {
        Some((position, data)) => FeedChange::Link { list, id2, time: position.time, data: data.clone() },
        None => FeedChange::Unlink { list, id2 },
    }
}
