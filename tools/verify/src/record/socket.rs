//! A TCP connection to a follower, with a timeout on every wait.

use std::io;
use std::time::Duration;

use liana_security::{AsyncStream, Credentials};
use tokio::io::{AsyncWriteExt, BufReader};
use tokio::time::{Instant, timeout, timeout_at};

use super::commands::args;
use super::resp::{self, Value};
use super::tickets::Tickets;
use crate::history::{Failure, FailureCode};

/// This is longer than the contract's five seconds, so that the report can show how late a late answer was.
const REPLY_TIMEOUT: Duration = Duration::from_secs(7);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);

pub struct Socket {
    stream: BufReader<AsyncStream>,
    deadline: Instant,
    /// The first failure. Once it is set, it is returned for every later command.
    failure: Option<Failure>,
    tickets: Option<Tickets>,
}

impl Socket {
    pub async fn open(address: &str) -> io::Result<Self> {
        let stream = timeout(CONNECT_TIMEOUT, Credentials::from_environment()?.connect(address)).await??;
        Ok(Self { stream: BufReader::new(stream), deadline: Instant::now(), failure: None, tickets: None })
    }

    pub async fn enable_tickets(&mut self) -> Result<(), Failure> {
        self.tickets = Some(Tickets::default());
        self.send(&[args!["HELLO", 3], args!["CLIENT", "TICKETS"]]).await;
        match (self.receive().await?, self.receive().await?) {
            (Value::Array(_), Value::Text(reply)) if reply == "OK" => Ok(()),
            replies => {
                Err(Failure { code: FailureCode::Malformed, text: format!("no tickets: {replies:?}") })
            }
        }
    }

    pub fn has_failed(&self) -> bool {
        self.failure.is_some()
    }

    pub async fn send(&mut self, commands: &[Vec<String>]) {
        let mut bytes = Vec::new();
        commands.iter().for_each(|args| resp::encode(args, &mut bytes));
        if let Some(tickets) = &mut self.tickets {
            commands.iter().for_each(|args| tickets.expect_reply(args));
        }
        self.deadline = Instant::now() + REPLY_TIMEOUT;
        let send = async {
            self.stream.write_all(&bytes).await?;
            self.stream.flush().await
        };
        let sent = timeout_at(self.deadline, send).await;
        if self.failure.is_none() {
            self.failure = to_failure(sent).err();
        }
    }

    pub async fn receive(&mut self) -> Result<Value, Failure> {
        self.receive_counted().await.0
    }

    /// Returns the reply to the next command, and the number of tickets that the reply contained.
    pub async fn receive_counted(&mut self) -> (Result<Value, Failure>, usize) {
        let reply = match self.failure.take() {
            Some(failure) => Err(failure),
            None => to_failure(timeout_at(self.deadline, self.next_reply()).await),
        };
        self.failure = reply.as_ref().err().cloned();
        (reply, self.tickets.as_mut().map_or(0, Tickets::next_count))
    }

    async fn next_reply(&mut self) -> io::Result<Value> {
        let Some(tickets) = &mut self.tickets else { return resp::decode(&mut self.stream, false).await };
        loop {
            match tickets.next_complete() {
                Some(reply) => return Ok(reply),
                None => tickets.receive(resp::decode(&mut self.stream, true).await?)?,
            }
        }
    }
}

fn to_failure<T>(outcome: Result<io::Result<T>, tokio::time::error::Elapsed>) -> Result<T, Failure> {
    let timed_out =
        |_| Failure { code: FailureCode::Timeout, text: format!("no reply in {REPLY_TIMEOUT:?}") };
    outcome.map_err(timed_out)?.map_err(|error| Failure {
        code: if error.kind() == io::ErrorKind::InvalidData {
            FailureCode::Malformed
        } else {
            FailureCode::ConnectionLost
        },
        text: error.to_string(),
    })
}
