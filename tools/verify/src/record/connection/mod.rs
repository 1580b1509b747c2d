//! A client's line to one follower, which records every call and never sends one twice.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use super::commands::{self, words};
use super::recorder::Recorder;
use super::replies;
use super::resp::Value;
use super::socket::Socket;
use crate::history::{Ask, Call, CallId, Exchange, Failure, Freshness, Micros, Purpose, Read, Write};

const RECONNECT_PAUSE: Duration = Duration::from_millis(100);

/// A token, and the writes that returned its parts.
#[derive(Clone, Default)]
pub struct Token {
    pub text: String,
    pub writes: Vec<CallId>,
}

impl Token {
    pub fn of(call: &Call) -> Option<Self> {
        Some(Self { text: call.ack()?.token.clone(), writes: vec![call.id] })
    }

    pub fn join(&self, other: &Self) -> Self {
        let parts: Vec<&str> =
            [&*self.text, &*other.text].into_iter().filter(|part| !part.is_empty()).collect();
        Self { text: parts.join("."), writes: [&self.writes[..], &other.writes].concat() }
    }
}

#[derive(Clone)]
pub enum Request {
    Read(Read, Option<Token>),
    Write(Write, Option<Token>),
}

impl Request {
    pub fn plain(asks: Vec<Ask>) -> Self {
        Self::Read(Read { asks, freshness: Freshness::Any }, None)
    }

    fn token(&self) -> Option<&Token> {
        let (Self::Read(_, token) | Self::Write(_, token)) = self;
        token.as_ref()
    }

    fn words(&self, run: u64) -> Vec<String> {
        let mut words = match self {
            Self::Read(read, _) => commands::read(read),
            Self::Write(write, _) => commands::write(write, run),
        };
        words.extend(self.token().into_iter().flat_map(|token| words!["SESSION", token.text]));
        words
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
    /// Each socket has a number of its own, being a session of its own.
    socket: Option<(u64, Socket)>,
}

impl Connection {
    pub fn new(recorder: &Arc<Recorder>, follower: usize, purpose: Purpose) -> Self {
        Self { recorder: recorder.clone(), follower, purpose, socket: None }
    }

    pub fn close(&mut self) {
        self.socket = None;
    }

    pub async fn call(&mut self, request: Request) -> Option<Call> {
        self.pipeline(vec![request]).await.pop()
    }

    /// Sends the requests together. If the follower cannot be reached, none is sent or recorded.
    pub async fn pipeline(&mut self, requests: Vec<Request>) -> Vec<Call> {
        let Some((connection, mut socket)) = self.take_socket().await else {
            tokio::time::sleep(RECONNECT_PAUSE).await;
            return Vec::new();
        };
        let recorder = &self.recorder;
        let commands: Vec<_> = requests.iter().map(|request| request.words(recorder.clock.unix)).collect();
        let ids: Vec<CallId> = requests.iter().map(|_| recorder.unique()).collect();
        let sent = recorder.clock.now();
        socket.send(&commands).await;
        let mut calls = Vec::new();
        for (id, request) in ids.into_iter().zip(requests) {
            let (reply, tickets) = socket.receive_counted().await;
            let during = sent..recorder.clock.now();
            let session = request.token().map(|token| token.writes.clone());
            calls.push(Call {
                session,
                tickets,
                ..self.new_call(id, connection, during, request.exchange(reply))
            });
        }
        recorder.calls().extend(calls.iter().cloned());
        self.socket = (!socket.has_failed()).then_some((connection, socket));
        calls
    }

    async fn take_socket(&mut self) -> Option<(u64, Socket)> {
        if self.socket.is_some() {
            return self.socket.take();
        }
        let address = self.recorder.followers[self.follower].client_address.as_ref()?;
        let (number, mut socket) = (self.recorder.unique(), Socket::open(address).await.ok()?);
        let takes_tickets = self.recorder.setup.takes_tickets && number % 2 == 0;
        (!takes_tickets || self.shake_hands(number, &mut socket).await).then_some((number, socket))
    }

    /// Records the handshake as a call, so that it is owed an answer like any other. Says whether it worked.
    async fn shake_hands(&self, connection: u64, socket: &mut Socket) -> bool {
        let (id, sent) = (self.recorder.unique(), self.recorder.clock.now());
        let outcome = socket.take_tickets().await;
        let (worked, during) = (outcome.is_ok(), sent..self.recorder.clock.now());
        self.recorder.calls().push_back(self.new_call(id, connection, during, Exchange::Handshake(outcome)));
        worked
    }

    fn new_call(&self, id: CallId, connection: u64, during: Range<Micros>, exchange: Exchange) -> Call {
        Call {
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
