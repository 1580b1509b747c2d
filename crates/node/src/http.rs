//! The node's HTTP address.

use std::net::TcpListener;
use std::sync::Arc;

use axum::Router;
use axum::extract::State;
use axum::http::{StatusCode, header};
use axum::response::IntoResponse;
use axum::routing::get;
use liana_web::Site;

use crate::follower::Door;
use crate::metrics::Metrics;
use crate::plan::Plan;

/// `door` leads to the process's follower, if it holds one.
pub async fn serve(listener: TcpListener, plan: &Plan, door: Option<Arc<Door>>) -> std::io::Result<()> {
    let router = Router::new().route("/metrics", get(render)).route("/ready", get(ready));
    let mut router = router.with_state(plan.metrics.clone());
    if let Some(door) = door {
        let address = plan.topology.node(plan.me).http.clone();
        let site = Site { address, loopback: listener.local_addr()?.ip().is_loopback() };
        router = router.merge(liana_web::router(site, Box::new(move || door.connect())));
    }
    axum::serve(tokio::net::TcpListener::from_std(listener)?, router).await
}

async fn render(State(metrics): State<Arc<Metrics>>) -> impl IntoResponse {
    ([(header::CONTENT_TYPE, prometheus::TEXT_FORMAT)], metrics.render())
}

async fn ready(State(metrics): State<Arc<Metrics>>) -> impl IntoResponse {
    if metrics.is_ready() {
        (StatusCode::OK, "ready\n")
    } else {
        (StatusCode::SERVICE_UNAVAILABLE, "not ready\n")
    }
}
