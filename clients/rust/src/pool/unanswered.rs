//! Keeps a session's writes in order when a caller leaves one, by its deadline or by dropping its future.
//!
//! What was sent cannot be called back. So a task goes on waiting for its answer, and the session's next write waits for that task.

use std::sync::OnceLock;

use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use redis::{RedisResult, Value};
use tokio::runtime::Handle;
use tokio::sync::watch;
use tokio::time::{Instant, timeout_at};

use super::Deadline;
use super::dial::{Command, Connection};
use super::timeouts::ANSWER_WITHIN;
use crate::error::{Error, Result};

/// A session's writes whose callers have left. Each holds a receiver until it is answered. The first makes the channel, so earlier
/// clones of the session do not wait for them.
#[derive(Clone, Debug, Default)]
pub struct Unanswered(OnceLock<watch::Sender<()>>);

/// A write on its way, which outlives its caller.
struct Call<'a> {
    answer: Option<BoxFuture<'static, RedisResult<Value>>>,
    sent: Instant,
    /// The caller may drop its future outside the runtime.
    runtime: Handle,
    unanswered: &'a Unanswered,
}

impl Unanswered {
    pub async fn wait(&self, deadline: Deadline) -> Result<()> {
        let Some(channel) = self.0.get() else { return Ok(()) };
        let Some(deadline) = deadline else { return channel.closed().map(Ok).await };
        let answered = timeout_at(deadline, channel.closed()).await;
        answered.map_err(|_| Error::TimedOut("the session's previous write has not been answered".into()))
    }

    /// Like [`Connection::call`].
    pub async fn call(&self, mut connection: Connection, command: Command<'_>) -> RedisResult<Value> {
        let answer = match command {
            Command::Single(command) => {
                let command = command.clone();
                async move { connection.call(Command::Single(&command), || ()).await }.boxed()
            }
            Command::Block(commands) => {
                let commands = commands.clone();
                async move { connection.call(Command::Block(&commands), || ()).await }.boxed()
            }
        };
        let mut call =
            Call { answer: None, sent: Instant::now(), runtime: Handle::current(), unanswered: self };
        let outcome = call.answer.insert(answer).await;
        call.answer = None;
        outcome
    }
}

impl Drop for Call<'_> {
    fn drop(&mut self) {
        let Some(answer) = self.answer.take() else { return };
        let receiver = self.unanswered.0.get_or_init(|| watch::Sender::new(())).subscribe();
        let until = self.sent + ANSWER_WITHIN;
        self.runtime.spawn(async move {
            _ = timeout_at(until, answer).await;
            drop(receiver);
        });
    }
}
