//! Makes a damaged copy consistent again, without the rows that cannot be read.
//!
//! An object or a short list is one row, so it either survives whole or is gone. A long list has a head and two
//! rows for each link, and damage can leave those at odds. Each long list near the damage is therefore written
//! again from the links that can still be read. In a copy that could not be verified, that is every long list.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Range, RangeInclusive};

use bytes::Bytes;
use liana_model::cluster::Topology;
use liana_model::command::LinkAssignment;
use liana_model::list::{LinkPosition, List};
use liana_model::object::Object;
use liana_model::{Id, Key, TypeId, Version};

use super::StateMachine;
use super::list_rows::{Head, LinkTime};
use crate::engine::{CopyPrefix, RawKey, Read, ReadableRows, Result, Space, WriteBatch, decode, keys};

impl StateMachine {
    /// The highest version in the copy. If the row that records it is missing or may be stale, every item is read.
    pub fn latest_version(&self, rows: &ReadableRows, is_unverified: bool) -> Result<Version> {
        let mut latest = self.watermark().version;
        if is_unverified || latest == 0 {
            let heads = self.prefix.items_from(Key::object(0));
            rows.scan(Space::Graph, keys::borrow(&heads), &mut |row, head| {
                let version = if keys::item_of_row(row).is_object() {
                    Object::decode(head).map_or(0, |object| object.version)
                } else {
                    List::decode(head).version
                };
                latest = latest.max(version);
                true
            })?;
        }
        Ok(latest)
    }

    /// Deletes the unreadable ranges, and writes the affected lists again, with `version` as their version.
    pub fn salvage(
        &mut self,
        rows: &ReadableRows,
        is_unverified: bool,
        version: Version,
        topology: &Topology,
        batch: &mut WriteBatch,
    ) -> Result<()> {
        let prefix = self.prefix;
        let mut affected = BTreeSet::new();
        if is_unverified {
            let every_list = Key::list(0, 0)..=Key::list(Id::MAX, u16::MAX);
            find_long_lists(rows, prefix, &every_list, &mut affected)?;
        }
        for range in rows.skipped_in(Space::Graph, &prefix.all()) {
            find_long_lists_near(rows, prefix, &range, &mut affected)?;
            batch.clear(Space::Graph, range);
        }
        for &list in &affected {
            batch.delete(Space::Graph, prefix.item(list));
            for range in prefix.link_rows_of(&(list..=list)) {
                batch.clear(Space::Graph, range);
            }
        }
        let mut changes = Vec::new();
        let mut applier = self.applier(topology, batch, &mut changes);
        for list in affected {
            let SurvivingList { inverse, links } = read_surviving_list(rows, prefix, list)?;
            for (LinkPosition { time, id2 }, (data, link_version)) in links {
                let assignment = LinkAssignment { list, inverse, id2, value: Some((time, data)) };
                applier.set_or_remove_link_with_version(assignment, version, link_version)?;
                applier.changes.clear();
            }
        }
        Ok(())
    }
}

/// Adds the long lists that may have had a row in the unreadable range.
fn find_long_lists_near(
    rows: &ReadableRows,
    prefix: CopyPrefix,
    unreadable: &Range<RawKey>,
    found: &mut BTreeSet<Key>,
) -> Result<()> {
    fail::fail_point!("salvage-skips-long-lists", |_| Ok(()));
    for lists in prefix.items_in(unreadable).into_iter().chain(prefix.long_lists_in(unreadable)) {
        find_long_lists(rows, prefix, &lists, found)?;
    }
    Ok(())
}

/// Adds the long lists in a range of items. Any of a long list's three kinds of row may be the only kind that is left.
fn find_long_lists(
    rows: &ReadableRows,
    prefix: CopyPrefix,
    lists: &RangeInclusive<Key>,
    found: &mut BTreeSet<Key>,
) -> Result<()> {
    let heads = prefix.heads_of(lists);
    rows.scan(Space::Graph, keys::borrow(&heads), &mut |row, head| {
        let key = keys::item_of_row(row);
        if !key.is_object() && !List::decode(head).is_whole() {
            found.insert(key);
        }
        true
    })?;
    for range in prefix.link_rows_of(lists) {
        rows.scan(Space::Graph, keys::borrow(&range), &mut |row, _| {
            found.insert(keys::item_of_row(row));
            true
        })?;
    }
    Ok(())
}

/// What can still be read of a long list.
struct SurvivingList {
    inverse: Option<TypeId>,
    /// Each link's data and version. A link whose version is lost has version 0, so any purge deletes it.
    links: BTreeMap<LinkPosition, (Bytes, Version)>,
}

/// A link survives if it is in the list's head, or has its link row.
fn read_surviving_list(rows: &ReadableRows, prefix: CopyPrefix, list: Key) -> Result<SurvivingList> {
    let row = rows.get(Space::Graph, &prefix.item(list))?.unwrap_or_default();
    let head = Head::decode(&row);
    let mut inverse = head.inverse;
    let mut links: BTreeMap<_, _> =
        head.links().map(|(link, version)| (link.position, (row.slice_ref(link.data), version))).collect();
    let range = prefix.link_rows_after(list, LinkPosition::TOP);
    rows.scan(Space::Graph, keys::borrow(&range), &mut |row, data| {
        links.entry(keys::position_of_link_row(row)).or_default().0 = Bytes::copy_from_slice(data);
        true
    })?;
    for (position, (_, version)) in &mut links {
        if let Some(row) = rows.get(Space::Graph, &prefix.link_time(list, position.id2))? {
            let link_time: LinkTime = decode(&row)?;
            *version = link_time.version;
            inverse = link_time.inverse;
        }
    }
    Ok(SurvivingList { inverse, links })
}
