//! Accepts HTTP connections, within the node's limits, and over TLS if the node has a certificate.

use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::Poll;
use std::time::Duration;

use axum::Router;
use axum::http::{HeaderValue, Request, header};
use axum::response::{IntoResponse, Response};
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use liana_health::admin::CONFIG_PATH;
use liana_http::{ApiError, Caller, CertificateRole, FollowerSession};
use liana_model::Millis;
use liana_protocol::input_age::MAX_INPUT_AGE;
use liana_protocol::resp::Access;
use liana_security::Keyring;
use rustls::pki_types::CertificateDer;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep, timeout};
use tokio_rustls::TlsAcceptor;

use super::strangers::{Strangers, WatchedStream};
use super::timeouts::{ACCEPT_RETRY_DELAY, HTTP_CONNECTION_LIFETIME, HTTP_TIMEOUT};
use crate::clock;
use crate::context::NodeContext;
use crate::lifecycle::Lifecycle;
use crate::metrics::Metrics;

/// The most that is buffered of a request, which also limits the size of its headers.
const MAX_BUFFER_BYTES: usize = 64 << 10;
/// The most that TLS buffers of a response.
const TLS_OUTPUT_BYTES: usize = 16 << 10;
/// A connection's buffers take at most twice this much, so there is one connection for so much of `--client-memory`.
const MEMORY_PER_CONNECTION: usize = 64 << 10;
/// A small `--client-memory` still allows this many connections.
const MIN_CONNECTIONS: usize = 256;
/// The limit on connections, divided by this number, is kept for those that have not logged in.
const STRANGERS_SHARE_DIVISOR: usize = 16;
/// How many requests of callers that have logged in may begin before the thread looks at its sockets again.
const REQUESTS_PER_ROUND: usize = 16;

/// What all connections of the HTTP port share.
struct Server {
    router: Router,
    keys: Option<Arc<Keyring>>,
    io_timeout: Duration,
    metrics: Arc<Metrics>,
    lifecycle: Arc<Lifecycle>,
    strangers: Arc<Strangers>,
    /// A permit for each connection that may be logged in, and so be safe from eviction.
    places: Arc<Semaphore>,
    turns: Semaphore,
}

/// Serves `router` for ever. At the limit on connections, a new one takes the place of one that has not logged in.
/// Some always have not, so that a probe always gets in.
pub async fn serve_http(
    listeners: Vec<std::net::TcpListener>,
    router: Router,
    context: &NodeContext,
) -> io::Result<()> {
    let limits = context.options.limits;
    let mut listeners = listeners.into_iter().map(TcpListener::from_std).collect::<io::Result<Vec<_>>>()?;
    let connections =
        context.connection_limits.http.clamp(2, (limits.memory / MEMORY_PER_CONNECTION).max(MIN_CONNECTIONS));
    let permits = Arc::new(Semaphore::new(connections));
    let io_timeout = limits.idle.min(HTTP_TIMEOUT);
    let router = liana_http::limit_memory(router, limits.memory, io_timeout);
    let server = Arc::new(Server {
        router,
        keys: context.keys.clone(),
        io_timeout,
        metrics: context.metrics.clone(),
        lifecycle: context.lifecycle.clone(),
        strangers: Strangers::new(),
        places: Arc::new(Semaphore::new(connections - connections.div_ceil(STRANGERS_SHARE_DIVISOR))),
        turns: Semaphore::new(REQUESTS_PER_ROUND),
    });
    loop {
        let Ok((stream, address)) = accept(&mut listeners).await else {
            // The process has most likely run out of file descriptors. Some will be freed soon.
            sleep(ACCEPT_RETRY_DELAY).await;
            continue;
        };
        if permits.available_permits() == 0 {
            // If there is none, then the strangers have been evicted already, and are about to close.
            server.strangers.evict();
        }
        let permit = permits.clone().acquire_owned().await;
        let connection = server.clone().admit(stream, address);
        tokio::spawn(async move {
            connection.await;
            drop(permit);
        });
    }
}

