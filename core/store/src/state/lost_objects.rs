//! Restores objects from the change feed, so that a recovery decides the conditions in the end of a log as they first were.
//!
//! A missing table leaves no trace in an unverified copy: its objects look as if they had never existed, or have older
//! versions. The feed has the whole of each object that was written lately. It is trusted only if it has exactly the entries
//! that the counters say, since a lost entry may have deleted or replaced the object.

use std::collections::{BTreeMap, BTreeSet};

use liana_model::block::BlockWrite;
use liana_model::command::{Command, Operation};
use liana_model::feed::{FeedChange, FeedEntry, FeedId};
use liana_model::object::Object;
use liana_model::{Id, Key, Version};

use super::{EntryPayload, StateMachine, feed_row};
use crate::engine::{Read, ReadableRows, Result, Space, WriteBatch, keys};

impl EntryPayload {
    /// The objects that the entry's writes name, alone or in a block. No other object can decide a condition.
    pub fn named_objects(&self) -> Vec<Id> {
        let object_of = |write: &BlockWrite| match *write {
            BlockWrite::Object { id, .. } => Some(id),
            _ => None,
        };
        let mut ids = Vec::new();
        for command in &self.commands {
            let Command::Write(write) = command else { continue };
            match &write.operation {
                Operation::Object { id, .. } => ids.push(*id),
                Operation::Block(block) => ids.extend(block.0.iter().filter_map(object_of)),
                Operation::Fenced { write, .. } => ids.extend(object_of(write)),
                _ => {}
            }
        }
        ids
    }
}

impl StateMachine {
    /// Restores those of the objects whose rows are missing, or are older than the feed says. Must follow the
    /// [salvage](StateMachine::salvage), which clears the unreadable ranges.
    pub fn restore_from_feed(
        &self,
        rows: &ReadableRows,
        ids: &BTreeSet<Id>,
        batch: &mut WriteBatch,
    ) -> Result<()> {
        if ids.is_empty() {
            return Ok(());
        }
        for (id, entry) in self.last_changes(rows, ids)? {
            let FeedChange::Put { kind, data, .. } = &entry.change else { continue };
            let (key, version) = (self.prefix.item(Key::object(id)), entry.id.version);
            let stored = rows.get(Space::Graph, &key)?.unwrap_or_default();
            if Object::decode(&stored).is_none_or(|stored| stored.version < version) {
                batch.put(Space::Graph, key, Object { version, kind, data }.encode());
            }
        }
        Ok(())
    }

    /// The feed's last entry for each of the objects. There are none unless the feed is complete, and ends where the
    /// counters do.
    fn last_changes(&self, rows: &ReadableRows, ids: &BTreeSet<Id>) -> Result<BTreeMap<Id, FeedEntry>> {
        let info = self.feed_info();
        let end = FeedId { version: Version::MAX, sequence: 0 };
        let range = self.prefix.feed_rows(info.trimmed_through, end);
        let (mut changes, mut length, mut last) = (BTreeMap::new(), 0, info.trimmed_through);
        rows.scan(Space::Feed, keys::borrow(&range), &mut |key, row| {
            // A row that cannot be decoded is missing from the count.
            for entry in feed_row::decode(key, row).unwrap_or_default() {
                (length, last) = (length + 1, entry.id);
                if let FeedChange::Put { id, .. } | FeedChange::Delete { id, .. } = entry.change
                    && ids.contains(&id)
                {
                    changes.insert(id, entry);
                }
            }
            true
        })?;
        Ok(if (length, last) == (info.length, info.last) { changes } else { BTreeMap::new() })
    }
}
