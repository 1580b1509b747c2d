//! How the follower's shards stand.

use liana_graph::Now;
use liana_graph::cluster::Topology;
use liana_graph::history::HistoryId;
use liana_health::FollowerReport;
use liana_health::admin::Seen;

use crate::uplink::Uplink;
use crate::view::View;

/// Of one partition, or the sum for all of them.
#[derive(Clone, Default)]
pub struct Status {
    /// Every shard that is awake streams from the nearest replica, and is led from its home.
    pub is_ready: bool,
    /// The furthest position that this follower has been shown, for each shard that it has ever heard.
    pub seen: Vec<Seen>,
    /// How many shards should have a stream by now.
    expected: usize,
    pub(crate) report: FollowerReport,
}

impl Status {
    pub(crate) fn of_shards(uplink: &Uplink, view: &View, now: Now) -> Status {
        let (topology, mut report) = (&view.topology, FollowerReport::default());
        let mut lags = vec![None; topology.regions().len()];
        for (shard, source) in uplink.awake.expected(now).map(|shard| (shard, uplink.source(shard))) {
            let worst = &mut lags[usize::from(topology.home(shard))];
            *worst = Some(view.watermark(shard).lag(now)).max(*worst);
            report.unreadable += usize::from(source.peer().is_none());
            report.remote +=
                usize::from(source.peer().is_some_and(|peer| topology.distance(view.me, peer) > 0));
            report.unwritable += usize::from(source.route(now).is_none());
        }
        let homes = topology.regions().iter().zip(lags);
        report.lag_ms = homes.filter_map(|(home, lag)| Some((home.clone(), lag?))).collect();
        let expected = uplink.awake.expected(now).count();
        Status { is_ready: is_ready(uplink, view, now), seen: seen(uplink, view), expected, report }
    }

    pub fn sum(parts: impl Iterator<Item = Status>) -> Status {
        let mut sum = Status { is_ready: true, ..Status::default() };
        for Status { is_ready, seen, expected, report } in parts {
            sum.is_ready &= is_ready;
            sum.seen.extend(seen);
            sum.expected += expected;
            sum.report.unreadable += report.unreadable;
            sum.report.remote += report.remote;
            sum.report.unwritable += report.unwritable;
            sum.report.audit_mismatches += report.audit_mismatches;
            for (home, lag) in report.lag_ms {
                let worst = sum.report.lag_ms.entry(home).or_default();
                *worst = lag.max(*worst);
            }
        }
        sum.seen.sort_by_key(|seen| seen.shard);
        sum
    }

    pub fn report(&self, topology: &Topology) -> FollowerReport {
        let mut report = self.report.clone();
        // If no stream that is wanted can be had, neither could the others.
        if report.unreadable == self.expected {
            report.unreadable = topology.shards().len();
        }
        report
    }
}

fn is_ready(uplink: &Uplink, view: &View, now: Now) -> bool {
    let topology = &view.topology;
    uplink.awake.shards().all(|shard| {
        let (source, home) = (uplink.source(shard), &topology.regions()[usize::from(topology.home(shard))]);
        let leader = source.lead().and_then(|lead| topology.nodes().get(usize::from(lead.node)));
        source.is_ideal(now) && leader.is_some_and(|node| node.region == *home)
    })
}

fn seen(uplink: &Uplink, view: &View) -> Vec<Seen> {
    let seen = |shard| Seen {
        shard,
        position: uplink.source(shard).furthest(),
        wall_us: view.watermark(shard).wall_us,
    };
    let shards = view.topology.shards().filter(|&shard| uplink.owns(shard));
    shards.map(seen).filter(|seen| seen.position.history != HistoryId::NONE).collect()
}
