//! What a follower offers over HTTP. It is one more client of the follower, and knows none of its rules.
//!
//! ```text
//! request ─► guard ─► api: JSON to a command, and its reply to JSON ─► gateway ─► a session
//! ```

mod api;
mod failure;
mod gateway;
mod guard;

use std::sync::Arc;

use axum::http::StatusCode;
use axum::{Router, middleware};

use crate::failure::Failure;
use crate::gateway::Gateway;

pub use gateway::Connect;
pub use guard::Site;

/// Every route passes the guard.
pub fn router(site: Site, connect: Connect) -> Router {
    let routes = api::routes().with_state(Arc::new(Gateway::new(connect)));
    routes
        .fallback(async || Failure::not_found("there is no such path; see /openapi.json"))
        .method_not_allowed_fallback(async || {
            Failure::refused(StatusCode::METHOD_NOT_ALLOWED, "this path does not take that method")
        })
        .layer(middleware::from_fn_with_state(Arc::new(site), guard::admit))
}
