//! Keeps every reader from going back when a shard's watermark must fall.
//!
//! There is one case in which it must:
//!
//! 1. The local replica lags at version 100, so the follower moves to a remote replica and advances to 200. It is then on
//!    a [detour].
//! 2. The region is cut off. The local replica is the only one within reach, and it cannot catch up.
//! 3. Promise 7 (`docs/reference/promises.md`) says that the region still answers reads. So the follower *falls back*: it
//!    invalidates the shard's entries, and opens the local stream at 100.
//!
//! A connection that read an item at version 150 must not now be shown that item at 90 (promise 8, monotonic reads), and
//! should not be refused either. So for as long as a fallback is possible, the follower remembers two kinds of thing.
//!
//! | | Kept by | Module |
//! |---|---|---|
//! | **What each reader has seen**, to know which answers would go back | | |
//! | The version of each item | Each connection | [`seen_versions`], with [`dropped_items`] for its overflow |
//! | The versions in replies that have not left yet | Each connection | [`unsent_versions`] |
//! | The versions that acknowledged writes have made | Each partition | [`written_items`] |
//! | **What has changed since version 100**, to answer those readers all the same | | |
//! | Which items have changed at all | Each shard | [`detour`] |
//! | Their newest states and changes | Each partition | [`kept_items`], which [`patched_queries`] applies |
//!
//! All of it is empty while the stream is local. This folder only remembers. The [gate](crate::gate) judges, and [`reads`](crate::reads) answers.

mod detour;
mod dropped_items;
mod kept_items;
pub mod patched_queries;
mod seen_versions;
mod unsent_versions;
mod written_items;

use bytes::Bytes;
use liana_model::change::{Change, Effect};
use liana_model::subscriptions::Subscriptions;
use liana_model::{Key, ShardId, Version, Watermark};

pub use self::detour::{Detours, HedgeTarget};
use self::kept_items::KeptItems;
pub use self::seen_versions::SeenVersion;
use self::seen_versions::{CONNECTION_ITEMS, FOLLOWER_ITEMS, SeenVersions};
pub use self::unsent_versions::ConnectionVersions;
pub use self::written_items::versions_written;

/// A copy that does not pin the buffer in which the change arrived.
fn detached(change: &Change) -> Change {
    let effect = match change.effect {
        Effect::State(ref state) => Effect::State(Bytes::copy_from_slice(state)),
        Effect::List { follows, removed, ref added } => {
            let added = added.as_ref().map(|(position, data)| (*position, Bytes::copy_from_slice(data)));
            Effect::List { follows, removed, added }
        }
    };
    Change { effect, ..*change }
}

/// The memory of a detached change, in a vector that may have twice the capacity that it needs.
fn footprint(change: &Change) -> usize {
    size_of::<Change>() + change.size()
}

/// What one partition remembers in case its shards fall back.
pub struct Fallbacks {
    /// The writes to this partition's shards that the follower has acknowledged. Every read over HTTP must see them.
    pub written: SeenVersions,
    pub kept_items: KeptItems,
    pub detours: Detours,
}

impl Fallbacks {
    pub fn new(shards: usize, partitions: usize) -> Fallbacks {
        Fallbacks {
            written: SeenVersions::new(CONNECTION_ITEMS.max(FOLLOWER_ITEMS / partitions)),
            kept_items: KeptItems::new(partitions),
            detours: Detours::new(shards),
        }
    }

    /// Notes a stream's changes, and removes those that only a detour has asked for.
    #[inline]
    pub fn sift_changes(&mut self, shard: ShardId, changes: &mut Vec<Change>, own: &Subscriptions) {
        if self.detours.is_on(shard) {
            self.detours.keep(shard, changes);
            self.kept_items.track_changed(shard, changes);
            self.kept_items.note_changes(changes);
            changes.retain(|change| own.has(change.key));
        } else {
            self.kept_items.note_changes(changes);
        }
    }

    /// A version from which on the item is known to be no older than it was at `watermark`.
    pub fn version_at(&self, shard: ShardId, key: Key, watermark: Version) -> Version {
        self.detours.version_at(shard, key, self.kept_items.version_at(key, watermark))
    }

    /// The watermark from which the shard has fallen back off a detour, until it has come as far again.
    #[inline]
    pub fn fell_from(&self, shard: ShardId) -> Option<&Watermark> {
        self.detours.broken_at(shard)
    }

    /// Forgets what every local replica has caught up with.
    pub fn prune(&mut self, stable: impl Fn(ShardId) -> Version) {
        self.written.prune(&stable);
        self.kept_items.prune(stable);
    }

    /// Items differ with no change between two histories, and between the two sides of a bulk load.
    pub fn forget_changes(&mut self, shard: ShardId) {
        self.kept_items.forget_shard(shard);
        self.detours.forget_broken(shard);
    }
}
