//! The memory budget that the bodies of all HTTP requests and responses share.

use std::io;
use std::sync::Arc;

use axum::Extension;
use axum::body::{Body, Bytes};
use axum::http::header;
use axum::response::{IntoResponse, Response};
use serde::Serialize;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::error::{ApiError, Result};
use crate::gateway::unexpected_reply;

/// Memory is counted in units of this size, rounded down, so a small request or response is never refused.
pub const UNIT: usize = 16 << 10;

/// A semaphore with one permit for each [`UNIT`] of memory.
#[derive(Clone)]
pub struct MemoryBudget(Arc<Semaphore>);

/// The part of the budget that one body holds. Dropping the reservation returns it.
pub struct Reservation {
    budget: MemoryBudget,
    /// Whether the body may now take any size, with no more units than it has.
    is_guaranteed: bool,
    units: Option<OwnedSemaphorePermit>,
    is_refused: bool,
}

/// Marks a response whose body has a reservation.
#[derive(Clone)]
struct Charged;

/// A response's body, which keeps its reservation until its last byte has gone to the socket.
struct Buffer {
    bytes: Vec<u8>,
    reservation: Reservation,
}

impl MemoryBudget {
    pub fn new(bytes: usize) -> MemoryBudget {
        MemoryBudget(Arc::new(Semaphore::new(bytes / UNIT)))
    }

    pub fn reserve(&self) -> Reservation {
        Reservation { budget: self.clone(), is_guaranteed: false, units: None, is_refused: false }
    }
}

impl Reservation {
    /// Grows the reservation to `bytes` in all, and returns whether the budget allowed it. After one refusal the
    /// reservation holds nothing, and refuses every later call.
    pub fn grow_to(&mut self, bytes: usize) -> bool {
        let held = self.bytes() / UNIT;
        if !self.is_guaranteed && bytes / UNIT > held && !self.is_refused {
            let acquired = self.budget.0.clone().try_acquire_many_owned((bytes / UNIT - held) as u32);
            match (acquired, &mut self.units) {
                (Ok(more), Some(units)) => units.merge(more),
                (Ok(more), units) => *units = Some(more),
                (Err(_), units) => {
                    *units = None;
                    self.is_refused = true;
                }
            }
        }
        !self.is_refused
    }

    pub fn is_refused(&self) -> bool {
        self.is_refused
    }

    pub fn bytes(&self) -> usize {
        self.units.as_ref().map_or(0, OwnedSemaphorePermit::num_permits) * UNIT
    }

    /// Grows the reservation to about the size that a response will have. That response is then never refused.
    pub fn guarantee(mut self, bytes: usize) -> Result<Reservation> {
        self.is_guaranteed = self.grow_to(bytes);
        if self.is_guaranteed { Ok(self) } else { Err(response_too_large_for_budget()) }
    }

    /// Serializes a response. The reservation grows as the JSON is written, because escapes can make JSON six times as
    /// large as the data.
    pub fn into_json(self, response: &impl Serialize) -> Result<Response> {
        let mut buffer = Buffer { bytes: Vec::with_capacity(128), reservation: self };
        serde_json::to_writer(&mut buffer, response).map_err(|error| {
            if error.is_io() { response_too_large_for_budget() } else { unexpected_reply() }
        })?;
        buffer.bytes.shrink_to_fit();
        let body = Body::from(Bytes::from_owner(buffer));
        Ok(([(header::CONTENT_TYPE, "application/json")], Extension(Charged), body).into_response())
    }
}

impl io::Write for Buffer {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if !self.reservation.grow_to(self.bytes.len() + bytes.len()) {
            return Err(io::ErrorKind::OutOfMemory.into());
        }
        self.bytes.extend_from_slice(bytes);
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl AsRef<[u8]> for Buffer {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

pub fn response_too_large_for_budget() -> ApiError {
    ApiError::new("OVERLOADED", "too many large answers are waiting to be read; try again later")
}

/// Whether [`Reservation::into_json`] has built the response.
pub fn is_charged(response: &Response) -> bool {
    response.extensions().get::<Charged>().is_some()
}
