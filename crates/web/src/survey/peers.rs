//! The only place where one node asks another over HTTP.

use std::time::Duration;

use axum::body::{Body, to_bytes};
use axum::http::{Request, StatusCode};
use hyper_util::client::legacy::Client;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::{TokioExecutor, TokioTimer};
use serde::de::DeserializeOwned;

/// Enough to connect and ask across the world, and short enough for a live page.
const PATIENCE: Duration = Duration::from_millis(1500);
const MAX_ANSWER: usize = 8 << 20;

pub struct Peers(Client<HttpConnector, Body>);

impl Default for Peers {
    fn default() -> Peers {
        let mut builder = Client::builder(TokioExecutor::new());
        builder.pool_timer(TokioTimer::new()).pool_idle_timeout(Duration::from_secs(10));
        Peers(builder.pool_max_idle_per_host(1).build_http())
    }
}

impl Peers {
    /// The error is for an operator, and the same for every node that has the same trouble.
    pub async fn get<T: DeserializeOwned>(&self, address: &str, path: &str) -> Result<T, String> {
        let request = Request::get(format!("http://{address}{path}")).body(Body::empty());
        let request = request.map_err(|_| "invalid HTTP address")?;
        let exchange = async {
            let response = self.0.request(request).await.ok()?;
            Some((response.status(), to_bytes(Body::new(response.into_body()), MAX_ANSWER).await.ok()?))
        };
        match tokio::time::timeout(PATIENCE, exchange).await {
            Ok(Some((StatusCode::OK, body))) => {
                serde_json::from_slice(&body).map_err(|_| "answers in another version's form".into())
            }
            Ok(Some((status, _))) => Err(format!("answers {status}")),
            Ok(None) | Err(_) => Err("no answer".into()),
        }
    }
}
