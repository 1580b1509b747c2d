//! Takes HTTP connections: within limits, and over TLS if the node has keys.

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

use crate::context::NodeContext;

/// For a handshake, for the head of the next request, for more of a body, and for the last answer of a connection.
const PATIENCE: Duration = Duration::from_secs(30);
/// A connection is then asked to close, so that one which only trickles gives its place back.
const LIFETIME: Duration = Duration::from_secs(300);

pub async fn serve_http(
    listener: std::net::TcpListener,
    router: Router,
    context: &NodeContext,
) -> io::Result<()> {
    let options = &context.options;
    let listener = TcpListener::from_std(listener)?;
    let places = Arc::new(Semaphore::new(context.connection_limits.http));
    let tls = options.identity.as_ref().map(|identity| TlsAcceptor::from(identity.for_http.clone()));
    let patience = options.limits.idle.min(PATIENCE);
    let router = liana_http::limit_memory(router, options.limits.memory, patience);
    loop {
        let Ok((stream, _)) = listener.accept().await else {
            // Out of descriptors, most likely. Some will come free.
            sleep(Duration::from_millis(50)).await;
            continue;
        };
        let Ok(place) = places.clone().try_acquire_owned() else { continue };
        let connection = greet(stream, tls.clone(), router.clone(), patience);
        tokio::spawn(async move { (connection.await, place) });
    }
}

async fn greet(stream: TcpStream, tls: Option<TlsAcceptor>, router: Router, patience: Duration) {
    _ = stream.set_nodelay(true);
    let Some(tls) = tls else { return converse(stream, router, patience).await };
    let Ok(Ok(stream)) = timeout(patience, tls.accept(stream)).await else { return };
    let router = match stream.get_ref().1.peer_certificates().and_then(<[_]>::first) {
        Some(certificate) if liana_security::is_operator(certificate) => {
            router.layer(Extension(CertificateRole(Access::Admin)))
        }
        Some(_) => router.layer(Extension(CertificateRole(Access::Read))),
        None => router,
    };
    converse(stream, router, patience).await;
}

async fn converse(stream: impl AsyncRead + AsyncWrite + Unpin, router: Router, patience: Duration) {
    let mut http = http1::Builder::new();
    http.timer(TokioTimer::new()).header_read_timeout(patience).max_buf_size(64 << 10);
    let (router, caller) = (TowerToHyperService::new(router), FollowerSession::default());
    let service = service_fn(|request| answer(request, &router, &caller));
    let mut connection = std::pin::pin!(http.serve_connection(TokioIo::new(stream), service));
    if timeout(LIFETIME, connection.as_mut()).await.is_err() {
        connection.as_mut().graceful_shutdown();
        _ = timeout(PATIENCE, connection).await;
    }
}

async fn answer(
    mut request: Request<Incoming>,
    router: &TowerToHyperService<Router>,
    caller: &FollowerSession,
) -> Result<Response, Infallible> {
    request.extensions_mut().insert(caller.clone());
    let mut response = router.call(request).await?;
    if caller.is_broken().await {
        response.headers_mut().insert(header::CONNECTION, HeaderValue::from_static("close"));
    }
    Ok(response)
}
