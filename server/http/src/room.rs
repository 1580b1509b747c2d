//! The memory that HTTP requests and answers may take between them.

use std::io;
use std::sync::Arc;

use axum::body::{Body, Bytes};
use axum::http::header;
use axum::response::{IntoResponse, Response};
use serde::Serialize;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::failure::{Failure, Result};

/// Memory is counted in these, rounded down, so small requests are never refused.
const UNIT: usize = 16 << 10;
/// Nor is an answer that a socket takes at once. That of a write must never be.
pub const SMALL_ANSWER: usize = 256 << 10;

#[derive(Clone)]
pub struct Room(Arc<Semaphore>);

/// The room that one request or answer has taken. Dropping it gives the room back.
pub struct Claim {
    room: Room,
    /// It needs no room while it is smaller than this.
    free: usize,
    units: Option<OwnedSemaphorePermit>,
    is_refused: bool,
}

/// An answer's text, which keeps its room until the last of its bytes has gone to the socket.
struct Text {
    bytes: Vec<u8>,
    claim: Claim,
}

impl Room {
    pub fn new(bytes: usize) -> Room {
        Room(Arc::new(Semaphore::new(bytes / UNIT)))
    }

    pub fn claim_for_request(&self) -> Claim {
        Claim { room: self.clone(), free: 0, units: None, is_refused: false }
    }

    pub fn claim_for_answer(&self) -> Claim {
        Claim { free: SMALL_ANSWER, ..self.claim_for_request() }
    }
}

impl Claim {
    /// Returns false if there is no room for that many bytes in all. The claim then holds nothing, and never will.
    pub fn covers(&mut self, bytes: usize) -> bool {
        let held = self.units.as_ref().map_or(0, OwnedSemaphorePermit::num_permits);
        if bytes >= self.free && bytes / UNIT > held && !self.is_refused {
            match (self.room.0.clone().try_acquire_many_owned((bytes / UNIT - held) as u32), &mut self.units)
            {
                (Ok(more), Some(units)) => units.merge(more),
                (Ok(more), units) => *units = Some(more),
                (Err(_), _) => (self.units, self.is_refused) = (None, true),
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

    /// The claim grows with the text, since JSON's escapes can make that six times the size of the data.
    pub fn into_json(self, answer: &impl Serialize) -> Result<Response> {
        let mut text = Text { bytes: Vec::with_capacity(128), claim: self };
        serde_json::to_writer(&mut text, answer).map_err(|_| no_room_for_answer())?;
        let body = Body::from(Bytes::from_owner(text));
        Ok(([(header::CONTENT_TYPE, "application/json")], body).into_response())
    }
}

impl io::Write for Text {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if !self.claim.covers(self.bytes.len() + bytes.len()) {
            return Err(io::ErrorKind::OutOfMemory.into());
        }
        self.bytes.extend_from_slice(bytes);
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl AsRef<[u8]> for Text {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

pub fn no_room_for_answer() -> Failure {
    Failure::new("OVERLOADED", "too many large answers are waiting to be read; try again later")
}
