//! Pipelined connections, and the protocols that are spoken on them.

mod pipes;
pub mod postgres;
pub mod resp;

use std::net::{SocketAddr, ToSocketAddrs};

use anyhow::Context;

pub use pipes::{Pipe, Pipes};

pub fn resolve(address: &str) -> anyhow::Result<SocketAddr> {
    let found = address.to_socket_addrs().ok().and_then(|mut found| found.next());
    found.with_context(|| format!("cannot resolve {address}; it should be host:port"))
}
