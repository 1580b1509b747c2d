//! Metrics about the reads and writes of a follower's clients.

use std::sync::Mutex;

use liana_follower::{Activity, HedgeCounts, ShedCounts};
use liana_health::{ByReadStage, ReadSamples, Stage};
use liana_model::catalog::Catalog;
use liana_model::{Map, TypeId};
use liana_protocol::resp::Code;
use prometheus::{IntCounter, IntCounterVec, Opts, Registry};

use super::histogram::Histogram;
use super::registry::register;
use crate::mutex::lock;

const OPERATIONS: [&str; 2] = ["read", "write"];
/// The error codes that are the server's fault, and not the client's.
const SERVER_ERRORS: [Code; 3] = [Code::Unavailable, Code::Overloaded, Code::Unknown];

pub struct RequestMetrics {
    pub reads: Histogram,
    pub writes: Histogram,
    pub stalls: Histogram,
    late_reads: ByReadStage<IntCounter>,
    slow_commands: IntCounter,
    shed: IntCounterVec,
    writes_answered: IntCounter,
    errors: IntCounterVec,
    feed_reads: IntCounterVec,
    feed_entries: IntCounter,
    changes: IntCounter,
    watermarks: IntCounter,
    audits: IntCounter,
    mismatches: IntCounter,
    fallbacks: IntCounter,
    saved_shards: IntCounterVec,
    atomic_repeats: IntCounter,
    hedges: IntCounterVec,
    slow_leaders: IntCounter,
    /// A sample of recent reads, from which the reporter finds the hot items.
    pub read_samples: Mutex<ReadSamples>,
    /// The names of the link types, by number, for naming hot lists.
    pub link_types: Mutex<Map<TypeId, String>>,
}

impl RequestMetrics {
    pub fn new(registry: &Registry) -> RequestMetrics {
        let counter = |name: &str, help: &str| register(registry, IntCounter::new(name, help));
        let histogram = |name: &str, help: &str| register(registry, Histogram::new(name, help));
        let errors = Opts::new("liana_errors_total", "Reads of items, and writes, that ended in an error");
        let hedges = Opts::new(
            "liana_hedged_misses_total",
            "Events in the hedging of cache misses to a second leader",
        );
        let late_reads = Opts::new(
            "liana_late_reads_total",
            "Items whose reads took over 100 ms, by the stage that took longest",
        );
        let late_reads = register(registry, IntCounterVec::new(late_reads, &["stage"]));
        let shed = Opts::new("liana_shed_total", "Items and writes that were refused in order to shed load");
        let feed_reads =
            Opts::new("liana_feed_reads_total", "Reads of the change feed, by their error code, or ok");
        let saved_shards = Opts::new("liana_saved_shards_total", "Shards cached before the restart");
        let requests = RequestMetrics {
            reads: histogram("liana_read_duration_seconds", "How long each item read spent in the follower"),
            writes: histogram("liana_write_duration_seconds", "How long each write took to answer"),
            stalls: histogram(
                "liana_event_loop_delay_seconds",
                "How late the follower's threads ran their periodic ticks",
            ),
            late_reads: Stage::OF_READS.map(|stage| late_reads.with_label_values(&[stage.as_str()])),
            slow_commands: counter("liana_slow_commands_total", "Commands that entered the slow log"),
            shed: register(registry, IntCounterVec::new(shed, &["reason"])),
            writes_answered: counter("liana_writes_total", "Writes answered, including those that failed"),
            errors: register(registry, IntCounterVec::new(errors, &["operation", "code"])),
            feed_reads: register(registry, IntCounterVec::new(feed_reads, &["result"])),
            feed_entries: counter(
                "liana_feed_entries_total",
                "Entries of the change feed that consumers were sent",
            ),
            changes: counter(
                "liana_changes_total",
                "Changes to items that this follower received from leaders",
            ),
            watermarks: counter(
                "liana_watermarks_total",
                "Watermarks that this follower received from leaders",
            ),
            audits: counter(
                "liana_audits_total",
                "Cached items that the auditor compared with a leader's store",
            ),
            mismatches: counter(
                "liana_audit_mismatches_total",
                "Audited items that differed from the store, and were replaced",
            ),
            atomic_repeats: counter("liana_atomic_repeats_total", "ATOMIC commands that were read again"),
            fallbacks: counter(
                "liana_fallbacks_total",
                "Times that a shard fell back on a replica that was behind this follower",
            ),
            saved_shards: register(registry, IntCounterVec::new(saved_shards, &["outcome"])),
            hedges: register(registry, IntCounterVec::new(hedges, &["event"])),
            slow_leaders: counter(
                "liana_slow_leader_failovers_total",
                "Times that this follower moved its streams away from a persistently slow leader",
            ),
            read_samples: Mutex::default(),
            link_types: Mutex::default(),
        };
        // Reading the error counters creates their series at zero. Prometheus sees no increase in a series that
        // starts at one.
        requests.failures();
        for result in ["ok", Code::Trimmed.as_str(), Code::Unavailable.as_str(), Code::Overloaded.as_str()] {
            requests.feed_reads.with_label_values(&[result]);
        }
        requests
    }

