//! Holds the responses that are not part of the graph, such as the metrics, until their clients have read them.
//!
//! A monitor has the same role as any other reader, so no such response may be refused for what others hold. When the
//! memory is full, the response that has waited longest is cut short instead. A client that reads at once has its
//! response before that.

use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, Mutex, MutexGuard};

use axum::body::{Body, Bytes, HttpBody, to_bytes};
use axum::http::header;
use axum::response::Response;
use futures_util::stream;

use crate::error::{ApiError, Result};
use crate::memory::{UNIT, is_charged};

#[derive(Clone)]
pub struct ReportBuffers(Arc<Mutex<Buffers>>);

struct Buffers {
    /// By the order of their arrival.
    bodies: BTreeMap<u64, Bytes>,
    arrivals: u64,
    bytes: usize,
    max_bytes: usize,
}

/// Gives a body to its connection in small copies, so that the connection never keeps the whole of it alive.
struct Chunks {
    buffers: ReportBuffers,
    number: u64,
    sent: usize,
    length: usize,
}

impl ReportBuffers {
    pub fn new(max_bytes: usize) -> ReportBuffers {
        let buffers = Buffers { bodies: BTreeMap::new(), arrivals: 0, bytes: 0, max_bytes };
        ReportBuffers(Arc::new(Mutex::new(buffers)))
    }

    fn lock(&self) -> MutexGuard<'_, Buffers> {
        self.0.lock().expect("nothing panics while it holds the lock")
    }

    /// Takes over the response's body, unless that is small or has been charged to the graph's budget.
    pub async fn hold(&self, response: Response) -> Result<Response> {
        let length = response.body().size_hint().exact().unwrap_or(0) as usize;
        if length < UNIT || is_charged(&response) {
            return Ok(response);
        }
        let (mut head, body) = response.into_parts();
        let bytes =
            to_bytes(body, length).await.map_err(|error| ApiError::new("INTERNAL", error.to_string()))?;
        let number = self.lock().insert(bytes);
        head.headers.insert(header::CONTENT_LENGTH, length.into());
        let chunks = Chunks { buffers: self.clone(), number, sent: 0, length };
        Ok(Response::from_parts(head, Body::from_stream(stream::iter(chunks))))
    }
}

impl Buffers {
    fn insert(&mut self, body: Bytes) -> u64 {
        self.bytes += body.len();
        while self.bytes > self.max_bytes
            && let Some((_, oldest)) = self.bodies.pop_first()
        {
            self.bytes -= oldest.len();
        }
        self.arrivals += 1;
        self.bodies.insert(self.arrivals, body);
        self.arrivals
    }
}

impl Iterator for Chunks {
    type Item = io::Result<Bytes>;

    fn next(&mut self) -> Option<Self::Item> {
        let range = self.sent..self.length.min(self.sent + UNIT);
        self.sent = range.end;
        (!range.is_empty()).then(|| match self.buffers.lock().bodies.get(&self.number) {
            Some(body) => Ok(Bytes::copy_from_slice(&body[range])),
            None => Err(io::Error::other("the response was not read in time")),
        })
    }
}

impl Drop for Chunks {
    fn drop(&mut self) {
        let mut buffers = self.buffers.lock();
        buffers.bytes -= buffers.bodies.remove(&self.number).map_or(0, |body| body.len());
    }
}
