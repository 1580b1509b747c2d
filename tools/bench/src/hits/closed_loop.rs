//! A closed loop: each connection keeps a fixed number of requests in flight.

use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{bail, ensure};
use liana_protocol::resp::{Parsed, ReplyReader, Unreadable};

use crate::net::ConnectionPool;

#[derive(Clone, Copy)]
pub struct ClosedLoop {
    pub address: SocketAddr,
    pub connections: usize,
    pub in_flight: usize,
}

impl ClosedLoop {
    /// Runs until nothing is in flight and nothing is left to send. `next_request` appends the next request and returns its
    /// tag, or `None` if there is no request for now. `read_reply` reads one reply.
    pub fn run<T>(
        self,
        mut next_request: impl FnMut(&mut Vec<u8>) -> Option<T>,
        mut read_reply: impl FnMut(&T, &mut ReplyReader) -> Parsed<()>,
    ) -> anyhow::Result<()> {
        let mut pool = ConnectionPool::open(std::iter::repeat_n(self.address, self.connections))?;
        let mut request = Vec::new();
        loop {
            for connection in &mut pool.all {
                ensure!(connection.is_up(), "{} closed a connection, or fell silent", self.address);
                while let Some((tag, bytes)) = connection.reply() {
                    let mut reader = ReplyReader::new(bytes);
                    match read_reply(tag, &mut reader) {
                        Ok(()) => connection.consume(reader.consumed()),
                        Err(Unreadable::Incomplete) => break,
                        Err(Unreadable::Malformed) => bail!(Unreadable::describe(bytes)),
                    }
                }
                while connection.in_flight() < self.in_flight
                    && let Some(tag) = next_request(&mut request)
                {
                    connection.request(tag).append(&mut request);
                }
            }
            if pool.all.iter().all(|connection| connection.in_flight() == 0) {
                return Ok(());
            }
            pool.send();
            pool.wait(Duration::from_millis(10))?;
        }
    }
}
