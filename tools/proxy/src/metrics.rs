//! The proxy's counters, and the HTTP server that shows them.

use axum::Router;
use axum::routing::get;
use liana_http::require_metrics_password;
use liana_security::Credentials;
use prometheus::core::Collector;
use prometheus::{IntCounter, IntCounterVec, IntGauge, IntGaugeVec, Opts, Registry, TextEncoder};

/// All threads count in the same series, except for the gauges that have the label `thread`.
#[derive(Clone)]
pub struct Metrics {
    registry: Registry,
    pub clients: IntGauge,
    pub reads: IntCounter,
    pub writes: IntCounter,
    pub other_commands: IntCounter,
    pub batches: IntCounter,
    pub hedges: IntCounter,
    pub retries: IntCounter,
    pub failed_links: IntCounter,
    pub errors: IntCounterVec,
    pub closed_clients: IntCounterVec,
    pub memory: IntGaugeVec,
    pub gathering: IntGaugeVec,
    pub followers: IntGaugeVec,
}

impl Metrics {
    pub fn new() -> prometheus::Result<Metrics> {
        let registry = Registry::new_custom(Some("liana_proxy".into()), None)?;
        let counter = |name: &str, help: &str| registered(&registry, IntCounter::new(name, help)?);
        let counters = |name: &str, help: &str, label| {
            registered(&registry, IntCounterVec::new(Opts::new(name, help), &[label])?)
        };
        let gauges = |name: &str, help: &str, labels: &[&str]| {
            registered(&registry, IntGaugeVec::new(Opts::new(name, help), labels)?)
        };
        let commands = counters("commands_total", "Commands and blocks that were for a follower", "kind")?;
        Ok(Metrics {
            clients: registered(&registry, IntGauge::new("clients", "Open connections of clients")?)?,
            reads: commands.with_label_values(&["read"]),
            writes: commands.with_label_values(&["write"]),
            other_commands: commands.with_label_values(&["other"]),
            batches: counter("batches_total", "Batches of commands that were sent to a follower together")?,
            hedges: counter("hedges_total", "Reads that were also sent to another follower")?,
            retries: counter("retries_total", "Commands that were sent again after a failure")?,
            failed_links: counter("failed_links_total", "Connections to followers that failed")?,
            errors: counters("errors_total", "Commands that were answered with an error", "code")?,
            closed_clients: counters("closed_clients_total", "Clients that the proxy closed", "reason")?,
            memory: gauges("memory_bytes", "The memory that counts against --memory", &["thread"])?,
            gathering: gauges("gathering", "Whether reads wait for a common tick", &["thread"])?,
            followers: gauges("followers", "The region's followers", &["thread", "state"])?,
            registry,
        })
    }

    /// Counts the reply if it is an error.
    pub fn note_reply(&self, reply: &[u8]) {
        if let Some(code) = crate::upstream::code_of(reply) {
            self.errors.with_label_values(&[code]).inc();
        }
    }

    pub fn router(&self, cluster: &Credentials) -> Router {
        let registry = self.registry.clone();
        let page = async move || TextEncoder::new().encode_to_string(&registry.gather()).unwrap_or_default();
        require_metrics_password(Router::new().route("/metrics", get(page)), cluster)
            .route("/ready", get(async || "ready\n"))
    }
}

fn registered<M: Collector + Clone + 'static>(registry: &Registry, metric: M) -> prometheus::Result<M> {
    registry.register(Box::new(metric.clone())).map(|()| metric)
}
