//! The metrics of a continuous backup.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Context, Result};
use axum::Router;
use axum::routing::get;
use tokio::net::TcpListener;

use super::time::Time;

const NEW_FOR: Duration = Duration::from_secs(30);

#[derive(Default)]
pub struct Metrics {
    started: Time,
    /// The latest time to which the backup can be restored, once this process knows of one.
    pub covered: AtomicU64,
    /// When the next full backup is due, once there has been one. Only the first part knows.
    pub full_due: AtomicU64,
    pub changes: AtomicU64,
    pub bytes: AtomicU64,
    pub gaps: AtomicU64,
    pub errors: AtomicU64,
}

impl Metrics {
    pub async fn serve(address: Option<SocketAddr>) -> Result<Arc<Metrics>> {
        let metrics = Arc::new(Metrics { started: Time::now(), ..Metrics::default() });
        if let Some(address) = address {
            let listener =
                TcpListener::bind(address).await.with_context(|| format!("cannot listen on {address}"))?;
            let shown = metrics.clone();
            let router = Router::new().route("/metrics", get(async move || shown.text()));
            tokio::spawn(async { axum::serve(listener, router).await });
        }
        Ok(metrics)
    }

    /// Whether the process has only just started.
    pub fn is_new(&self) -> bool {
        Time::now().since(self.started) < NEW_FOR
    }

    fn text(&self) -> String {
        let known = |time: &AtomicU64| Some(Time(time.load(Relaxed))).filter(|&time| time > Time::default());
        let lag = Time::now().since(known(&self.covered).unwrap_or(self.started)).as_secs_f64();
        let overdue = Time::now().since(known(&self.full_due).unwrap_or(Time::END));
        let count = |counter: &AtomicU64| counter.load(Relaxed) as f64;
        let metrics = [
            (
                "lag_seconds",
                "How long ago the latest restorable moment was, or else the start of the process.",
                lag,
            ),
            ("full_overdue_seconds", "How long the next full backup has been due.", overdue.as_secs_f64()),
            ("changes_total", "Changes saved.", count(&self.changes)),
            ("change_bytes_total", "Bytes of changes uploaded.", count(&self.bytes)),
            ("gaps_total", "Times that changes were gone before they were saved.", count(&self.gaps)),
            ("errors_total", "Attempts that have failed, and will be repeated.", count(&self.errors)),
        ];
        let lines = metrics.map(|(name, help, value)| {
            let kind = if name.ends_with("_total") { "counter" } else { "gauge" };
            let name = format!("liana_backup_{name}");
            format!("# HELP {name} {help}\n# TYPE {name} {kind}\n{name} {value}\n")
        });
        lines.concat()
    }
}
