//! A closed loop: each connection keeps a fixed number of requests in flight.

use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{bail, ensure};

use crate::net::Pipes;
use crate::net::resp::{Parsed, Reader, Unreadable};

#[derive(Clone, Copy)]
pub struct Pump {
    pub address: SocketAddr,
    pub connections: usize,
    pub in_flight: usize,
}

impl Pump {
    /// `ask` appends the next request and returns its tag, or nothing when there is none for now.
    /// `take` reads a reply. The loop ends when nothing is in flight and there is nothing to ask.
    pub fn run<T>(
        self,
        mut ask: impl FnMut(&mut Vec<u8>) -> Option<T>,
        mut take: impl FnMut(&T, &mut Reader) -> Parsed<()>,
    ) -> anyhow::Result<()> {
        let mut pipes = Pipes::open(std::iter::repeat_n(self.address, self.connections))?;
        let mut request = Vec::new();
        loop {
            for pipe in &mut pipes.all {
                ensure!(pipe.is_up(), "{} closed a connection, or fell silent", self.address);
                while let Some((tag, bytes)) = pipe.reply() {
                    let mut reader = Reader::new(bytes);
                    match take(tag, &mut reader) {
                        Ok(()) => pipe.consume(reader.at),
                        Err(Unreadable::Incomplete) => break,
                        Err(Unreadable::Malformed) => bail!(Unreadable::describe(bytes)),
                    }
                }
                while pipe.in_flight() < self.in_flight
                    && let Some(tag) = ask(&mut request)
                {
                    pipe.request(tag).append(&mut request);
                }
            }
            if pipes.all.iter().all(|pipe| pipe.in_flight() == 0) {
                return Ok(());
            }
            pipes.send();
            pipes.wait(Duration::from_millis(10))?;
        }
    }
}
