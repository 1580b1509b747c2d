//! Makes the node's reports from its metrics. It runs on the main thread, so no client waits for it.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use liana_health::{HotItem, Report, Totals};

use crate::clock;
use crate::metrics::{Metrics, cpu_seconds, lock, resident_bytes};

/// Rates are taken over about this many seconds.
const WINDOW: usize = 3;
const HOTTEST: usize = 32;

pub struct Reporter {
    pub metrics: Arc<Metrics>,
    /// One for each of the last few seconds.
    readings: Mutex<VecDeque<Totals>>,
}

impl Reporter {
    pub fn start(metrics: Arc<Metrics>) -> Arc<Reporter> {
        let reporter = Arc::new(Reporter { metrics, readings: Mutex::new([Totals::default()].into()) });
        tokio::spawn(reporter.clone().keep_reading());
        reporter
    }

    /// One for each tier that has started. The last speaks for the whole process too.
    pub fn reports(&self) -> Vec<Report> {
        let posted = self.metrics.reports.latest().map(|(_, report)| Report {
            version: env!("CARGO_PKG_VERSION").into(),
            uptime_seconds: clock::now().steady / 1000,
            ..report
        });
        let mut reports: Vec<_> = posted.collect();
        if let Some(last) = reports.last_mut() {
            let oldest = lock(&self.readings)[0];
            (last.traffic, last.memory_bytes) = (self.totals().since(&oldest), resident_bytes());
            last.hot = self.hottest();
        }
        reports
    }

    async fn keep_reading(self: Arc<Self>) {
        loop {
            tokio::time::sleep(Duration::from_secs(1)).await;
            let mut readings = lock(&self.readings);
            readings.push_back(self.totals());
            if readings.len() > WINDOW {
                readings.pop_front();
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
            reads: requests.reads.get(),
            writes: requests.writes.get(),
        }
    }

    fn hottest(&self) -> Vec<HotItem> {
        let hottest = lock(&self.metrics.requests.heat).hottest(clock::now().steady, HOTTEST);
        let types = lock(&self.metrics.requests.link_types);
        let named = hottest.into_iter().filter_map(|(key, reads_per_second)| {
            let list =
                if key.is_object() { None } else { Some(types.get(usize::from(key.kind) - 1)?.clone()) };
            Some(HotItem { id: key.id.to_string(), list, reads_per_second })
        });
        named.collect()
    }
}
