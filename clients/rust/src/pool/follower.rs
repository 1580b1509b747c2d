//! The two connections to one follower, and the follower's health.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures_util::future::Either;
use redis::Value;
use tokio::sync::OnceCell;

use super::activity::{Activity, Tracked};
use super::dial::{Command, Connection, Dialer};
use super::lease::Lease;
use super::stopwatch::Stopwatch;
use super::timeouts::{ANSWER_WITHIN, SEND_WITHIN};
use crate::error::{Error, Result};
use crate::reply;

/// Selects one of a follower's two connections. Plain reads have their own, because commands that cross regions need
/// a longer timeout, and because many writes can make a follower stop reading from a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ConnectionKind {
    Reads,
    /// Writes, and reads that may cross regions.
    Writes,
}

/// A connection that is dialled once for all waiting callers, and then shared until it fails.
type LazyConnection = Arc<(OnceCell<Result<Connection>>, Lease)>;

pub struct Follower {
    pub name: String,
    numbers: [AtomicU64; 2],
    pub dialer: Dialer,
    pub activity: Activity,
    connections: [Mutex<LazyConnection>; 2],
    suspect: AtomicBool,
}

impl Follower {
    pub fn new(name: String, dialer: Dialer) -> Follower {
        let numbers = [new_number().into(), new_number().into()];
        let activity = Activity::default();
        Follower {
            name,
            numbers,
            dialer,
            activity,
            connections: Default::default(),
            suspect: AtomicBool::new(false),
        }
    }

    /// Identifies one of the follower's connections, whatever the follower's index in the region. The number changes when
    /// the connection breaks. Versions may go back from one connection to another, even to the same follower.
    pub fn number(&self, connection_kind: ConnectionKind) -> u64 {
        self.numbers[connection_kind as usize].load(Relaxed)
    }

    pub fn has_number(&self, number: u64) -> bool {
        self.numbers.iter().any(|own| own.load(Relaxed) == number)
    }

    pub fn is_healthy(&self) -> bool {
        !self.is_suspect() && !self.activity.is_avoided()
    }

    /// Whether a command to this follower has failed or timed out, and the follower has not answered a probe since.
    pub fn is_suspect(&self) -> bool {
        self.suspect.load(Relaxed)
    }

    pub fn mark_suspect(&self) {
        self.suspect.store(true, Relaxed);
    }

    pub async fn probe(&self) {
        if self.send(ConnectionKind::Reads, &redis::cmd("PING"), ANSWER_WITHIN).await.is_ok() {
            self.suspect.store(false, Relaxed);
        }
    }

    /// Makes one attempt at a command. Any command that was sent but not answered fails with [`Error::Unknown`], even
    /// a read.
    pub async fn send(
        &self,
        connection_kind: ConnectionKind,
        command: impl Into<Command<'_>>,
        timeout: Duration,
    ) -> Result<Value> {
        let mut tracked =
            if connection_kind == ConnectionKind::Reads { Some(self.activity.track()) } else { None };
        let lazy_connection = self.lazy_connection(connection_kind).clone();
        let began = Stopwatch::start();
        let (cell, lease) = &*lazy_connection;
        if !cell.initialized() {
            // This caller may stop polling, as in a `select!`, and the others must not wait for it.
            let (dialled, dialer) = (lazy_connection.clone(), self.dialer.clone());
            let dial = async move { _ = dialled.0.get_or_init(|| dialer.dial(connection_kind)).await };
            _ = tokio::spawn(dial).await;
        }
        let dialled = cell.get().ok_or_else(|| Error::Unavailable("the runtime is shutting down".into()))?;
        let connection = dialled
            .as_ref()
            .inspect_err(|_| self.disconnect(connection_kind, &lazy_connection))
            .map_err(Error::clone)?;
        let call = async {
            if began.elapsed() > SEND_WITHIN {
                return Ok(None);
            }
            let on_reply = || tracked.iter_mut().for_each(Tracked::note_reply);
            connection.clone().call(command.into(), on_reply).await.map(Some)
        };
        let attempt = match connection_kind {
            ConnectionKind::Reads => Either::Left(call),
            // Boxing keeps the future of every read small.
            ConnectionKind::Writes => Either::Right(Box::pin(async { lease.run(connection, call).await? })),
        };
        let reason = match tokio::time::timeout(timeout, attempt).await {
            Ok(Ok(None)) => {
                return Err(Error::Unavailable(format!(
                    "connecting to {} took too long",
                    self.dialer.address()
                )));
            }
            Ok(Ok(Some(reply))) => {
                let outcome = reply::checked(reply);
                if connection_kind == ConnectionKind::Reads && matches!(outcome, Err(Error::Overloaded(_))) {
                    self.activity.note_overloaded();
                }
                return outcome;
            }
            Ok(Err(error)) => {
                self.disconnect(connection_kind, &lazy_connection);
                format!("the connection to {} broke: {error}", self.dialer.address())
            }
            Err(_) => {
                // A follower has five seconds to answer. Until then, it may be healthy, so keep the connection.
                if timeout < ANSWER_WITHIN {
                    self.mark_suspect()
                } else {
                    self.disconnect(connection_kind, &lazy_connection)
                }
                format!("{} did not answer within {timeout:?}", self.dialer.address())
            }
        };
        Err(Error::Unknown { reason, once: String::new() })
    }

    fn lazy_connection(&self, connection_kind: ConnectionKind) -> std::sync::MutexGuard<'_, LazyConnection> {
        self.connections[connection_kind as usize].lock().expect("nothing panics while holding it")
    }

    /// Discards a failed connection. Many commands fail together, and only the first of them may replace the
    /// connection.
    fn disconnect(&self, connection_kind: ConnectionKind, failed: &LazyConnection) {
        let mut lazy_connection = self.lazy_connection(connection_kind);
        if Arc::ptr_eq(&lazy_connection, failed) {
            self.replace(connection_kind, &mut lazy_connection);
            self.mark_suspect();
        }
    }

    fn replace(&self, connection_kind: ConnectionKind, lazy_connection: &mut LazyConnection) {
        *lazy_connection = LazyConnection::default();
        self.numbers[connection_kind as usize].store(new_number(), Relaxed);
    }
}

pub fn new_number() -> u64 {
    static COUNT: AtomicU64 = AtomicU64::new(0);
    COUNT.fetch_add(1, Relaxed)
}

#[cfg(test)]
mod tests;
