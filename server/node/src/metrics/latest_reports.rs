//! The latest report of each tier. The tier's event loop publishes it, and the main thread reads it to answer HTTP
//! requests, so neither waits for the other.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex, OnceLock};

use liana_health::{ConfigRecordReport, Report};
use liana_model::cluster::{Role, Topology};
use liana_model::format::Formats;
use liana_model::{Millis, NodeId};
use liana_protocol::peer::Connections;
use prometheus::{Gauge, GaugeVec, IntCounterVec, IntGaugeVec, Opts, Registry};

use super::registry::register;
use crate::clock;
use crate::mutex::lock;

/// How often a tier publishes its report.
pub const REPORT_INTERVAL: Millis = 500;

/// A rival's leaders dial again every few seconds.
const RIVAL_REPORTED_FOR: Millis = 10_000;

pub struct LatestReports {
    /// The last report of each tier, by the name of its role, with the time at which it was published.
    reports: Mutex<BTreeMap<&'static str, (Millis, Report)>>,
    /// A leader's latest cluster config.
    config: Mutex<Option<Arc<PublishedConfig>>>,
    record: Mutex<Option<ConfigRecordReport>>,
    /// The last [rival](Report::rival) that was heard of, and when.
    rival: Mutex<Option<(Millis, String)>>,
    /// Whether the leader has closed its store since its last report.
    is_reopening: AtomicBool,
    lag: GaugeVec,
    clock_offset: Gauge,
    degraded_shards: IntGaugeVec,
    sent: IntCounterVec,
}

/// A cluster config, for the main thread to examine. That can take too long for an event loop.
struct PublishedConfig {
    topology: Arc<Topology>,
    is_changing: OnceLock<bool>,
}

impl LatestReports {
    pub fn new(registry: &Registry) -> LatestReports {
        let lag = Opts::new("liana_lag_seconds", "Worst replication lag among the shards of one home region");
        let degraded_shards = Opts::new(
            "liana_degraded_shards",
            "Shards that this follower cannot read, cannot write, or reads from another region",
        );
        let sent = Opts::new("liana_peer_sent_bytes_total", "Bytes sent to other nodes, by their region");
        LatestReports {
            reports: Mutex::default(),
            config: Mutex::default(),
            record: Mutex::default(),
            rival: Mutex::default(),
            is_reopening: AtomicBool::new(false),
            lag: register(registry, GaugeVec::new(lag, &["tier", "home"])),
            clock_offset: register(
                registry,
                Gauge::new(
                    "liana_clock_offset_seconds",
                    "How far this machine's clock is at least ahead of most other nodes' clocks, or behind if negative",
                ),
            ),
            degraded_shards: register(registry, IntGaugeVec::new(degraded_shards, &["reason"])),
            sent: register(registry, IntCounterVec::new(sent, &["to_region"])),
        }
    }

    /// Publishes a tier's report, and counts the bytes that its connections have sent since the last call.
    pub fn publish(&self, topology: &Topology, me: NodeId, report: Report, connections: &mut Connections) {
        self.count_sent(topology, connections);
        self.publish_report(topology, me, report);
    }

    pub fn count_sent(&self, topology: &Topology, connections: &mut Connections) {
        for (peer, bytes) in connections.take_bytes_sent() {
            self.sent.with_label_values(&[&topology.node(peer).region]).inc_by(bytes);
        }
    }

    /// Adds the node's name, its formats and the number of shards to what the tier's logic has reported, and publishes the result.
    pub fn publish_report(&self, topology: &Topology, me: NodeId, report: Report) {
        let node = topology.node(me);
        let is_current = |(at, name): &(Millis, String)| {
            clock::now().since(*at) < RIVAL_REPORTED_FOR && topology.find_node(name).is_none()
        };
        let report = Report {
            rival: lock(&self.rival).clone().filter(is_current).map(|(_, name)| name),
            node: node.name.clone(),
            cluster: Some(topology.spec().id.clone()),
            shards: topology.shards().len(),
            format: topology.format(),
            epoch: topology.epoch(),
            config_history: topology.version().history,
            survive: Some(topology.spec().survive),
            known_formats: Formats::KNOWN,
            clock_offset_ms: clock::offset_ms(),
            ..report
        };
        lock(&self.reports).insert(node.role.as_str(), (clock::now().steady, report));
        if node.role == Role::Leader {
            self.is_reopening.store(false, Relaxed);
        }
    }

