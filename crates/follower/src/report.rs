//! How the follower's shards stand.

use liana_graph::Now;
use liana_health::FollowerReport;

use crate::source::Source;
use crate::view::View;

pub fn of_shards(sources: &[Source], view: &View, now: Now) -> FollowerReport {
    let (topology, mut report) = (&view.topology, FollowerReport::default());
    let mut lags = vec![None; topology.regions().len()];
    for (shard, source) in (0..).zip(sources) {
        let worst = &mut lags[usize::from(topology.home(shard))];
        *worst = Some(view.watermark(shard).lag(now)).max(*worst);
        report.unreadable += usize::from(source.peer().is_none());
        report.remote += usize::from(source.peer().is_some_and(|peer| topology.distance(view.me, peer) > 0));
        report.unwritable += usize::from(source.route(now).is_none());
    }
    let homes = topology.regions().iter().zip(lags);
    report.lag_ms = homes.filter_map(|(home, lag)| Some((home.clone(), lag?))).collect();
    report
}
