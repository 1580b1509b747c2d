//! Completes the tiers' reports with traffic rates and hot items, for `liana status` and the console. It runs on the
//! main thread, so no client waits for it.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use liana_health::{HotItem, Report, Totals};

use crate::disk::spare_copies;
use crate::metrics::{Metrics, cpu_seconds, resident_bytes};
use crate::mutex::lock;
use crate::{clock, vitals};

/// Rates are averaged over about this many seconds.
const RATE_WINDOW_SECONDS: usize = 3;
const MAX_HOT_ITEMS: usize = 32;

pub struct Reporter {
    pub metrics: Arc<Metrics>,
    /// The counters as they were at each of the last few seconds, oldest first.
    samples: Mutex<VecDeque<Totals>>,
}

impl Reporter {
    pub fn start(metrics: Arc<Metrics>) -> Arc<Reporter> {
        let reporter = Arc::new(Reporter { metrics, samples: Mutex::new([Totals::default()].into()) });
        tokio::spawn(reporter.clone().sample_every_second());
        reporter
    }

    /// Returns a report for each tier that has started. The last report also carries the figures for the whole
    /// process.
    pub fn reports(&self) -> Vec<Report> {
        // This is read first, since it ends only after a report that shows the loss has been published.
        let may_lack_rows = spare_copies::unreported().is_some();
        let published = self.metrics.reports.latest().map(|(_, report)| Report {
            version: env!("CARGO_PKG_VERSION").into(),
            uptime_seconds: clock::now().steady / 1000,
            may_lack_rows,
            scheduling_delay_ms: Some(1e3 * vitals::delay_seconds()),
            keys: self.metrics.security.keys_report(),
            has_unfinished_change: report.leads_catalog() && self.metrics.reports.is_cluster_changing(),
            missing_peers: if report.follower.is_none() {
                lock(&self.metrics.missing_peers).clone()
            } else {
                Vec::new()
            },
            ..report
        });
        let mut reports: Vec<_> = published.collect();
        if let Some(last) = reports.last_mut() {
            let oldest = lock(&self.samples)[0];
            last.traffic = self.totals().since(&oldest);
            last.memory_bytes = resident_bytes();
            last.hot = self.hottest();
        }
        reports
    }

    async fn sample_every_second(self: Arc<Self>) {
        loop {
            tokio::time::sleep(Duration::from_secs(1)).await;
            let mut samples = lock(&self.samples);
            samples.push_back(self.totals());
            if samples.len() > RATE_WINDOW_SECONDS {
                samples.pop_front();
            }
        }
    }

    fn totals(&self) -> Totals {
        let Metrics { hits, misses, requests, .. } = &*self.metrics;
        let [failed_reads, failed_writes] = requests.failures();
        Totals {
            seconds: clock::now().steady as f64 / 1e3,
            cpu_seconds: cpu_seconds(),
            hits: hits.get(),
            misses: misses.get(),
            failed_reads,
            failed_writes,
            late_reads: requests.late_reads(),
            reads: requests.reads.get(),
            writes: requests.writes.get(),
        }
    }

    fn hottest(&self) -> Vec<HotItem> {
        let hottest = lock(&self.metrics.requests.read_samples).hottest(clock::now().steady, MAX_HOT_ITEMS);
        let types = lock(&self.metrics.requests.link_types);
        let named = hottest.into_iter().filter_map(|(key, reads_per_second)| {
            let list = if key.is_object() { None } else { Some(types.get(&key.kind)?.clone()) };
            Some(HotItem { id: key.id.to_string(), list, reads_per_second })
        });
        named.collect()
    }
}
