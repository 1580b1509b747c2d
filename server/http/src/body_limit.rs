//! Bounds the memory and the time that request bodies take, and gives each request the [`MemoryBudget`] for its
//! response.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use axum::Router;
use axum::body::{Body, BodyDataStream};
use axum::extract::Request;
use axum::middleware::{Next, from_fn};
use axum::response::Response;
use futures_util::{StreamExt, stream};
use tokio::time::timeout;

use crate::error::{ApiError, Result};
use crate::memory::MemoryBudget;

/// Limits all request and response bodies together to `bytes`, and drops a request whose body stalls for
/// `stall_timeout`.
pub fn limit_memory(router: Router, bytes: usize, stall_timeout: Duration) -> Router {
    let budget = MemoryBudget::new(bytes);
    router.layer(from_fn(move |request, next| serve(budget.clone(), stall_timeout, request, next)))
}

/// A body is counted as its route reads it. An unauthenticated request therefore takes no memory from the budget, and
/// the body's length need not be known in advance.
async fn serve(
    budget: MemoryBudget,
    stall_timeout: Duration,
    mut request: Request,
    next: Next,
) -> Result<Response> {
    let reservation = Arc::new(Mutex::new(budget.reserve_for_request()));
    let reserve = {
        let reservation = reservation.clone();
        let mut bytes = 0;
        move |more| {
            bytes += more;
            reservation.lock().is_ok_and(|mut reservation| reservation.grow_to(bytes))
        }
    };
    request.extensions_mut().insert(budget);
    let response = next.run(request.map(|body| metered(body, stall_timeout, reserve))).await;
    if reservation.lock().is_ok_and(|reservation| reservation.is_refused()) {
        return Err(ApiError::new("OVERLOADED", "too many large requests are in progress; try again later"));
    }
    Ok(response)
}

fn metered(
    body: Body,
    stall_timeout: Duration,
    mut reserve: impl FnMut(usize) -> bool + Send + 'static,
) -> Body {
    let chunks = stream::unfold(body.into_data_stream(), move |mut rest: BodyDataStream| async move {
        let stalled = |_| Some(Err(axum::Error::new("the body stalled")));
        timeout(stall_timeout, rest.next()).await.unwrap_or_else(stalled).map(|chunk| (chunk, rest))
    });
    Body::from_stream(chunks.map(move |chunk| match chunk {
        Ok(chunk) if !reserve(chunk.len()) => {
            Err(axum::Error::new("there is not enough memory for the body"))
        }
        chunk => chunk,
    }))
}
