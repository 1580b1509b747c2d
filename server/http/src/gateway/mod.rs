//! Carries commands to the follower, over RESP connections that the follower serves like any other client's.
//!
//! A connection is a session (`docs/reference/promises.md`): it sees its own writes, and by promise 8 it never goes
//! back in time. Promise 8 also covers an HTTP client's TCP connection, but the follower can keep it only for its own
//! connections. Each HTTP connection therefore has one connection to the follower, which opens with the first command
//! and lasts as long as the HTTP connection. If the follower closes its connection, the HTTP connection must close too.

mod command;
mod reply;
mod scanner;
#[cfg(test)]
mod tests;

use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use axum::extract::FromRequestParts;
use axum::http::request::Parts;
use axum::response::Response;
use futures_util::future::BoxFuture;
use liana_model::Millis;
use serde::Serialize;
use tokio::io::BufReader;
use tokio::net::UnixStream;
use tokio::sync::{Mutex, Semaphore};
use tokio::time::{Instant, timeout_at};

use crate::error::{ApiError, Result};
use crate::memory::{MemoryBudget, Reservation, response_too_large_for_budget};

pub use command::Command;
pub use reply::{LazyArray, Reply, unexpected_reply};

/// A smaller reply is converted to JSON on the thread that serves HTTP.
const QUICK_TO_CONVERT: usize = 64 << 10;
/// A read is refused if the conversion of its reply cannot begin this soon after the command, so that it is still
/// answered within five seconds.
const CONVERT_WITHIN: Duration = Duration::from_millis(4500);

/// Opens a connection to the follower of this process, on behalf of the HTTP client at that address, whose own
/// connection was accepted at that time.
pub type FollowerConnector =
    Box<dyn Fn(SocketAddr, Millis) -> BoxFuture<'static, io::Result<UnixStream>> + Send + Sync>;

/// What all HTTP connections share in order to reach the follower. Each has one request at a time, so their limit bounds those.
pub struct Gateway {
    connect: FollowerConnector,
    /// Large replies are converted to JSON one at a time, because each is in memory twice during its conversion.
    converting: Arc<Semaphore>,
}

/// One HTTP connection's own connection to the follower. The server must put a clone of the same session in the
/// extensions of every request on that HTTP connection.
#[derive(Clone)]
pub struct FollowerSession {
    state: Arc<Mutex<SessionState>>,
    client: SocketAddr,
    accepted_at: Millis,
}

#[derive(Default)]
enum SessionState {
    #[default]
    Unopened,
    Open(BufReader<UnixStream>),
    Broken,
}

/// The extractor through which a route sends commands on its request's session.
pub struct Follower {
    gateway: Arc<Gateway>,
    session: FollowerSession,
    budget: MemoryBudget,
    /// What the request's method allows it to do.
    access: Access,
}

/// Whether a command may change the graph, which decides what its client is told if no reply comes.
#[derive(Clone, Copy)]
enum Access {
    Read,
    Write,
}

impl Access {
    fn unanswered(self) -> ApiError {
        match self {
            Access::Read => ApiError::new("UNAVAILABLE", "the follower did not answer; try again"),
            Access::Write => ApiError::new(
                "UNKNOWN",
                "the follower did not answer; send a write again with the same once key",
            ),
        }
    }
}

impl Gateway {
    pub fn new(connect: FollowerConnector) -> Gateway {
        Gateway { connect, converting: Arc::new(Semaphore::new(1)) }
    }

    /// Sends a command on a new connection. This is for the console's own queries, which belong to no session.
    pub async fn send(&self, command: Command) -> Result<Reply> {
        let session = FollowerSession::new((Ipv4Addr::UNSPECIFIED, 0).into(), Millis::MAX);
        self.send_for(&session, command, Access::Read, None).await
    }

    async fn send_for(
        &self,
        session: &FollowerSession,
        command: Command,
        access: Access,
        reservation: Option<&mut Reservation>,
    ) -> Result<Reply> {
        let mut state = session.state.lock().await;
        // If this request is cancelled half-way, the state stays `Broken`, so that no later request receives its
        // reply.
        let connection = match std::mem::replace(&mut *state, SessionState::Broken) {
            SessionState::Unopened => {
                (self.connect)(session.client, session.accepted_at).await.map(BufReader::new)
            }
            SessionState::Open(connection) if is_open(connection.get_ref()) => Ok(connection),
            _ => Err(io::Error::other("it has closed this connection; try again on a new one")),
        };
        let mut connection = connection.map_err(|error| {
            ApiError::new("UNAVAILABLE", format!("this follower cannot take the request: {error}"))
        })?;
        let reply = command.exchange(&mut connection, reservation).await.map_err(|_| access.unanswered())?;
        *state = SessionState::Open(connection);
        reply.or_error()
    }
}

impl FollowerSession {
    /// Creates the session of the HTTP client at that address, by which `CLIENT LIST` and the slow log name it.
    pub fn new(client: SocketAddr, accepted_at: Millis) -> FollowerSession {
        FollowerSession { state: Arc::default(), client, accepted_at }
    }

    /// Whether the session can send no more commands. The server should then close the HTTP connection.
    pub async fn is_broken(&self) -> bool {
        matches!(*self.state.lock().await, SessionState::Broken)
    }
}

impl Follower {
    /// Sends a command whose reply is always small.
    pub async fn send(&self, command: Command) -> Result<Reply> {
        self.gateway.send_for(&self.session, command, self.access, None).await
    }

    /// Makes room for the response to a write before the write is sent, because that response must never be refused.
    pub fn reserve_for_write(&self, bytes: usize) -> Result<Reservation> {
        self.budget.reserve().guarantee(bytes)
    }

    /// Sends a read whose reply may be large. The reply is charged to the memory budget as it arrives. A large reply
    /// is converted to JSON on another thread, so that other requests are served meanwhile.
    pub async fn read<T: Serialize>(
        &self,
        command: Command,
        convert: impl FnOnce(Reply) -> Result<T> + Send + 'static,
    ) -> Result<Response> {
        let began = Instant::now();
        let mut reservation = self.budget.reserve();
        let reply =
            self.gateway.send_for(&self.session, command, Access::Read, Some(&mut reservation)).await?;
        if reservation.is_refused() {
            return Err(response_too_large_for_budget());
        }
        if reservation.bytes() < QUICK_TO_CONVERT {
            return reservation.into_json(&convert(reply)?);
        }
        let turn = timeout_at(began + CONVERT_WITHIN, self.gateway.converting.clone().acquire_owned());
        let permit = turn.await.map_err(|_| response_too_large_for_budget())?;
        let converted = tokio::task::spawn_blocking(move || {
            let _permit = permit;
            reservation.into_json(&convert(reply)?)
        });
        converted.await.unwrap_or_else(|_| Err(ApiError::new("UNAVAILABLE", "this follower is stopping")))
    }
}

impl FromRequestParts<Arc<Gateway>> for Follower {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, gateway: &Arc<Gateway>) -> Result<Follower> {
        let session = parts.extensions.get().cloned().expect("the server gives each request its session");
        let budget = parts.extensions.get().cloned().expect("every request passes through limit_memory");
        let access = if parts.method.is_safe() { Access::Read } else { Access::Write };
        Ok(Follower { gateway: gateway.clone(), session, budget, access })
    }
}

/// An idle connection has nothing to read, unless the follower has closed it.
fn is_open(connection: &UnixStream) -> bool {
    connection.try_read(&mut [0]).is_err_and(|error| error.kind() == io::ErrorKind::WouldBlock)
}
