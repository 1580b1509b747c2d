//! A client's connection to one follower. It records every operation, reconnects when needed, and never
//! retries a command by itself.

mod blocks;
mod plans;

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use super::commands::{self, args};
use super::recorder::Recorder;
use super::replies;
use super::resp::Value;
use super::socket::Socket;
use crate::history::{
    Exchange, Failure, Freshness, Micros, Operation, OperationId, Purpose, Query, Read, Write,
};

const RECONNECT_PAUSE: Duration = Duration::from_millis(100);

/// A session token, and the operations that returned its parts.
#[derive(Clone, Default)]
pub struct Token {
    pub text: String,
    pub writes: Vec<OperationId>,
}

impl Token {
    pub fn of(operation: &Operation) -> Option<Self> {
        Some(Self { text: operation.ack()?.token.clone(), writes: vec![operation.id] })
    }

    /// Combines two tokens into a token that covers the writes of both.
    pub fn join(&self, other: &Self) -> Self {
        let parts: Vec<&str> =
            [&*self.text, &*other.text].into_iter().filter(|part| !part.is_empty()).collect();
        Self { text: parts.join("."), writes: [&self.writes[..], &other.writes].concat() }
    }
}

/// A command to send, with the token to pass as `SESSION`, if any.
#[derive(Clone)]
pub enum Request {
    Read(Read, Option<Token>),
    Write(Write, Option<Token>),
}

impl Request {
    pub fn plain(queries: Vec<Query>) -> Self {
        Self::Read(Read { queries, freshness: Freshness::Any }, None)
    }

    fn token(&self) -> Option<&Token> {
        let (Self::Read(_, token) | Self::Write(_, token)) = self;
        token.as_ref()
    }

    fn args(&self, run: u64) -> Vec<String> {
        let mut args = match self {
            Self::Read(read, _) => commands::read(read),
            Self::Write(write, _) => commands::write(write, run),
        };
        args.extend(self.token().into_iter().flat_map(|token| args!["SESSION", token.text]));
        args
    }

    fn exchange(self, reply: Result<Value, Failure>) -> Exchange {
        match self {
            Self::Read(read, _) => {
                let answers = replies::answers(&read, reply);
                Exchange::Read(read, answers)
            }
            Self::Write(write, _) => Exchange::Write(write, replies::ack(reply)),
        }
    }
}

pub struct Connection {
    recorder: Arc<Recorder>,
    follower: usize,
    purpose: Purpose,
    /// The open socket and its number. Each socket is a separate session, so a reconnection gets a new
    /// number.
    socket: Option<(u64, Socket)>,
}

impl Connection {
    pub fn new(recorder: &Arc<Recorder>, follower: usize, purpose: Purpose) -> Self {
        Self { recorder: recorder.clone(), follower, purpose, socket: None }
    }

    pub fn close(&mut self) {
        self.socket = None;
    }

    pub async fn execute(&mut self, request: Request) -> Option<Operation> {
        self.pipeline(vec![request]).await.pop()
    }

    /// Sends the requests together and waits for all replies. If the follower cannot be reached, nothing is
    /// sent or recorded, and the result is empty.
    pub async fn pipeline(&mut self, requests: Vec<Request>) -> Vec<Operation> {
        let Some((connection, mut socket)) = self.take_socket().await else {
            tokio::time::sleep(RECONNECT_PAUSE).await;
            return Vec::new();
        };
        let recorder = &self.recorder;
        let commands: Vec<_> = requests.iter().map(|request| request.args(recorder.clock.unix)).collect();
        let ids: Vec<OperationId> = requests.iter().map(|_| recorder.unique()).collect();
        let sent = recorder.clock.now();
        socket.send(&commands).await;
        let mut operations = Vec::new();
        for (id, request) in ids.into_iter().zip(requests) {
            let (reply, tickets) = socket.receive_counted().await;
            let during = sent..recorder.clock.now();
            let session = request.token().map(|token| token.writes.clone());
            operations.push(Operation {
                session,
                tickets,
                ..self.new_operation(id, connection, during, request.exchange(reply))
            });
        }
        recorder.operations().extend(operations.iter().cloned());
        if !socket.has_failed() {
            self.socket = Some((connection, socket));
        }
        operations
    }

    /// Removes the open socket from `self`, or opens a new socket.
    async fn take_socket(&mut self) -> Option<(u64, Socket)> {
        if self.socket.is_some() {
            return self.socket.take();
        }
        let address = self.recorder.followers[self.follower].client_address.as_ref()?;
        let number = self.recorder.unique();
        let mut socket = Socket::open(address).await.ok()?;
        let uses_tickets = self.recorder.setup.uses_tickets && number.is_multiple_of(2);
        if uses_tickets && !self.handshake(number, &mut socket).await {
            return None;
        }
        Some((number, socket))
    }

    /// Enables tickets, and returns whether that succeeded. The handshake is recorded as an operation, so
    /// that the checkers catch a follower that does not answer it.
    async fn handshake(&self, connection: u64, socket: &mut Socket) -> bool {
        let id = self.recorder.unique();
        let sent = self.recorder.clock.now();
        let outcome = socket.enable_tickets().await;
        let during = sent..self.recorder.clock.now();
        let worked = outcome.is_ok();
        self.recorder.operations().push_back(self.new_operation(
            id,
            connection,
            during,
            Exchange::Handshake(outcome),
        ));
        worked
    }

    fn new_operation(
        &self,
        id: OperationId,
        connection: u64,
        during: Range<Micros>,
        exchange: Exchange,
    ) -> Operation {
        Operation {
            id,
            connection,
            follower: self.recorder.followers[self.follower].name.clone(),
            purpose: self.purpose,
            sent: during.start,
            answered: during.end,
            session: None,
            tickets: 0,
            exchange,
        }
    }
}

#[cfg(test)]
mod tests;
