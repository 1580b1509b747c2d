//! One serving thread: a task for each socket and each timer, all of which drive one [`Relay`].
//!
//! Tasks run in the order in which they were woken. So every client whose command has arrived puts it in a link's
//! buffer before that link's task sends the buffer, and batches grow with the load even when nothing is delayed. While the
//! thread gathers, most clients' tasks lend their sockets to [the sweep](sweep).

mod client;
mod socket;
mod sweep;
mod wire;

use std::cell::{RefCell, RefMut};
use std::future::poll_fn;
use std::io;
use std::rc::Rc;
use std::sync::Arc;
use std::task::Poll;
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use liana_client::Discovery;
use liana_client::hedging::TICK;
use liana_client::timeouts::{ANSWER_WITHIN, CONNECT_WITHIN};
use liana_security::Credentials;
use tokio::sync::mpsc::{UnboundedReceiver, unbounded_channel};
use tokio::sync::watch;
use tokio::task::{JoinSet, LocalSet, spawn_local};
use tokio::time::{sleep, sleep_until, timeout};
use tokio_rustls::TlsAcceptor;

pub use self::socket::Socket;
use self::sweep::{Alarm, Sweep};
use crate::metrics::Metrics;
use crate::port::Sleeper;
use crate::relay::{Relay, UPKEEP_EVERY};
use crate::strangers::{Eviction, Stranger};
use crate::upstream::gathering::Gathering;
use crate::upstream::{Chore, Failure, LinkId, LinkTypes, Upstream};

const READ_BYTES: usize = 64 << 10;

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
    sweep: RefCell<Sweep>,
}

/// Starts a thread that serves the `sockets`. Once their sender is dropped, it drains and ends.
pub fn spawn(
    number: u16,
    settings: Settings,
    sockets: UnboundedReceiver<Accepted>,
) -> io::Result<JoinHandle<()>> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let poll = {
        let _inside = runtime.enter();
        Sweep::poll()?
    };
    let serve = move || LocalSet::new().block_on(&runtime, serve(number, settings, poll, sockets));
    std::thread::Builder::new().name(format!("proxy-{number}")).spawn(serve)
}

async fn serve(
    number: u16,
    settings: Settings,
    (poll, alarm): (mio::Poll, Alarm),
    mut sockets: UnboundedReceiver<Accepted>,
) {
    let (chores, to_do) = unbounded_channel();
    let Settings { discovery, link_types, credentials, metrics, memory, tick, .. } = &settings;
    let mut upstream = Upstream::new(
        discovery.directory(),
        credentials.password.as_deref(),
        chores,
        Gathering::new(*tick),
        *memory,
        metrics.clone(),
    );
    upstream.link_types = link_types.borrow().clone();
    upstream.now = liana_os::steady();
    let worker = Rc::new(Worker {
        relay: Relay::new(number, upstream).into(),
        settings,
        scratch: vec![0; READ_BYTES].into(),
        sweep: Sweep::new(poll).into(),
    });
    spawn_local(worker.clone().do_chores(to_do));
    spawn_local(worker.clone().keep_up());
    spawn_local(worker.clone().serve_swept());
    spawn_local(worker.clone().watch_swept(alarm));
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
                link.port.sleeper = None;
                if !link.is_gathering && link.port.send(&mut socket, context)? {
                    self.settings.metrics.batches.inc();
                }
                let before = link.port.input.len();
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
                    link.port.sleeper = Some(Sleeper::Task(context.waker().clone()));
                    return Poll::Pending;
                }
                tick = None;
                let received = link.port.input.len() - before;
                relay.take_replies(id, received);
            }
            Poll::Ready(Ok(()))
        })
        .await
    }
}
