//! What a follower's clients ask, and how it goes.

use std::sync::Mutex;

use liana_follower::{Activity, HedgeCounts};
use liana_health::ReadSamples;
use liana_model::catalog::Catalog;
use liana_protocol::resp::Code;
use prometheus::{IntCounter, IntCounterVec, Opts, Registry};

use super::histogram::Histogram;
use super::{add, lock};

const OPERATIONS: [&str; 2] = ["read", "write"];
/// The errors that are no fault of the client's.
const FAILURES: [Code; 3] = [Code::Unavailable, Code::Overloaded, Code::Unknown];

pub struct Requests {
    pub reads: Histogram,
    pub writes: Histogram,
    written: IntCounter,
    errors: IntCounterVec,
    changes: IntCounter,
    watermarks: IntCounter,
    audits: IntCounter,
    mismatches: IntCounter,
    fallbacks: IntCounter,
    hedges: IntCounterVec,
    slow_leaders: IntCounter,
    pub heat: Mutex<ReadSamples>,
    /// In the order of their ids.
    pub link_types: Mutex<Vec<String>>,
}

impl Requests {
    pub fn new(registry: &Registry) -> Requests {
        let counter = |name: &str, help: &str| add(registry, IntCounter::new(name, help));
        let histogram = |name: &str, help: &str| add(registry, Histogram::new(name, help));
        let errors = Opts::new("liana_errors_total", "Items read and writes that ended in an error");
        let hedges = Opts::new("liana_hedged_misses_total", "Misses for which the second copy was wanted");
        let requests = Requests {
            reads: histogram("liana_read_duration_seconds", "How long each item read spent in the follower"),
            writes: histogram("liana_write_duration_seconds", "How long each write took to answer"),
            written: counter("liana_writes_total", "Writes answered, with an error or without"),
            errors: add(registry, IntCounterVec::new(errors, &["operation", "code"])),
            changes: counter("liana_changes_total", "Changes that this follower was sent"),
            watermarks: counter("liana_watermarks_total", "Watermarks that this follower was sent"),
            audits: counter("liana_audits_total", "Cached entries compared with the leader's"),
            mismatches: counter("liana_audit_mismatches_total", "Those that differed, and were replaced"),
            fallbacks: counter("liana_fallbacks_total", "Times that a shard fell back on an older replica"),
            hedges: add(registry, IntCounterVec::new(hedges, &["event"])),
            slow_leaders: counter(
                "liana_slow_leader_failovers_total",
                "Times that streams left a leader that stayed slow",
            ),
            heat: Mutex::default(),
            link_types: Mutex::default(),
        };
        // This starts their series at zero. Prometheus sees no increase in one that starts at one.
        requests.failures();
        requests
    }

    pub fn add(&self, activity: &Activity) {
        self.reads.add(&activity.reads);
        self.writes.add(&activity.writes);
        self.written.inc_by(activity.writes.count());
        for (operation, errors) in OPERATIONS.into_iter().zip([&activity.read_errors, &activity.write_errors])
        {
            for (&code, &count) in errors {
                self.errors.with_label_values(&[operation, code]).inc_by(count);
            }
        }
        self.changes.inc_by(activity.changes);
        self.watermarks.inc_by(activity.watermarks);
        self.audits.inc_by(activity.audits);
        self.mismatches.inc_by(activity.mismatches);
        self.fallbacks.inc_by(activity.fallbacks);
        self.slow_leaders.inc_by(activity.slow_leaders);
        let HedgeCounts { sent, diverted, over_budget, won, unusable } = activity.hedges;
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

    /// The catalog only grows.
    pub fn learn_types(&self, catalog: &Catalog) {
        let mut known = lock(&self.link_types);
        let count = known.len();
        known.extend(catalog.names().skip(count).map(|(name, _)| name.to_owned()));
    }

    /// Of reads, and of writes.
    pub fn failures(&self) -> [u64; 2] {
        let errors =
            |operation, code: &Code| self.errors.with_label_values(&[operation, code.as_str()]).get();
        OPERATIONS.map(|operation| FAILURES.iter().map(|code| errors(operation, code)).sum())
    }
}
