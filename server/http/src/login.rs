//! Authentication over HTTP, with the same users and roles as the Redis protocol.
//!
//! A program sends its password as a bearer token. A browser is asked for Basic credentials, so the console needs no
//! login page, cookie or stored password of its own. Every request is checked against the node's present users, and a
//! connection is dropped once the password that it showed last is removed.

use std::net::{IpAddr, SocketAddr};
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};
use std::time::Duration;

use axum::extract::{Request, State};
use axum::http::{HeaderValue, StatusCode, header};
use axum::middleware::{self, Next};
use axum::response::{IntoResponse, Response};
use axum::{Extension, Router};
use base64::prelude::{BASE64_STANDARD, Engine};
use liana_health::admin::CONFIG_PATH;
use liana_protocol::resp::{Access, Code, Error, Login, Password, Purpose, User, Users, failed_login_delay};
use liana_security::Keyring;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::error::ApiError;
use crate::origin_check::required_access;

/// These probes need no password, because load balancers send none. They reveal only yes or no.
const PUBLIC_PATHS: [&str; 3] = ["/health", "/ready", "/serving"];
/// Holds a signed password. A node of the previous release would refuse it as the bearer token.
pub(crate) const SIGNATURE_HEADER: &str = "liana-signature";

/// A request extension that holds the role given by the connection's client certificate. A node's certificate may
/// read, and an operator's may do everything.
#[derive(Clone, Copy)]
pub struct CertificateRole {
    /// What the caller may do.
    pub access: Access,
    /// A leader may also hand over a cluster config, unless it has been removed.
    pub may_post_config: bool,
}

/// The other end of one HTTP connection. The server must put it, in an `Arc`, in the extensions of every request.
pub struct Caller {
    /// Where the connection comes from.
    pub address: SocketAddr,
    places: Arc<Semaphore>,
    /// The one of `places` that the caller took when it logged in.
    place: OnceLock<OwnedSemaphorePermit>,
    /// The user whose password the connection showed last.
    user: Mutex<Option<User>>,
    failed_logins: AtomicU32,
    /// When the connection's socket last had nothing to read, by the server's steady clock. Its next request was sent later.
    pub drained_at: AtomicU64,
}

struct Guard {
    keys: Option<Arc<Keyring>>,
    on_failure: Box<dyn Fn(IpAddr) + Send + Sync>,
}

impl Caller {
    /// A caller that has not logged in yet. It can do so only while one of the `places` is free.
    pub fn new(address: SocketAddr, places: Arc<Semaphore>) -> Arc<Caller> {
        Arc::new(Caller {
            address,
            places,
            place: OnceLock::new(),
            user: Mutex::default(),
            failed_logins: 0.into(),
            drained_at: 0.into(),
        })
    }

    /// Whether the caller has shown a valid password or certificate.
    pub fn is_known(&self) -> bool {
        self.place.get().is_some()
    }

    /// Whether the password that the caller showed last is gone from `users`, or has a lower role there. The server
    /// must then drop the connection, together with any request that is in progress.
    pub fn is_removed_from(&self, users: &Users) -> bool {
        self.user().as_ref().is_some_and(|user| !users.still_allows(user))
    }

    fn user(&self) -> MutexGuard<'_, Option<User>> {
        self.user.lock().expect("nothing panics while it holds the lock")
    }

    /// Records that the caller has logged in, or need not.
    fn set_known(&self) -> Result<(), Error> {
        if !self.is_known() {
            let full =
                |_| Code::Overloaded.because("the node has too many HTTP connections; try again later");
            _ = self.place.set(self.places.clone().try_acquire_owned().map_err(full)?);
        }
        Ok(())
    }
}

/// Requires a password or a client certificate on every route of the router, except for the health probes.
/// Without `keys`, any other request counts as a login, because that is all that tells a client from an idle socket.
/// `on_failure` is told where each wrong password came from.
pub fn require_login(
    router: Router,
    keys: Option<Arc<Keyring>>,
    on_failure: impl Fn(IpAddr) + Send + Sync + 'static,
) -> Router {
    let guard = Arc::new(Guard { keys, on_failure: Box::new(on_failure) });
    router.layer(middleware::from_fn_with_state(guard, middleware))
}

