//! The items that a write touches, and what the follower must remember of them in case it [falls back](crate::source).
//!
//! The writer, and every HTTP connection, must go on seeing an acknowledged write. If the write went through another
//! region, the region's own replica may never get it. So the follower caches the items that it writes while its stream is
//! remote, and after a fallback it answers from those entries. It also [keeps](crate::kept_items) what it learns of them, in case they are evicted.

use liana_model::access::{Access, Action, SingleAccess, Target};
use liana_model::{Key, ShardId, Version};
use liana_protocol::peer::Message;
use smallvec::{SmallVec, smallvec};

use crate::context::PartitionContext;
use crate::job::{JobKind, PartitionJob};
use crate::shared::PartitionView;
use crate::source::seen_versions::SeenVersion;

/// The links of a written list that are fetched.
const FIRST_PAGE: u64 = 50;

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

/// Fetches the write's items before the write is sent, so that its changes to them reach this follower.
pub fn fetch_before(access: Access, view: &PartitionView, context: &mut PartitionContext) {
    for key in items_of(access) {
        let shard = view.topology.shard_of(key.id);
        let is_remote = |source| view.topology.distance(view.me, source) > 0;
        if context.owns(shard) {
            fetch_if_remote(key, view, context);
        } else if context.route_status(shard).source.is_some_and(is_remote) {
            context.jobs.push(PartitionJob(JobKind::FetchWritten(shard, key)));
        }
    }
}

/// Fetches what [`fetch_before`] could not: new objects, and the items that were evicted since.
pub fn fetch_recorded(view: &PartitionView, context: &mut PartitionContext) {
    while let Some(key) = context.just_written.pop() {
        fetch_if_remote(key, view, context);
    }
}

/// The item's shard must belong to this partition.
pub fn fetch_if_remote(key: Key, view: &PartitionView, context: &mut PartitionContext) {
    let shard = view.topology.shard_of(key.id);
    if !context.source(shard).is_remote() {
        return;
    }
    let watermark = view.watermark(shard).version;
    context.kept_items.track(shard, key, watermark);
    match view.cache.peek(shard, key) {
        Some(state) => context.kept_items.note_state(key, state, watermark),
        None => _ = context.send(shard, &Message::Fetch { key, depth: FIRST_PAGE }),
    }
}

#[inline]
fn items_of(access: Access) -> SmallVec<[Key; 4]> {
    if let Access::Single(write) = access {
        return write.target.items();
    }
    let mut items: SmallVec<_> = access.writes().flat_map(|write| write.target.items()).collect();
    items.sort_unstable();
    items.dedup();
    items
}
