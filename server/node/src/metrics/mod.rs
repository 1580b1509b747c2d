//! What a node tells Prometheus.

mod damage;
mod disk;
mod histogram;
mod latest_reports;
mod requests;

use std::sync::{Mutex, MutexGuard};

use liana_model::cluster::Role;
use prometheus::core::Collector;
use prometheus::{Counter, IntCounter, IntCounterVec, IntGauge, IntGaugeVec, Opts, Registry, TextEncoder};
use rustix::time::{ClockId, clock_gettime};

use self::damage::Damage;
use self::latest_reports::LatestReports;
use self::requests::Requests;

pub use self::disk::DiskMetrics;
pub use self::latest_reports::REPORT_INTERVAL;

pub struct Metrics {
    registry: Registry,
    cpu: Counter,
    resident: IntGauge,
    pub hits: IntCounter,
    pub misses: IntCounter,
    pub fills: IntCounter,
    pub store_reads: IntCounter,
    pub blocking_reads: IntCounter,
    pub client_connections: IntGauge,
    pub replicas: IntGauge,
    pub replicas_current: IntGauge,
    pub replicas_leading: IntGauge,
    pub disk_failed: IntGauge,
    pub snapshots_installed: IntCounter,
    pub snapshots_sending: IntGauge,
    pub damage: Damage,
    pub disk: DiskMetrics,
    pub requests: Requests,
    pub reports: LatestReports,
    /// One for each tier that the process holds.
    tiers: Vec<(Role, Tier)>,
}

pub struct Tier {
    pub cache_bytes: IntGauge,
    pub cache_entries: IntGauge,
    pub peer_connections: IntGauge,
    pub ready: IntGauge,
}

impl Tier {
    fn of_each(roles: &[Role], registry: &Registry) -> Vec<(Role, Tier)> {
        let gauges = [
            ("liana_cache_bytes", "Memory that the cache uses, its index included"),
            ("liana_cache_entries", "Items in the cache"),
            ("liana_peer_connections", "Open peer_connections to other nodes"),
            ("liana_ready", "1 while every shard is current, and led from its home"),
        ]
        .map(|(name, help)| add(registry, IntGaugeVec::new(Opts::new(name, help), &["tier"])));
        let tier = |&role: &Role| {
            let [cache_bytes, cache_entries, peer_connections, ready] =
                gauges.each_ref().map(|gauge| gauge.with_label_values(&[role.as_str()]));
            (role, Tier { cache_bytes, cache_entries, peer_connections, ready })
        };
        roles.iter().map(tier).collect()
    }
}

fn add<T: Collector + Clone + 'static>(registry: &Registry, metric: prometheus::Result<T>) -> T {
    let metric = metric.expect("the name is valid");
    registry.register(Box::new(metric.clone())).expect("the name is new");
    metric
}

impl Metrics {
    pub fn new(roles: &[Role]) -> Metrics {
        let registry = Registry::new();
        let counter = |name: &str, help: &str| add(&registry, IntCounter::new(name, help));
        let gauge = |name: &str, help: &str| add(&registry, IntGauge::new(name, help));
        let reads =
            Opts::new("liana_reads_total", "Items read by clients, by whether the follower's cache had them");
        let reads = add(&registry, IntCounterVec::new(reads, &["result"]));
        Metrics {
            cpu: add(&registry, Counter::new("process_cpu_seconds_total", "User and system time")),
            resident: gauge("process_resident_memory_bytes", "Resident memory"),
            hits: reads.with_label_values(&["hit"]),
            misses: reads.with_label_values(&["miss"]),
            fills: counter("liana_fills_total", "Fills and queries that followers asked of this leader"),
            store_reads: counter(
                "liana_store_reads_total",
                "Fills and queries that this leader had to read from its store",
            ),
            blocking_reads: counter(
                "liana_store_blocking_reads_total",
                "Rows that this leader's workers read for themselves, because no prefetch had supplied them",
            ),
            client_connections: gauge("liana_client_connections", "Open connections of clients"),
            replicas: gauge("liana_replicas", "Replicas that this leader holds"),
            replicas_current: gauge(
                "liana_replicas_current",
                "Those that have what their group committed a moment ago",
            ),
            replicas_leading: gauge("liana_replicas_primary", "Those that order their shard's writes"),
            disk_failed: gauge("liana_disk_failed", "1 while this leader cannot write to its disk"),
            snapshots_installed: counter(
                "liana_snapshots_installed_total",
                "Replicas rebuilt from another node",
            ),
            snapshots_sending: gauge(
                "liana_snapshots_sending",
                "Shards that this leader is copying to another",
            ),
            damage: Damage::new(&registry),
            disk: DiskMetrics::new(&registry),
            requests: Requests::new(&registry),
            reports: LatestReports::new(&registry),
            tiers: Tier::of_each(roles, &registry),
            registry,
        }
    }

    pub fn tier(&self, role: Role) -> &Tier {
        &self.tiers.iter().find(|tier| tier.0 == role).expect("the process holds that tier").1
    }

    pub fn is_ready(&self) -> bool {
        self.tiers.iter().all(|(_, tier)| tier.ready.get() == 1)
    }

    pub fn render(&self) -> String {
        self.cpu.inc_by((cpu_seconds() - self.cpu.get()).max(0.0));
        self.resident.set(resident_bytes() as i64);
        self.reports.refresh();
        TextEncoder::new().encode_to_string(&self.registry.gather()).expect("the metrics are valid")
    }
}

pub fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("a panic ends the process")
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
