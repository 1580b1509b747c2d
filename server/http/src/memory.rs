//! The memory budget that the bodies of all HTTP requests and responses share.

use std::io;
use std::sync::Arc;

use axum::body::{Body, Bytes};
use axum::http::header;
use axum::response::{IntoResponse, Response};
use serde::Serialize;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::error::{ApiError, Result};

/// Memory is counted in units of this size, rounded down, so a small request is never refused.
const UNIT: usize = 16 << 10;
/// A response under this size is never refused either, since a socket takes it at once. This matters for writes: a
/// write has already taken effect when its response is built.
pub const SMALL_RESPONSE: usize = 256 << 10;

/// A semaphore with one permit for each [`UNIT`] of memory.
#[derive(Clone)]
pub struct MemoryBudget(Arc<Semaphore>);

/// The part of the budget that one body holds. Dropping the reservation returns it.
pub struct Reservation {
    budget: MemoryBudget,
    /// A body under this size takes nothing from the budget.
    exempt_below: usize,
    units: Option<OwnedSemaphorePermit>,
    is_refused: bool,
}

/// A response's JSON, which keeps its reservation until its last byte has gone to the socket.
struct JsonBuffer {
    bytes: Vec<u8>,
    reservation: Reservation,
}

impl MemoryBudget {
    pub fn new(bytes: usize) -> MemoryBudget {
        MemoryBudget(Arc::new(Semaphore::new(bytes / UNIT)))
    }

    pub fn reserve_for_request(&self) -> Reservation {
        Reservation { budget: self.clone(), exempt_below: 0, units: None, is_refused: false }
    }

    pub fn reserve_for_response(&self) -> Reservation {
        Reservation { exempt_below: SMALL_RESPONSE, ..self.reserve_for_request() }
    }
}

impl Reservation {
    /// Grows the reservation to `bytes` in all, and returns whether the budget allowed it. After one refusal the
    /// reservation holds nothing, and refuses every later call.
    pub fn grow_to(&mut self, bytes: usize) -> bool {
        let held = self.units.as_ref().map_or(0, OwnedSemaphorePermit::num_permits);
        if bytes >= self.exempt_below && bytes / UNIT > held && !self.is_refused {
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

    pub fn is_empty(&self) -> bool {
        self.units.is_none()
    }

    /// Serializes a response. The reservation grows as the JSON is written, because escapes can make JSON six times as
    /// large as the data.
    pub fn into_json(self, response: &impl Serialize) -> Result<Response> {
        let mut buffer = JsonBuffer { bytes: Vec::with_capacity(128), reservation: self };
        serde_json::to_writer(&mut buffer, response).map_err(|_| response_too_large_for_budget())?;
        let body = Body::from(Bytes::from_owner(buffer));
        Ok(([(header::CONTENT_TYPE, "application/json")], body).into_response())
    }
}

impl io::Write for JsonBuffer {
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

impl AsRef<[u8]> for JsonBuffer {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

pub fn response_too_large_for_budget() -> ApiError {
    ApiError::new("OVERLOADED", "too many large answers are waiting to be read; try again later")
}
