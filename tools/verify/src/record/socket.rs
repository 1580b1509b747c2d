//! A TCP connection to a follower, with a limit on every wait.

use std::io;
use std::time::Duration;

use liana_security::{AsyncStream, Credentials};
use tokio::io::{AsyncWriteExt, BufReader};
use tokio::time::{Instant, timeout, timeout_at};

use super::commands::words;
use super::resp::{self, Value};
use super::tickets::Tickets;
use crate::history::{Code, Failure};

/// Long enough to see by how much an answer misses its five seconds.
const PATIENCE: Duration = Duration::from_secs(7);
const CONNECT_PATIENCE: Duration = Duration::from_secs(2);

pub struct Socket {
    stream: BufReader<AsyncStream>,
    deadline: Instant,
    /// Once set, it is the reply to everything.
    failure: Option<Failure>,
    tickets: Option<Tickets>,
}

impl Socket {
    pub async fn open(address: &str) -> io::Result<Self> {
        let stream = timeout(CONNECT_PATIENCE, Credentials::from_environment()?.connect(address)).await??;
        Ok(Self { stream: BufReader::new(stream), deadline: Instant::now(), failure: None, tickets: None })
    }

    pub async fn take_tickets(&mut self) -> Result<(), Failure> {
        self.tickets = Some(Tickets::default());
        self.send(&[words!["HELLO", 3], words!["CLIENT", "TICKETS"]]).await;
        match (self.receive().await?, self.receive().await?) {
            (Value::Array(_), Value::Text(reply)) if reply == "OK" => Ok(()),
            replies => Err(Failure { code: Code::Garbled, text: format!("no tickets: {replies:?}") }),
        }
    }

    pub fn has_failed(&self) -> bool {
        self.failure.is_some()
    }

    pub async fn send(&mut self, commands: &[Vec<String>]) {
        let mut bytes = Vec::new();
        commands.iter().for_each(|words| resp::encode(words, &mut bytes));
        if let Some(tickets) = &mut self.tickets {
            commands.iter().for_each(|words| tickets.note(words));
        }
        self.deadline = Instant::now() + PATIENCE;
        let send = async {
            self.stream.write_all(&bytes).await?;
            self.stream.flush().await
        };
        let sent = timeout_at(self.deadline, send).await;
        self.failure = self.failure.take().or(settle(sent).err());
    }

    pub async fn receive(&mut self) -> Result<Value, Failure> {
        self.receive_counted().await.0
    }

    /// The next command's reply, and how many tickets stood in it.
    pub async fn receive_counted(&mut self) -> (Result<Value, Failure>, usize) {
        let reply = match self.failure.take() {
            Some(failure) => Err(failure),
            None => settle(timeout_at(self.deadline, self.next_reply()).await),
        };
        self.failure = reply.as_ref().err().cloned();
        (reply, self.tickets.as_mut().map_or(0, Tickets::next_count))
    }

    async fn next_reply(&mut self) -> io::Result<Value> {
        let Some(tickets) = &mut self.tickets else { return resp::decode(&mut self.stream, false).await };
        loop {
            match tickets.next_whole() {
                Some(reply) => return Ok(reply),
                None => tickets.take(resp::decode(&mut self.stream, true).await?)?,
            }
        }
    }
}

fn settle<T>(outcome: Result<io::Result<T>, tokio::time::error::Elapsed>) -> Result<T, Failure> {
    let silent = |_| Failure { code: Code::Silent, text: format!("no reply in {PATIENCE:?}") };
    outcome.map_err(silent)?.map_err(|error| Failure {
        code: if error.kind() == io::ErrorKind::InvalidData { Code::Garbled } else { Code::Broken },
        text: error.to_string(),
    })
}
