//! A set of pipelined connections on one event loop.

use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use mio::{Events, Poll, Token};
use rustix::event::{PollFd, PollFlags, Timespec, poll};

use super::connection::{Connection, SILENCE_TIMEOUT};
use super::socket::Address;

/// Requests that are being gathered are sent early once they amount to this many bytes.
const MAX_GATHERED_BYTES: usize = 4 << 10;
const EVENTS_PER_POLL: usize = 1024;

/// One thread's connections. The caller queues requests on them, calls [`ConnectionPool::send`] and [`ConnectionPool::wait`], and then takes
/// each connection's replies.
pub struct ConnectionPool<T> {
    pub all: Vec<Connection<T>>,
    poll: Poll,
    events: Events,
}

impl<T> ConnectionPool<T> {
    pub fn open(addresses: impl Iterator<Item = SocketAddr>) -> anyhow::Result<ConnectionPool<T>> {
        ConnectionPool::open_with(addresses.map(|address| (address, &b""[..])))
    }

    /// Connects to each address, and sends its greeting. Returns once every attempt has ended, and fails if all of
    /// them failed.
    pub fn open_with(
        addresses: impl Iterator<Item = (impl Into<Address>, &'static [u8])>,
    ) -> anyhow::Result<ConnectionPool<T>> {
        let all = addresses.map(|(address, greeting)| Connection::new(address.into(), greeting)).collect();
        let events = Events::with_capacity(EVENTS_PER_POLL);
        let mut pool = ConnectionPool { all, poll: Poll::new()?, events };
        let began = Instant::now();
        pool.wait(Duration::ZERO)?;
        while began.elapsed() < SILENCE_TIMEOUT && pool.all.iter().any(Connection::is_connecting) {
            pool.wait(Duration::from_millis(10))?;
        }
        let first = pool.all.first().map(|connection| connection.address.to_string()).unwrap_or_default();
        anyhow::ensure!(pool.all.iter().any(Connection::is_up), "cannot connect to {first}");
        Ok(pool)
    }

    /// Sends what has been requested, with one system call for each connection.
    pub fn send(&mut self) {
        self.send_except(0);
    }

    /// Like [`ConnectionPool::send`], but the first `gathering` connections hold their requests unless those would fill a few
    /// packets.
    pub fn send_except(&mut self, gathering: usize) {
        for (index, connection) in self.all.iter_mut().enumerate() {
            if (index >= gathering || connection.unsent_bytes() >= MAX_GATHERED_BYTES)
                && connection.send().is_err()
            {
                connection.close();
            }
        }
    }

    /// Whether some connection has more input than the last [`ConnectionPool::wait`] took.
    pub fn has_backlog(&self) -> bool {
        self.all.iter().any(|connection| connection.readable)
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
        self.take_events(timeout)?;
        let now = Instant::now();
        for (index, connection) in self.all.iter_mut().enumerate() {
            connection.maintain(&self.poll, Token(index), now);
        }
        Ok(())
    }

    /// Like [`ConnectionPool::wait`], for a pool that is too large to scan. It serves the connections in `active`, to which it
    /// first adds those that have news.
    pub fn wait_for_some(&mut self, timeout: Duration, active: &mut Vec<usize>) -> io::Result<()> {
        self.take_events(if active.is_empty() { timeout } else { Duration::ZERO })?;
        active.extend(self.events.iter().map(|event| event.token().0));
        let now = Instant::now();
        for &index in active.iter() {
            self.all[index].maintain(&self.poll, Token(index), now);
            self.send_one(index);
        }
        Ok(())
    }

    /// Sends what has been requested on one connection.
    pub fn send_one(&mut self, index: usize) {
        if self.all[index].send().is_err() {
            self.all[index].close();
        }
    }

    /// Whether that connection has more input than the last wait took.
    pub fn has_more_input(&self, index: usize) -> bool {
        self.all[index].readable
    }

    fn take_events(&mut self, timeout: Duration) -> io::Result<()> {
        match self.poll.poll(&mut self.events, Some(timeout)) {
            Err(error) if error.kind() != ErrorKind::Interrupted => return Err(error),
            _ => {}
        }
        for event in &self.events {
            self.all[event.token().0].handle_event(event);
        }
        Ok(())
    }
}
