//! The process: it starts the threads, deals them the clients in turn, and stops them on a signal.

use std::io::{self, Write};
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use liana_client::timeouts::{CONNECT_WITHIN, DISCOVER_EVERY};
use liana_client::{Config, Discovery};
use liana_security::Credentials;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use rustls::ServerConfig;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio::net::{TcpListener, TcpSocket};
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;

use crate::Args;
use crate::metrics::Metrics;
use crate::strangers::Strangers;
use crate::unix_socket::UnixSocket;
use crate::upstream::LinkTypes;
use crate::worker::{self, Accepted, Settings, Socket};

/// An application's pool opens all of its connections at once.
const BACKLOG: u32 = 4096;
const PAUSE_AFTER_FAILED_ACCEPT: Duration = Duration::from_millis(100);

pub async fn serve(args: &Args, config: Config, credentials: Credentials) -> Result<()> {
    let limit = getrlimit(Resource::Nofile);
    _ = setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit });
    let metrics = Metrics::new()?;
    let discovery = Discovery::start(config).await?;
    let (latest_types, mut link_types) = watch::channel(Arc::default());
    tokio::spawn(watch_link_types(discovery.clone(), latest_types));
    // The list only saves work, so the proxy starts without it if the catalog cannot be reached.
    _ = timeout(CONNECT_WITHIN, link_types.changed()).await;
    let settings = Settings {
        discovery,
        link_types,
        credentials,
        tls: args.tls_cert.as_deref().zip(args.tls_key.as_deref()).map(acceptor).transpose()?,
        memory: args.memory_of_thread().as_u64().try_into()?,
        tick: args.gather_ms.map(|ms| Duration::from_millis(ms.into())),
        metrics: metrics.clone(),
    };
    let listener = listen(SocketAddr::new(args.bind, args.port))?;
    let mut unix_socket = None;
    if let Some(path) = &args.socket {
        let listening = UnixSocket::listen(path, BACKLOG).await;
        unix_socket = Some(listening.with_context(|| format!("cannot listen on {}", path.display()))?);
    }
    if let Some(address) = args.http {
        tokio::spawn(
            axum::serve(listen(address)?, metrics.router(&args.connect.settings()?.1)).into_future(),
        );
    }
    let (mut terminate, mut interrupt) = (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
    let (mut inboxes, mut threads) = (Vec::new(), Vec::new());
    for number in 0..args.threads {
        let (inbox, sockets) = unbounded_channel();
        inboxes.push(inbox);
        threads.push(worker::spawn(number, settings.clone(), sockets)?);
    }
    let ready =
        format!("ready: a proxy for {} on {}", settings.discovery.directory().region, listener.local_addr()?);
    // Standard output may be stalled or closed.
    std::thread::spawn(move || writeln!(std::io::stdout(), "{ready}"));
    let strangers =
        (settings.tls.is_some() || settings.credentials.password.is_some()).then(Strangers::default);
    tokio::select! {
        () = deal(listener, unix_socket, inboxes, args.max_clients, strangers, &metrics) => {}
        _ = terminate.recv() => {}
        _ = interrupt.recv() => {}
    }
    tracing::info!("answering the commands that have arrived, and then stopping");
    threads.into_iter().try_for_each(|thread| thread.join().map_err(|_| anyhow!("a thread has panicked")))
}

async fn watch_link_types(discovery: Discovery, latest: watch::Sender<Arc<LinkTypes>>) {
    loop {
        match discovery.link_types().await {
            Ok(names) => {
                _ = latest.send(Arc::new(names.iter().map(|name| (name.as_bytes().into(), ())).collect()))
            }
            Err(error) => tracing::warn!("cannot list the link types: {error}"),
        }
        sleep(DISCOVER_EVERY).await;
    }
}

/// Dropping this closes the inboxes, which tells the threads to drain.
async fn deal(
    listener: TcpListener,
    unix_socket: Option<UnixSocket>,
    inboxes: Vec<UnboundedSender<Accepted>>,
    max_clients: u32,
    strangers: Option<Strangers>,
    metrics: &Metrics,
) {
    let finds_room =
        || metrics.clients.get() < max_clients.into() || strangers.as_ref().is_some_and(Strangers::evict);
    for inbox in inboxes.iter().cycle() {
        match accept(&listener, unix_socket.as_ref()).await {
            Ok((socket, from)) if finds_room() => {
                metrics.clients.inc();
                _ = inbox.send(Accepted { socket, stranger: strangers.as_ref().map(|all| all.add(from)) });
            }
            Ok((socket, _)) => {
                metrics.closed_clients.with_label_values(&["max_clients"]).inc();
                socket.refuse(b"-ERR max number of clients reached\r\n");
            }
            Err(error) => {
                tracing::warn!("cannot accept a client: {error}");
                sleep(PAUSE_AFTER_FAILED_ACCEPT).await;
            }
        }
    }
}

async fn accept(listener: &TcpListener, unix_socket: Option<&UnixSocket>) -> io::Result<(Socket, IpAddr)> {
    tokio::select! {
        accepted = listener.accept() => {
            let (socket, from) = accepted?;
            Ok((Socket::Tcp(socket.into_std()?), from.ip()))
        }
        Some(accepted) = async { Some(unix_socket?.listener.accept().await) } => {
            Ok((Socket::Unix(accepted?.0.into_std()?), Ipv4Addr::LOCALHOST.into()))
        }
    }
}

fn listen(address: SocketAddr) -> Result<TcpListener> {
    let address = liana_http::usable_address(address);
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    let listener = socket.bind(address).and_then(|()| socket.listen(BACKLOG));
    listener.with_context(|| format!("cannot listen on {address}"))
}

fn acceptor((chain, key): (&Path, &Path)) -> Result<TlsAcceptor> {
    let unreadable = |path: &Path| format!("cannot read {}", path.display());
    let certificates = CertificateDer::pem_file_iter(chain).and_then(Iterator::collect);
    let config = ServerConfig::builder_with_provider(rustls::crypto::aws_lc_rs::default_provider().into())
        .with_safe_default_protocol_versions()?
        .with_no_client_auth()
        .with_single_cert(
            certificates.with_context(|| unreadable(chain))?,
            PrivateKeyDer::from_pem_file(key).with_context(|| unreadable(key))?,
        )
        .context("--tls-cert and --tls-key are not a certificate and its key")?;
    Ok(Arc::new(config).into())
}
