//! Accepts HTTP connections, within the node's limits, and over TLS if the node has a certificate.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use axum::http::{HeaderValue, Request, header};
use axum::response::Response;
use axum::{Extension, Router};
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use liana_http::{CertificateRole, FollowerSession};
use liana_protocol::resp::Access;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;

use super::timeouts::{ACCEPT_RETRY_DELAY, HTTP_CONNECTION_LIFETIME, HTTP_TIMEOUT};
use crate::context::NodeContext;

/// The most that is buffered of a request, which also limits the size of its headers.
const MAX_BUFFER_BYTES: usize = 64 << 10;

/// Serves `router` for ever. A connection beyond the limit is closed at once.
pub async fn serve_http(
    listener: std::net::TcpListener,
    router: Router,
    context: &NodeContext,
) -> io::Result<()> {
    let options = &context.options;
    let listener = TcpListener::from_std(listener)?;
    let permits = Arc::new(Semaphore::new(context.connection_limits.http));
    let tls = options.identity.as_ref().map(|identity| TlsAcceptor::from(identity.for_http.clone()));
    let io_timeout = options.limits.idle.min(HTTP_TIMEOUT);
    let router = liana_http::limit_memory(router, options.limits.memory, io_timeout);
    loop {
        let Ok((stream, address)) = listener.accept().await else {
            // The process has most likely run out of file descriptors. Some will be freed soon.
            sleep(ACCEPT_RETRY_DELAY).await;
            continue;
        };
        let Ok(permit) = permits.clone().try_acquire_owned() else { continue };
        let session = FollowerSession::new(address);
        let connection = handshake_and_serve(stream, tls.clone(), router.clone(), session, io_timeout);
        tokio::spawn(async move { (connection.await, permit) });
    }
}

/// Completes the TLS handshake, if there is one, and gives the requests the role of the client's certificate.
async fn handshake_and_serve(
    stream: TcpStream,
    tls: Option<TlsAcceptor>,
    router: Router,
    session: FollowerSession,
    io_timeout: Duration,
) {
    _ = stream.set_nodelay(true);
    let Some(tls) = tls else { return serve_requests(stream, router, session, io_timeout).await };
    let Ok(Ok(stream)) = timeout(io_timeout, tls.accept(stream)).await else { return };
    let router = match stream.get_ref().1.peer_certificates().and_then(<[_]>::first) {
        Some(certificate) if liana_security::is_operator(certificate) => {
            router.layer(Extension(CertificateRole(Access::Admin)))
        }
        Some(_) => router.layer(Extension(CertificateRole(Access::Read))),
        None => router,
    };
    serve_requests(stream, router, session, io_timeout).await;
}

async fn serve_requests(
    stream: impl AsyncRead + AsyncWrite + Unpin,
    router: Router,
    session: FollowerSession,
    io_timeout: Duration,
) {
    let mut http = http1::Builder::new();
    http.timer(TokioTimer::new()).header_read_timeout(io_timeout).max_buf_size(MAX_BUFFER_BYTES);
    let router = TowerToHyperService::new(router);
    let service = service_fn(|request| handle_request(request, &router, &session));
    let mut connection = std::pin::pin!(http.serve_connection(TokioIo::new(stream), service));
    if timeout(HTTP_CONNECTION_LIFETIME, connection.as_mut()).await.is_err() {
        connection.as_mut().graceful_shutdown();
        _ = timeout(HTTP_TIMEOUT, connection).await;
    }
}

/// Handles one request. If the follower session behind the connection has broken, the client is told to reconnect.
async fn handle_request(
    mut request: Request<Incoming>,
    router: &TowerToHyperService<Router>,
    session: &FollowerSession,
) -> Result<Response, Infallible> {
    request.extensions_mut().insert(session.clone());
    let mut response = router.call(request).await?;
    if session.is_broken().await {
        response.headers_mut().insert(header::CONNECTION, HeaderValue::from_static("close"));
    }
    Ok(response)
}
