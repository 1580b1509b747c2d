//! The JSON API for the graph. Each route sends one command, or one block, of the Redis protocol. `openapi.yaml` describes the
//! routes.

mod batch;
mod block;
mod cluster;
mod feed;
mod input;
mod item;
mod json_limits;
mod links;
mod objects;
mod output;
mod plan;
mod routes;
mod scans;
mod values;

use std::sync::{Arc, LazyLock};

use axum::extract::DefaultBodyLimit;
use axum::routing::get;
use axum::{Json, Router};
use serde_yaml_ng::Value;

use self::routes::Route;
use crate::gateway::{Follower, Gateway};

pub use input::Path;
pub use routes::role_of_route;
pub use values::Decimal;

/// An object's data is at most 1 MiB, which can grow to 6 MiB with JSON's escapes.
const MAX_BODY: usize = 7 << 20;

static OPENAPI: LazyLock<Value> = LazyLock::new(|| {
    let mut document: Value =
        serde_yaml_ng::from_str(include_str!("../../openapi.yaml")).expect("the document is valid");
    document.apply_merge().expect("its merges are of maps");
    document
});

pub fn routes() -> Router<Arc<Gateway>> {
    let add = |router: Router<_>, route: Route| router.route(route.path, route.handler);
    let router = Router::new().route("/openapi.json", get(async || Json(&*OPENAPI)));
    routes::all().into_iter().fold(router, add).layer(DefaultBodyLimit::max(MAX_BODY))
}

#[cfg(test)]
mod tests {
    /// The document is parsed at the first request for it, where a mistake would end the process.
    #[test]
    fn the_openapi_document_parses() {
        assert!(super::OPENAPI.get("paths").is_some());
    }
}
