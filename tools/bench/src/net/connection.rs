//! A pipelined connection, which is opened again if it breaks.
//!
//! The caller attaches a *tag* to each request, and gets the tag back with the reply, or when the connection is lost.
//! If the reply is a ticket, the caller files the tag under that ticket until the answer is pushed. Buffers grow only
//! with the requests in flight, which the callers bound.

use std::collections::{BTreeMap, VecDeque};
use std::io::{self, ErrorKind, Read, Write};
use std::time::{Duration, Instant};

use liana_security::{Credentials, Stream};
use mio::event::Event;
use mio::{Poll, Token};

use super::socket::{Address, Socket};

const RECONNECT_AFTER: Duration = Duration::from_millis(250);
/// A server answers everything within five seconds, so a longer silence means that it has failed.
pub const SILENCE_TIMEOUT: Duration = Duration::from_secs(6);
/// The least room for a read. It doubles whenever a read fills the buffer, so thousands of quiet connections take little.
const FIRST_READ_SIZE: usize = 2 << 10;
const READ_SIZE: usize = 32 << 10;
/// The most that is read from one connection at a time. If the caller handled a whole backlog before sending
/// anything, the server would be idle meanwhile, and then the caller would be idle while the server caught up.
const MAX_READ_BYTES: usize = 128 << 10;
const OK: &[u8] = b"+OK\r\n";

/// One connection, with a tag of type `T` for each request in flight.
pub struct Connection<T> {
    pub(super) address: Address,
    stream: Option<Stream<Socket>>,
    connected: bool,
    /// Whether the socket may have more input.
    pub(super) readable: bool,
    /// Commands to send whenever the connection opens. Only the last of them is answered with `OK`.
    greeting: &'static [u8],
    /// How many `OK` replies, to the password and to the greeting, must arrive before the connection is ready.
    awaited_oks: usize,
    /// How many times the connection has been opened.
    pub openings: u32,
    /// How many requests have ever been queued, and how many of those have been offered to the socket.
    requested: u64,
    pub sent: u64,
    /// When the connection was last opened, closed or idle, or last had input.
    last_activity: Instant,
    output: Vec<u8>,
    input: Vec<u8>,
    read_size: usize,
    unread: std::ops::Range<usize>,
    waiting: VecDeque<T>,
    pub tickets: BTreeMap<u64, T>,
}

impl<T> Connection<T> {
    /// Creates a closed connection, which [`Connection::maintain`] will open.
    pub(super) fn new(address: Address, greeting: &'static [u8]) -> Connection<T> {
        Connection {
            address,
            stream: None,
            connected: false,
            readable: false,
            greeting,
            awaited_oks: 0,
            openings: 0,
            requested: 0,
            sent: 0,
            last_activity: Instant::now(),
            output: Vec::new(),
            input: Vec::new(),
            read_size: FIRST_READ_SIZE,
            unread: 0..0,
            waiting: VecDeque::new(),
            tickets: BTreeMap::new(),
        }
    }

    pub(super) fn is_connecting(&self) -> bool {
        self.stream.is_some() && !self.connected
    }

    pub(super) fn unsent_bytes(&self) -> usize {
        self.output.len()
    }

    pub(super) fn handle_event(&mut self, event: &Event) {
        if event.is_error() || event.is_read_closed() {
            self.close();
        }
        // Any event may signal that connecting has finished, so always try to read.
        self.readable = true;
    }

    /// Reads what has arrived. Closes the connection if it has fallen silent, and opens it if it has been closed for long
    /// enough and the caller has taken all of its lost requests.
    pub(super) fn maintain(&mut self, poll: &Poll, token: Token, now: Instant) {
        if self.readable {
            self.handle_input(now);
        }
        let quiet_for = now.saturating_duration_since(self.last_activity);
        let is_idle = self.waiting.is_empty() && self.tickets.is_empty();
        let may_open = is_idle && (self.openings == 0 || quiet_for > RECONNECT_AFTER);
        if self.connected && is_idle {
            self.last_activity = now;
        } else if self.stream.is_some() && quiet_for > SILENCE_TIMEOUT {
            self.close();
        } else if self.stream.is_none() && may_open {
            self.open(poll, token).unwrap_or_else(|_| self.close());
        }
    }

    pub fn is_up(&self) -> bool {
        self.connected
    }

    pub fn in_flight(&self) -> usize {
        self.waiting.len()
    }

    /// How many requests have ever had a reply, or been lost.
    pub fn replied(&self) -> u64 {
        self.requested - self.waiting.len() as u64
    }

