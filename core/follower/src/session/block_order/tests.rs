//! Which writes start at once, which wait, and which take another path.

use std::sync::{Arc, LazyLock};

use liana_model::block::{Block, BlockWrite};
use liana_model::catalog::LinkType;
use liana_model::cluster::{ClusterSpec, Survive, Topology};
use liana_model::command::{LinkEdit, ObjectEdit};
use liana_model::purge::PurgeTarget;
use liana_model::{Id, ShardId};
use liana_protocol::resp::WriteRequest;

use super::*;
use crate::job::Placing;
use crate::outage::Outage;
use crate::shared::{RouteStatus, Shared};
use crate::{PartitionLayout, Settings};

fn delete(id: Id) -> BlockWrite {
    BlockWrite::Object { id, if_version: None, edit: ObjectEdit::Delete }
}

fn single(id: Id) -> Operation {
    delete(id).to_operation()
}

fn block(ids: &[Id]) -> Operation {
    Operation::Block(Block(ids.iter().copied().map(delete).collect()))
}

static TOPOLOGY: LazyLock<Arc<Topology>> = LazyLock::new(|| {
    Topology::new(ClusterSpec { shards: 8, ..ClusterSpec::uniform(1, 1, 1, Survive::Nothing) })
        .unwrap()
        .into()
});

/// Every shard has an outage, so no write takes another path.
static FOLLOWER: LazyLock<Arc<Shared>> = LazyLock::new(|| {
    let layout = PartitionLayout::balanced(&TOPOLOGY, 1, 0);
    let shared = Shared::new(TOPOLOGY.clone(), 1, layout, Settings::for_one_thread(1 << 20));
    let status = RouteStatus { outage: Some(Outage::DiskFull(0)), ..RouteStatus::default() };
    TOPOLOGY.shards().for_each(|shard| _ = shared.set_route_status(shard, status));
    shared
});

fn cluster_at(now: Millis) -> Cluster<'static> {
    Cluster { topology: &TOPOLOGY, shared: &FOLLOWER, now }
}

fn starts(order: &mut BlockOrder, reply_id: ReplyId, operation: Operation) -> bool {
    let request = Box::new(WriteRequest {
        operation,
        place: None,
        once: None,
        session: None,
        priority: None,
        timeout: None,
        fence: None,
        watch: None,
        isolates: false,
        is_exec: false,
    });
    // Here each id has a shard of its own.
    let shard = match &request.operation {
        Operation::Block(block) => match block.0[0] {
            BlockWrite::Object { id, .. } => id as ShardId,
            _ => 0,
        },
        _ => 0,
    };
    let block_shards = Box::default();
    let job = WriteJob {
        client: 0,
        reply_id,
        request,
        shard,
        group: 0,
        chain: None,
        has_asked: false,
        is_made: false,
        was_returned: false,
        has_waited: false,
        taken_at: None,
        path: Path::Direct,
        placing: Placing::Direct,
        homes: Box::default(),
        inverse_shard: None,
        block_shards,
        has_few_pending_writes: true,
        last_chance: None,
        admin_password: None,
        deadline: Default::default(),
    };
    order.admit(job, &cluster_at(0)).is_some()
}

fn released_by(order: &mut BlockOrder, reply_id: ReplyId) -> Vec<ReplyId> {
    order.finish(reply_id, &cluster_at(0)).iter().map(|released| released.job.reply_id).collect()
}

#[test]
fn a_purge_keeps_its_place_among_the_writes_to_its_links() {
    let kind = LinkType { id: 1, inverse: Some(1) };
    let link = |id1, id2| Operation::Link { id1, kind, id2, edit: LinkEdit::Delete };
    let mut order = BlockOrder::default();
    assert!(starts(&mut order, 1, link(3, 7)));
    assert!(starts(&mut order, 2, link(7, 9)));
    assert!(!starts(&mut order, 3, Operation::Purge(PurgeTarget { id: 7, kind: None })));
    assert!(!starts(&mut order, 4, link(8, 7)));
    assert!(!starts(&mut order, 5, single(7)));
    assert!(starts(&mut order, 6, link(8, 9)));

    assert!(released_by(&mut order, 2).is_empty());
    // The writes behind the purge enter the same log.
    assert_eq!(released_by(&mut order, 1), [3, 4, 5]);
    assert!(released_by(&mut order, 3).is_empty());
    assert!(starts(&mut order, 7, link(7, 10)));
}

