//! `liana proxy`, which runs beside an application as mcrouter does. To a stock Redis client it is a follower. Behind
//! that, it puts the commands of all its clients on a few pipelined connections to the region's followers.
//!
//! ```text
//!  client --> Connection --+-- reads, split by id ---> the user's link for reads to each id's owner
//!  client --> Connection   +-- writes and blocks ----> the user's link for writes to one follower
//!    ...                   +-- any other command ----> a private link of this connection
//! ```
//!
//! A *connection* is a client's socket, and a *link* is a socket to a follower. Each thread has its own of both, in a
//! [`Relay`](relay::Relay), so a command takes no lock. Commands and replies are copied as bytes, and never decoded
//! into values.
//!
//! The grammar is [the followers' own](liana_protocol::resp::Outline). Discovery, [routing](liana_client::routing),
//! [hedging](liana_client::hedging) and their timeouts are the Rust client's. This crate adds [gathering](upstream::gathering), and
//! what makes many followers look like one connection:
//!
//! | What a connection is promised | Where |
//! |---|---|
//! | Replies in order, each within five seconds | [`connection`] |
//! | Large replies and wide plans wait their turn, and are not refused | [`connection::room`], [`budget`] |
//! | No going back | [`upstream::floors`] |
//! | No part of a bulk load | [`connection::bulk_loads`] |
//! | Its own writes | [`connection::own_writes`] |
//! | Writes in order, and at most once | [`connection::ordered`] |
//! | A read of the feed outlives its follower | [`connection::feed_reads`] |
//! | Its own user's rights, and no other's | [`connection::login`] |

#![allow(rustdoc::private_intra_doc_links)]

mod budget;
mod connection;
#[doc(hidden)]
pub mod in_memory;
mod listener;
mod metrics;
mod port;
mod prefetch;
mod relay;
mod strangers;
#[cfg(test)]
mod tests;
mod unix_socket;
mod upstream;
mod worker;

use std::net::IpAddr;
use std::path::PathBuf;

use anyhow::{Result, ensure};
use bytesize::ByteSize;
use liana_admin::ConnectArgs;

/// Room for the largest command, which is held twice.
const LEAST_MEMORY_OF_THREAD: ByteSize = ByteSize::mib(32);
const DEFAULT_MEMORY_OF_THREAD: ByteSize = ByteSize::mib(512);

/// The flags of `liana proxy`.
#[derive(clap::Args)]
pub struct Args {
    /// The port for clients
    #[arg(long)]
    port: u16,
    /// Listen on this address. Beyond loopback, this needs --tls-cert or --insecure
    #[arg(long, value_name = "IP", default_value = "127.0.0.1")]
    bind: IpAddr,
    /// Also take clients on a Unix socket at this path, which costs them and the proxy less CPU. It has no TLS
    #[arg(long, value_name = "PATH")]
    socket: Option<PathBuf>,
    /// Serve /metrics and /ready at this address, such as 0.0.0.0:7390. If the cluster has passwords, /metrics needs the one in LIANA_METRICS_PASSWORD
    #[arg(long, value_name = "IP:PORT")]
    http: Option<std::net::SocketAddr>,
    /// Make clients use TLS, and show them the certificate chain in this PEM file
    #[arg(long, value_name = "FILE", requires = "tls_key")]
    tls_cert: Option<PathBuf>,
    /// The private key of that certificate, in a PEM file
    #[arg(long, value_name = "FILE", requires = "tls_cert")]
    tls_key: Option<PathBuf>,
    /// Allow listening beyond loopback without TLS, or for a cluster that needs no password
    #[arg(long)]
    insecure: bool,
    /// The number of serving threads. Each gathers by itself, so use no more than the load needs
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..=256))]
    threads: u16,
    /// Under load, reads wait for a common tick, which comes this many milliseconds apart. 0 turns that off [default: 0.22 for each
    /// follower, from 1 to 5, or to 6 for plans]
    #[arg(long, value_name = "MS", value_parser = clap::value_parser!(u8).range(0..=8))]
    gather_ms: Option<u8>,
    /// The memory for commands and replies. Above it, the largest connections are closed [default: 512MiB for each thread]
    #[arg(long, value_name = "SIZE")]
    memory: Option<ByteSize>,
    /// The maximum number of client connections. Further connections are refused
    #[arg(long, value_name = "N", default_value_t = 10_000, value_parser = clap::value_parser!(u32).range(1..=1_000_000))]
    max_clients: u32,
    #[command(flatten)]
    connect: ConnectArgs,
}

impl Args {
    fn memory_of_thread(&self) -> ByteSize {
        self.memory.map_or(DEFAULT_MEMORY_OF_THREAD, |all| ByteSize(all.as_u64() / u64::from(self.threads)))
    }
}

/// Serves until SIGTERM or SIGINT, and then answers the commands that it has received.
pub fn run(args: Args) -> Result<()> {
    ensure!(
        args.memory_of_thread() >= LEAST_MEMORY_OF_THREAD,
        "--memory must be at least {LEAST_MEMORY_OF_THREAD} for each thread"
    );
    let (config, credentials) = args.connect.settings()?;
    // A follower without keys takes any password. It has no TLS either, so links that insist on TLS never reach one.
    let is_protected = args.tls_cert.is_some() && credentials.tls.is_some() && credentials.password.is_some();
    ensure!(
        args.bind.is_loopback() || is_protected || args.insecure,
        "listening on {} needs --tls-cert and a cluster with keys, or else --insecure",
        args.bind
    );
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    runtime.block_on(listener::serve(&args, config, credentials))
}
