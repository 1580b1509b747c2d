//! What lets a region that is cut off go on answering misses, though its follower is ahead of its replica.
//!
//! While a shard's stream comes from another region, the follower's watermark runs ahead of the near replica's. If
//! the WAN then fails, that replica can give it no stream, since a watermark never falls. But promises 2 and 8 forbid
//! the replica's answer only for an item that the reader may have seen newer. So a *detour* notes the items that anyone
//! may have, and each connection those that it was [shown](crate::shown). A read is refused only if both have its item.

use std::collections::BTreeMap;

use liana_graph::change::Change;
use liana_graph::filter::Filter;
use liana_graph::{Id, Key, ShardId, Version};

use crate::job::Read;
use crate::shown::{Name, version_of};

/// For each detour. A filter that fills up forbids more than it must, and never less.
const FILTER_BYTES: usize = 16 << 10;

const GROUPS: usize = 1024;

/// No client has been shown, or told of, a version above `since` of any item, unless the item or its id is in `newer`.
/// Even then, none is above the `newest` of its group, which spares a replica that has caught up with most of them.
struct Detour {
    since: Version,
    newer: Filter,
    newest: Vec<Version>,
}

impl Detour {
    fn new(since: Version) -> Detour {
        Detour { since, newer: Filter::new(FILTER_BYTES), newest: vec![0; GROUPS] }
    }

    fn note(&mut self, name: Name, version: Version) {
        self.newer.insert(name.mark());
        let newest = &mut self.newest[name.group(GROUPS)];
        *newest = version.max(*newest);
    }

    fn may_have_shown_above(&self, watermark: Version, key: Key) -> bool {
        let is_above =
            |name: Name| self.newer.may_have(name.mark()) && self.newest[name.group(GROUPS)] > watermark;
        Name::covering(key).into_iter().any(is_above)
    }
}

#[derive(Default)]
pub struct Detours(BTreeMap<ShardId, Detour>);

impl Detours {
    /// A stream has opened, and `watermark` is the follower's from before it.
    pub fn opened(&mut self, shard: ShardId, is_near: bool, watermark: Version) {
        if is_near {
            self.0.remove(&shard);
        } else {
            self.0.entry(shard).or_insert_with(|| Detour::new(watermark));
        }
    }

    pub fn has(&self, shard: ShardId) -> bool {
        self.0.contains_key(&shard)
    }

    /// No replica may answer from a lower watermark, so a version up to this one needs no note.
    pub fn since(&self, shard: ShardId) -> Option<Version> {
        self.0.get(&shard).map(|detour| detour.since)
    }

    pub fn note_changes(&mut self, shard: ShardId, changes: &[Change]) {
        if let Some(detour) = self.0.get_mut(&shard) {
            changes.iter().for_each(|change| detour.note(Name::of_item(change.key), change.version));
        }
    }

    /// A write may have changed any of the id's items, at that version or a lower one.
    pub fn note_write(&mut self, shard: ShardId, id: Id, version: Version) {
        self.0.entry(shard).and_modify(|detour| detour.note(Name::of_id(id), version));
    }

    pub fn note_state(&mut self, shard: ShardId, key: Key, state: &[u8]) {
        let Some(detour) = self.0.get_mut(&shard) else { return };
        let version = version_of(key, state);
        if version > detour.since {
            detour.note(Name::of_item(key), version);
        }
    }

    /// A replica has answered at this watermark, so none may answer from a lower one.
    pub fn raise(&mut self, shard: ShardId, watermark: Version) {
        self.0.entry(shard).and_modify(|detour| detour.since = detour.since.max(watermark));
    }

    /// Whether a replica with that watermark, no higher than the follower's own, may answer the read. None may from 0:
    /// it is empty, or has shed the question.
    pub fn allows(&self, read: &Read, watermark: Version) -> bool {
        self.0.get(&read.shard).is_some_and(|detour| {
            watermark >= detour.since.max(read.need.version).max(read.need.floor).max(1)
                && read.need.wall_us == 0
                && read.key != Key::CATALOG
                && (read.is_first || !detour.may_have_shown_above(watermark, read.key))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_change_forbids_only_its_item_and_only_to_the_replicas_that_have_not_reached_it() {
        let (mut detour, likes, tags) = (Detour::new(10), Key::list(1, 1), Key::list(1, 2));
        detour.note(Name::of_item(likes), 30);
        detour.note(Name::of_item(likes), 20);
        assert!(detour.may_have_shown_above(29, likes));
        assert!(!detour.may_have_shown_above(30, likes) && !detour.may_have_shown_above(10, tags));
        detour.note(Name::of_id(tags.id), 40);
        assert!(detour.may_have_shown_above(39, tags), "a write speaks for all of an id's items");
    }
}
