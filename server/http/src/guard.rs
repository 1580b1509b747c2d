//! Keeps other sites' pages out.
//!
//! A browser sends what any page tells it to, from inside the visitor's network. So no page may write,
//! and none but the console may read.

use std::net::IpAddr;
use std::sync::Arc;

use axum::extract::{Request, State};
use axum::http::uri::Authority;
use axum::http::{HeaderValue, Method, header};
use axum::middleware::Next;
use axum::response::Response;
use liana_protocol::resp::Access;

use crate::failure::{Failure, Result};

/// Stored data is shown in the console, and must never run there.
const POLICY: &str = "default-src 'self'; frame-ancestors 'none'; base-uri 'none'; form-action 'self'";

/// Where the routes are served.
pub struct Endpoint {
    /// The `host:port` that the cluster knows this node by.
    pub address: String,
    /// It listens on loopback alone, and may count on that to keep strangers out.
    pub loopback: bool,
}

/// The least role that may make the request.
pub fn needed(request: &Request) -> Access {
    match (request.method(), request.uri().path()) {
        (_, path) if path.starts_with("/v1/admin/") => Access::Admin,
        (&Method::GET | &Method::HEAD, _) | (&Method::POST, "/v1/read") => Access::Read,
        (_, path) if ["/v1/objects", "/v1/links/"].iter().any(|start| path.starts_with(start)) => {
            Access::Write
        }
        _ => Access::Admin,
    }
}

pub async fn admit(State(site): State<Arc<Endpoint>>, request: Request, next: Next) -> Result<Response> {
    site.check(&request)?;
    let mut response = next.run(request).await;
    for (name, value) in [
        (header::CONTENT_SECURITY_POLICY, POLICY),
        (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
        (header::CACHE_CONTROL, "no-store"),
    ] {
        response.headers_mut().insert(name, HeaderValue::from_static(value));
    }
    Ok(response)
}

impl Endpoint {
    /// Other sites cannot read an answer, since none carries a CORS header.
    fn check(&self, request: &Request) -> Result<()> {
        let headers = request.headers();
        // Browsers name the page's origin on every request that is not a GET or a HEAD.
        if needed(request) > Access::Read && headers.contains_key(header::ORIGIN) {
            return Err(Failure::new("NOPERM", "a web page may not write; write from your server"));
        }
        // A site can point its own name at 127.0.0.1, and so pass for the console. It cannot hide the name.
        if self.loopback && headers.get(header::HOST).is_some_and(|host| !self.is_called(host.as_bytes())) {
            return Err(Failure::new("NOPERM", format!("ask for this node as {}", self.address)));
        }
        Ok(())
    }

    fn is_called(&self, authority: &[u8]) -> bool {
        let host = |authority: &[u8]| Some(Authority::try_from(authority).ok()?.host().to_ascii_lowercase());
        host(authority).is_some_and(|name| {
            name == "localhost"
                || name.trim_matches(['[', ']']).parse::<IpAddr>().is_ok()
                || Some(name) == host(self.address.as_bytes())
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn is_admitted(method: &str, path: &str, headers: &[(&str, &str)]) -> bool {
        let request = Request::builder().method(method).uri(path);
        let request = headers.iter().fold(request, |request, (name, value)| request.header(*name, *value));
        let site = Endpoint { address: "cache-7:7380".into(), loopback: true };
        site.check(&request.body(Default::default()).unwrap()).is_ok()
    }

    #[test]
    fn a_program_may_write_and_a_page_may_not() {
        assert!(is_admitted("POST", "/v1/objects", &[]));
        for origin in ["https://evil.example", "null", "http://127.0.0.1:7380"] {
            assert!(!is_admitted("POST", "/v1/objects", &[("origin", origin)]));
        }
        assert!(is_admitted("POST", "/v1/read", &[("origin", "http://127.0.0.1:7380")]));
    }

    #[test]
    fn a_strangers_name_that_points_at_loopback_is_refused() {
        for host in ["localhost:7380", "127.0.0.1:9000", "[::1]:7380", "Cache-7"] {
            assert!(is_admitted("GET", "/v1/objects/1", &[("host", host)]));
        }
        assert!(!is_admitted("GET", "/v1/objects/1", &[("host", "evil.example:7380")]));
    }
}
