//! The timeouts of this module. Those on which both ends of a peer connection must agree are in
//! [`liana_protocol::peer::timing`].

use std::time::Duration;

/// How long the HTTP server waits for a TLS handshake, for the headers of the next request, for more of a body, and for
/// the last response on a connection.
pub const HTTP_TIMEOUT: Duration = Duration::from_secs(30);

/// An HTTP connection is told to close in its first response after this age, so that a client that only trickles bytes cannot keep it for ever.
pub const HTTP_CONNECTION_LIFETIME: Duration = Duration::from_secs(300);

/// How long the HTTP server waits after a failed accept.
pub const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);
