//! Metrics about RocksDB's compactions, the scrub and repairs.

use prometheus::{IntCounter, IntGauge, Registry};

use super::register;

#[derive(Clone)]
pub struct DiskMetrics {
    pub table_bytes: IntGauge,
    pub compaction_backlog: IntGauge,
    pub write_stalls: IntCounter,
    pub scrubbed_bytes: IntCounter,
    pub scrub_completed: IntGauge,
    pub erased_through: IntGauge,
    pub unreadable_ranges: IntGauge,
    pub repairs: IntCounter,
}

impl DiskMetrics {
    pub fn new(registry: &Registry) -> DiskMetrics {
        let counter = |name: &str, help: &str| register(registry, IntCounter::new(name, help));
        let gauge = |name: &str, help: &str| register(registry, IntGauge::new(name, help));
        DiskMetrics {
            table_bytes: gauge("liana_store_bytes", "Total size of the store's table files in bytes"),
            compaction_backlog: gauge(
                "liana_store_compaction_backlog_bytes",
                "Bytes that RocksDB expects to rewrite before every level is within its target size",
            ),
            write_stalls: counter(
                "liana_store_write_stalls_total",
                "Times that RocksDB slowed or stopped writes, because flushes or compactions were behind",
            ),
            scrubbed_bytes: counter(
                "liana_scrub_bytes_total",
                "Bytes of table files that the scrub has checked",
            ),
            scrub_completed: gauge(
                "liana_scrub_completed_timestamp_seconds",
                "Unix time at which the scrub last finished a pass over every table, or 0 before its first pass",
            ),
            erased_through: gauge(
                "liana_store_erased_through_timestamp_seconds",
                "Unix time at which the last complete full compaction began. Rows deleted before it have left the store's files",
            ),
            unreadable_ranges: gauge(
                "liana_store_unreadable_ranges",
                "Ranges of keys that were lost to damage, and have not yet been replaced",
            ),
            repairs: counter(
                "liana_store_repairs_total",
                "Times that damaged files of the store were replaced",
            ),
        }
    }
}
