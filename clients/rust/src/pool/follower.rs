//! The two connections to one follower, and the follower's health.

use std::pin::pin;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures_util::future::{Either, select};
use futures_util::join;
use redis::Value;
use tokio::sync::OnceCell;
use tokio::time::{Instant, timeout_at};

use super::activity::{Activity, Tracked};
use super::dial::{Command, Connection, Dialer};
use super::doubt::{self, Check};
use super::lease::Lease;
use super::stopwatch::Stopwatch;
use super::timeouts::{ANSWER_WITHIN, DOUBT_AFTER, READ_TIMEOUT, SEND_WITHIN};
use super::unanswered::Unanswered;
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
struct LazyConnection {
    cell: OnceCell<Result<Connection>>,
    lease: Lease,
    /// When a caller last found it without other callers.
    taken_up: Stopwatch,
    /// Set if it had then been idle.
    check: Option<Check>,
}

impl LazyConnection {
    /// The check, unless that has shown the connection to be alive.
    fn open_check(&self) -> Option<&Check> {
        self.check.as_ref().filter(|check| check.peek() != Some(&true))
    }
}

impl Default for LazyConnection {
    fn default() -> LazyConnection {
        LazyConnection {
            cell: OnceCell::new(),
            lease: Lease::default(),
            taken_up: Stopwatch::start(),
            check: None,
        }
    }
}

/// How long one attempt may take.
#[derive(Clone, Copy)]
pub struct Limit<'a> {
    /// After this long, the follower is to blame.
    pub timeout: Duration,
    /// At this time, the caller leaves.
    pub deadline: Option<Instant>,
    /// The pool's own commands do not end a connection's idleness, since it may die just after one.
    pub is_callers: bool,
    /// Who goes on waiting for a write, if its caller leaves.
    pub session: Option<&'a Unanswered>,
}

impl From<Duration> for Limit<'_> {
    fn from(timeout: Duration) -> Self {
        Limit { timeout, deadline: None, is_callers: false, session: None }
    }
}

/// One attempt's command, and how far it has got.
struct Exchange<'a> {
    connection_kind: ConnectionKind,
    command: Command<'a>,
    timeout: Duration,
    began: Stopwatch,
    tracked: Option<Tracked<'a>>,
    session: Option<&'a Unanswered>,
    was_sent: bool,
}

/// Raises a flag if it is dropped before the attempt has ended.
struct FlagIfLeft<'a>(Option<&'a AtomicBool>);

impl Drop for FlagIfLeft<'_> {
    fn drop(&mut self) {
        self.0.inspect(|flag| flag.store(true, Relaxed));
    }
}

pub struct Follower {
    pub name: String,
    numbers: [AtomicU64; 2],
    pub dialer: Dialer,
    pub activity: Activity,
    connections: [Mutex<Arc<LazyConnection>>; 2],
    /// Whether a caller has left an attempt on each connection, so that no timeout was there to notice a failure.
    was_left: [AtomicBool; 2],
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
            was_left: Default::default(),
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
        !self.is_suspect() && !self.activity.is_avoided() && !self.activity.is_shedding()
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

    /// Pings the connections that callers have left. Callers that always leave early would never learn of a failure.
    pub async fn probe_left_connections(&self) {
        let [reads, writes] = self.was_left.each_ref().map(|flag| flag.swap(false, Relaxed));
        let ping = async |is_due, connection_kind, timeout: Duration| {
            if is_due {
                _ = self.send(connection_kind, &redis::cmd("PING"), timeout).await;
            }
        };
        join!(
            ping(reads || writes, ConnectionKind::Reads, READ_TIMEOUT),
            ping(writes, ConnectionKind::Writes, ANSWER_WITHIN)
        );
    }

    /// Makes one attempt at a command. Any command that was sent but not answered fails with [`Error::Unknown`], even
    /// a read.
    pub async fn send(
        &self,
        connection_kind: ConnectionKind,
        command: impl Into<Command<'_>>,
        limit: impl Into<Limit<'_>>,
    ) -> Result<Value> {
        let Limit { timeout, deadline, is_callers, session } = limit.into();
        if deadline.is_some_and(|deadline| Instant::now() >= deadline) {
            return Err(Error::Unavailable("the command was not sent".into()));
        }
        let began = Stopwatch::start();
        let mut exchange = Exchange {
            connection_kind,
            command: command.into(),
            timeout,
            began,
            tracked: (connection_kind == ConnectionKind::Reads).then(|| self.activity.track()),
            session,
            was_sent: false,
        };
        let lazy_connection = self.take_up(connection_kind, began, is_callers);
        // The monitor sees to a read that loses to its hedge.
        let needs_watch = connection_kind == ConnectionKind::Writes || deadline.is_some();
        let mut flag = FlagIfLeft(needs_watch.then_some(&self.was_left[connection_kind as usize]));
        // Boxing keeps the future of every read small.
        let outcome = match deadline {
            None if lazy_connection.open_check().is_none() => {
                self.exchange(&mut exchange, &lazy_connection).await
            }
            None => Box::pin(self.exchange_with_check(&mut exchange, &lazy_connection)).await,
            Some(deadline) => {
                let attempt = timeout_at(deadline, self.exchange_with_check(&mut exchange, &lazy_connection));
                let Ok(outcome) = Box::pin(attempt).await else {
                    return Err(self.unanswered(exchange.was_sent));
                };
                outcome
            }
        };
        flag.0 = None;
        outcome
    }

