//! What the follower knows when it judges a read.

use std::ops::Range;

use liana_model::gaps::KnownVersions;
use liana_model::{Key, Millis, ShardId, Version, Watermark};

use crate::fallback::{Fallbacks, SeenVersion};

/// What is known of one item's shard at one moment.
#[derive(Clone, Copy)]
pub struct Facts<'a> {
    pub shard: ShardId,
    pub key: Key,
    pub freshness: &'a ShardFreshness,
    pub now: Millis,
    /// The latest bulk load that any of the follower's shards has.
    pub latest_load: u64,
    /// A session need not know this, because a lost shard has nothing cached.
    pub is_lost: bool,
    /// Only the shard's partition has these. Without them, the gate assumes that every item has changed.
    pub fallbacks: Option<&'a Fallbacks>,
}

/// The facts that a partition publishes to the sessions.
#[derive(Clone, Default)]
pub struct ShardFreshness {
    pub watermark: Watermark,
    /// Connections [record](crate::fallback) only the versions above this.
    pub stable: Version,
    /// The watermark is lower than it has been, so a connection may have seen a newer version than the cache holds.
    pub has_fallen_back: bool,
    /// The period in which reads must wait for a better stream.
    pub reads_held: Range<Millis>,
    /// The number of the last bulk load that the shard has passed, or 0.
    pub bulk_load: u64,
    pub versions: KnownVersions,
}

/// An item's state, and where it came from.
#[derive(Clone, Copy)]
pub struct ItemState<'a> {
    pub bytes: &'a [u8],
    /// A version of the shard at which the item had that state. An absent object has no version of its own, so its
    /// connection records this one.
    pub as_of: Version,
    pub origin: Origin,
}

/// The ways to an answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Origin {
    /// An entry, at the present watermark.
    Cache,
    /// A fill, or the answer to an uncached query. It arrived at a watermark of this age.
    Stream { age: Millis },
    /// A state from before a fallback, which is newer than the watermark.
    Kept,
    /// The source's answer, with the changes from before a fallback applied to it.
    Patched,
    /// A replica other than the source, which was asked when the follower was at this version.
    Hedge { asked_at: Version },
    /// The same for a source that a bulk load has closed. If the shard lacks a `load`, the answer counts as having it.
    ClosedReplica { asked_at: Version, load: Option<u64> },
}

impl ShardFreshness {
    #[inline]
    pub fn is_held(&self, now: Millis) -> bool {
        self.reads_held.contains(&now)
    }
}

impl Facts<'_> {
    #[inline]
    pub(super) fn seen_in(&self, state: ItemState) -> SeenVersion {
        SeenVersion::in_state(self.shard, self.key, state.bytes, state.as_of)
    }

    /// See [`Fallbacks::fell_from`].
    #[inline]
    pub(super) fn fell_from(&self) -> Option<&Watermark> {
        self.fallbacks?.fell_from(self.shard)
    }

    /// See [`Fallbacks::version_at`].
    #[inline]
    pub(super) fn version_at(&self, watermark: Version) -> Version {
        self.fallbacks.map_or(watermark, |fallbacks| fallbacks.version_at(self.shard, self.key, watermark))
    }
}
