//! Carries commands to the follower, over connections that it serves like any other client's.
//!
//! Promise 8 applies to an HTTP client's TCP connection, and the follower keeps that promise for each of its own connections.
//! So each HTTP connection has one connection to the follower, which opens with its first command and lasts as long as
//! it does. If the follower closes that, the HTTP connection must close too.

mod command;
mod reply;

use std::io;
use std::sync::Arc;

use axum::extract::FromRequestParts;
use axum::http::request::Parts;
use axum::response::Response;
use serde::Serialize;
use tokio::io::BufReader;
use tokio::net::UnixStream;
use tokio::sync::{Mutex, Semaphore};

use crate::failure::{Failure, Result};
use crate::room::{Claim, Room, no_room_for_answer};

pub use command::Command;
pub use reply::Reply;

/// With this many requests unanswered, further ones are shed.
const MAX_BUSY: usize = 1024;

/// Opens a connection to the follower of this process.
pub type FollowerConnector = Box<dyn Fn() -> io::Result<UnixStream> + Send + Sync>;

pub struct Gateway {
    connect: FollowerConnector,
    busy: Semaphore,
    /// Large answers become JSON one at a time, since each is in memory twice meanwhile.
    converting: Arc<Semaphore>,
}

/// One HTTP connection's own link to the follower. The server must put the same one in the extensions of all its requests.
#[derive(Clone, Default)]
pub struct FollowerSession(Arc<Mutex<Session>>);

#[derive(Default)]
enum Session {
    #[default]
    Unopened,
    Open(BufReader<UnixStream>),
    Broken,
}

/// The follower, as one request's connection reaches it.
pub struct Follower {
    gateway: Arc<Gateway>,
    caller: FollowerSession,
    room: Room,
}

impl Gateway {
    pub fn new(connect: FollowerConnector) -> Gateway {
        Gateway { connect, busy: Semaphore::new(MAX_BUSY), converting: Arc::new(Semaphore::new(1)) }
    }

    /// Sends a command on a new connection, for the node's own questions.
    pub async fn send(&self, command: Command) -> Result<Reply> {
        self.send_for(&FollowerSession::default(), command, None).await
    }

    async fn send_for(
        &self,
        caller: &FollowerSession,
        command: Command,
        claim: Option<&mut Claim>,
    ) -> Result<Reply> {
        let _place = self.busy.try_acquire().map_err(|_| {
            Failure::new("OVERLOADED", "this follower has too many HTTP requests waiting; try again later")
        })?;
        let mut session = caller.0.lock().await;
        // A request that is abandoned leaves the session broken, so that no other gets its reply.
        let connection = match std::mem::replace(&mut *session, Session::Broken) {
            Session::Unopened => (self.connect)().map(BufReader::new),
            Session::Open(connection) if is_open(connection.get_ref()) => Ok(connection),
            _ => Err(io::Error::other("it has closed this connection; try again on a new one")),
        };
        let mut connection = connection.map_err(|error| {
            Failure::new("UNAVAILABLE", format!("this follower cannot take the request: {error}"))
        })?;
        let reply = command.exchange(&mut connection, claim).await.map_err(|_| {
            Failure::new("UNKNOWN", "the follower did not answer; send a write again with the same once key")
        })?;
        *session = Session::Open(connection);
        reply.or_failure()
    }
}

impl FollowerSession {
    /// If so, its HTTP connection should be closed: no further command can be sent for it.
    pub async fn is_broken(&self) -> bool {
        matches!(*self.0.lock().await, Session::Broken)
    }
}

impl Follower {
    /// For a command whose reply is small.
    pub async fn send(&self, command: Command) -> Result<Reply> {
        self.gateway.send_for(&self.caller, command, None).await
    }

    /// For a read whose reply may be large. The reply takes room as it arrives, and a large one is turned into JSON on
    /// another thread, so that other requests are served meanwhile.
    pub async fn read<T: Serialize>(
        &self,
        command: Command,
        convert: impl FnOnce(Reply) -> Result<T> + Send + 'static,
    ) -> Result<Response> {
        let mut claim = self.room.claim_for_answer();
        let reply = self.gateway.send_for(&self.caller, command, Some(&mut claim)).await?;
        if claim.is_refused() {
            return Err(no_room_for_answer());
        }
        if claim.is_empty() {
            return claim.into_json(&convert(reply)?);
        }
        let turn = self.gateway.converting.clone().acquire_owned().await;
        let converted = tokio::task::spawn_blocking(move || {
            let _turn = turn;
            claim.into_json(&convert(reply)?)
        });
        converted.await.unwrap_or_else(|_| Err(Failure::new("UNAVAILABLE", "this follower is stopping")))
    }
}

impl FromRequestParts<Arc<Gateway>> for Follower {
    type Rejection = Failure;

    async fn from_request_parts(parts: &mut Parts, gateway: &Arc<Gateway>) -> Result<Follower> {
        let caller = parts.extensions.get().cloned().expect("the server gives each request its caller");
        let room = parts.extensions.get().cloned().expect("every request is rationed");
        Ok(Follower { gateway: gateway.clone(), caller, room })
    }
}

/// An idle connection has nothing to read, unless the follower has closed it.
fn is_open(connection: &UnixStream) -> bool {
    connection.try_read(&mut [0]).is_err_and(|error| error.kind() == io::ErrorKind::WouldBlock)
}
