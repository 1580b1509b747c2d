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
mod scans;
mod values;

use std::sync::{Arc, LazyLock};

use axum::extract::DefaultBodyLimit;
use axum::routing::{get, post, put};
use axum::{Json, Router};
use serde_yaml_ng::Value;

use crate::gateway::{Follower, Gateway};

pub use input::Path;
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
    Router::new()
        .route("/openapi.json", get(async || Json(&*OPENAPI)))
        .route("/v1/objects", post(objects::add))
        .route(
            "/v1/objects/{id}",
            get(objects::get).put(objects::put).patch(objects::merge).delete(objects::delete),
        )
        .route("/v1/objects/{id}/data", put(objects::update))
        .route("/v1/objects/{id}/purge", post(objects::purge))
        .route("/v1/lists/{id1}/{type}", get(links::range).put(links::replace).delete(links::clear))
        .route("/v1/lists/{id1}/{type}/count", get(links::count))
        .route("/v1/lists/{id1}/{type}/timerange", get(links::time_range))
        .route("/v1/lists/{id1}/{type}/page", get(links::page))
        .route("/v1/lists/{id1}/{type}/revrange", get(links::reverse_range))
        .route("/v1/lists/{id1}/{type}/revpage", get(links::reverse_page))
        .route("/v1/lists/{id1}/{type}/since", get(links::since))
        .route("/v1/lists/{id1}/{type}/to/{ids}", get(links::get_by_ids))
        .route("/v1/links/{id1}/{type}/{id2}", put(links::add).delete(links::delete))
        .route("/v1/links/{id1}/{type}/{id2}/retype", post(links::retype))
        .route("/v1/links/{id1}/{type}/{id2}/increment", post(links::increment))
        .route("/v1/read", post(batch::read))
        .route("/v1/plan", post(plan::run))
        .route("/v1/write", post(block::write))
        .route("/v1/ids", post(objects::new_id))
        .route("/v1/scan/objects/{type}", get(scans::objects))
        .route("/v1/scan/links/{type}", get(scans::links))
        .route("/v1/changes", get(feed::shards))
        .route("/v1/changes/read", post(feed::read))
        .route("/v1/changes/{shard}", get(feed::range))
        .route("/v1/changes/{shard}/info", get(feed::info))
        .route("/v1/link-types", get(cluster::link_types))
        .route("/v1/link-types/{type}", put(cluster::define))
        .route("/v1/topology", get(cluster::topology))
        .route("/v1/locate/{id}", get(cluster::locate))
        .layer(DefaultBodyLimit::max(MAX_BODY))
}

#[cfg(test)]
mod tests {
    /// The document is parsed at the first request for it, where a mistake would end the process.
    #[test]
    fn the_openapi_document_parses() {
        assert!(super::OPENAPI.get("paths").is_some());
    }
}
