//! Bounds the memory of requests that their clients have not finished, and gives each request the [`Room`] for its answer.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use axum::Router;
use axum::body::{Body, BodyDataStream};
use axum::extract::Request;
use axum::middleware::{Next, from_fn};
use axum::response::Response;
use futures_util::{StreamExt, stream};
use tokio::time::timeout;

use crate::failure::{Failure, Result};
use crate::room::Room;

/// A body that brings nothing for as long as `patience` is given up.
pub fn limit_memory(router: Router, bytes: usize, patience: Duration) -> Router {
    let room = Room::new(bytes);
    router.layer(from_fn(move |request, next| serve(room.clone(), patience, request, next)))
}

/// A body is counted as its route reads it, so a stranger's takes no room, and its length need not be known.
async fn serve(room: Room, patience: Duration, mut request: Request, next: Next) -> Result<Response> {
    let claim = Arc::new(Mutex::new(room.claim_for_request()));
    let admits = {
        let (claim, mut bytes) = (claim.clone(), 0);
        move |more| {
            bytes += more;
            claim.lock().is_ok_and(|mut claim| claim.covers(bytes))
        }
    };
    request.extensions_mut().insert(room);
    let response = next.run(request.map(|body| watch(body, patience, admits))).await;
    if claim.lock().is_ok_and(|claim| claim.is_refused()) {
        return Err(Failure::new("OVERLOADED", "too many large requests are on their way; try again later"));
    }
    Ok(response)
}

fn watch(body: Body, patience: Duration, mut admits: impl FnMut(usize) -> bool + Send + 'static) -> Body {
    let pieces = stream::unfold(body.into_data_stream(), move |mut rest: BodyDataStream| async move {
        let stalled = |_| Some(Err(axum::Error::new("the body stalled")));
        timeout(patience, rest.next()).await.unwrap_or_else(stalled).map(|piece| (piece, rest))
    });
    Body::from_stream(pieces.map(move |piece| match piece {
        Ok(piece) if !admits(piece.len()) => Err(axum::Error::new("there is no room for the body")),
        piece => piece,
    }))
}
