//! Fetches the items that are written while their stream is remote, so that the follower can still show the writes after a
//! [fallback](crate::fallback).

use liana_model::Key;
use liana_model::access::Access;
use liana_protocol::peer::Message;
use smallvec::SmallVec;

use crate::context::PartitionContext;
use crate::job::{JobKind, PartitionJob};
use crate::shared::PartitionView;

/// The links of a written list that are fetched.
const FIRST_PAGE: u64 = 50;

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
    context.fallbacks.kept_items.track(shard, key, watermark);
    match view.cache.peek(shard, key) {
        Some(state) => context.fallbacks.kept_items.note_state(key, state, watermark),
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
