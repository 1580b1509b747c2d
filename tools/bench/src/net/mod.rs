//! Pipelined connections, and as much of PostgreSQL's protocol as the comparison needs. RESP is in
//! [`liana_protocol::resp`].

mod call;
mod connection;
mod pool;
pub mod postgres;
mod socket;

use std::net::{SocketAddr, ToSocketAddrs};

use anyhow::Context;

pub use call::call;
pub use connection::Connection;
pub use pool::ConnectionPool;
pub use socket::Address;

pub fn resolve(address: &str) -> anyhow::Result<SocketAddr> {
    let found = address.to_socket_addrs().ok().and_then(|mut found| found.next());
    found.with_context(|| format!("cannot resolve {address}; it should be host:port"))
}
