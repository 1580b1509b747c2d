//! Authentication over HTTP, with the same users and roles as the Redis protocol.
//!
//! A program sends its password as a bearer token. A browser is asked for Basic credentials, so the console needs no
//! login page, cookie or stored password of its own.

use std::sync::Arc;

use axum::Router;
use axum::extract::{Request, State};
use axum::http::{HeaderValue, StatusCode, header};
use axum::middleware::{self, Next};
use axum::response::{IntoResponse, Response};
use base64::prelude::{BASE64_STANDARD, Engine};
use liana_protocol::resp::{Access, Code, Error, Login, Users};

use crate::error::ApiError;
use crate::origin_check::required_access;

/// These probes need no password, because load balancers send none. They reveal only yes or no.
const PUBLIC_PATHS: [&str; 3] = ["/health", "/ready", "/serving"];

/// A request extension that holds the role given by the connection's client certificate. A node's certificate may
/// read, and an operator's may do everything.
#[derive(Clone, Copy)]
pub struct CertificateRole(pub Access);

/// Requires a password or a client certificate on every route of the router, except for the health probes.
pub fn require_login(router: Router, users: Users) -> Router {
    router.layer(middleware::from_fn_with_state(Arc::new(users), middleware))
}

async fn middleware(State(users): State<Arc<Users>>, request: Request, next: Next) -> Response {
    let Err(error) = check(&users, &request) else { return next.run(request).await };
    let mut response = ApiError::new(error.code.as_str(), error.message).into_response();
    if response.status() == StatusCode::UNAUTHORIZED {
        response
            .headers_mut()
            .insert(header::WWW_AUTHENTICATE, HeaderValue::from_static("Basic realm=\"Liana\""));
    }
    response
}

fn check(users: &Users, request: &Request) -> Result<(), Error> {
    if PUBLIC_PATHS.contains(&request.uri().path()) {
        Ok(())
    } else {
        access(users, request)?.allows(required_access(request))
    }
}

fn access(users: &Users, request: &Request) -> Result<Access, Error> {
    let given = request.headers().get(header::AUTHORIZATION).and_then(|value| value.to_str().ok());
    match given.and_then(|value| value.split_once(' ')) {
        Some((scheme, password)) if scheme.eq_ignore_ascii_case("Bearer") => {
            users.authenticate(Login { user: None, password: password.as_bytes() })
        }
        Some((scheme, pair)) if scheme.eq_ignore_ascii_case("Basic") => {
            let pair = BASE64_STANDARD.decode(pair).unwrap_or_default();
            let mut parts = pair.splitn(2, |&byte| byte == b':');
            users.authenticate(Login { user: parts.next(), password: parts.next().unwrap_or_default() })
        }
        _ => match request.extensions().get() {
            Some(&CertificateRole(access)) => Ok(access),
            None => Err(Code::NoAuth.because("send a password, as Basic credentials or as a Bearer token")),
        },
    }
}
