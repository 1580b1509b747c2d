//! The metrics of a continuous backup.

use std::net::SocketAddr;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use anyhow::{Context, Result};
use axum::Router;
use axum::routing::get;
use liana_admin::ConnectArgs;
use liana_http::require_metrics_password;
use tokio::net::TcpListener;

use super::time::{Age, Time};

const NEW_FOR: Duration = Duration::from_secs(30);
/// A counter would not show a gap that a process finds before its first scrape, as it does after a long stop.
const GAP_IS_RECENT_FOR: Duration = Duration::from_secs(600);

#[derive(Default)]
pub struct Metrics {
    started: Age,
    gauges: Mutex<Gauges>,
    pub changes: AtomicU64,
    pub bytes: AtomicU64,
    pub gaps: AtomicU64,
    pub errors: AtomicU64,
}

#[derive(Clone, Copy, Default)]
struct Gauges {
    /// The age of the latest moment that can be restored, once the process has been ready.
    lag: Option<Age>,
    /// The age of the newest full backup, and the age at which the next is due. Only the first part knows them.
    full: Option<(Age, Duration)>,
    last_gap: Option<Age>,
}

impl Metrics {
    pub async fn serve(address: Option<SocketAddr>, connect: &ConnectArgs) -> Result<Arc<Metrics>> {
        let metrics = Arc::new(Metrics::default());
        if let Some(address) = address.map(liana_http::usable_address) {
            let listener =
                TcpListener::bind(address).await.with_context(|| format!("cannot listen on {address}"))?;
            let shown = metrics.clone();
            let router = Router::new().route("/metrics", get(async move || shown.text()));
            let router = require_metrics_password(router, &connect.settings()?.1);
            tokio::spawn(async { axum::serve(listener, router).await });
        }
        Ok(metrics)
    }

    /// Whether the process has only just started.
    pub fn is_new(&self) -> bool {
        self.started.get() < NEW_FOR
    }

    pub fn has_been_ready(&self) -> bool {
        self.gauges().lag.is_some()
    }

    /// `None` says that nothing can be restored.
    pub fn set_lag(&self, lag: Option<Age>) {
        self.gauges().lag = lag.or(Some(self.started));
    }

    pub fn set_full(&self, age: Age, due_at: Duration) {
        self.gauges().full = Some((age, due_at));
    }

    /// Counts a gap, and warns of it. `from` is the default if it is not known.
    pub fn report_gap(&self, from: Time, why: &str) {
        self.gaps.fetch_add(1, Relaxed);
        self.gauges().last_gap = Some(Age::default());
        let from = if from == Time::default() { String::new() } else { format!(" from {from}") };
        eprintln!("warning: the backup has a gap{from} until a new full backup has begun, since {why}");
    }

    fn gauges(&self) -> MutexGuard<'_, Gauges> {
        self.gauges.lock().expect("nothing panics while holding it")
    }

    fn text(&self) -> String {
        let Gauges { lag, full, last_gap } = *self.gauges();
        let (is_starting, has_recent_gap) =
            (lag.is_none(), last_gap.is_some_and(|it| it.get() < GAP_IS_RECENT_FOR));
        let lag = lag.unwrap_or(self.started).get().as_secs_f64();
        let overdue = full.map_or(Duration::ZERO, |(age, due_at)| age.get().saturating_sub(due_at));
        let count = |counter: &AtomicU64| counter.load(Relaxed) as f64;
        let metrics = [
            (
                "lag_seconds",
                "How long ago the latest restorable moment was, or else the start of the process.",
                lag,
            ),
            ("starting", "1 until the process has been ready for the first time.", is_starting.into()),
            ("recent_gap", "1 for ten minutes after a gap has been found.", has_recent_gap.into()),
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
