//! Defends against cross-site requests and DNS rebinding.
//!
//! A browser sends whatever any web page tells it to, from inside the visitor's network, where a node may be listening
//! without a password. Therefore no web page may write, and no page except the console may read.

use std::net::IpAddr;
use std::sync::Arc;

use axum::extract::{Request, State};
use axum::http::uri::Authority;
use axum::http::{HeaderValue, Method, header};
use axum::middleware::Next;
use axum::response::Response;
use liana_protocol::resp::Access;

use crate::api::role_of_route;
use crate::error::{ApiError, Result};

/// The console displays stored data, which must never run there as a script.
const CONTENT_SECURITY_POLICY: &str =
    "default-src 'self'; frame-ancestors 'none'; base-uri 'none'; form-action 'self'";

/// The address on which a node serves HTTP.
pub struct Endpoint {
    /// The `host:port` that the cluster knows this node by.
    pub address: String,
    /// The further host names by which the node may be reached.
    pub other_hosts: Vec<String>,
    /// Whether any host name is accepted. That is safe with TLS, since no other site's name is in the certificate.
    pub accepts_any_host: bool,
}

/// The lowest role that may make the request.
pub fn required_access(request: &Request) -> Access {
    let (method, path) = (request.method(), request.uri().path());
    let only_shows = matches!(*method, Method::GET | Method::HEAD) && !path.starts_with("/v1/admin/");
    role_of_route(method, path).unwrap_or(if only_shows { Access::Read } else { Access::Admin })
}

pub async fn middleware(
    State(endpoint): State<Arc<Endpoint>>,
    request: Request,
    next: Next,
) -> Result<Response> {
    endpoint.check(&request)?;
    let mut response = next.run(request).await;
    for (name, value) in [
        (header::CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY),
        (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
        (header::CACHE_CONTROL, "no-store"),
    ] {
        response.headers_mut().insert(name, HeaderValue::from_static(value));
    }
    Ok(response)
}

impl Endpoint {
    /// Other sites cannot read a response, because no response has a CORS header.
    fn check(&self, request: &Request) -> Result<()> {
        let headers = request.headers();
        // Browsers name the page's origin on every request that is not a GET or a HEAD.
        if required_access(request) > Access::Read && headers.contains_key(header::ORIGIN) {
            return Err(ApiError::new("NOPERM", "a web page may not write; write from your server"));
        }
        // In DNS rebinding, a site points its own name at 127.0.0.1, so that the browser treats the node as that site.
        // The `Host` header still shows the site's name.
        if !self.accepts_any_host
            && headers.get(header::HOST).is_some_and(|host| !self.is_own_host(host.as_bytes()))
        {
            return Err(ApiError::new(
                "NOPERM",
                format!(
                    "the Host header does not name this node; use {}, or start it with --http-host",
                    self.address
                ),
            ));
        }
        Ok(())
    }

    fn is_own_host(&self, authority: &[u8]) -> bool {
        let host = |authority: &[u8]| Some(Authority::try_from(authority).ok()?.host().to_ascii_lowercase());
        host(authority).is_some_and(|name| {
            name == "localhost"
                || name.trim_matches(['[', ']']).parse::<IpAddr>().is_ok()
                || self.other_hosts.iter().any(|other| other.eq_ignore_ascii_case(&name))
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
        let endpoint = Endpoint {
            address: "cache-7:7380".into(),
            other_hosts: vec!["liana".into()],
            accepts_any_host: false,
        };
        endpoint.check(&request.body(Default::default()).unwrap()).is_ok()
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
    fn a_foreign_host_name_that_points_at_loopback_is_refused() {
        for host in ["localhost:7380", "127.0.0.1:9000", "[::1]:7380", "Cache-7", "liana:7380"] {
            assert!(is_admitted("GET", "/v1/objects/1", &[("host", host)]));
        }
        assert!(!is_admitted("GET", "/v1/objects/1", &[("host", "evil.example:7380")]));
    }
}
