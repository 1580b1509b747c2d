//! Computes a partition's [`Status`] from its sources and watermarks.

use liana_health::FollowerReport;
use liana_health::admin::SeenPosition;
use liana_model::Now;
use liana_model::history::HistoryId;

use crate::context::PartitionContext;
use crate::monitoring::Status;
use crate::shared::PartitionView;

pub fn status_of_shards(context: &PartitionContext, view: &PartitionView, now: Now) -> Status {
    let topology = &view.topology;
    let mut report = FollowerReport::default();
    let mut lags = vec![None; topology.regions().len()];
    for (shard, source) in context.active_shards.expected(now).map(|shard| (shard, context.source(shard))) {
        let worst = &mut lags[usize::from(topology.primary_region(shard))];
        *worst = Some(context.lag_meters[usize::from(shard)].lag(&view.watermark(shard), now)).max(*worst);
        match source.node() {
            None => report.unreadable += 1,
            Some(node) if topology.distance(view.me, node) > 0 => report.remote += 1,
            Some(_) => {}
        }
        if source.route(now).is_none() {
            report.unwritable += 1;
        }
    }
    let homes = topology.regions().iter().zip(lags);
    report.lag_ms = homes.filter_map(|(home, lag)| Some((home.clone(), lag?))).collect();
    let expected = context.active_shards.expected(now).count() + usize::from(context.is_catalog_at_rest());
    Status { is_ready: is_ready(context, view, now), seen: seen(context, view), expected, report }
}

fn is_ready(context: &PartitionContext, view: &PartitionView, now: Now) -> bool {
    let topology = &view.topology;
    context.active_shards.shards().all(|shard| {
        let source = context.source(shard);
        let home = &topology.regions()[usize::from(topology.primary_region(shard))];
        let primary_node =
            source.primary().and_then(|primary| topology.nodes().get(usize::from(primary.node)));
        source.is_ideal(now) && primary_node.is_some_and(|node| node.region == *home)
    })
}

fn seen(context: &PartitionContext, view: &PartitionView) -> Vec<SeenPosition> {
    let seen = |shard| {
        let (position, wall_us) = (context.source(shard).furthest(), view.watermark(shard).wall_us);
        match context.source(shard).own_evidence().max_by_key(|it| (it.history, it.version)) {
            // A version is close to the primary's time.
            Some(of_config) if of_config != position => {
                SeenPosition { shard, position: of_config, wall_us: of_config.version }
            }
            _ => SeenPosition { shard, position, wall_us },
        }
    };
    let shards = view.topology.shards().filter(|&shard| context.owns(shard));
    shards.map(seen).filter(|seen| seen.position.history != HistoryId::NONE).collect()
}
