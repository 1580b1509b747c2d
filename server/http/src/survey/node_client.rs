//! An HTTP client for the JSON routes of other nodes.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use axum::body::{Body, Bytes, to_bytes};
use axum::http::{Request, StatusCode, header, request};
use hyper::client::conn::http1::{self, SendRequest};
use hyper_util::rt::TokioIo;
use liana_health::Member;
use liana_model::cluster::{NodeSpec, Role};
use liana_protocol::resp::Purpose;
use liana_security::{Credentials, Keyring};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::login::SIGNATURE_HEADER;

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
    /// At most one idle connection to each node. A node closes a connection that stays idle for long.
    idle: Mutex<HashMap<Endpoint, SendRequest<Body>>>,
}

/// A node's HTTP address, and who must answer there.
#[derive(PartialEq, Eq, Hash)]
pub struct Endpoint {
    address: String,
    /// A leader must prove its own name, or a follower's key could take its orders and their password, and forge its
    /// reports. A follower need not, since that of a standalone server answers with its leader's certificate.
    leader: Option<String>,
}

impl Endpoint {
    fn new(address: &str, name: &str, role: Role) -> Endpoint {
        Endpoint { address: address.into(), leader: (role == Role::Leader).then(|| name.into()) }
    }
}

impl From<&Member> for Endpoint {
    fn from(node: &Member) -> Endpoint {
        Endpoint::new(&node.http, &node.name, node.role)
    }
}

impl From<&NodeSpec> for Endpoint {
    fn from(node: &NodeSpec) -> Endpoint {
        Endpoint::new(&node.http, &node.name, node.role)
    }
}

fn decode<T: DeserializeOwned>(body: &[u8]) -> Result<T, String> {
    serde_json::from_slice(body)
        .map_err(|_| "answers in an unknown format; it may run another version".into())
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
    pub async fn get<T: DeserializeOwned>(&self, node: impl Into<Endpoint>, path: &str) -> Result<T, String> {
        self.get_within(DEFAULT_TIMEOUT, node, path).await
    }

    /// Fetches and decodes `path`, or fails after `timeout`.
    pub async fn get_within<T: DeserializeOwned>(
        &self,
        timeout: Duration,
        node: impl Into<Endpoint>,
        path: &str,
    ) -> Result<T, String> {
        decode(&self.send(timeout, node.into(), Request::get(path), Body::empty()).await?)
    }

    /// Posts `body` as JSON, and decodes the response. After an error, the node may or may not have acted on the
    /// request.
    pub async fn post_within<T: DeserializeOwned>(
        &self,
        timeout: Duration,
        node: impl Into<Endpoint>,
        path: &str,
        body: &impl Serialize,
    ) -> Result<T, String> {
        decode(&self.post_for_bytes(timeout, node, path, body).await?)
    }

    /// The same, for a response that is not JSON.
    pub async fn post_for_bytes(
        &self,
        timeout: Duration,
        node: impl Into<Endpoint>,
        path: &str,
        body: &impl Serialize,
    ) -> Result<Bytes, String> {
        let body = serde_json::to_vec(body).map_err(|error| error.to_string())?;
        let mut request = Request::post(path).header(header::CONTENT_TYPE, "application/json");
        let endpoint = node.into();
        if let (Some(key), Some(node)) = ((self.credentials)().admin_key, &endpoint.leader) {
            request = request.header(SIGNATURE_HEADER, key.sign(Purpose::Post { node, path }));
        }
        self.send(timeout, endpoint, request, body.into()).await
    }

    async fn send(
        &self,
        timeout: Duration,
        node: Endpoint,
        request: request::Builder,
        body: Body,
    ) -> Result<Bytes, String> {
        let mut request = request.header(header::HOST, &node.address);
        if let Some(bearer) = (self.credentials)().bearer() {
            request = request.header(header::AUTHORIZATION, bearer);
        }
        let request = request.body(body).map_err(|_| "invalid HTTP address")?;
        match tokio::time::timeout(timeout, self.exchange(node, request)).await {
            Ok(Some((StatusCode::OK, body))) => Ok(body),
            Ok(Some((status, _))) => Err(format!("answers {status}")),
            Ok(None) | Err(_) => Err("no answer".into()),
        }
    }

    async fn exchange(&self, node: Endpoint, request: Request<Body>) -> Option<(StatusCode, Bytes)> {
        let pooled = self.idle().remove(&node).filter(SendRequest::is_ready);
        let mut sender = match pooled {
            Some(sender) => sender,
            None => {
                let stream = TokioIo::new(
                    (self.credentials)().dial_node(&node.address, node.leader.as_deref()).await.ok()?,
                );
                let (sender, connection) = http1::handshake(stream).await.ok()?;
                tokio::spawn(connection);
                sender
            }
        };
        let response = sender.send_request(request).await.ok()?;
        let answer = (response.status(), to_bytes(Body::new(response.into_body()), MAX_RESPONSE).await.ok()?);
        self.idle().insert(node, sender);
        Some(answer)
    }

    fn idle(&self) -> MutexGuard<'_, HashMap<Endpoint, SendRequest<Body>>> {
        self.idle.lock().expect("a panic ends the process")
    }
}