#[test]
fn a_block_waits_for_every_earlier_write_to_its_objects_and_for_no_other() {
    let order = &mut BlockOrder::default();
    assert!(starts(order, 0, single(1)) && starts(order, 1, single(1)) && starts(order, 2, single(2)));
    assert!(starts(order, 3, block(&[3, 4])));
    assert!(!starts(order, 4, block(&[1, 2, 2])));

    assert!(released_by(order, 1).is_empty());
    assert!(released_by(order, 2).is_empty());
    assert_eq!(released_by(order, 0), [4]);
}

#[test]
fn blocks_with_one_coordinator_start_together_and_all_hold_what_comes_after() {
    let order = &mut BlockOrder::default();
    assert!(
        starts(order, 0, block(&[1, 2]))
            && starts(order, 1, block(&[1, 2]))
            && starts(order, 2, block(&[1, 2]))
    );
    assert!(!starts(order, 3, single(1)) && !starts(order, 4, block(&[2])));

    assert!(released_by(order, 2).is_empty() && released_by(order, 0).is_empty());
    assert_eq!(released_by(order, 1), [3, 4]);
}

#[test]
fn the_writes_between_two_blocks_start_together_and_hold_the_second_block() {
    let order = &mut BlockOrder::default();
    assert!(starts(order, 0, block(&[1, 2])));
    assert!(!starts(order, 1, single(1)) && !starts(order, 2, single(1)));
    assert!(!starts(order, 3, block(&[1])) && !starts(order, 4, single(1)));
    assert!(starts(order, 5, single(3)));

    assert_eq!(released_by(order, 0), [1, 2]);
    assert!(released_by(order, 1).is_empty());
    assert_eq!(released_by(order, 2), [3]);
    assert_eq!(released_by(order, 3), [4]);
}

#[test]
fn blocks_that_have_waited_for_one_write_start_together() {
    let order = &mut BlockOrder::default();
    assert!(starts(order, 0, single(1)));
    assert!((1..=3).all(|reply_id| !starts(order, reply_id, block(&[1, 2]))));
    assert!(!starts(order, 4, block(&[2, 1])));

    assert_eq!(released_by(order, 0), [1, 2, 3]);
    assert!(released_by(order, 1).is_empty() && released_by(order, 3).is_empty());
    assert_eq!(released_by(order, 2), [4]);
}

#[test]
fn many_purges_behind_many_links_list_those_links_once() {
    let kind = LinkType { id: 1, inverse: None };
    let order = &mut BlockOrder::default();
    assert!((0..100).all(|id2| starts(
        order,
        id2,
        Operation::Link { id1: 7, kind, id2, edit: LinkEdit::Delete }
    )));
    assert!((100..200).all(|reply_id| !starts(
        order,
        reply_id,
        Operation::Purge(PurgeTarget { id: 7, kind: Some(1) })
    )));
    assert_eq!(order.queues.places(), 400);

    assert!((0..99).all(|reply_id| released_by(order, reply_id).is_empty()));
    assert_eq!(released_by(order, 99), Vec::from_iter(100..200));
}

#[test]
fn only_slowness_that_recurs_in_turns_that_succeed_counts_for_later_ones() {
    let order = &mut BlockOrder::default();
    assert!(starts(order, 1, block(&[1, 2])));
    assert!((2..=5).all(|id| !starts(order, id, block(&[id, id + 1]))));
    let is_cautious = |mut released: Vec<Released>| released.remove(0).time_needed > 400;
    assert!(!is_cautious(order.cancel(1, &cluster_at(4200))));
    assert!(!is_cautious(order.finish(2, &cluster_at(5000))));
    assert!(!is_cautious(order.finish(3, &cluster_at(5010))));
    assert!(is_cautious(order.finish(4, &cluster_at(5800))));
}
