//! What lets a region that is cut off go on answering misses, though its follower is ahead of its replica.
//!
//! While a shard's stream comes from another region, the follower's watermark runs ahead of the near replica's. If
//! the WAN then fails, that replica can give it no stream, since a watermark never falls. But promises 2 and 8 forbid
//! the replica's answer only for an item that a client may have seen newer. So a *detour* notes those items.

use std::collections::BTreeMap;

use liana_graph::filter::{Filter, Mark};
use liana_graph::list::List;
use liana_graph::object::Object;
use liana_graph::{Id, Key, ShardId, Version};

use crate::job::Read;

/// For each detour. A filter that fills up forbids more than it must, and never less.
const FILTER_BYTES: usize = 16 << 10;

/// No client has been shown, or told of, a version above `since` of any item, unless its id is in `newer`.
struct Detour {
    since: Version,
    newer: Filter,
}

#[derive(Default)]
pub struct Detours(BTreeMap<ShardId, Detour>);

impl Detours {
    /// A stream has opened, and `watermark` is the follower's from before it.
    pub fn opened(&mut self, shard: ShardId, is_near: bool, watermark: Version) {
        if is_near {
            self.0.remove(&shard);
        } else {
            self.0
                .entry(shard)
                .or_insert_with(|| Detour { since: watermark, newer: Filter::new(FILTER_BYTES) });
        }
    }

    pub fn has(&self, shard: ShardId) -> bool {
        self.0.contains_key(&shard)
    }

    /// These have changed, or have been written.
    pub fn note_ids(&mut self, shard: ShardId, ids: impl IntoIterator<Item = Id>) {
        if let Some(detour) = self.0.get_mut(&shard) {
            ids.into_iter().for_each(|id| detour.newer.insert(Mark::of_id(id)));
        }
    }

    /// An absent object has no version, and may have been deleted a moment ago.
    pub fn note_state(&mut self, shard: ShardId, key: Key, state: &[u8]) {
        let Some(detour) = self.0.get_mut(&shard) else { return };
        let version = match key.is_object() {
            true => Object::decode(state).map_or(Version::MAX, |object| object.version),
            false => List::decode(state).version,
        };
        if version > detour.since {
            detour.newer.insert(Mark::of_id(key.id));
        }
    }

    /// A replica has answered at this watermark, so none may answer from a lower one.
    pub fn raise(&mut self, shard: ShardId, watermark: Version) {
        self.0.entry(shard).and_modify(|detour| detour.since = detour.since.max(watermark));
    }

    /// Whether a replica with that watermark, no higher than the follower's own, may answer the read.
    pub fn allows(&self, read: &Read, watermark: Version) -> bool {
        self.0.get(&read.shard).is_some_and(|detour| {
            watermark >= detour.since.max(read.need.version).max(read.need.floor).max(1)
                && read.need.wall_us == 0
                && read.key != Key::CATALOG
                && !detour.newer.may_have(Mark::of_id(read.key.id))
        })
    }
}
