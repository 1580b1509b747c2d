//! What a node offers over HTTP. It is one more client of the follower, and knows none of its rules.
//!
//! ```text
//! request ─► login ─► guard ─┬─► api: JSON to a command, and its reply to JSON ─► gateway ─► a session
//!                            └─► console ─► survey ─► every node's report
//!                           liana status ───┘
//! ```

pub mod survey;

mod api;
mod console;
mod failure;
mod gateway;
mod guard;
mod login;
mod ration;
mod room;

use std::sync::Arc;

use axum::http::StatusCode;
use axum::{Router, middleware};
use liana_security::Credentials;

use crate::failure::Failure;
use crate::gateway::Gateway;
use crate::survey::Peers;

pub use gateway::{FollowerConnector, FollowerSession};
pub use guard::Endpoint;
pub use login::{CertificateRole, require_login};
pub use ration::limit_memory;
pub use survey::REPORT_PATH;

/// Puts the guard in front of the node's `own` routes, and of the graph's and the console's if the process
/// has a follower to connect to. `pass` lets the console ask other nodes.
pub fn router(site: Endpoint, own: Router, follower: Option<FollowerConnector>, pass: Credentials) -> Router {
    let routes = match follower.map(|connect| Arc::new(Gateway::new(connect))) {
        Some(gateway) => own
            .merge(api::routes().with_state(gateway.clone()))
            .merge(console::routes(gateway, Peers::new(pass)))
            .fallback(async || Failure::not_found("there is no such path; see /openapi.json")),
        None => own.fallback(async || {
            Failure::not_found("this is a leader; followers serve the graph and the console")
        }),
    };
    routes
        .method_not_allowed_fallback(async || {
            Failure::refused(StatusCode::METHOD_NOT_ALLOWED, "this path does not take that method")
        })
        .layer(middleware::from_fn_with_state(Arc::new(site), guard::admit))
}
