//! The node's HTTP server. Every node serves its metrics, probes and reports, and a follower also serves the graph
//! and the console.

use std::sync::Arc;

use axum::extract::State;
use axum::http::{StatusCode, header};
use axum::response::IntoResponse;
use axum::routing::{get, options};
use axum::{Json, Router};
use liana_http::{Endpoint, FollowerConnector, REPORT_PATH};
use liana_model::Millis;
use liana_model::cluster::Role;

use crate::context::NodeContext;
use crate::follower::LocalAcceptor;
use crate::net::Listeners;
use crate::reporter::Reporter;
use crate::{admin, clock};

/// A tier that has published no report for this long fails the liveness probe, so that it is restarted. So does a
/// leader whose disk has taken this long over one read or sync.
const HUNG_AFTER: Millis = 30_000;

type Node = State<Arc<Reporter>>;

/// Serves until the listener fails. `acceptor` opens connections to the process's follower, if the process has one.
pub async fn serve(
    listeners: Listeners,
    context: &NodeContext,
    acceptor: Option<Arc<LocalAcceptor>>,
) -> std::io::Result<()> {
    let address = context.topology.node(context.me).http.clone();
    let endpoint = Endpoint {
        address,
        other_hosts: context.options.http_hosts.clone(),
        accepts_any_host: context.keys.is_some()
            && listeners.addresses.iter().any(|it| !it.ip().is_loopback()),
    };
    let connect = acceptor.map(|acceptor| {
        let connect: FollowerConnector = Box::new(move |address, accepted_at| {
            let acceptor = acceptor.clone();
            Box::pin(async move { acceptor.connect(address, accepted_at).await })
        });
        connect
    });
    let reporter = Reporter::start(context.metrics.clone());
    let reports = Router::new().route(REPORT_PATH, get(async |node: Node| Json(node.reports())));
    let has_leader = context.topology.node(context.me).role == Role::Leader;
    let node_routes = reports
        .with_state(reporter.clone())
        .merge(admin::routes(context.admin.clone(), has_leader))
        .merge(admin::config_route(context));
    let guarded = liana_http::router(endpoint, node_routes, connect, context.keys.clone());
    // The probes and the metrics reveal no item, so they need no protection from other web pages.
    let lifecycle = context.lifecycle.clone();
    let serving = move |node| serving(node, lifecycle.is_leaving());
    // HAProxy's checks send `OPTIONS /`, unless they are told otherwise.
    let probes = Router::new()
        .route("/", options(serving.clone()))
        .route("/metrics", get(metrics))
        .route("/health", get(health).options(health))
        .route("/serving", get(serving.clone()).options(serving))
        .route("/ready", get(ready).options(ready));
    let router = probes.with_state(reporter).merge(guarded);
    let metrics = context.metrics.clone();
    let on_failure = move |from| metrics.security.note_failed_login("http", Some(from));
    let router = liana_http::require_login(router, context.keys.clone(), on_failure);
    crate::net::serve_http(listeners.sockets, router, context).await
}

async fn metrics(node: Node) -> impl IntoResponse {
    ([(header::CONTENT_TYPE, prometheus::TEXT_FORMAT)], node.metrics.render())
}

/// The liveness probe, which passes while every tier's event loop is running, and the disk answers.
async fn health(node: Node) -> impl IntoResponse {
    let is_running = node.metrics.reports.are_younger_than(HUNG_AFTER);
    let disk_answers = node.metrics.disk.watchdog.longest_wait(clock::now().steady) < HUNG_AFTER;
    probe_response(is_running && disk_answers, "healthy")
}

/// The probe for load balancers. They must not use `/ready`, because every follower stops being ready when any region
/// is lost, and yet must go on serving.
async fn serving(node: Node, leaving: bool) -> impl IntoResponse {
    let last = node.metrics.reports.latest().last();
    probe_response(!leaving && last.is_some_and(|(_, report)| report.is_serving()), "serving")
}

/// The readiness probe, which passes while every shard is current and has its primary in its home region.
async fn ready(node: Node) -> impl IntoResponse {
    probe_response(node.metrics.is_ready(), "ready")
}

fn probe_response(is_ok: bool, state: &str) -> (StatusCode, String) {
    if is_ok {
        (StatusCode::OK, format!("{state}\n"))
    } else {
        (StatusCode::SERVICE_UNAVAILABLE, format!("not {state}\n"))
    }
}