    /// Notes that a config which has this leader has been offered, and cannot be adopted.
    pub fn note_rival(&self, leader: &str) {
        *lock(&self.rival) = Some((clock::now().steady, leader.into()));
    }

    /// Notes that the leader will publish no report until it has opened its store again.
    pub fn note_store_closed(&self) {
        self.is_reopening.store(true, Relaxed);
    }

    /// Whether every tier that should report has done so within this time. Opening a store may take any time, and a restart
    /// would only begin that again.
    pub fn are_younger_than(&self, age: Millis) -> bool {
        self.latest().all(|(_, report)| report.age_ms < age || report.is_reopening)
    }

    /// The names of the nodes that the leader's restarted voters await.
    pub fn awaited_nodes(&self) -> BTreeSet<String> {
        let reports = lock(&self.reports);
        reports.get(Role::Leader.as_str()).map(|(_, it)| it.elections.awaited.clone()).unwrap_or_default()
    }

    /// Publishes a leader's cluster config.
    pub fn publish_config(&self, topology: &Arc<Topology>) {
        let mut config = lock(&self.config);
        if config.as_ref().is_none_or(|config| config.topology.epoch() != topology.epoch()) {
            *config =
                Some(Arc::new(PublishedConfig { topology: topology.clone(), is_changing: OnceLock::new() }));
        }
    }

    /// Publishes whether a leader has recorded its config outside its data folder.
    pub fn publish_record(&self, record: ConfigRecordReport) {
        *lock(&self.record) = Some(record);
    }

    /// Whether the published config has a reconfiguration with steps left that need an operator's command.
    pub fn is_cluster_changing(&self) -> bool {
        let config = lock(&self.config).clone();
        config.is_some_and(|config| *config.is_changing.get_or_init(|| config.topology.awaits_operator()))
    }

    /// Returns the report of each tier that has started, with the leader's first.
    pub fn latest(&self) -> impl Iterator<Item = (Role, Report)> {
        [Role::Leader, Role::Follower].into_iter().filter_map(|role| {
            let (at, report) = lock(&self.reports).get(role.as_str())?.clone();
            let config_record = lock(&self.record).filter(|_| role == Role::Leader);
            let is_reopening = role == Role::Leader && self.is_reopening.load(Relaxed);
            Some((role, Report { age_ms: clock::now().since(at), config_record, is_reopening, ..report }))
        })
    }

    /// Sets the gauges from the reports. The lag includes the age of an overdue report, so that it goes on rising
    /// while an event loop is stuck.
    pub fn refresh(&self) {
        self.clock_offset.set(clock::offset_ms() as f64 / 1e3);
        self.lag.reset();
        for (role, report) in self.latest() {
            let stalled = report.age_ms.saturating_sub(REPORT_INTERVAL);
            for (home, lag) in report.lags() {
                let gauge = self.lag.with_label_values(&[role.as_str(), home]);
                gauge.set(gauge.get().max((lag + stalled) as f64 / 1e3));
            }
            let Some(follower) = report.follower else { continue };
            for (reason, shards) in [
                ("unreadable", follower.unreadable),
                ("unwritable", follower.unwritable),
                ("remote", follower.remote),
            ] {
                self.degraded_shards.with_label_values(&[reason]).set(shards as i64);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use liana_model::cluster::{ClusterSpec, Survive};

    use super::*;

    #[test]
    fn a_leader_is_not_overdue_while_it_opens_its_store_again() {
        let topology = Topology::new(ClusterSpec::uniform(1, 1, 1, Survive::Nothing)).unwrap();
        let reports = LatestReports::new(&Registry::new());
        for _ in 0..2 {
            reports.publish_report(&topology, 0, Report::default());
            assert!(!reports.are_younger_than(0));
            reports.note_store_closed();
            assert!(reports.are_younger_than(0));
        }
    }
}
