//! The node's HTTP address. Every node says how it is doing, and a follower serves the graph and the console.

use std::net::TcpListener;
use std::sync::Arc;

use axum::extract::State;
use axum::http::{StatusCode, header};
use axum::response::IntoResponse;
use axum::routing::get;
use axum::{Json, Router};
use liana_http::{Endpoint, FollowerConnector, REPORT_PATH};
use liana_model::Millis;
use liana_model::cluster::Role;

use crate::admin;
use crate::context::NodeContext;
use crate::follower::Door;
use crate::reporter::Reporter;

/// A loop that has not turned for this long is worth a restart.
const HUNG: Millis = 30_000;

type Node = State<Arc<Reporter>>;

/// `door` leads to the process's follower, if it holds one.
pub async fn serve(
    listener: TcpListener,
    context: &NodeContext,
    door: Option<Arc<Door>>,
) -> std::io::Result<()> {
    let address = context.topology.node(context.me).http.clone();
    let site = Endpoint { address, loopback: listener.local_addr()?.ip().is_loopback() };
    let connect = door.map(|door| Box::new(move || door.connect()) as FollowerConnector);
    let reporter = Reporter::start(context.metrics.clone());
    let reports = Router::new().route(REPORT_PATH, get(async |node: Node| Json(node.reports())));
    let has_leader = context.topology.node(context.me).role == Role::Leader;
    let own = reports.with_state(reporter.clone()).merge(admin::routes(context.admin.clone(), has_leader));
    let pass = context.options.identity.as_ref().map(|identity| identity.credentials()).unwrap_or_default();
    let guarded = liana_http::router(site, own, connect, pass);
    // These name no item, so any page may ask for them.
    let life = context.lifecycle.clone();
    let plain = Router::new()
        .route("/metrics", get(metrics))
        .route("/health", get(health))
        .route("/serving", get(move |node| serving(node, life.is_leaving())))
        .route("/ready", get(ready));
    let mut router = plain.with_state(reporter).merge(guarded);
    if let Some(identity) = &context.options.identity {
        router = liana_http::require_login(router, identity.users.clone());
    }
    crate::net::serve_http(listener, router, context).await
}

async fn metrics(node: Node) -> impl IntoResponse {
    ([(header::CONTENT_TYPE, prometheus::TEXT_FORMAT)], node.metrics.render())
}

async fn health(node: Node) -> impl IntoResponse {
    verdict(node.metrics.reports.latest().all(|(_, report)| report.age_ms < HUNG), "healthy")
}

/// For load balancers. Every follower stops being *ready* when any region is lost, and must go on serving.
async fn serving(node: Node, leaving: bool) -> impl IntoResponse {
    let last = node.metrics.reports.latest().last();
    verdict(!leaving && last.is_some_and(|(_, report)| report.is_serving()), "serving")
}

async fn ready(node: Node) -> impl IntoResponse {
    verdict(node.metrics.is_ready(), "ready")
}

fn verdict(holds: bool, word: &str) -> (StatusCode, String) {
    if holds {
        (StatusCode::OK, format!("{word}\n"))
    } else {
        (StatusCode::SERVICE_UNAVAILABLE, format!("not {word}\n"))
    }
}