async fn middleware(
    State(guard): State<Arc<Guard>>,
    Extension(caller): Extension<Arc<Caller>>,
    mut request: Request,
    next: Next,
) -> Response {
    let Err(error) = check(guard.keys.as_deref(), &caller, &mut request) else {
        return next.run(request).await;
    };
    let (code, earlier_failures) = (error.code, caller.failed_logins.load(Relaxed));
    if code == Code::WrongPass {
        (guard.on_failure)(caller.address.ip());
        caller.failed_logins.fetch_add(1, Relaxed);
    }
    let mut response = refusal(error, earlier_failures).await;
    // A caller that has no valid password must not keep a place that is safe from eviction.
    if (response.status() == StatusCode::UNAUTHORIZED && caller.is_known()) || code == Code::Overloaded {
        response.headers_mut().insert(header::CONNECTION, HeaderValue::from_static("close"));
    }
    response
}

/// A wrong password is answered late, and the later the more the connection has sent.
pub async fn refusal(error: Error, earlier_failures: u32) -> Response {
    if error.code == Code::WrongPass {
        tokio::time::sleep(Duration::from_millis(failed_login_delay(earlier_failures))).await;
    }
    let mut response = ApiError::new(error.code.as_str(), error.message).into_response();
    if response.status() == StatusCode::UNAUTHORIZED {
        response
            .headers_mut()
            .insert(header::WWW_AUTHENTICATE, HeaderValue::from_static("Basic realm=\"Liana\""));
    }
    response
}

pub fn no_password() -> Error {
    Code::NoAuth.because("send a password, as Basic credentials or as a Bearer token")
}

/// Basic credentials are decoded into `pair`.
pub fn given_login<'r>(request: &'r Request, pair: &'r mut Vec<u8>) -> Option<Login<'r>> {
    match request.headers().get(header::AUTHORIZATION)?.to_str().ok()?.split_once(' ')? {
        (scheme, password) if scheme.eq_ignore_ascii_case("Bearer") => {
            Some(Login { user: None, password: password.as_bytes() })
        }
        (scheme, encoded) if scheme.eq_ignore_ascii_case("Basic") => {
            *pair = BASE64_STANDARD.decode(encoded).unwrap_or_default();
            let mut parts = pair.splitn(2, |&byte| byte == b':');
            Some(Login { user: parts.next(), password: parts.next().unwrap_or_default() })
        }
        _ => None,
    }
}

fn check(keys: Option<&Keyring>, caller: &Caller, request: &mut Request) -> Result<(), Error> {
    let path = request.uri().path();
    // `OPTIONS /` is the same probe as `/serving`.
    if PUBLIC_PATHS.contains(&path) || (path == "/" && request.method() == "OPTIONS") {
        return Ok(());
    }
    let access = keys.map_or(Ok(Access::Admin), |keys| access(keys, caller, request))?;
    caller.set_known()?;
    let may_post_config =
        request.extensions().get().is_some_and(|role: &CertificateRole| role.may_post_config);
    if may_post_config && request.uri().path() == CONFIG_PATH {
        return Ok(());
    }
    access.allows(required_access(request))
}

fn access(keys: &Keyring, caller: &Caller, request: &mut Request) -> Result<Access, Error> {
    let mut pair = Vec::new();
    let Some(login) = given_login(request, &mut pair) else {
        return request.extensions().get().map(|role: &CertificateRole| role.access).ok_or_else(no_password);
    };
    let password = request.headers().get(SIGNATURE_HEADER).map_or(login.password, HeaderValue::as_bytes);
    let access =
        caller.user().insert(keys.current().users.authenticate(Login { password, ..login })?.clone()).role;
    if access == Access::Admin {
        let path = request.uri().path();
        let purpose = Purpose::Post { node: keys.node(), path };
        if path.starts_with("/v1/admin/") && !request.method().is_safe() && !purpose.is_allowed_by(password) {
            return Err(Code::NoPerm.because("this takes an admin's own password, or its signature"));
        }
        // A route that sends an admin's command must pass the password on, for the leader to check.
        let password = Password::new(password);
        request.extensions_mut().insert(password);
    }
    Ok(access)
}
