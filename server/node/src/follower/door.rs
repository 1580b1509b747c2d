//! The way in for a client inside the process, which is what the HTTP interface is.

use std::io;
use std::os::fd::OwnedFd;
use std::sync::{Arc, OnceLock};

use mio::net::TcpStream;
use tokio::net::UnixStream;

use super::mail::{Mailbox, NewClient, Origin};
use crate::metrics::Metrics;

/// It is shut until the workers have started.
#[derive(Default)]
pub struct Door(OnceLock<(Arc<Mailbox>, Arc<Metrics>)>);

impl Door {
    pub(super) fn open(&self, worker: Arc<Mailbox>, metrics: Arc<Metrics>) {
        _ = self.0.set((worker, metrics));
    }

    /// Hands a worker one end of a socket pair. Workers only read and write, so it passes for TCP.
    pub fn connect(&self) -> io::Result<UnixStream> {
        let (worker, metrics) = self.0.get().ok_or_else(|| io::Error::other("it is still starting"))?;
        let (ours, theirs) = UnixStream::pair()?;
        let theirs = TcpStream::from_std(OwnedFd::from(theirs.into_std()?).into());
        metrics.client_connections.inc();
        worker.send_client(NewClient { stream: theirs, origin: Origin::Inside });
        Ok(ours)
    }
}
