//! The items that a write touches, and what the follower must remember of them in case it [falls back](super).
//!
//! The writer, and every HTTP connection, must go on seeing an acknowledged write. If the write went through another
//! region, the region's own replica may never get it. So the follower [fetches](crate::writes) the items that it writes while its stream is
//! remote, and after a fallback it answers from those entries. It also [keeps](super::kept_items) what it learns of them, in case they are evicted.

// A new kind of write must not get a silent default.
#![deny(clippy::wildcard_enum_match_arm, clippy::match_wildcard_for_single_variants)]

use liana_model::access::{Action, SingleAccess, Target};
use liana_model::{Key, ShardId, Version};
use smallvec::{SmallVec, smallvec};

use super::seen_versions::SeenVersion;

/// The least that a reader who must see the write may be shown of each item. `reply` is the write's result and version,
/// and `covering` gives an item's shard and the watermark that covers the write there.
pub fn versions_written(
    write: SingleAccess,
    (result, version): (u64, Version),
    covering: impl Fn(Key) -> Option<(ShardId, Version)>,
) -> SmallVec<[(Key, SeenVersion); 4]> {
    let (named, items) = match write.target {
        Target::NewObject(_) => (Some(Key::object(result)), smallvec![Key::object(result)]),
        Target::Object(id) => (Some(Key::object(id)), write.target.items()),
        Target::Link { id1, kind, id2, new_kind } => {
            // A link that was not found has not been moved.
            let new_kind = new_kind.filter(|_| result != 0);
            (Some(Key::list(id1, kind.id)), Target::Link { id1, kind, id2, new_kind }.items())
        }
        Target::Purge(_)
        | Target::NewId(_)
        | Target::Placement(_)
        | Target::LinkTypes
        | Target::ClusterConfig
        | Target::Load(_)
        | Target::Shard(..) => (None, write.target.items()),
    };
    let seen_of = |key: Key| {
        let (shard, watermark) = covering(key)?;
        let seen = match write.action {
            // The reply names no version of any other item.
            _ if named != Some(key) => SeenVersion::written(shard, watermark),
            Action::Nothing => SeenVersion::written(shard, watermark),
            _ if key.is_object() && version == 0 => SeenVersion::absent(shard, watermark),
            Action::Delete if key.is_object() => {
                SeenVersion { is_exact_absence: true, ..SeenVersion::written(shard, version) }
            }
            Action::Store | Action::Delete => SeenVersion::written(shard, version),
        };
        Some((key, seen))
    };
    items.into_iter().filter_map(seen_of).collect()
}
