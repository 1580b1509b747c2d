//! The node's sockets: listeners, the connections between nodes ([`Mesh`]), and the HTTP server's connections.
//!
//! Leaders and followers share this code. Client and peer connections are non-blocking [`Socket`]s on a `mio` event
//! loop, with optional [`Tls`]. Only HTTP uses an async runtime.

mod addresses;
mod https;
mod mesh;
mod resolver;
mod socket;
pub mod strangers;
pub mod timeouts;
mod tls;

pub use addresses::{Listeners, Ports, listen};
pub use https::serve_http;
pub use liana_security::{Arrival, Unauthenticated};
pub use mesh::{Beat, Mesh};
pub use socket::{READ_BUFFER_BYTES, Socket};
pub use tls::Tls;
