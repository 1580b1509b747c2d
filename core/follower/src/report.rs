//! Works out a partition's [`Status`] from its sources and watermarks.

use liana_health::FollowerReport;
use liana_health::admin::SeenPosition;
use liana_model::Now;
use liana_model::history::HistoryId;

use crate::status::Status;
use crate::uplink::Uplink;
use crate::view::View;

pub fn status_of_shards(uplink: &Uplink, view: &View, now: Now) -> Status {
    let (topology, mut report) = (&view.topology, FollowerReport::default());
    let mut lags = vec![None; topology.regions().len()];
    for (shard, source) in uplink.awake.expected(now).map(|shard| (shard, uplink.source(shard))) {
        let worst = &mut lags[usize::from(topology.home(shard))];
        *worst = Some(view.watermark(shard).lag(now)).max(*worst);
        report.unreadable += usize::from(source.peer().is_none());
        report.remote += usize::from(source.peer().is_some_and(|peer| topology.distance(view.me, peer) > 0));
        report.unwritable += usize::from(source.route(now).is_none());
    }
    let homes = topology.regions().iter().zip(lags);
    report.lag_ms = homes.filter_map(|(home, lag)| Some((home.clone(), lag?))).collect();
    let expected = uplink.awake.expected(now).count();
    Status { is_ready: is_ready(uplink, view, now), seen: seen(uplink, view), expected, report }
}

fn is_ready(uplink: &Uplink, view: &View, now: Now) -> bool {
    let topology = &view.topology;
    uplink.awake.shards().all(|shard| {
        let (source, home) = (uplink.source(shard), &topology.regions()[usize::from(topology.home(shard))]);
        let leader = source.lead().and_then(|lead| topology.nodes().get(usize::from(lead.node)));
        source.is_ideal(now) && leader.is_some_and(|node| node.region == *home)
    })
}

fn seen(uplink: &Uplink, view: &View) -> Vec<SeenPosition> {
    let seen = |shard| SeenPosition {
        shard,
        position: uplink.source(shard).furthest(),
        wall_us: view.watermark(shard).wall_us,
    };
    let shards = view.topology.shards().filter(|&shard| uplink.owns(shard));
    shards.map(seen).filter(|seen| seen.position.history != HistoryId::NONE).collect()
}