/// The listeners take turns to go first, so that a flood at one address shuts out no other.
async fn accept(listeners: &mut [TcpListener]) -> io::Result<(TcpStream, SocketAddr)> {
    listeners.rotate_left(1);
    std::future::poll_fn(|context| {
        listeners
            .iter()
            .map(|listener| listener.poll_accept(context))
            .find(Poll::is_ready)
            .unwrap_or(Poll::Pending)
    })
    .await
}

impl Server {
    /// Returns the future that serves the connection until it closes or is evicted.
    fn admit(self: Arc<Self>, stream: TcpStream, address: SocketAddr) -> impl Future<Output = ()> {
        _ = stream.set_nodelay(true);
        let caller = Caller::new(address, self.places.clone());
        let stream = self.strangers.watch(stream, caller.clone(), self.io_timeout);
        let evicted = stream.evicted.clone();
        async move {
            tokio::select! {
                () = self.handshake_and_serve(stream, caller) => {}
                () = evicted.notified() => self.metrics.security.evicted.inc(),
            }
        }
    }

    /// Completes the TLS handshake, if there is one, and gives the requests the role of the client's certificate.
    async fn handshake_and_serve(&self, stream: WatchedStream, caller: Arc<Caller>) {
        let accepted_at = clock::now().steady;
        let Some(mut keys) = self.keys.as_deref().map(Keyring::watch) else {
            return self.serve_requests(stream, (caller, accepted_at), None).await;
        };
        let handshake = TlsAcceptor::from(keys.identity().for_http.clone())
            .accept_with(stream, |tls| tls.set_buffer_limit(Some(TLS_OUTPUT_BYTES)));
        let Ok(Ok(stream)) = timeout(self.io_timeout, handshake).await else { return };
        let certificate = stream.get_ref().1.peer_certificates().and_then(<[_]>::first).cloned();
        let is_shut_out = async {
            while !caller.is_removed_from(&keys.identity().users)
                && certificate
                    .as_ref()
                    .is_none_or(|certificate| keys.identity().still_trusts(certificate).is_ok())
            {
                keys.reloaded().await;
            }
        };
        // A request that has begun is dropped too, because its body could be held back for as long as the caller likes.
        tokio::select! {
            biased;
            () = is_shut_out => {}
            () = self.serve_requests(stream, (caller.clone(), accepted_at), certificate.as_ref()) => {}
        }
    }

    async fn serve_requests(
        &self,
        stream: impl AsyncRead + AsyncWrite + Unpin,
        (caller, accepted_at): (Arc<Caller>, Millis),
        certificate: Option<&CertificateDer<'_>>,
    ) {
        let mut http = http1::Builder::new();
        http.timer(TokioTimer::new()).header_read_timeout(self.io_timeout).max_buf_size(MAX_BUFFER_BYTES);
        let router = TowerToHyperService::new(self.router.clone());
        let session = FollowerSession::new(caller.address, accepted_at);
        let role = certificate.map(role_of);
        let service = service_fn(|mut request: Request<Incoming>| {
            request.extensions_mut().insert(caller.clone());
            if let Some((mut role, certificate)) = role.zip(certificate) {
                role.may_post_config &= request.uri().path() == CONFIG_PATH && !self.is_removed(certificate);
                request.extensions_mut().insert(role);
            }
            let (sent_after, must_queue) = (caller.drained_at.load(Relaxed), caller.is_known());
            let (router, session) = (&router, &session);
            async move {
                if must_queue {
                    await_turn(&self.turns).await;
                }
                handle_request(request, clock::now().since(sent_after), router, session).await
            }
        });
        serve_for(HTTP_CONNECTION_LIFETIME, &http, stream, service).await;
    }

    /// A removed node's certificate stays valid until it is revoked, and its machine may be in other hands.
    fn is_removed(&self, certificate: &CertificateDer) -> bool {
        let config = self.lifecycle.config();
        let mut removed = config.changes().removed.iter().map(|&node| &config.node(node).name);
        removed.any(|name| liana_security::is_certificate_of(certificate, name))
    }
}

