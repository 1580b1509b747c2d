//! Accepts connections from inside the process. The HTTP server uses it to become an ordinary client of the follower.

use std::io;
use std::net::SocketAddr;
use std::os::fd::OwnedFd;
use std::sync::{Arc, OnceLock};

use liana_model::Millis;
use mio::net::TcpStream;
use tokio::net::UnixStream;

use super::mailbox::{Mailbox, NewClient, Origin};
use crate::metrics::Metrics;

/// Refuses connections until the workers have started.
#[derive(Default)]
pub struct LocalAcceptor(OnceLock<(Arc<Mailbox>, Arc<Metrics>)>);

impl LocalAcceptor {
    pub(super) fn open(&self, worker: Arc<Mailbox>, metrics: Arc<Metrics>) {
        _ = self.0.set((worker, metrics));
    }

    /// Opens a socket pair, and hands one end to a worker. The worker only reads and writes its end, so it can treat
    /// that end as a TCP stream. `address` and `accepted_at` are those of the HTTP client's connection.
    pub fn connect(&self, address: SocketAddr, accepted_at: Millis) -> io::Result<UnixStream> {
        let (worker, metrics) = self.0.get().ok_or_else(|| io::Error::other("it is still starting"))?;
        let (ours, theirs) = UnixStream::pair()?;
        let theirs = TcpStream::from_std(OwnedFd::from(theirs.into_std()?).into());
        metrics.client_connections.inc();
        worker.send_client(NewClient { stream: theirs, origin: Origin::InProcess, address, accepted_at });
        Ok(ours)
    }
}
