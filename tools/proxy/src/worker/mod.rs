//! One serving thread: a task for each socket and each timer, all of which drive one [`Relay`].
//!
//! Tasks run in the order in which they were woken. So every client whose command has arrived puts it in a link's
//! buffer before that link's task sends the buffer, and batches grow with the load even when nothing is delayed.

mod socket;

use std::cell::{RefCell, RefMut};
use std::future::poll_fn;
use std::io;
use std::pin::Pin;
use std::rc::Rc;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use liana_client::Discovery;
use liana_client::hedging::TICK;
use liana_client::timeouts::{ANSWER_WITHIN, CONNECT_WITHIN};
use liana_protocol::send_times::RECEIVE_BUFFER_BYTES;
use liana_security::Credentials;
use tokio::io::AsyncWriteExt;
use tokio::net::{TcpStream, UnixStream};
use tokio::sync::mpsc::{UnboundedReceiver, unbounded_channel};
use tokio::sync::watch;
use tokio::task::{JoinSet, LocalSet, spawn_local};
use tokio::time::{sleep, sleep_until, timeout};
use tokio_rustls::TlsAcceptor;

use self::socket::ClientSocket;
pub use self::socket::Socket;
use crate::connection::ConnectionId;
use crate::metrics::Metrics;
use crate::relay::{Relay, UPKEEP_EVERY};
use crate::strangers::{Eviction, Stranger};
use crate::upstream::gathering::Gathering;
use crate::upstream::{Chore, Failure, LinkId, LinkTypes, Upstream};

const READ_BYTES: usize = 64 << 10;
/// How long a client's input is discarded after its last reply. Closing a socket that has unread input resets it, which
/// can destroy replies on their way.
const LINGER: Duration = Duration::from_millis(500);

#[derive(Clone)]
pub struct Settings {
    pub discovery: Discovery,
    pub link_types: watch::Receiver<Arc<LinkTypes>>,
    pub credentials: Credentials,
    /// For the clients' side.
    pub tls: Option<TlsAcceptor>,
    pub memory: usize,
    /// The tick for gathering, if the operator has chosen one.
    pub tick: Option<Duration>,
    pub metrics: Metrics,
}

pub struct Accepted {
    pub socket: Socket,
    /// `None` if clients need neither TLS nor a password.
    pub stranger: Option<(Stranger, Eviction)>,
}

struct Worker {
    settings: Settings,
    relay: RefCell<Relay>,
    scratch: RefCell<Vec<u8>>,
}

/// Starts a thread that serves the `sockets`. Once their sender is dropped, it drains and ends.
pub fn spawn(
    number: u16,
    settings: Settings,
    sockets: UnboundedReceiver<Accepted>,
) -> io::Result<JoinHandle<()>> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let serve = move || LocalSet::new().block_on(&runtime, serve(number, settings, sockets));
    std::thread::Builder::new().name(format!("proxy-{number}")).spawn(serve)
}

async fn serve(number: u16, settings: Settings, mut sockets: UnboundedReceiver<Accepted>) {
    let (chores, to_do) = unbounded_channel();
    let Settings { discovery, link_types, credentials, metrics, memory, tick, .. } = &settings;
    let mut upstream = Upstream::new(
        discovery.directory(),
        credentials.password.as_deref(),
        chores,
        Gathering::new(*tick),
        metrics.clone(),
    );
    upstream.link_types = link_types.borrow().clone();
    upstream.now = liana_os::steady();
    let worker = Rc::new(Worker {
        relay: Relay::new(number, upstream, *memory).into(),
        settings,
        scratch: vec![0; READ_BYTES].into(),
    });
    spawn_local(worker.clone().do_chores(to_do));
    spawn_local(worker.clone().keep_up());
    let mut clients = JoinSet::new();
    loop {
        tokio::select! {
            socket = sockets.recv() => match socket {
                Some(socket) => _ = clients.spawn_local(worker.clone().welcome(socket)),
                None => break,
            },
            Some(_) = clients.join_next() => worker.settings.metrics.clients.dec(),
        }
    }
    worker.relay().drain();
    _ = timeout(ANSWER_WITHIN, clients.join_all()).await;
}