/// The first response after the connection's lifetime says that it is the last. To close the connection unannounced would
/// drop a request that is on its way.
async fn serve_for(
    lifetime: Duration,
    http: &http1::Builder,
    stream: impl AsyncRead + AsyncWrite + Unpin,
    service: impl Service<Request<Incoming>, Response = Response, Error = Infallible>,
) {
    let ends_at = Instant::now() + lifetime;
    let service = service_fn(|request| {
        let response = service.call(request);
        async move {
            let mut response = response.await?;
            if Instant::now() >= ends_at {
                announce_close(&mut response);
            }
            Ok::<_, Infallible>(response)
        }
    });
    // There is time for one more request to come, and then for its response.
    _ = timeout(lifetime + 2 * HTTP_TIMEOUT, http.serve_connection(TokioIo::new(stream), service)).await;
}

/// One thread serves every connection. If thousands of them were ready to run, each step of a probe's new connection would
/// wait behind them all. So they wait here instead, in order.
async fn await_turn(turns: &Semaphore) {
    let _turn = turns.acquire().await;
    tokio::task::yield_now().await;
}

fn announce_close(response: &mut Response) {
    response.headers_mut().insert(header::CONNECTION, HeaderValue::from_static("close"));
}

fn role_of(certificate: &CertificateDer) -> CertificateRole {
    CertificateRole {
        access: if liana_security::is_operator(certificate) { Access::Admin } else { Access::Read },
        may_post_config: liana_security::is_leader(certificate),
    }
}

/// Handles one request, which has `waited` for no longer than that. If the follower session behind the connection has broken, the client is told to reconnect.
async fn handle_request(
    mut request: Request<Incoming>,
    waited: Millis,
    router: &TowerToHyperService<Router>,
    session: &FollowerSession,
) -> Result<Response, Infallible> {
    request.extensions_mut().insert(session.clone());
    let is_late = waited > MAX_INPUT_AGE && !request.method().is_safe();
    let mut response = if is_late {
        ApiError::new("UNAVAILABLE", "the request waited too long behind this connection's earlier ones")
            .into_response()
    } else {
        router.call(request).await?
    };
    if is_late || session.is_broken().await {
        announce_close(&mut response);
    }
    Ok(response)
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt, duplex};

    use super::*;

    #[tokio::test]
    async fn few_waiting_requests_begin_before_a_socket_that_has_become_readable_is_served() {
        let (mut probe, mut server) = tokio::net::UnixStream::pair().unwrap();
        let turns = Arc::new(Semaphore::new(REQUESTS_PER_ROUND));
        let begun = Arc::new(std::sync::atomic::AtomicUsize::new(0));
        for _ in 0..2000 {
            let (turns, begun) = (turns.clone(), begun.clone());
            tokio::spawn(async move {
                loop {
                    await_turn(&turns).await;
                    begun.fetch_add(1, Relaxed);
                }
            });
        }
        // Like a handshake, the probe takes several steps, so it cannot be over before the flood has begun.
        tokio::spawn(async move {
            while let Ok(byte) = server.read_u8().await {
                server.write_u8(byte).await.unwrap();
            }
        });
        let probing = tokio::spawn(async move {
            for step in 0..3 {
                probe.write_u8(step).await.unwrap();
                probe.read_u8().await.unwrap();
            }
            begun.load(Relaxed)
        });
        let begun = probing.await.unwrap();
        assert!(begun < 500, "{begun} requests began");
    }

    #[tokio::test]
    async fn a_request_that_comes_at_the_end_of_a_connections_lifetime_is_answered_and_is_the_last() {
        let (mut client, server) = duplex(1 << 16);
        let (lifetime, http) = (Duration::from_millis(10), http1::Builder::new());
        let service = TowerToHyperService::new(Router::new().fallback(()));
        let ask = async {
            sleep(10 * lifetime).await;
            client.write_all(b"GET / HTTP/1.1\r\n\r\n").await.unwrap();
            let mut response = String::new();
            client.read_to_string(&mut response).await.unwrap();
            assert!(
                response.starts_with("HTTP/1.1 200") && response.contains("connection: close"),
                "{response}"
            );
        };
        tokio::join!(biased; serve_for(lifetime, &http, server, service), ask);
    }
}
