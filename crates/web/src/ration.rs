//! Bounds the memory of answers that their clients have not read.

use std::sync::Arc;

use axum::Router;
use axum::body::{Body, Bytes, HttpBody, to_bytes};
use axum::middleware::map_response;
use axum::response::Response;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::failure::{Failure, Result};

/// Memory is counted in these, rounded down. So small answers are never refused, nor is a write's.
const UNIT: usize = 256 << 10;

/// It gives its room back when the last of its bytes has gone to the socket.
struct Held {
    bytes: Bytes,
    _room: OwnedSemaphorePermit,
}

impl AsRef<[u8]> for Held {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

pub fn ration(router: Router, bytes: usize) -> Router {
    let room = Arc::new(Semaphore::new(bytes / UNIT));
    router.layer(map_response(move |response| hold(room.clone(), response)))
}

async fn hold(room: Arc<Semaphore>, response: Response) -> Result<Response> {
    let units = response.body().size_hint().lower() as usize / UNIT;
    if units == 0 {
        return Ok(response);
    }
    let crowded =
        || Failure::new("OVERLOADED", "too many large answers are waiting to be read; try again later");
    let _room = room.try_acquire_many_owned(units as u32).map_err(|_| crowded())?;
    let (head, body) = response.into_parts();
    let bytes = to_bytes(body, usize::MAX).await.map_err(|_| crowded())?;
    Ok(Response::from_parts(head, Body::from(Bytes::from_owner(Held { bytes, _room }))))
}
