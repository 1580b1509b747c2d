//! The node's Prometheus metrics. `docs/operate/monitoring.md` explains them to operators.
//!
//! The logic in `core/` keeps plain counters, which cost nothing to update. Each tier's event loop copies them here
//! periodically, and `/metrics` renders them.

mod commands;
mod controller;
mod damage;
mod disk;
mod histogram;
mod latest_reports;
mod registry;
mod requests;
mod security;
mod watchdog;

use std::sync::Mutex;

use liana_model::cluster::{NodeSpec, Role};
use prometheus::{
    Counter, Gauge, IntCounter, IntCounterVec, IntGauge, IntGaugeVec, Opts, Registry, TextEncoder,
};
use rustix::time::{ClockId, clock_gettime};

use self::commands::CommandMetrics;
use self::controller::ControllerMetrics;
use self::damage::DamageMetrics;
use self::latest_reports::LatestReports;
use self::registry::register;
use self::requests::RequestMetrics;
use self::security::SecurityMetrics;

pub use self::disk::DiskMetrics;
pub use self::latest_reports::REPORT_INTERVAL;
pub use self::watchdog::Watch;
pub use crate::mutex::lock;

/// Every metric of the process. The help texts in [`Metrics::new`] say what each field counts.
pub struct Metrics {
    registry: Registry,
    cpu: Counter,
    resident: IntGauge,
    scheduling_delay: Gauge,
    pub hits: IntCounter,
    pub misses: IntCounter,
    pub fills: IntCounter,
    pub store_reads: IntCounter,
    pub blocking_reads: IntCounter,
    pub client_connections: IntGauge,
    pub batched_connections: IntGauge,
    pub replicas: IntGauge,
    pub replicas_current: IntGauge,
    pub replicas_primary: IntGauge,
    pub shards_closed_for_load: IntGauge,
    pub blocks_held: IntGauge,
    pub shards_with_old_locks: IntGauge,
    pub disk_failed: IntGauge,
    pub snapshots_installed: IntCounter,
    pub snapshots_sending: IntGauge,
    pub purges: IntGauge,
    pub purge_links_left: IntGauge,
    pub purge_deletes: IntCounter,
    pub commands: CommandMetrics,
    pub controller: ControllerMetrics,
    pub damage: DamageMetrics,
    pub disk: DiskMetrics,
    pub requests: RequestMetrics,
    pub security: SecurityMetrics,
    pub reports: LatestReports,
    /// Some of the leaders that this process's leader has long failed to connect to.
    pub missing_peers: Mutex<Vec<String>>,
    /// Whether the nodes that a leader's restarted voters await are opening their stores.
    pub awaited_are_opening: std::sync::atomic::AtomicBool,
    /// The gauges of each tier that the process runs.
    tiers: Vec<(Role, TierMetrics)>,
}

/// The gauges that have a `tier` label, because a standalone server has two of each.
pub struct TierMetrics {
    pub cache_bytes: IntGauge,
    pub cache_entries: IntGauge,
    pub peer_connections: IntGauge,
    pub ready: IntGauge,
}

impl TierMetrics {
    fn for_roles(roles: &[Role], registry: &Registry) -> Vec<(Role, TierMetrics)> {
        let gauges = [
            ("liana_cache_bytes", "Bytes of memory that the item cache uses, including its index"),
            ("liana_cache_entries", "Items in the cache"),
            ("liana_peer_connections", "Open connections to other nodes"),
            ("liana_ready", "1 while every shard is current, and has its primary in its home region"),
        ]
        .map(|(name, help)| register(registry, IntGaugeVec::new(Opts::new(name, help), &["tier"])));
        let tier = |&role: &Role| {
            let [cache_bytes, cache_entries, peer_connections, ready] =
                gauges.each_ref().map(|gauge| gauge.with_label_values(&[role.as_str()]));
            (role, TierMetrics { cache_bytes, cache_entries, peer_connections, ready })
        };
        roles.iter().map(tier).collect()
    }
}

