//! Adds up reports into the figures that a person reads.

use liana_model::Millis;
use serde::Serialize;

use crate::report::Report;
use crate::traffic::Traffic;

/// The recent load and speed of one node, or of several together. A figure is `None` if there was nothing to measure.
#[derive(Debug, Serialize)]
pub struct Figures {
    /// Items read each second.
    pub reads: f64,
    /// Successful writes each second.
    pub writes: f64,
    /// Commands each second that failed through no fault of the client.
    pub failures: f64,
    /// The fraction of reads that were answered from the cache.
    pub hit_rate: Option<f64>,
    /// The median latency of reads.
    pub read_p50_ms: Option<f64>,
    /// The 99th percentile of the latency of reads.
    pub read_p99_ms: Option<f64>,
    /// The median latency of writes.
    pub write_p50_ms: Option<f64>,
    /// The 99th percentile of the latency of writes.
    pub write_p99_ms: Option<f64>,
    /// The worst [replication lag](crate::LagMeter) on any of the nodes.
    pub lag_ms: Option<Millis>,
    /// The worst [scheduling delay](Report::scheduling_delay_ms) of any of the nodes.
    pub scheduling_delay_ms: Option<f64>,
    /// CPU seconds used each second.
    pub cores: f64,
    /// The processes' resident memory.
    pub memory_bytes: u64,
    /// The part of that memory that the caches use.
    pub cache_bytes: u64,
}

impl Figures {
    pub(crate) fn of<'a>(reports: impl Iterator<Item = &'a Report> + Clone) -> Figures {
        let traffic = reports.clone().fold(Traffic::default(), |sum, report| sum.plus(&report.traffic));
        let reads = traffic.hits + traffic.misses;
        Figures {
            reads,
            writes: traffic.writes,
            failures: traffic.failures,
            hit_rate: if reads > 0.0 { Some(traffic.hits / reads) } else { None },
            read_p50_ms: traffic.read_latencies.quantile_ms(0.5),
            read_p99_ms: traffic.read_latencies.quantile_ms(0.99),
            write_p50_ms: traffic.write_latencies.quantile_ms(0.5),
            write_p99_ms: traffic.write_latencies.quantile_ms(0.99),
            lag_ms: reports.clone().filter_map(Report::lag_ms).max(),
            scheduling_delay_ms: reports
                .clone()
                .filter_map(|report| report.scheduling_delay_ms)
                .reduce(f64::max),
            cores: traffic.cores,
            memory_bytes: reports.clone().map(|report| report.memory_bytes).sum(),
            cache_bytes: reports.map(|report| report.cache_bytes).sum(),
        }
    }
}
