//! Bounds the memory of requests that their clients have not finished, and of answers that they have not read.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use axum::Router;
use axum::body::{Body, BodyDataStream, Bytes, HttpBody, to_bytes};
use axum::extract::Request;
use axum::middleware::{Next, from_fn};
use axum::response::Response;
use futures_util::{StreamExt, stream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;

use crate::failure::{Failure, Result};

/// Memory is counted in these, rounded down, so small requests are never refused.
const UNIT: usize = 16 << 10;
/// Nor is an answer that a socket takes at once. That of a write must never be.
const SMALL_ANSWER: usize = 256 << 10;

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

/// The room that one request's body has taken so far.
#[derive(Default)]
struct Intake {
    bytes: usize,
    units: Vec<OwnedSemaphorePermit>,
    is_refused: bool,
}

impl Intake {
    fn admits(&mut self, more: usize, room: &Arc<Semaphore>) -> bool {
        self.bytes += more;
        while self.units.len() < self.bytes / UNIT && !self.is_refused {
            match room.clone().try_acquire_owned() {
                Ok(unit) => self.units.push(unit),
                Err(_) => self.is_refused = true,
            }
        }
        !self.is_refused
    }
}

/// A body that brings nothing for as long as `patience` is given up.
pub fn ration(router: Router, bytes: usize, patience: Duration) -> Router {
    let room = Arc::new(Semaphore::new(bytes / UNIT));
    router.layer(from_fn(move |request, next| serve(room.clone(), patience, request, next)))
}

/// A body is counted as its route reads it, so a stranger's takes no room, and its length need not be known.
async fn serve(room: Arc<Semaphore>, patience: Duration, request: Request, next: Next) -> Result<Response> {
    let intake = Arc::new(Mutex::new(Intake::default()));
    let admits = {
        let (intake, room) = (intake.clone(), room.clone());
        move |bytes| intake.lock().is_ok_and(|mut intake| intake.admits(bytes, &room))
    };
    let response = next.run(request.map(|body| watch(body, patience, admits))).await;
    if intake.lock().is_ok_and(|intake| intake.is_refused) {
        return Err(Failure::new("OVERLOADED", "too many large requests are on their way; try again later"));
    }
    drop(intake);
    hold(room, response).await
}

fn watch(body: Body, patience: Duration, admits: impl Fn(usize) -> bool + Send + 'static) -> Body {
    let pieces = stream::unfold(body.into_data_stream(), move |mut rest: BodyDataStream| async move {
        let stalled = |_| Some(Err(axum::Error::new("the body stalled")));
        timeout(patience, rest.next()).await.unwrap_or_else(stalled).map(|piece| (piece, rest))
    });
    Body::from_stream(pieces.map(move |piece| match piece {
        Ok(piece) if !admits(piece.len()) => Err(axum::Error::new("there is no room for the body")),
        piece => piece,
    }))
}

async fn hold(room: Arc<Semaphore>, response: Response) -> Result<Response> {
    let size = response.body().size_hint().lower() as usize;
    if size < SMALL_ANSWER {
        return Ok(response);
    }
    let crowded =
        || Failure::new("OVERLOADED", "too many large answers are waiting to be read; try again later");
    let _room = room.try_acquire_many_owned((size / UNIT) as u32).map_err(|_| crowded())?;
    let (head, body) = response.into_parts();
    let bytes = to_bytes(body, usize::MAX).await.map_err(|_| crowded())?;
    Ok(Response::from_parts(head, Body::from(Bytes::from_owner(Held { bytes, _room }))))
}
