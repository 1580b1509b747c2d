//! An HTTP client for the JSON routes of other nodes.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use axum::body::{Body, Bytes, to_bytes};
use axum::http::{Request, StatusCode, header, request};
use hyper::client::conn::http1::{self, SendRequest};
use hyper_util::rt::TokioIo;
use liana_security::{Credentials, Keyring};
use serde::Serialize;
use serde::de::DeserializeOwned;

/// Long enough to connect and ask across the world, and short enough for a live console.
const DEFAULT_TIMEOUT: Duration = Duration::from_millis(1500);
/// The largest response is the inventory of a leader with thousands of replicas.
const MAX_RESPONSE: usize = 64 << 20;

/// Sends requests to nodes' HTTP addresses, and keeps the connections for reuse.
///
/// Errors are short phrases for an operator. They do not name the node, so that nodes with the same problem can be
/// listed together.
pub struct NodeClient {
    credentials: Box<dyn Fn() -> Credentials + Send + Sync>,
    /// At most one idle connection to each address. A node closes a connection that stays idle for long.
    idle: Mutex<HashMap<String, SendRequest<Body>>>,
}

impl NodeClient {
    /// Creates a client that authenticates every request with `credentials`.
    pub fn new(credentials: Credentials) -> NodeClient {
        NodeClient { credentials: Box::new(move || credentials.clone()), idle: Mutex::default() }
    }

    /// Creates a client that authenticates with whichever certificate the node has when it connects.
    pub fn for_node(keys: Option<Arc<Keyring>>) -> NodeClient {
        let credentials = move || keys.as_ref().map(|keys| keys.current().credentials()).unwrap_or_default();
        NodeClient { credentials: Box::new(credentials), idle: Mutex::default() }
    }

    /// Fetches and decodes `path`, with a timeout that suits a live display.
    pub async fn get<T: DeserializeOwned>(&self, address: &str, path: &str) -> Result<T, String> {
        self.get_within(DEFAULT_TIMEOUT, address, path).await
    }

    /// Fetches and decodes `path`, or fails after `timeout`.
    pub async fn get_within<T: DeserializeOwned>(
        &self,
        timeout: Duration,
        address: &str,
        path: &str,
    ) -> Result<T, String> {
        self.send(timeout, address, Request::get(path), Body::empty()).await
    }

    /// Posts `body` as JSON, and decodes the response. After an error, the node may or may not have acted on the
    /// request.
    pub async fn post_within<T: DeserializeOwned>(
        &self,
        timeout: Duration,
        address: &str,
        path: &str,
        body: &impl Serialize,
    ) -> Result<T, String> {
        let body = serde_json::to_vec(body).map_err(|error| error.to_string())?;
        let request = Request::post(path).header(header::CONTENT_TYPE, "application/json");
        self.send(timeout, address, request, body.into()).await
    }

    async fn send<T: DeserializeOwned>(
        &self,
        timeout: Duration,
        address: &str,
        request: request::Builder,
        body: Body,
    ) -> Result<T, String> {
        let mut request = request.header(header::HOST, address);
        if let Some(bearer) = (self.credentials)().bearer() {
            request = request.header(header::AUTHORIZATION, bearer);
        }
        let request = request.body(body).map_err(|_| "invalid HTTP address")?;
        match tokio::time::timeout(timeout, self.exchange(address, request)).await {
            Ok(Some((StatusCode::OK, body))) => serde_json::from_slice(&body)
                .map_err(|_| "answers in an unknown format; it may run another version".into()),
            Ok(Some((status, _))) => Err(format!("answers {status}")),
            Ok(None) | Err(_) => Err("no answer".into()),
        }
    }

    async fn exchange(&self, address: &str, request: Request<Body>) -> Option<(StatusCode, Bytes)> {
        let pooled = self.idle().remove(address).filter(SendRequest::is_ready);
        let mut sender = match pooled {
            Some(sender) => sender,
            None => {
                let stream = TokioIo::new((self.credentials)().dial(address).await.ok()?);
                let (sender, connection) = http1::handshake(stream).await.ok()?;
                tokio::spawn(connection);
                sender
            }
        };
        let response = sender.send_request(request).await.ok()?;
        let answer = (response.status(), to_bytes(Body::new(response.into_body()), MAX_RESPONSE).await.ok()?);
        self.idle().insert(address.into(), sender);
        Some(answer)
    }

    fn idle(&self) -> MutexGuard<'_, HashMap<String, SendRequest<Body>>> {
        self.idle.lock().expect("a panic ends the process")
    }
}
