//! Bounds the memory and the time that request bodies take, and gives each request the [`MemoryBudget`] for its
//! response.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use axum::Router;
use axum::body::Body;
use axum::extract::Request;
use axum::http::Method;
use axum::middleware::{Next, from_fn};
use axum::response::Response;
use futures_util::{StreamExt, stream};
use tokio::time::{Instant, timeout_at};

use crate::error::{ApiError, Result};
use crate::memory::MemoryBudget;
use crate::report_buffers::ReportBuffers;

/// The memory for the responses that are not part of the graph, such as the metrics. It is separate, so that readers of
/// the graph cannot blind an operator.
const REPORTS_BYTES: usize = 32 << 20;
/// The bytes each second that a body must average, so that it cannot keep its memory for long.
const LEAST_RATE: u32 = 256 << 10;

/// The time that so many bytes of a body may take, beyond the timeout for a stall.
pub fn time_allowed_for(bytes: usize) -> Duration {
    Duration::from_secs(bytes as u64) / LEAST_RATE
}

/// Limits all request and response bodies together to `bytes`. It drops a request whose body stalls for
/// `stall_timeout`, or falls that far behind the least rate.
pub fn limit_memory(router: Router, bytes: usize, stall_timeout: Duration) -> Router {
    let budget = MemoryBudget::new(bytes);
    let for_reports = ReportBuffers::new(REPORTS_BYTES);
    router.layer(from_fn(move |request: Request, next| {
        // A response to anything else may tell of a change that has been made.
        let may_cut_short = request.method() == Method::GET;
        let (response, for_reports) =
            (serve(budget.clone(), stall_timeout, request, next), for_reports.clone());
        async move { if may_cut_short { for_reports.hold(response.await?).await } else { response.await } }
    }))
}

/// A body is counted as its route reads it. An unauthenticated request therefore takes no memory from the budget, and
/// the body's length need not be known in advance.
async fn serve(
    budget: MemoryBudget,
    stall_timeout: Duration,
    mut request: Request,
    next: Next,
) -> Result<Response> {
    let reservation = Arc::new(Mutex::new(budget.reserve()));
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
    let start = (body.into_data_stream(), Instant::now() + stall_timeout);
    let chunks = stream::unfold(start, move |(mut rest, deadline)| async move {
        let stalled = |_| Some(Err(axum::Error::new("the body came too slowly")));
        let chunk = timeout_at(deadline, rest.next()).await.unwrap_or_else(stalled)?;
        let earned = time_allowed_for(chunk.as_ref().map_or(0, |chunk| chunk.len()));
        Some((chunk, (rest, (deadline + earned).min(Instant::now() + stall_timeout))))
    });
    Body::from_stream(chunks.map(move |chunk| match chunk {
        Ok(chunk) if !reserve(chunk.len()) => {
            Err(axum::Error::new("there is not enough memory for the body"))
        }
        chunk => chunk,
    }))
}

#[cfg(test)]
mod tests {
    use axum::body::to_bytes;
    use axum::routing::get;
    use hyper::service::Service;
    use hyper_util::service::TowerToHyperService;

    use super::*;

    #[tokio::test]
    async fn reports_that_are_not_read_take_bounded_memory_and_get_no_other_refused() {
        const SIZE: usize = 1 << 20;
        let routes = Router::new().route("/", get(async || "x".repeat(SIZE)));
        let router = TowerToHyperService::new(limit_memory(routes, 1 << 20, Duration::from_secs(30)));
        let mut unread = Vec::new();
        for _ in 0..3 * REPORTS_BYTES / SIZE {
            let response = router.call(Request::new(Body::empty())).await.unwrap();
            assert!(response.status().is_success());
            unread.push(response);
        }
        let mut are_whole = Vec::new();
        for response in unread.into_iter().rev() {
            are_whole.push(to_bytes(response.into_body(), SIZE).await.is_ok_and(|body| body.len() == SIZE));
        }
        assert_eq!(are_whole.iter().rposition(|&is_whole| is_whole), Some(REPORTS_BYTES / SIZE - 1));
        assert!(are_whole[0]);
    }
}
