//! A TCP socket or a Unix socket.

use std::fmt;
use std::io::{self, Read, Write};
use std::net::SocketAddr;
use std::path::PathBuf;

use mio::net::{TcpStream, UnixStream};
use mio::{Interest, Poll, Token};

use super::resolve;

#[derive(Clone)]
pub enum Address {
    Tcp(SocketAddr),
    Unix(PathBuf),
}

pub enum Socket {
    Tcp(TcpStream),
    Unix(UnixStream),
}

impl Address {
    /// Text with a slash is a path.
    pub fn parse(text: &str) -> anyhow::Result<Address> {
        if text.contains('/') { Ok(Address::Unix(text.into())) } else { resolve(text).map(Address::Tcp) }
    }
}

impl From<SocketAddr> for Address {
    fn from(address: SocketAddr) -> Address {
        Address::Tcp(address)
    }
}

impl fmt::Display for Address {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Address::Tcp(address) => address.fmt(out),
            Address::Unix(path) => path.display().fmt(out),
        }
    }
}

impl Socket {
    /// Begins to connect, and has `poll` watch the socket.
    pub fn connect(address: &Address, poll: &Poll, token: Token) -> io::Result<Socket> {
        match address {
            Address::Tcp(address) => {
                let mut socket = TcpStream::connect(*address)?;
                socket.set_nodelay(true)?;
                let interest = Interest::READABLE | Interest::WRITABLE;
                poll.registry().register(&mut socket, token, interest).map(|()| Socket::Tcp(socket))
            }
            Address::Unix(path) => {
                let mut socket = UnixStream::connect(path)?;
                // An interest in writing would make the server wake this thread whenever it reads a request.
                poll.registry()
                    .register(&mut socket, token, Interest::READABLE)
                    .map(|()| Socket::Unix(socket))
            }
        }
    }
}

impl Read for Socket {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        match self {
            Socket::Tcp(socket) => socket.read(buffer),
            Socket::Unix(socket) => socket.read(buffer),
        }
    }
}

impl Write for Socket {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        match self {
            Socket::Tcp(socket) => socket.write(bytes),
            Socket::Unix(socket) => socket.write(bytes),
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
