//! The items that a write touches, and what the follower must remember of them in case it [falls back](crate::source).
//!
//! The writer, and every HTTP connection, must go on seeing an acknowledged write. If the write went through another
//! region, the region's own replica may never get it. So the follower caches the items that it writes while its stream is
//! remote, and after a fallback it answers from those entries. It also [keeps](super::kept_items) what it learns of them, in case they are evicted.

use liana_model::command::{LinkEdit, ObjectEdit, Operation};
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
    operation: &Operation,
    (result, version): (u64, Version),
    covering: impl Fn(Key) -> Option<(ShardId, Version)>,
) -> SmallVec<[(Key, SeenVersion); 4]> {
    let seen_of = |key: Key| {
        let (shard, watermark) = covering(key)?;
        let seen = match operation {
            Operation::Object { .. } if version == 0 => SeenVersion::absent(shard, watermark),
            Operation::Object { edit: ObjectEdit::Delete, .. } => {
                SeenVersion { is_deletion: true, ..SeenVersion::written(shard, version) }
            }
            Operation::Object { .. } | Operation::Add { .. } => SeenVersion::written(shard, version),
            Operation::Link { id1, kind, .. } if key == Key::list(*id1, kind.id) => {
                SeenVersion::written(shard, version)
            }
            // The reply names no version of any other item.
            _ => SeenVersion::written(shard, watermark),
        };
        Some((key, seen))
    };
    items_of(operation, Some(result)).into_iter().filter_map(seen_of).collect()
}

/// Fetches the write's items before the write is sent, so that its changes to them reach this follower.
pub fn fetch_before(operation: &Operation, view: &PartitionView, context: &mut PartitionContext) {
    for key in items_of(operation, None) {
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

/// The items that the write changes, or whose state its reply reveals. `result` is `None` before the reply.
fn items_of(operation: &Operation, result: Option<u64>) -> SmallVec<[Key; 4]> {
    match operation {
        Operation::Add { .. } => result.map(Key::object).into_iter().collect(),
        Operation::Object { id, .. } => smallvec![Key::object(*id)],
        Operation::Purge(target) => smallvec![target.key()],
        Operation::Link { id1, kind, id2, edit } => {
            let new_kind = match edit {
                LinkEdit::Retype(new_kind) if result != Some(0) => Some(new_kind),
                _ => None,
            };
            let mut lists = SmallVec::new();
            for kind in std::iter::once(kind).chain(new_kind) {
                lists.push(Key::list(*id1, kind.id));
                lists.extend(kind.inverse.map(|inverse| Key::list(*id2, inverse)));
            }
            lists
        }
        Operation::Block(block) => {
            let mut items: SmallVec<_> =
                block.0.iter().flat_map(|write| items_of(&write.to_operation(), None)).collect();
            items.sort_unstable();
            items.dedup();
            items
        }
        Operation::NewId
        | Operation::Place(_)
        | Operation::Define { .. }
        | Operation::DefineLost { .. }
        | Operation::AdminCommand { .. }
        | Operation::Fenced { .. }
        | Operation::Reconfigure { .. } => SmallVec::new(),
    }
}
