//! Where a tier's loop posts how it stands, for the thread that serves HTTP to read.

use std::collections::BTreeMap;
use std::sync::Mutex;

use liana_health::Report;
use liana_model::cluster::{Role, Topology};
use liana_model::{Millis, NodeId};
use liana_protocol::peer::Connections;
use prometheus::{GaugeVec, IntCounterVec, IntGaugeVec, Opts, Registry};

use super::{add, lock};
use crate::clock;

pub const REPORT_INTERVAL: Millis = 500;

pub struct LatestReports {
    /// Each tier's last report, and when it was posted.
    posts: Mutex<BTreeMap<&'static str, (Millis, Report)>>,
    lag: GaugeVec,
    troubled: IntGaugeVec,
    sent: IntCounterVec,
}

impl LatestReports {
    pub fn new(registry: &Registry) -> LatestReports {
        let lag = Opts::new("liana_lag_seconds", "The age of the oldest watermark among one home's shards");
        let troubled = Opts::new("liana_degraded_shards", "Shards that this follower cannot serve fully");
        let sent = Opts::new("liana_peer_sent_bytes_total", "Bytes sent to other nodes, by their region");
        LatestReports {
            posts: Mutex::default(),
            lag: add(registry, GaugeVec::new(lag, &["tier", "home"])),
            troubled: add(registry, IntGaugeVec::new(troubled, &["reason"])),
            sent: add(registry, IntCounterVec::new(sent, &["to_region"])),
        }
    }

    /// `report` holds what only the tier's logic knows.
    pub fn publish(&self, topology: &Topology, me: NodeId, report: Report, links: &mut Connections) {
        self.count_sent(topology, links);
        self.publish_report(topology, me, report);
    }

    pub fn count_sent(&self, topology: &Topology, links: &mut Connections) {
        for (peer, bytes) in links.take_bytes_sent() {
            self.sent.with_label_values(&[&topology.node(peer).region]).inc_by(bytes);
        }
    }

    pub fn publish_report(&self, topology: &Topology, me: NodeId, report: Report) {
        let node = topology.node(me);
        let report = Report { node: node.name.clone(), shards: topology.shards().len(), ..report };
        lock(&self.posts).insert(node.role.as_str(), (clock::now().steady, report));
    }

    /// Of the tiers that have started, the leader first.
    pub fn latest(&self) -> impl Iterator<Item = (Role, Report)> {
        [Role::Leader, Role::Follower].into_iter().filter_map(|role| {
            let (at, report) = lock(&self.posts).get(role.as_str())?.clone();
            Some((role, Report { age_ms: clock::now().since(at), ..report }))
        })
    }

    /// Sets the gauges. A loop that has stopped posting falls further behind all the same.
    pub fn refresh(&self) {
        self.lag.reset();
        for (role, report) in self.latest() {
            let stalled = report.age_ms.saturating_sub(REPORT_INTERVAL);
            for (home, lag) in report.lags() {
                let gauge = self.lag.with_label_values(&[role.as_str(), home]);
                gauge.set(gauge.get().max((lag + stalled) as f64 / 1e3));
            }
            let Some(it) = report.follower else { continue };
            for (trouble, shards) in
                [("unreadable", it.unreadable), ("unwritable", it.unwritable), ("remote", it.remote)]
            {
                self.troubled.with_label_values(&[trouble]).set(shards as i64);
            }
        }
    }
}
