//! Makes a damaged copy consistent again, without the rows that cannot be read.
//!
//! An object or a short list is one row, so it either survives whole or is gone. A long list has a head and two
//! rows for each link, and damage can leave those at odds. Each long list near the damage is therefore written
//! again from the links that can still be read. In a copy that could not be verified, that is every long list.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use bytes::Bytes;
use liana_model::cluster::Topology;
use liana_model::command::LinkAssignment;
use liana_model::list::{LinkPosition, List};
use liana_model::object::Object;
use liana_model::{Id, Key, Version};

use super::Machine;
use crate::engine::{CopyPrefix, Draft, Read, ReadableRows, Result, Space, keys};

impl Machine {
    /// The highest version in the copy. If the row that records it is missing or may be stale, every item is read.
    pub fn latest_version(&self, rows: &ReadableRows, is_unverified: bool) -> Result<Version> {
        let mut latest = self.watermark().version;
        if is_unverified || latest == 0 {
            let heads = self.area.items_from(Key::object(0));
            rows.scan(Space::Graph, &heads.start[..]..&heads.end[..], &mut |row, head| {
                latest = latest.max(match keys::key_of_row(row).is_object() {
                    true => Object::decode(head).map_or(0, |object| object.version),
                    false => List::decode(head).version,
                });
                true
            })?;
        }
        Ok(latest)
    }

    /// The lists that are written again get `version`.
    pub fn salvage(
        &mut self,
        rows: &ReadableRows,
        is_unverified: bool,
        version: Version,
        topology: &Topology,
        draft: &mut Draft,
    ) -> Result<()> {
        let area = self.area;
        let mut affected = BTreeSet::new();
        if is_unverified {
            let every_list = Key::list(0, 0)..=Key::list(Id::MAX, u16::MAX);
            find_long_lists(rows, area, &every_list, &mut affected)?;
        }
        for range in rows.skipped_in(Space::Graph, &area.all()) {
            for lists in area.items_in(&range).into_iter().chain(area.long_lists_in(&range)) {
                find_long_lists(rows, area, &lists, &mut affected)?;
            }
            draft.clear(Space::Graph, range);
        }
        for &list in &affected {
            draft.delete(Space::Graph, area.item(list));
            for range in area.link_rows_of(&(list..=list)) {
                draft.clear(Space::Graph, range);
            }
        }
        let mut changes = Vec::new();
        let mut writer = self.writer(topology, draft, &mut changes);
        for list in affected {
            for (LinkPosition { time, id2 }, data) in readable_links(rows, area, list)? {
                writer.assign(LinkAssignment { list, id2, value: Some((time, data)) }, version)?;
                writer.changes.clear();
            }
        }
        Ok(())
    }
}

/// Any of a long list's three kinds of row may be the only one that is left.
fn find_long_lists(
    rows: &ReadableRows,
    area: CopyPrefix,
    lists: &RangeInclusive<Key>,
    found: &mut BTreeSet<Key>,
) -> Result<()> {
    let heads = area.heads_of(lists);
    rows.scan(Space::Graph, &heads.start[..]..&heads.end[..], &mut |row, head| {
        let key = keys::key_of_row(row);
        if !key.is_object() && !List::decode(head).is_whole() {
            found.insert(key);
        }
        true
    })?;
    for range in area.link_rows_of(lists) {
        rows.scan(Space::Graph, &range.start[..]..&range.end[..], &mut |row, _| {
            found.insert(keys::key_of_row(row));
            true
        })?;
    }
    Ok(())
}

fn readable_links(rows: &ReadableRows, area: CopyPrefix, list: Key) -> Result<BTreeMap<LinkPosition, Bytes>> {
    let head = rows.get(Space::Graph, &area.item(list))?.unwrap_or_default();
    let in_head = List::decode(&head).links.map(|link| (link.position, Bytes::copy_from_slice(link.data)));
    let mut links: BTreeMap<_, _> = in_head.collect();
    let range = area.rows_after(list, LinkPosition::TOP);
    rows.scan(Space::Graph, &range.start[..]..&range.end[..], &mut |row, data| {
        links.insert(keys::position_of_row(row), Bytes::copy_from_slice(data));
        true
    })?;
    Ok(links)
}
