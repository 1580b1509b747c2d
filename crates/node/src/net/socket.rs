//! A non-blocking connection that remembers what it is ready for, and so makes no call in vain.

use std::io::{self, ErrorKind, Read, Write};

use mio::event::Event;
use mio::net::TcpStream;
use mio::{Interest, Registry, Token};

/// The size of a thread's buffer for reading, and so the most that one socket is read in one turn.
pub const SCRATCH: usize = 256 << 10;

pub struct Socket {
    stream: TcpStream,
    readable: bool,
    writable: bool,
    /// The other end has hung up, so a short read is no longer the last.
    hung_up: bool,
}

impl Socket {
    pub fn register(mut stream: TcpStream, registry: &Registry, token: Token) -> io::Result<Socket> {
        // It fails on a socket pair, which has no delay to turn off.
        _ = stream.set_nodelay(true);
        registry.register(&mut stream, token, Interest::READABLE | Interest::WRITABLE)?;
        Ok(Socket { stream, readable: false, writable: false, hung_up: false })
    }

    pub fn note(&mut self, event: &Event) {
        self.hung_up |= event.is_read_closed() || event.is_error();
        self.readable |= event.is_readable() || self.hung_up;
        self.writable |= event.is_writable() || event.is_error();
    }

    pub fn is_readable(&self) -> bool {
        self.readable
    }

    /// Returns no bytes if there are none for now, and [`ErrorKind::UnexpectedEof`] at the end.
    pub fn read<'a>(&mut self, scratch: &'a mut [u8]) -> io::Result<&'a [u8]> {
        if !self.readable {
            return Ok(&[]);
        }
        let count = match self.stream.read(scratch) {
            Ok(0) => return Err(ErrorKind::UnexpectedEof.into()),
            Err(error) if error.kind() == ErrorKind::Interrupted => return Ok(&[]),
            Err(error) if error.kind() == ErrorKind::WouldBlock => 0,
            other => other?,
        };
        self.readable = count == scratch.len() || (self.hung_up && count > 0);
        Ok(&scratch[..count])
    }

    /// Returns how many bytes went. If not all, an event will say when more can.
    pub fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let mut sent = 0;
        while self.writable && sent < bytes.len() {
            match self.stream.write(&bytes[sent..]) {
                Ok(count) => sent += count,
                Err(error) if error.kind() == ErrorKind::WouldBlock => self.writable = false,
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                Err(error) => return Err(error),
            }
        }
        Ok(sent)
    }
}
