//! A set of pipelined connections on one event loop. Broken ones are opened again.
//!
//! Each request leaves a tag, which comes back with the reply or when the connection is lost.
//! A tag may be left again under a ticket, for an answer that is pushed later.
//! Buffers grow only with the requests in flight, which the callers bound.

use std::collections::{BTreeMap, VecDeque};
use std::io::{self, ErrorKind, Read, Write};
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use liana_security::{Credentials, Stream};
use mio::net::TcpStream;
use mio::{Events, Interest, Poll, Token};
use rustix::event::{PollFd, PollFlags, Timespec, poll};

const RECONNECT_AFTER: Duration = Duration::from_millis(250);
/// A server answers everything within five seconds, so one that is silent for longer is gone.
const SILENCE: Duration = Duration::from_secs(6);
const READ_SIZE: usize = 32 << 10;
/// No more than this is read from one connection at a time. A caller that handled a whole backlog before it sent
/// anything would leave the server idle meanwhile, and then be idle itself while the server caught up.
const MOST_AT_ONCE: usize = 128 << 10;
/// Requests that are gathering go out early once they are this many bytes.
const GATHERED: usize = 4 << 10;

pub struct Pipe<T> {
    address: SocketAddr,
    stream: Option<Stream<TcpStream>>,
    connected: bool,
    /// Its socket may have more.
    readable: bool,
    /// Commands to send on each opening, of which the last alone is answered with `OK`.
    greeting: &'static [u8],
    /// How many times it must hear `OK`, for its password and its greeting, before it is ready.
    awaited_oks: usize,
    /// How many times it has been opened.
    pub openings: u32,
    /// How many requests it has ever taken, and how many of those it has tried to send.
    requested: u64,
    pub sent: u64,
    /// When it was last opened, closed, idle or heard from.
    since: Instant,
    output: Vec<u8>,
    input: Vec<u8>,
    unread: std::ops::Range<usize>,
    waiting: VecDeque<T>,
    pub tickets: BTreeMap<u64, T>,
}

impl<T> Pipe<T> {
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
    pub fn waiting(&self) -> impl Iterator<Item = &T> {
        self.waiting.iter()
    }

    /// The tags of the requests and tickets that have no answer yet.
    pub fn awaited(&self) -> impl Iterator<Item = &T> {
        self.tickets.values().chain(&self.waiting)
    }

    /// The buffer to append one request to.
    pub fn request(&mut self, tag: T) -> &mut Vec<u8> {
        self.requested += 1;
        self.waiting.push_back(tag);
        &mut self.output
    }

    /// The oldest request's tag, and the bytes that have come since the last reply.
    pub fn reply(&self) -> Option<(&T, &[u8])> {
        self.waiting.front().zip(Some(self.unread()).filter(|bytes| !bytes.is_empty()))
    }

    pub fn unread(&self) -> &[u8] {
        &self.input[self.unread.clone()]
    }

    pub fn consume(&mut self, reply_length: usize) {
        self.waiting.pop_front();
        self.skip(reply_length);
    }

    /// Passes over bytes that are not a request's reply.
    pub fn skip(&mut self, length: usize) {
        self.unread.start += length;
    }

    /// The tag of a request that will get no reply. Take them all after each wait.
    pub fn lost(&mut self) -> Option<T> {
        if self.stream.is_some() {
            return None;
        }
        self.waiting.pop_front().or_else(|| self.tickets.pop_first().map(|(_, tag)| tag))
    }

    pub fn close(&mut self) {
        (self.stream, self.connected, self.since) = (None, false, Instant::now());
        self.output.clear();
        self.unread = 0..0;
    }

    fn open(&mut self, poll: &Poll, token: Token) -> io::Result<()> {
        let mut stream = TcpStream::connect(self.address)?;
        stream.set_nodelay(true)?;
        poll.registry().register(&mut stream, token, Interest::READABLE | Interest::WRITABLE)?;
        let pass = Credentials::from_environment()?;
        self.output.extend(pass.auth_command().into_iter().flatten());
        self.output.extend(self.greeting);
        self.awaited_oks = usize::from(pass.password.is_some()) + usize::from(!self.greeting.is_empty());
        (self.stream, self.since) = (Some(pass.wrap(stream)?), Instant::now());
        self.openings += 1;
        Ok(())
    }

