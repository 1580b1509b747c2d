//! How the follower's shards stand.

use liana_graph::Now;
use liana_graph::history::HistoryId;
use liana_health::FollowerReport;
use liana_health::admin::Seen;

use crate::uplink::Uplink;
use crate::view::View;

pub fn of_shards(uplink: &Uplink, view: &View, now: Now) -> FollowerReport {
    let (topology, mut report) = (&view.topology, FollowerReport::default());
    let mut lags = vec![None; topology.regions().len()];
    for (shard, source) in uplink.awake.expected(now).map(|shard| (shard, uplink.source(shard))) {
        let worst = &mut lags[usize::from(topology.home(shard))];
        *worst = Some(view.watermark(shard).lag(now)).max(*worst);
        report.unreadable += usize::from(source.peer().is_none());
        report.remote += usize::from(source.peer().is_some_and(|peer| topology.distance(view.me, peer) > 0));
        report.unwritable += usize::from(source.route(now).is_none());
    }
    // If no stream that is wanted can be had, neither could the others.
    if report.unreadable == uplink.awake.expected(now).count() {
        report.unreadable = topology.shards().len();
    }
    let homes = topology.regions().iter().zip(lags);
    report.lag_ms = homes.filter_map(|(home, lag)| Some((home.clone(), lag?))).collect();
    report
}

/// The furthest position that this follower has been shown, for each shard that it has ever heard.
pub fn seen(uplink: &Uplink, view: &View) -> Vec<Seen> {
    let seen = |shard| Seen {
        shard,
        position: uplink.source(shard).furthest(),
        wall_us: view.watermark(shard).wall_us,
    };
    view.topology.shards().map(seen).filter(|seen| seen.position.history != HistoryId::NONE).collect()
}