    /// Adds what a follower's thread has counted since its last call.
    pub fn add(&self, activity: &Activity) {
        self.reads.add(&activity.reads);
        self.writes.add(&activity.writes);
        self.writes_answered.inc_by(activity.writes.count());
        for (operation, errors) in OPERATIONS.into_iter().zip([&activity.read_errors, &activity.write_errors])
        {
            for (&code, &count) in errors {
                self.errors.with_label_values(&[operation, code]).inc_by(count);
            }
        }
        for (&result, &count) in &activity.feed_reads {
            self.feed_reads.with_label_values(&[result]).inc_by(count);
        }
        self.feed_entries.inc_by(activity.feed_entries);
        self.changes.inc_by(activity.changes);
        self.watermarks.inc_by(activity.watermarks);
        self.audits.inc_by(activity.audits);
        self.mismatches.inc_by(activity.mismatches);
        self.fallbacks.inc_by(activity.fallbacks);
        self.saved_shards.with_label_values(&["kept"]).inc_by(activity.saved_shards_kept);
        self.saved_shards.with_label_values(&["dropped"]).inc_by(activity.saved_shards_dropped);
        self.atomic_repeats.inc_by(activity.atomic_repeats);
        self.slow_leaders.inc_by(activity.slow_leaders);
        self.slow_commands.inc_by(activity.slow_commands);
        self.late_reads.iter().zip(activity.late_reads).for_each(|(counter, late)| counter.inc_by(late));
        self.add_hedges(&activity.hedges);
        self.add_shed(&activity.shed);
    }

    fn add_shed(&self, &ShedCounts { saturated, misses, queue_full, writes, by_leader }: &ShedCounts) {
        let reasons = [
            ("saturated", saturated),
            ("misses", misses),
            ("queue_full", queue_full),
            ("writes", writes),
            ("by_leader", by_leader),
        ];
        for (reason, count) in reasons {
            self.shed.with_label_values(&[reason]).inc_by(count);
        }
    }

    fn add_hedges(&self, &HedgeCounts { sent, diverted, over_budget, won, unusable }: &HedgeCounts) {
        let events = [
            ("sent", sent),
            ("diverted", diverted),
            ("over_budget", over_budget),
            ("won", won),
            ("unusable", unusable),
        ];
        for (event, count) in events {
            self.hedges.with_label_values(&[event]).inc_by(count);
        }
    }

    /// Records the names of the link types, if their number has changed.
    pub fn learn_types(&self, catalog: &Catalog) {
        let mut known = lock(&self.link_types);
        if known.len() != catalog.count() {
            *known = catalog.names().map(|(id, name, _)| (id, name.to_owned())).collect();
        }
    }

    /// Returns how many reads have been late, by the stage that took longest.
    pub fn late_reads(&self) -> ByReadStage<u64> {
        self.late_reads.each_ref().map(IntCounter::get)
    }

    /// Returns how many reads, and how many writes, have failed through the server's fault.
    pub fn failures(&self) -> [u64; 2] {
        let errors =
            |operation, code: &Code| self.errors.with_label_values(&[operation, code.as_str()]).get();
        OPERATIONS.map(|operation| SERVER_ERRORS.iter().map(|code| errors(operation, code)).sum())
    }
}
