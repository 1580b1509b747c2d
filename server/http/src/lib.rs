//! The HTTP side of a node: the JSON API for the graph, the web console, and the checks in front of them.
//!
//! The crate knows none of the follower's rules. It is one more RESP client of the follower in the same process, so a
//! request over HTTP gets the same guarantees, limits and errors as a command over the Redis protocol.
//!
//! ```text
//! request ─► memory limit ─► login ─► origin check ─┬─► api ─────► gateway ─► the follower, over RESP
//!                                                   └─► console ─► survey ──► every node, over HTTP
//! ```
//!
//! 1. [`limit_memory`] bounds the memory that request and response bodies take together.
//! 2. [`require_login`] checks the password and the role, if the cluster uses passwords, and limits the logins.
//! 3. `origin_check` keeps other web sites from using a visitor's browser to reach the node.
//! 4. `api` turns a request into one command, and the reply into JSON. `gateway` carries the command.
//! 5. `console` serves the web console, for which [`survey`] collects a report from every node. The operator commands,
//!    such as `liana status`, use the same survey.
//!
//! The node owns the sockets and TLS, and calls [`router`] for the routes.

pub mod survey;

mod api;
mod body_limit;
mod console;
mod error;
mod gateway;
mod interfaces;
mod login;
mod memory;
mod metrics_login;
mod origin_check;
mod report_buffers;

use std::sync::Arc;

use axum::http::StatusCode;
use axum::{Router, middleware};
use liana_security::Keyring;

use crate::gateway::Gateway;
use crate::survey::NodeClient;

pub use body_limit::{limit_memory, time_allowed_for};
pub use error::ApiError;
pub use gateway::{FollowerConnector, FollowerSession};
pub use interfaces::usable_address;
pub use login::{Caller, CertificateRole, require_login};
pub use metrics_login::require_metrics_password;
pub use origin_check::Endpoint;
pub use survey::REPORT_PATH;

/// Builds the routes behind the origin check: the node's own, and those of the graph and the console if the process
/// has a follower. The console uses the certificate in `keys` to ask other nodes for their reports.
pub fn router(
    endpoint: Endpoint,
    node_routes: Router,
    follower: Option<FollowerConnector>,
    keys: Option<Arc<Keyring>>,
) -> Router {
    let routes = match follower.map(|connect| Arc::new(Gateway::new(connect))) {
        Some(gateway) => node_routes
            .merge(api::routes().with_state(gateway.clone()))
            .merge(console::routes(gateway, NodeClient::for_node(keys)))
            .fallback(async || ApiError::not_found("there is no such path; see /openapi.json")),
        None => node_routes.fallback(async || {
            ApiError::not_found("this is a leader; followers serve the graph and the console")
        }),
    };
    routes
        .method_not_allowed_fallback(async || {
            ApiError::refused(StatusCode::METHOD_NOT_ALLOWED, "this path does not take that method")
        })
        .layer(middleware::from_fn_with_state(Arc::new(endpoint), origin_check::middleware))
}
