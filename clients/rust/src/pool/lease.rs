//! Keeps a write from being made long after it was sent, as when a proxy has held it for longer than its key lasts.
//!
//! A follower takes a connection's writes for only 45 seconds after its last `CLIENT LEASE`. The client sends nothing
//! between that command and its reply, so whatever follows it was sent after the follower had seen it. The client's
//! clocks only say when to renew the lease. If they are wrong, the follower closes the connection, and makes no write.

use std::ops::ControlFlow::{self, Break, Continue};
use std::pin::{Pin, pin};
use std::sync::Mutex;

use futures_util::FutureExt;
use futures_util::future::{BoxFuture, Shared};
use redis::RedisResult;
use tokio::task::unconstrained;

use super::dial::Connection;
use super::stopwatch::Stopwatch;
use super::timeouts::RENEW_LEASE_AFTER;

/// One `CLIENT LEASE`, which gives the time when it was asked for. Whoever waits for it drives it.
type Renewal = Shared<BoxFuture<'static, RedisResult<Stopwatch>>>;

/// The latest renewal on one connection.
///
/// The lock is never held across an `await`. A caller may stop polling its command, as a `select!` does while another
/// branch runs, and every write would then wait for it.
#[derive(Default)]
pub struct Lease(Mutex<Option<Renewal>>);

impl Lease {
    /// Runs `call` once the connection has a recent lease. Its first poll must put its command in the connection's queue.
    pub async fn run<F: Future>(&self, connection: &Connection, call: F) -> RedisResult<F::Output> {
        let mut call = pin!(call);
        loop {
            match self.start_or_renew(connection, call.as_mut()) {
                Break(Some(output)) => return Ok(output),
                Break(None) => return Ok(call.await),
                Continue(renewal) => renewal.await?,
            };
        }
    }

    /// Polls `call` for the first time, unless it must wait for a renewal.
    fn start_or_renew<F: Future>(
        &self,
        connection: &Connection,
        call: Pin<&mut F>,
    ) -> ControlFlow<Option<F::Output>, Renewal> {
        let mut latest = self.0.lock().expect("nothing panics while holding it");
        let renewal = latest.get_or_insert_with(|| renew(connection.clone()));
        match renewal.peek() {
            // The runtime might otherwise make the call yield before it has queued its command.
            Some(Ok(asked)) if asked.elapsed() <= RENEW_LEASE_AFTER => {
                return Break(unconstrained(call).now_or_never());
            }
            Some(_) => *renewal = renew(connection.clone()),
            None => {}
        }
        Continue(renewal.clone())
    }
}

fn renew(mut connection: Connection) -> Renewal {
    let renewal = async move {
        let asked = Stopwatch::start();
        // An older follower refuses the command, and takes writes without a lease.
        connection.call((&*redis::cmd("CLIENT").arg("LEASE")).into(), || ()).await?;
        Ok(asked)
    };
    renewal.boxed().shared()
}

#[cfg(test)]
mod tests {
    use std::pin::pin;
    use std::time::Duration;

    use futures_util::future::join_all;
    use futures_util::{FutureExt, join};
    use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
    use tokio::net::{TcpListener, TcpStream};
    use tokio::time::timeout;

    use super::super::stopwatch::tests::SUSPENDED;
    use super::super::*;

    /// The far end of a connection for writes, which replies when it is told to.
    struct Peer(BufReader<TcpStream>);

    impl Peer {
        /// Returns the last word of the next command.
        async fn take(&mut self) -> String {
            let mut lines = (&mut self.0).lines();
            let words: usize = lines.next_line().await.unwrap().unwrap()[1..].parse().unwrap();
            for _ in 1..2 * words {
                lines.next_line().await.unwrap();
            }
            lines.next_line().await.unwrap().unwrap()
        }

        async fn reply(&mut self) {
            self.0.write_all(b"+OK\r\n").await.unwrap();
        }

        async fn serve_until(&mut self, word: &str) {
            while self.take().await != word {
                self.reply().await;
            }
        }
    }

    async fn send(follower: &Follower, name: &str) -> Result<redis::Value> {
        follower.send(ConnectionKind::Writes, &redis::cmd(name), Duration::from_secs(60)).await
    }

    async fn connect() -> (Follower, Peer) {
        let (follower, listener) = listen().await;
        let peer = accept(&follower, &listener).await;
        (follower, peer)
    }

    async fn listen() -> (Follower, TcpListener) {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let config = Config::new(&listener.local_addr().unwrap().to_string());
        (Follower::new("fake".into(), Dialer::for_seeds(&config).unwrap().remove(0)), listener)
    }

    async fn accept(follower: &Follower, listener: &TcpListener) -> Peer {
        let accept = async {
            let mut peer = Peer(BufReader::new(listener.accept().await.unwrap().0));
            peer.serve_until("FIRST").await;
            peer.reply().await;
            peer
        };
        let (first, peer) = join!(send(follower, "FIRST"), accept);
        first.unwrap();
        peer
    }

    #[tokio::test]
    async fn a_caller_that_stops_polling_while_it_connects_holds_up_no_other() {
        let (follower, listener) = listen().await;
        let mut connecting = pin!(send(&follower, "CONNECTING"));
        assert!((&mut connecting).now_or_never().is_none());
        assert!(timeout(Duration::from_secs(20), accept(&follower, &listener)).await.is_ok());
    }

    /// A `select!` leaves its other futures like this while one branch runs, and so does a buffered stream.
    #[tokio::test]
    async fn a_command_that_its_caller_has_stopped_polling_holds_up_no_write() {
        let (follower, mut peer) = connect().await;
        let mut sent = pin!(send(&follower, "SENT"));
        assert!((&mut sent).now_or_never().is_none());
        SUSPENDED.set(Duration::from_secs(16));
        let mut renewing = pin!(send(&follower, "RENEWING"));
        assert!((&mut renewing).now_or_never().is_none());

        let serve = async {
            peer.serve_until("WRITE").await;
            peer.reply().await;
            std::future::pending().await
        };
        tokio::select! {
            written = send(&follower, "WRITE") => assert!(written.is_ok(), "{written:?}"),
            () = serve => {}
        }
    }

    #[tokio::test]
    async fn nothing_follows_a_lease_before_its_reply_however_many_commands_wait() {
        const MANY: usize = 10_000;
        let (follower, mut peer) = connect().await;
        let mut early = Vec::from_iter((0..MANY).map(|_| Box::pin(send(&follower, "EARLY"))));
        early.iter_mut().for_each(|command| assert!(command.now_or_never().is_none()));
        SUSPENDED.set(Duration::from_secs(16));
        assert!(send(&follower, "CANCELLED").now_or_never().is_none());

        let serve = async {
            peer.serve_until("LEASE").await;
            assert!(timeout(Duration::from_millis(200), peer.take()).await.is_err());
            peer.reply().await;
            peer.serve_until("LEASE").await;
            panic!("the lease was renewed twice");
        };
        tokio::select! {
            (early, late) = async { join!(join_all(early), send(&follower, "LATE")) } => {
                assert!(early.iter().all(Result::is_ok) && late.is_ok())
            }
            () = serve => {}
        }
    }
}
