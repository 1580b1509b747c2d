//! Accepts connections from inside the process. The HTTP server uses it to become an ordinary client of the follower.

use std::io;
use std::net::SocketAddr;
use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::time::Duration;

use liana_model::Millis;
use liana_protocol::input_age::BACKLOG_DRAIN_TIME;
use mio::net::TcpStream;
use tokio::net::UnixStream;
use tokio::sync::SetOnce;
use tokio::time::timeout;

use super::mailbox::{Mailbox, NewClient, Origin};
use crate::metrics::Metrics;

/// The workers normally start within milliseconds. With a command's own timeout, this still fits in its 5 seconds.
const STARTUP_WAIT: Duration = Duration::from_millis(300);

/// Makes connections wait until the workers have started, as a listener's backlog does.
#[derive(Default)]
pub struct LocalAcceptor(SetOnce<(Arc<Mailbox>, Arc<Metrics>)>);

impl LocalAcceptor {
    pub(super) fn open(&self, worker: Arc<Mailbox>, metrics: Arc<Metrics>) {
        _ = self.0.set((worker, metrics));
    }

    /// Opens a socket pair, and hands one end to a worker. The worker only reads and writes its end, so it can treat
    /// that end as a TCP stream. `address` and `accepted_at` are those of the HTTP client's connection.
    pub async fn connect(&self, address: SocketAddr, accepted_at: Millis) -> io::Result<UnixStream> {
        let (worker, metrics) = timeout(STARTUP_WAIT, self.0.wait())
            .await
            .map_err(|_| io::Error::other("it is still starting"))?;
        let (ours, theirs) = UnixStream::pair()?;
        let theirs = TcpStream::from_std(OwnedFd::from(theirs.into_std()?).into());
        metrics.client_connections.inc();
        // The HTTP server does not say when its backlog was last empty.
        let opened_after = accepted_at.saturating_sub(BACKLOG_DRAIN_TIME);
        worker.send_client(NewClient { stream: theirs, origin: Origin::InProcess, address, opened_after });
        Ok(ours)
    }
}

#[cfg(test)]
mod tests {
    use liana_model::cluster::Role;

    use super::*;

    #[tokio::test]
    async fn a_request_that_comes_just_before_the_workers_start_is_not_refused() {
        let (acceptor, poll) = (LocalAcceptor::default(), mio::Poll::new().unwrap());
        let worker = Mailbox::new(poll.registry()).unwrap();
        let metrics = Arc::new(Metrics::new(&[Role::Follower]));
        let connect = acceptor.connect(([127, 0, 0, 1], 1).into(), 0);
        let (connection, ()) = tokio::join!(biased; connect, async { acceptor.open(worker, metrics) });
        connection.unwrap();
    }
}