    fn send(&mut self) -> io::Result<()> {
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

    /// Returns whether it is ready for requests.
    fn log_in(&mut self) -> bool {
        let oks = |input: &[u8]| input.windows(5).filter(|line| line == b"+OK\r\n").count();
        if self.awaited_oks > 0 && self.send().is_ok() && oks(self.unread()) == self.awaited_oks {
            (self.awaited_oks, self.unread) = (0, 0..0);
        }
        self.awaited_oks == 0
    }

    fn hear(&mut self, now: Instant) {
        if self.receive().is_err() {
            self.close();
        } else if self.stream.is_some() && self.log_in() {
            (self.connected, self.since) = (true, now);
        }
    }

    fn receive(&mut self) -> io::Result<()> {
        self.readable = false;
        let Some(stream) = &mut self.stream else { return Ok(()) };
        self.input.copy_within(self.unread.clone(), 0);
        self.unread = 0..self.unread.len();
        let enough = self.unread.end + MOST_AT_ONCE;
        while self.unread.end < enough {
            if self.input.len() < self.unread.end + READ_SIZE {
                self.input.resize(2 * (self.unread.end + READ_SIZE), 0);
            }
            let end = self.input.len().min(enough);
            match stream.read(&mut self.input[self.unread.end..end]) {
                Ok(0) => return Err(ErrorKind::UnexpectedEof.into()),
                Ok(length) => self.unread.end += length,
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(()),
                Err(error) => return Err(error),
            }
            // A short read has emptied the socket, which saves the call that would say so.
            if self.unread.end < end && stream.is_plain() {
                return Ok(());
            }
        }
        self.readable = true;
        Ok(())
    }
}

pub struct Pipes<T> {
    pub all: Vec<Pipe<T>>,
    poll: Poll,
    events: Events,
}

impl<T> Pipes<T> {
    pub fn open(addresses: impl Iterator<Item = SocketAddr>) -> anyhow::Result<Pipes<T>> {
        Pipes::open_with(addresses.map(|address| (address, &b""[..])))
    }

    /// Returns when every connection has been made or has failed, and one at least was made.
    pub fn open_with(
        addresses: impl Iterator<Item = (SocketAddr, &'static [u8])>,
    ) -> anyhow::Result<Pipes<T>> {
        let pipe = |(address, greeting)| Pipe {
            address,
            stream: None,
            connected: false,
            readable: false,
            greeting,
            awaited_oks: 0,
            openings: 0,
            requested: 0,
            sent: 0,
            since: Instant::now(),
            output: Vec::new(),
            input: Vec::new(),
            unread: 0..0,
            waiting: VecDeque::new(),
            tickets: BTreeMap::new(),
        };
        let (all, events) = (addresses.map(pipe).collect(), Events::with_capacity(1024));
        let mut pipes = Pipes { all, poll: Poll::new()?, events };
        let began = Instant::now();
        pipes.wait(Duration::ZERO)?;
        while began.elapsed() < SILENCE && pipes.all.iter().any(|p| p.stream.is_some() && !p.connected) {
            pipes.wait(Duration::from_millis(10))?;
        }
        let first = pipes.all.first().map(|pipe| pipe.address.to_string()).unwrap_or_default();
        anyhow::ensure!(pipes.all.iter().any(Pipe::is_up), "cannot connect to {first}");
        Ok(pipes)
    }

    /// Sends what has been requested, with one system call for each connection.
    pub fn send(&mut self) {
        self.send_but(0);
    }

    /// The same, but the first `gathering` keep what they have, unless that would fill a few packets.
    pub fn send_but(&mut self, gathering: usize) {
        for (index, pipe) in self.all.iter_mut().enumerate() {
            if (index >= gathering || pipe.output.len() >= GATHERED) && pipe.send().is_err() {
                pipe.close();
            }
        }
    }

    /// Whether some connection has more input than the last [`Pipes::wait`] took.
    pub fn has_backlog(&self) -> bool {
        self.all.iter().any(|pipe| pipe.readable)
    }

    /// Waits until something arrives, and leaves it unread. Unlike mio's, this timeout is not rounded up to a millisecond.
    pub fn await_event(&self, timeout: Duration) {
        let Ok(timeout) = Timespec::try_from(timeout) else { return };
        // An early return is harmless, and `wait` reports any lasting error.
        _ = poll(&mut [PollFd::new(self.poll.registry(), PollFlags::IN)], Some(&timeout));
    }

    /// Waits until something arrives, at most for `timeout`, and reads it.
    pub fn wait(&mut self, timeout: Duration) -> io::Result<()> {
        let timeout = if self.has_backlog() { Duration::ZERO } else { timeout };
        match self.poll.poll(&mut self.events, Some(timeout)) {
            Err(error) if error.kind() != ErrorKind::Interrupted => return Err(error),
            _ => {}
        }
        let now = Instant::now();
        for event in &self.events {
            let pipe = &mut self.all[event.token().0];
            if event.is_error() || event.is_read_closed() {
                pipe.close();
            }
            // Any event may be the one that says that it is connected.
            pipe.readable = true;
        }
        for (index, pipe) in self.all.iter_mut().enumerate() {
            if pipe.readable {
                pipe.hear(now);
            }
            let quiet = now.saturating_duration_since(pipe.since);
            let idle = pipe.waiting.is_empty() && pipe.tickets.is_empty();
            let due = idle && (pipe.openings == 0 || quiet > RECONNECT_AFTER);
            if pipe.connected && idle {
                pipe.since = now;
            } else if pipe.stream.is_some() && quiet > SILENCE {
                pipe.close();
            } else if pipe.stream.is_none() && due {
                pipe.open(&self.poll, Token(index)).unwrap_or_else(|_| pipe.close());
            }
        }
        Ok(())
    }
}
