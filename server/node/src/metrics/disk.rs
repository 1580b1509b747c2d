//! Metrics about the disk's speed and space, RocksDB's compactions, the scrub and repairs.

use std::path::Path;
use std::sync::Arc;

use prometheus::{IntCounter, IntGauge, Registry};

use super::histogram::Histogram;
use super::registry::register;
use super::watchdog::Watchdog;

#[derive(Clone)]
pub struct DiskMetrics {
    pub durations: Histogram,
    pub watchdog: Arc<Watchdog>,
    pub free_bytes: IntGauge,
    pub size_bytes: IntGauge,
    read_bytes: IntCounter,
    written_bytes: IntCounter,
    pub table_bytes: IntGauge,
    pub nearly_full: IntGauge,
    pub feed_bytes: IntGauge,
    pub feed_allowance: IntGauge,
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
        let durations = Histogram::with_label(
            "liana_store_operation_duration_seconds",
            "How long the store took over each batch of reads, each write and each sync",
            "operation",
        );
        DiskMetrics {
            durations: register(registry, durations),
            watchdog: Arc::default(),
            free_bytes: gauge(
                "liana_disk_free_bytes",
                "Bytes available on the file system of a leader's data folder",
            ),
            size_bytes: gauge("liana_disk_size_bytes", "Size of that file system in bytes"),
            read_bytes: counter("liana_disk_read_bytes_total", "Bytes that the process has read from disks"),
            written_bytes: counter(
                "liana_disk_written_bytes_total",
                "Bytes that the process has written to disks",
            ),
            table_bytes: gauge("liana_store_bytes", "Total size of the store's table files in bytes"),
            nearly_full: gauge(
                "liana_disk_nearly_full",
                "1 while this leader keeps the rest of its disk's space for deletes",
            ),
            feed_allowance: gauge(
                "liana_feed_allowance_bytes",
                "How much of each shard's change feed this leader's disk has room for",
            ),
            feed_bytes: gauge(
                "liana_feed_table_bytes",
                "The part of liana_store_bytes that holds change feeds",
            ),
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

    /// Measures the file system that holds the folder.
    pub fn refresh_space(&self, folder: &Path) {
        if let Ok(disk) = rustix::fs::statvfs(folder) {
            self.free_bytes.set((disk.f_bavail * disk.f_frsize) as i64);
            self.size_bytes.set((disk.f_blocks * disk.f_frsize) as i64);
        }
    }

    /// Copies the kernel's counts of the bytes that have reached a disk, or come from one. Only Linux has them.
    pub(super) fn refresh_io(&self) {
        let counts = std::fs::read_to_string("/proc/self/io").unwrap_or_default();
        for (field, counter) in [("read_bytes: ", &self.read_bytes), ("write_bytes: ", &self.written_bytes)] {
            let bytes = counts.lines().find_map(|line| line.strip_prefix(field)?.parse::<u64>().ok());
            counter.inc_by(bytes.unwrap_or(0).saturating_sub(counter.get()));
        }
    }
}