impl Worker {
    fn relay(&self) -> RefMut<'_, Relay> {
        let mut relay = self.relay.borrow_mut();
        relay.set_time(liana_os::steady());
        relay
    }

    async fn keep_up(self: Rc<Self>) {
        loop {
            sleep(Duration::from_millis(UPKEEP_EVERY)).await;
            let mut relay = self.relay();
            relay.upstream.link_types = self.settings.link_types.borrow().clone();
            relay.keep_up(self.settings.discovery.directory());
        }
    }

    async fn do_chores(self: Rc<Self>, mut chores: UnboundedReceiver<Chore>) {
        while let Some(chore) = chores.recv().await {
            spawn_local(self.clone().do_chore(chore));
        }
    }

    async fn do_chore(self: Rc<Self>, chore: Chore) {
        match chore {
            Chore::Dial(id, address) => {
                if let Err(error) = Box::pin(self.serve_link(id, &address)).await {
                    self.relay().fail_link(id, Failure::Broken(error.to_string()));
                }
            }
            Chore::Tick => self.tick().await,
            Chore::Monitor => loop {
                sleep(TICK).await;
                if !self.relay().hedge() {
                    return;
                }
            },
        }
    }

    async fn tick(&self) {
        let mut due = Instant::now();
        loop {
            let Some(period) = self.relay().upstream.tick() else { break };
            // Timers fire up to a millisecond late, which must not add up. Nor is a missed tick made up for.
            due = (due + period).max(Instant::now());
            sleep_until(due.into()).await;
        }
    }

    async fn serve_link(&self, id: LinkId, address: &str) -> io::Result<()> {
        let mut socket = timeout(CONNECT_WITHIN, self.settings.credentials.dial(address)).await??;
        let mut tick = None;
        poll_fn(|context| {
            let relay = &mut *self.relay();
            while let Some(link) = relay.upstream.links.get_mut(id) {
                link.port.waker = None;
                if !link.is_gathering && link.port.send(&mut socket, context)? {
                    self.settings.metrics.batches.inc();
                }
                if !link.port.receive(&mut socket, context, &mut self.scratch.borrow_mut())? {
                    if link.doubt.is_raised()
                        && tick.get_or_insert_with(|| Box::pin(sleep(TICK))).as_mut().poll(context).is_ready()
                    {
                        if link.doubt.tick() {
                            return Poll::Ready(Err(io::Error::other("it has died while it was idle")));
                        }
                        tick = None;
                        continue;
                    }
                    link.port.waker = Some(context.waker().clone());
                    return Poll::Pending;
                }
                tick = None;
                relay.take_replies(id);
            }
            Poll::Ready(Ok(()))
        })
        .await
    }

    async fn welcome(self: Rc<Self>, Accepted { socket, stranger }: Accepted) -> io::Result<()> {
        match socket {
            Socket::Tcp(socket) => {
                socket.set_nodelay(true)?;
                liana_os::close_if_unreachable(&socket);
                rustix::net::sockopt::set_socket_recv_buffer_size(&socket, RECEIVE_BUFFER_BYTES)?;
                let socket = TcpStream::from_std(socket)?;
                self.admit(stranger, |id| self.serve_socket(id, socket)).await
            }
            Socket::Unix(socket) => {
                let socket = UnixStream::from_std(socket)?;
                self.admit(stranger, |id| self.serve_client(id, socket)).await
            }
        }
    }

    async fn admit<F: Future<Output = io::Result<()>>>(
        &self,
        stranger: Option<(Stranger, Eviction)>,
        serve: impl FnOnce(ConnectionId) -> F,
    ) -> io::Result<()> {
        let (stranger, eviction) = stranger.unzip();
        let id = self.relay().add_connection(stranger);
        tokio::select! {
            biased;
            Some(()) = async { eviction?.await.ok() } => {
                self.relay().evict(id, "no_login");
                Ok(())
            }
            outcome = serve(id) => outcome,
        }
    }

    async fn serve_socket(&self, id: ConnectionId, socket: TcpStream) -> io::Result<()> {
        let Some(tls) = &self.settings.tls else { return self.serve_client(id, socket).await };
        // Boxing keeps the state of TLS out of every other client's task.
        Box::pin(async {
            let socket = self.shake_hands(id, tls, socket).await;
            self.serve_client(id, socket.inspect_err(|_| self.relay().remove_connection(id))?).await
        })
        .await
    }

    /// Fails as soon as the relay closes the connection, for its memory or for taking too long.
    async fn shake_hands(
        &self,
        id: ConnectionId,
        tls: &TlsAcceptor,
        socket: TcpStream,
    ) -> io::Result<impl ClientSocket> {
        let mut handshake = Box::new(socket::accept(tls, socket));
        poll_fn(|context| {
            let relay = &mut *self.relay();
            let connection = relay.connections.get_mut(id).ok_or(io::ErrorKind::ConnectionAborted)?;
            let outcome = Pin::new(&mut handshake).poll(context);
            connection.is_shaking_hands = outcome.is_pending();
            connection.port.waker = Some(context.waker().clone());
            let growth = connection.port.set_tls_bytes(handshake.get_ref().map_or(0, socket::tls_bytes));
            relay.note_growth(growth);
            outcome.map_ok(Box::new)
        })
        .await
    }

    async fn serve_client(&self, id: ConnectionId, mut socket: impl ClientSocket) -> io::Result<()> {
        let outcome = poll_fn(|context| self.poll_client(id, &mut socket, context)).await;
        self.relay().remove_connection(id);
        outcome?;
        let linger = async {
            socket.shutdown().await?;
            tokio::io::copy(&mut socket.into_raw_input(), &mut tokio::io::sink()).await
        };
        timeout(LINGER, linger).await?.map(drop)
    }

    fn poll_client(
        &self,
        id: ConnectionId,
        socket: &mut impl ClientSocket,
        context: &mut Context,
    ) -> Poll<io::Result<()>> {
        let relay = &mut *self.relay();
        let mut turn = 0;
        while let Some(connection) = relay.connections.get_mut(id) {
            connection.port.waker = None;
            let before = connection.port.input.len();
            let is_listening = connection.wants_input();
            let has_news = is_listening
                && socket.receive(&mut connection.port, context, &mut self.scratch.borrow_mut())?;
            let received = connection.port.input.len() - before;
            // A command's time must not be from before a freeze that it has waited through.
            if has_news {
                relay.set_time(liana_os::steady());
            }
            let Some(connection) = relay.connections.get_mut(id) else { break };
            let from_backlog = connection.take_input(
                received,
                is_listening && !has_news,
                &mut relay.read,
                &mut relay.upstream,
            );
            let has_more = connection.can_take_backlog();
            let has_made_room = connection.port.send(socket, context)? && connection.note_sent();
            if connection.is_finished() {
                break;
            }
            let growth = received + connection.port.set_tls_bytes(socket.bytes());
            // A socket that has not been asked for input would not wake this task.
            let has_resumed = !is_listening && connection.wants_input();
            if !has_news && !has_made_room && !has_resumed && !has_more {
                connection.port.waker = Some(context.waker().clone());
                relay.note_growth(growth);
                return Poll::Pending;
            }
            relay.note_growth(growth);
            turn += received + from_backlog;
            if turn >= READ_BYTES {
                context.waker().wake_by_ref();
                return Poll::Pending;
            }
        }
        Poll::Ready(Ok(()))
    }
}
