//! The only place where one node asks another over HTTP.

use std::collections::HashMap;
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use axum::body::{Body, Bytes, to_bytes};
use axum::http::{Request, StatusCode, header, request};
use hyper::client::conn::http1::{self, SendRequest};
use hyper_util::rt::TokioIo;
use liana_security::Credentials;
use serde::Serialize;
use serde::de::DeserializeOwned;

/// Enough to connect and ask across the world, and short enough for a live page.
const PATIENCE: Duration = Duration::from_millis(1500);
/// The largest is the inventory of a leader with thousands of replicas.
const MAX_ANSWER: usize = 64 << 20;

pub struct Peers {
    pass: Credentials,
    /// At most one connection to each address. The other end closes it when it has been idle for long.
    idle: Mutex<HashMap<String, SendRequest<Body>>>,
}

impl Peers {
    pub fn new(pass: Credentials) -> Peers {
        Peers { pass, idle: Mutex::default() }
    }

    /// The error is for an operator, and the same for every node that has the same trouble.
    pub async fn get<T: DeserializeOwned>(&self, address: &str, path: &str) -> Result<T, String> {
        self.get_within(PATIENCE, address, path).await
    }

    pub async fn get_within<T: DeserializeOwned>(
        &self,
        timeout: Duration,
        address: &str,
        path: &str,
    ) -> Result<T, String> {
        self.send(timeout, address, Request::get(path), Body::empty()).await
    }

    /// After an error, the node may have acted on the request or not.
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
        let request = request.header(header::HOST, address);
        let request =
            self.pass.bearer().into_iter().fold(request, |it, value| it.header(header::AUTHORIZATION, value));
        let request = request.body(body).map_err(|_| "invalid HTTP address")?;
        match tokio::time::timeout(timeout, self.exchange(address, request)).await {
            Ok(Some((StatusCode::OK, body))) => {
                serde_json::from_slice(&body).map_err(|_| "answers in another version's form".into())
            }
            Ok(Some((status, _))) => Err(format!("answers {status}")),
            Ok(None) | Err(_) => Err("no answer".into()),
        }
    }

    async fn exchange(&self, address: &str, request: Request<Body>) -> Option<(StatusCode, Bytes)> {
        let spare = self.idle().remove(address).filter(SendRequest::is_ready);
        let mut sender = match spare {
            Some(sender) => sender,
            None => {
                let stream = TokioIo::new(self.pass.dial(address).await.ok()?);
                let (sender, connection) = http1::handshake(stream).await.ok()?;
                tokio::spawn(connection);
                sender
            }
        };
        let response = sender.send_request(request).await.ok()?;
        let answer = (response.status(), to_bytes(Body::new(response.into_body()), MAX_ANSWER).await.ok()?);
        self.idle().insert(address.into(), sender);
        Some(answer)
    }

    fn idle(&self) -> MutexGuard<'_, HashMap<String, SendRequest<Body>>> {
        self.idle.lock().expect("a panic ends the process")
    }
}