    fn unanswered(&self, was_sent: bool) -> Error {
        let reason = format!("{} had not answered", self.dialer.address());
        if was_sent { Error::Unknown { reason, once: String::new() } } else { Error::Unavailable(reason) }
    }

    /// Turns to a new connection if this one is in doubt, and proves to be dead.
    async fn exchange_with_check(
        &self,
        exchange: &mut Exchange<'_>,
        lazy_connection: &Arc<LazyConnection>,
    ) -> Result<Value> {
        let Some(check) = lazy_connection.open_check().cloned() else {
            return self.exchange(exchange, lazy_connection).await;
        };
        // A read goes ahead. A write waits, so it is not sent on a dead connection, to an unknown end.
        if exchange.connection_kind == ConnectionKind::Reads {
            match select(check, pin!(self.exchange(exchange, lazy_connection))).await {
                Either::Left((true, read)) => return read.await,
                Either::Left((false, _)) => {}
                Either::Right((outcome, _)) => return outcome,
            }
        } else if check.await {
            return self.exchange(exchange, lazy_connection).await;
        }
        self.replace_if_current(exchange.connection_kind, lazy_connection);
        let replacement = self.lazy_connection(exchange.connection_kind).clone();
        self.exchange(exchange, &replacement).await
    }

    /// Returns the current connection, with a new check if it has been idle.
    fn take_up(
        &self,
        connection_kind: ConnectionKind,
        now: Stopwatch,
        is_callers: bool,
    ) -> Arc<LazyConnection> {
        let mut current = self.lazy_connection(connection_kind);
        if Arc::strong_count(&current) == 1
            && let Some(quiet) = Arc::get_mut(&mut current)
        {
            if quiet.taken_up.until(now) >= DOUBT_AFTER
                && let Some(Ok(connection)) = quiet.cell.get()
            {
                quiet.check = Some(doubt::check(connection.clone()));
            }
            if is_callers {
                quiet.taken_up = now;
            }
        }
        current.clone()
    }

    async fn exchange(
        &self,
        exchange: &mut Exchange<'_>,
        lazy_connection: &Arc<LazyConnection>,
    ) -> Result<Value> {
        let Exchange { connection_kind, timeout, .. } = *exchange;
        let LazyConnection { cell, lease, .. } = &**lazy_connection;
        if !cell.initialized() {
            // This caller may stop polling, as in a `select!`, and the others must not wait for it.
            let (dialled, dialer) = (lazy_connection.clone(), self.dialer.clone());
            let dial = async move { _ = dialled.cell.get_or_init(|| dialer.dial(connection_kind)).await };
            _ = tokio::spawn(dial).await;
        }
        let dialled = cell.get().ok_or_else(|| Error::Unavailable("the runtime is shutting down".into()))?;
        let connection = dialled
            .as_ref()
            .inspect_err(|_| self.disconnect(connection_kind, lazy_connection))
            .map_err(Error::clone)?;
        let call = async {
            if exchange.began.elapsed() > SEND_WITHIN {
                return Ok(None);
            }
            exchange.was_sent = true;
            if let Some(session) = exchange.session {
                return session.call(connection.clone(), exchange.command).await.map(Some);
            }
            let on_reply = || exchange.tracked.iter_mut().for_each(Tracked::note_reply);
            connection.clone().call(exchange.command, on_reply).await.map(Some)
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
                self.disconnect(connection_kind, lazy_connection);
                format!("the connection to {} broke: {error}", self.dialer.address())
            }
            Err(_) => {
                // A follower has five seconds to answer. Until then, it may be healthy, so keep the connection.
                if timeout < ANSWER_WITHIN {
                    self.mark_suspect()
                } else {
                    self.disconnect(connection_kind, lazy_connection)
                }
                format!("{} did not answer within {timeout:?}", self.dialer.address())
            }
        };
        Err(Error::Unknown { reason, once: String::new() })
    }

    fn lazy_connection(
        &self,
        connection_kind: ConnectionKind,
    ) -> std::sync::MutexGuard<'_, Arc<LazyConnection>> {
        self.connections[connection_kind as usize].lock().expect("nothing panics while holding it")
    }

    /// Discards a failed connection. Many commands fail together, and only the first of them may replace the
    /// connection.
    fn disconnect(&self, connection_kind: ConnectionKind, failed: &Arc<LazyConnection>) {
        if self.replace_if_current(connection_kind, failed) {
            self.mark_suspect();
        }
    }

    fn replace_if_current(&self, connection_kind: ConnectionKind, failed: &Arc<LazyConnection>) -> bool {
        let mut lazy_connection = self.lazy_connection(connection_kind);
        let is_current = Arc::ptr_eq(&lazy_connection, failed);
        if is_current {
            self.replace(connection_kind, &mut lazy_connection);
        }
        is_current
    }

    fn replace(&self, connection_kind: ConnectionKind, lazy_connection: &mut Arc<LazyConnection>) {
        *lazy_connection = Arc::default();
        self.numbers[connection_kind as usize].store(new_number(), Relaxed);
    }
}

pub fn new_number() -> u64 {
    static COUNT: AtomicU64 = AtomicU64::new(0);
    COUNT.fetch_add(1, Relaxed)
}

#[cfg(test)]
mod tests;
