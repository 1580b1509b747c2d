//! The HTTP routes for inventories, orders and pages. The caller wraps them in the origin check and the login.

use std::sync::Arc;

use axum::extract::{DefaultBodyLimit, State};
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Json, Router};
use liana_health::admin::{INVENTORY_PATH, Inventory, ORDERS_PATH, Order, Outcome, PAGE_PATH, PageRequest};

use super::channel::{AdminChannel, Unanswered};

/// A recovery's order names each link whose removal it skips. This is room for over a million.
const MAX_ORDER_BYTES: usize = 64 << 20;

type Channel = State<Arc<AdminChannel>>;

pub fn routes(channel: Arc<AdminChannel>, has_leader: bool) -> Router {
    let router = Router::new().route(INVENTORY_PATH, get(move |channel| inventories(channel, has_leader)));
    let router = if has_leader {
        router
            .route(ORDERS_PATH, post(order).layer(DefaultBodyLimit::max(MAX_ORDER_BYTES)))
            .route(PAGE_PATH, post(page))
    } else {
        router
    };
    router.with_state(channel)
}

async fn inventories(channel: Channel, has_leader: bool) -> Result<Json<Vec<Inventory>>, Unanswered> {
    let leader = if has_leader { Some(channel.leader_inventory().await?) } else { None };
    Ok(Json(leader.into_iter().chain(channel.follower_inventory()).collect()))
}

async fn order(channel: Channel, Json(order): Json<Order>) -> Result<Json<Outcome>, Unanswered> {
    channel.order(order).await.map(Json)
}

async fn page(channel: Channel, Json(request): Json<PageRequest>) -> Result<Vec<u8>, Unanswered> {
    channel.page(request).await
}

impl IntoResponse for Unanswered {
    fn into_response(self) -> Response {
        (StatusCode::SERVICE_UNAVAILABLE, "the leader is busy, or is reopening its store\n").into_response()
    }
}