    /// The tags of the requests that have no reply yet, oldest first.
    pub fn waiting(&self) -> impl Iterator<Item = &T> + Clone {
        self.waiting.iter()
    }

    /// The tags of the requests and tickets that have no answer yet.
    pub fn awaited(&self) -> impl Iterator<Item = &T> {
        self.tickets.values().chain(&self.waiting)
    }

    /// Starts a request, and returns the buffer to which the caller must append it.
    pub fn request(&mut self, tag: T) -> &mut Vec<u8> {
        self.requested += 1;
        self.waiting.push_back(tag);
        &mut self.output
    }

    /// The oldest request's tag, and the bytes that have come since the last reply.
    pub fn reply(&self) -> Option<(&T, &[u8])> {
        if self.unread.is_empty() {
            return None;
        }
        Some((self.waiting.front()?, self.unread()))
    }

    /// The replies to a login may arrive in several packets, and are not for the caller.
    pub fn unread(&self) -> &[u8] {
        if self.connected { &self.input[self.unread.clone()] } else { &[] }
    }

    /// Removes the oldest request and its reply.
    pub fn consume(&mut self, reply_length: usize) {
        self.waiting.pop_front();
        self.skip(reply_length);
    }

    /// Removes bytes that are not the reply to a request, such as a push.
    pub fn skip(&mut self, length: usize) {
        self.unread.start += length;
    }

    /// Takes the tag of a request that will get no reply. The caller must take all of them after each wait.
    pub fn lost(&mut self) -> Option<T> {
        if self.stream.is_some() {
            return None;
        }
        self.waiting.pop_front().or_else(|| self.tickets.pop_first().map(|(_, tag)| tag))
    }

    pub fn close(&mut self) {
        self.stream = None;
        self.connected = false;
        self.last_activity = Instant::now();
        self.output.clear();
        self.unread = 0..0;
    }

    fn open(&mut self, poll: &Poll, token: Token) -> io::Result<()> {
        let stream = Socket::connect(&self.address, poll, token)?;
        // A Unix socket is connected at once, and no event says so.
        self.readable = matches!(stream, Socket::Unix(_));
        let credentials = Credentials::from_environment()?;
        self.output.extend(credentials.auth_command().into_iter().flatten());
        self.output.extend(self.greeting);
        self.awaited_oks =
            usize::from(credentials.password.is_some()) + usize::from(!self.greeting.is_empty());
        self.stream = Some(credentials.wrap(stream)?);
        self.last_activity = Instant::now();
        self.openings += 1;
        Ok(())
    }

    pub(super) fn send(&mut self) -> io::Result<()> {
        self.sent = self.requested;
        let Some(stream) = &mut self.stream else { return Ok(()) };
        let mut write = || {
            while !self.output.is_empty() {
                self.output.drain(..stream.write(&self.output)?);
            }
            stream.flush()
        };
        write().or_else(|error| if error.kind() == ErrorKind::WouldBlock { Ok(()) } else { Err(error) })
    }

    /// Continues logging in, and returns whether the connection is ready for requests.
    fn log_in(&mut self) -> bool {
        let oks = |input: &[u8]| input.windows(OK.len()).filter(|&line| line == OK).count();
        if self.awaited_oks > 0
            && self.send().is_ok()
            && oks(&self.input[self.unread.clone()]) == self.awaited_oks
        {
            self.awaited_oks = 0;
            self.unread = 0..0;
        }
        self.awaited_oks == 0
    }

    fn handle_input(&mut self, now: Instant) {
        if self.receive().is_err() {
            self.close();
        } else if self.stream.is_some() && self.log_in() {
            self.connected = true;
            self.last_activity = now;
        }
    }

    fn receive(&mut self) -> io::Result<()> {
        self.readable = false;
        let Some(stream) = &mut self.stream else { return Ok(()) };
        self.input.copy_within(self.unread.clone(), 0);
        self.unread = 0..self.unread.len();
        let enough = self.unread.end + MAX_READ_BYTES;
        while self.unread.end < enough {
            if self.input.len() < self.unread.end + self.read_size {
                self.input.resize(2 * (self.unread.end + self.read_size), 0);
            }
            let end = self.input.len().min(enough);
            match stream.read(&mut self.input[self.unread.end..end]) {
                Ok(0) => return Err(ErrorKind::UnexpectedEof.into()),
                Ok(length) => self.unread.end += length,
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(()),
                Err(error) => return Err(error),
            }
            // A short read means that the socket is empty, so another system call is unnecessary.
            if self.unread.end < end && stream.is_plain() {
                return Ok(());
            }
            self.read_size = READ_SIZE.min(2 * self.read_size);
        }
        self.readable = true;
        Ok(())
    }
}
