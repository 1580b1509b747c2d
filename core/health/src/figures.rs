//! Reports added up, into what a person reads.

use liana_model::Millis;
use serde::Serialize;

use crate::report::Report;
use crate::traffic::Traffic;

/// Of one node or of many. Rates are for a second.
#[derive(Debug, Serialize)]
pub struct Figures {
    pub reads: f64,
    pub writes: f64,
    pub failures: f64,
    pub hit_rate: Option<f64>,
    pub read_p50_ms: Option<f64>,
    pub read_p99_ms: Option<f64>,
    pub write_p50_ms: Option<f64>,
    pub write_p99_ms: Option<f64>,
    pub lag_ms: Option<Millis>,
    pub cores: f64,
    pub memory_bytes: u64,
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
            hit_rate: (reads > 0.0).then(|| traffic.hits / reads),
            read_p50_ms: traffic.read_latencies.quantile_ms(0.5),
            read_p99_ms: traffic.read_latencies.quantile_ms(0.99),
            write_p50_ms: traffic.write_latencies.quantile_ms(0.5),
            write_p99_ms: traffic.write_latencies.quantile_ms(0.99),
            lag_ms: reports.clone().filter_map(Report::lag_ms).max(),
            cores: traffic.cores,
            memory_bytes: reports.clone().map(|report| report.memory_bytes).sum(),
            cache_bytes: reports.map(|report| report.cache_bytes).sum(),
        }
    }
}