impl Metrics {
    pub fn new(roles: &[Role]) -> Metrics {
        let registry = Registry::new();
        register(&registry, Ok(crate::log::DROPPED_LINES.clone()));
        let counter = |name: &str, help: &str| register(&registry, IntCounter::new(name, help));
        let gauge = |name: &str, help: &str| register(&registry, IntGauge::new(name, help));
        let reads =
            Opts::new("liana_reads_total", "Items read by clients, by whether the follower's cache had them");
        let reads = register(&registry, IntCounterVec::new(reads, &["result"]));
        let cpu = Counter::new("process_cpu_seconds_total", "User and system CPU time in seconds");
        Metrics {
            missing_peers: Mutex::default(),
            awaited_are_opening: false.into(),
            cpu: register(&registry, cpu),
            resident: gauge("process_resident_memory_bytes", "Resident memory in bytes"),
            scheduling_delay: scheduling_delay_gauge(&registry),
            hits: reads.with_label_values(&["hit"]),
            misses: reads.with_label_values(&["miss"]),
            fills: counter(
                "liana_fills_total",
                "Cache misses and queries that followers sent to this leader",
            ),
            store_reads: counter(
                "liana_store_reads_total",
                "Cache misses and queries that this leader had to read from its store",
            ),
            blocking_reads: counter(
                "liana_store_blocking_reads_total",
                "Rows that this leader's workers waited for the store to read, because they had not been prefetched",
            ),
            client_connections: gauge("liana_client_connections", "Open client connections"),
            batched_connections: gauge("liana_client_connections_batched", "Clients that wait for beats"),
            replicas: gauge("liana_replicas", "Replicas that this leader holds"),
            replicas_current: gauge(
                "liana_replicas_current",
                "Replicas that have recently confirmed that they lack no committed write",
            ),
            replicas_primary: gauge("liana_replicas_primary", "Replicas that are their shard's primary"),
            blocks_held: gauge("liana_isolation_records", "Locks, waiters and decisions of primaries"),
            shards_with_old_locks: gauge("liana_shards_with_old_locks", "Primaries with a lock over 5 s old"),
            shards_closed_for_load: gauge(
                "liana_shards_closed_for_load",
                "This leader's primaries that a bulk load or a restore has closed to clients",
            ),
            disk_failed: gauge("liana_disk_failed", "1 while this leader cannot write to its disk"),
            snapshots_installed: counter(
                "liana_snapshots_installed_total",
                "Snapshots that this leader has received and installed",
            ),
            snapshots_sending: gauge("liana_snapshots_sending", "Snapshots that this leader is sending now"),
            purges: gauge(
                "liana_purges_unfinished",
                "Unfinished LINK.CLEAR and OBJ.PURGE commands of this leader's primaries",
            ),
            purge_links_left: gauge(
                "liana_purge_links_left",
                "Links that the lists of those commands still have",
            ),
            purge_deletes: counter(
                "liana_purge_deletes_total",
                "Deletes of links that this leader's purges have begun",
            ),
            commands: CommandMetrics::new(&registry),
            controller: ControllerMetrics::new(&registry),
            damage: DamageMetrics::new(&registry),
            disk: DiskMetrics::new(&registry),
            requests: RequestMetrics::new(&registry),
            security: SecurityMetrics::new(&registry),
            reports: LatestReports::new(&registry),
            tiers: TierMetrics::for_roles(roles, &registry),
            registry,
        }
    }

    /// Adds a series that names the node, so that a dashboard can show names and regions in place of addresses.
    pub fn name_node(&self, node: &NodeSpec) {
        let info = Opts::new("liana_node_info", "Always 1. The labels describe the node")
            .const_label("node", &node.name)
            .const_label("role", node.role.as_str())
            .const_label("region", &node.region)
            .const_label("version", env!("CARGO_PKG_VERSION"));
        register(&self.registry, IntGauge::with_opts(info)).set(1);
    }

    pub fn tier(&self, role: Role) -> &TierMetrics {
        &self.tiers.iter().find(|tier| tier.0 == role).expect("the process holds that tier").1
    }

    pub fn is_ready(&self) -> bool {
        self.tiers.iter().all(|(_, tier)| tier.ready.get() == 1)
    }

    /// Returns all metrics in Prometheus's text format.
    pub fn render(&self) -> String {
        self.cpu.inc_by((cpu_seconds() - self.cpu.get()).max(0.0));
        self.resident.set(resident_bytes() as i64);
        self.scheduling_delay.set(crate::vitals::delay_seconds());
        self.reports.refresh();
        self.disk.refresh_io();
        TextEncoder::new().encode_to_string(&self.registry.gather()).expect("the metrics are valid")
    }
}

fn scheduling_delay_gauge(registry: &Registry) -> Gauge {
    let help = "By how much an idle thread has lately overslept, on average";
    register(registry, Gauge::new("liana_scheduling_delay_seconds", help))
}

pub fn cpu_seconds() -> f64 {
    let cpu = clock_gettime(ClockId::ProcessCPUTime);
    cpu.tv_sec as f64 + cpu.tv_nsec as f64 / 1e9
}

pub fn resident_bytes() -> u64 {
    resident_pages().unwrap_or(0) * rustix::param::page_size() as u64
}

fn resident_pages() -> Option<u64> {
    std::fs::read_to_string("/proc/self/statm").ok()?.split(' ').nth(1)?.parse().ok()
}
